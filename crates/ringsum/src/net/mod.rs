//! Connections between workers, and what travels on them.
//!
//! A *link* joins two neighbours in a ring, and carries frames both ways for as long as they are.
//! Links and calls both come in through the worker's one *acceptor*.

mod acceptor;
mod frame;
mod link;
mod links;
mod meter;
mod patience;
mod presence;
mod tail_probe;

pub use self::meter::share_lost;
pub use self::patience::Patience;
pub use acceptor::{Acceptor, DialError, Identity, Inbound, OBSERVER, Purpose};
pub use link::{Link, Listen};
pub use links::Links;
pub use presence::{has_ended_here, has_ended_on, machine};

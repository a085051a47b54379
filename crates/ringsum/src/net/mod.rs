//! Connections between workers, and what travels on them.
//!
//! A *link* joins two neighbours in a ring, and carries frames both ways for as long as they are.
//! A *call* is a question and its answer, mostly from a worker that is not a member. Both come in
//! through the worker's one *door*.

mod call;
mod door;
mod frame;
mod link;
mod links;
mod meter;

pub use call::{Answer, Ask, BULK_BYTES, Phone, SnapshotHeader, Standing, answer, next_ask};
pub use door::{DialError, Door, Identity, Purpose, Visitor};
pub use frame::{Frame, Label, Pass, Pool};
pub use link::{Link, Listen};
pub use links::Links;

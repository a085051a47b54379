//! The commit and the change of ring, as a state machine with no sockets and no clock.
//!
//! A job is a sequence of *turns*. Each ends, on every member alike, as a committed sum (a *step*)
//! or as a refusal of bad input. A ring makes one *attempt* at a turn: an attempt that fails ends
//! the ring, and the next ring tries the turn again.
//!
//! - `ballot`: a healthy turn. Votes go up a tree, and the commit comes down.
//! - `tally`: after a fault, members stop for good and gossip where they stood.
//! - `decide`: from a tally to the next [`Record`], which one compare-and-swap proposes.
//! - `succession`: when that record takes effect, so that a store that forgets can do no harm.
//! - `gossip`, `change`: whom to tell, whom to probe, and whose turn it is to try the store.
//! - `backoff`: how long a worker that keeps being left out stays away.
//! - `lateness`: who has yet to hand in a gradient.
//! - `traffic`: which flow, if any, held a turn up.
//! - [`Member`] joins these. Events go in, and [`Output`]s come out.

mod backoff;
mod ballot;
mod blocked;
mod change;
mod decide;
mod gossip;
mod lateness;
mod member;
mod message;
mod record;
mod set;
mod succession;
mod tally;
mod traffic;

pub use ballot::{Summary, Vote};
pub use blocked::Blocked;
pub use decide::{Candidate, Request, found};
pub use member::{Commit, Member, Output, Stored, Timing};
pub use message::Message;
pub use record::{
    Absentee, Account, Attempt, Incarnation, Position, Quorum, Reason, Record, RingId, Seat,
    Verdict, Worker, WriteOff,
};
pub use tally::Fault;
pub use traffic::{Flow, Traffic};

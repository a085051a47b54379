//! A worker and all its decisions, as a state machine with no sockets, no files and no clock.
//! Start at [`Worker`], which owns the rest.
//!
//! A job is a sequence of *rounds*. Each ends, on every member alike, as a committed sum (a *step*)
//! or as a refusal of bad input. An *attempt* is one try at a round. A fault ends the ring, and the
//! next ring tries again. If a gradient stalls or is taken back part way, the same ring does.
//!
//! - [`rendezvous`]: finding the job, or bootstrapping it.
//! - `commit_tree`: a healthy round. Votes go up a tree, and the commit comes down.
//! - `detector`: who has failed, judged by how long each link has been silent.
//! - `reports`, `suspicions`: after a fault, members stop for good and gossip where they stood.
//! - `decide`: from a set of reports to the next [`View`], which one compare-and-swap proposes.
//! - `succession`: when that view takes effect, so that a store that forgets can do no harm.
//! - `gossip`, `view_change`: whom to tell, whom to probe, and whose turn it is to try the store.
//! - `residual`, `norms`: which of a worker's residuals counts, and how large a lost one was.
//! - `backoff`: how long a worker that keeps being evicted stays away.
//! - `lateness`: who has yet to hand in a gradient.
//! - `non_finite`: whose gradients are NaN round after round.
//! - `worth`: whether the ring gains by going on without some members.
//! - `skipping`: closing a round without the latest of them.
//! - `roll`: who added no gradient to a round, and what members ask of later ones.
//! - `wishes`: the flushes and owed rounds that callers have asked for.
//! - `owed`: a round that adds up the residuals, and shares their sum out again.
//! - `notes`: what each member's caller tells the others in a round.
//! - `traffic`, `crawl`, `slow_link`: which flow holds a round up, and whether our link is to blame.
//! - `numbering`, `work`: the model's step, and how long each caller worked, for people to read.
//! - [`Consensus`] joins these, and lets a worker leave.
//! - [`CatchUp`] brings a worker back into the ring, from the members' [`History`].
//! - [`lockstep`]: a run that waits for every worker, or ends. [`gather`] is its collective.
//! - [`transfer`] brings a worker the model.
//! - `frame`, `refusal`: a chunk as it travels, and what may travel in its place.
//! - [`Worker`] joins all these to the step engine and to its caller, over a [`Backend`].

mod backend;
mod backoff;
mod blocked;
mod breaks;
mod catch_up;
mod commit_tree;
pub mod consensus;
mod crawl;
mod decide;
mod detector;
pub mod encoding;
mod error;
mod frame;
pub mod gather;
mod gone;
mod gossip;
mod handover;
mod history;
mod lateness;
pub mod lockstep;
mod message;
mod names;
mod non_finite;
mod norms;
mod notes;
mod numbering;
mod outlier;
mod owed;
mod quorum;
mod refusal;
pub mod rendezvous;
mod reports;
mod residual;
mod roll;
mod set;
mod skipping;
mod slow_link;
mod succession;
mod suspicions;
mod traffic;
pub mod transfer;
mod view;
mod view_change;
mod view_delta;
mod wishes;
mod work;
mod worker;
mod worth;

pub use backend::{Backend, BadValue, Encoded, Extent, Keeper, Sums};
pub use blocked::Blocked;
pub use catch_up::{
    Action, CallError, CallId, CatchUp, Failure, Local, Offer, Query, Reply, RingState,
    Unreplayable,
};
pub use commit_tree::{Summary, Vote};
pub use consensus::{Commit, Consensus, Stored, Timing};
pub use crawl::{FlowSample, Look};
pub use decide::{Candidate, Founder, Proposal, bootstrap};
pub use detector::LinkSample;
pub use error::{CallerError, Error};
pub use frame::{Frame, LABEL_BYTES, Label, Pool};
pub use gone::{Unsaid, say_gone};
pub use handover::{Heir, Parts, Portion, Portions};
pub use history::shard::{Round, Shard, WireShard};
pub use history::{History, Retention, Sharding};
pub use message::Message;
pub use names::some_of;
pub use non_finite::NON_FINITE_LIMIT;
pub use notes::{NOTES_BYTES, Notes};
pub use numbering::{Numbering, Purpose};
pub use outlier::Gradients;
pub use owed::Owed;
pub use quorum::Quorum;
pub use refusal::{Grounds, Refusal};
pub use reports::Fault;
pub use residual::{Holdings, Settlement, Stamp};
pub use roll::Roll;
pub use skipping::{Role, StragglerWait};
pub use slow_link::{Probe, SlowLink};
pub use traffic::{Flow, Traffic};
pub use view::{
    Absentee, Attempt, Incarnation, Launch, Member, Peer, Position, Reason, ResidualVersion,
    ResultDigest, RingId, Split, View, WriteOff,
};
pub use wishes::{ByKind, Kind};
pub use work::{TimeSplit, Told};
pub use worker::{
    Call, Checkpoint, ChunkJob, Done, Goal, Level, Milestone, Outcome, Output, Performed, Rates,
    Record, Replay, Settings, Settle, Settled, Task, Turn, Worker,
};

//! What members say to one another, apart from the gradients themselves.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::ballot::Vote;
use crate::lateness::Roll;
use crate::record::{Record, RingId};
use crate::succession::Successor;
use crate::tally::Tally;

/// The connection that carries a message vouches for its job and its sender's incarnation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    pub(crate) run: u64,
    /// The sender's ring.
    pub(crate) ring: RingId,
    pub(crate) body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    /// Up the tree. `norm` is the sender's residual's, so that someone knows it if the sender dies.
    Vote {
        turn: u64,
        vote: Vote,
        norm: f64,
    },
    /// Down the tree: all members are ready with this vote's verdict.
    Commit {
        turn: u64,
        vote: Vote,
        norm: f64,
    },
    Waiting(Roll),
    Stopped(Arc<Tally>),
    /// Only names the sender's ring. Records are large, so they are pulled and not flooded.
    Announce,
    /// Asks for a later record than the sender's.
    WantRecord,
    /// One that has taken effect.
    Record(Arc<Record>),
    /// One that the sender backs, and that may never take effect.
    Successor(Successor),
}

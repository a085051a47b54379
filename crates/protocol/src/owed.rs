//! The owed sum: all residuals of a ring, added up, for a checkpoint to hold or a leaver to leave.
//!
//! An *owed round* is a flush that takes no gradient, and whose sum goes to no caller. That sum joins
//! the state that all members share. In the next compressed step that commits, each of the N members
//! adds 1/N of it to its residual. To load a checkpoint is to put its owed sum back. See
//! journal/the-owed-sum.md.

use bytes::Bytes;

use crate::view::Position;

#[derive(Clone, Debug, PartialEq)]
pub struct Owed {
    /// In a form that only the backend knows.
    pub values: Bytes,
    /// For the shared state's digest. It may be zero if members have voted on the values.
    pub digest: u64,
}

/// What one worker wants of owed rounds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Wish {
    /// Its caller wants one that comes no earlier than this round.
    pub since: Option<u64>,
    /// The sums feed an optimizer, so it leaves by an owed round, and not by a flush.
    pub is_way_out: bool,
}

impl Wish {
    /// Whether to ask, in the round at this position, that the next one be owed.
    pub fn is_due(self, at: Position) -> bool {
        self.since.is_some_and(|since| since <= at.round) && at.owed_round < self.since
    }
}

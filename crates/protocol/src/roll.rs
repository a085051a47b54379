//! What a round's result says besides its sums: who is not in them, and whether a flush follows.
//!
//! Each member adds its own entry to one chunk, on that chunk's way to its owner. So the roll is
//! part of the bytes that members vote on, and that a worker which was away replays.

use serde::{Deserialize, Serialize};

use crate::set::MemberSet;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roll {
    /// The round went on without their callers.
    pub(crate) late: MemberSet,
    /// Those that added no gradient: the late, and those whose callers had none.
    pub(crate) abstained: MemberSet,
    /// Some member wants the next step to be a flush.
    pub asks_flush: bool,
}

impl Roll {
    pub fn merge(&mut self, other: &Self) {
        self.late.merge(&other.late);
        self.abstained.merge(&other.abstained);
        self.asks_flush |= other.asks_flush;
    }

    /// Their ranks, in order.
    pub fn abstained(&self) -> Vec<usize> {
        self.abstained.iter().collect()
    }

    pub fn fits(&self, members: usize) -> bool {
        self.late.fits(members) && self.abstained.fits(members)
    }
}

//! What a round's result says besides its sums: who is not in them, and whether a flush follows.
//!
//! Each member adds its own entry to one chunk, on that chunk's way to its owner. So the roll is
//! part of the bytes that members vote on, and that a worker which was away replays.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::handover::Handed;
use crate::set::MemberSet;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roll {
    /// The round went on without their callers.
    pub(crate) late: MemberSet,
    /// Those that added no gradient: the late, and those whose callers had none.
    pub(crate) abstained: MemberSet,
    /// Some member wants the next step to be a flush.
    pub asks_flush: bool,
    /// Some member wants the next round to be an [owed](crate::Owed) one.
    pub asks_owed: bool,
    /// Some member is not leaving.
    pub(crate) has_stayer: bool,
    /// The parts of leavers' residuals that members have added to their own.
    pub(crate) inherited: Handed,
    /// The digests of the shared state that members encoded with, which covers the epoch.
    pub(crate) states: BTreeSet<u64>,
}

impl Roll {
    pub fn merge(&mut self, other: &Self) {
        self.late.merge(&other.late);
        self.abstained.merge(&other.abstained);
        self.asks_flush |= other.asks_flush;
        self.asks_owed |= other.asks_owed;
        self.has_stayer |= other.has_stayer;
        self.inherited.merge(&other.inherited);
        self.states.extend(&other.states);
    }

    /// Adds the digest of our shared state to our own entry.
    pub fn with_state(mut self, digest: u64) -> Self {
        self.states.insert(digest);
        self
    }

    pub fn is_mixed(&self) -> bool {
        self.states.len() > 1
    }

    /// Their ranks, in order.
    pub fn abstained(&self) -> Vec<usize> {
        self.abstained.iter().collect()
    }

    pub fn fits(&self, members: usize) -> bool {
        self.late.fits(members) && self.abstained.fits(members)
    }
}

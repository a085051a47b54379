//! What a round's result says besides its sums: who is not in them, and what follows.
//!
//! Each member adds its own entry to one chunk, on that chunk's way to its owner. So the roll is
//! part of the bytes that members vote on, and that a worker which was away replays.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::handover::Handed;
use crate::set::MemberSet;
use crate::view::Position;
use crate::wishes::{ByKind, Kind, Wishes};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roll {
    /// The round went on without their callers.
    pub(crate) late: MemberSet,
    /// Those that added no gradient: the late, and those whose callers had none.
    pub(crate) abstained: MemberSet,
    pub(crate) wishes: Wishes,
    /// Some leaver's residual could go to no heir.
    pub(crate) lacks_heirs: bool,
    /// Some member's sums go to an optimizer, which a flush could harm.
    pub(crate) feeds_optimizer: bool,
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
        self.wishes.merge(&other.wishes);
        self.lacks_heirs |= other.lacks_heirs;
        self.feeds_optimizer |= other.feeds_optimizer;
        self.has_stayer |= other.has_stayer;
        self.inherited.merge(&other.inherited);
        self.states.extend(&other.states);
    }

    /// What the whole roll of the round `at` this position asks of the next.
    pub fn asks(&self, at: Position) -> ByKind<bool> {
        let mut asks = self.wishes.asks(at);
        // If all are leaving, they need no count to know that nobody could inherit.
        if (self.lacks_heirs || !self.has_stayer) && !at.is_flush() && !asks[Kind::Owed] {
            asks[if self.feeds_optimizer { Kind::Owed } else { Kind::Flush }] = true;
        }
        asks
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_roll_of_leavers_alone_asks_for_a_flush_though_none_lacks_an_heir() {
        let asks_flush = |has_stayer| {
            Roll { has_stayer, ..Roll::default() }.asks(Position::default())[Kind::Flush]
        };
        assert!(asks_flush(false) && !asks_flush(true));
    }
}

//! A worker that leaves: it asks for a flush, relays until its residual is zero, and closes.
//!
//! Meanwhile the driver hands in no gradient to each round, at once, so nobody waits for it. If the
//! driver loses patience and closes, or the process dies, the residual is written off as any other.

use std::time::Duration;

use super::Worker;
use crate::view::Reason;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum Leaving {
    #[default]
    No,
    AwaitsFlush,
    Done,
}

impl Worker {
    /// Our caller has no more gradients. This cannot be taken back.
    pub fn leave(&mut self) {
        if self.leaving == Leaving::No {
            self.leaving = Leaving::AwaitsFlush;
        }
    }

    pub fn is_leaving(&self) -> bool {
        self.leaving != Leaving::No
    }

    /// Whether we have closed with no residual, so that the driver may end.
    pub fn has_left(&self) -> bool {
        self.leaving == Leaving::Done
    }

    /// Whether we need the step after this one to be a flush.
    pub(super) fn needs_flush_to_leave(&self) -> bool {
        self.leaving == Leaving::AwaitsFlush && !self.position.is_flush()
    }

    /// This comes before any further attempt, in which to relay would give us a residual again.
    pub(super) fn tick_leaving(&mut self, now: Duration) {
        let latest = self.position.max(self.view.start);
        let listed = self.view.find(&self.me.name);
        let version = match (self.rank(), listed) {
            (Some(rank), _) => Some(self.view.version_at(rank, latest)),
            // An earlier life of ours may count yet.
            (None, Some(_)) if self.view.absentee(&self.me.name).is_none() => return,
            (None, listed) => listed.map(|(_, version)| version),
        };
        if version.is_none_or(|version| version.is_zero(latest.epoch)) && !self.in_doubt() {
            self.leaving = Leaving::Done;
            self.excuse(Reason::Closed, now);
        }
    }
}

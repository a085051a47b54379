//! A worker that leaves, and the member that takes its residual.
//!
//! The leaver first steps out of the ring, which goes on while its residual is copied to a member.
//! Between two attempts, that member writes the sum of the two residuals to its spare slot, and
//! proposes a view that names that slot. Until that view takes effect the sum is nothing, and from
//! then on the leaver's own residual is, so it can never count twice.

use std::time::Duration;

use super::Worker;
use crate::decide::Proposal;
use crate::view::{Incarnation, Reason, ResidualVersion};

/// An attempt that is underway gets this long to commit. It may be waiting for an idle member.
const ATTEMPT_AWAITED_FOR: Duration = Duration::from_secs(3);
/// A recipient that is still not free to merge by then gives the residual up.
const MERGE_AWAITED_FOR: Duration = Duration::from_secs(8);

/// When a member may overwrite its spare slot with the sum of its residual and a leaver's.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Merge {
    /// It must then propose the handoff, before it starts any attempt.
    Now,
    /// It must start no attempt meanwhile.
    Later,
    Never,
}

impl Worker {
    /// Asks to be evicted, unless the ring could not go on without us.
    pub fn step_out(&mut self, now: Duration) {
        if self.view.members.len() > self.view.quorum.min_workers {
            self.excuse(Reason::Leaving, now);
        }
    }

    /// Whether we would take this version of the residual of `from`.
    pub fn accepts_handoff(&self, from: Incarnation, version: ResidualVersion) -> bool {
        let is_caught_up = self.rank().is_some() && self.position.round >= self.view.start.round;
        is_caught_up && self.is_current(&Proposal::Handoff { from, version })
    }

    /// We have held all of it for `waited`. `is_staging`: our attempt is using the spare slot.
    pub fn merge_handoff(
        &mut self,
        (from, version): (Incarnation, ResidualVersion),
        is_staging: bool,
        waited: Duration,
        now: Duration,
    ) -> Merge {
        if !self.accepts_handoff(from, version) || waited >= MERGE_AWAITED_FOR {
            return Merge::Never;
        }
        if !(is_staging || self.in_doubt() || self.awaits_handoff()) {
            return Merge::Now;
        }
        if waited >= ATTEMPT_AWAITED_FOR {
            self.stop(now);
        }
        Merge::Later
    }
}

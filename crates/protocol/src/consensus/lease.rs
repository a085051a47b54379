//! How long a ring may commit without the store, in which a new run may be taking its place.
//!
//! Newcomers that can reach no member leave a challenge beside the view, and replace the run only if
//! that stands for seven eighths of `replace_after`. A member's read of the store takes it away, and
//! so does the swap of a view. So no run can begin within that time of when either was asked for.

use std::time::Duration;

use crate::rendezvous::SILENT_FOR;

#[derive(Clone, Debug)]
pub struct Lease {
    pub replace_after: Duration,
    /// This worker renews it whatever its rank, since it writes the run's saves.
    pub is_needed: bool,
    renewed: Duration,
}

impl Lease {
    pub fn new(now: Duration) -> Self {
        Self { replace_after: SILENT_FOR, is_needed: false, renewed: now }
    }

    /// Zero is the operator's word on the last run, and says nothing of this one.
    pub fn set_replace_after(&mut self, time: Duration) {
        self.replace_after = if time.is_zero() { SILENT_FOR } else { time };
    }

    /// The eighth between them is slack, for clocks and for a step that is under way.
    pub fn term(&self) -> Duration {
        self.replace_after / 4 * 3
    }

    pub fn renew(&mut self, as_of: Duration) {
        self.renewed = self.renewed.max(as_of);
    }

    pub fn is_over(&self, now: Duration) -> bool {
        now.saturating_sub(self.renewed) > self.term()
    }
}

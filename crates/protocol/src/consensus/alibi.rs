//! Shows that a store which is empty has lost no view later than ours.
//!
//! A later view takes effect only once a member has stopped, and no member votes after that. So if
//! all have voted since the store started, any such view would be in it.

use std::time::Duration;

/// The store's clock may be faster than ours by one part in so many.
const DRIFT: u32 = 500;

#[derive(Clone, Debug)]
pub struct Alibi {
    /// Nobody could yet vote in the round under way, since it lacked some of our contribution.
    incomplete_at: Duration,
    all_voted_after: Duration,
    /// A store that was empty even before this is another one, as when a standby takes the address.
    store_had_view_after: Duration,
}

impl Alibi {
    pub fn new(now: Duration) -> Self {
        Self { incomplete_at: now, all_voted_after: now, store_had_view_after: now }
    }

    pub fn note_incomplete(&mut self, now: Duration) {
        self.incomplete_at = now;
    }

    pub fn note_unanimous(&mut self) {
        self.all_voted_after = self.incomplete_at;
    }

    pub fn note_view_in_store(&mut self, after: Duration) {
        self.store_had_view_after = self.store_had_view_after.max(after);
    }

    /// `age` has just come from the store.
    pub fn covers(&self, age: Duration, now: Duration) -> bool {
        let started_by = now.saturating_sub(age - age / DRIFT);
        self.store_had_view_after < started_by && started_by < self.all_voted_after
    }
}

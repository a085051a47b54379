//! Shows that a store which is empty has lost no view later than ours.
//!
//! A later view takes effect only once a member has stopped, and no member votes after that. So if
//! all have voted since the store started, any such view would be in it.

use std::time::Duration;

/// The store's clock may be faster than ours by one part in so many.
const DRIFT: u32 = 500;
/// The members that watch the store put the view back within this time of the votes that allow it.
const PUT_BACK_WITHIN: Duration = Duration::from_secs(10);

#[derive(Clone, Debug)]
pub struct Alibi {
    /// Nobody could yet vote in the round under way, since it lacked some of our contribution.
    incomplete_at: Duration,
    all_voted_after: Duration,
    /// A store that was empty even before this is another one, as when a standby takes the address.
    store_had_view_after: Duration,
    earlier_votes_after: Duration,
}

impl Alibi {
    pub fn new(now: Duration) -> Self {
        Self {
            incomplete_at: now,
            all_voted_after: now,
            store_had_view_after: now,
            earlier_votes_after: now,
        }
    }

    pub fn note_incomplete(&mut self, now: Duration) {
        self.incomplete_at = now;
    }

    pub fn note_unanimous(&mut self) {
        self.all_voted_after = self.incomplete_at;
        // Most members never see the view in the store while the ring steps.
        if self.all_voted_after >= self.earlier_votes_after + PUT_BACK_WITHIN {
            self.note_view_in_store(self.earlier_votes_after);
            self.earlier_votes_after = self.all_voted_after;
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Most members read the store only when the ring changes, which may have been days ago.
    #[test]
    fn a_standby_that_has_stayed_empty_through_many_steps_is_no_alibi() {
        let seconds = Duration::from_secs;
        for step in [1, 60] {
            let mut alibi = Alibi::new(Duration::ZERO);
            for now in (0..=3600).step_by(step) {
                alibi.note_incomplete(seconds(now));
                alibi.note_unanimous();
            }
            let covers = |started: u64| alibi.covers(seconds(3700 - started), seconds(3700));
            assert_eq!([1, 3530, 3595, 3601].map(covers), [false, false, true, false]);
        }
    }
}

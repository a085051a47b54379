//! For how long every member of a ring has refused this worker's calls, with none at the store.

use std::ops::Range;
use std::time::Duration;

#[derive(Default)]
pub struct Refusals {
    /// From the first to the latest of the last polls in a row that every member has refused.
    during: Option<Range<Duration>>,
    /// The challenge that we last saw beside the store's view, and when.
    challenge: Option<(u64, Duration)>,
}

impl Refusals {
    pub fn note_poll(&mut self, have_all_refused: bool, now: Duration) {
        let since = self.during.as_ref().map_or(now, |during| during.start);
        self.during = have_all_refused.then_some(since..now);
    }

    pub fn end(&mut self) {
        self.during = None;
    }

    /// Refusals count only while one challenge stands, since a member that lives takes it away.
    pub fn note_challenge(&mut self, standing: Option<u64>, now: Duration) {
        if standing.is_none() || standing != self.challenge.map(|(known, _)| known) {
            self.during = self.during.is_some().then_some(now..now);
        }
        self.challenge = standing.map(|standing| (standing, now));
    }

    pub fn have_lasted(&self, time: Duration) -> bool {
        self.during.as_ref().is_some_and(|during| during.end - during.start >= time)
    }

    /// The same, and our challenge has been seen to stand for all that time.
    pub fn are_confirmed(&self, time: Duration) -> bool {
        let both = self.during.as_ref().zip(self.challenge);
        both.is_some_and(|(during, (_, seen))| during.end.min(seen) >= during.start + time)
    }

    pub fn has_challenged(&self) -> bool {
        self.challenge.is_some()
    }

    pub fn is_challenge_due(&self, every: Duration, now: Duration) -> bool {
        self.during.is_some() && self.challenge.is_none_or(|(_, at)| now >= at + every)
    }
}

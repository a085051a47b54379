//! Decides when a returning worker is close enough to the ring to be admitted.
//!
//! Once it is a member, the ring may have to wait for whatever it has yet to fetch and replay. But
//! a ring that fills its links may run as fast as anyone can fetch, and then the gap closes no
//! other way.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use crate::history::Sharding;

/// A caller that has reached where the ring was this long ago will not keep it waiting for long.
const CAUGHT_UP_WITHIN: Duration = Duration::from_secs(1);
/// A ring that outruns us waits for this much, however many rounds it is.
const NEGLIGIBLE_BYTES: usize = 2 << 20;
/// The most strides that a ring waits for. On idle links, a round comes in about half a step.
const WIDEST_GAP: u64 = 8;

/// A caller that computes a gradient for each round that it replays is judged after so many.
const TRIAL_ROUNDS: u64 = 16;

#[derive(Default)]
pub struct Gap {
    /// The ring's next round, at each poll in the last `CAUGHT_UP_WITHIN`.
    marks: VecDeque<(Duration, u64)>,
    /// The rounds that we lacked when we had last fetched all that we knew of.
    lap: Range<u64>,
    /// How often the ring has committed as many rounds as we fetched meanwhile.
    setbacks: u64,
    /// The rounds that our caller lacked, when its trial began.
    trial: Option<Range<u64>>,
    is_outrun: bool,
}

impl Gap {
    /// A poll has shown that these rounds have yet to be fetched.
    pub fn observe(&mut self, unfetched: Range<u64>, now: Duration) {
        self.marks.retain(|&(at, _)| now < at + CAUGHT_UP_WITHIN);
        self.marks.push_back((now, unfetched.end));
        if unfetched.start >= self.lap.end && !unfetched.is_empty() {
            let last = std::mem::replace(&mut self.lap, unfetched.clone());
            self.setbacks += u64::from(!last.is_empty() && unfetched.count() >= last.count());
        }
    }

    /// Our caller has replayed a round, and still lacks these.
    pub fn note_replayed(&mut self, lacked: Range<u64>, had_gradient: bool) {
        let trial = self.trial.get_or_insert(lacked.clone());
        if !had_gradient {
            (self.trial, self.is_outrun) = (None, false);
        } else if lacked.start >= trial.start + TRIAL_ROUNDS {
            self.is_outrun |= lacked.clone().count() >= trial.clone().count();
            *trial = lacked;
        }
    }

    /// Whether our caller computes too slowly to gain on the ring, which must then wait for it.
    pub fn is_outrun(&self) -> bool {
        self.is_outrun
    }

    /// `round` is our caller's next, and `unfetched` rounds have yet to come.
    pub fn is_narrow(&self, round: u64, unfetched: u64, sharding: Sharding) -> bool {
        let negligible = if self.setbacks > 0 { sharding.rounds_in(NEGLIGIBLE_BYTES) } else { 0 };
        let is_closed =
            unfetched <= negligible && self.marks.iter().any(|&(_, mark)| round >= mark);
        // Each setback asks the ring to wait for one stride more, if our caller keeps up with us.
        let widest = self.setbacks.min(WIDEST_GAP) * self.stride();
        is_closed || ((1..=widest).contains(&unfetched) && round >= self.lap.start)
    }

    /// One round, or as many as the ring commits in half a second. A fast ring moves on by more
    /// than `WIDEST_GAP` rounds between two polls.
    fn stride(&self) -> u64 {
        let ends = self.marks.front().zip(self.marks.back());
        ends.map_or(0, |((_, first), (_, last))| (last - first) / 2).max(1)
    }
}

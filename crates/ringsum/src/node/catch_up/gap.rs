//! Decides when a returning worker is close enough to the ring to be admitted.
//!
//! Once it has one, the whole ring waits for whatever it has yet to fetch and replay. But a ring
//! that fills its links may run as fast as anyone can fetch, and then the gap closes no other way.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use crate::net::BULK_BYTES;

/// A caller that has reached where the ring was this long ago will not keep it waiting for long.
pub const CAUGHT_UP_WITHIN: Duration = Duration::from_secs(1);
/// The most rounds that a ring waits for. On idle links, each comes in about half a step.
const WIDEST_GAP: u64 = 8;

#[derive(Default)]
pub struct Gap {
    /// The ring's next round, at each time that we asked in the last `CAUGHT_UP_WITHIN`.
    marks: VecDeque<(Instant, u64)>,
    last_fetch: Range<u64>,
    /// How often the ring has committed as many rounds as we fetched meanwhile.
    setbacks: u64,
}

impl Gap {
    pub fn note_ring_at(&mut self, round: u64) {
        self.marks.retain(|(at, _)| at.elapsed() < CAUGHT_UP_WITHIN);
        self.marks.push_back((Instant::now(), round));
    }

    /// We are about to fetch these, which are all that we lack.
    pub fn note_fetch(&mut self, rounds: Range<u64>) {
        let last = std::mem::replace(&mut self.last_fetch, rounds.clone());
        let has_widened = rounds.start == last.end && rounds.count() >= last.count();
        self.setbacks += u64::from(has_widened);
    }

    /// `round` is our caller's next, and `unfetched` rounds of `result_bytes` have yet to come.
    pub fn is_narrow(&self, round: u64, unfetched: u64, result_bytes: usize) -> bool {
        let is_closed = unfetched as usize * result_bytes <= BULK_BYTES
            && self.marks.iter().any(|&(_, mark)| round >= mark);
        // Each setback asks the ring to wait for one round more, if our caller keeps up with us.
        let is_as_narrow_as_it_gets = (1..=self.setbacks.min(WIDEST_GAP)).contains(&unfetched)
            && round >= self.last_fetch.start;
        is_closed || is_as_narrow_as_it_gets
    }
}

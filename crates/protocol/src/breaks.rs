//! Which links keep breaking.
//!
//! One break says nothing about the member at the other end. But a card that damages packets breaks
//! a link in every attempt, while it passes every heartbeat, and the same ring would form for ever.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::view::{Incarnation, RingId};

/// In so many rings, with no commit between them.
const MOST_BREAKS: u32 = 4;
const REMEMBERED_FOR: Duration = Duration::from_secs(600);

#[derive(Clone, Debug, Default)]
pub struct Breaks {
    /// The last ring in which each link broke, and in how many it has.
    counts: BTreeMap<Incarnation, (RingId, u32)>,
    /// When each was last found to keep breaking.
    bad: BTreeMap<Incarnation, Duration>,
}

impl Breaks {
    /// Returns whether the link keeps breaking.
    pub fn note(&mut self, peer: Incarnation, ring: RingId, now: Duration) -> bool {
        let (last, count) = self.counts.entry(peer).or_insert((ring, 1));
        *count += u32::from(std::mem::replace(last, ring) != ring);
        self.bad.retain(|_, at| now < *at + REMEMBERED_FOR);
        if *count >= MOST_BREAKS {
            self.bad.insert(peer, now);
        }
        *count >= MOST_BREAKS || self.are_spread()
    }

    /// The other ends may count faster than we do, and so be evicted one after another before any
    /// link has come to its limit here. So the breaks of several links count together.
    fn are_spread(&self) -> bool {
        let repeated = self.counts.values().map(|&(_, count)| count).filter(|&count| count > 1);
        repeated.clone().count() > 1 && repeated.sum::<u32>() > MOST_BREAKS
    }

    pub fn note_commit(&mut self) {
        self.counts.clear();
    }

    /// Whether links to several members have, so that the fault is likelier ours than theirs.
    pub fn are_ours(&self) -> bool {
        self.bad.len() > 1 || self.are_spread()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn breaks_of_several_links_count_together_and_are_ours() {
        let mut breaks = Breaks::default();
        let verdicts = [(1, 1), (1, 2), (1, 3), (2, 4), (2, 5)].map(|(peer, number)| {
            breaks.note(Incarnation(peer), RingId { number, nonce: 0 }, Duration::ZERO)
        });
        assert!(verdicts == [false, false, false, false, true] && breaks.are_ours());
    }
}

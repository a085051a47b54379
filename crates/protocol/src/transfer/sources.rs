//! How the workers that we fetch from have been answering.

use std::collections::BTreeMap;
use std::time::Duration;

use super::message::{Response, Unreachable};
use crate::view::{Incarnation, View};

/// A member that the ring still counts on is given up only after this long, and a few tries.
const SILENT_FOR: Duration = Duration::from_secs(10);
const SILENCES: u32 = 3;
const REST_AFTER_SILENCE: Duration = Duration::from_millis(100);
const LONGEST_REST: Duration = Duration::from_secs(3);
const REST_WHILE_AWAY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Sources(BTreeMap<Incarnation, Source>);

#[derive(Clone, Copy, Default)]
struct Source {
    asked: usize,
    rests_until: Duration,
    /// Since when, and how many times.
    silence: Option<(Duration, u32)>,
    is_dismissed: bool,
    has_stalled: bool,
}

impl Sources {
    fn get(&self, peer: Incarnation) -> Source {
        self.0.get(&peer).copied().unwrap_or_default()
    }

    /// The requests to `peer` that are outstanding.
    pub fn asked(&self, peer: Incarnation) -> usize {
        self.get(peer).asked
    }

    pub fn is_resting(&self, peer: Incarnation, now: Duration) -> bool {
        now < self.get(peer).rests_until
    }

    pub fn is_silent(&self, peer: Incarnation) -> bool {
        self.get(peer).silence.is_some()
    }

    /// It has kept us waiting for a chunk in vain, and may do so as long again for each other.
    pub fn note_stall(&mut self, peer: Incarnation) {
        self.0.entry(peer).or_default().has_stalled = true;
    }

    pub fn has_stalled(&self, peer: Incarnation) -> bool {
        self.get(peer).has_stalled
    }

    pub fn is_lost(&self, peer: Incarnation, view: &View, now: Duration) -> bool {
        let Source { silence, is_dismissed, .. } = self.get(peer);
        is_dismissed
            || silence.is_some_and(|(since, times)| {
                let is_long = times >= SILENCES && now >= since + SILENT_FOR;
                view.rank_of(peer).is_none() || (is_long && !view.is_lockstep)
            })
    }

    pub fn dismiss(&mut self, peer: Incarnation) {
        self.0.entry(peer).or_default().is_dismissed = true;
    }

    /// It has shown that it is there after all.
    pub fn forgive(&mut self, peer: Incarnation) {
        self.0.insert(peer, Source { asked: self.asked(peer), ..Source::default() });
    }

    pub fn note_asked(&mut self, peer: Incarnation) {
        self.0.entry(peer).or_default().asked += 1;
    }

    pub fn note_answer(
        &mut self,
        peer: Incarnation,
        answer: &Result<Response, Unreachable>,
        now: Duration,
    ) {
        let source = self.0.entry(peer).or_default();
        source.asked = source.asked.saturating_sub(1);
        let silence = source.silence.take();
        match answer {
            Err(Unreachable::Gone) => source.is_dismissed = true,
            Err(Unreachable::Silent) => {
                let (since, times) = silence.unwrap_or((now, 0));
                source.silence = Some((since, times + 1));
                source.rests_until = now + LONGEST_REST.min(REST_AFTER_SILENCE * (times + 1));
            }
            Ok(Response::Away) => source.rests_until = now + REST_WHILE_AWAY,
            Ok(_) => {}
        }
    }
}

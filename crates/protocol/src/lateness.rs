//! Finds out whom a slow round is waiting for, so that they can be named and can time out.
//!
//! A member that has waited a while tells its neighbours in the commit tree, and they tell theirs.
//! Each tells a neighbour who is late on its own side of that edge, so every member learns all
//! the names and nothing goes round in circles. A hung trainer's native threads still take part, so
//! it names itself. A paused process cannot, so its neighbours name it.
//!
//! A member pauses between notices for a quarter of the time that it has waited. So the number that
//! it sends in a round grows with the logarithm of the wait, and not with the number of members.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::set::MemberSet;

const LEAST_PAUSE: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Laggards {
    /// Members that have not handed in their gradient.
    pub late: MemberSet,
    /// Members that a neighbour has not heard from for a while.
    pub silent: MemberSet,
}

impl Laggards {
    fn merge(&mut self, other: &Self) {
        self.late.merge(&other.late);
        self.silent.merge(&other.silent);
    }
}

/// Who is holding up `round`, on the sender's side of the tree.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Notice {
    pub round: u64,
    /// A notice replaces those with lower numbers.
    sequence: u32,
    /// For how long the round has been slow.
    age: Duration,
    laggards: Laggards,
}

impl Notice {
    pub fn fits(&self, members: usize) -> bool {
        self.laggards.late.fits(members) && self.laggards.silent.fits(members)
    }
}

#[derive(Clone, Debug, Default)]
struct Edge {
    heard: Notice,
    told: Option<Laggards>,
}

#[derive(Clone, Debug)]
pub struct Lateness {
    pub round: u64,
    pub since: Duration,
    /// What this member knows at first hand.
    pub own: Laggards,
    edges: BTreeMap<usize, Edge>,
    sequence: u32,
    /// No news is sent before then.
    quiet_until: Duration,
    last_sent: Duration,
}

impl Lateness {
    pub fn new(round: u64, neighbours: Vec<usize>, now: Duration) -> Self {
        Self {
            round,
            since: now,
            own: Laggards::default(),
            edges: neighbours.into_iter().map(|neighbour| (neighbour, Edge::default())).collect(),
            sequence: 0,
            quiet_until: now,
            last_sent: now,
        }
    }

    pub fn hear(&mut self, from: usize, notice: Notice, now: Duration) {
        self.backdate(notice.age, now);
        if let Some(edge) = self.edges.get_mut(&from)
            && notice.sequence > edge.heard.sequence
        {
            edge.heard = notice;
        }
    }

    /// The round has been slow for at least this long.
    pub fn backdate(&mut self, age: Duration, now: Duration) {
        self.since = self.since.min(now.saturating_sub(age));
    }

    pub fn laggards(&self) -> Laggards {
        self.laggards_apart_from(None)
    }

    fn laggards_apart_from(&self, side: Option<usize>) -> Laggards {
        let mut all = self.own.clone();
        for (_, edge) in self.edges.iter().filter(|&(&neighbour, _)| Some(neighbour) != side) {
            all.merge(&edge.heard.laggards);
        }
        all
    }

    /// The notices to send now, by recipient. They are repeated without news, after `repeat` at the
    /// soonest: a neighbour may have gone on to a later view, and says so only when it is spoken to.
    pub fn notices(&mut self, now: Duration, repeat: Duration) -> Vec<(usize, Notice)> {
        if now < self.quiet_until {
            return Vec::new();
        }
        let repeats =
            now >= self.last_sent + repeat.max(self.last_sent.saturating_sub(self.since) / 2);
        let (round, sequence, age) = (self.round, self.sequence + 1, now - self.since);
        let (mut notices, mut has_news) = (Vec::new(), false);
        for neighbour in Vec::from_iter(self.edges.keys().copied()) {
            let laggards = self.laggards_apart_from(Some(neighbour));
            let edge = self.edges.entry(neighbour).or_default();
            let is_news = edge.told.replace(laggards.clone()).as_ref() != Some(&laggards);
            has_news |= is_news;
            if is_news || repeats {
                notices.push((neighbour, Notice { round, sequence, age, laggards }));
            }
        }
        if has_news {
            self.quiet_until = now + LEAST_PAUSE.max(age / 4);
        }
        if !notices.is_empty() {
            (self.sequence, self.last_sent) = (sequence, now);
        }
        notices
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_notice_is_repeated_even_without_news() {
        let mut lateness = Lateness::new(0, vec![0], Duration::ZERO);
        let (second, repeat) = (Duration::from_secs(1), Duration::from_secs(2));
        assert_eq!([0, 1, 2].map(|n| lateness.notices(n * second, repeat).len()), [1, 0, 1]);
    }
}

//! Whom a stopped member tells of its reports, and when.
//!
//! While a thousand members report, there is news all the time. Telling every neighbour of each
//! piece swamps the links, and then the news that would end it waits behind the old. So news goes
//! at once along the tree of votes, which is enough unless the fault has broken it, and to the
//! other neighbours a few at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use crate::commit_tree;
use crate::reports::Reports;

/// Neighbours that are told in each batch, besides those in the tree.
const FAN_OUT: usize = 4;
/// All are told again this often even without news, in case a link has mended.
const REPEAT: Duration = Duration::from_secs(1);
/// Reports swell when many links fail. Batches then slow down, as if sent whole at this rate.
const BYTES_PER_SECOND: f64 = 40e3;
/// News must still cross the ring well within a writer's head start.
const LONGEST_PAUSE: Duration = Duration::from_millis(50);
/// Lists that are no longer than this are always sent whole.
const SHORT_LIST_BYTES: usize = 400;

#[derive(Clone, Debug)]
pub struct Gossip {
    me: usize,
    members: usize,
    /// The reports have grown since the last batch.
    pub has_news: bool,
    /// The neighbour that was told last, and how many have yet to be.
    last_told: usize,
    untold: usize,
    last_batch: Option<Duration>,
    /// What each neighbour has been told over its present link, and when it was last sent all.
    told: BTreeMap<usize, (Arc<Reports>, Duration)>,
}

impl Gossip {
    pub fn new(me: usize, members: usize) -> Self {
        let told = BTreeMap::new();
        Self { me, members, has_news: true, last_told: me, untold: 0, last_batch: None, told }
    }

    /// What to send a neighbour of `reports`. Long lists leave out what it has been told.
    pub fn tell(
        &mut self,
        neighbour: usize,
        reports: &Arc<Reports>,
        now: Duration,
    ) -> Arc<Reports> {
        let is_long = reports.listed_bytes() > SHORT_LIST_BYTES;
        let last = self.told.remove(&neighbour).filter(|&(_, at)| is_long && now < at + 2 * REPEAT);
        self.told.insert(neighbour, (reports.clone(), last.as_ref().map_or(now, |&(_, at)| at)));
        last.map_or(reports.clone(), |(known, _)| reports.beyond(&known).into())
    }

    /// The link to this neighbour has failed, and may have lost what it was told.
    pub fn forget(&mut self, neighbour: usize) {
        self.told.remove(&neighbour);
    }

    /// The neighbours to tell now. Batches are further apart in a large ring, and when the reports
    /// have many `bytes`.
    pub fn recipients(
        &mut self,
        neighbours: &BTreeSet<usize>,
        bytes: usize,
        now: Duration,
    ) -> BTreeSet<usize> {
        let batch = Duration::from_micros(5_000 + 25 * self.members as u64);
        let batch =
            batch.max(Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND).min(LONGEST_PAUSE));
        let pause = if self.has_news || self.untold > 0 { batch } else { REPEAT };
        let mut told = BTreeSet::new();
        if self.last_batch.is_some_and(|at| now < at + pause) {
            return told;
        }
        self.last_batch = Some(now);
        if std::mem::take(&mut self.has_news) || self.untold == 0 {
            told.extend(
                commit_tree::children(self.me, self.members).chain(commit_tree::parent(self.me)),
            );
            self.untold = neighbours.len();
        }
        let in_turn = neighbours.range(self.last_told + 1..).chain(neighbours);
        for &neighbour in in_turn.take(FAN_OUT.min(self.untold)) {
            (self.last_told, self.untold) = (neighbour, self.untold - 1);
            told.insert(neighbour);
        }
        told
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn news_reaches_the_tree_at_once_and_every_neighbour_a_few_at_a_time() {
        let (mut gossip, neighbours) = (Gossip::new(500, 1000), BTreeSet::from_iter(0..40));
        let batch = |n| gossip.recipients(&neighbours, 0, Duration::from_millis(40) * n);
        let batches = Vec::from_iter((0..20).map(batch));

        assert!(batches[0].contains(&commit_tree::parent(500).unwrap()));
        assert!(batches.iter().all(|told| told.len() <= 1 + FAN_OUT));
        assert_eq!(BTreeSet::from_iter(batches.iter().flatten().copied()), neighbours);
        assert!(batches[10..].iter().all(BTreeSet::is_empty));
    }
}

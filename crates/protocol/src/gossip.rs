//! Whom a stopped member tells of its reports, and when.
//!
//! While a thousand members report, there is news all the time. Telling every neighbour of each
//! piece swamps the links, and then the news that would end it waits behind the old. So news goes
//! at once along the tree of votes, mended where silent members have broken it, and to the
//! other neighbours a few at a time. In a large ring, that one more member has reported or
//! acknowledged goes only up the tree, since only the whole count matters to anyone below.
//! The few pieces of news that the next view waits for skip the pause between two batches.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;
use std::sync::Arc;
use std::time::Duration;

use crate::commit_tree::CommitTree;
use crate::reports::Reports;
use crate::set::MemberSet;

/// Neighbours that are told in each batch, besides those in the tree.
const FAN_OUT: usize = 4;
/// A member stands in for suspects as the parent of so many. Any others wait their turn.
const MOST_ADOPTED: usize = 32;
/// All are told again this often even without news, in case a link has mended.
const REPEAT: Duration = Duration::from_secs(1);
/// A suspect that has reported is tried this often. In lockstep a partition that has lasted ends the
/// job half a second later, so one that has healed must have been tried well before that.
const RETRY: Duration = Duration::from_millis(100);
/// Reports swell when many links fail. Batches then slow down, as if sent whole at this rate.
const BYTES_PER_SECOND: f64 = 40e3;
/// News must still cross the ring well within a writer's head start.
const LONGEST_PAUSE: Duration = Duration::from_millis(50);
/// In a larger ring, mere counts are held back from all but the parent, for so many batches.
const SMALL_RING: usize = 64;
const HELD_FOR: u32 = 16;
/// Lists that are no longer than this are always sent whole.
const SHORT_LIST_BYTES: usize = 400;

/// What the next view waits for, in order: somebody is gone, our subtree has reported, we have
/// acknowledged a successor, and so has our subtree. Each is told at once, and once only.
type Stages = [bool; 4];

#[derive(Clone, Debug)]
pub struct Gossip {
    me: usize,
    members: usize,
    tree: CommitTree,
    /// The reports have grown since the last batch.
    pub has_news: bool,
    pub stretch: u32,
    /// The neighbour that was told last, and how many have yet to be.
    last_told: usize,
    untold: usize,
    /// Of those that we suspect though they have reported, the one that was told last, and when.
    last_retried: (usize, Duration),
    last_batch: Option<Duration>,
    /// We and those below us in the tree.
    subtree: MemberSet,
    /// As of the last batch.
    stages: Stages,
    /// The [`Reports::gist`] that our children were last told, and when.
    spread: Option<(u64, Duration)>,
    /// What each neighbour has been told over its present link, and when it was last sent all.
    told: BTreeMap<usize, (Arc<Reports>, Duration)>,
}

impl Gossip {
    pub fn new(me: usize, tree: CommitTree) -> Self {
        let told = BTreeMap::new();
        Self {
            me,
            members: tree.members(),
            subtree: tree.subtree(me),
            stages: Stages::default(),
            tree,
            has_news: true,
            stretch: 1,
            last_told: me,
            untold: 0,
            last_retried: (me, Duration::ZERO),
            last_batch: None,
            spread: None,
            told,
        }
    }

    /// What to send a neighbour of `reports`. Long lists leave out what it has been told.
    pub fn tell(
        &mut self,
        neighbour: usize,
        reports: &Arc<Reports>,
        now: Duration,
    ) -> Arc<Reports> {
        let is_long = reports.listed_bytes() > SHORT_LIST_BYTES;
        let is_recent = |at| now < at + 2 * REPEAT * self.stretch;
        let last = self.told.remove(&neighbour).filter(|&(_, at)| is_long && is_recent(at));
        self.told.insert(neighbour, (reports.clone(), last.as_ref().map_or(now, |&(_, at)| at)));
        last.map_or(reports.clone(), |(known, _)| reports.beyond(&known).into())
    }

    pub fn is_idle(&self) -> bool {
        self.members > SMALL_RING && !self.has_news && self.untold == 0
    }

    /// The link to this neighbour has failed, and may have lost what it was told.
    pub fn forget(&mut self, neighbour: usize) {
        self.told.remove(&neighbour);
    }

    /// The neighbours to tell now. Batches are further apart in a large ring, and when the
    /// `reports` are long.
    pub fn recipients(
        &mut self,
        neighbours: &BTreeSet<usize>,
        reports: &Reports,
        now: Duration,
    ) -> BTreeSet<usize> {
        let bytes = reports.listed_bytes();
        let batch = Duration::from_micros(5_000 + 25 * self.members as u64);
        let batch =
            batch.max(Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND).min(LONGEST_PAUSE));
        let pause = if self.has_news || self.untold > 0 { batch } else { REPEAT };
        let mut told = BTreeSet::new();
        let is_urgent = self.has_news && self.reach_a_stage(reports);
        if !is_urgent && self.last_batch.is_some_and(|at| now < at + pause * self.stretch) {
            if now >= self.last_retried.1 + RETRY * self.stretch {
                told.extend(self.retry(reports, now));
            }
            return told;
        }
        self.last_batch = Some(now);
        let has_news = std::mem::take(&mut self.has_news);
        let is_thrifty = self.members > SMALL_RING && reports.suspicions.len() == 0;
        let gist = is_thrifty.then(|| reports.gist(self.me, self.members));
        let is_held = self.spread.is_some_and(|(known, at)| {
            Some(known) == gist && now < at + HELD_FOR * batch * self.stretch.pow(2)
        });
        if has_news && is_held {
            let around = self.around_the_suspects(reports).into_iter();
            told.extend(around.filter(|&rank| rank < self.me).chain(self.tree.parent(self.me)));
        } else if has_news || self.untold == 0 {
            let last = std::mem::replace(&mut self.spread, gist.map(|gist| (gist, now)));
            let tells_one = has_news && is_thrifty && last.is_some();
            told.extend(self.tree.neighbours(self.me));
            told.extend(self.around_the_suspects(reports));
            self.untold = neighbours.len().min(if tells_one { 1 } else { usize::MAX });
        }
        let in_turn = neighbours.range(self.last_told + 1..).chain(neighbours);
        for &neighbour in in_turn.take(FAN_OUT.min(self.untold)) {
            (self.last_told, self.untold) = (neighbour, self.untold - 1);
            told.insert(neighbour);
        }
        told.extend(self.retry(reports, now));
        told
    }

    fn reach_a_stage(&mut self, reports: &Reports) -> bool {
        let (reporters, dead) = (reports.reporters(), reports.dead());
        let living = || self.subtree.iter().filter(|&rank| !dead.contains(rank));
        let reached = [
            reports.gone.len() > 0,
            living().all(|rank| reporters.contains(rank)),
            reports.acknowledged_a_successor(self.me),
            living().all(|rank| reports.acknowledged_a_successor(rank)),
        ];
        let before = self.stages;
        self.stages = std::array::from_fn(|stage| before[stage] || reached[stage]);
        self.stages != before
    }

    /// The suspect to try next. A partition that has healed holds the ring up until each suspicion
    /// has been answered.
    fn retry(&mut self, reports: &Reports, now: Duration) -> Option<usize> {
        let (reporters, last) = (reports.reporters(), self.last_retried.0);
        let ours = reports.suspicions.standing().filter(|s| s.observer == self.me);
        let returned = ours.map(|s| s.suspect).filter(|&rank| reporters.contains(rank));
        let next = returned.min_by_key(|&rank| (rank <= last, rank));
        self.last_retried = (next.unwrap_or(last), now);
        next
    }

    /// The edges that mend the tree. A member whose parent is a suspect that has not reported turns
    /// to its nearest ancestor that is not, or else to the first such member of the ring.
    fn around_the_suspects(&self, reports: &Reports) -> Vec<usize> {
        // Deaths alone leave a small ring's reports short, and so batches follow fast enough.
        if self.members <= SMALL_RING && reports.suspicions.standing().next().is_none() {
            return Vec::new();
        }
        let reporters = reports.reporters();
        let suspects = reports.suspects();
        let unheard =
            suspects.iter().chain(reports.overdue.iter()).filter(|&it| !reporters.contains(it));
        let suspects = MemberSet::from_iter(unheard);
        let first = (0..self.members).find(|&rank| !suspects.contains(rank));
        let stand_in = |orphan: usize| {
            let parent = self.tree.parent(orphan).filter(|&rank| suspects.contains(rank))?;
            let mut ancestors = successors(Some(parent), |&rank| self.tree.parent(rank));
            ancestors.find(|&rank| !suspects.contains(rank)).or(first).filter(|&it| it != orphan)
        };
        let adopted = reporters.iter().filter(|&rank| stand_in(rank) == Some(self.me));
        adopted.take(MOST_ADOPTED).chain(stand_in(self.me)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::reports::{Progress, Report};
    use crate::suspicions::Suspicion;

    #[test]
    fn news_reaches_the_tree_at_once_and_every_neighbour_a_few_at_a_time() {
        let (mut gossip, neighbours) =
            (Gossip::new(500, CommitTree::without_halls(1000)), BTreeSet::from_iter(0..40));
        let reports = Reports::default();
        let batch = |n| gossip.recipients(&neighbours, &reports, Duration::from_millis(40) * n);
        let batches = Vec::from_iter((0..20).map(batch));

        assert!(batches[0].contains(&CommitTree::without_halls(1000).parent(500).unwrap()));
        assert!(batches.iter().all(|told| told.len() <= 1 + FAN_OUT));
        assert_eq!(BTreeSet::from_iter(batches.iter().flatten().copied()), neighbours);
        assert!(batches[10..].iter().all(BTreeSet::is_empty));
    }

    #[test]
    fn a_member_tells_its_parent_as_soon_as_all_below_it_have_reported() {
        let tree = CommitTree::without_halls(256);
        let (mut gossip, mut reports) = (Gossip::new(1, tree.clone()), Reports::default());
        let report = Report { position: Default::default(), progress: Progress::Partial };
        let subtree = tree.subtree(1);
        let tells_parent = subtree.iter().map(|rank| {
            gossip.has_news = reports.reports.entry(report).or_default().insert(rank);
            gossip.recipients(&BTreeSet::new(), &reports, Duration::ZERO).contains(&0)
        });
        let told = tells_parent.enumerate().filter_map(|(count, tells)| tells.then_some(count));
        assert_eq!(Vec::from_iter(told), [0, 16]);
    }

    #[test]
    fn a_suspect_that_has_reported_is_tried_between_repeats_and_nobody_else_is() {
        let (mut gossip, mut reports) =
            (Gossip::new(3, CommitTree::without_halls(4)), Reports::default());
        let report = Report { position: Default::default(), progress: Progress::Partial };
        reports.reports.insert(report, (0..4).collect());
        reports.suspicions.raise(Suspicion { suspect: 1, observer: 3 });
        let batch = |n| gossip.recipients(&BTreeSet::from_iter(0..3), &reports, RETRY * n);
        let batches = Vec::from_iter((0..10).map(batch));
        assert!(batches[1..].iter().all(|told| *told == BTreeSet::from([1])), "{batches:?}");
    }

    #[test]
    fn news_goes_round_the_silent_members_of_the_tree_at_once() {
        let mut reports = Reports::default();
        for suspect in [0, 1] {
            reports.suspicions.raise(Suspicion { suspect, observer: 2 });
        }
        let report = Report { position: Default::default(), progress: Progress::Partial };
        reports.reports.insert(report, (2..337).collect());
        let (mut informed, mut tellers) = (BTreeSet::from([336]), vec![336]);
        for _hop in 0..6 {
            let tell = |me| {
                Gossip::new(me, CommitTree::without_halls(337)).recipients(
                    &BTreeSet::new(),
                    &reports,
                    Duration::ZERO,
                )
            };
            let told = tellers.into_iter().flat_map(tell);
            tellers = told.filter(|&rank| rank > 1 && informed.insert(rank)).collect();
        }
        assert_eq!(informed.len(), 335);
    }
}

//! What the members of a stopped ring know about it.
//!
//! A set of reports only grows, and merging is order-blind, so it can be gossiped over whatever
//! links still work. There is no leader to lose: anyone whose reports are full enough may write the
//! next view.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::decide::StoreState;
use crate::encoding::digest;
use crate::set::MemberSet;
use crate::suspicions::Suspicions;
use crate::view::{Position, Reason, ResultDigest, RingId};

/// How far a member has come in the attempt at its next round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Progress {
    /// Some of its contribution has not left it, so nobody can be ready.
    Partial,
    /// Its residual is staged, and all of its contribution may have left it.
    Sent,
    /// It holds all the result's bytes.
    Ready(ResultDigest),
}

/// Where a member stood when it stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Report {
    pub position: Position,
    pub progress: Progress,
}

/// What a link can tell about the member at its other end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fault {
    /// A connection closed, and may have lost frames. That says nothing yet about the member.
    Broken,
    /// Nothing was heard from it for `heartbeat_timeout`.
    Silent,
    /// Its host says that nobody listens at its address, or another incarnation does.
    Gone,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reports {
    /// Members are never more than a round apart, so there are few distinct reports.
    pub reports: BTreeMap<Report, MemberSet>,
    /// The members that wait with a gradient, by its round and epoch.
    pub epochs: BTreeMap<(u64, u64), MemberSet>,
    pub suspicions: Suspicions,
    /// Members whose watch groups miss their heartbeats. That is void for one that reports.
    pub overdue: MemberSet,
    /// Members that are slow to report, and have a neighbour which has yet to find them silent.
    pub vouched: MemberSet,
    /// Members that know that they were lately paused, or that most of their links were cut or lossy.
    pub lapsed: MemberSet,
    /// Members at a partition that have seen its other end's report. One that is deaf never does.
    pub hearing: MemberSet,
    /// Members whose hosts refuse connections. Who found that out does not matter, and would be news.
    pub gone: MemberSet,
    /// Members whose end a worker on their own machine has proved, as no firewall could make it.
    pub ended: MemberSet,
    /// How often each member has denied that it is gone, as behind a firewall that refuses. Only the
    /// member raises its count, which voids whatever was found under a lower one.
    pub denials: BTreeMap<usize, u32>,
    /// Members that ask to be evicted.
    pub excused: BTreeMap<usize, Reason>,
    /// Members whose callers have gone, and so load no checkpoint that the others do.
    pub leaving: MemberSet,
    /// Members that take part without their callers, which may yet load a checkpoint.
    pub without_gradient: MemberSet,
    /// Those whose process has committed nothing, though an earlier life may be in the last sum.
    pub newborn: MemberSet,
    /// Members that hold proposals, and so should be the first to write.
    pub proposers: MemberSet,
    /// A partition blocks the ring, and an absent worker that could replace one end fetches a copy.
    pub aid_is_copying: bool,
    /// The norms of the residuals that the suspects and the excused take into a round, by rank and
    /// round, from whoever heard them.
    pub norms: BTreeMap<(usize, u64), f64>,
    /// The members that acknowledge each successor to this ring. A member acknowledges one at most.
    pub acks: BTreeMap<RingId, MemberSet>,
    /// The last round for which someone has waited. A proposal waits for a ring, whatever commits.
    pub wanted: Option<u64>,
    /// What members that are blocked have found in the store, or `Some(None)` if none reached it.
    pub store: Option<Option<StoreState>>,
    /// In lockstep, once members have closed: the fewest collectives that any had an answer to.
    pub answered: Option<u64>,
}

impl Reports {
    /// Returns whether we learnt anything.
    pub fn merge(&mut self, other: &Self) -> bool {
        let entries = self.entries();
        for (&member, &reason) in &other.excused {
            self.excused.entry(member).or_insert(reason);
        }
        for (&key, &norm) in &other.norms {
            self.norms.entry(key).or_insert(norm);
        }

        let mut grew = self.proposers.merge(&other.proposers) | self.merge_gone(other);
        grew |= self.overdue.merge(&other.overdue) | self.lapsed.merge(&other.lapsed);
        grew |= self.hearing.merge(&other.hearing) | self.suspicions.merge(&other.suspicions);
        grew |= other.answered.is_some_and(|answered| self.note_answered(answered));
        grew |= self.want(other.wanted) | self.note_store(other.store);
        grew |= self.leaving.merge(&other.leaving) | self.vouched.merge(&other.vouched);
        grew |= self.newborn.merge(&other.newborn) | self.ended.merge(&other.ended);
        grew |= self.without_gradient.merge(&other.without_gradient);
        grew |= other.aid_is_copying && !std::mem::replace(&mut self.aid_is_copying, true);
        for (&report, members) in &other.reports {
            grew |= self.reports.entry(report).or_default().merge(members);
        }
        for (&epoch, members) in &other.epochs {
            grew |= self.epochs.entry(epoch).or_default().merge(members);
        }
        for (&successor, members) in &other.acks {
            grew |= self.acks.entry(successor).or_default().merge(members);
        }
        grew || self.entries() > entries
    }

    /// Returns whether that is news.
    pub fn want(&mut self, round: Option<u64>) -> bool {
        let is_later = round > self.wanted;
        self.wanted = self.wanted.max(round);
        is_later
    }

    /// Returns whether that is news.
    pub fn note_store(&mut self, found: Option<Option<StoreState>>) -> bool {
        let is_news = found > self.store;
        self.store = self.store.max(found);
        is_news
    }

    /// Whether anyone waits for the next ring. One that waited for a round which has committed
    /// learns of that from these reports.
    pub fn is_wanted(&self) -> bool {
        self.wanted >= Some(self.latest().unwrap_or_default().round)
    }

    /// Returns whether that is news.
    pub fn note_answered(&mut self, answered: u64) -> bool {
        let fewest = self.answered.map_or(answered, |known| known.min(answered));
        self.answered.replace(fewest) != Some(fewest)
    }

    fn merge_gone(&mut self, other: &Self) -> bool {
        let (mut theirs, mut has_news) = (other.gone.clone(), false);
        for (&member, &denials) in &other.denials {
            let ours = self.denials.entry(member).or_default();
            if denials > *ours {
                (*ours, has_news) = (denials, true);
                self.gone.remove(member);
            }
        }
        for (&member, denials) in &self.denials {
            if other.denials.get(&member) != Some(denials) {
                theirs.remove(member);
            }
        }
        self.gone.merge(&theirs) || has_news
    }

    /// For a member to say of itself. Returns whether it was taken for gone.
    pub fn deny_being_gone(&mut self, me: usize) -> bool {
        let was_gone = self.gone.remove(me);
        if was_gone {
            *self.denials.entry(me).or_default() += 1;
        }
        was_gone
    }

    /// The same, less the entries of its lists that `known` has.
    pub fn beyond(&self, known: &Self) -> Self {
        let mut news = self.clone();
        news.norms.retain(|key, _| !known.norms.contains_key(key));
        news.suspicions.remove_known(&known.suspicions);
        news
    }

    /// Changes with all news that some member may act on, which one more report or acknowledgement
    /// of another's is not.
    pub fn gist(&self, me: usize, members: usize) -> u64 {
        let is_full = self.missing(members).iter().all(|member| self.overdue.contains(member));
        let marks = [&self.gone, &self.ended, &self.overdue, &self.proposers].map(MemberSet::len);
        let kinds = [self.reports.len(), self.epochs.len(), self.acks.len(), self.excused.len()];
        let stage = (is_full, self.acknowledged_a_successor(me), self.wanted, self.answered);
        digest(&(marks, kinds, stage, self.store, &self.denials, self.aid_is_copying))
    }

    fn entries(&self) -> usize {
        self.excused.len() + self.norms.len()
    }

    /// About how many bytes its lists take. The rest is a few bits for each member.
    pub fn listed_bytes(&self) -> usize {
        4 * (self.suspicions.len() + self.denials.len()) + 12 * self.norms.len()
    }

    /// Whether it names only ranks in a ring of this size.
    pub fn fits(&self, members: usize) -> bool {
        let marks = [&self.proposers, &self.gone, &self.overdue, &self.lapsed, &self.hearing];
        let sets = self.reports.values().chain(self.epochs.values()).chain(self.acks.values());
        let mut sets = sets.chain(marks);
        let ranks = self.excused.keys().chain(self.denials.keys());
        let mut ranks = ranks.chain(self.norms.keys().map(|(rank, _)| rank));
        sets.all(|set| set.fits(members))
            && ranks.all(|&rank| rank < members)
            && self.leaving.fits(members)
            && self.vouched.fits(members)
            && self.newborn.fits(members)
            && self.ended.fits(members)
            && self.without_gradient.fits(members)
            && self.suspicions.fits(members)
    }

    pub fn reporters(&self) -> MemberSet {
        self.reporters_where(|_| true)
    }

    pub fn reporters_where(&self, matches: impl Fn(&Report) -> bool) -> MemberSet {
        let mut found = MemberSet::default();
        for (_, members) in self.reports.iter().filter(|(report, _)| matches(report)) {
            found.merge(members);
        }
        found
    }

    /// The results of `round` that members are ready with.
    ///
    /// Frames of two epochs may not even fit together, and then nobody ever is. So once every reporter
    /// waits with a gradient, their epochs stand for the results that they would have had.
    pub fn ready_with(&self, round: u64) -> impl Iterator<Item = (ResultDigest, &MemberSet)> {
        let mut results = Vec::from_iter(self.results(round));
        let epochs = self.epochs.range((round, 0)..=(round, u64::MAX));
        let waiting = epochs.clone().map(|(_, members)| members.len()).sum::<usize>();
        if results.is_empty() && waiting == self.reporters().len() {
            let result = |epoch| ResultDigest { epoch, ..ResultDigest::default() };
            results.extend(epochs.map(|(&(_, epoch), members)| (result(epoch), members)));
        }
        results.into_iter()
    }

    fn results(&self, round: u64) -> impl Iterator<Item = (ResultDigest, &MemberSet)> {
        self.reports.iter().filter_map(move |(report, members)| match report.progress {
            Progress::Ready(result) if report.position.round == round => Some((result, members)),
            _ => None,
        })
    }

    /// Of any gradient for `round`.
    pub fn latest_epoch(&self, round: u64) -> Option<u64> {
        let waiting =
            self.epochs.range((round, 0)..=(round, u64::MAX)).map(|(&(_, epoch), _)| epoch);
        self.results(round).map(|(result, _)| result.epoch).chain(waiting).max()
    }

    /// The members that have been found dead or silent.
    pub fn suspects(&self) -> MemberSet {
        self.suspicions.standing().map(|s| s.suspect).chain(self.gone.iter()).collect()
    }

    /// The members that have neither reported, nor been found dead or silent.
    pub fn missing(&self, members: usize) -> MemberSet {
        let mut known = self.reporters();
        known.merge(&self.suspects());
        known.complement(members)
    }

    pub fn has_closed(&self, member: usize) -> bool {
        self.excused.get(&member) == Some(&Reason::Closed)
    }

    pub fn closed(&self) -> impl Iterator<Item = usize> {
        self.excused.keys().copied().filter(|&member| self.has_closed(member))
    }

    /// The members whose processes are going, or seem to be gone.
    pub fn dead(&self) -> MemberSet {
        self.gone.iter().chain(self.closed()).collect()
    }

    /// The members that will never acknowledge a view, whatever the network does.
    pub fn surely_dead(&self) -> MemberSet {
        self.ended.iter().chain(self.closed()).collect()
    }

    pub fn acknowledged_a_successor(&self, member: usize) -> bool {
        self.acks.values().any(|acks| acks.contains(member))
    }

    /// The pairs of `live` members that cannot reach each other.
    pub fn partitions(&self, live: impl Fn(usize) -> bool) -> impl Iterator<Item = [usize; 2]> {
        let pairs = self.suspicions.standing().map(|s| [s.suspect, s.observer]);
        pairs.filter(move |ends| ends.iter().all(|&end| live(end)))
    }

    /// The furthest that any reporter has come.
    pub fn latest(&self) -> Option<Position> {
        self.reports.keys().map(|report| report.position).max()
    }

    /// Whether some reporter stopped short of its contribution to `round`. If so, this ring's
    /// attempt at that round can never commit, whoever writes the next view.
    pub fn dooms(&self, round: u64) -> bool {
        self.reports.keys().any(|r| (r.position.round, r.progress) <= (round, Progress::Partial))
    }
}

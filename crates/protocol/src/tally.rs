//! What the members of a stopped ring know about it.
//!
//! A tally only grows, and merging is order-blind, so it can be gossiped over whatever links still
//! work. There is no leader to lose: anyone whose tally is full enough may write the next record.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::record::{Position, Reason, RingId, Verdict};
use crate::set::MemberSet;

/// How far a member has come in the attempt at its next turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Progress {
    /// Some of its contribution has not left it, so nobody can be ready.
    Partial,
    /// Its residual is staged, and all of its contribution may have left it.
    Sent,
    /// It holds all the result's bytes.
    Ready(Verdict),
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
    /// Nothing was heard from it for `patience`.
    Silent,
    /// Its host says that nobody listens at its address, or another incarnation does.
    Gone,
}

/// Says that one member has heard nothing from another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Accusation {
    pub accused: usize,
    pub accuser: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    /// Members are never more than a turn apart, so there are few distinct reports.
    pub reports: BTreeMap<Report, MemberSet>,
    pub accusations: BTreeSet<Accusation>,
    /// Members whose processes are gone. Who found that out does not matter, and would be news.
    pub gone: MemberSet,
    /// Members that ask to be left out.
    pub excused: BTreeMap<usize, Reason>,
    /// Members that hold requests, and so should be the first to write.
    pub sponsors: MemberSet,
    /// The residual norms of the accused and the excused, from whoever last heard them.
    pub norms: BTreeMap<usize, f64>,
    /// The members that back each successor to this ring. A member backs one at most.
    pub backers: BTreeMap<RingId, MemberSet>,
    /// Someone is waiting for the next ring.
    pub wanted: bool,
}

impl Tally {
    /// Returns whether we learnt anything.
    pub fn merge(&mut self, other: &Self) -> bool {
        let entries = self.entries();
        // Nearly all are known already, and one pass over both finds that out fastest.
        let new = Vec::from_iter(other.accusations.difference(&self.accusations).copied());
        self.accusations.extend(new);
        for (&member, &reason) in &other.excused {
            self.excused.entry(member).or_insert(reason);
        }
        for (&member, &norm) in &other.norms {
            self.norms.entry(member).or_insert(norm);
        }
        self.wanted |= other.wanted;

        let mut grew = self.sponsors.merge(&other.sponsors) | self.gone.merge(&other.gone);
        for (&report, members) in &other.reports {
            grew |= self.reports.entry(report).or_default().merge(members);
        }
        for (&successor, members) in &other.backers {
            grew |= self.backers.entry(successor).or_default().merge(members);
        }
        grew || self.entries() > entries
    }

    fn entries(&self) -> usize {
        self.accusations.len() + self.excused.len() + self.norms.len() + usize::from(self.wanted)
    }

    /// Whether it names only places in a ring of this size.
    pub fn fits(&self, members: usize) -> bool {
        let sets =
            self.reports.values().chain(self.backers.values()).chain([&self.sponsors, &self.gone]);
        let accusations = self.accusations.iter().flat_map(|a| [&a.accused, &a.accuser]);
        let mut places = accusations.chain(self.excused.keys()).chain(self.norms.keys());
        sets.into_iter().all(|set| set.fits(members)) && places.all(|&place| place < members)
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

    /// The members that have been found dead or silent.
    pub fn accused(&self) -> MemberSet {
        self.accusations.iter().map(|a| a.accused).chain(self.gone.iter()).collect()
    }

    pub fn has_closed(&self, member: usize) -> bool {
        self.excused.get(&member) == Some(&Reason::Closed)
    }

    /// The members whose processes are gone, or are going.
    pub fn dead(&self) -> MemberSet {
        let closed = self.excused.keys().copied().filter(|&member| self.has_closed(member));
        self.gone.iter().chain(closed).collect()
    }

    pub fn backs_a_successor(&self, member: usize) -> bool {
        self.backers.values().any(|backers| backers.contains(member))
    }

    /// Whether every member has reported, or been found dead or silent.
    pub fn accounts_for(&self, members: usize) -> bool {
        let mut accounted = self.reporters();
        accounted.merge(&self.accused());
        accounted.len() == members
    }

    /// The pairs of `live` members that cannot reach each other.
    pub fn cuts(&self, live: impl Fn(usize) -> bool) -> impl Iterator<Item = [usize; 2]> {
        let pairs = self.accusations.iter().map(|a| [a.accused, a.accuser]);
        pairs.filter(move |ends| ends.iter().all(|&end| live(end)))
    }

    /// The furthest that any reporter has come.
    pub fn latest(&self) -> Option<Position> {
        self.reports.keys().map(|report| report.position).max()
    }

    /// Whether some reporter stopped short of its contribution to `turn`. If so, this ring's
    /// attempt at that turn can never commit, whoever writes the next record.
    pub fn dooms(&self, turn: u64) -> bool {
        self.reports.keys().any(|r| (r.position.turn, r.progress) <= (turn, Progress::Partial))
    }
}

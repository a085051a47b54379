//! A watch group: about four members that send one another frequent heartbeats.
//!
//! Each heartbeat says whom its sender misses. One member's word is not enough to bypass another,
//! since the fault may be its own, or the path's. A member's heartbeats cost the same in any ring.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::set::MemberSet;
use crate::view::Incarnation;

const SIZE: usize = 4;
/// Members that are a quarter of the ring apart often exchange chunks, behind which a heartbeat
/// would wait. So each quarter's members are shifted by this many ranks against the last's.
const SHIFT: usize = 5;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Heartbeat {
    /// Those of the group whose heartbeats the sender misses.
    pub overdue: MemberSet,
    /// How many heartbeats the sender will leave out before its next.
    pub omits: u8,
    /// By how much its own overload stretches its timeouts.
    pub stretch: u8,
}

#[derive(Clone, Debug)]
pub struct Group {
    /// By rank, and without ourselves.
    others: BTreeMap<usize, Other>,
}

#[derive(Clone, Debug)]
struct Other {
    incarnation: Incarnation,
    /// `None` until the first, since it may still be dialling.
    last: Option<Heartbeat>,
    /// It has been silent for so long since that its overload is no longer a likely cause.
    is_long_silent: bool,
}

impl Group {
    /// Takes one member from each quarter of the ring, so that few share a machine or a rack.
    pub fn new(me: usize, members: &[Incarnation]) -> Self {
        let groups = (members.len() / SIZE).max(1);
        let group_of = |rank: usize| (rank + rank / groups * SHIFT) % groups;
        let ranks = (0..members.len()).filter(|&r| r != me && group_of(r) == group_of(me));
        let other = |rank: usize| {
            (rank, Other { incarnation: members[rank], last: None, is_long_silent: false })
        };
        Self { others: ranks.map(other).collect() }
    }

    pub fn ranks(&self) -> impl Iterator<Item = usize> {
        self.others.keys().copied()
    }

    pub fn hear(&mut self, sender: usize, heartbeat: Heartbeat) {
        if let Some(other) = self.others.get_mut(&sender) {
            (other.last, other.is_long_silent) = (Some(heartbeat), false);
        }
    }

    pub fn note_long_silence(&mut self, peer: Incarnation) {
        self.others.values_mut().for_each(|it| it.is_long_silent |= it.incarnation == peer);
    }

    /// The members that may be overdue, each with its rank and its last heartbeat.
    pub fn watched(&self) -> impl Iterator<Item = (usize, Incarnation, &Heartbeat)> {
        self.others
            .iter()
            .filter_map(|(&rank, other)| Some((rank, other.incarnation, other.last.as_ref()?)))
    }

    /// The second largest, so that one sick machine buys itself no time. It lasts only while a
    /// member that is as overloaded is still heard. What was `known` stands in for missing heartbeats.
    pub fn stretch(&self, known: u8) -> u8 {
        let mut all = Vec::from_iter(self.watched().map(|(.., heartbeat)| heartbeat.stretch));
        all.sort_unstable();
        let heard = self.others.values().filter(|other| !other.is_long_silent);
        let most = heard.map(|other| other.last.as_ref().map_or(known, |it| it.stretch)).max();
        all.into_iter().nth_back(1).unwrap_or(known).min(most.unwrap_or(1))
    }

    /// Those of the `overdue` that all the others miss too, if with us they are half of the group.
    pub fn confirm(&self, overdue: &MemberSet) -> MemberSet {
        let witnesses = || self.others.iter().filter(|&(&rank, _)| !overdue.contains(rank));
        let is_enough = witnesses().count() >= (self.others.len() / 2).max(1);
        let names = |witness: &Other, rank| {
            witness.last.as_ref().is_some_and(|last| last.overdue.contains(rank))
        };
        let is_confirmed = |&rank: &usize| witnesses().all(|(_, witness)| names(witness, rank));
        overdue.iter().filter(|_| is_enough).filter(is_confirmed).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Expected to fail: see journal/bugs/heartbeats-fill-the-line-and-a-return-stops-the-ring.md.
    #[test]
    #[should_panic(expected = "the line")]
    fn no_heartbeat_crosses_between_two_large_halls() {
        let (members, hall) = (Vec::from_iter((0..48).map(Incarnation)), |rank| rank / 24);
        let crosses = |me| Group::new(me, &members).ranks().any(|rank| hall(rank) != hall(me));
        assert!(!(0..48).any(crosses), "heartbeats cross the line");
    }
}

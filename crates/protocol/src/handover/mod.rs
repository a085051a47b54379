//! How a leaver's residual passes to the members, while they go on stepping.
//!
//! The leaver steps out, and the view lists it as an absentee that has left. Its residual is dealt
//! into 64 [`Parts`], and the view alone says which member is the *heir* of each. An heir fetches
//! its parts (`fetching`), adds them to its own residual in an attempt, and names them in the roll.
//! So the commit that swaps the heir's residual in is the one that takes them from the leaver. The
//! next view records which parts are gone. See journal/handing-over-a-residual.md.

mod fetching;

use std::collections::BTreeMap;

use bytes::Bytes;
use ringsum_plan::hall_of;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) use self::fetching::Fetching;
use crate::view::{Absentee, Incarnation, Member, Peer, Position, Reason, View};

/// A rack with fewer members shares its leavers' residuals with its hall, and such a hall with all.
const LEAST_HEIRS_IN_A_RACK: usize = 4;
/// An answer has about this many bytes at least, unless the heir wants no more, and at most.
const LEAST_ANSWER_BYTES: usize = 256 << 10;
const MOST_ANSWER_BYTES: usize = 4 << 20;
/// An heir holds an eighth of a residual at most, or this much.
const LEAST_ROOM_BYTES: usize = 256 << 20;

/// A set of a residual's parts. The backend decides which values lie in which part.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parts(u64);

impl Parts {
    pub const COUNT: usize = 64;
    pub const NONE: Self = Self(0);
    pub const ALL: Self = Self(u64::MAX);

    pub fn contains(self, part: usize) -> bool {
        self.0 >> part & 1 == 1
    }

    pub fn count(self) -> usize {
        self.0.count_ones() as usize
    }

    /// In order.
    pub fn iter(self) -> impl Iterator<Item = usize> {
        let without_first = |&rest: &u64| Some(rest & rest.wrapping_sub(1));
        let rests = std::iter::successors(Some(self.0), without_first);
        rests.take_while(|&rest| rest != 0).map(|rest| rest.trailing_zeros() as usize)
    }

    pub fn with(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl FromIterator<usize> for Parts {
    fn from_iter<I: IntoIterator<Item = usize>>(parts: I) -> Self {
        Self(parts.into_iter().fold(0, |set, part| set | 1 << part))
    }
}

/// Some parts of each of several leavers' residuals.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Handed(BTreeMap<Incarnation, Parts>);

impl Handed {
    pub fn of(&self, leaver: Incarnation) -> Parts {
        self.0.get(&leaver).copied().unwrap_or_default()
    }

    pub fn add(&mut self, leaver: Incarnation, parts: Parts) {
        self.0.insert(leaver, self.of(leaver).with(parts));
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(&leaver, &parts)| self.add(leaver, parts));
    }
}

/// How a residual is fetched: a few parts at a time, each time in so many segments.
#[derive(Clone, Copy, Debug)]
pub struct Portions {
    pub parts_at_once: usize,
    pub segments: usize,
    /// The most parts that an heir holds, of all leavers together.
    pub room: usize,
}

impl Portions {
    pub fn of(residual_bytes: usize) -> Self {
        let part_bytes = residual_bytes.div_ceil(Parts::COUNT).max(1);
        Self {
            parts_at_once: (LEAST_ANSWER_BYTES / part_bytes).clamp(1, Parts::COUNT),
            segments: part_bytes.div_ceil(MOST_ANSWER_BYTES),
            room: (LEAST_ROOM_BYTES / part_bytes).max(Parts::COUNT / 8),
        }
    }
}

/// Parts of a leaver's residual, in an heir's memory.
#[derive(Clone, Debug)]
pub struct Portion {
    pub leaver: Incarnation,
    /// The leaver's last step. Whatever the job has discarded since is in these values.
    pub step: u64,
    pub parts: Parts,
    /// As [`Heir::read_parts`] gave them.
    pub segments: Vec<Bytes>,
}

/// What a backend does for a hand-over.
pub trait Heir {
    fn portions(&self) -> Portions;
    /// One segment of these parts of the settled residual. `None` if it is damaged.
    fn read_parts(&self, parts: Parts, segment: usize) -> Option<Bytes>;
    /// Follows each [`begin`](crate::Backend::begin). The attempt must read zeros for the parts of
    /// our own residual that are `gone`. Returns whether it also adds the `portions` to that.
    fn inherit(&mut self, at: Position, gone: Parts, portions: &[Portion]) -> bool;
}

impl View {
    /// The absentees that wait for heirs.
    pub fn leavers(&self) -> impl Iterator<Item = &Absentee> {
        self.absent.iter().filter(|absentee| absentee.reason == Reason::Left)
    }

    /// The parts of a leaver's residual that fall to a member. Each falls to the nearby member with
    /// the highest hash, so most keep their heir through a view change.
    pub fn share_of(&self, leaver: &Absentee, rank: usize) -> Parts {
        let rack = &leaver.worker.rack;
        let is_near = |member: &&Member| member.worker.rack == *rack && !member.slow;
        let needed = self.leavers().filter(|it| it.worker.rack == *rack).count();
        let mut heirs = Vec::from_iter(self.members.iter().filter(is_near));
        if heirs.len() < needed.max(LEAST_HEIRS_IN_A_RACK) {
            let is_any_fast = self.members.iter().any(|member| !member.slow);
            heirs = self.members.iter().filter(|member| member.slow != is_any_fast).collect();
            if let Some(hall) = hall_of(rack) {
                let is_in_hall = |peer: &Peer| hall_of(&peer.rack) == Some(hall);
                let needed = self.leavers().filter(|it| is_in_hall(&it.worker)).count();
                let near =
                    Vec::from_iter(heirs.iter().copied().filter(|it| is_in_hall(&it.worker)));
                if near.len() >= needed.max(LEAST_HEIRS_IN_A_RACK) {
                    heirs = near;
                }
            }
        }
        let claim = |part: usize, heir: &Member| {
            let words = [leaver.worker.incarnation.0, part as u64, heir.worker.incarnation.0];
            (xxh3_64(words.map(u64::to_le_bytes).as_flattened()), heir.worker.incarnation)
        };
        let us = &self.members[rank];
        let is_ours = |&part: &usize| {
            let ours = claim(part, us);
            heirs.iter().all(|heir| claim(part, heir) <= ours)
        };
        let is_heir = heirs.iter().any(|heir| heir.worker.incarnation == us.worker.incarnation);
        Parts::ALL.without(leaver.gone).iter().filter(|_| is_heir).filter(is_ours).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::decide::bootstrap;
    use crate::decide::tests::candidate;
    use crate::quorum::Quorum;

    /// Of 24 workers in racks of this size, the first has left.
    fn view(rack_size: u64) -> View {
        let founder = |id: u64| {
            let mut worker = candidate(&format!("w{id:02}"), id, &[]).worker;
            worker.rack = format!("r{:02}", id / rack_size);
            worker.into()
        };
        let quorum = Quorum::at_least(24, 1);
        let mut view = bootstrap(&Vec::from_iter((0..24).map(founder)), quorum, 0);
        let Member { worker, version, gone, .. } = view.members.remove(0);
        let (ended, reason) = (view.start, Reason::Left);
        view.absent.push(Absentee { worker, version, gone, ended, reason, norm: 1.0 });
        view
    }

    fn shares(view: &View) -> Vec<Parts> {
        (0..view.members.len()).map(|rank| view.share_of(&view.absent[0], rank)).collect()
    }

    #[test]
    fn each_part_has_one_heir_which_is_in_the_leavers_rack_unless_that_is_small() {
        for (rack_size, is_kept_in_the_rack) in [(8, true), (3, false)] {
            let shares = shares(&view(rack_size));
            assert_eq!(shares.iter().map(|it| it.count()).sum::<usize>(), Parts::COUNT);
            assert_eq!(shares.iter().fold(Parts::NONE, |all, &it| all.with(it)), Parts::ALL);
            let others = &shares[rack_size as usize - 1..];
            assert_eq!(others.iter().all(|&it| it == Parts::NONE), is_kept_in_the_rack);
        }
    }

    #[test]
    fn a_small_racks_leaver_has_its_heirs_in_its_hall() {
        let mut view = view(3);
        view.absent[0].worker.rack.insert_str(0, "a/");
        for (rank, member) in view.members.iter_mut().enumerate() {
            member.worker.rack.insert_str(0, if rank < 11 { "a/" } else { "b/" });
        }
        let counts = Vec::from_iter(shares(&view).into_iter().map(Parts::count));
        assert_eq!(counts[..11].iter().sum::<usize>(), Parts::COUNT);
        assert!(counts[2..11].iter().sum::<usize>() > 0 && counts[11..] == [0; 12]);
    }

    #[test]
    fn heirs_keep_their_parts_when_another_member_goes() {
        let mut view = view(24);
        let before = shares(&view);
        view.members.pop();
        let mut pairs = before.into_iter().zip(shares(&view));
        assert!(pairs.all(|(before, after)| before.without(after) == Parts::NONE));
    }

    #[test]
    fn an_heir_of_the_reference_job_holds_an_eighth_of_a_residual() {
        let Portions { parts_at_once, segments, room } = Portions::of(4_800_000_000);
        assert_eq!((parts_at_once, segments, room), (1, 18, 8));
    }
}

//! A set of members, by their rank in the ring. One bit each, so that gossip stays small.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberSet(#[serde(with = "serde_bytes")] Vec<u8>);

impl MemberSet {
    pub fn contains(&self, member: usize) -> bool {
        self.0.get(member / 8).is_some_and(|byte| byte >> (member % 8) & 1 == 1)
    }

    /// Returns whether the set grew.
    pub fn insert(&mut self, member: usize) -> bool {
        let new = !self.contains(member);
        self.0.resize(self.0.len().max(member / 8 + 1), 0);
        self.0[member / 8] |= 1 << (member % 8);
        new
    }

    /// Returns whether it was there.
    pub fn remove(&mut self, member: usize) -> bool {
        let was_there = self.contains(member);
        if was_there {
            self.0[member / 8] &= !(1 << (member % 8));
        }
        was_there
    }

    /// Returns whether the set grew.
    pub fn merge(&mut self, other: &Self) -> bool {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        let mut grew = false;
        for (ours, theirs) in self.0.iter_mut().zip(&other.0) {
            grew |= theirs & !*ours != 0;
            *ours |= theirs;
        }
        grew
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = usize> + '_ {
        let bytes = self.0.iter().enumerate().filter(|&(_, &byte)| byte != 0);
        bytes.flat_map(|(at, byte)| {
            (0..8).filter(move |bit| byte >> bit & 1 == 1).map(move |bit| 8 * at + bit)
        })
    }

    /// The other ranks of a ring of this size.
    pub fn complement(mut self, members: usize) -> Self {
        self.0.resize(members.div_ceil(8), 0);
        self.0.iter_mut().for_each(|byte| *byte = !*byte);
        (members..members + 8).for_each(|beyond| _ = self.remove(beyond));
        self
    }

    /// Whether every member is a rank in a ring of this size.
    pub fn fits(&self, members: usize) -> bool {
        self.0.len() <= members.div_ceil(8) && !(members..members + 8).any(|m| self.contains(m))
    }
}

impl FromIterator<usize> for MemberSet {
    fn from_iter<I: IntoIterator<Item = usize>>(members: I) -> Self {
        let mut set = Self::default();
        for member in members {
            set.insert(member);
        }
        set
    }
}

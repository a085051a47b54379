//! A set of members, by their rank in the ring. One bit each, so that gossip stays small.

use std::iter::{from_fn, once};

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

#[derive(Clone, Debug, Default, Eq, Serialize, Deserialize)]
#[serde(from = "ByteBuf", into = "ByteBuf")]
pub struct MemberSet {
    /// The lowest 64 ranks need no allocation.
    first: u64,
    rest: Box<[u64]>,
    /// Its length in a message, which never shrinks.
    bytes: usize,
}

impl MemberSet {
    fn words(&self) -> impl Iterator<Item = u64> {
        once(self.first).chain(self.rest.iter().copied())
    }

    fn word(&self, index: usize) -> u64 {
        index.checked_sub(1).map_or(self.first, |at| self.rest.get(at).copied().unwrap_or(0))
    }

    fn word_mut(&mut self, index: usize) -> &mut u64 {
        index.checked_sub(1).map_or(&mut self.first, |at| &mut self.rest[at])
    }

    fn grow_to(&mut self, bytes: usize) {
        self.bytes = self.bytes.max(bytes);
        if bytes > 8 * (1 + self.rest.len()) {
            self.add_words();
        }
    }

    #[cold]
    fn add_words(&mut self) {
        self.rest = (1..self.bytes.div_ceil(8)).map(|index| self.word(index)).collect();
    }

    pub fn contains(&self, member: usize) -> bool {
        self.word(member / 64) >> (member % 64) & 1 == 1
    }

    /// Returns whether the set grew.
    pub fn insert(&mut self, member: usize) -> bool {
        let new = !self.contains(member);
        self.grow_to(member / 8 + 1);
        *self.word_mut(member / 64) |= 1 << (member % 64);
        new
    }

    /// Returns whether it was there.
    pub fn remove(&mut self, member: usize) -> bool {
        let was_there = self.contains(member);
        if was_there {
            *self.word_mut(member / 64) &= !(1 << (member % 64));
        }
        was_there
    }

    /// Returns whether the set grew.
    pub fn merge(&mut self, other: &Self) -> bool {
        self.grow_to(other.bytes);
        let mut grew = other.first & !self.first != 0;
        self.first |= other.first;
        for (ours, theirs) in self.rest.iter_mut().zip(&other.rest) {
            grew |= theirs & !*ours != 0;
            *ours |= theirs;
        }
        grew
    }

    pub fn len(&self) -> usize {
        self.words().map(|word| word.count_ones() as usize).sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = usize> + '_ {
        let (mut index, mut left) = (0, self.first);
        from_fn(move || {
            while left == 0 {
                (index, left) = (index + 1, *self.rest.get(index)?);
            }
            let lowest = left.trailing_zeros() as usize;
            left &= left - 1;
            Some(64 * index + lowest)
        })
    }

    /// The other ranks of a ring of this size.
    pub fn complement(self, members: usize) -> Self {
        let word = |index| !self.word(index) & ranks_below(members, index);
        let rest = (1..members.div_ceil(64)).map(word).collect();
        Self { first: word(0), rest, bytes: members.div_ceil(8) }
    }

    /// Whether every member is a rank in a ring of this size.
    pub fn fits(&self, members: usize) -> bool {
        self.bytes <= members.div_ceil(8) && self.word(members / 64) >> (members % 64) == 0
    }
}

/// The word at `index` in the set of all ranks of a ring.
fn ranks_below(members: usize, index: usize) -> u64 {
    u64::MAX.unbounded_shr((64 * (index + 1)).saturating_sub(members) as u32)
}

/// A derived one would call `memcmp`, which is very slow on slices that have no buffer.
impl PartialEq for MemberSet {
    fn eq(&self, other: &Self) -> bool {
        (self.bytes, self.first) == (other.bytes, other.first) && self.rest.iter().eq(&other.rest)
    }
}

impl From<ByteBuf> for MemberSet {
    fn from(bytes: ByteBuf) -> Self {
        let mut set = Self::default();
        set.grow_to(bytes.len());
        for (at, byte) in bytes.into_iter().enumerate() {
            *set.word_mut(at / 8) |= u64::from(byte) << (at % 8 * 8);
        }
        set
    }
}

impl From<MemberSet> for ByteBuf {
    fn from(set: MemberSet) -> Self {
        Self::from(Vec::from_iter(set.words().flat_map(u64::to_le_bytes).take(set.bytes)))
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::encode;

    #[test]
    fn a_set_has_the_same_members_as_a_list_on_both_sides_of_each_word_boundary() {
        for (members, stride) in (0..200).flat_map(|it| [1, 3, 64, 67].map(|stride| (it, stride))) {
            let (ours, others): (Vec<usize>, Vec<_>) =
                (0..members).partition(|it| it % stride == 0);
            let mut set = MemberSet::from_iter(ours.iter().copied());
            let complement = set.clone().complement(members);
            assert_eq!((Vec::from_iter(set.iter()), set.len()), (ours.clone(), ours.len()));
            assert_eq!(Vec::from_iter(complement.iter()), others);
            assert!((0..300).all(|size| set.fits(size) == ours.iter().all(|&it| it < size)));
            assert_eq!(postcard::from_bytes(&encode(&set)), Ok(set.clone()));

            assert_eq!(set.merge(&complement), !others.is_empty());
            assert!(set.iter().eq(0..members) && set.fits(members));
            assert!(ours.iter().all(|&it| set.remove(it) && !set.remove(it)));
            assert_eq!(set, complement);
        }
    }

    #[test]
    fn a_set_is_sent_as_one_bit_for_each_rank_up_to_its_highest() {
        let set = MemberSet::from_iter([0, 9, 66]);
        assert_eq!(encode(&set), [9, 1, 2, 0, 0, 0, 0, 0, 0, 4]);
    }
}

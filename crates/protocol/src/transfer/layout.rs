//! Where a state's bytes are: how they are cut into chunks, which members keep each chunk, and along
//! which trees the first model spreads.

use std::ops::Range;

/// A chunk is passed on only once it is whole, so each hop adds this share of a copy time.
const ENOUGH_CHUNKS: u64 = 512;
const SMALLEST_CHUNK_BYTES: u64 = 32 << 10;
const LARGEST_CHUNK_BYTES: u64 = 2 << 20;
/// Each slice costs every joiner a connection, which a smaller slice would not be worth.
const SMALLEST_SLICE_BYTES: u64 = 128 << 10;
const MOST_SLICES: usize = 256;

/// The chunks of a state of this many bytes.
#[derive(Clone, Copy, Debug)]
pub struct Chunks {
    pub total_bytes: u64,
}

impl Chunks {
    fn chunk_bytes(self) -> u64 {
        (self.total_bytes / ENOUGH_CHUNKS)
            .next_multiple_of(4096)
            .clamp(SMALLEST_CHUNK_BYTES, LARGEST_CHUNK_BYTES)
    }

    pub fn count(self) -> usize {
        self.total_bytes.div_ceil(self.chunk_bytes()) as usize
    }

    pub fn bytes(self, chunk: usize) -> Range<u64> {
        let start = chunk as u64 * self.chunk_bytes();
        start..self.total_bytes.min(start + self.chunk_bytes())
    }

    pub fn len(self, chunk: usize) -> u64 {
        let Range { start, end } = self.bytes(chunk);
        end - start
    }
}

/// How a snapshot is dealt out among the members. Chunks go to slices in turn, so a joiner that
/// fetches them in order loads all the donors' links evenly, from start to end.
#[derive(Clone, Copy, Debug)]
pub struct Slices {
    chunks: Chunks,
    members: usize,
    count: usize,
    spare_offset: usize,
}

impl Slices {
    pub fn new(chunks: Chunks, members: usize, round: u64) -> Self {
        let worthwhile = (chunks.total_bytes / SMALLEST_SLICE_BYTES) as usize;
        // Far round the ring, and so in another rack. It varies, so that two members that are
        // short of memory do not spoil every snapshot.
        let spare_offset = members.div_ceil(4) + round as usize % (members / 2).max(1);
        Self { chunks, members, count: worthwhile.clamp(1, members.min(MOST_SLICES)), spare_offset }
    }

    pub fn count(self) -> usize {
        self.count
    }

    /// The ranks of the member that keeps this chunk, and of the one that keeps its spare.
    pub fn holders(self, chunk: usize) -> [usize; 2] {
        let first = chunk % self.count * self.members / self.count;
        [first, (first + self.spare_offset) % self.members]
    }

    /// The chunks that this member keeps, and those of which it keeps the spare.
    pub fn chunks_of(self, rank: usize) -> [Vec<usize>; 2] {
        let role = |chunk| self.holders(chunk).iter().position(|&holder| holder == rank);
        [0, 1].map(|ours| (0..self.chunks.count()).filter(|&c| role(c) == Some(ours)).collect())
    }
}

/// Two binary trees below rank 0, each of which carries every other chunk (Sanders, Speck and Träff's
/// two-tree broadcast). A leaf of one is an inner node of the other, so every member sends one copy
/// and receives one. Ranks are numbered in order, so most edges stay inside a rack.
#[derive(Clone, Copy, Debug)]
pub struct TwoTrees {
    pub members: usize,
}

impl TwoTrees {
    pub const COUNT: usize = 2;

    pub fn parent(self, tree: usize, rank: usize) -> Option<usize> {
        let nodes = self.members - 1;
        // The second tree is the first, shifted by one rank.
        let mut node = (rank.checked_sub(1)? + tree) % nodes + 1;
        loop {
            let height = 1 << node.trailing_zeros();
            if 2 * height > nodes {
                return Some(0);
            }
            node = (node - height) | (2 * height);
            if node <= nodes {
                return Some((node - 1 + nodes - tree) % nodes + 1);
            }
        }
    }

    /// Nearest first.
    pub fn ancestors(self, tree: usize, rank: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(self.parent(tree, rank), move |&rank| self.parent(tree, rank))
    }

    pub fn children(self, tree: usize, rank: usize) -> impl Iterator<Item = usize> {
        (1..self.members).filter(move |&child| self.parent(tree, child) == Some(rank))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_trees_reach_everyone_in_few_hops_and_nobody_sends_more_than_one_copy() {
        for members in (1..70).chain([256, 1000]) {
            let trees = TwoTrees { members };
            for rank in 0..members {
                let halves_sent = trees.children(0, rank).chain(trees.children(1, rank)).count();
                assert!(halves_sent <= 2, "{rank} of {members}");
                for tree in 0..TwoTrees::COUNT {
                    let path = Vec::from_iter(trees.ancestors(tree, rank).take(20));
                    assert_eq!(path.last(), (rank > 0).then_some(&0));
                    assert!(path.len() <= members.ilog2() as usize + 1);
                }
            }
        }
    }

    #[test]
    fn every_chunk_has_two_holders_and_no_member_keeps_much_more_than_its_two_shares() {
        let chunks = Chunks { total_bytes: 14_400_000_000 };
        for (members, round) in [(2, 0), (3, 1), (8, 3), (16, 7), (256, 127), (1000, 499)] {
            let slices = Slices::new(chunks, members, round);
            let kept = Vec::from_iter((0..members).map(|rank| slices.chunks_of(rank).concat()));
            assert_eq!(kept.iter().map(Vec::len).sum::<usize>(), 2 * chunks.count());
            let fair = 2 * chunks.count().div_ceil(members.min(MOST_SLICES));
            assert!(kept.iter().all(|kept| kept.len() <= fair));
        }
    }
}

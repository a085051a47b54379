//! Where a state's bytes are: how they are cut into chunks, which members keep each chunk, and along
//! which trees the first model spreads.

use std::ops::Range;

use ringsum_plan::hall_of;

/// A chunk is passed on only once it is whole, so each hop adds this share of a copy time.
const ENOUGH_CHUNKS: u64 = 512;
const SMALLEST_CHUNK_BYTES: u64 = 32 << 10;
const LARGEST_CHUNK_BYTES: u64 = 2 << 20;
/// Each slice costs every joiner a connection, which a smaller slice would not be worth.
const SMALLEST_SLICE_BYTES: u64 = 128 << 10;
const MOST_SLICES: usize = 256;
/// A member of a smaller hall would have to keep too much of a whole copy.
pub const MOST_HALLS: usize = 4;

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
pub struct Slices<'a> {
    chunks: Chunks,
    members: usize,
    /// Each of these keeps a whole copy, so that its joiners fetch nothing from afar.
    halls: &'a [Range<usize>],
    spare_offset: usize,
}

impl<'a> Slices<'a> {
    pub fn new(chunks: Chunks, members: usize, halls: &'a [Range<usize>], round: u64) -> Self {
        // Far round the ring, and so in another rack. It varies, so that two members that are
        // short of memory do not spoil every snapshot.
        let spare_offset = members.div_ceil(4) + round as usize % (members / 2).max(1);
        Self { chunks, members, halls, spare_offset }
    }

    /// Into how many one copy is cut, at most. So many chunks in a row meet every holder.
    pub fn count(self) -> usize {
        self.count_for(self.halls.iter().map(Range::len).max().unwrap_or(self.members))
    }

    fn count_for(self, members: usize) -> usize {
        let worthwhile = (self.chunks.total_bytes / SMALLEST_SLICE_BYTES) as usize;
        worthwhile.clamp(1, members.min(MOST_SLICES))
    }

    /// The ranks of the member that keeps this chunk, and then of those that keep a spare of it.
    pub fn holders(self, chunk: usize) -> Vec<usize> {
        let holder = |ranks: &Range<usize>| {
            let count = self.count_for(ranks.len());
            ranks.start + chunk % count * ranks.len() / count
        };
        if self.halls.is_empty() {
            let first = holder(&(0..self.members));
            return vec![first, (first + self.spare_offset) % self.members];
        }
        let mut holders = Vec::from_iter(self.halls.iter().map(holder));
        holders.rotate_left(chunk / self.count() % self.halls.len());
        holders
    }

    /// The chunks that this member keeps, and those of which it keeps a spare.
    pub fn chunks_of(self, rank: usize) -> [Vec<usize>; 2] {
        let mut kept = [Vec::new(), Vec::new()];
        for chunk in 0..self.chunks.count() {
            let role = self.holders(chunk).iter().position(|&holder| holder == rank);
            role.into_iter().for_each(|role| kept[role.min(1)].push(chunk));
        }
        kept
    }
}

/// The ranks of the outermost halls that each have a quarter of the members, if there are several.
/// `racks` are the members', in order.
pub fn large_halls(racks: &[&str]) -> Vec<Range<usize>> {
    let halls_around = |rack| {
        let mut halls = Vec::from_iter(std::iter::successors(hall_of(rack), |&it| hall_of(it)));
        halls.reverse();
        halls
    };
    let paths = Vec::from_iter(racks.iter().copied().map(halls_around));
    let at_depth = |depth| {
        let (mut halls, mut start) = (Vec::new(), 0);
        for hall in paths.chunk_by(|a, b| a.get(depth) == b.get(depth)) {
            let is_large = depth < hall[0].len() && MOST_HALLS * hall.len() >= racks.len();
            halls.extend(is_large.then_some(start..start + hall.len()));
            start += hall.len();
        }
        halls
    };
    let deepest = paths.iter().map(Vec::len).max().unwrap_or(0);
    (0..deepest).map(at_depth).find(|halls| halls.len() > 1).unwrap_or_default()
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
            let slices = Slices::new(chunks, members, &[], round);
            let kept = Vec::from_iter((0..members).map(|rank| slices.chunks_of(rank).concat()));
            assert_eq!(kept.iter().map(Vec::len).sum::<usize>(), 2 * chunks.count());
            let fair = 2 * chunks.count().div_ceil(members.min(MOST_SLICES));
            assert!(kept.iter().all(|kept| kept.len() <= fair));
        }
    }

    #[test]
    fn the_outermost_halls_that_are_large_each_keep_a_whole_copy() {
        let halls = |racks: &str| large_halls(&Vec::from_iter(racks.split(' ')));
        assert_eq!(halls("r0 r0 r1 r1"), []);
        assert_eq!(halls("a/0 a/0 a/1 a/1 b/0"), []);
        assert_eq!(halls("a/0 a/1 a/1 b/0 c/0 c/1"), [0..3, 4..6]);
        assert_eq!(halls("eu/a/0 eu/a/1 eu/b/0 eu/b/1"), [0..2, 2..4]);
        assert_eq!(halls("eu/a/0 eu/b/0 us/a/0 us/b/0"), [0..2, 2..4]);

        let (chunks, halls) = (Chunks { total_bytes: 14_400_000_000 }, [0..90, 100..256]);
        let slices = Slices::new(chunks, 256, &halls, 0);
        for hall in halls.clone() {
            let kept = Vec::from_iter(hall.clone().map(|rank| slices.chunks_of(rank).concat()));
            assert_eq!(kept.iter().map(Vec::len).sum::<usize>(), chunks.count());
            assert!(kept.iter().all(|kept| kept.len() <= chunks.count().div_ceil(hall.len())));
        }
    }
}

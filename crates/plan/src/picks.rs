//! Which of its parts a group picks for each chunk.
//!
//! A chunk's number is read as one digit for each level of the tree, the innermost varying fastest.
//! Each digit sets a dial that all groups of that level read, so that neighbouring groups pick
//! members in like places, and a member meets few peers. Picks are even, whatever was picked below.
//! A member of a group of `k` then passes on `(k - 1) / k` of the chunks that it holds at that level
//! and keeps the rest for the next, which adds up to the same load in a tree of any shape.

use crate::tree::{Group, Tree};

/// Positions of the dial between one digit and the next.
const FINE: u64 = 1 << 16;

#[derive(Debug)]
pub(crate) struct Picks {
    /// For each level, the chunks after which all the digits below it repeat; and then all digits.
    periods: Vec<usize>,
}

impl Picks {
    pub fn new(tree: &Tree) -> Self {
        let mut periods = vec![1];
        for level in 0..tree.level_count() {
            let groups = tree.groups().iter().filter(|group| group.level == level);
            let largest = groups.map(|group| group.parts.len()).max().unwrap_or(1);
            periods.push(periods[level] * largest);
        }
        Self { periods }
    }

    /// Numbers of chunks that load the innermost 0, 1, 2, ... levels evenly, as do their multiples.
    pub fn periods(&self) -> &[usize] {
        &self.periods
    }

    /// The base of a level's digit: the size of its largest group.
    pub fn lap(&self, level: usize) -> usize {
        self.periods[level + 1] / self.periods[level]
    }

    /// The place of the part that a group picks for a chunk.
    pub fn pick(&self, group: &Group, chunk: usize) -> usize {
        let period = self.periods[group.level];
        let (upper_digits, lower_digits) = ((chunk / period) as u64, (chunk % period) as u64);
        let lap = self.lap(group.level) as u64;
        // A group smaller than the largest has no digit for each part: the jitter shares them out.
        // It starts at its largest, so that the first chunks, which are sent last, go to different parts.
        let jitter = FINE - 1 - golden(upper_digits / lap);
        // Without the skew, a step with fewer chunks than a period would never pick the last parts.
        let skew = golden(lower_digits) * lap;
        // The jitter never carries into the digit, so groups of the largest size pick in strict order.
        let dial = (upper_digits + skew / FINE) % lap * FINE + (jitter + skew) % FINE;
        (dial * group.parts.len() as u64 / (lap * FINE)) as usize
    }
}

/// Multiples of the golden ratio, modulo one, in units of `1 / FINE`: any run is spread evenly.
fn golden(index: u64) -> u64 {
    index.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - FINE.ilog2())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::site::Site;

    /// Nothing hides their trip, and a member with two of them would take twice as long.
    #[test]
    fn a_rack_that_lacks_a_member_gives_the_last_chunks_to_different_members() {
        for size in 13..16 {
            let racks = [vec!["a"; size], vec!["b"; 16]].concat();
            let tree = Tree::new(&Vec::from_iter(racks.into_iter().map(Site::from)), 4);
            let (picks, rack) = (Picks::new(&tree), &tree.groups()[0]);
            let places = BTreeSet::from_iter((0..5).map(|chunk| picks.pick(rack, chunk)));
            assert_eq!(places.len(), 5, "in a rack of {size}");
        }
    }
}

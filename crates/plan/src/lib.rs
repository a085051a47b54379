//! Who sends what to whom: a pure function from members, racks and sizes to routes.
//!
//! Members form a tree of groups, which follows their machines, racks and halls, and a step is cut
//! into chunks. For each chunk, every group picks one of its parts, and the member that stands for
//! that part stands for the group. The others send it their sums, so that the member that stands for
//! the root ends up owning the chunk. The result then travels back through the same groups, outermost
//! first. All three schedules are this one construction: they differ in the size of a group, and in
//! the path that sums take inside one.
//!
//! Only integer arithmetic is used, so every member computes the same plan on any processor.

mod bits;
mod chunks;
mod leaves;
pub mod model;
mod picks;
mod schedule;
mod site;
mod tree;

use std::cmp::Reverse;
use std::ops::Range;

pub use leaves::Leaves;
use picks::Picks;
pub use schedule::{Schedule, UnknownSchedule};
pub use site::{Site, distance, hall_of};
use tree::{Group, Tree};

/// With more members, `nested` has three levels or more.
const LARGE_RING: usize = 96;
/// The parts in each of the upper stars of `nested`.
const UPPER_ARITY: usize = 4;

/// One end of a message on its way to a chunk's owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hop {
    /// The member at the other end, by its rank.
    pub member: usize,
    /// How many more bits a value that message has than the result. The codec keeps to 1 to 8.
    /// At -1 it has the next coarser grid, which is less than a bit narrower.
    pub extra_bits: i8,
}

/// What one member does with one chunk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Route {
    /// Whose messages we add to our own values, in this order.
    pub children: Vec<Hop>,
    /// Where our message goes. `None` if we own the chunk: our message is then the result.
    pub parent: Option<Hop>,
    /// Who hands us the result. `None` if we own the chunk.
    pub result_from: Option<usize>,
    /// Whom we hand the result to, those with the longest way still to go first.
    pub result_to: Vec<usize>,
}

/// The path that messages take inside a group.
#[derive(Clone, Copy, Debug)]
enum Path {
    /// From each part to the next, always in the same direction.
    Ring,
    /// Straight between the picked part and each of the others.
    Star,
    /// Along a binomial tree: each part that has a message passes it half way to the next that has.
    Halving,
}

impl Path {
    /// The position that a sum goes to next, on its way to position 0.
    fn next(self, position: usize, size: usize) -> usize {
        match self {
            Self::Ring => (position + 1) % size,
            Self::Star => 0,
            Self::Halving => position & (position - 1),
        }
    }

    /// The position that a result comes from, on its way from position 0.
    fn before(self, position: usize, size: usize) -> usize {
        match self {
            Self::Ring => position - 1,
            Self::Star | Self::Halving => self.next(position, size),
        }
    }
}

/// The routes of every member for every chunk of a step.
#[derive(Debug)]
pub struct Plan {
    schedule: Schedule,
    bits: u8,
    is_mostly_one_bit: bool,
    result_bytes: usize,
    /// By node of the tree.
    extra_bits: Vec<i8>,
    reduce: Path,
    gather: Path,
    tree: Tree,
    picks: Picks,
    /// The first block of each chunk, and then the number of blocks.
    bounds: Vec<usize>,
}

impl Plan {
    /// Plans a step for one member per entry of `sites`, which is sorted by rack and machine.
    ///
    /// `bits` is the least width in the result, and `result_len` its bytes for a range of blocks.
    ///
    /// # Panics
    /// If there are no members.
    pub fn new<'a>(
        sites: &[impl Into<Site<'a>> + Copy],
        schedule: Schedule,
        bits: u8,
        block_count: usize,
        result_len: &dyn Fn(Range<usize>) -> usize,
    ) -> Self {
        let sites = &Vec::from_iter(sites.iter().map(|&site| site.into()));
        assert!(!sites.is_empty(), "a ring has at least one member");
        // A tiny step costs the latency of its hops, not the time of its bytes.
        let result_bytes = result_len(0..block_count);
        let tiny = chunks::is_tiny(result_bytes);
        // So does a small one in a large ring, and there each link's pings weigh on its bytes too.
        let small = schedule == Schedule::Auto
            && sites.len() > LARGE_RING
            && chunks::is_small(result_bytes);
        let schedule = match schedule {
            Schedule::Auto if tiny || sites.len() <= bits::SMALL_RING => Schedule::Direct,
            Schedule::Auto if small => Schedule::Direct,
            Schedule::Auto => Schedule::Nested,
            chosen => chosen,
        };
        let (tree, reduce, gather) = match schedule {
            Schedule::Flat => (Tree::flat(sites.len()), Path::Ring, Path::Ring),
            Schedule::Nested | Schedule::Auto => {
                (Tree::new(sites, UPPER_ARITY), Path::Star, Path::Halving)
            }
            Schedule::Direct if tiny || small => (Tree::new(sites, 16), Path::Star, Path::Star),
            Schedule::Direct => (Tree::new(sites, 16), Path::Star, Path::Halving),
        };
        let picks = Picks::new(&tree);
        // In a star of 16 racks, even a short chunk too many would unbalance its owner.
        let ends_short = schedule == Schedule::Nested;
        let most = if small { chunks::SMALL_STEPS_CHUNKS } else { usize::MAX };
        let bounds = chunks::cut(block_count, result_len, bits, picks.periods(), ends_short, most);
        let extra_bits = bits::extra_bits(&tree, bits, false, result_bytes);
        let is_mostly_one_bit = bits == 1;
        Self {
            schedule,
            bits,
            is_mostly_one_bit,
            result_bytes,
            extra_bits,
            reduce,
            gather,
            tree,
            picks,
            bounds,
        }
    }

    /// Gives a coarser grid to the hops that carry the fewest gradients: 2 bits then make 16x.
    pub fn with_narrow_first_hops(self, narrow: bool) -> Self {
        // A flat ring's hops carry many gradients, although each part is one member.
        let narrow = narrow && self.schedule != Schedule::Flat;
        Self {
            extra_bits: bits::extra_bits(&self.tree, self.bits, narrow, self.result_bytes),
            ..self
        }
    }

    /// Says whether over half of the values have 1 bit. With `two_rounds`, half at most do.
    pub fn with_mostly_one_bit(self, is_mostly_one_bit: bool) -> Self {
        Self { is_mostly_one_bit, ..self }
    }

    /// Adds the blocks up to `end`, which most steps leave empty. The others keep their chunks.
    pub fn with_spare_blocks(
        mut self,
        end: usize,
        result_len: &dyn Fn(Range<usize>) -> usize,
    ) -> Self {
        let blocks = self.bounds[self.chunk_count()]..end;
        if !blocks.is_empty() {
            let (bytes, is_small) =
                (result_len(blocks.clone()), chunks::is_small(self.result_bytes));
            self.bounds.extend(chunks::cut_spare(
                blocks,
                bytes,
                is_small,
                self.tree.member_count(),
            ));
        }
        self
    }

    /// The schedule in use, never [`Schedule::Auto`].
    pub fn schedule(&self) -> Schedule {
        self.schedule
    }

    /// The number of chunks: at least one, even with no blocks.
    pub fn chunk_count(&self) -> usize {
        self.bounds.len() - 1
    }

    /// The blocks that make up a chunk.
    pub fn blocks(&self, chunk: usize) -> Range<usize> {
        self.bounds[chunk]..self.bounds[chunk + 1]
    }

    /// A member's route for each chunk.
    pub fn routes(&self, member: usize) -> Vec<Route> {
        (0..self.chunk_count()).map(|chunk| self.route(member, chunk)).collect()
    }

    /// All chunks, in the order in which a member should prefer to work on them.
    ///
    /// The last blocks come first, as they tend to in a backward pass, and chunk 0 comes last.
    /// Within each lap of its innermost group, a member starts with the chunk that has the longest
    /// way to go. At any moment, therefore, each member of the group works for a different owner.
    pub fn send_order(&self, member: usize) -> Vec<usize> {
        let mut order: Vec<usize> = (0..self.chunk_count()).rev().collect();
        if let Some((group, place)) = self.tree.groups_above(member).next() {
            let lap = self.picks.lap(group.level);
            order.sort_by_cached_key(|&chunk| {
                let way_to_go = group.distance(place, self.picks.pick(group, chunk));
                (chunk == 0, Reverse(chunk / lap), Reverse(way_to_go))
            });
        }
        order
    }

    /// How far in its [`Plan::send_order`] a member may run ahead of the results that it has.
    ///
    /// A chunk takes a hop or two for each part of each group on its way, and a real network needs
    /// a few chunks in each hop to stay busy. It also holds an eighth of the step, for fast links.
    pub fn window(&self) -> usize {
        let parts: usize = (0..self.tree.level_count()).map(|level| self.picks.lap(level)).sum();
        // The first stars of `nested` fill a link at once. More chunks only lengthen its queue.
        let chunks = if self.schedule == Schedule::Nested { 10 * parts / 3 } else { 5 * parts };
        chunks.max(64).max(self.chunk_count() / 8)
    }

    /// Describes the harm, if these settings are known to hurt training.
    pub fn warning(&self) -> Option<String> {
        bits::warning(self.schedule, self.bits, self.is_mostly_one_bit, self.tree.member_count())
    }

    /// Climbs from the member towards the root, for as long as it stands for the group.
    fn route(&self, member: usize, chunk: usize) -> Route {
        let mut route = Route::default();
        for (group, place) in self.tree.groups_above(member) {
            let size = group.parts.len();
            let picked = self.picks.pick(group, chunk);
            // Positions count round the ring from the picked part, which has position 0.
            let position = group.distance(picked, place);
            let at = |position| self.representative(group.parts[(picked + position) % size], chunk);

            let stride = self.stride(group, chunk);
            let hops = (1..size).rev().map(|to| [self.gather.before(to, size), to]);
            let mut hops = hops.map(|ends| ends.map(|end| end * stride % size));
            let sinks = hops.clone().filter_map(|[from, to]| (from == position).then_some(to));
            let senders = (1..size).filter(|&sender| self.reduce.next(sender, size) == position);
            route.children.extend(senders.map(at));
            route.result_to.splice(0..0, sinks.map(|position| at(position).member));
            if let Some([source, _]) = hops.find(|&[_, to]| to == position) {
                let receiver = self.reduce.next(position, size);
                route.parent = Some(Hop { member: at(receiver).member, ..at(position) });
                route.result_from = Some(at(source).member);
                break;
            }
        }
        route
    }

    /// By how much the positions on a result's path are multiplied.
    ///
    /// Half of a binomial tree's hops go to the next part, and TCP would give that connection no
    /// more of a full link than it gives the others. So each lap has other neighbours.
    fn stride(&self, group: &Group, chunk: usize) -> usize {
        let size = group.parts.len();
        if !matches!(self.gather, Path::Halving) || size <= UPPER_ARITY {
            return 1;
        }
        let lap = chunk / self.picks.periods()[group.level + 1];
        let reaches_all = |stride: &usize| (1..size).all(|it| !(it * stride).is_multiple_of(size));
        ((2 * lap + 1) % size..).find(reaches_all).expect("one more than the size does")
    }

    /// The member that stands for a node of the tree in this chunk, and the bits that it sends.
    fn representative(&self, mut node: usize, chunk: usize) -> Hop {
        let extra_bits = self.extra_bits[node];
        while let Some(group) = self.tree.group(node) {
            node = group.parts[self.picks.pick(group, chunk)];
        }
        Hop { member: node, extra_bits }
    }
}

//! What a step would cost a whole fleet, worked out from its routes alone.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::{repeat, repeat_n};
use std::ops::Range;

use crate::{Hop, Plan, Route, Schedule};

/// One tile. A vector's blocks are that, and a matrix's are strips of several.
pub const BLOCK_VALUES: usize = 64 * 64;
/// A matrix's tile has a header, and 3 bits for the scale of each row and column.
const SCALE_BYTES: usize = 4 + 48;

/// As the codec has it for a large tensor.
pub fn message_len(blocks: Range<usize>, bits: u8) -> usize {
    hop_len(blocks, bits, 0)
}

/// The same for a hop with so many [`Hop::extra_bits`].
pub fn hop_len(blocks: Range<usize>, bits: u8, extra_bits: i8) -> usize {
    blocks.len() * Grid::new(bits, extra_bits).tile_bytes
}

/// What the codec's quantizer costs at one width.
#[derive(Clone, Copy)]
struct Grid {
    tile_bytes: usize,
    /// The energy of the unbiased error on a Gaussian, over the input's.
    noise: f64,
}

impl Grid {
    fn whole(bits: u8) -> Self {
        const NOISE: [f64; 8] = [0.5708, 0.1349, 0.0389, 0.01168, 3.5e-3, 1e-3, 3e-4, 9e-5];
        let noise = NOISE.get(usize::from(bits) - 1).copied().unwrap_or(0.0);
        Self { tile_bytes: BLOCK_VALUES * usize::from(bits) / 8 + SCALE_BYTES, noise }
    }

    /// Of a hop beside a result of so many `bits`.
    fn new(bits: u8, extra_bits: i8) -> Self {
        let narrow = |bytes, noise| Self { tile_bytes: bytes + SCALE_BYTES, noise };
        match (bits, extra_bits) {
            // These have 3, 6 and 11 levels.
            (2, -1) => narrow(832, 0.2348),
            (3, -1) => narrow(1376, 0.06458),
            (4, -1) => narrow(1792, 0.02234),
            _ => Self::whole(bits.saturating_add_signed(extra_bits).clamp(1, bits.max(8))),
        }
    }
}

/// A message's header and its TLS record.
const FRAMING_BYTES: usize = 29 + 22;

#[derive(Debug)]
pub struct Cost {
    /// A float32 ring's bytes over ours.
    pub compression: f64,
    /// The mean of the bytes that members send.
    pub mean_bytes: f64,
    /// The most bytes that a member sends or receives, over the mean.
    pub imbalance: f64,
    /// The most bytes that enter or leave a rack, in members' mean loads.
    pub uplink_load: f64,
    /// The most bytes that enter or leave an outermost hall, or 0 if there is one at most.
    pub line_bytes: f64,
    /// The most connections that a member has, counting each direction.
    pub sockets: usize,
    /// The most messages that follow one another.
    pub depth: usize,
    /// The squared error on independent Gaussian gradients, over the energy of their sum.
    pub error: f64,
}

/// One step of a whole fleet.
pub struct Step {
    pub plan: Plan,
    pub rack_of: Vec<usize>,
    /// Each member's outermost hall.
    pub hall_of: Vec<usize>,
    pub values: usize,
    pub bits: u8,
}

impl Step {
    pub fn new(rack_sizes: &[usize], schedule: Schedule, bits: u8, values: usize) -> Self {
        Self::in_halls(&[rack_sizes], schedule, bits, values)
    }

    /// Takes the sizes of each hall's racks.
    pub fn in_halls(halls: &[&[usize]], schedule: Schedule, bits: u8, values: usize) -> Self {
        let (mut names, mut rack_of, mut hall_of) = (Vec::new(), Vec::new(), Vec::new());
        let racks = halls.iter().enumerate().flat_map(|(hall, it)| it.iter().zip(repeat(hall)));
        for (rack, (&size, hall)) in racks.enumerate() {
            names.extend(repeat_n(format!("h{hall:04}/r{rack:04}"), size));
            rack_of.extend(repeat_n(rack, size));
            hall_of.extend(repeat_n(hall, size));
        }
        let names: Vec<&str> = names.iter().map(String::as_str).collect();
        let block_count = values.div_ceil(BLOCK_VALUES);
        let plan = Plan::new(&names, schedule, bits, block_count, &|b| message_len(b, bits));
        Self { plan, rack_of, hall_of, values, bits }
    }

    pub fn with_narrow_first_hops(self, narrow: bool) -> Self {
        Self { plan: self.plan.with_narrow_first_hops(narrow), ..self }
    }

    pub fn cost(&self) -> Cost {
        let members = self.rack_of.len();
        // Each of these holds what goes out, and what comes in.
        let mut loads = vec![[0; 2]; members];
        let mut uplinks = vec![[0; 2]; members];
        let mut lines = vec![[0; 2]; members];
        let mut peers = vec![BTreeSet::new(); members];
        let (mut depth, mut energy) = (0, 0.0);
        for chunks in self.chunks_by_route() {
            let routes = Vec::from_iter((0..members).map(|it| self.plan.route(it, chunks[0])));
            let blocks: usize = chunks.iter().map(|&chunk| self.plan.blocks(chunk).len()).sum();
            for (from, to, grid) in self.messages(&routes) {
                let bytes = blocks * grid.tile_bytes + chunks.len() * FRAMING_BYTES;
                for (member, other, way) in [(from, to, 0), (to, from, 1)] {
                    loads[member][way] += bytes;
                    peers[member].insert((other, way));
                    if self.rack_of[from] != self.rack_of[to] {
                        uplinks[self.rack_of[member]][way] += bytes;
                    }
                    if self.hall_of[from] != self.hall_of[to] {
                        lines[self.hall_of[member]][way] += bytes;
                    }
                }
            }
            let owner = routes.iter().position(|route| route.parent.is_none()).unwrap();
            depth = depth.max(hops_in(&routes, owner) + hops_out(&routes, owner));
            energy += blocks as f64 * self.energy(&routes, owner);
        }
        let total = loads.iter().map(|[sent, _]| sent).sum::<usize>() as f64;
        let worst = |bytes: &[[usize; 2]]| {
            *bytes.iter().flatten().max().unwrap() as f64 * members as f64 / total
        };
        Cost {
            compression: (2 * (members - 1) * 4 * self.values) as f64 / total,
            mean_bytes: total / members as f64,
            imbalance: worst(&loads),
            uplink_load: worst(&uplinks),
            line_bytes: *lines.iter().flatten().max().unwrap() as f64,
            sockets: peers.iter().map(BTreeSet::len).max().unwrap(),
            depth,
            error: energy / (members * self.values.div_ceil(BLOCK_VALUES).max(1)) as f64 - 1.0,
        }
    }

    /// The chunks, in sets that travel alike. Groups of one level and size always pick alike, so a
    /// large step has far fewer sets than chunks.
    fn chunks_by_route(&self) -> impl Iterator<Item = Vec<usize>> {
        let Plan { tree, picks, .. } = &self.plan;
        let kinds =
            BTreeMap::from_iter(tree.groups().iter().map(|g| ((g.level, g.parts.len()), g)));
        let mut sets = BTreeMap::<Vec<[usize; 2]>, Vec<usize>>::new();
        for chunk in 0..self.plan.chunk_count() {
            let picked =
                kinds.values().map(|it| [picks.pick(it, chunk), self.plan.stride(it, chunk)]);
            sets.entry(picked.collect()).or_default().push(chunk);
        }
        sets.into_values()
    }

    /// Of a hop's message, or of the result.
    fn grid(&self, hop: Option<Hop>) -> Grid {
        Grid::new(self.bits, hop.map_or(0, |hop| hop.extra_bits))
    }

    /// The sender, receiver and width of each of a chunk's messages.
    fn messages(&self, routes: &[Route]) -> impl Iterator<Item = (usize, usize, Grid)> {
        routes.iter().enumerate().flat_map(move |(from, route)| {
            let sum = route.parent.map(|hop| (from, hop.member, self.grid(Some(hop))));
            route.result_to.iter().map(move |&to| (from, to, self.grid(None))).chain(sum)
        })
    }

    /// The energy of a member's message, if each gradient's is 1 and nothing is fed back.
    fn energy(&self, routes: &[Route], member: usize) -> f64 {
        let route = &routes[member];
        let sum: f64 = route.children.iter().map(|child| self.energy(routes, child.member)).sum();
        (1.0 + sum) * (1.0 + self.grid(route.parent).noise)
    }
}

/// `routes` are every member's for one chunk.
fn hops_in(routes: &[Route], member: usize) -> usize {
    routes[member].children.iter().map(|it| 1 + hops_in(routes, it.member)).max().unwrap_or(0)
}

fn hops_out(routes: &[Route], member: usize) -> usize {
    routes[member].result_to.iter().map(|&next| 1 + hops_out(routes, next)).max().unwrap_or(0)
}

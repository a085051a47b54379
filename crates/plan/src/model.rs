//! What a step would cost a whole fleet, worked out from its routes alone.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::{Hop, Plan, Route, Schedule};

const BLOCK_VALUES: usize = 256;
const SCALE_BYTES: usize = 2;

/// As the codec has it for a large tensor.
pub fn message_len(blocks: Range<usize>, bits: u8) -> usize {
    blocks.len() * (BLOCK_VALUES * usize::from(bits) / 8 + SCALE_BYTES)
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
    /// The most connections that a member has, counting each direction.
    pub sockets: usize,
    /// The most messages that follow one another.
    pub depth: usize,
    /// The squared error on independent Gaussian gradients, over the energy of their sum.
    pub error: f64,
}

/// Every member's routes for one step.
pub struct Step {
    pub plan: Plan,
    /// By member, then by chunk.
    pub routes: Vec<Vec<Route>>,
    pub rack_of: Vec<usize>,
    pub values: usize,
    pub bits: u8,
}

impl Step {
    pub fn new(rack_sizes: &[usize], schedule: Schedule, bits: u8, values: usize) -> Self {
        let racks = rack_sizes.iter().enumerate();
        let rack_of: Vec<usize> = racks.flat_map(|(rack, &size)| vec![rack; size]).collect();
        let names: Vec<String> = rack_of.iter().map(|rack| format!("r{rack:04}")).collect();
        let names: Vec<&str> = names.iter().map(String::as_str).collect();
        let block_count = values.div_ceil(BLOCK_VALUES);
        let plan = Plan::new(&names, schedule, bits, block_count, &|b| message_len(b, bits));
        let routes = (0..names.len()).map(|member| plan.routes(member)).collect();
        Self { plan, routes, rack_of, values, bits }
    }

    pub fn with_narrow_first_hops(self, narrow: bool) -> Self {
        let plan = self.plan.with_narrow_first_hops(narrow);
        let routes = (0..self.routes.len()).map(|member| plan.routes(member)).collect();
        Self { plan, routes, ..self }
    }

    pub fn owner(&self, chunk: usize) -> usize {
        self.routes.iter().position(|routes| routes[chunk].parent.is_none()).unwrap()
    }

    pub fn cost(&self) -> Cost {
        let members = self.routes.len();
        // Each of these holds what goes out, and what comes in.
        let mut loads = vec![[0; 2]; members];
        let mut uplinks = vec![[0; 2]; members];
        let mut peers = vec![BTreeSet::new(); members];
        for (from, to, bytes) in self.messages() {
            for (member, other, way) in [(from, to, 0), (to, from, 1)] {
                loads[member][way] += bytes;
                peers[member].insert((other, way));
                if self.rack_of[from] != self.rack_of[to] {
                    uplinks[self.rack_of[member]][way] += bytes;
                }
            }
        }
        let total = loads.iter().map(|[sent, _]| sent).sum::<usize>() as f64;
        let worst = |bytes: &[[usize; 2]]| {
            *bytes.iter().flatten().max().unwrap() as f64 * members as f64 / total
        };
        let chunks = 0..self.plan.chunk_count();
        let owners = || chunks.clone().map(|chunk| (self.owner(chunk), chunk));
        let energy: f64 = owners().map(|(owner, chunk)| self.energy(owner, chunk)).sum();
        Cost {
            compression: (2 * (members - 1) * 4 * self.values) as f64 / total,
            mean_bytes: total / members as f64,
            imbalance: worst(&loads),
            uplink_load: worst(&uplinks),
            sockets: peers.iter().map(BTreeSet::len).max().unwrap(),
            depth: owners().map(|(o, c)| self.hops_in(o, c) + self.hops_out(o, c)).max().unwrap(),
            error: energy / (members * chunks.len()) as f64 - 1.0,
        }
    }

    /// Of a hop's message, or of the result.
    fn width(&self, hop: Option<Hop>) -> u8 {
        let extra_bits = hop.map_or(0, |hop| hop.extra_bits);
        self.bits.saturating_add_signed(extra_bits).clamp(1, self.bits.max(8))
    }

    /// The sender, receiver and bytes of every message.
    fn messages(&self) -> Vec<(usize, usize, usize)> {
        let mut messages = Vec::new();
        for (from, routes) in self.routes.iter().enumerate() {
            for (chunk, route) in routes.iter().enumerate() {
                let bytes = |bits| message_len(self.plan.blocks(chunk), bits) + FRAMING_BYTES;
                messages.extend(
                    route.parent.map(|hop| (from, hop.member, bytes(self.width(Some(hop))))),
                );
                messages.extend(route.result_to.iter().map(|&to| (from, to, bytes(self.bits))));
            }
        }
        messages
    }

    fn hops_in(&self, member: usize, chunk: usize) -> usize {
        let children = self.routes[member][chunk].children.iter();
        children.map(|child| 1 + self.hops_in(child.member, chunk)).max().unwrap_or(0)
    }

    fn hops_out(&self, member: usize, chunk: usize) -> usize {
        let next = self.routes[member][chunk].result_to.iter();
        next.map(|&next| 1 + self.hops_out(next, chunk)).max().unwrap_or(0)
    }

    /// The energy of a member's message, if each gradient's is 1 and nothing is fed back.
    fn energy(&self, member: usize, chunk: usize) -> f64 {
        // The squared error of the best uniform grid for a Gaussian (Max, 1960), at 1 to 8 bits.
        const LEAST_ERROR: [f64; 8] = [0.3634, 0.1188, 0.0374, 0.0115, 3.5e-3, 1e-3, 3e-4, 9e-5];
        let route = &self.routes[member][chunk];
        let sum: f64 = route.children.iter().map(|child| self.energy(child.member, chunk)).sum();
        let bits = self.width(route.parent);
        // Stretching that grid until it is unbiased adds the error on top of the signal.
        (1.0 + sum) / (1.0 - LEAST_ERROR.get(usize::from(bits) - 1).unwrap_or(&0.0))
    }
}

//! Fleets to plan for, and every member's routes for one step.

use std::ops::Range;

use ringsum_plan::{Plan, Route, Schedule};

const BLOCK_VALUES: usize = 256;
const SCALE_BYTES: usize = 2;

pub fn message_len(blocks: Range<usize>, bits: u8) -> usize {
    blocks.len() * (BLOCK_VALUES * usize::from(bits) / 8 + SCALE_BYTES)
}

/// Rack sizes from 16 to 48, in no order, that add up to `members`. The last may be smaller.
pub fn uneven_racks(members: usize) -> Vec<usize> {
    let mut left = members;
    let sizes = (members..).map(|index| 16 + index * index * 7 % 33).map(|size| {
        let size = size.min(left);
        left -= size;
        size
    });
    sizes.take_while(|&size| size > 0).collect()
}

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

    pub fn owner(&self, chunk: usize) -> usize {
        self.routes.iter().position(|routes| routes[chunk].parent.is_none()).unwrap()
    }
}

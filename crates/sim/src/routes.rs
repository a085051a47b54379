//! Who sends what to whom, from the production plan.

use std::collections::BTreeSet;
use std::ops::Range;

use ringsum_plan::{Plan, Route, Schedule};
use ringsum_protocol::View;

/// Only a few of a plan's chunks carry tokens in any one round, which keeps runs cheap.
pub const LANES: usize = 2;

/// Every member's route for every chunk.
pub struct Routes(Vec<Vec<Route>>);

impl Routes {
    pub fn new(view: &View, schedule: Schedule, blocks: usize) -> Self {
        let racks = Vec::from_iter(view.members.iter().map(|member| member.worker.rack.as_str()));
        let result_len = |blocks: Range<usize>| blocks.len() * 3_000;
        let plan = Plan::new(&racks, schedule, 2, blocks, &result_len);
        Self((0..racks.len()).map(|member| plan.routes(member)).collect())
    }

    pub fn peers(&self, member: usize) -> BTreeSet<usize> {
        let mut peers = BTreeSet::new();
        for route in &self.0[member] {
            peers.extend(route.children.iter().chain(&route.parent).map(|hop| hop.member));
            peers.extend(route.result_to.iter().chain(&route.result_from));
        }
        peers
    }

    pub fn lane(&self, member: usize, round: u64, lane: usize) -> &Route {
        let routes = &self.0[member];
        &routes[(round as usize * LANES + lane) % routes.len()]
    }
}

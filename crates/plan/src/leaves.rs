//! Members on slow links, hung on the plan of the rest as pure leaves.
//!
//! A member normally sends and receives twice the result's bytes. A leaf owns no chunk and relays
//! none: it sends its own values once and receives the result once, which is half as much.

use crate::{Hop, Plan, Route};

/// Splits a ring into its leaves, and the carriers that a [`Plan`] is made for.
#[derive(Debug)]
pub struct Leaves {
    /// Ranks in the ring, by rank in the plan.
    carriers: Vec<usize>,
    leaves: Vec<Leaf>,
}

/// Two carriers serve a leaf, so that neither connection carries data both ways.
#[derive(Debug)]
struct Leaf {
    member: usize,
    parent: usize,
    result_from: usize,
}

impl Leaves {
    /// Takes, for each member in ring order, whether it is slow. If all are, none is a leaf.
    pub fn new(slow: &[bool]) -> Self {
        let all_slow = slow.iter().all(|&slow| slow);
        let (slow, carriers): (Vec<_>, Vec<_>) =
            (0..slow.len()).partition(|&m| slow[m] && !all_slow);
        // Carriers next to a leaf are likely to share its rack. Adjacent leaves get different ones.
        let carrier = |rank: usize| carriers[rank % carriers.len()];
        let leaves = slow.into_iter().map(|member| Leaf {
            member,
            parent: carrier(member),
            result_from: carrier(member + carriers.len() - 1),
        });
        Self { leaves: leaves.collect(), carriers }
    }

    /// Of every member's site, those to make the plan for.
    pub fn of_carriers<Site: Copy>(&self, sites: &[Site]) -> Vec<Site> {
        self.carriers.iter().map(|&member| sites[member]).collect()
    }

    /// As [`Plan::routes`], for any member of the ring.
    pub fn routes(&self, plan: &Plan, member: usize) -> Vec<Route> {
        let hop = |member| Hop { member, extra_bits: 0 };
        if let Some(leaf) = self.leaves.iter().find(|leaf| leaf.member == member) {
            let (parent, result_from) = (Some(hop(leaf.parent)), Some(leaf.result_from));
            return vec![Route { parent, result_from, ..Route::default() }; plan.chunk_count()];
        }
        let mut routes = plan.routes(self.carriers.partition_point(|&other| other < member));
        for route in &mut routes {
            let hops = route.children.iter_mut().chain(&mut route.parent).map(|h| &mut h.member);
            for rank in hops.chain(&mut route.result_from).chain(&mut route.result_to) {
                *rank = self.carriers[*rank];
            }
            for leaf in &self.leaves {
                route.children.extend((leaf.parent == member).then(|| hop(leaf.member)));
                route.result_to.extend((leaf.result_from == member).then_some(leaf.member));
            }
        }
        routes
    }

    /// As [`Plan::send_order`], for any member of the ring.
    pub fn send_order(&self, plan: &Plan, member: usize) -> Vec<usize> {
        match self.carriers.binary_search(&member) {
            Ok(carrier) => plan.send_order(carrier),
            Err(_) => (0..plan.chunk_count()).rev().collect(),
        }
    }
}

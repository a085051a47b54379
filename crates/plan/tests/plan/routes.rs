//! What must hold for every plan, whatever the members, racks and sizes.

use proptest::collection::vec;
use proptest::prelude::*;
use ringsum_plan::Schedule::{self, Auto, Direct, Flat, Nested};
use ringsum_plan::model::{self, message_len};
use ringsum_plan::{Hop, Leaves, Plan, Route};

use crate::racks::uneven_racks;

struct Step {
    plan: Plan,
    /// By member, then by chunk.
    routes: Vec<Vec<Route>>,
}

impl Step {
    fn new(racks: &[usize], schedule: Schedule, bits: u8, values: usize) -> Self {
        let plan = model::Step::new(racks, schedule, bits, values).plan;
        Self { routes: (0..racks.iter().sum()).map(|member| plan.routes(member)).collect(), plan }
    }

    fn owner(&self, chunk: usize) -> usize {
        self.routes.iter().position(|routes| routes[chunk].parent.is_none()).unwrap()
    }
}

/// Rack sizes for 1 to 1,000 members.
fn fleets() -> impl Strategy<Value = Vec<usize>> {
    prop_oneof![
        (1..=20_usize).prop_map(|members| vec![members]),
        (1..=1000_usize).prop_map(|members| vec![members]),
        prop::sample::select(&[2, 3, 13, 251, 509, 997]).prop_map(|prime| vec![prime]),
        (1..=1000_usize).prop_map(uneven_racks),
        vec(Just(1), 1..=1000),
        vec(prop_oneof![1..=3_usize, 1..=48_usize], 1..=20),
    ]
}

fn steps() -> impl Strategy<Value = (Vec<usize>, Schedule, u8, usize)> {
    let schedules = prop::sample::select(&[Auto, Flat, Nested, Direct]);
    let bits = prop::sample::select(&[1, 2, 3, 4, 8, 32]);
    let values = prop_oneof![0..2_usize, 0..50_000_usize, 0..5_000_000_usize];
    (fleets(), schedules, bits, values)
}

/// Walks a chunk's sums back from its owner, as the receivers expect them.
fn contributors(step: &Step, chunk: usize) -> Vec<usize> {
    let mut found = vec![step.owner(chunk)];
    for next in 0..step.routes.len() {
        let Some(&member) = found.get(next) else { break };
        for child in &step.routes[member][chunk].children {
            let sent = step.routes[child.member][chunk].parent;
            assert_eq!(sent, Some(Hop { member, ..*child }));
            found.push(child.member);
        }
    }
    found.sort_unstable();
    found
}

/// Follows a chunk's result from its owner, as the senders pass it on.
fn recipients(step: &Step, chunk: usize) -> Vec<usize> {
    let mut found = vec![step.owner(chunk)];
    assert_eq!(step.routes[found[0]][chunk].result_from, None);
    for next in 0..step.routes.len() {
        let Some(&member) = found.get(next) else { break };
        for &to in &step.routes[member][chunk].result_to {
            assert_eq!(step.routes[to][chunk].result_from, Some(member));
            found.push(to);
        }
    }
    found.sort_unstable();
    found
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(200))]

    #[test]
    fn every_member_counts_once_and_gets_the_result_once((racks, schedule, bits, values) in steps()) {
        let step = Step::new(&racks, schedule, bits, values);
        let everyone: Vec<usize> = (0..step.routes.len()).collect();
        for chunk in 0..step.plan.chunk_count() {
            prop_assert_eq!(&contributors(&step, chunk), &everyone);
            prop_assert_eq!(&recipients(&step, chunk), &everyone);
        }
        let mut hops = step.routes.iter().flatten().filter_map(|route| route.parent);
        prop_assert!(hops.all(|hop| hop.extra_bits <= 4));
    }

    #[test]
    fn slow_members_count_once_and_carry_nothing_for_others(
        (racks, schedule, bits, values) in steps(),
        slow in vec(prop::bool::weighted(0.2), 1000),
    ) {
        let slow = &slow[..racks.iter().sum()];
        let (leaves, racks) = (Leaves::new(slow), vec![""; slow.len()]);
        let mut step = Step::new(&[leaves.of_carriers(&racks).len()], schedule, bits, values);
        step.routes = (0..slow.len()).map(|member| leaves.routes(&step.plan, member)).collect();
        let everyone: Vec<usize> = (0..step.routes.len()).collect();
        for chunk in 0..step.plan.chunk_count() {
            prop_assert_eq!(&contributors(&step, chunk), &everyone);
            prop_assert_eq!(&recipients(&step, chunk), &everyone);
        }
        prop_assume!(slow.contains(&false));
        for route in everyone.iter().filter(|&&m| slow[m]).flat_map(|&m| &step.routes[m]) {
            prop_assert!(route.children.is_empty() && route.result_to.is_empty());
            prop_assert_eq!(route.parent.map(|hop| hop.extra_bits), Some(0));
        }
    }

    #[test]
    fn the_send_order_holds_every_chunk_and_ends_with_the_first((racks, schedule, bits, values) in steps()) {
        let plan = Step::new(&racks, schedule, bits, values).plan;
        for member in (0..racks.iter().sum()).step_by(37) {
            let mut order = plan.send_order(member);
            prop_assert_eq!(order.last(), Some(&0));
            order.sort_unstable();
            prop_assert!(order.into_iter().eq(0..plan.chunk_count()));
        }
    }

    #[test]
    fn chunks_tile_the_blocks_evenly(lens in vec(prop_oneof![Just(66_usize), 0..1100_usize], 0..20_000)) {
        let mut ends = vec![0];
        lens.iter().for_each(|len| ends.push(ends[ends.len() - 1] + len));
        let result_len = |blocks: std::ops::Range<usize>| ends[blocks.end] - ends[blocks.start];
        let plan = Plan::new(&[""; 13], Auto, 2, lens.len(), &result_len);
        let chunks = || (0..plan.chunk_count()).map(|chunk| plan.blocks(chunk));
        prop_assert!(chunks().flatten().eq(0..lens.len()));
        let mean = ends[lens.len()] / plan.chunk_count();
        prop_assert!(chunks().all(|blocks| result_len(blocks).abs_diff(mean) <= 1100));
    }
}

#[test]
fn members_of_a_group_start_on_different_owners_and_keep_to_backward_order() {
    let step = Step::new(&[16], Direct, 2, 16_000_000);
    let orders: Vec<_> = (0..16).map(|member| step.plan.send_order(member)).collect();
    // In the last lap, chunk 0 is held back.
    for tick in 0..240 {
        let mut owners: Vec<usize> = orders.iter().map(|order| step.owner(order[tick])).collect();
        owners.sort_unstable();
        assert!(owners.into_iter().eq(0..16));
        assert!(orders.iter().all(|order| order[tick].abs_diff(255 - tick) < 16));
    }
}

#[test]
fn a_large_rings_last_chunks_are_short_and_have_different_owners() {
    let step = Step::new(&[16; 4], Auto, 2, 12_000_000);
    let last = &step.plan.send_order(0)[256..];
    assert!(last.iter().all(|&chunk| message_len(step.plan.blocks(chunk), 2) < 2200));
    let owners = std::collections::BTreeSet::from_iter(last.iter().map(|&c| step.owner(c)));
    assert_eq!(owners.len(), 16);
}

#[test]
fn owners_get_equal_bytes_although_a_chunk_has_only_a_few_blocks() {
    for blocks in 260..700 {
        let plan = Plan::new(&[""; 16], Auto, 2, blocks, &|blocks| 4300 * blocks.len());
        let owned = |member| {
            let chunks = plan.routes(member).into_iter().enumerate();
            let owned = chunks.filter(|(_, route)| route.parent.is_none());
            owned.map(|(chunk, _)| plan.blocks(chunk).len()).sum::<usize>()
        };
        assert!((0..16).all(|member| (16 * owned(member)).abs_diff(blocks) <= 16), "{blocks}");
    }
}

#[test]
fn short_chunks_that_are_shorter_than_a_block_do_not_unbalance_the_owners() {
    // Each of 32 tensors has nine strips, and a thin one.
    let result_len = |blocks: std::ops::Range<usize>| -> usize {
        blocks.map(|block| if block % 10 == 9 { 620 } else { 4300 }).sum()
    };
    let plan = Plan::new(&[""; 64], Auto, 2, 320, &result_len);
    for member in 0..16 {
        let chunks = plan.routes(member).into_iter().enumerate();
        let gathered = chunks.filter(|(_, route)| !route.children.is_empty());
        let bytes: usize = gathered.map(|(chunk, _)| result_len(plan.blocks(chunk))).sum();
        assert!(bytes < result_len(0..320) / 16 + 4300, "{member}: {bytes}");
    }
}

#[test]
fn no_connection_in_a_star_carries_far_more_results_than_the_others() {
    for members in 7..=16 {
        let routes = &Step::new(&[members], Auto, 2, 12_000_000).routes[0];
        let sent_to = |to| routes.iter().filter(|route| route.result_to.contains(&to)).count();
        let most = (1..members).map(sent_to).max().unwrap();
        assert!(most * members <= 3 * routes.len(), "{members}: {most} of {}", routes.len());
    }
}

#[test]
fn chunks_of_the_largest_steps_still_fit_in_a_cache() {
    let plan = Step::new(&[16], Auto, 2, 1_200_000_000).plan;
    let lens = (0..plan.chunk_count()).map(|chunk| message_len(plan.blocks(chunk), 2));
    assert!((60 << 10..=65 << 10).contains(&lens.max().unwrap()));
}

#[test]
fn chunks_of_float32_have_four_times_the_bytes() {
    let plan = Step::new(&[16], Schedule::Direct, 32, 1 << 26).plan;
    assert!((1024..1100).contains(&plan.chunk_count()), "{}", plan.chunk_count());
}

#[test]
fn a_long_flat_ring_with_few_bits_draws_a_warning() {
    let warns = |members, schedule, bits| Step::new(&[members], schedule, bits, 0).plan.warning();
    assert!(warns(256, Flat, 2).unwrap().contains("256 times"));
    assert!(warns(256, Auto, 1).is_some());
    assert_eq!([warns(4, Flat, 2), warns(256, Flat, 32), warns(256, Auto, 2)], [None, None, None]);
}

#[test]
fn a_schedule_is_parsed_from_its_name() {
    for schedule in [Auto, Flat, Nested, Direct] {
        assert_eq!(schedule.to_string().parse::<Schedule>().unwrap(), schedule);
    }
    assert!("ring".parse::<Schedule>().unwrap_err().to_string().contains("nested"));
}

#[test]
fn spare_blocks_get_large_chunks_and_leave_the_others_theirs() {
    let result_len = |blocks: std::ops::Range<usize>| 1024 * blocks.len();
    let plan = || Plan::new(&[""; 64], Auto, 2, 1500, &result_len);
    let chunks = |plan: &Plan| Vec::from_iter((0..plan.chunk_count()).map(|at| plan.blocks(at)));
    let plain = plan();
    for (end, ends) in [(1500, vec![]), (1501, vec![1501]), (1650, vec![1550, 1600, 1650])] {
        let spared = plan().with_spare_blocks(end, &result_len);
        let all = chunks(&spared);
        let (usual, spare) = all.split_at(plain.chunk_count());
        assert_eq!(usual, chunks(&plain));
        assert_eq!(Vec::from_iter(spare.iter().map(|blocks| blocks.end)), ends);
        assert!(spared.routes(5).starts_with(&plain.routes(5)));
    }
}

#[test]
fn a_small_step_has_few_spare_chunks_but_one_for_each_member() {
    let result_len = |blocks: std::ops::Range<usize>| 1024 * blocks.len();
    for (members, spare_chunks) in [(3, 8), (16, 16), (256, 64)] {
        let plan = || Plan::new(&vec![""; members], Auto, 2, 24, &result_len);
        let spared = plan().with_spare_blocks(24 + 4096, &result_len);
        assert_eq!(spared.chunk_count() - plan().chunk_count(), spare_chunks);
    }
}

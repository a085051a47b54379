//! The bytes, balance, sockets, hops and error that plans must stay within.
//!
//! `cargo test -p ringsum-plan budgets -- --nocapture` prints the figures.

use ringsum_plan::Schedule::{self, Auto, Direct, Flat, Nested};
use ringsum_plan::model::{Cost, Step, message_len};
use ringsum_plan::{Plan, Site};

use crate::racks::uneven_racks;

const VALUES: usize = 12_000_000;

fn cost(racks: &[usize], schedule: Schedule, values: usize) -> Cost {
    let cost = Step::new(racks, schedule, 2, values).cost();
    let members: usize = racks.iter().sum();
    println!("{schedule}, {members} members in {} racks, {values} values: {cost:.3?}", racks.len());
    cost
}

#[test]
fn compression_is_15x_at_16_members_and_14x_at_256() {
    assert!(cost(&[16], Auto, 16_000_000).compression >= 15.0);
    for racks in [vec![16; 16], uneven_racks(256)] {
        assert!(cost(&racks, Nested, VALUES).compression >= 14.0);
        assert!(cost(&racks, Direct, VALUES).compression >= 14.7);
    }
}

#[test]
fn narrow_first_hops_make_it_16x_and_stay_balanced() {
    for members in [2, 3, 8, 16, 17, 33, 100, 251, 256, 1000] {
        for racks in [vec![members], uneven_racks(members)] {
            let cost = Step::new(&racks, Auto, 2, VALUES).with_narrow_first_hops(true).cost();
            println!("{members} members in {} racks: {cost:.3?}", racks.len());
            assert!(cost.compression >= 16.2 && cost.imbalance < 1.11 && cost.error < 0.48);
        }
    }
}

#[test]
fn a_small_step_of_a_large_ring_leaves_3_kb_for_votes_and_pings_within_16x() {
    for values in (75..400).step_by(25).map(|tiles| tiles * 4096) {
        for racks in [vec![256], vec![16; 16], uneven_racks(256)] {
            let cost = Step::new(&racks, Auto, 2, values).with_narrow_first_hops(true).cost();
            let left = cost.mean_bytes * (cost.compression / 16.0 - 1.0);
            println!("{values} values: {left:.0} bytes are left, {cost:.3?}");
            assert!(left > 3000.0 && cost.error < 0.7);
        }
    }
}

#[test]
fn equal_racks_are_loaded_equally() {
    // The budget may give only some racks their last bit.
    for (schedule, imbalance) in [(Flat, 1.005), (Nested, 1.012), (Direct, 1.008)] {
        assert!(cost(&[16; 16], schedule, VALUES).imbalance < imbalance);
    }
}

#[test]
fn any_number_of_members_is_balanced_with_few_sockets_and_hops() {
    for members in (2..50).chain((53..1000).step_by(59)).chain([251, 255, 512, 997, 1000]) {
        for racks in [vec![members], uneven_racks(members)] {
            // In a star, one chunk too many for a member is fifteen messages too many.
            for (schedule, imbalance) in [(Nested, 1.11), (Direct, 1.25)] {
                let cost = cost(&racks, schedule, VALUES);
                assert!(cost.imbalance < imbalance, "{racks:?}");
                assert!(cost.sockets <= 200 && cost.depth < 60, "{racks:?}");
            }
        }
    }
}

#[test]
fn uneven_racks_even_out_in_a_large_step() {
    for schedule in [Nested, Direct] {
        let cost = cost(&uneven_racks(1000), schedule, 120_000_000);
        assert!(cost.imbalance < 1.08 && cost.sockets <= 200);
    }
}

#[test]
fn a_member_alone_in_its_rack_is_not_overloaded() {
    let racks = [&[1][..], &[48; 10], &[1, 1], &[48; 10], &[1]].concat();
    for schedule in [Nested, Direct] {
        let cost = cost(&racks, schedule, 120_000_000);
        assert!(cost.imbalance < 1.08 && cost.sockets <= 200);
    }
}

#[test]
fn a_rack_needs_less_than_half_of_an_uplink_oversubscribed_4_to_1() {
    for size in [16, 23, 48] {
        for schedule in [Flat, Nested, Direct] {
            assert!(cost(&[size; 11], schedule, VALUES).uplink_load < size as f64 / 4.0 / 2.0);
        }
    }
}

#[test]
fn error_is_small_at_256_members_and_grows_by_less_than_a_fifth_up_to_1000() {
    for (schedule, limit) in [(Nested, 0.4), (Direct, 0.35)] {
        let at_256 = cost(&[16; 16], schedule, VALUES).error;
        assert!(at_256 < limit);
        for racks in [vec![1000], uneven_racks(1000)] {
            assert!(cost(&racks, schedule, 3_000_000).error < 1.2 * at_256);
        }
    }
}

#[test]
fn a_small_ring_gets_the_schedule_with_the_least_error_for_the_same_bytes() {
    for members in 2..=16 {
        let [auto, nested] = [Auto, Nested].map(|schedule| cost(&[members], schedule, VALUES));
        assert!(auto.error < 0.29 && auto.error <= nested.error + 1e-9, "{members}");
        assert!(auto.compression > 0.999 * nested.compression && auto.imbalance < 1.01);
    }
}

#[test]
fn a_result_reaches_16_members_in_four_hops() {
    assert_eq!(cost(&[16], Auto, VALUES).depth, 1 + 4);
}

#[test]
fn a_tiny_step_takes_one_hop_each_way_for_each_level() {
    assert_eq!(cost(&[16], Auto, 1024).depth, 2);
    assert_eq!(cost(&[16; 16], Auto, 1024).depth, 4);
}

#[test]
fn eight_members_of_a_machine_load_its_link_little_more_than_one_would() {
    let site =
        |member: usize| Site { rack: "", machine: Some([10, 0, 0, member as u8 / 8].into()) };
    let sites = Vec::from_iter((0..8 * 13).map(site));
    let plan = Plan::new(&sites, Auto, 2, 50_000, &|blocks| message_len(blocks, 2));
    let mut bits = 0;
    for route in (0..8).flat_map(|member| plan.routes(member)) {
        bits += route
            .parent
            .filter(|hop| hop.member >= 8)
            .map_or(0, |hop| (2 + hop.extra_bits) as usize);
        bits += 2 * route.result_to.iter().filter(|&&to| to >= 8).count();
    }
    let alone = 2.0 * 2.0 * 12.0 / 13.0;
    assert!((bits as f64) < 1.5 * alone * plan.chunk_count() as f64);
}

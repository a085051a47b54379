//! Racks' names are paths, and little crosses between the places that they name.

use proptest::collection::vec;
use proptest::prelude::*;
use ringsum_plan::Schedule::Auto;
use ringsum_plan::model::{Step, message_len};
use ringsum_plan::{Plan, distance};

use crate::racks::uneven_racks;

#[test]
fn two_halls_of_any_size_exchange_little_over_one_result_and_a_half() {
    let results = message_len(0..12_000_000 / 4096, 2) as f64;
    for sizes in [[128, 128], [96, 160], [160, 160], [500, 500], [250, 3], [9, 8], [1, 1]] {
        for racks in [sizes.map(uneven_racks), sizes.map(|size| vec![size])] {
            let step = Step::in_halls(&[&racks[0], &racks[1]], Auto, 2, 12_000_000);
            let cost = step.with_narrow_first_hops(true).cost();
            assert!(
                cost.line_bytes < 1.6 * results && cost.compression > 16.2,
                "{sizes:?} {cost:?}"
            );
        }
    }
}

#[test]
fn distance_counts_the_parts_that_two_paths_do_not_share() {
    let to = ["eu/a/r1", "eu/a/r2", "eu/b/r1", "us/a/r1", "eu/a", "eu/ab/r1", ""];
    assert_eq!(to.map(|other| distance("eu/a/r1", other)), [0, 1, 2, 3, 1, 2, 3]);
    assert_eq!([distance("", ""), distance("r1", "r2")], [0, 1]);
}

proptest! {
    /// Names such as `a-` sort between `a` and what lies in it.
    #[test]
    fn one_sum_at_most_leaves_each_hall_and_one_result_enters_it(
        racks in vec(("((a|a-|b|)/){0,3}(a|a-|r)", prop_oneof![1..=3_usize, 1..=30_usize]), 1..12),
    ) {
        let mut names = Vec::from_iter(racks.iter().flat_map(|(name, size)| vec![&name[..]; *size]));
        names.sort_unstable();
        let plan = Plan::new(&names, Auto, 2, 100, &|blocks| message_len(blocks, 2));
        let routes = Vec::from_iter((0..names.len()).map(|member| plan.routes(member)));
        let of_chunk = |chunk: usize| Vec::from_iter(routes.iter().map(|routes| &routes[chunk]));
        let halls = racks.iter().flat_map(|(name, _)| name.match_indices('/').map(|(at, _)| &name[..=at]));
        for hall in halls.chain([""]) {
            let is_in = |member: usize| names[member].starts_with(hall);
            for routes in (0..plan.chunk_count()).map(of_chunk) {
                let inside = || (0..names.len()).filter(|&it| is_in(it)).map(|it| routes[it]);
                let last = inside().filter(|route| !route.parent.is_some_and(|it| is_in(it.member)));
                let first = inside().filter(|route| !route.result_from.is_some_and(is_in));
                prop_assert_eq!([last.count(), first.count()], [1, 1], "{}", hall);
            }
        }
    }
}

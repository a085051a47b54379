//! Known issues. Each test is expected to fail: see journal/breaking-the-core.md and journal/bugs.

use ringsum_sim::sweep;

/// Nobody suspects it, but it takes over a quarter of `heartbeat_timeout` to report.
#[test]
#[should_panic(expected = "for 3s w0-w26 member")]
fn an_overloaded_member_keeps_its_place_when_a_tenth_of_the_ring_goes_silent() {
    let script = "ring 30 min 16\nawait all counts\ncrawl w0 w2 for 300ms\nfor 2s all member\n\
                  pause w27-w29 for 5s\nfor 3s w0-w26 member";
    assert_eq!(sweep(0..100, Some(&script.parse().unwrap()), 1, 1).1, []);
}

fn assert_holds(script: &str) {
    // The error of a script that cannot be read quotes its line, and would pass for the failure.
    let Ok(script) = script.parse() else { panic!("the script cannot be read") };
    assert_eq!(sweep(0..100, Some(&script), 1, 1).1, []);
}

#[test]
#[should_panic(expected = "for 2s w2-w8 member")]
fn a_cut_that_heals_in_stages_evicts_nobody_on_the_larger_side() {
    assert_holds(
        "ring 9 min 5\nawait all counts\ncut w0 from w2-w8 for 550ms\n\
         cut w1 from w2-w8 for 800ms\nfor 2s w2-w8 member",
    );
}

#[test]
#[should_panic(expected = "within 10s w1 w2 counts")]
fn a_job_outlives_a_leaver_that_was_cut_off_from_all_the_rest() {
    assert_holds(
        "ring 3 min 1\nawait all counts\ncut w1 w2 from w0 store for 6s\nleave w0\nwait 6s\n\
         within 10s w1 w2 counts",
    );
}

#[test]
#[should_panic(expected = "within 30s w0 w1 counts")]
fn a_job_goes_on_when_a_silent_majority_is_started_again_on_other_machines() {
    assert_holds(
        "ring 5 min 3\nawait all counts\npause w2-w4 for 60s\ndouble w2-w4\n\
         within 30s w0 w1 counts",
    );
}

#[test]
#[should_panic(expected = "within 2500ms w0 w3 counts")]
fn a_ring_that_may_not_skip_pays_one_timeout_for_scripts_that_hang_a_step_apart() {
    assert_holds(
        "ring 4 min 2\nawait all counts\nawait all counts\nhang w1 for 12s\nwait 2s\n\
         hang w2 for 10s\nawait w1 evicted\nwithin 2500ms w0 w3 counts",
    );
}

/// It allows six times `heartbeat_timeout`.
#[test]
#[should_panic(expected = "within 3s w4 evicted")]
fn an_overloaded_ring_evicts_a_frozen_member_within_the_bound() {
    assert_holds(
        "ring 5 min 3\nawait all counts\ncrawl all for 100ms\nwait 3s\npause w4 for 30s\n\
         within 3s w4 evicted",
    );
}

#[test]
#[should_panic(expected = "within 2s w0 counts")]
fn a_tenth_of_a_ring_that_freezes_at_once_is_bypassed_as_soon_as_one_member() {
    assert_holds(
        "ring 40 min 21 patient auto\nawait all counts\nawait all counts\nwait 3s\n\
         pause w30-w33 for 10s\nwithin 2s w0 counts",
    );
}

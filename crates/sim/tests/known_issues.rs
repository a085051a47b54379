//! Known issues. Each test is expected to fail: see journal/known-issues.md.

use ringsum_sim::sweep;

fn assert_holds(script: &str) {
    // The error of a script that cannot be read quotes its line, and would pass for the failure.
    let Ok(script) = script.parse() else { panic!("the script cannot be read") };
    assert_eq!(sweep(0..100, Some(&script), 1, 1).1, []);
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

#[test]
#[should_panic(expected = "within 20s w1-w3 counts")]
fn a_ring_with_no_worker_to_spare_evicts_a_first_member_that_two_cannot_reach() {
    assert_holds(
        "ring 4 min 3\nawait all counts\nkill w1\nawait w1 evicted\nawait w0 counts\n\
         cut w0 from w3\nstart w1\nawait w1 member\ncut w0 from w1\nwithin 20s w1-w3 counts",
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

/// The simulator's leavers stay for 2 s at most.
#[test]
#[should_panic(expected = "within 10s w1 w2 counts")]
fn a_job_outlives_a_leaver_that_was_cut_off_from_all_the_rest() {
    assert_holds(
        "ring 3 min 1\nawait all counts\ncut w1 w2 from w0 store for 6s\nleave w0\nwait 6s\n\
         within 10s w1 w2 counts",
    );
}

#[test]
#[should_panic(expected = "within 2500ms w0 counts")]
fn a_script_that_hangs_in_the_step_after_a_load_is_skipped() {
    assert_holds(
        "ring 7 min 4 auto\nawait all counts\nawait all counts\nrollback\nawait all counts\n\
         hang w1 for 12s\nwithin 2500ms w0 counts\nwithin 2500ms w0 counts\nwithin 2500ms w0 counts",
    );
}

#[test]
#[should_panic(expected = "for 2s w2-w8 member")]
fn no_view_is_written_just_before_a_cut_is_seen_to_heal() {
    let script =
        include_str!("scripts/a_cut_that_heals_in_stages_evicts_nobody_on_the_larger_side.txt");
    assert_eq!(sweep(0..10_000, Some(&script.parse().unwrap()), 1, 1).1, []);
}

/// No protocol can do better: see journal/a-quorum-that-follows-the-ring.md.
#[test]
#[should_panic(expected = "one side")]
fn one_side_goes_on_though_the_word_on_the_dead_is_false_and_the_store_then_loses_it() {
    assert_holds(
        "ring 5\nawait all counts\ncut w0-w2 from w3 w4 store\nwait 1s\ngone w0-w2\n\
         await w3 w4 counts\nheal\ncut w0-w2 store from w3 w4\nwipe store\nwait 4s",
    );
}

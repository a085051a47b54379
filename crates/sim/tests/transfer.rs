//! Start-up and state transfer, in simulated time. `make simulate` runs many more schedules.

use std::time::Duration;

use ringsum_sim::Trace;
use ringsum_sim::transfer::{
    Fault, Figures, Scenario, run, simulate, simulate_flawed, simulate_in_halls,
};

#[test]
fn every_worker_ends_with_the_whole_model_whatever_fails_meanwhile() {
    let runs = Vec::from_iter((0..1500).map(|seed| simulate(seed, Trace::Off)));
    let reached = |count: fn(&Figures) -> u64| runs.iter().filter(|run| count(run) > 0).count();
    assert!(reached(|run| run.restarted_downloads) > 10);
    assert!(reached(|run| run.corrupt_chunks) > 10);
    assert!(reached(|run| run.restarted_jobs) > 10);
}

#[test]
fn a_minority_with_other_models_neither_poisons_nor_blocks_a_joiner() {
    let runs = (0..600).map(|seed| simulate_flawed(seed, Trace::Off));
    assert!(runs.filter(|run| run.outvoted > 0).count() > 200);
}

#[test]
fn a_joiner_turns_from_a_flawed_sponsor_that_was_too_slow_to_be_outvoted() {
    simulate_flawed(5162, Trace::Off);
}

#[test]
fn the_reference_job_starts_in_about_one_copy_time_and_sends_nothing_if_all_agree() {
    let scenario = Scenario { seeds: 1000, ..Scenario::reference(256) };
    let different = run(scenario.clone(), 0, Trace::Off);
    assert!(
        different.start < scenario.copy_time(0) * 3 / 2 + Duration::from_secs(1),
        "{different:?}"
    );
    let equal = run(Scenario::reference(256), 0, Trace::Off);
    assert_eq!(equal.bytes_sent_at_start, 0);
    assert!(equal.start < Duration::from_secs(2), "{equal:?}");
}

#[test]
fn a_restart_in_the_reference_job_takes_under_two_copy_times_and_two_slices_of_a_donor() {
    for workers in [8, 16, 64, 256] {
        let scenario = Scenario { faults: vec![Fault::Restart], ..Scenario::reference(workers) };
        let figures = run(scenario.clone(), 0, Trace::Off);
        assert!(figures.recovery < 2 * scenario.copy_time(1), "{workers}: {figures:?}");
        let slice = scenario.state_bytes(1) / (workers as u64 - 1);
        assert!(figures.most_bytes_held < 2 * slice + (8 << 20), "{workers}: {figures:?}");
    }
}

#[test]
fn a_rack_that_restarts_takes_little_more_than_one_copy_through_its_uplink() {
    let scenario = Scenario { faults: vec![Fault::RestartRack], ..Scenario::reference(256) };
    let figures = run(scenario.clone(), 0, Trace::Off);
    assert!(figures.recovery < 2 * scenario.copy_time(1), "{figures:?}");
    assert!(figures.busiest_uplink_bytes < 2 * scenario.state_bytes(1), "{figures:?}");
}

#[test]
fn copies_that_halls_keep_survive_the_same_faults_and_flaws() {
    let runs = Vec::from_iter((0..500).map(|seed| simulate_in_halls(seed, Trace::Off)));
    assert!(runs.iter().filter(|run| run.outvoted > 0).count() > 50);
}

#[test]
fn a_rack_that_restarts_fetches_nothing_from_another_hall() {
    for halls in [2, 3] {
        let faults = vec![Fault::RestartRack];
        let scenario = Scenario { faults, halls, ..Scenario::reference(192) };
        let figures = run(scenario.clone(), 0, Trace::Off);
        assert!(figures.recovery < 2 * scenario.copy_time(1), "{figures:?}");
        assert_eq!(figures.bytes_between_halls, 0);
    }
}

/// Members that have waited 2 s for a step let a joiner read their models in place.
#[test]
fn a_joiner_fetches_the_model_only_once_however_long_the_steps_take() {
    for (exchange_s, lateness_s) in [(3, 0), (10, 0), (1, 4), (1, 10)] {
        for (workers, seed) in [(8, 0), (8, 1), (61, 2), (61, 3)] {
            let scenario = Scenario {
                exchange: Duration::from_secs(exchange_s),
                lateness: Duration::from_secs(lateness_s),
                faults: vec![Fault::Restart],
                fault_gap: Duration::from_secs(30),
                ..Scenario::reference(workers)
            };
            let figures = run(scenario.clone(), seed, Trace::Off);
            assert_eq!(figures.restarted_downloads, 0, "{scenario:?}");
        }
    }
}

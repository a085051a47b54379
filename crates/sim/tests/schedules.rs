//! A share of the schedules. `make simulate` runs a million.

use ringsum_sim::{
    FIRST_FLEET_SEED, FIRST_LOCKSTEP_SEED, FIRST_ROUGH_SEED, FIRST_SICK_SEED, FIRST_WIDE_SEED,
    Harm, Ordeal, Trace, cores, simulate, sweep,
};

#[test]
fn twenty_thousand_schedules_reach_every_fault_and_break_no_promise() {
    let (stats, failures) = sweep(0..20_000, None, cores(), 1);
    assert_eq!(failures, []);
    assert!(stats.faults.keys().eq(&Harm::ALL));
    let paths =
        [stats.commits_after_stopping, stats.replays, stats.waits_for_siblings, stats.restorations];
    assert!(paths.iter().all(|&count| count > 500), "{stats:?}");
    assert!(stats.abstentions > 10_000 && stats.abstentions_part_way > 500, "{stats:?}");
    assert!(
        [stats.leaves, stats.inherited, stats.flushes, stats.loads]
            .iter()
            .all(|&count| count > 500)
            && stats.stale_copies > 0,
        "{stats:?}"
    );
    assert!(stats.owed_rounds > 500 && stats.copies_with_an_owed_sum > 20, "{stats:?}");
    assert!(stats.owed_sums_kept > 0, "{stats:?}");
    assert!(stats.resumable_calls > 50, "{stats:?}");
    assert!(stats.largest_ring >= 300);
}

#[test]
fn jobs_heal_though_firewalls_refuse() {
    let (stats, failures) = sweep(FIRST_WIDE_SEED..FIRST_WIDE_SEED + 4_000, None, cores(), 1);
    assert_eq!(failures, []);
    assert!(stats.faults[&Harm::Split] > 1_000, "{stats:?}");
}

#[test]
fn no_promise_is_broken_though_work_is_late_or_stuck_and_residuals_rot() {
    let (stats, failures) = sweep(FIRST_ROUGH_SEED..FIRST_ROUGH_SEED + 4_000, None, cores(), 1);
    assert_eq!(failures, []);
    assert!(stats.stuck.len() == 3 && stats.stuck.values().all(|&count| count > 10), "{stats:?}");
    assert!(stats.late_work > 100_000 && stats.rings_beyond_workers > 10_000, "{stats:?}");
    assert!(stats.faults[&Harm::Rot] > 300 && stats.faults[&Harm::Crowd] > 300, "{stats:?}");
}

#[test]
fn a_job_in_lockstep_waits_a_fault_out_or_ends_with_one_true_culprit() {
    let (stats, failures) =
        sweep(FIRST_LOCKSTEP_SEED..FIRST_LOCKSTEP_SEED + 4_000, None, cores(), 1);
    assert_eq!(failures, []);
    assert!(Ordeal::ALL.iter().all(|ordeal| stats.ordeals[ordeal] > 100), "{stats:?}");
    assert!(stats.collectives > 50_000 && stats.relaunches > 1_000, "{stats:?}");
    assert_eq!((stats.replays, stats.abstentions), (0, 0));
}

#[test]
fn slow_trainers_and_links_are_left_out_and_come_back_amid_other_faults() {
    let (stats, failures) = sweep(FIRST_SICK_SEED..FIRST_SICK_SEED + 1_500, None, cores(), 1);
    assert_eq!(failures, []);
    assert!(stats.slow_links > 100 && stats.turns > 100, "{stats:?}");
}

#[test]
fn one_side_commits_however_a_fleet_is_resized_and_whoever_is_said_to_be_gone() {
    let (stats, failures) = sweep(FIRST_FLEET_SEED..FIRST_FLEET_SEED + 4_000, None, cores(), 1);
    assert_eq!(failures, []);
    let of_size = [Harm::Shrink, Harm::Crowd, Harm::LostHall, Harm::TrueWord, Harm::FalseWord];
    assert!(of_size.iter().all(|harm| stats.faults[harm] > 500), "{stats:?}");
    assert!(stats.words > 500 && stats.refused_words > 500, "{stats:?}");
    assert!(stats.restorations > 500, "{stats:?}");
}

#[test]
fn a_seed_gives_the_same_run_whether_or_not_it_is_traced() {
    for seed in (0..20).chain(FIRST_ROUGH_SEED..FIRST_ROUGH_SEED + 20) {
        assert_eq!(simulate(seed, None, Trace::Off), simulate(seed, None, Trace::Story));
    }
}

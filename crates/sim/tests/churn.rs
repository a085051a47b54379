//! Workers that keep going and coming.

use ringsum_sim::{Stats, cores, sweep};

#[test]
fn a_leaver_that_is_cut_off_tries_until_its_own_deadline() {
    for stage in ["wait 1ms", "await w2 stopped", "await w2 in-ring 2"] {
        let script = format!(
            "ring 3 min 2\nawait all counts\nawait all counts\nleave w2\n{stage}\n\
             cut w2 from w0 w1 store for 10s\nwait 10s"
        );
        let (stats, failures) = sweep(0..50, Some(&script.parse().unwrap()), cores(), 1);
        assert_eq!((stats.leaves, failures), (50, Vec::new()), "{stage}");
    }
}

/// The members keep few rounds in some schedules, and all of them in others.
#[test]
fn a_leaver_that_is_too_far_behind_to_replay_hands_over_from_outside() {
    for model in ["", "no-model"] {
        let script = format!(
            "ring 3 min 2 {model}\nawait all counts\nawait all counts\npause w2 for 10s\n\
             leave w2\nwait 10s"
        );
        let stats = assert_holds(&script, 50);
        assert!(stats.leaves == 50 && stats.inherited > 0, "{stats:?}");
    }
}

#[test]
fn a_leaver_that_is_admitted_and_then_cannot_replay_hands_over() {
    let script = "ring 3 min 1\nawait all counts\nawait all counts\npause w2 for 2s\nleave w2\n\
                  await w2 evicted\nawait w2 behind\ncorrupt w0 w1\nwait 5s";
    let (stats, failures) = sweep(0..100, Some(&script.parse().unwrap()), cores(), 1);
    assert!(failures.is_empty() && stats.leaves == 100, "{failures:?} {stats:?}");
}

fn assert_holds(script: &str, seeds: u64) -> Stats {
    let (stats, failures) = sweep(0..seeds, Some(&script.parse().unwrap()), cores(), 1);
    assert!(failures.is_empty() && stats.missed_marks.is_empty(), "{failures:?}");
    stats
}

#[test]
fn a_third_of_a_large_ring_leaves_and_another_third_restarts_meanwhile() {
    let script = "ring 72 min 20 auto patient\nawait all counts\nawait all counts\n\
                  leave w24-w47\nawait w24 evicted\nkill w48-w71\nstart w48-w71\n\
                  within 30s w24-w47 dead\nwithin 30s w0-w23 w48-w71 counts";
    assert_eq!(assert_holds(script, 4).leaves, 4 * 24);
}

/// Each of these strikes the round that two newcomers sit out.
#[test]
fn a_round_that_newcomers_sit_out_survives_deaths_loads_and_flushes() {
    for blow in ["kill w3", "kill w38", "rollback", "flush w5", "hang w7 for 2s", "leave w9"] {
        let script = format!(
            "ring 40 min 37 auto\nawait all counts\nkill w38 w39\nawait w38 w39 evicted\n\
             start w38 w39\nawait w38 member\n{blow}"
        );
        assert_holds(&script, 6);
    }
}

#[test]
fn a_few_newcomers_sit_one_round_out_unless_min_workers_needs_them() {
    let abstentions = |min_workers| {
        let script = format!(
            "ring 40 min {min_workers} auto\nawait all counts\nkill w39\nawait w39 evicted\n\
             await w0 counts\nkill w3\nstart w39\nwithin 10s w39 counts"
        );
        assert_holds(&script, 8).abstentions
    };
    assert!(abstentions(30) >= 8);
    abstentions(39);
}

//! Finding the job, in simulated time.

use std::panic::catch_unwind;

use ringsum_sim::rendezvous::{FIRST_SHORT_SEED, Figures, simulate};

#[test]
fn all_workers_soon_have_one_view_whatever_fails_meanwhile() {
    let run = |seed| catch_unwind(|| simulate(seed)).unwrap_or_else(|_| panic!("seed {seed}"));
    let runs = Vec::from_iter((0..20_000).map(run));
    let reached = |is_such: fn(&&Figures) -> bool| runs.iter().filter(is_such).count();
    assert!(reached(|run| run.hosts > 2) > 100);
    assert!(reached(|run| run.refusals > 0) > 100);
    assert!(reached(|run| run.found_it_alive) > 100);
    assert!(reached(|run| run.outwaited_silence) > 100);
    assert!(reached(|run| run.found_its_name_spent) > 100);
    assert!(reached(|run| run.outwaited_a_new_store) > 100);
}

#[test]
fn most_workers_begin_a_job_whose_others_never_come_and_fewer_do_not() {
    let run = |seed| catch_unwind(|| simulate(seed)).unwrap_or_else(|_| panic!("seed {seed}"));
    let runs = Vec::from_iter((FIRST_SHORT_SEED..FIRST_SHORT_SEED + 3_000).map(run));
    assert!(runs.iter().filter(|run| run.started_short).count() > 100);
}

use super::*;
use crate::commit_tree::Summary;
use crate::decide::tests::candidate;
use crate::quorum::Quorum;
use crate::view::Attempt;
use crate::{Founder, bootstrap};

#[derive(Clone, Debug)]
pub struct Sized {
    pub round: u64,
    pub bytes: usize,
}

impl Kept for Sized {
    fn round(&self) -> u64 {
        self.round
    }

    fn result(&self) -> ResultDigest {
        ResultDigest { digest: self.round, ..ResultDigest::default() }
    }

    fn bytes(&self) -> usize {
        self.bytes
    }
}

pub fn ring(workers: usize) -> View {
    let founder = |index| {
        let worker = candidate(&format!("w{index}"), index as u64, &[]).worker;
        Founder { worker, leftover: 0.0 }
    };
    bootstrap(&Vec::from_iter((0..workers).map(founder)), Quorum::at_least(workers, 1), 0)
}

/// Has the member at `rank` commit a round while some worker is absent.
pub fn commit(history: &mut History<Sized>, view: &View, rank: usize, round: u64) {
    commit_step(history, view, rank, (round, round, false));
}

fn commit_step(
    history: &mut History<Sized>,
    view: &View,
    rank: usize,
    (round, step, is_refusal): (u64, u64, bool),
) {
    let commit = Commit {
        attempt: Attempt { ring: view.ring, round, step, restarts: 0 },
        is_refusal,
        skipped: Vec::new(),
        summary: Some(Summary::default()),
        keep_history: true,
    };
    let bytes = history.sharding.round_bytes() / history.sharding.count;
    history.commit(&commit, (view, rank), |_| Sized { round, bytes }, Duration::ZERO);
}

const GRADIENT_BYTES: usize = 480_000_000;

/// Every member's history after `rounds`, and how many of the last of those can be replayed.
fn after(workers: usize, bits: usize, rounds: u64, kept: Option<u64>) -> (Vec<usize>, usize) {
    after_for(GRADIENT_BYTES, workers, bits, rounds, kept)
}

fn after_for(
    gradient_bytes: usize,
    workers: usize,
    bits: usize,
    rounds: u64,
    kept: Option<u64>,
) -> (Vec<usize>, usize) {
    let (view, sharding) = (ring(workers), Sharding::new(gradient_bytes / 32 * bits));
    let histories = Vec::from_iter((0..workers).map(|rank| {
        let mut history = History::new(sharding, Retention::new(gradient_bytes, kept));
        (0..rounds).for_each(|round| commit(&mut history, &view, rank, round));
        history
    }));
    let is_held = |round, shard| histories.iter().any(|h| h.find(round, shard).is_some());
    let is_whole = |&round: &u64| (0..sharding.count).all(|shard| is_held(round, shard));
    (histories.iter().map(History::bytes).collect(), (0..rounds).rev().take_while(is_whole).count())
}

#[test]
fn history_is_at_most_one_gradient_at_any_worker_count_and_bits() {
    for (workers, bits) in [1, 3, 7, 32].into_iter().flat_map(|n| [1, 2, 8, 32].map(|b| (n, b))) {
        let (bytes, _) = after(workers, bits, 150, None);
        assert!(bytes.iter().all(|&bytes| bytes <= GRADIENT_BYTES), "{workers} at {bits} bits");
    }
}

#[test]
fn spare_copies_make_way_for_older_rounds() {
    // Three whole copies of each would be 12 rounds.
    assert!(after(3, 2, 150, None).1 >= 25);
}

#[test]
fn members_are_loaded_alike_so_history_reaches_nearly_as_far_as_their_room_allows() {
    // Eight have room for the only copies of 92 rounds.
    for rounds in [100, 200, 300, 400] {
        assert!(after_for(12_000_000, 8, 2, rounds, None).1 >= 75);
    }
}

#[test]
fn a_large_ring_does_not_fill_its_budget_with_rounds_that_nobody_would_replay() {
    let (bytes, rounds) = after(64, 2, 400, None);
    assert_eq!(rounds, 128);
    assert!(bytes.iter().sum::<usize>() / 64 < GRADIENT_BYTES / 5 * 3);
    let (bytes, rounds) = after(64, 1, 400, None);
    assert!((128..150).contains(&rounds));
    assert!(bytes.iter().sum::<usize>() / 64 < GRADIENT_BYTES / 3);
}

#[test]
fn rounds_that_were_asked_for_are_kept_whatever_their_size() {
    assert_eq!(after(3, 32, 50, Some(20)).1, 20);
    assert_eq!(after(3, 2, 50, Some(0)).1, 0);
}

#[test]
fn refusals_do_not_count_among_the_steps_that_were_asked_for() {
    let mut history = History::new(Sharding::new(GRADIENT_BYTES), Retention::new(0, Some(20)));
    for round in 0..101 {
        commit_step(&mut history, &ring(1), 0, (round, round / 2, round % 2 == 0));
    }
    assert_eq!((0..101).find(|&round| history.find(round, 0).is_some()), Some(60));
}

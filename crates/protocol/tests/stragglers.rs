//! Large rings of workers with uneven trainers, joined by a network that takes no time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use ringsum_protocol::consensus::Output;
use ringsum_protocol::{
    Consensus, Incarnation, Message, Peer, Quorum, ResultDigest, Role, Roll, StragglerWait,
    Summary, Timing, Vote, bootstrap,
};

const TICK: Duration = Duration::from_millis(50);

struct Ring {
    workers: Vec<Consensus>,
    in_flight: VecDeque<(usize, usize, Message)>,
    /// Messages, by sender.
    sent: Vec<usize>,
    /// The ranks that each round has skipped.
    skipped: Vec<Vec<usize>>,
    now: Duration,
}

impl Ring {
    fn new(members: usize, straggler_wait: StragglerWait) -> Self {
        Self::sparing(members, (members - 1) / 2, straggler_wait)
    }

    fn sparing(members: usize, spare: usize, straggler_wait: StragglerWait) -> Self {
        let founders = Vec::from_iter((0..members).map(|rank| {
            let (name, incarnation) = (format!("w{rank:04}"), Incarnation(rank as u64));
            let address = ([127, 0, 0, 1], 0).into();
            Peer {
                name,
                host: String::new(),
                machine: 0,
                number: None,
                rack: String::new(),
                address,
                incarnation,
            }
            .into()
        }));
        let quorum = Quorum::at_least(members, members - spare);
        let view = Arc::new(bootstrap(&founders, quorum, 0));
        let timing = Timing {
            heartbeat_timeout: Duration::from_secs(3),
            step_timeout: Duration::from_secs(600),
            straggler_wait,
        };
        let workers = founders.into_iter().enumerate().map(|(rank, founder)| {
            let mut worker = Consensus::new(founder.worker, timing, view.clone(), Duration::ZERO);
            worker.set_can_abstain(true);
            worker.meet([1, 4, 16, 64].map(|stride| (rank + stride) % members));
            worker
        });
        let (workers, sent) = (workers.collect(), vec![0; members]);
        let mut ring = Self {
            workers,
            in_flight: VecDeque::new(),
            sent,
            skipped: Vec::new(),
            now: Duration::ZERO,
        };
        // The first round skips nobody.
        ring.hand_in_over(TICK, &[]);
        assert_eq!(ring.commit(), Some(vec![]));
        ring.sent.fill(0);
        ring
    }

    fn tick(&mut self) {
        self.now += TICK;
        (0..self.workers.len()).for_each(|rank| self.drive(rank));
        while let Some((from, to, message)) = self.in_flight.pop_front() {
            self.workers[to].receive(Incarnation(from as u64), message, self.now);
            self.drive(to);
        }
    }

    fn drive(&mut self, rank: usize) {
        self.workers[rank].tick(self.now);
        while let Some(output) = self.workers[rank].poll() {
            match output {
                Output::Send { to, message } => {
                    self.sent[rank] += 1;
                    self.in_flight.push_back((rank, to.0 as usize, message));
                }
                Output::Commit(commit) if rank == 0 => self.skipped.push(commit.skipped),
                _ => {}
            }
        }
    }

    fn wait(&mut self, span: Duration) {
        (0..span.div_duration_f64(TICK) as u32).for_each(|_| self.tick());
    }

    /// Commits the round unless it still waits for someone, and returns whom it skipped.
    fn commit(&mut self) -> Option<Vec<usize>> {
        if self.workers.iter().any(|worker| worker.role() == Role::Undecided) {
            return None;
        }
        let mut roll = Roll::default();
        self.workers.iter().for_each(|worker| roll.merge(&worker.roll(true)));
        for worker in &mut self.workers {
            let restarts = worker.attempt().unwrap().restarts;
            let result = ResultDigest { restarts, ..ResultDigest::default() };
            worker.contributed();
            worker.ready(Vote { result, summary: Summary::default() }, &roll, self.now);
        }
        self.tick();
        self.skipped.pop()
    }

    /// Lets `span` pass, in which all but the `hung` hand in, at even intervals and in no order.
    fn hand_in_over(&mut self, span: Duration, hung: &[usize]) {
        let (began, members) = (self.now, self.workers.len());
        while self.now <= began + span {
            for rank in (0..members).filter(|rank| !hung.contains(rank)) {
                if self.now >= began + span.mul_f64((rank as f64 * 0.618_034).fract()) {
                    self.workers[rank].hand_in(self.now);
                }
            }
            self.tick();
        }
    }
}

#[test]
fn control_traffic_is_bounded_whatever_the_size_of_the_ring_and_the_spread_of_its_trainers() {
    for (members, spread_s) in [(100, 12), (600, 12), (2_000, 12), (600, 120)] {
        let mut ring = Ring::new(members, StragglerWait::Auto);
        ring.hand_in_over(Duration::from_secs(spread_s), &[]);
        // An inner member of the tree has 17 neighbours in it, and a leaf has one.
        let (most, by_a_leaf) = (ring.sent.iter().max().unwrap(), ring.sent[members - 1]);
        assert!(*most <= 17 * 30 && by_a_leaf <= 30, "{members} members sent {most}, {by_a_leaf}");
    }
}

#[test]
fn every_member_comes_to_name_just_those_that_the_round_still_waits_for() {
    let mut ring = Ring::new(600, StragglerWait::Forever);
    ring.hand_in_over(Duration::from_secs(12), &[0, 7, 599]);
    ring.wait(Duration::from_secs(50));
    assert!(ring.workers.iter().all(|worker| worker.awaited() == ["w0000", "w0007", "w0599"]));
}

#[test]
fn by_default_late_members_are_waited_for_as_long_as_their_gradients_are_worth() {
    let rows = [
        (3, 1, 3_000),
        (8, 1, 857),
        (34, 1, 200),
        (34, 2, 375),
        (256, 7, 200),
        (256, 100, 3_846),
        (1_000, 30, 200),
    ];
    for (members, late, wait_ms) in rows {
        let hung = Vec::from_iter((0..late).map(|index| index * (members / late)));
        let mut ring = Ring::new(members, StragglerWait::Auto);
        ring.workers.iter_mut().for_each(|worker| worker.note_catching_up(false, ring.now));
        ring.hand_in_over(TICK, &[]);
        assert_eq!(ring.commit(), Some(vec![]));
        ring.workers.iter_mut().for_each(|worker| worker.set_can_abstain(true));
        ring.hand_in_over(TICK, &hung);
        ring.wait(Duration::from_millis(wait_ms) - 2 * TICK);
        assert_eq!(ring.commit(), None, "{late} of {members}");
        ring.wait(4 * TICK);
        assert_eq!(ring.commit(), Some(hung), "{late} of {members}");
    }
}

#[test]
fn by_default_a_ring_waits_for_min_workers_and_a_small_one_for_callers_that_never_catch_up() {
    for (members, late) in [(33, 1), (40, 20)] {
        let mut ring = Ring::new(members, StragglerWait::Auto);
        ring.hand_in_over(TICK, &Vec::from_iter(0..late));
        ring.wait(Duration::from_secs(60));
        assert_eq!(ring.commit(), None, "{late} of {members}");
    }
}

#[test]
fn the_wait_runs_from_when_the_last_of_the_others_began() {
    let mut ring = Ring::new(300, StragglerWait::After(Duration::from_secs(1)));
    ring.hand_in_over(Duration::from_secs(5), &[0, 299]);
    ring.wait(Duration::from_millis(800));
    assert_eq!(ring.commit(), None);
    ring.wait(Duration::from_millis(400));
    assert_eq!(ring.commit(), Some(vec![0, 299]));
}

#[test]
fn a_member_that_is_still_away_keeps_nobody_waiting_again() {
    let mut ring = Ring::new(8, StragglerWait::After(Duration::from_secs(1)));
    ring.hand_in_over(TICK, &[5]);
    ring.wait(Duration::from_secs(2));
    for _ in 0..20 {
        assert_eq!(ring.commit(), Some(vec![5]));
        ring.hand_in_over(TICK, &[5]);
    }
}

#[test]
fn a_member_that_stalls_part_way_restarts_the_attempt_in_the_same_view() {
    let mut ring = Ring::new(300, StragglerWait::Auto);
    let view = ring.workers[0].view().ring;
    ring.workers[299].supply(1, 1, 10, ring.now);
    ring.hand_in_over(TICK, &[299]);
    ring.wait(Duration::from_secs(1));
    let mut attempts = ring.workers.iter().map(|worker| worker.attempt().unwrap());
    assert!(attempts.all(|attempt| attempt.ring == view && attempt.restarts == 1 << 14));
    assert_eq!(ring.commit(), Some(vec![299]));
}

#[test]
fn a_member_that_is_slow_but_moving_is_not_given_up_part_way() {
    let mut ring = Ring::new(64, StragglerWait::Auto);
    for done in 1..40 {
        ring.workers[9].supply(1, done, 40, ring.now);
        ring.hand_in_over(TICK, &[9]);
    }
    assert_eq!(ring.workers[0].attempt().unwrap().restarts, 0);
}

#[test]
fn a_member_that_keeps_being_skipped_is_waited_for_but_not_through_a_hang() {
    let mut ring = Ring::new(8, StragglerWait::After(TICK));
    for _ in 0..2 {
        ring.hand_in_over(TICK, &[5]);
        ring.wait(Duration::from_secs(2));
        ring.workers[5].hand_in(ring.now);
        assert_eq!(ring.commit(), Some(vec![5]));
        ring.workers[5].take_skipped(ring.now);
    }
    ring.hand_in_over(TICK, &[5]);
    ring.wait(Duration::from_secs(4));
    assert_eq!(ring.commit(), None);
    ring.wait(Duration::from_secs(2));
    assert_eq!(ring.commit(), Some(vec![5]));
}

#[test]
fn by_default_a_quick_round_costs_no_message_but_its_votes_and_commit() {
    let mut ring = Ring::new(300, StragglerWait::Auto);
    ring.hand_in_over(TICK, &[]);
    assert_eq!(ring.commit(), Some(vec![]));
    assert_eq!(ring.sent.iter().sum::<usize>(), 2 * 299);
}

#[test]
fn an_abstainer_that_has_a_gradient_by_now_makes_way_for_a_member_that_stalls_part_way() {
    let mut ring = Ring::sparing(40, 1, StragglerWait::Auto);
    ring.workers[7].supply(1, 1, 10, ring.now);
    ring.hand_in_over(TICK, &[7, 30]);
    ring.wait(Duration::from_secs(1));
    assert_eq!(ring.workers[30].role(), Role::Abstains);
    ring.workers[30].hand_in(ring.now);
    ring.wait(Duration::from_secs(3));
    assert_eq!(ring.commit(), Some(vec![7]));
}

#[test]
fn a_member_that_rests_makes_way_for_one_that_stalls_before_it_begins() {
    let mut ring = Ring::sparing(40, 1, StragglerWait::Auto);
    ring.hand_in_over(TICK, &[30]);
    ring.wait(Duration::from_secs(1));
    assert_eq!(ring.commit(), Some(vec![30]));
    ring.workers[30].take_skipped(ring.now);
    ring.hand_in_over(TICK, &[7]);
    ring.wait(Duration::from_secs(4));
    assert_eq!(ring.commit(), Some(vec![7]));
}

#[test]
fn gradients_that_are_taken_back_part_way_restart_the_attempt_however_often() {
    for wait in [StragglerWait::Forever, StragglerWait::Auto] {
        let mut ring = Ring::new(300, wait);
        let view = ring.workers[0].view().ring;
        for rank in (0..300).step_by(7) {
            ring.hand_in_over(TICK, &[]);
            let void = ring.workers[rank].attempt();
            ring.workers[rank].withdraw(true, ring.now);
            ring.sent.fill(0);
            ring.tick();
            let next = ring.workers[rank].attempt();
            assert!(next > void && ring.workers.iter().all(|worker| worker.attempt() == next));
            assert!(ring.sent.iter().sum::<usize>() <= 6 * 300);
        }
        ring.hand_in_over(TICK, &[]);
        assert_eq!((ring.commit(), ring.workers[0].view().ring), (Some(vec![]), view));
    }
}

/// Others may be ready with it, so a restart would stage a residual over one that may yet count.
#[test]
fn a_gradient_that_has_all_left_stands_though_it_is_taken_back() {
    let mut ring = Ring::new(8, StragglerWait::After(TICK));
    ring.workers[3].set_can_abstain(false);
    ring.workers[3].supply(1, 1, 10, ring.now);
    ring.workers[5].hand_in(ring.now);
    ring.tick();
    ring.workers[5].contributed();
    ring.workers[5].withdraw(true, ring.now);
    ring.hand_in_over(Duration::from_secs(30), &[3, 5]);
    assert_eq!(ring.workers[5].attempt().map(|attempt| attempt.restarts), Some(0));
    assert!(ring.workers[5].in_doubt() && ring.workers[0].awaited() == ["w0003"]);
}

//! Large rings of workers with uneven trainers, joined by a network that takes no time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use ringsum_protocol::{Incarnation, Message, Output, Peer, Quorum, Timing, Worker, bootstrap};

const TICK: Duration = Duration::from_millis(50);

struct Ring {
    workers: Vec<Worker>,
    in_flight: VecDeque<(usize, usize, Message)>,
    /// Messages, by sender.
    sent: Vec<usize>,
    now: Duration,
}

impl Ring {
    fn new(members: usize) -> Self {
        let founders = Vec::from_iter((0..members).map(|rank| {
            let (name, incarnation) = (format!("w{rank:04}"), Incarnation(rank as u64));
            let address = ([127, 0, 0, 1], 0).into();
            Peer { name, rack: String::new(), address, incarnation }.into()
        }));
        let quorum = Quorum { workers: members, min_workers: members / 2 + 1 };
        let view = Arc::new(bootstrap(&founders, quorum, 0));
        let timing = Timing {
            heartbeat_timeout: Duration::from_secs(3),
            step_timeout: Duration::from_secs(600),
        };
        let workers = founders.into_iter().enumerate().map(|(rank, founder)| {
            let mut worker = Worker::new(founder.worker, timing, view.clone(), Duration::ZERO);
            worker.meet([1, 4, 16, 64].map(|stride| (rank + stride) % members));
            worker
        });
        let (workers, sent) = (workers.collect(), vec![0; members]);
        let mut ring = Self { workers, in_flight: VecDeque::new(), sent, now: Duration::ZERO };
        ring.tick();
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
            if let Output::Send { to, message } = output {
                self.sent[rank] += 1;
                self.in_flight.push_back((rank, to.0 as usize, message));
            }
        }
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
        let mut ring = Ring::new(members);
        ring.hand_in_over(Duration::from_secs(spread_s), &[]);
        // An inner member of the tree has 17 neighbours in it, and a leaf has one.
        let (most, by_a_leaf) = (ring.sent.iter().max().unwrap(), ring.sent[members - 1]);
        assert!(*most <= 17 * 30 && by_a_leaf <= 30, "{members} members sent {most}, {by_a_leaf}");
    }
}

#[test]
fn every_member_comes_to_name_just_those_that_the_round_still_waits_for() {
    let mut ring = Ring::new(600);
    ring.hand_in_over(Duration::from_secs(12), &[0, 7, 599]);
    (0..1_000).for_each(|_| ring.tick());
    assert!(ring.workers.iter().all(|worker| worker.awaited() == ["w0000", "w0007", "w0599"]));
}

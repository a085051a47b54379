//! Members that stand still, and workers that catch up with them over a network without delay.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use super::*;
use crate::StragglerWait;
use crate::consensus::Timing;
use crate::history::tests::{Sized, commit, ring};
use crate::history::{Retention, Sharding};
use crate::view::{Absentee, Reason};

const RESULT_BYTES: usize = 8 << 20;
const TIMING: Timing = Timing {
    heartbeat_timeout: Duration::ZERO,
    step_timeout: Duration::MAX,
    straggler_wait: StragglerWait::Auto,
};

struct Healthy;

impl Local for Healthy {
    fn is_slow(&self) -> bool {
        false
    }

    fn holds(&self, _: u64) -> Option<Vec<ResidualVersion>> {
        Some(Vec::new())
    }
}

struct Job {
    /// The members, and then the evicted.
    nodes: Vec<(Consensus, CatchUp<Sized>)>,
    members: usize,
    rounds: u64,
    now: Duration,
    /// Members whose memory is bad.
    corrupt: Vec<usize>,
    /// A member that calls do not reach.
    unreachable: Option<usize>,
    /// How many shards each worker has sent.
    served: BTreeMap<usize, usize>,
    failures: Vec<Failure>,
}

fn at(round: u64) -> Position {
    Position { round, step: round, ..Position::default() }
}

impl Job {
    /// The evicted share a machine, and have missed all the `rounds`.
    fn new(members: usize, evicted: usize, rounds: u64) -> Self {
        Self::placed(members, evicted, rounds, |rank| (rank.min(members), 0))
    }

    /// `place` gives each worker's machine and rack.
    fn placed(
        members: usize,
        evicted: usize,
        rounds: u64,
        place: impl Fn(usize) -> (usize, usize),
    ) -> Self {
        let mut view = View { start: at(rounds), ..ring(members + evicted) };
        for (rank, member) in view.members.iter_mut().enumerate() {
            let (machine, rack) = place(rank);
            member.worker.address.set_ip(Ipv4Addr::from(machine as u32).into());
            member.worker.rack = format!("r{rack}");
        }
        let peers = Vec::from_iter(view.members.iter().map(|member| member.worker.clone()));
        view.absent.extend(view.members.drain(members..).map(|member| Absentee {
            worker: member.worker,
            version: member.version,
            gone: member.gone,
            ended: at(0),
            reason: Reason::Silent,
            norm: 0.0,
        }));
        let view = Arc::new(view);
        let node = |peer| {
            let mut worker = Consensus::new(peer, TIMING, view.clone(), Duration::ZERO);
            let history = History::new(Sharding::new(RESULT_BYTES), Retention::new(1 << 30, None));
            let mut catch_up = CatchUp::new(&worker, false, history);
            catch_up.enter_view(&worker, &view);
            catch_up.base = Base::Own;
            if let Some(rank) = worker.rank() {
                (0..rounds).for_each(|round| commit(&mut catch_up.history, &view, rank, round));
                worker.caught_up(view.start);
            }
            (worker, catch_up)
        };
        let (nodes, now) = (peers.into_iter().map(node).collect(), Duration::ZERO);
        let (corrupt, unreachable, served, failures) = Default::default();
        Self { nodes, members, rounds, now, corrupt, unreachable, served, failures }
    }

    /// Returns whether all the evicted caught up.
    fn run(&mut self) -> bool {
        while self.now < Duration::from_secs(60) && self.failures.is_empty() {
            self.now += Duration::from_millis(10);
            (self.members..self.nodes.len()).for_each(|index| self.step(index));
            if self.nodes.iter().all(|(worker, _)| worker.position().round == self.rounds) {
                return true;
            }
        }
        false
    }

    fn served_by_members(&self) -> usize {
        self.served.range(..self.members).map(|(_, shards)| shards).sum()
    }

    fn step(&mut self, index: usize) {
        let (worker, catch_up) = &mut self.nodes[index];
        catch_up.caller_is_here(self.now);
        if let Some(shards) = catch_up.next_missed() {
            assert!(shards.iter().all(|shard| shard.round == worker.position().round));
            worker.caught_up(at(worker.position().round + 1));
            catch_up.replayed(worker, false);
        }
        catch_up.tick(worker, &Healthy, self.now);
        let me = worker.me().clone();
        while let Some(action) = self.nodes[index].1.poll() {
            match action {
                Action::Call { id, to, query } => {
                    let reply = self.answer(&me, &to, query);
                    let (worker, catch_up) = &mut self.nodes[index];
                    catch_up.reply(worker, id, reply, self.now);
                }
                Action::Fail(failure) => self.failures.push(failure),
                Action::LookUp | Action::Warn(_) => {}
            }
        }
    }

    fn answer(&mut self, from: &Peer, to: &Peer, query: Query) -> Result<Reply<Sized>, CallError> {
        let callee = self.nodes.iter().position(|(worker, _)| worker.me() == to).unwrap();
        if self.unreachable == Some(callee) {
            return Err(CallError::Silent);
        }
        let (worker, catch_up) = &mut self.nodes[callee];
        let reply = catch_up.answer(worker, from, query, self.now);
        if reply.shard_count() > 0 {
            *self.served.entry(callee).or_default() += reply.shard_count();
        }
        Ok(reply.map(|shard| (!self.corrupt.contains(&callee)).then_some(shard)))
    }
}

#[test]
fn a_corrupt_shard_is_fetched_again_from_another_holder() {
    let mut job = Job { corrupt: vec![0, 1], ..Job::new(5, 1, 20) };
    assert!(job.run());
    assert!(job.served.contains_key(&0) && job.served.contains_key(&1));
}

#[test]
fn a_round_whose_every_copy_is_corrupt_is_never_replayed() {
    let mut job = Job { corrupt: vec![0, 1, 2], ..Job::new(3, 1, 20) };
    assert!(!job.run());
    assert_eq!(job.failures, [Failure::TooFarBehind { step: 0, why: Unreplayable::Corrupt }]);
}

#[test]
fn a_newcomer_that_cannot_reach_its_namesake_fails_once_the_ring_goes_on_with_it() {
    let mut job = Job { unreachable: Some(2), ..Job::new(3, 1, 0) };
    let (bearer, view) = (job.nodes[2].0.me().clone(), job.nodes[2].0.view().clone());
    let me = Peer { incarnation: Incarnation(99), ..bearer.clone() };
    let newcomer = Consensus::new(me, TIMING, view, job.now);
    let history = History::new(Sharding::new(RESULT_BYTES), Retention::new(1 << 30, None));
    let catch_up = CatchUp::new(&newcomer, true, history);
    job.nodes[3] = (newcomer, catch_up);
    let mut failures_by = |rounds: std::ops::Range<u64>| {
        for round in rounds {
            for (member, _) in &mut job.nodes[..3] {
                let view = Arc::new(View { start: at(round), ..View::clone(member.view()) });
                *member = Consensus::new(member.me().clone(), TIMING, view, job.now);
            }
            for _ in 0..200 {
                job.now += Duration::from_millis(10);
                job.step(3);
            }
        }
        job.failures.pop()
    };
    // A member that has just been cut off may still be in two rounds.
    assert_eq!(failures_by(0..3), None);
    assert_eq!(failures_by(3..8), Some(Failure::NameTaken(bearer)));
}

#[test]
fn workers_of_one_machine_fetch_each_round_over_its_link_about_once() {
    let (rounds, shards) = (40, Sharding::new(RESULT_BYTES).count);
    let mut job = Job::new(8, 4, rounds as u64);
    assert!(job.run());
    assert!(job.served_by_members() < rounds * shards * 5 / 4, "{:?}", job.served);
}

#[test]
fn a_rack_fetches_each_round_over_its_uplink_about_once_and_each_link_in_it_sends_as_much() {
    let (rounds, shards) = (40, Sharding::new(RESULT_BYTES).count);
    let mut job = Job::placed(32, 16, rounds as u64, |rank| (rank, rank / 16));
    assert!(job.run());
    let most = job.served.values().copied().fold(job.served_by_members(), usize::max);
    assert!(most < rounds * shards * 5 / 4, "{:?}", job.served);
}

#[test]
fn a_request_for_admission_waits_for_the_next_commit_unless_that_is_overdue() {
    let seconds = Duration::from_secs_f32;
    for (next_round, proposed_at) in [(5, 6.0), (4, 9.0)] {
        let Job { mut nodes, .. } = Job::new(2, 1, 10);
        let applicant = nodes[2].0.me().clone();
        let (worker, catch_up) = &mut nodes[0];
        let mut tick = |catch_up: &mut CatchUp<_>, round, now| {
            worker.caught_up(at(round));
            catch_up.tick(worker, &Healthy, seconds(now));
            worker.view().ring
        };
        let ring = (0..5).map(|round| tick(catch_up, round, round as f32 + 1.0)).last().unwrap();
        catch_up.followers.hold(Candidate::new(applicant, Vec::new()), ring);
        tick(catch_up, 4, proposed_at - 0.1);
        assert!(catch_up.has_applicants());
        tick(catch_up, next_round, proposed_at);
        assert!(!catch_up.has_applicants());
    }
}

#[test]
fn a_ring_that_stalls_is_asked_at_once_though_a_ping_is_unanswered() {
    let (view, mut admission, mut outbox) = (ring(3), Admission::new(), Outbox::default());
    let [far, near] = [0, 1].map(|rank| view.members[rank].worker.clone());
    let candidate = || Some(Candidate::new(near.clone(), Vec::new()));
    admission.unreachable.insert(far.incarnation);
    admission.apply(&view, Some(&near), &mut outbox);
    admission.advance(&view, None, candidate, &mut outbox);
    let last = outbox.actions.pop_back();
    assert!(matches!(last, Some(Action::Call { query: Query::Admit { .. }, .. })));
}

#[test]
fn a_ring_that_steps_as_fast_as_a_worker_replays_admits_it_however_short_its_steps() {
    for rounds_a_poll in [1, 20] {
        let mut gap = Gap::default();
        let is_admitted = (0..100).any(|poll| {
            let (round, behind) = (poll * rounds_a_poll, 5 * rounds_a_poll);
            gap.observe(round..round + behind, Duration::from_millis(100 * poll));
            gap.is_narrow(round, behind, Sharding::new(RESULT_BYTES))
        });
        assert!(is_admitted, "{rounds_a_poll}");
    }
}

#[test]
fn nobody_waits_for_a_leaver_of_its_machine_to_fetch_a_round() {
    let mut job = Job::new(4, 2, 3);
    let leaver = &mut job.nodes[5].0;
    leaver.leave(Duration::ZERO);
    leaver.tick(Duration::ZERO);
    assert!(leaver.has_stepped_out());
    job.run();
    assert_eq!([4, 5].map(|index| job.nodes[index].0.position().round), [3, 0]);
}

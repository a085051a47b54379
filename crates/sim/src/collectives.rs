//! The collectives' state machine, under a network that loses, repeats and reorders messages.
//!
//! Views and steps are given, as the rest of the protocol would give them. Members die, freeze, are
//! evicted and return, and learn of each view in their own time. Every answer to a key must be the
//! same, and once the faults stop every live caller must get its own.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use ringsum_protocol::collective::{Answer, Collectives, Key, Limits, Message, Progress};
use ringsum_protocol::{Incarnation, Member, Peer, Position, Quorum, RingId, View};

use crate::rng::Rng;

const ROUNDS: u64 = 3;
const CALLS_A_ROUND: u64 = 2;
const TICK: Duration = Duration::from_millis(20);
/// No caller that must be waited for hangs here, so a wait that only this ends is a failure.
const NEVER: Duration = Duration::from_secs(1 << 30);

struct Process {
    peer: Peer,
    machine: Collectives,
    views_seen: usize,
    next: Key,
    has_called: bool,
    is_dead: bool,
    /// Its caller, which missed the last step, does nothing until the other members have finished.
    is_stalled: bool,
    frozen_until: Duration,
}

impl Process {
    fn progress(&self) -> Progress {
        match self.next.index {
            CALLS_A_ROUND => Progress::Awaiting(self.next.round),
            _ => Progress::Before(self.next.round),
        }
    }
}

struct World {
    rng: Rng,
    now: Duration,
    processes: Vec<Process>,
    views: Vec<Arc<View>>,
    /// Who counted in each committed round, and how many views there had been.
    steps: Vec<(Vec<usize>, usize)>,
    network: Vec<(usize, usize, Message)>,
    answers: HashMap<Key, Answer>,
    forgotten: usize,
    has_had_fault: bool,
    keeps_little: bool,
}

fn view(number: usize, round: usize, members: impl Iterator<Item = Peer>) -> Arc<View> {
    let member = |worker| Member { worker, version: Default::default(), slow: false };
    Arc::new(View {
        run: 0,
        ring: RingId { number: number as u32, nonce: 0 },
        quorum: Quorum { workers: 1, min_workers: 1 },
        start: Position { round: round as u64, ..Position::default() },
        members: members.map(member).collect(),
        absent: Vec::new(),
        write_offs: Vec::new(),
        restored: false,
    })
}

impl World {
    fn new(seed: u64) -> Self {
        let mut rng = Rng::new(seed);
        let workers = if rng.percent(3) { 20 } else { rng.within(1..=5) };
        let peer = |index: usize| Peer {
            name: format!("w{index}"),
            rack: String::new(),
            address: ([127, 0, 0, 1], 0).into(),
            incarnation: Incarnation(index as u64),
        };
        let first = view(0, 0, (0..workers).map(peer));
        let keeps_little = rng.percent(30);
        let kept_bytes = if keeps_little { 1000 } else { 1 << 20 };
        let limits = Limits { caller_timeout: NEVER, kept_bytes };
        let process = |peer: Peer| Process {
            machine: Collectives::new(peer.clone(), first.clone(), limits),
            peer,
            views_seen: 1,
            next: Key { round: 0, index: 0 },
            has_called: false,
            is_dead: false,
            is_stalled: false,
            frozen_until: Duration::ZERO,
        };
        Self {
            rng,
            now: Duration::ZERO,
            processes: (0..workers).map(peer).map(process).collect(),
            views: vec![first],
            steps: Vec::new(),
            network: Vec::new(),
            answers: HashMap::new(),
            forgotten: 0,
            has_had_fault: false,
            keeps_little,
        }
    }

    fn members(&self) -> Vec<usize> {
        let members = self.views.last().into_iter().flat_map(|view| &view.members);
        members.map(|member| member.worker.incarnation.0 as usize).collect()
    }

    fn is_running(&self, index: usize) -> bool {
        !self.processes[index].is_dead && self.now >= self.processes[index].frozen_until
    }

    /// One member of the last view lives on, and stays in the next.
    fn fault(&mut self) {
        self.has_had_fault = true;
        let alive = |&index: &usize| !self.processes[index].is_dead;
        let members = Vec::from_iter(self.members().into_iter().filter(alive));
        let (survivor, victim) =
            (self.rng.pick(&members), self.rng.within(0..=self.processes.len() - 1));
        match self.rng.within(0..=3) {
            0 if Some(victim) != survivor => self.processes[victim].is_dead = true,
            1 => self.processes[victim].frozen_until = self.now + self.rng.up_to(100 * TICK),
            _ => {
                // An evicted worker asks to be let in, and so knows that it is out.
                let may_stay = |index: usize| {
                    members.contains(&index) || self.processes[index].views_seen == self.views.len()
                };
                let stays = |&index: &usize| {
                    Some(index) == survivor || (may_stay(index) && self.rng.percent(70))
                };
                let next = Vec::from_iter((0..self.processes.len()).filter(stays));
                let peers = next.into_iter().map(|index| self.processes[index].peer.clone());
                self.views.push(view(self.views.len(), self.steps.len(), peers));
            }
        }
    }

    /// A round commits once all live members know the view, and some have handed in a gradient.
    fn commit(&mut self) {
        let round = self.steps.len() as u64;
        let members = self.members().into_iter().filter(|&index| !self.processes[index].is_dead);
        let members = Vec::from_iter(members);
        let (ready, late): (Vec<usize>, Vec<usize>) = members
            .iter()
            .partition(|&&index| self.processes[index].progress() == Progress::Awaiting(round));
        let skips = !late.is_empty() && !ready.is_empty() && self.rng.percent(2);
        let in_view = members.iter().all(|&i| self.processes[i].views_seen == self.views.len());
        if round < ROUNDS && in_view && (late.is_empty() || skips) {
            self.has_had_fault |= skips;
            self.steps.push((ready, self.views.len()));
        }
    }

    fn run_process(&mut self, index: usize) {
        let (now, process) = (self.now, &mut self.processes[index]);
        if process.views_seen < self.views.len() && self.rng.percent(30) {
            let skip_ahead = self.rng.percent(10);
            process.views_seen = if skip_ahead { self.views.len() } else { process.views_seen + 1 };
            process.machine.enter(self.views[process.views_seen - 1].clone());
        }
        let key = process.next;
        if key.index == CALLS_A_ROUND {
            // A worker learns of a view before it is given that view's steps.
            if let Some((counted, views)) = self.steps.get(key.round as usize)
                && process.views_seen >= *views
            {
                process.machine.note_delivered(key.round, Some(counted.contains(&index)));
                process.next = Key { round: key.round + 1, index: 0 };
                process.is_stalled = !counted.contains(&index) && self.rng.percent(30);
            }
        } else if key.round < ROUNDS
            && !process.has_called
            && !process.is_stalled
            && self.rng.percent(50)
        {
            process.machine.contribute(key, vec![index as u8, key.index as u8], now);
            process.has_called = true;
        } else if process.has_called {
            match process.machine.answer(key).cloned() {
                None => {}
                Some(answer) => {
                    (process.next.index, process.has_called) = (key.index + 1, false);
                    self.check(key, answer);
                }
            }
        }
        for key in self.processes[index].machine.to_query() {
            if let Some(member) = self.rng.pick(&self.members()).filter(|&m| self.is_running(m))
                && let Some(answer) = self.processes[member].machine.query(key, now)
            {
                self.processes[index].machine.learn(key, answer);
            }
        }
        let process = &mut self.processes[index];
        for (to, message) in process.machine.poll(process.progress(), now) {
            self.network.push((index, to.incarnation.0 as usize, message));
        }
    }

    fn check(&mut self, key: Key, answer: Answer) {
        let Answer::Gathered(all) = &answer else {
            assert!(self.has_had_fault || self.keeps_little, "{key:?} was forgotten for no reason");
            self.forgotten += 1;
            return;
        };
        let mut workers = Vec::from_iter(all.iter().map(|one| one.bytes[0]));
        workers.sort_unstable();
        workers.dedup();
        assert_eq!(workers.len(), all.len(), "a contribution to {key:?} counts twice");
        assert!(all.iter().all(|one| u64::from(one.bytes[1]) == key.index));
        assert!(self.has_had_fault || all.len() == self.processes.len(), "{key:?} lacks someone");
        assert_eq!(&answer, self.answers.entry(key).or_insert_with(|| answer.clone()), "{key:?}");
    }

    fn deliver(&mut self) {
        for (from, to, message) in std::mem::take(&mut self.network) {
            if self.processes[to].is_dead {
                let stored = &self.views[self.views.len() - 1];
                self.processes[from].machine.note_dead(Incarnation(to as u64), stored);
            } else if !self.is_running(to) || self.rng.percent(40) {
                self.network.push((from, to, message));
            } else if !self.rng.percent(5) {
                if self.rng.percent(5) {
                    self.network.push((from, to, message.clone()));
                }
                self.processes[to].machine.receive(Incarnation(from as u64), message, self.now);
            }
        }
    }

    fn run(&mut self) {
        let (faulty_ticks, fault_percent) = (self.rng.within(0..=300), self.rng.within(0..=12));
        for tick in 0..20_000 {
            if self.processes.iter().all(|p| p.is_dead || p.next.round == ROUNDS) {
                return;
            }
            self.now += TICK;
            if tick < faulty_ticks && self.rng.percent(fault_percent) {
                self.fault();
            }
            self.commit();
            let mut members = self.members().into_iter().map(|index| &self.processes[index]);
            if members.all(|p| p.is_dead || p.is_stalled || p.next.round == ROUNDS) {
                self.processes.iter_mut().for_each(|process| process.is_stalled = false);
            }
            for index in 0..self.processes.len() {
                if self.is_running(index) {
                    self.run_process(index);
                }
            }
            self.deliver();
        }
        panic!("a caller still waits");
    }
}

#[test]
fn every_caller_of_a_collective_gets_the_same_answer_in_the_end() {
    let schedules = std::env::var("SCHEDULES").map_or(5000, |n| n.parse().expect("a number"));
    let (mut answered, mut forgotten) = (0, 0);
    for seed in 0..schedules {
        let mut world = World::new(seed);
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| world.run()));
        assert!(outcome.is_ok(), "seed {seed}");
        answered += world.answers.len();
        forgotten += world.forgotten;
    }
    println!("{answered} collectives were answered, and {forgotten} calls found theirs forgotten");
    assert!(forgotten > 0 && answered > 5 * schedules as usize);
}

//! The collectives' state machine, under a network that loses, repeats and reorders messages.
//!
//! Views and steps are given, as the rest of the protocol would give them. Members die, freeze, are
//! evicted and return, and learn of each view in their own time. Every answer to a key must be the
//! same, and once the faults stop every live caller must get its own. A call that waits for those
//! that are behind may lack only a worker that is gone, and no other call may wait for them.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use ringsum_protocol::collective::{Answer, Collectives, Key, Limits, Message, Progress, Wait};
use ringsum_protocol::{
    Absentee, Incarnation, Member, Peer, Position, Quorum, Reason, RingId, View,
};

use crate::rng::Rng;

const ROUNDS: u64 = 3;
const CALLS_A_ROUND: u64 = 2;
const TICK: Duration = Duration::from_millis(20);
/// No caller that must be waited for hangs here, so a wait that only this ends is a failure.
const NEVER: Duration = Duration::from_secs(1 << 30);
const HEARTBEAT_TIMEOUT: Duration = TICK.saturating_mul(30);

struct Process {
    peer: Peer,
    machine: Collectives,
    views_seen: usize,
    next: Key,
    has_called: bool,
    is_dead: bool,
    /// Its caller, which missed the last step, does nothing until the other members have finished
    /// or are right to wait for it.
    is_stalled: bool,
    needs_copy: bool,
    /// It contributes to no call of this round or an earlier one.
    copied_at: Option<u64>,
    /// Since when each evicted worker has left this one's calls unanswered.
    unanswered: HashMap<usize, Duration>,
    /// When it had last left a root's calls unanswered for `HEARTBEAT_TIMEOUT`.
    silent_at: Option<Duration>,
    /// The calls that it was told were forgotten. A real caller would have raised, and be gone.
    refused: HashSet<Key>,
    frozen_until: Duration,
}

impl Process {
    fn progress(&self) -> Progress {
        match self.next.index {
            _ if self.needs_copy => Progress::Away,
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
    /// Each call's kind, and when it was first made.
    calls: HashMap<Key, (Wait, Duration)>,
    /// Answers that hold the contribution of a worker that was not in the ring.
    waited_for_evicted: usize,
    forgotten: usize,
    has_had_fault: bool,
    keeps_little: bool,
}

fn peer(index: usize) -> Peer {
    Peer {
        name: format!("w{index}"),
        rack: String::new(),
        address: ([127, 0, 0, 1], 0).into(),
        incarnation: Incarnation(index as u64),
    }
}

fn view(number: usize, round: usize, members: Vec<Peer>, absent: Vec<Peer>) -> Arc<View> {
    let (version, ended) = Default::default();
    let member = |worker| Member { worker, version, slow: false };
    let absentee = |worker| Absentee { worker, version, ended, reason: Reason::Silent, norm: 0.0 };
    Arc::new(View {
        launch: Default::default(),
        is_lockstep: false,
        must_resume: false,
        run: 0,
        ring: RingId { number: number as u32, nonce: 0 },
        quorum: Quorum { workers: 1, min_workers: 1 },
        start: Position { round: round as u64, ..Position::default() },
        members: members.into_iter().map(member).collect(),
        absent: absent.into_iter().map(absentee).collect(),
        write_offs: Vec::new(),
        restored: false,
        split: ringsum_protocol::Split::No,
        is_put_back: false,
    })
}

impl World {
    fn new(seed: u64) -> Self {
        let mut rng = Rng::new(seed);
        let workers = if rng.percent(3) { 20 } else { rng.within(1..=5) };
        let first = view(0, 0, (0..workers).map(peer).collect(), Vec::new());
        let keeps_little = rng.percent(30);
        let kept_bytes = if keeps_little { 1000 } else { 1 << 20 };
        let limits = Limits {
            step_timeout: NEVER,
            heartbeat_timeout: HEARTBEAT_TIMEOUT,
            kept_bytes,
            round_bytes: kept_bytes,
        };
        let process = |peer: Peer| Process {
            machine: Collectives::new(peer.clone(), first.clone(), limits),
            peer,
            views_seen: 1,
            next: Key { round: 0, index: 0 },
            has_called: false,
            is_dead: false,
            is_stalled: false,
            needs_copy: false,
            copied_at: None,
            unanswered: HashMap::new(),
            silent_at: None,
            refused: HashSet::new(),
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
            calls: HashMap::new(),
            waited_for_evicted: 0,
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
        match self.rng.within(0..=5) {
            0 if Some(victim) != survivor => self.processes[victim].is_dead = true,
            1 => self.processes[victim].frozen_until = self.now + self.rng.up_to(100 * TICK),
            2 if !members.contains(&victim) => self.processes[victim].needs_copy = true,
            3 => self.replace_ring_around(victim),
            _ => {
                // An evicted worker asks to be let in, and so knows that it is out.
                let may_stay = |index: usize| {
                    members.contains(&index) || self.processes[index].views_seen == self.views.len()
                };
                let stays = |&index: &usize| {
                    Some(index) == survivor || (may_stay(index) && self.rng.percent(70))
                };
                let next = Vec::from_iter((0..self.processes.len()).filter(stays));
                let peers = self.processes.iter().map(|process| process.peer.clone());
                let (members, absent) =
                    peers.partition(|peer| next.contains(&(peer.incarnation.0 as usize)));
                self.views.push(view(self.views.len(), self.steps.len(), members, absent));
            }
        }
    }

    /// However few that leaves, the ring is given a view without them.
    fn evict_the_dead(&mut self) {
        let members = self.members();
        let stays = |index: usize| members.contains(&index) && !self.processes[index].is_dead;
        let peers = self.processes.iter().map(|process| process.peer.clone());
        let (living, absent): (Vec<_>, _) = peers.partition(|it| stays(it.incarnation.0 as usize));
        if (1..members.len()).contains(&living.len()) && self.rng.percent(10) {
            self.views.push(view(self.views.len(), self.steps.len(), living, absent));
        }
    }

    /// If `stale` has yet to learn of a ring with a new member, all that it knows of die.
    fn replace_ring_around(&mut self, stale: usize) {
        let known = self.views[self.processes[stale].views_seen - 1].clone();
        let is_known = |index: usize| known.rank_of(Incarnation(index as u64)).is_some();
        if self.members().into_iter().any(|i| !is_known(i) && !self.processes[i].is_dead) {
            for index in (0..self.processes.len()).filter(|&i| i != stale && is_known(i)) {
                self.processes[index].is_dead = true;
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

    /// A copy needs a member's caller to be waiting for a step, and not in a collective.
    fn copy_model(&mut self, index: usize) {
        let round = self.steps.len() as u64;
        let members = self.members().into_iter().map(|member| &self.processes[member]);
        let donors = Vec::from_iter(members.filter(|p| !p.is_dead && !p.needs_copy));
        let is_at_rest = |donor: &&Process| donor.progress() == Progress::Awaiting(round);
        if donors.iter().any(is_at_rest) || donors.is_empty() || round == ROUNDS {
            let process = &mut self.processes[index];
            process.machine.note_copied(round);
            process.next = Key { round, index: CALLS_A_ROUND };
            (process.needs_copy, process.has_called) = (false, false);
            process.copied_at = Some(round);
        }
    }

    fn call_absentees(&mut self, index: usize) {
        let now = self.now;
        let absentees = self.processes[index].machine.absentees().map(|peer| peer.incarnation);
        for peer in Vec::from_iter(absentees) {
            let other = peer.0 as usize;
            let keys = self.processes[index].machine.awaited_of(peer);
            let is_answered = self.is_running(other) && !self.rng.percent(20);
            let absentee = &self.processes[other];
            let (report, is_dead) =
                (absentee.machine.report(&keys, absentee.progress()), absentee.is_dead);
            let root = &mut self.processes[index];
            if is_answered {
                root.unanswered.remove(&other);
                root.machine.hear_report(peer, report);
                continue;
            }
            root.machine.miss_report(peer, now..now, is_dead);
            if now >= *root.unanswered.entry(other).or_insert(now) + HEARTBEAT_TIMEOUT {
                self.processes[other].silent_at = Some(now);
            }
        }
    }

    fn run_process(&mut self, index: usize) {
        self.call_absentees(index);
        if self.processes[index].needs_copy && self.rng.percent(10) {
            self.copy_model(index);
        }
        let (now, process) = (self.now, &mut self.processes[index]);
        if process.views_seen < self.views.len() && self.rng.percent(30) {
            let skip_ahead = self.rng.percent(10);
            process.views_seen = if skip_ahead { self.views.len() } else { process.views_seen + 1 };
            process.machine.enter(self.views[process.views_seen - 1].clone());
        }
        let key = process.next;
        if process.needs_copy {
            // Its caller waits for that.
        } else if key.index == CALLS_A_ROUND {
            // A worker learns of a view before it is given that view's steps.
            if let Some((counted, views)) = self.steps.get(key.round as usize)
                && process.views_seen >= *views
            {
                process.machine.note_delivered(
                    key.round,
                    [&[], &[]],
                    Some(counted.contains(&index)),
                );
                process.next = Key { round: key.round + 1, index: 0 };
                process.is_stalled = !counted.contains(&index) && self.rng.percent(30);
            }
        } else if key.round < ROUNDS
            && !process.has_called
            && !process.is_stalled
            && self.rng.percent(50)
        {
            let wait = Wait::new(self.rng.percent(50), NEVER);
            let (wait, _) = *self.calls.entry(key).or_insert((wait, now));
            process.machine.contribute(key, vec![index as u8, key.index as u8], wait, now);
            process.has_called = true;
        } else if process.has_called {
            match process.machine.answer(key).cloned() {
                None => {}
                Some(answer) => {
                    (process.next.index, process.has_called) = (key.index + 1, false);
                    process.refused.extend((answer == Answer::Forgotten).then_some(key));
                    self.check(key, answer);
                }
            }
        }
        for (key, wait) in self.processes[index].machine.to_query() {
            if let Some(member) = self.rng.pick(&self.members()).filter(|&m| self.is_running(m))
                && let Some(answer) = self.processes[member].machine.query(key, wait, now)
            {
                let later = self.processes[member].machine.answers_after(key);
                self.processes[index].machine.learn(key, answer);
                self.processes[index].machine.learn_ahead(later);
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
        let names = HashSet::<&String>::from_iter(all.iter().map(|one| &one.worker));
        assert_eq!(names.len(), all.len(), "a contribution to {key:?} counts twice");
        let given = Vec::from_iter(all.iter().flat_map(|one| &one.bytes));
        assert!(given.iter().all(|bytes| u64::from(bytes[1]) == key.index));
        let gave = |index: usize| given.iter().any(|bytes| usize::from(bytes[0]) == index);
        let (wait, first_made) = self.calls[&key];
        for (index, process) in self.processes.iter().enumerate().filter(|&(i, _)| !gave(i)) {
            let is_gone = process.is_dead
                || process.needs_copy
                || process.refused.contains(&key)
                || process.copied_at >= Some(key.round)
                || process.silent_at >= Some(first_made);
            let may_lack = is_gone || (self.has_had_fault && !wait.for_behind);
            assert!(may_lack, "{key:?} went on without w{index}, in {answer:?}");
        }
        if !self.answers.contains_key(&key) {
            let members = self.members();
            let mut evicted = (0..self.processes.len()).filter(|index| !members.contains(index));
            self.waited_for_evicted += usize::from(evicted.any(gave));
        }
        assert_eq!(&answer, self.answers.entry(key).or_insert_with(|| answer.clone()), "{key:?}");
    }

    fn deliver(&mut self) {
        for (from, to, message) in std::mem::take(&mut self.network) {
            if self.processes[to].is_dead {
                // It is lost. See `evict_the_dead`.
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
            self.evict_the_dead();
            self.commit();
            let mut members = self.members().into_iter().map(|index| &self.processes[index]);
            let is_held_up = |p: &Process| p.has_called && self.calls[&p.next].0.for_behind;
            if members.all(|p| {
                p.is_dead || p.is_stalled || p.needs_copy || p.next.round == ROUNDS || is_held_up(p)
            }) {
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
    let (mut answered, mut forgotten, mut waited) = (0, 0, 0);
    for seed in 0..schedules {
        let mut world = World::new(seed);
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| world.run()));
        assert!(outcome.is_ok(), "seed {seed}");
        answered += world.answers.len();
        forgotten += world.forgotten;
        waited += world.waited_for_evicted;
    }
    println!("{answered} collectives were answered, and {forgotten} calls found theirs forgotten");
    println!("{waited} waited for a worker that was evicted");
    assert!(waited > schedules as usize / 10);
    assert!(forgotten > 0 && answered > 5 * schedules as usize);
}

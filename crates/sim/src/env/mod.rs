//! Everything outside the workers' processes: hosts, links, the store, time and the checker.

mod store_calls;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ringsum_protocol::encoding::encode;
use ringsum_protocol::{Fault, Holdings, Incarnation, LinkSample, Pool, RingId, View};

use crate::agenda::{Agenda, Event, Input};
use crate::checker::Checker;
use crate::harm::Harm;
use crate::network::{Fate, Network};
use crate::packet::Packet;
use crate::residual::ResidualFile;
use crate::rng::Rng;
use crate::scenario::{
    FIRST_FLEET_SEED, FIRST_LOCKSTEP_SEED, FIRST_ROUGH_SEED, FIRST_SICK_SEED, FIRST_WIDE_SEED,
    Scenario,
};
use crate::script::Script;
use crate::stats::{Spent, Stats};
use crate::store::Store;
use crate::tokens::Name;
use crate::toy::Messages;
use crate::trace::Trace;

/// An incarnation reads as its host and its life: 7002 is the second process on host 7.
const LIVES: u64 = 1_000;
const LONGEST_LAG: Duration = Duration::from_millis(1_500);

pub fn host_of(incarnation: Incarnation) -> usize {
    (incarnation.0 / LIVES) as usize
}

pub struct Host {
    pub name: Name,
    lives: u64,
    pub running: Option<Incarnation>,
    /// How far its latest process has come.
    pub round: u64,
    /// That process keeps a model in step with the job, and could give a copy.
    pub has_model: bool,
    pub paused: Range<Duration>,
    /// The longest that its process waits for a core.
    pub crawl: Option<Duration>,
    pub file: ResidualFile,
    /// What a backup of the file would hold.
    pub old_file: ResidualFile,
    /// What the next process finds in its copy of the file, if it is to begin with one.
    pub copy: Option<Holdings>,
    /// No supervisor restarts its worker.
    pub retired: bool,
    pub corrupts_history: bool,
    /// Since a script began to count.
    pub spent: Option<Spent>,
}

/// Points in the protocol that a fault may lie in wait for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Moment {
    Ready,
    Commit,
    Swap,
    Ring,
}

pub struct Env {
    pub scenario: Scenario,
    pub rng: Rng,
    pub agenda: Agenda,
    pub network: Network,
    pub store: Store,
    pub hosts: Vec<Host>,
    pub checker: Checker,
    pub stats: Stats,
    pub trace: Trace,
    pub ambush: Option<(Moment, Event)>,
    /// How often [`Moment::Ready`] has been reached.
    pub votes: u64,
    /// Who has yet to learn that its connection to whom has lost a message.
    pub breaking: BTreeSet<(Incarnation, Incarnation)>,
    /// The hosts whose cards damage large packets.
    pub damaged: BTreeSet<usize>,
    /// The hosts that keep their links, but can open no connection for a collective.
    pub cannot_dial: BTreeSet<usize>,
    /// Those that computed other bits in each ring.
    pub divergers: BTreeMap<RingId, BTreeSet<Incarnation>>,
    /// The last round in which any of them did.
    pub diverged_in: BTreeMap<RingId, u64>,
    /// When all work that is late will have ended, and all that is stuck been given up.
    pub busy_until: Duration,
    pub store_calls_hang_until: Duration,
    /// When a caller was first given the latest round.
    pub last_round_seen: Duration,
    /// The rounds before which the script loads a checkpoint.
    pub loads: BTreeSet<u64>,
    /// How many collectives the script makes before each round, as the first to come there drew.
    pub calls: BTreeMap<u64, usize>,
    /// The round before which it ends, and the host that then saves the result for so long.
    pub ending: Option<(u64, usize, Duration)>,
    /// The operator has said of a living worker that it is dead.
    pub has_false_word: bool,
    gradients: u64,
    pub messages: Messages,
    pub pool: Arc<Pool>,
}

impl Env {
    pub fn new(seed: u64, script: Option<&Script>, trace: Trace) -> Self {
        let mut rng = Rng::new(seed);
        let scenario = match script {
            Some(script) => Scenario::draw_for(script, &mut rng),
            None if seed >= FIRST_FLEET_SEED => Scenario::draw_fleet(&mut rng),
            None if seed >= FIRST_SICK_SEED => Scenario::draw_sick(&mut rng),
            None if seed >= FIRST_LOCKSTEP_SEED => Scenario::draw_lockstep(&mut rng),
            None if seed >= FIRST_ROUGH_SEED => Scenario::draw_rough(&mut rng),
            None if seed >= FIRST_WIDE_SEED => Scenario::draw_wide(&mut rng),
            None => Scenario::draw(&mut rng),
        };
        let mut checker = Checker::default();
        checker.has_owed_sums = scenario.has_owed_sums();
        Self {
            network: Network::new(scenario.latency, scenario.timing.heartbeat_timeout),
            store: Store::default(),
            scenario,
            rng,
            agenda: Agenda::default(),
            hosts: Vec::new(),
            checker,
            stats: Stats { schedules: 1, ..Stats::default() },
            trace,
            ambush: None,
            votes: 0,
            has_false_word: false,
            breaking: BTreeSet::new(),
            damaged: BTreeSet::new(),
            cannot_dial: BTreeSet::new(),
            divergers: BTreeMap::new(),
            diverged_in: BTreeMap::new(),
            busy_until: Duration::ZERO,
            store_calls_hang_until: Duration::ZERO,
            last_round_seen: Duration::ZERO,
            loads: BTreeSet::new(),
            calls: BTreeMap::new(),
            ending: None,
            gradients: 0,
            messages: Messages::default(),
            pool: Arc::new(Pool::new(1 << 20)),
        }
    }

    pub fn now(&self) -> Duration {
        self.agenda.now()
    }

    pub fn add_host(&mut self, name: Name) -> usize {
        self.hosts.push(Host {
            name,
            lives: 0,
            running: None,
            round: 0,
            has_model: false,
            paused: Range::default(),
            crawl: None,
            file: ResidualFile::default(),
            old_file: ResidualFile::default(),
            copy: None,
            retired: false,
            corrupts_history: false,
            spent: None,
        });
        self.hosts.len() - 1
    }

    pub fn new_incarnation(&mut self, host: usize) -> Incarnation {
        self.hosts[host].lives += 1;
        Incarnation(host as u64 * LIVES + self.hosts[host].lives)
    }

    pub fn new_gradient_id(&mut self) -> u64 {
        self.gradients += 1;
        self.gradients
    }

    /// How long this host's trainer takes over half of a gradient.
    pub fn time_to_compute(&mut self, host: usize) -> Duration {
        let longest = self.scenario.compute / 2;
        let slow = &self.scenario.sickness.trainers;
        match self.scenario.straggler {
            _ if slow.contains(&host) => longest - self.rng.up_to(longest / 8),
            None if !self.scenario.is_sick() => self.rng.up_to(longest),
            Some(straggler) if straggler == host => longest,
            _ => self.rng.up_to(longest / 8),
        }
    }

    /// One that gives up counts as dead, which excuses a store that cannot be restored. So where
    /// nothing else could excuse that, it never does.
    pub fn leavers_patience(&mut self) -> Duration {
        match self.scenario.harms.iter().all(Harm::is_gentle) {
            true => Duration::MAX / 2,
            false => self.rng.up_to(2 * self.scenario.timing.step_timeout),
        }
    }

    /// Whether a small mishap of this likelihood happens. None does unless the network is in a storm.
    pub fn has_mishap(&mut self, percent: usize) -> bool {
        self.now() < self.network.storm.until && self.rng.percent(percent)
    }

    /// How late some work is to end, if at all.
    pub fn lag(&mut self) -> Option<Duration> {
        let Scenario { late_percent, latency, .. } = self.scenario;
        (late_percent > 0 && self.rng.percent(late_percent)).then(|| {
            let longest = if self.rng.percent(5) { LONGEST_LAG } else { 4 * latency };
            self.rng.any_scale_up_to(longest)
        })
    }

    pub fn is_alive(&self, worker: Incarnation) -> bool {
        self.hosts[host_of(worker)].running == Some(worker)
    }

    /// Whether a call from a host to `peer` would be answered now.
    pub fn answers(&self, peer: Incarnation, host: usize) -> bool {
        self.is_alive(peer)
            && !self.hosts[host_of(peer)].paused.contains(&self.now())
            && self.network.connects(host, host_of(peer), self.now())
    }

    pub fn answering_members(&self, view: &View, host: usize) -> Vec<Incarnation> {
        let members = view.members.iter().map(|member| member.worker.incarnation);
        members.filter(|&peer| host_of(peer) != host && self.answers(peer, host)).collect()
    }

    /// Whether a dial from `us` to `peer` would be refused.
    pub fn is_gone(&self, peer: Incarnation, us: Incarnation) -> bool {
        match self.network.connects(host_of(us), host_of(peer), self.now()) {
            true => !self.is_alive(peer),
            false => self.scenario.refuses,
        }
    }

    /// Pings are not sent one by one. They arrive whenever their sender runs and has a path to us.
    pub fn sample_link(&self, peer: Incarnation, us: Incarnation) -> LinkSample {
        let (now, theirs) = (self.now(), host_of(peer));
        let is_heard = self.is_alive(peer)
            && !self.hosts[theirs].paused.contains(&now)
            && self.network.outage(theirs, host_of(us), now).is_none();
        let silent_for = match &self.hosts[theirs] {
            _ if is_heard => Duration::ZERO,
            // It ran just before this wait.
            Host { crawl: Some(_), paused, .. } if paused.contains(&now) => now - paused.start,
            _ => Duration::MAX,
        };
        LinkSample {
            peer,
            silent_for,
            worst_silent_for: silent_for,
            round_trip: Duration::ZERO,
            is_lossy: false,
            awaits_ack: false,
        }
    }

    pub fn send(&mut self, from: Incarnation, to: Incarnation, packet: Packet) {
        if let (Some(spent), Packet::Message(message)) =
            (&mut self.hosts[host_of(from)].spent, &packet)
            && !message.is_routine()
        {
            spent.messages += 1;
            spent.bytes += encode(message).len();
        }
        if self.scenario.refuses && !self.network.connects(host_of(from), host_of(to), self.now()) {
            let delay = self.rng.up_to(self.scenario.latency);
            return self.agenda.after(delay, Event::Process(from, Input::Suspect(to, Fault::Gone)));
        }
        if matches!(packet, Packet::Chunk(_)) && self.damaged.contains(&host_of(to)) {
            self.notice_break(to, from);
            return self.notice_break(from, to);
        }
        let is_chunk = matches!(packet, Packet::Chunk(_));
        let queueing = if is_chunk { self.queueing(from, to) } else { Duration::ZERO };
        let delivery = |packet| Event::Process(to, Input::Packet(from, packet));
        match self.network.carry(host_of(from), host_of(to), self.now(), &mut self.rng) {
            Fate::Arrives(at) => self.agenda.at(at + queueing, delivery(packet)),
            Fate::ArrivesTwice(first, second) => {
                self.agenda.at(first, delivery(packet.clone()));
                self.agenda.at(second, delivery(packet));
            }
            Fate::Lost => {
                self.notice_break(from, to);
                if self.rng.percent(50) {
                    self.notice_break(to, from);
                }
            }
        }
    }

    pub fn has_slow_link(&self, host: usize) -> bool {
        self.scenario.sickness.links.get(&host).is_some_and(|during| during.contains(&self.now()))
    }

    /// What a slow link adds to a chunk's way.
    pub fn queueing(&self, from: Incarnation, to: Incarnation) -> Duration {
        let is_slow = [from, to].into_iter().any(|end| self.has_slow_link(host_of(end)));
        Duration::from_millis(if is_slow { 700 } else { 0 })
    }

    fn notice_break(&mut self, end: Incarnation, other: Incarnation) {
        if self.breaking.insert((end, other)) {
            let delay = self.rng.up_to(self.scenario.timing.heartbeat_timeout);
            self.agenda.after(delay, Event::Process(end, Input::Suspect(other, Fault::Broken)));
        }
    }

    pub fn reached(&mut self, moment: Moment) {
        self.votes += u64::from(moment == Moment::Ready);
        if let Some((_, strike)) = self.ambush.take_if(|(awaited, _)| *awaited == moment) {
            let delay = self.rng.any_scale_up_to(self.scenario.latency * 4);
            self.agenda.after(delay, strike);
        }
    }
}

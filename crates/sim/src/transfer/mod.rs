//! Runs the production [`Transfer`] with states, links and callbacks up to and beyond the reference job's.
//!
//! At that size a transfer is thousands of messages over many steps, so the ring around it is only a
//! model: it commits once all members have handed in, and drops those that die or stay silent.

mod model;
mod ring;
mod scenario;
mod worker;

use std::collections::BTreeMap;
use std::time::Duration;

use ringsum_plan::distance;
use ringsum_protocol::transfer::{Chunks, Request, Response, TICK, Unreachable};
use ringsum_protocol::{Incarnation, Peer};

use self::model::Flaw;
use self::ring::Ring;
pub use self::scenario::{Fault, Scenario};
use self::worker::Worker;
use crate::checker::promise;
use crate::rng::Rng;
use crate::trace::Trace;

const LATENCY: Duration = Duration::from_micros(200);
/// After the last fault, the job must be whole again within this many of its longest waits.
const RECOVERY_ALLOWANCE: u32 = 12;

/// What a run took.
#[derive(Debug, Default, PartialEq)]
pub struct Figures {
    /// From the first view until every worker had returned from `join`.
    pub start: Duration,
    pub bytes_sent_at_start: u64,
    /// From the last fault until all workers were members again.
    pub recovery: Duration,
    pub most_bytes_held: u64,
    /// Into the rack that received most from other racks, once the job had started.
    pub busiest_uplink_bytes: u64,
    /// Likewise, from one hall to another.
    pub bytes_between_halls: u64,
    pub restarted_downloads: u64,
    pub corrupt_chunks: u64,
    pub outvoted: u64,
    pub restarted_jobs: u64,
}

/// A request on its way, or waiting for its response.
#[derive(Clone)]
struct Call {
    from: Peer,
    to: Peer,
    request: Request,
    ticket: u64,
}

enum Event {
    Tick,
    Strike(Fault),
    Start(usize),
    Commit(u64),
    /// The caller's thread is free again.
    Wake(Incarnation),
    Request(Call),
    Response(Call, Result<Response, Unreachable>),
}

struct World {
    scenario: Scenario,
    rng: Rng,
    trace: Trace,
    now: Duration,
    events: BTreeMap<(Duration, u64), Event>,
    events_added: u64,
    /// By host. `None` while its process is down.
    workers: Vec<Option<Worker>>,
    ring: Ring,
    /// When each host's link is next free, outward and inward.
    links: Vec<[Duration; 2]>,
    uplink_bytes: BTreeMap<String, u64>,
    figures: Figures,
}

/// Panics if a promise is broken.
pub fn simulate(seed: u64, trace: Trace) -> Figures {
    run(Scenario::draw(&mut Rng::new(seed)), seed, trace)
}

/// The same at the reference job's size and beyond, which takes far longer.
pub fn simulate_large(seed: u64, trace: Trace) -> Figures {
    run(Scenario::draw_large(&mut Rng::new(seed)), seed, trace)
}

/// The same, while a minority of the members hold other models.
pub fn simulate_flawed(seed: u64, trace: Trace) -> Figures {
    run(Scenario::draw_flawed(&mut Rng::new(seed)), seed, trace)
}

/// The same, with or without flaws, in two or three halls.
pub fn simulate_in_halls(seed: u64, trace: Trace) -> Figures {
    let mut rng = Rng::new(seed);
    let draw = rng.one_of([Scenario::draw, Scenario::draw_flawed]);
    run(Scenario { halls: rng.within(2..=3), ..draw(&mut rng) }, seed, trace)
}

pub fn run(scenario: Scenario, seed: u64, trace: Trace) -> Figures {
    let mut world = World {
        rng: Rng::new(!seed),
        trace,
        now: Duration::ZERO,
        events: BTreeMap::new(),
        events_added: 0,
        workers: (0..scenario.workers).map(|_| None).collect(),
        ring: Ring::default(),
        links: vec![Default::default(); scenario.workers],
        uplink_bytes: BTreeMap::new(),
        figures: Figures::default(),
        scenario: scenario.clone(),
    };
    world.note(format_args!("{scenario:?}"));
    world.after(TICK, Event::Tick);
    world.found();
    if scenario.starts_calmly {
        world.figures.start = world.run_until(|world| world.is_whole());
        world.figures.bytes_sent_at_start = std::mem::take(&mut world.uplink_bytes).values().sum();
        world.run_until(|world| world.ring.position.round > 1);
    }
    (0..scenario.flawed).for_each(|_| world.spoil_a_model());
    for &fault in &scenario.faults {
        let delay = world
            .rng
            .any_scale_up_to(scenario.fault_gap)
            .max(world.rng.up_to(scenario.fault_gap) / 4);
        let due = world.now + delay;
        world.after(delay, Event::Strike(fault));
        world.run_until(|world| world.now > due);
    }
    world.figures.recovery = world.run_until(|world| world.is_whole());
    let round = world.ring.position.round;
    world.run_until(|world| world.ring.position.round > round);
    // Every snapshot must be let go in the end.
    world.run_until(|world| world.workers.iter().flatten().all(|w| w.transfer.held_bytes() == 0));
    world.figures.busiest_uplink_bytes = world.uplink_bytes.into_values().max().unwrap_or(0);
    world.figures
}

impl World {
    fn note(&self, what: std::fmt::Arguments<'_>) {
        if self.trace != Trace::Off {
            println!("{:10.4} {what}", self.now.as_secs_f64());
        }
    }

    fn after(&mut self, delay: Duration, event: Event) {
        self.events_added += 1;
        self.events.insert((self.now + delay, self.events_added), event);
    }

    fn host_of(&self, worker: Incarnation) -> Option<usize> {
        let host = worker.0 as usize % self.workers.len();
        self.workers[host].as_ref().filter(|w| w.me.incarnation == worker).map(|_| host)
    }

    /// Returns how long it took.
    fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) -> Duration {
        let Scenario { compute, exchange, callback, .. } = self.scenario;
        let wait = self.scenario.copy_time(1) + compute + exchange + 2 * callback;
        let (began, limit) = (self.now, RECOVERY_ALLOWANCE * (wait + Duration::from_secs(10)));
        loop {
            let ((time, _), event) = self.events.pop_first().expect("a tick is always due");
            self.now = time;
            match event {
                Event::Tick => {
                    self.after(TICK, Event::Tick);
                    self.change_view();
                    self.begin_attempt();
                    self.check_memory();
                    (0..self.workers.len()).for_each(|host| self.advance(host));
                    if is_done(self) {
                        return self.now - began;
                    }
                    promise!("recovery", self.now < began + limit, "nothing after {limit:?}");
                }
                Event::Strike(fault) => self.strike(fault),
                Event::Start(host) => self.start(host),
                Event::Commit(attempt) => self.commit(attempt),
                Event::Wake(worker) => {
                    self.host_of(worker).into_iter().for_each(|h| self.advance(h))
                }
                Event::Request(call) => self.deliver_request(call),
                Event::Response(call, answer) => self.deliver_response(call, answer),
            }
        }
    }

    /// Chunks queue for the sender's link and for the receiver's. All else is small.
    fn respond(&mut self, call: Call, bytes: u64, response: Response) {
        let [from, to] =
            [&call.to, &call.from].map(|p| p.incarnation.0 as usize % self.links.len());
        let mut arrival = self.now;
        if bytes > 0 {
            let time = Duration::from_secs_f64(bytes as f64 / self.scenario.link_bytes_per_s);
            let departure = self.now.max(self.links[from][0]);
            arrival = departure.max(self.links[to][1]) + time;
            (self.links[from][0], self.links[to][1]) = (departure + time, arrival);
            if distance(&call.from.rack, &call.to.rack) > 1 {
                self.figures.bytes_between_halls += bytes;
            }
            if call.from.rack != call.to.rack {
                *self.uplink_bytes.entry(call.from.rack.clone()).or_default() += bytes;
            }
        }
        self.after(arrival - self.now + LATENCY, Event::Response(call, Ok(response)));
    }

    fn spoil_a_model(&mut self) {
        let chunks = Chunks { total_bytes: self.scenario.state_bytes(1) }.count();
        let one = Flaw::Chunk(self.rng.within(0..=chunks.saturating_sub(1)));
        let flaw = self.rng.one_of([one, one, Flaw::AllChunks, Flaw::Header]);
        // The first member is the sponsor, whose flaws are the most dangerous.
        let host = self.rng.within(0..=self.workers.len() - 1) * usize::from(self.rng.percent(70));
        self.note(format_args!("w{host} differs in {flaw:?}"));
        let worker = self.workers[host].as_mut().expect("the job is whole");
        worker.model.flaw = Some((flaw, self.rng.bits() | 1));
    }

    /// Whether a fault that took so many sound members could leave the flawed ones no minority.
    fn endangers_majority(&self, taken: usize) -> bool {
        let workers = || self.members().filter_map(|host| self.workers[host].as_ref());
        let flawed = self.workers.iter().flatten().filter(|it| it.model.flaw.is_some()).count();
        let sound = workers().filter(|it| {
            let can_speak =
                it.wanted.is_none() && it.paused.end <= self.now && !it.is_short_of_memory;
            it.model.flaw.is_none() && can_speak
        });
        flawed > 0 && sound.count() <= flawed + taken
    }

    fn strike(&mut self, fault: Fault) {
        let host = self.rng.within(0..=self.workers.len() - 1);
        if self.endangers_majority(if fault == Fault::RestartRack {
            self.scenario.rack_size
        } else {
            1
        }) {
            return;
        }
        self.note(format_args!("{fault:?} at w{host}"));
        let rack = host - host % self.scenario.rack_size;
        let pause = self.rng.any_scale_up_to(Duration::from_secs(60)).max(TICK);
        match (fault, &mut self.workers[host]) {
            (Fault::RestartRack, _) => {
                let end = self.scenario.workers.min(rack + self.scenario.rack_size);
                (rack..end).for_each(|host| self.restart(host));
            }
            (Fault::LoseVotes, _) => self.ring.loses_votes = true,
            (_, None) => {}
            (Fault::Restart, _) => self.restart(host),
            (Fault::Pause, Some(worker)) => worker.paused = self.now..self.now + pause,
            (Fault::OutOfMemory, Some(worker)) => {
                (worker.model.copies_to_fail, worker.is_short_of_memory) = (2, true);
            }
            (Fault::Corrupt, Some(worker)) => worker.corrupts_next = true,
            (Fault::Interrupt, Some(worker)) => worker.is_interrupted = true,
            (Fault::FallBehind, Some(_)) => self.fall_behind(host),
        }
    }
}

//! One run: processes start and die, events are handled in order, and the job is bootstrapped.

mod bound;
mod director;
mod lockstep;
mod nemesis;
mod operator;
mod recovery;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use ringsum_protocol::{Fault, Founder, Incarnation, Peer, View, bootstrap};

use crate::agenda::{Event, Input};
use crate::env::{Env, host_of};
use crate::harm::Harm;
use crate::process::Process;
use crate::script::{Script, State};
use crate::stats::Stats;
use crate::tokens::Name;
use crate::trace::{Trace, note};
use director::Director;
use nemesis::Nemesis;
use recovery::Act;

const START_AGAIN: Duration = Duration::from_millis(200);

pub struct World {
    env: Env,
    /// By host.
    processes: BTreeMap<usize, Box<Process>>,
    nemesis: Nemesis,
    director: Director,
    act: Act,
    /// The last view of the run before this one.
    earlier_run: Option<Arc<View>>,
}

impl World {
    pub fn run(seed: u64, script: Option<&Script>, trace: Trace) -> Stats {
        let mut world = Self {
            env: Env::new(seed, script, trace),
            processes: BTreeMap::new(),
            nemesis: Nemesis::default(),
            director: script.map(Director::new).unwrap_or_default(),
            act: Act::Faults,
            earlier_run: None,
        };
        note!(world.env, "{:?}", world.env.scenario);
        for name in 0..world.env.scenario.quorum.workers {
            world.env.add_host(Name(name));
        }
        world.bootstrap();
        world.plan_fault();
        world.inspect();
        while !matches!(world.act, Act::Over) {
            world.env.stats.events += 1;
            let mut just = None;
            match world.env.agenda.advance() {
                Event::Process(to, input) => {
                    let votes = world.env.votes;
                    world.hand_to(to, input);
                    just = (world.env.votes > votes).then_some((host_of(to), State::Votes));
                }
                Event::Store(caller, call) => {
                    world.env.serve(caller, call);
                    just = Some((host_of(caller), State::Served));
                }
                Event::Start(host) => world.start(host),
                Event::Found => world.bootstrap(),
                Event::Strike(number) => world.strike(number),
                Event::Inspect => world.inspect(),
                Event::Deadline => world.judge(),
            }
            world.follow_script(just);
        }
        Stats {
            largest_ring: world.env.scenario.quorum.workers,
            rounds: world.env.checker.round_count(),
            inherited: world.env.checker.tokens_inherited(),
            write_offs: world.env.checker.newest_view().write_offs.len() as u64,
            ..world.env.stats
        }
    }

    fn hand_to(&mut self, to: Incarnation, input: Input) {
        let (env, host) = (&mut self.env, host_of(to));
        let Some(process) = self.processes.get_mut(&host).filter(|process| process.id() == to)
        else {
            if let Input::Packet(from, _) = input {
                self.notice_death(from, to, Fault::Gone);
            }
            return;
        };
        if let Some(crawl) =
            env.hosts[host].crawl.filter(|_| env.now() > env.hosts[host].paused.end)
        {
            env.hosts[host].paused = env.now()..env.now() + env.rng.up_to(crawl);
        }
        if env.hosts[host].paused.contains(&env.now()) {
            return env.agenda.at(env.hosts[host].paused.end, Event::Process(to, input));
        }
        process.handle(input, env);
        if process.is_dead() {
            self.kill(host);
        }
    }

    fn kill(&mut self, host: usize) {
        let Some(process) = self.processes.remove(&host) else { return };
        note!(self.env, "{:?}/{} is dead", self.env.hosts[host].name, process.id().0);
        (self.env.hosts[host].running, self.env.hosts[host].paused) = Default::default();
        for neighbour in process.consensus().neighbours() {
            self.notice_death(neighbour.incarnation, process.id(), Fault::Broken);
        }
        self.env.checker.losses.ended(self.env.hosts[host].name, process.is_lingering());
        self.after_death(host);
    }

    fn notice_death(&mut self, witness: Incarnation, dead: Incarnation, fault: Fault) {
        let env = &mut self.env;
        if env.network.connects(host_of(witness), host_of(dead), env.now()) {
            let delay = env.rng.up_to(env.scenario.latency);
            env.agenda.after(delay, Event::Process(witness, Input::Suspect(dead, fault)));
        }
    }

    fn tell(&mut self, host: usize, input: Input) {
        if let Some(worker) = self.env.hosts[host].running {
            self.hand_to(worker, input);
        }
    }

    fn running(&self, worker: Incarnation) -> Option<&Process> {
        self.processes.get(&host_of(worker)).map(Box::as_ref).filter(|p| p.id() == worker)
    }

    fn new_worker(&mut self, host: usize) -> Peer {
        let name = self.env.hosts[host].name;
        let machine = host / self.env.scenario.hosts_per_machine;
        Peer {
            name: format!("{name:?}"),
            host: String::new(),
            machine: machine as u32,
            number: None,
            rack: self.env.scenario.rack_of(name.0),
            address: SocketAddr::from((Ipv4Addr::from(machine as u32), host as u16)),
            incarnation: self.env.new_incarnation(host),
        }
    }

    fn start(&mut self, host: usize) {
        let is_lockstep = self.env.scenario.patience.is_some();
        if self.processes.contains_key(&host) || self.env.hosts[host].retired || is_lockstep {
            return;
        }
        // The store says whom to ask. Its view may never take effect.
        let stored = self.env.store.look_up().filter(|_| self.env.reaches_store(host));
        let members = stored.map_or(Vec::new(), |view| self.env.answering_members(&view, host));
        match self.env.rng.pick(&members).and_then(|member| self.running(member)) {
            Some(process) => self.start_in(host, process.consensus().view().clone()),
            None => self.env.agenda.after(START_AGAIN, Event::Start(host)),
        }
    }

    fn start_in(&mut self, host: usize, view: Arc<View>) {
        let process = Process::start(self.new_worker(host), view, &mut self.env);
        self.processes.insert(host, Box::new(process));
    }

    /// Starts the job, or restarts all of it: one process for each name, with the file on its host.
    fn bootstrap(&mut self) {
        (0..self.env.hosts.len()).for_each(|host| self.kill(host));
        let hosts = self.staff_of(self.env.scenario.quorum.min_workers);
        // As the host of a rendezvous does, for the version to swap.
        self.env.store.read(self.env.now(), &mut self.env.rng);
        let founders = Vec::from_iter(hosts.into_iter().map(|host| Founder {
            leftover: self.env.hosts[host].file.current().map_or(0, |left| left.tokens.len())
                as f64,
            worker: self.new_worker(host),
        }));

        let (disturbed_for, env) = (self.disturbance_left(), &mut self.env);
        self.earlier_run = env.checker.newest.clone();
        let first = bootstrap(&founders, env.scenario.quorum, env.rng.bits());
        let first = first.following(self.earlier_run.as_deref());
        let view = Arc::new(View { is_lockstep: env.scenario.patience.is_some(), ..first });
        let resumes = env.stats.faults.contains_key(&Harm::JobRestart) && env.rng.percent(50);
        env.loads = resumes.then_some(0).into_iter().collect();
        env.calls.clear();
        env.store.backups.clear();
        env.write_view(view.clone());
        env.checker.bootstrapped(&view, &founders);
        env.checker.losses.disturb(disturbed_for);
        for Founder { worker, .. } in founders {
            let process = Process::start(worker, view.clone(), env);
            self.processes.insert(host_of(process.id()), Box::new(process));
        }
    }

    /// Enough hosts for the ring's quorum, or for its floor if the operator can say who is gone.
    fn staff(&mut self) -> Vec<usize> {
        let (store, view) = (&self.env.store, self.env.checker.newest_view());
        let may_shrink = store.ring().is_some_and(|it| store.vouches_for(it));
        self.staff_of(if may_shrink { view.quorum.floor() } else { view.quorum.min_workers })
    }

    /// Leaves one host for each name, brings back enough of the retired, and returns those in use.
    fn staff_of(&mut self, fewest: usize) -> Vec<usize> {
        let hosts = self.env.hosts.iter().enumerate();
        let newest = BTreeMap::from_iter(hosts.map(|(index, host)| (host.name, index)));
        for host in 0..self.env.hosts.len() {
            if newest[&self.env.hosts[host].name] != host {
                self.env.hosts[host].retired = true;
                self.kill(host);
            }
        }
        let (mut staff, retired): (Vec<_>, Vec<_>) =
            newest.into_values().partition(|&host| !self.env.hosts[host].retired);
        for host in retired {
            if staff.len() < fewest {
                self.env.hosts[host].retired = false;
                staff.push(host);
            } else {
                self.env.checker.forfeits(self.env.hosts[host].name);
            }
        }
        staff
    }
}

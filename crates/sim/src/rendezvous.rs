//! Runs the production [`Rendezvous`], from the first worker's arrival until all have one view.
//!
//! Workers arrive over a while, and meanwhile die, pause and lose calls, as does the store. A ring
//! is only a model here: a member answers newcomers, and opens links to a few others.
//! The store may hold an earlier run, which has ended in one of several ways, or only seems to have.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use ringsum_protocol::rendezvous::{
    Action, Closed, Event, JobConfig, Orders, Query, REFUSED_FOR, Refusal, Rendezvous, Reply,
    RunNote, SILENT_FOR,
};
use ringsum_protocol::{Founder, Incarnation, Launch, Peer, Quorum, Stored, View, bootstrap};

use crate::checker::promise;
use crate::rng::Rng;

const LATENCY: Duration = Duration::from_millis(5);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const LONGEST_FAULT: Duration = Duration::from_secs(15);
/// From the end of the last fault: a silent host is given up, and its roster is made anew.
const RECOVERY_BOUND: Duration = Duration::from_secs(20);
/// From the last arrival, if nothing fails.
const CALM_BOUND: Duration = Duration::from_millis(500);

/// From this seed on, some workers never come, and the rest may begin without them after a while.
pub const FIRST_SHORT_SEED: u64 = 1 << 32;
const STARTS_SHORT_AFTER: Duration = Duration::from_secs(100);

/// What a run reached.
#[derive(Debug, Default)]
pub struct Figures {
    pub hosts: u64,
    pub views: u64,
    pub refusals: usize,
    /// The workers entered an earlier run that had seemed dead.
    pub found_it_alive: bool,
    pub outwaited_silence: bool,
    pub found_its_name_spent: bool,
    pub outwaited_a_new_store: bool,
    pub started_short: bool,
}

/// What has become of the run that the store holds at first.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Earlier {
    Killed,
    /// Its members noted that they closed, and their machines are silent for good.
    Finished,
    /// Its machines are silent for good, and the scheduler may say that it has given up on them.
    Lost {
        is_requeued: bool,
    },
    /// Its last member is alive, but silent or refusing until then. The rest are dead.
    Hidden {
        refuses: bool,
        reaches_store: bool,
        until: Duration,
    },
    /// It has been killed, and our workers are on other machines, but perhaps for this one.
    Moved {
        stays: Option<u16>,
    },
    /// All its members are alive and cut off from the store. A firewall refuses for them until then.
    Walled {
        until: Duration,
    },
    /// Our workers' processes have closed it, and its last member does so only then.
    Closing {
        until: Duration,
    },
}

const EARLIER_RUN: u64 = 0;
/// Of all our workers.
const START: u64 = 1;
/// As many rounds as the earlier run has made.
const ROUNDS: u64 = 10;

enum Happening {
    Start(usize),
    Fault,
    /// Carries out the action of this number, unless a wait was cut short and it is past.
    Act(Incarnation, u64, Action),
    Outcome(Incarnation, u64, Event),
    Link(Incarnation, Arc<View>),
}

struct Process {
    me: Peer,
    config: JobConfig,
    launch: Launch,
    rendezvous: Rendezvous,
    actions: u64,
    is_waiting: bool,
    paused_until: Duration,
    found: Option<Result<Arc<View>, Refusal>>,
}

struct World {
    rng: Rng,
    now: Duration,
    agenda: BTreeMap<(Duration, u64), Happening>,
    quorum: Quorum,
    /// This worker was launched with other settings than the rest.
    misfit: Option<usize>,
    /// So many of the first workers are not launched.
    missing: usize,
    /// By name.
    processes: BTreeMap<usize, Process>,
    view: (u64, Option<Arc<View>>),
    host: (u64, Option<(Peer, Launch)>),
    earlier: Option<(Earlier, Arc<View>)>,
    note: RunNote,
    /// The store is empty, and hides a run whose lease may last until then, or someone says not.
    hides_a_run_until: Option<Duration>,
    store_down_until: Duration,
    lossy_until: Duration,
    /// When the last arrival or fault is over.
    calm_from: Duration,
    figures: Figures,
}

/// Panics if a promise is broken.
pub fn simulate(seed: u64) -> Figures {
    let mut rng = Rng::new(seed);
    let workers = if rng.percent(2) { 300 } else { rng.within(1..=12) };
    let misfit = (workers > 1 && rng.percent(10)).then(|| rng.within(0..=workers - 1));
    let faults = if misfit.is_some() { 0 } else { rng.within(0..=6) };
    let spread = rng.any_scale_up_to(Duration::from_secs(if misfit.is_some() { 5 } else { 60 }));
    let missing = match seed >= FIRST_SHORT_SEED && misfit.is_none() {
        true => rng.within(0..=workers - 1),
        false => 0,
    };
    let min_workers = if missing > 0 { rng.within(1..=workers) } else { workers / 2 + 1 };
    let mut world = World {
        rng,
        now: Duration::ZERO,
        agenda: BTreeMap::new(),
        quorum: Quorum::at_least(workers, min_workers),
        misfit,
        missing,
        processes: BTreeMap::new(),
        view: (0, None),
        host: (0, None),
        earlier: None,
        note: RunNote::default(),
        hides_a_run_until: None,
        store_down_until: Duration::ZERO,
        lossy_until: Duration::ZERO,
        calm_from: spread,
        figures: Figures::default(),
    };
    if world.rng.percent(50) {
        world.leave_an_earlier_run();
    } else if workers <= 12 && misfit.is_none() && seed.is_multiple_of(16) {
        world.hides_a_run_until = Some(SILENT_FOR / (1 + (seed / 16 % 4) as u32));
    }
    // That run may have been finished by our own start, as when a script has two jobs of one name.
    if !world.note.closed.is_empty() && workers <= 12 {
        world.note.finish(START + seed % 4, ROUNDS);
    }
    for happening in
        (missing..workers).map(Happening::Start).chain((0..faults).map(|_| Happening::Fault))
    {
        let delay = world.rng.up_to(spread);
        world.after(delay, happening);
    }
    let bound = if faults == 0 && misfit.is_none() { CALM_BOUND } else { RECOVERY_BOUND };
    let short = (STARTS_SHORT_AFTER + RECOVERY_BOUND) * u32::from(missing > 0);
    world.run(bound + short + world.time_to_judge());
    world.figures
}

impl World {
    fn run(&mut self, bound: Duration) {
        while let Some(((time, _), happening)) = self.agenda.pop_first() {
            self.now = time;
            let searching = self.processes.values().filter(|p| p.found.is_none()).count();
            let is_late = searching > 0 && time > self.calm_from + bound;
            if is_late && !self.may_begin(self.quorum.workers - self.missing) {
                return;
            }
            promise!("recovery", !is_late, "{searching} workers still search at {time:?}");
            match happening {
                Happening::Start(name) => self.start(name),
                Happening::Fault => self.strike(),
                Happening::Act(who, number, action) => self.act(who, number, action),
                Happening::Outcome(who, number, event) => self.advance(who, number, event),
                Happening::Link(who, view) => self.finish(who, Ok(view)),
            }
        }
        let found = Vec::from_iter(self.processes.values().filter_map(|p| p.found.as_ref()));
        self.figures.refusals = found.iter().filter(|found| found.is_err()).count();
        for found in found {
            match found {
                Ok(view) => {
                    let is_stored = self.view.1.as_ref().is_some_and(|ours| ours.run == view.run);
                    promise!("one side", is_stored, "a worker is in a run that was replaced");
                    let is_spent = self.note.finished_by == Some(START);
                    promise!("exactly once", !is_spent, "a name has served a second job");
                    promise!("agreement", self.misfit.is_none(), "a job started with a misfit");
                    let is_alive = matches!(
                        self.earlier,
                        Some((Earlier::Hidden { .. } | Earlier::Walled { .. }, _))
                    );
                    let is_in_it = view.run == EARLIER_RUN;
                    promise!("one side", is_in_it == is_alive, "a worker is in the wrong run");
                    self.figures.found_it_alive |= is_alive;
                }
                Err(Refusal::Finished) => {
                    let is_spent = self.note.finished_by == Some(START);
                    promise!("recovery", is_spent, "a name is refused that has served no job");
                    self.figures.found_its_name_spent = true;
                }
                Err(why) => promise!("recovery", self.misfit.is_some(), "refused: {why:?}"),
            }
        }
    }

    /// Fewer than all may be restarts that have come after their job's end.
    fn may_begin(&self, founders: usize) -> bool {
        let Quorum { workers, min_workers, .. } = self.quorum;
        let is_most = self.missing > 0 && 2 * founders > workers && founders >= min_workers;
        founders >= workers || (is_most && self.note.closed.is_empty())
    }

    fn after(&mut self, delay: Duration, happening: Happening) {
        self.agenda.insert((self.now + delay, self.rng.bits()), happening);
    }

    fn new_peer(&mut self, name: usize) -> Peer {
        Peer {
            name: format!("w{name}"),
            host: String::new(),
            machine: 0,
            number: None,
            rack: String::new(),
            address: SocketAddr::from((Ipv4Addr::LOCALHOST, name as u16)),
            incarnation: Incarnation(self.rng.bits() << 16 | name as u64),
        }
    }

    fn leave_an_earlier_run(&mut self) {
        let size = self.quorum.workers + if self.rng.percent(20) { 40 } else { 0 };
        let members = Vec::from_iter((0..size).map(|name| self.new_peer(name)));
        self.host.1 = Some((members[0].clone(), Launch::default()));
        let founders = Vec::from_iter(members.into_iter().map(Founder::from));
        let view = Arc::new(bootstrap(&founders, self.quorum, EARLIER_RUN));
        let until = self.rng.any_scale_up_to(SILENT_FOR / 2);
        let earlier = match self.rng.within(0..=7) {
            _ if self.misfit.is_some() => Earlier::Killed,
            0 => Earlier::Finished,
            1 => Earlier::Lost { is_requeued: size > 20 || self.rng.percent(50) },
            2 | 3 => Earlier::Hidden { refuses: false, reaches_store: false, until },
            4 => {
                let until = self.rng.up_to(REFUSED_FOR * 4 / 5);
                Earlier::Hidden { refuses: true, reaches_store: false, until }
            }
            5 => Earlier::Closing { until: until / 10 },
            _ => Earlier::Killed,
        };
        // One that reaches the store may stay hidden for as long as it likes.
        let earlier = match earlier {
            Earlier::Hidden { refuses, until, .. }
                if size <= 12 && until.subsec_nanos() % 4 == 0 =>
            {
                Earlier::Hidden { refuses, reaches_store: true, until: 4 * until }
            }
            Earlier::Killed if size <= 12 && self.misfit.is_none() => {
                let last = self.quorum.workers as u16 - 1;
                match until.subsec_nanos() % 8 {
                    0 => Earlier::Walled { until: until * 3 / 2 },
                    1 => Earlier::Moved { stays: None },
                    2 | 3 => Earlier::Moved { stays: Some(last) },
                    _ => Earlier::Killed,
                }
            }
            earlier => earlier,
        };
        let closed = match earlier {
            Earlier::Finished => size,
            Earlier::Closing { .. } => size - 1,
            _ => 0,
        };
        view.members[..closed].iter().for_each(|it| self.note.close(it.worker.incarnation, ROUNDS));
        if let Earlier::Hidden { until, .. }
        | Earlier::Walled { until }
        | Earlier::Closing { until } = earlier
        {
            self.calm_from = self.calm_from.max(until);
        }
        (self.view.1, self.earlier) = (Some(view.clone()), Some((earlier, view)));
    }

    /// How much longer the earlier run may keep the workers searching.
    fn time_to_judge(&self) -> Duration {
        let second = Duration::from_secs(1);
        let Some((earlier, _)) = self.earlier else {
            return self.hides_a_run_until.map_or(Duration::ZERO, |until| until + 2 * second);
        };
        if self.note.finished_by == Some(START) {
            // Each worker learns it as the host, after the others have found the last host gone.
            return (6 * CALL_TIMEOUT + second) * (1 + self.quorum.workers as u32);
        }
        match earlier {
            Earlier::Killed | Earlier::Moved { stays: Some(_) } | Earlier::Closing { .. } => {
                REFUSED_FOR + 2 * second
            }
            // Four calls to its silent host with a pause after each, and one to its members before
            // and after the claim to be the host.
            Earlier::Finished | Earlier::Lost { is_requeued: true } => 6 * CALL_TIMEOUT + second,
            Earlier::Lost { is_requeued: false } | Earlier::Moved { stays: None } => {
                SILENT_FOR + 3 * CALL_TIMEOUT
            }
            // A worker that has enrolled hears of the run only at its next enrolment.
            Earlier::Hidden { refuses: true, .. } | Earlier::Walled { .. } => 4 * second,
            Earlier::Hidden { refuses: false, .. } => 4 * second + 2 * CALL_TIMEOUT,
        }
    }

    /// What comes of calling `to`, if it is a member of the earlier run.
    fn call_earlier(&self, from: &Peer, to: &Peer, query: &Query) -> Option<Event> {
        let (earlier, view) = self.earlier.as_ref()?;
        let is_last = view.rank_of(to.incarnation)? + 1 == view.members.len();
        let answer = || {
            let reply = query.answer_as_member(
                from.incarnation,
                (&JobConfig([0].into()), view.launch),
                view,
                ROUNDS,
            );
            Event::Reply(to.clone(), reply)
        };
        Some(match *earlier {
            Earlier::Finished | Earlier::Lost { .. } => Event::Silent,
            Earlier::Hidden { until, .. } if is_last && self.now >= until => answer(),
            Earlier::Hidden { refuses: false, .. } if is_last => Event::Silent,
            Earlier::Closing { until } if is_last && self.now < until => answer(),
            Earlier::Walled { until } if self.now >= until => answer(),
            _ => Event::Gone,
        })
    }

    /// Whether the earlier run's member of that name has ended, on this worker's machine.
    fn has_died_on_the_machine_of(&self, who: Incarnation) -> bool {
        let Some((earlier, view)) = &self.earlier else { return false };
        let is_last =
            view.members.last().is_some_and(|it| it.worker.address.port() == who.0 as u16);
        match earlier {
            Earlier::Killed => true,
            Earlier::Hidden { .. } => !is_last,
            Earlier::Closing { until } => !is_last || self.now >= *until,
            Earlier::Moved { stays } => *stays == Some(who.0 as u16),
            Earlier::Finished | Earlier::Lost { .. } | Earlier::Walled { .. } => false,
        }
    }

    fn process(&mut self, who: Incarnation) -> Option<&mut Process> {
        self.processes.get_mut(&usize::from(who.0 as u16)).filter(|p| p.me.incarnation == who)
    }

    fn start(&mut self, name: usize) {
        let (me, config) = (self.new_peer(name), [u8::from(self.misfit == Some(name))]);
        let (who, config) = (me.incarnation, JobConfig(config.into()));
        let earlier = self.earlier.as_ref().map(|(earlier, _)| *earlier);
        let generation = u64::from(earlier == Some(Earlier::Lost { is_requeued: true }));
        let launch = Launch { generation, ..Launch::default() };
        let starts_short_after = if self.missing > 0 { STARTS_SHORT_AFTER } else { Duration::MAX };
        let orders = Orders { launch, start: Some(START), starts_short_after, ..Orders::default() };
        let closed = matches!(earlier, Some(Earlier::Closing { .. }))
            .then_some(Closed { run: EARLIER_RUN, round: ROUNDS });
        let rendezvous =
            Rendezvous::new(me.clone().into(), self.quorum, config.clone(), self.rng.bits())
                .after(orders, closed);
        let (actions, is_waiting, paused_until, found) = Default::default();
        let process =
            Process { me, config, launch, rendezvous, actions, is_waiting, paused_until, found };
        self.processes.insert(name, process);
        self.advance(who, 0, Event::Waited);
    }

    fn strike(&mut self) {
        let lasts = self.rng.any_scale_up_to(LONGEST_FAULT).max(self.rng.up_to(LONGEST_FAULT) / 2);
        let until = self.now + lasts;
        self.calm_from = self.calm_from.max(until + CALL_TIMEOUT);
        let host = self.host.1.as_ref().map(|(host, _)| usize::from(host.address.port()));
        let anyone = self.rng.within(0..=self.quorum.workers - 1);
        let victim = host.filter(|_| self.rng.percent(60)).unwrap_or(anyone);
        // Once a worker has its view, what becomes of it is for the other simulations.
        let searching = self.processes.get_mut(&victim).filter(|process| process.found.is_none());
        match (self.rng.within(0..=4), searching) {
            (0, Some(_)) => {
                self.processes.remove(&victim);
                self.after(lasts, Happening::Start(victim));
            }
            (1, Some(process)) => process.paused_until = until,
            (2, _) => self.store_down_until = until,
            (3, _) if self.view.1.is_none() => self.host = (self.rng.bits(), None),
            _ => self.lossy_until = until,
        }
    }

    fn advance(&mut self, who: Incarnation, number: u64, event: Event) {
        let (now, is_dead_here) = (self.now, self.has_died_on_the_machine_of(who));
        let earlier = self.earlier.as_ref().map(|(_, view)| view.clone());
        let has_no_init = self.hides_a_run_until.is_some_and(|it| it == SILENT_FOR || now < it);
        let Some(process) = self.process(who) else { return };
        if process.actions != number || process.found.is_some() {
            return;
        }
        if let Some(pause) = process.paused_until.checked_sub(now).filter(|left| !left.is_zero()) {
            return self.after(pause, Happening::Outcome(who, number, event));
        }
        // A worker's earlier processes of this launch have been killed.
        let is_dead = |member: &Peer| {
            let is_earlier =
                earlier.as_ref().is_some_and(|it| it.rank_of(member.incarnation).is_some());
            member.address == process.me.address
                && member.incarnation != who
                && (is_dead_here || !is_earlier)
        };
        process.rendezvous.look_for_a_death(is_dead);
        process.rendezvous.note_new_store(has_no_init.then_some(now));
        let action = process.rendezvous.advance(event, now);
        (process.actions, process.is_waiting) = (number + 1, matches!(action, Action::Wait(_)));
        let delay = self.rng.up_to(LATENCY);
        self.after(delay, Happening::Act(who, number + 1, action));
    }

    fn act(&mut self, who: Incarnation, number: u64, action: Action) {
        let Some(me) = self.process(who).map(|process| process.me.clone()) else { return };
        let event = match action {
            Action::Finish(found) => return self.finish(who, found),
            Action::Wait(duration) => {
                return self.after(duration, Happening::Outcome(who, number, Event::Waited));
            }
            Action::Call(peer, query) => self.call(&me, peer, query),
            Action::Hedge(peers, query) => {
                let events = peers.into_iter().map(|peer| self.call(&me, peer, query.clone()));
                let mut events = Vec::from_iter(events);
                let are_gone = events.iter().all(|event| matches!(event, Event::Gone));
                events
                    .retain(|event| !matches!(event, Event::Gone | Event::Reply(_, Reply::Later)));
                events.sort_by_key(|event| matches!(event, Event::Silent));
                match events.into_iter().next() {
                    Some(event) => event,
                    None => {
                        let event = if are_gone { Event::Gone } else { Event::Silent };
                        return self.after(LATENCY, Happening::Outcome(who, number, event));
                    }
                }
            }
            action => self.call_store(me, action),
        };
        let timed_out = matches!(event, Event::Silent | Event::StoreUnreachable(_));
        let delay = if timed_out { CALL_TIMEOUT } else { self.rng.up_to(LATENCY) };
        self.after(delay, Happening::Outcome(who, number, event));
    }

    fn is_lost(&mut self) -> bool {
        self.now < self.lossy_until && self.rng.percent(30)
    }

    fn call(&mut self, from: &Peer, to: Peer, query: Query) -> Event {
        let (now, is_lost, reply_is_lost) = (self.now, self.is_lost(), self.is_lost());
        if let Some(event) = self.call_earlier(from, &to, &query) {
            return event;
        }
        let Some(process) = self.process(to.incarnation) else { return Event::Gone };
        let reply = match &process.found {
            _ if is_lost || now < process.paused_until => return Event::Silent,
            Some(Err(_)) => return Event::Gone,
            Some(Ok(view)) => query.answer_as_member(
                from.incarnation,
                (&process.config, process.launch),
                view,
                ROUNDS,
            ),
            None => process.rendezvous.answer(from, query, now),
        };
        if process.is_waiting && process.rendezvous.is_due() {
            let number = process.actions;
            self.after(Duration::ZERO, Happening::Outcome(to.incarnation, number, Event::Waited));
        }
        if reply_is_lost { Event::Silent } else { Event::Reply(to, reply) }
    }

    fn call_store(&mut self, me: Peer, action: Action) -> Event {
        let unreachable = Event::StoreUnreachable("timed out".to_owned());
        if self.now < self.store_down_until || self.is_lost() {
            return unreachable;
        }
        let ((version, view), (host_version, host)) = (self.view.clone(), self.host.clone());
        let event = match action {
            Action::PeekView => Event::View(view),
            Action::ReadView => {
                Event::Stored(Stored { version, view, may_be_rolled_back: false, empty_for: None })
            }
            Action::Challenge => {
                // A run that reaches the store takes the last one away every two seconds.
                let answers =
                    matches!(self.earlier, Some((Earlier::Hidden { reaches_store: true, .. }, _)));
                let challenge = if answers { self.now.as_secs() / 2 } else { 0 };
                Event::Challenged(
                    Stored { version, view, may_be_rolled_back: false, empty_for: None },
                    challenge,
                )
            }
            Action::ReadNote => Event::Note(self.note.clone()),
            Action::ReadHost => Event::Host { version: host_version, host },
            Action::SwapView { version: seen, view } if seen == version => {
                let founders = view.members.len();
                promise!("agreement", self.may_begin(founders), "{founders} have begun the job");
                self.figures.started_short |= founders < self.quorum.workers;
                let earlier = self.earlier.as_ref().map(|(earlier, _)| *earlier);
                let is_alive = match earlier {
                    Some(Earlier::Closing { until }) => self.now < until,
                    earlier => {
                        matches!(earlier, Some(Earlier::Hidden { .. } | Earlier::Walled { .. }))
                    }
                };
                promise!("one side", !is_alive, "a run was replaced that is {earlier:?}");
                let is_hidden = self.hides_a_run_until.is_some_and(|until| self.now < until);
                promise!("one side", !is_hidden, "a run has begun beside one that the store hides");
                self.figures.outwaited_a_new_store |= self.hides_a_run_until.is_some();
                self.figures.outwaited_silence |=
                    earlier == Some(Earlier::Lost { is_requeued: false });
                self.view = (self.rng.bits(), Some(view));
                self.figures.views += 1;
                Event::Swapped(true)
            }
            Action::SwapHost { version } if version == host_version => {
                let launch = self.process(me.incarnation).expect("it is calling").launch;
                self.host = (self.rng.bits(), Some((me, launch)));
                self.figures.hosts += 1;
                Event::Swapped(true)
            }
            _ => Event::Swapped(false),
        };
        if self.is_lost() { unreachable } else { event }
    }

    fn finish(&mut self, who: Incarnation, found: Result<Arc<View>, Refusal>) {
        let Some(process) = self.process(who).filter(|process| process.found.is_none()) else {
            return;
        };
        let Ok(view) = process.found.insert(found).as_ref().cloned() else { return };
        let Some(rank) = view.rank_of(who) else { return };
        for distance in [1, view.members.len() / 2 + 1, 17] {
            let peer = view.members[(rank + distance) % view.members.len()].worker.incarnation;
            let now = self.now;
            if let Some(pause) = self.process(peer).map(|p| p.paused_until.saturating_sub(now)) {
                self.after(pause + LATENCY, Happening::Link(peer, view.clone()));
            }
        }
    }
}

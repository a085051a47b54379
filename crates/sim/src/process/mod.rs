//! One life of a worker: the production [`Worker`] over a [`Toy`], and a driver that decides nothing.

mod calls;
mod failure;
mod link;
mod lockstep;
mod trainer;
mod work;

use std::collections::BTreeSet;
use std::fmt;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use ringsum_protocol::transfer::Request;
use ringsum_protocol::{
    Attempt, Consensus, Fault, History, Incarnation, Milestone, Output, Peer, Record, RingId,
    Settings, Sharding, View, Worker,
};

use self::calls::OpenCalls;
pub use self::calls::StateCall;
use self::lockstep::Caller;
pub use self::lockstep::LockstepInput;
use self::trainer::Trainer;
use self::work::Threads;
use crate::agenda::{Event, Input};
use crate::checker::promise;
use crate::env::{Env, Moment, host_of};
use crate::packet::Packet;
use crate::residual::ResidualFile;
use crate::rng::Rng;
use crate::store::Operation;
use crate::tokens::{Name, Outcome};
use crate::toy::{Blocks, Effect, Toy};
use crate::trace::{Trace, note};

const CHORES_EVERY: Duration = Duration::from_millis(300);
/// A ring of one can step in no time, and would take all memory.
const MOST_ROUNDS: u64 = 50_000;

pub struct Process {
    me: Peer,
    name: Name,
    pub worker: Worker<Toy>,
    toy: Arc<RwLock<Toy>>,
    /// The number of effects on the world that it has left, so that it can die between any two.
    pub fuse: u64,
    pub threads: Threads,
    started: Duration,
    trainer: Trainer,
    calls: OpenCalls,
    caller: Caller,
    /// The last that it has acted on.
    ring: RingId,
    /// The last in which it voted.
    voted_in: RingId,
    /// An attempt that we contributed to, and whose fate we do not know.
    unsettled: Option<Attempt>,
    /// The last ring in which we were asked for admission, which that ring will stop to give.
    asked_in: Option<RingId>,
    /// The last step that counted its gradient.
    last_counted: Option<u64>,
    /// Of its link, under way.
    probes: u32,
    next_tick: Duration,
    /// The rounds of the copies that it has asked witnesses about.
    pub copies_tried: BTreeSet<u64>,
    pub has_asked_for_a_chunk: bool,
}

impl Process {
    pub fn start(me: Peer, view: Arc<View>, env: &mut Env) -> Self {
        let (now, rng, ring) = (env.now(), Rng::new(env.rng.bits()), view.ring);
        let (host, scenario) = (&mut env.hosts[host_of(me.incarnation)], &env.scenario);
        (host.running, host.round) = (Some(me.incarnation), 0);
        let mut toy = Toy::new(scenario.blocks, env.messages.clone(), host.file.clone(), rng);
        (toy.widens, toy.copy) = (scenario.widens, host.copy.take());
        #[expect(clippy::arc_with_non_send_sync, reason = "it is the runtime that has threads")]
        let toy = Arc::new(RwLock::new(toy));
        let settings = Settings {
            job: "simulated".to_owned(),
            shape: Box::new(Blocks(scenario.blocks)),
            gradient_bytes: 0,
            schedule: scenario.schedule,
            timing: scenario.timing,
            join_timeout: scenario.join_timeout,
            write_off_after: scenario.write_off_after,
            shares_model: scenario.shares_model,
            same_start: false,
        };
        let history = History::new(Sharding::new(scenario.result_bytes), scenario.toy_retention());
        let mut process = Self {
            name: host.name,
            worker: Worker::new(me.clone(), view, settings, toy.clone(), history, now),
            toy,
            me,
            fuse: u64::MAX,
            threads: Threads::default(),
            started: now,
            trainer: Trainer::default(),
            calls: OpenCalls::default(),
            caller: Caller::default(),
            ring,
            voted_in: ring,
            unsettled: None,
            asked_in: None,
            last_counted: None,
            probes: 0,
            next_tick: Duration::MAX,
            copies_tried: BTreeSet::new(),
            has_asked_for_a_chunk: false,
        };
        env.scenario.patience.inspect(|&patience| process.worker.set_lockstep_patience(patience));
        if env.scenario.sickness.repeats_work {
            process.worker.set_repeats_work();
        }
        process.worker.note_state_is_in_place();
        process.note(env, format_args!("starts"));
        process.join(env);
        env.agenda.after(Duration::ZERO, Event::Process(process.id(), Input::Chores));
        process
    }

    pub fn id(&self) -> Incarnation {
        self.me.incarnation
    }

    fn host(&self) -> usize {
        host_of(self.id())
    }

    pub fn consensus(&self) -> &Consensus {
        self.worker.consensus()
    }

    pub fn is_dead(&self) -> bool {
        self.fuse == 0
    }

    /// Whether no fault that was aimed at it has yet to take effect.
    pub fn is_untroubled(&self) -> bool {
        let (doomed, consensus) = (self.fuse < u64::MAX / 2, self.consensus());
        let ordered = self.trainer.has_orders()
            || self.toy.read().will_diverge.get()
            || self.toy.read().damage.is_some()
            || !self.threads.is_idle()
            || self.probes > 0
            || self.worker.has_slow_link()
            || consensus.rank().is_some_and(|rank| consensus.view().members[rank].slow)
            || consensus.is_faulty();
        let will_stop = self.asked_in == Some(consensus.view().ring);
        !(doomed || ordered || will_stop || consensus.is_stopped())
    }

    pub fn has_counted_since(&self, step: u64) -> bool {
        self.last_counted.is_some_and(|last| last >= step)
    }

    pub fn handle(&mut self, input: Input, env: &mut Env) {
        if env.trace == Trace::Everything {
            self.note(env, format_args!("gets {input:?}"));
        }
        let (now, us) = (env.now(), self.id());
        match input {
            Input::Packet(from, Packet::Message(message)) => {
                self.worker.receive(from, message, now)
            }
            Input::Packet(from, Packet::Chunk(frame)) => {
                self.worker.receive_chunk(from, frame, now)
            }
            Input::Suspect(peer, fault) => {
                env.breaking.remove(&(us, peer));
                // Across a partition, an attempt to dial again times out, or is refused.
                let fault = match env.network.connects(self.host(), host_of(peer), now) {
                    true => fault,
                    false if env.scenario.refuses => Fault::Gone,
                    false => Fault::Silent,
                };
                self.worker.link_failed(peer, fault, now);
            }
            Input::Read(result) => {
                let has_view = result.as_ref().is_ok_and(|stored| stored.view.is_some());
                self.worker.store_read(result, now);
                if has_view && self.consensus().may_have_missed_a_commit() {
                    self.worker.read_note(&env.store.note, now);
                }
            }
            Input::ReadOnly(stored) => {
                self.worker.store_refused_test();
                self.worker.store_read(Ok(stored), now);
            }
            Input::Swapped(result) => self.worker.store_swapped(result, now),
            Input::LookedUp(view) => self.worker.looked_up(view.as_deref()),
            Input::Query(from, id, query) => self.answer(&from, id, query, env),
            Input::Reply(id, reply) => self.hear_reply(id, reply, env),
            Input::StateRequest(call) => self.take_state_request(*call, env),
            Input::StateResponse(response) => self.take_state_response(*response, env),
            Input::Lockstep(input) => self.take_lockstep_input(*input, env),
            Input::Computed(id) => self.computed(id, env),
            Input::Worked(id) => self.take_up(id, env),
            Input::Order(order) => self.obey(order, env),
            Input::Tick(due) if due == self.next_tick => {
                self.next_tick = Duration::MAX;
                env.hosts[self.host()].spent.iter_mut().for_each(|spent| spent.wake_ups += 1);
                let sample = |peer: &Peer| env.sample_link(peer.incarnation, us);
                let has_ended =
                    |it: &Peer| it.machine == self.me.machine && !env.is_alive(it.incarnation);
                self.worker.tick(|it, _| it.neighbours().map(sample).collect(), has_ended, now);
            }
            Input::Tick(_) => return,
            Input::Probed { rates, is_retest } => {
                self.probes -= 1;
                match is_retest {
                    true => self.worker.retested(rates, now),
                    false => self.worker.inquired(rates, now),
                }
            }
            Input::Chores => self.do_chores(env),
        }
        self.worker.advance(now);
        self.follow_up(env);
        self.attend(env);
        self.attend_lockstep(env);
        env.hosts[self.host()].round = self.consensus().position().round;
        env.hosts[self.host()].has_model =
            !(self.consensus().is_leaving() || self.worker.catch_up().needs_snapshot());

        let due = self.worker.deadline().min(self.trainer.deadline()).max(now);
        if due < self.next_tick {
            self.next_tick = due;
            env.agenda.at(due, Event::Process(us, Input::Tick(due)));
        }
    }

    /// A dead neighbour's host refuses a ping.
    fn do_chores(&mut self, env: &mut Env) {
        for peer in Vec::from_iter(self.consensus().neighbours().map(|peer| peer.incarnation)) {
            if env.is_gone(peer, self.id()) {
                self.worker.link_failed(peer, Fault::Gone, env.now());
            }
        }
        let delay = env.rng.up_to(CHORES_EVERY);
        env.agenda.after(delay, Event::Process(self.id(), Input::Chores));
    }

    /// As in the runtime, a file is written at once, while what is to be sent may die in a queue.
    fn carry_out(&mut self, env: &mut Env) {
        let effects = self.toy.read().effects.take();
        for effect in effects {
            match effect {
                Effect::Saved(file) => self.save_file(file, env),
                Effect::Sealed(attempt, contribution) if self.survives() => {
                    env.checker.contributed(self.name, attempt, contribution);
                    self.unsettled = Some(attempt);
                }
                Effect::Sealed(..) => {}
            }
        }
        while let Some(output) = self.worker.poll() {
            if !self.is_dead() {
                self.act(output, env);
            }
        }
        self.settle_doubt(env);
    }

    fn act(&mut self, output: Output, env: &mut Env) {
        match output {
            Output::Send { to, message } => self.send(to, Packet::Message(message), env),
            Output::SendChunk { to, frame } => self.send(to, Packet::Chunk(frame), env),
            Output::Ring { view, .. } => {
                self.note(
                    env,
                    format_args!("enters ring {}.{:x}", view.ring.number, view.ring.nonce),
                );
                self.ring = view.ring;
                if view.leavers().any(|it| it.worker == self.me) {
                    self.trainer.note_let_go();
                }
                env.checker.entered(&view, env.now(), env.scenario.write_off_after);
                env.stats.rings_beyond_workers +=
                    u64::from(view.members.len() > env.scenario.quorum.workers);
                env.reached(Moment::Ring);
            }
            Output::ReadStore { tests } => self.call_store(Operation::Read { tests }, env),
            Output::SwapStore { version, view } => {
                self.call_store(Operation::Swap { version, view, parent: self.ring }, env);
            }
            Output::LookUp => self.call_store(Operation::LookUp, env),
            Output::Advertise => {
                self.call_store(Operation::Signpost(self.consensus().view().clone()), env);
            }
            Output::Query { id, to, query } => self.query(id, &to, query, env),
            Output::AskForState { to, request, ticket } => {
                if let Request::Digests { round, .. } = request {
                    self.copies_tried.insert(round);
                }
                self.has_asked_for_a_chunk |= matches!(request, Request::Chunk { .. });
                self.ask_for_state(to, request, ticket, env)
            }
            Output::RespondWithState { ticket, response } => self.respond(ticket, response, env),
            Output::Wake => self.trainer.wake(),
            Output::Log(_, line) => {
                promise!("agreement", !line.contains("this is a bug"), "{line}");
                if line.contains("the members no longer hold") {
                    self.check_round_is_forgotten();
                }
                let has_stepped = self.consensus().position().round > 0;
                env.stats.stale_copies +=
                    u64::from(has_stepped && line.contains("loaded a checkpoint"));
                env.stats.slow_links += u64::from(line.contains("this worker is slow"));
                self.note(env, format_args!("says: {line}"));
            }
            Output::Committed(record) => self.committed(&record, env),
            Output::Reached(Milestone::Voted, step) => {
                self.note(env, format_args!("is ready with step {step}"));
                self.voted_in = self.ring;
                if self.toy.read().has_diverged.take() {
                    env.divergers.entry(self.ring).or_default().insert(self.id());
                    env.diverged_in.insert(self.ring, self.consensus().position().round);
                }
                env.reached(Moment::Ready);
            }
            Output::Failed => {
                let error = self.worker.failure().expect("it has failed").clone();
                self.fail(&error, env);
            }
            Output::Gather { to, id, message } => self.send_gather(&to, id, message, env),
            Output::NoteLoss(loss) => self.note_loss(&loss, env),
            Output::Inquire => self.probe(None, env),
            Output::Retest(probe) => self.probe(Some(probe), env),
            _ => {}
        }
    }

    fn committed(&mut self, record: &Record, env: &mut Env) {
        let latest = self.worker.unseen().max_by_key(|outcome| outcome.at.round);
        let outcome = Rc::new(Outcome::of(latest.expect("it has just committed")));
        env.checker.skipped(&outcome, &record.late);
        promise!("recovery", outcome.attempt.round < MOST_ROUNDS, "rounds multiply without end");
        env.checker.committed(&outcome);
        env.checker.requests.committed(&outcome, &mut self.toy.write().requests);
        if outcome.sum.is_some() {
            self.check_flush_comes(outcome.result.flushed, record.summary.is_some(), env);
        }
        env.stats.commits_after_stopping += u64::from(record.summary.is_none());
        let has_sent = self.toy.read().has_sent.take();
        if record.late.iter().any(|&rank| record.names[rank] == self.me.name) {
            self.note(env, format_args!("is skipped in round {}", outcome.attempt.round));
            env.stats.abstentions += 1;
            env.stats.abstentions_part_way += u64::from(has_sent);
        } else {
            self.last_counted = Some(record.step);
            env.stats.turns += u64::from(self.consensus().slowness().is_some());
        }
        env.reached(Moment::Commit);
    }

    /// Tells the checker when the protocol says that a contribution has not counted.
    fn settle_doubt(&mut self, env: &mut Env) {
        let round = self.consensus().position().round;
        self.unsettled.take_if(|attempt| attempt.round < round);
        if !(self.consensus().in_doubt() || self.is_dead())
            && let Some(attempt) = self.unsettled.take()
        {
            self.note(env, format_args!("is told that round {} did not count", attempt.round));
            env.checker.disowned(self.name, attempt);
        }
    }

    /// Whether the process lives to have its next effect.
    fn survives(&mut self) -> bool {
        self.fuse = self.fuse.saturating_sub(1);
        !self.is_dead()
    }

    fn exit(&mut self) {
        self.fuse = 0;
    }

    fn send(&mut self, to: Incarnation, packet: Packet, env: &mut Env) {
        if self.survives() {
            env.send(self.id(), to, packet);
        }
    }

    fn call_store(&mut self, operation: Operation, env: &mut Env) {
        if self.survives() {
            env.call_store(self.id(), operation);
        }
    }

    fn save_file(&mut self, file: ResidualFile, env: &mut Env) {
        if self.survives() {
            let host = &mut env.hosts[self.host()];
            let replaced = std::mem::replace(&mut host.file, file);
            if env.rng.percent(20) {
                host.old_file = replaced;
            }
        }
    }

    fn note(&self, env: &Env, what: fmt::Arguments<'_>) {
        if !self.is_dead() {
            note!(env, "{}/{} {what}", self.me.name, self.id().0);
        }
    }
}

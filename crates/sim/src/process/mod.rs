//! One life of a worker: the production [`Consensus`], inside a model of the runtime that drives it.

mod catch_up;
mod checkpoints;
mod exchange;
mod settling;
mod snapshot;
mod trainer;

use std::collections::BTreeSet;
use std::fmt;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use ringsum_protocol::{
    Attempt, CallId, CatchUp, Commit, Consensus, Fault, History, Incarnation, Output, Peer, Reason,
    RingId, Sharding, View,
};

use crate::agenda::{Event, Input};
use crate::env::{Env, Moment, host_of};
use crate::packet::Packet;
use crate::residual::ResidualFile;
use crate::store::Operation;
use crate::tokens::{Name, Shard};
use crate::trace::{Trace, note};
use exchange::{Exchange, Inbox};
pub use snapshot::Call as StateCall;
use snapshot::Snapshots;
use trainer::Trainer;

const CHORES_EVERY: Duration = Duration::from_millis(300);

pub struct Process {
    me: Peer,
    name: Name,
    pub worker: Consensus,
    /// The number of effects on the world that it has left, so that it can die between any two.
    pub fuse: u64,
    trainer: Trainer,
    file: ResidualFile,
    inbox: Inbox,
    exchange: Option<Exchange>,
    /// An attempt that we contributed to, and whose fate our caller has not been told.
    unsettled: Option<Attempt>,
    pub catch_up: CatchUp<Shard>,
    open_calls: BTreeSet<CallId>,
    snapshots: Snapshots,
    /// Some view has listed this incarnation.
    listed: bool,
    /// The last ring in which we were asked for admission, which that ring will stop to give.
    asked_in: Option<RingId>,
    wants_to_leave: bool,
    /// Of its model: as in [`Position::epoch`](ringsum_protocol::Position::epoch).
    epoch: u64,
    must_load: bool,
    /// The sums that it has taken part in since it came to want a flush.
    flush_awaited_for: Option<u32>,
    diverges: bool,
    next_tick: Duration,
}

impl Process {
    pub fn start(me: Peer, view: Arc<View>, env: &mut Env) -> Self {
        let host = &mut env.hosts[host_of(me.incarnation)];
        host.running = Some(me.incarnation);
        let (scenario, file) = (&env.scenario, host.file.clone());
        let worker = Consensus::new(me.clone(), scenario.timing, view, env.agenda.now());
        let history = History::new(Sharding::new(scenario.result_bytes), scenario.retention);
        let mut process = Self {
            name: host.name,
            file,
            catch_up: CatchUp::new(&worker, scenario.shares_model, history),
            worker,
            me,
            fuse: u64::MAX,
            trainer: Trainer::default(),
            inbox: Inbox::new(),
            exchange: None,
            unsettled: None,
            open_calls: BTreeSet::new(),
            snapshots: Snapshots::default(),
            listed: false,
            asked_in: None,
            wants_to_leave: false,
            epoch: 0,
            must_load: false,
            flush_awaited_for: None,
            diverges: false,
            next_tick: Duration::MAX,
        };
        process.note(env, format_args!("starts"));
        process.compute(env);
        env.agenda.after(Duration::ZERO, Event::Process(process.id(), Input::Chores));
        process.carry_out(env);
        process
    }

    pub fn id(&self) -> Incarnation {
        self.me.incarnation
    }

    fn host(&self) -> usize {
        host_of(self.id())
    }

    pub fn is_dead(&self) -> bool {
        self.fuse == 0
    }

    /// Whether no fault that was aimed at it has yet to take effect.
    pub fn is_untroubled(&self) -> bool {
        let doomed = self.fuse < u64::MAX / 2;
        let ordered = self.wants_to_leave
            || self.diverges
            || self.trainer.bad_gradients > 0
            || self.worker.is_faulty();
        let will_stop = self.asked_in == Some(self.worker.view().ring);
        !(doomed || ordered || will_stop || self.worker.is_stopped())
    }

    pub fn has_counted_since(&self, step: u64) -> bool {
        self.trainer.last_counted.is_some_and(|last| last >= step)
    }

    pub fn handle(&mut self, input: Input, env: &mut Env) {
        if env.trace == Trace::Everything {
            self.note(env, format_args!("gets {input:?}"));
        }
        let now = env.now();
        match input {
            Input::Packet(from, packet) => self.receive(from, packet, env),
            Input::Suspect(peer, fault) => self.suspect(peer, fault, env),
            Input::Read(result) => self.worker.store_read(result, now),
            Input::Swapped(result) => self.worker.store_swapped(result, now),
            Input::Query(from, id, query) => self.answer(&from, id, query, env),
            Input::Reply(id, reply) => self.hear_reply(id, reply, env),
            Input::LookedUp(view) => self.catch_up.looked_up(&self.worker, view.as_deref()),
            Input::StateRequest(call) => self.take_state_request(*call, env),
            Input::StateResponse(response) => self.take_state_response(*response, env),
            Input::Computed(id) => self.computed(id, env),
            Input::Order(order) => self.obey(order, env),
            Input::Tick(due) if due == self.next_tick => {
                self.next_tick = Duration::MAX;
                self.look(env);
            }
            Input::Tick(_) => return,
            Input::Chores => self.do_chores(env),
        }
        self.tick(env);
        self.advance_transfer(env);
        self.advance_catch_up(env);
        self.exchange_pieces(env);
        self.tick(env);
        self.serve_skipped(env);
        self.tick(env);
        // A round may have committed, and we may be abstaining from the next.
        self.exchange_pieces(env);
        self.tick(env);
        self.settle_doubt(env);
        self.advance_transfer(env);
        self.tick(env);

        let deadlines =
            [self.worker.deadline(), self.catch_up.deadline(), self.transfer_deadline(now)]
                .into_iter()
                .flatten();
        let next = deadlines.fold(self.worker.next_look(), Duration::min);
        let due = next.clamp(now, now + self.worker.tick_interval());
        if due < self.next_tick {
            self.next_tick = due;
            env.agenda.at(due, Event::Process(self.id(), Input::Tick(due)));
        }
    }

    fn tick(&mut self, env: &mut Env) {
        self.carry_out(env);
        if self.trainer.is_backlog_full() && env.scenario.shares_model {
            self.worker.run_out_of_room(env.now());
        }
        self.worker.set_can_abstain(self.has_room_to_abstain());
        self.worker.tick(env.now());
        self.carry_out(env);
    }

    fn receive(&mut self, from: Incarnation, packet: Packet, env: &mut Env) {
        match packet {
            Packet::Protocol(message) => self.worker.receive(from, message, env.now()),
            Packet::Piece(attempt, label, piece) => _ = self.inbox.insert((attempt, label), piece),
        }
    }

    fn suspect(&mut self, peer: Incarnation, fault: Fault, env: &mut Env) {
        env.breaking.remove(&(self.id(), peer));
        // Across a partition, an attempt to dial again only times out.
        let within_reach = env.network.connects(self.host(), host_of(peer), env.now());
        let fault = if within_reach { fault } else { Fault::Silent };
        if self.worker.is_stopped() || self.worker.neighbours().any(|w| w.incarnation == peer) {
            self.catch_up.lost_touch(peer, fault);
            self.worker.suspect(peer, fault, env.now());
        }
    }

    fn look(&mut self, env: &Env) {
        if env.now() >= self.worker.next_look() {
            let sample = |peer: &Peer| env.sample_link(peer.incarnation, self.id());
            self.worker.look(&Vec::from_iter(self.worker.neighbours().map(sample)), env.now());
        }
    }

    fn do_chores(&mut self, env: &mut Env) {
        let neighbours = Vec::from_iter(self.worker.neighbours().map(|peer| peer.incarnation));
        for peer in neighbours {
            if env.is_gone(peer, self.id()) {
                self.worker.suspect(peer, Fault::Gone, env.now());
            }
        }
        let delay = env.rng.up_to(CHORES_EVERY);
        env.agenda.after(delay, Event::Process(self.id(), Input::Chores));
    }

    fn carry_out(&mut self, env: &mut Env) {
        while let Some(output) = self.worker.poll() {
            match output {
                Output::Send { to, message } => self.send(to, Packet::Protocol(message), env),
                Output::Commit(commit) => self.commit(&commit, env),
                Output::Ring(view) => self.enter(&view, env),
                Output::Silent(peer) => self.suspect(peer, Fault::Silent, env),
                Output::Ping | Output::Disconnect(_) => {}
                Output::ReadStore => self.call_store(Operation::Read, env),
                Output::SwapStore { version, view } => {
                    let parent = self.worker.view().ring;
                    self.call_store(Operation::Swap { version, view, parent }, env);
                }
                Output::Seek(view) => self.catch_up.seek(&self.worker, &view),
                Output::StoreForgot => {
                    self.call_store(Operation::Signpost(self.worker.view().clone()), env);
                }
                Output::StaleCopy => {
                    env.stats.stale_copies += 1;
                    self.withdraw(env);
                    self.catch_up.missed_rollback(&self.worker);
                }
                Output::Replaced | Output::MissedCheckpoint => self.exit(),
            }
        }
    }

    fn commit(&mut self, commit: &Commit, env: &mut Env) {
        let exchange = self.exchange.take().filter(|exchange| exchange.attempt == commit.attempt);
        let was_late = exchange.as_ref().is_some_and(|ours| commit.skipped.contains(&ours.rank));
        let outcome = exchange.and_then(|exchange| exchange.outcome);
        let outcome = outcome.expect("told to commit an attempt whose result we do not hold");
        let outcome = Rc::new(outcome);
        env.checker.skipped(commit.attempt, &commit.skipped);
        if outcome.sum.is_some() {
            self.check_flush_comes(outcome.result.flushed, env);
            self.file.commit();
            self.save_file(env);
        }
        self.inbox.retain(|(attempt, _), _| attempt.round > commit.attempt.round);
        env.stats.commits_after_stopping += u64::from(commit.summary.is_none());
        self.keep_history(commit, &outcome, env);
        if let Some(summary) = commit.summary {
            let (next, view) = (commit.attempt.round + 1, self.worker.view());
            self.snapshots.transfer.committed(summary.snapshots, next, view, env.now());
        }
        if was_late {
            self.keep_skipped(outcome, env);
        } else {
            self.trainer.last_counted = Some(commit.attempt.step);
            self.deliver(&outcome, env);
        }
        env.reached(Moment::Commit);
    }

    fn enter(&mut self, view: &Arc<View>, env: &mut Env) {
        self.note(env, format_args!("enters ring {}.{:x}", view.ring.number, view.ring.nonce));
        if !self.is_dead() {
            env.checker.entered(view);
        }
        self.catch_up.enter_view(&self.worker, view);
        self.follow_version(view, env);
        if let Some(rank) = view.rank_of(self.id()) {
            self.worker.meet(env.routes(view).peers(rank));
        }
        let absentee = view.absentee(&self.me.name).filter(|a| a.worker == self.me);
        if absentee
            .is_some_and(|absentee| matches!(absentee.reason, Reason::Diverged | Reason::NonFinite))
        {
            self.exit();
        }
        env.reached(Moment::Ring);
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

    fn save_file(&mut self, env: &mut Env) {
        if self.survives() {
            let host = &mut env.hosts[self.host()];
            let replaced = std::mem::replace(&mut host.file, self.file.clone());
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

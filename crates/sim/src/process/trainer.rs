//! The caller: it computes gradients, sees rounds, and sometimes hangs, gives up or goes away.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use ringsum_protocol::{NON_FINITE_LIMIT, Proposal, Reason};

use super::Process;
use crate::agenda::{Event, Input, Order};
use crate::env::{Env, host_of};
use crate::harm::Harm;
use crate::residual::ResidualFile;
use crate::routes::LANES;
use crate::tokens::{Gradient, Outcome};

/// Few enough for a hung trainer to fill.
const BACKLOG_ROUNDS: usize = 12;

#[derive(Default)]
pub struct Trainer {
    state: State,
    hung_until: Duration,
    /// How many of its next gradients are not finite.
    pub bad_gradients: u32,
    /// It takes its gradient back as soon as it is told that this is safe.
    gives_up: bool,
    /// Part of its gradient has left.
    pub has_sent: bool,
    /// Rounds that committed while it was late.
    backlog: VecDeque<Rc<Outcome>>,
    /// The last step that counted its gradient.
    pub last_counted: Option<u64>,
}

#[derive(Default)]
enum State {
    Computing(u64),
    /// It has handed in the first lane's part.
    Streaming(Gradient),
    Waiting(Gradient),
    /// It has no gradient, and waits for the round that goes on without it.
    #[default]
    SittingOut,
    /// It hands in nothing to each round, and closes if it has not left by then.
    Leaving {
        until: Duration,
    },
}

impl Trainer {
    pub fn gradient(&self) -> Option<Gradient> {
        match self.state {
            State::Waiting(gradient) => Some(gradient),
            _ => None,
        }
    }

    /// Its gradient, if it has handed in the part that this lane needs.
    pub fn supplied(&self, lane: usize) -> Option<Gradient> {
        match self.state {
            State::Streaming(gradient) if lane == 0 => Some(gradient),
            _ => self.gradient(),
        }
    }

    pub fn is_in_a_call(&self, now: Duration) -> bool {
        now >= self.hung_until
    }

    pub fn is_backlog_full(&self) -> bool {
        self.backlog.len() >= BACKLOG_ROUNDS
    }

    pub fn backlog(&self) -> impl Iterator<Item = &Rc<Outcome>> {
        self.backlog.iter()
    }

    pub fn has_backlog(&self) -> bool {
        !self.backlog.is_empty()
    }

    pub fn is_leaving(&self) -> bool {
        matches!(self.state, State::Leaving { .. })
    }
}

impl Process {
    pub(super) fn compute(&mut self, env: &mut Env) {
        self.trainer.has_sent = false;
        if self.wants_to_leave {
            if !self.trainer.is_leaving() {
                let patience = env.leavers_patience();
                self.trainer.state = State::Leaving { until: env.now() + patience };
                self.worker.leave();
                self.flush_awaited_for.get_or_insert(0);
            }
            return self.relay(env);
        }
        let id = env.new_gradient_id();
        self.trainer.state = State::Computing(id);
        self.work_on(id, env);
    }

    /// What a caller does while it is in `leave`.
    pub(super) fn relay(&mut self, env: &mut Env) {
        let State::Leaving { until } = self.trainer.state else { return };
        self.take_skipped(usize::MAX, env);
        if self.worker.has_left() {
            env.stats.leaves += 1;
            self.close(env);
        } else if env.now() >= until || self.catch_up.needs_snapshot() {
            *env.stats.faults.entry(Harm::Close).or_default() += 1;
            self.close(env);
        } else {
            self.worker.hand_in(env.now());
        }
    }

    fn work_on(&mut self, id: u64, env: &mut Env) {
        let done = env.now().max(self.trainer.hung_until) + env.time_to_compute(self.host());
        env.agenda.at(done, Event::Process(self.id(), Input::Computed(id)));
    }

    pub(super) fn computed(&mut self, id: u64, env: &mut Env) {
        let (now, current) = (env.now(), self.worker.position().round);
        match self.trainer.state {
            State::Computing(computing) if computing == id => {
                let round = current - self.trainer.backlog.len() as u64;
                if !self.load_if_due(round, env) {
                    return self.work_on(id, env);
                }
                let bad = self.trainer.bad_gradients > 0 || self.worker.is_faulty();
                self.trainer.bad_gradients = self.trainer.bad_gradients.saturating_sub(1);
                self.trainer.state = State::Streaming(Gradient { id, round, bad });
                self.worker.supply(round, 1, LANES, now);
                self.work_on(id, env);
            }
            State::Streaming(gradient) if gradient.id == id => {
                self.trainer.state = State::Waiting(gradient);
                if gradient.round == current {
                    self.worker.hand_in(now);
                }
            }
            _ => {}
        }
    }

    /// Gives the caller the rounds that skipped it, if it is in a call. It then usually catches up
    /// before it computes again.
    pub(super) fn serve_skipped(&mut self, env: &mut Env) {
        self.relay(env);
        let is_sitting_out = matches!(self.trainer.state, State::SittingOut);
        let has_outcome = self.trainer.gradient().is_some() && !self.trainer.backlog.is_empty();
        if !(is_sitting_out || has_outcome) {
            return;
        }
        let catches_up = is_sitting_out || env.rng.percent(80);
        self.take_skipped(if catches_up { usize::MAX } else { 1 }, env);
        if catches_up && !self.must_load && self.worker.is_sitting_out(env.now()) {
            self.trainer.state = State::SittingOut;
            self.worker.await_commit(env.now());
        } else {
            self.compute(env);
        }
    }

    /// Comes before anything that is fetched from other members.
    pub(super) fn empty_backlog(&mut self, env: &mut Env) {
        if !self.trainer.backlog.is_empty() {
            self.take_skipped(usize::MAX, env);
            self.compute(env);
        }
    }

    fn take_skipped(&mut self, most: usize, env: &mut Env) {
        for _ in 0..most.min(self.trainer.backlog.len()) {
            let outcome = self.trainer.backlog.pop_front().expect("it was counted");
            self.see(&outcome, env);
            self.worker.take_skipped(env.now());
        }
    }

    /// The round has committed while we abstained.
    pub(super) fn keep_skipped(&mut self, outcome: Rc<Outcome>, env: &mut Env) {
        self.note(env, format_args!("is skipped in round {}", outcome.attempt.round));
        env.stats.abstentions += 1;
        env.stats.abstentions_part_way += u64::from(std::mem::take(&mut self.trainer.has_sent));
        self.trainer.backlog.push_back(outcome);
        self.unsettled = None;
    }

    pub(super) fn has_room_to_abstain(&self) -> bool {
        !self.trainer.is_backlog_full()
    }

    pub(super) fn deliver(&mut self, outcome: &Rc<Outcome>, env: &mut Env) {
        self.see(outcome, env);
        self.unsettled = None;
        self.compute(env);
    }

    fn see(&mut self, outcome: &Rc<Outcome>, env: &mut Env) {
        self.note(env, format_args!("sees round {}", outcome.attempt.round));
        if self.survives() {
            env.checker.delivered(self.id(), outcome);
        }
        self.trainer.gives_up = false;
        self.come_to(outcome.attempt.round + 1, env);
    }

    pub(super) fn obey(&mut self, order: Order, env: &mut Env) {
        match order {
            Order::Hang(until) => self.trainer.hung_until = until,
            Order::BadGradient => {
                let is_faulty = env.rng.percent(30);
                self.trainer.bad_gradients = if is_faulty { NON_FINITE_LIMIT + 1 } else { 1 };
            }
            Order::Diverge => self.diverges = true,
            Order::Withdraw => self.trainer.gives_up = self.trainer.gradient().is_some(),
            Order::Interrupt => self.withdraw(env),
            Order::Leave => self.wants_to_leave = true,
            Order::Flush => self.request_flush(),
            Order::WriteOff(of) => {
                env.checker.forfeits(env.hosts[host_of(of)].name);
                self.worker.propose(Proposal::WriteOff { of });
            }
            Order::Close => self.close(env),
        }
    }

    /// Tells the caller, and the checker, when the protocol says that a gradient has not counted.
    pub(super) fn settle_doubt(&mut self, env: &mut Env) {
        if self.worker.in_doubt() || self.is_dead() {
            return;
        }
        if let Some(attempt) = self.unsettled.take() {
            self.note(env, format_args!("is told that round {} did not count", attempt.round));
            env.checker.disowned(self.name, attempt);
        }
        if std::mem::take(&mut self.trainer.gives_up) {
            env.checker.withdrawn(self.trainer.gradient().expect("it was waiting"));
            self.withdraw(env);
        }
    }

    pub(super) fn withdraw(&mut self, env: &mut Env) {
        if self.trainer.gradient().is_some() {
            self.note(env, format_args!("withdraws its gradient"));
            let sent = self.exchange.as_ref().is_some_and(|exchange| {
                exchange.has_sent() && self.worker.attempt() == Some(exchange.attempt)
            });
            self.worker.withdraw(sent, env.now());
            self.trainer.gives_up = false;
            self.compute(env);
        }
    }

    fn close(&mut self, env: &mut Env) {
        if !self.worker.is_flushed() {
            env.checker.forfeits(self.name);
        }
        self.worker.excuse(Reason::Closed, env.now());
        self.carry_out(env);
        self.file = ResidualFile::default();
        self.save_file(env);
        env.hosts[self.host()].retired = true;
        self.exit();
    }
}

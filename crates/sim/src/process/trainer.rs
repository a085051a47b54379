//! The caller: it computes gradients, sees rounds, and sometimes hangs, gives up or goes away.

use std::rc::Rc;
use std::time::Duration;

use ringsum_protocol::{NON_FINITE_LIMIT, Proposal, Reason};

use super::Process;
use crate::agenda::{Event, Input, Order};
use crate::env::{Env, host_of};
use crate::residual::ResidualFile;
use crate::tokens::{Gradient, Outcome};

#[derive(Default)]
pub struct Trainer {
    state: State,
    hung_until: Duration,
    /// How many of its next gradients are not finite.
    pub bad_gradients: u32,
    /// It takes its gradient back as soon as it is told that this is safe.
    gives_up: bool,
}

#[derive(Default)]
enum State {
    Computing(u64),
    Waiting(Gradient),
    #[default]
    Leaving,
}

impl Trainer {
    pub fn gradient(&self) -> Option<Gradient> {
        match self.state {
            State::Waiting(gradient) => Some(gradient),
            _ => None,
        }
    }

    pub fn wants_admission(&self, now: Duration) -> bool {
        !self.is_leaving() && now >= self.hung_until
    }

    pub fn is_leaving(&self) -> bool {
        matches!(self.state, State::Leaving)
    }
}

impl Process {
    pub(super) fn compute(&mut self, env: &mut Env) {
        if self.wants_to_leave {
            self.trainer.state = State::Leaving;
            return;
        }
        let id = env.new_gradient_id();
        let done = env.now().max(self.trainer.hung_until) + env.rng.up_to(env.scenario.compute);
        self.trainer.state = State::Computing(id);
        env.agenda.at(done, Event::Process(self.id(), Input::Computed(id)));
    }

    pub(super) fn computed(&mut self, id: u64, env: &mut Env) {
        if matches!(self.trainer.state, State::Computing(current) if current == id) {
            let bad = self.trainer.bad_gradients > 0 || self.worker.is_faulty();
            self.trainer.bad_gradients = self.trainer.bad_gradients.saturating_sub(1);
            let round = self.worker.position().round;
            self.trainer.state = State::Waiting(Gradient { id, round, bad });
            self.worker.hand_in(env.now());
        }
    }

    pub(super) fn deliver(&mut self, outcome: Rc<Outcome>, env: &mut Env) {
        self.note(env, format_args!("sees round {}", outcome.attempt.round));
        if self.survives() {
            env.checker.delivered(self.id(), &outcome);
        }
        self.history.push(outcome);
        (self.unsettled, self.trainer.gives_up) = (None, false);
        self.compute(env);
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
            Order::WriteOff(of) => {
                env.checker.forfeits(env.hosts[host_of(of)].name);
                self.worker.propose(Proposal::WriteOff { of }, env.now());
            }
            Order::Close => {
                env.checker.forfeits(self.name);
                self.worker.excuse(Reason::Closed, env.now());
                self.carry_out(env);
                self.exit_for_good(env);
            }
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

    fn withdraw(&mut self, env: &mut Env) {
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

    pub(super) fn exit_for_good(&mut self, env: &mut Env) {
        self.file = ResidualFile::default();
        self.save_file(env);
        env.hosts[self.host()].retired = true;
        self.exit();
    }
}

//! One turn, as the caller sees it: handing in tensors, and being given the next turn's outcome.
//!
//! Every call gives the very next turn, whether it commits now, committed while the caller was
//! interrupted, or is replayed. So the caller's model is always that of `State::seen`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;
use ringsum_protocol::Blocked;

use super::{Caller, Model, Ring};
use crate::engine::{Gradient, Refusal, Submission};
use crate::error::Error;
use crate::node::{Outcome, State};
use crate::report::Report;

/// A call that has seen this many attempts fail, and has waited long, is refused.
const HOPELESS_ATTEMPTS: u32 = 8;

/// A committed step. Its sums are in [`Ring::sums`].
pub struct Step {
    pub number: u64,
    pub members: Arc<Vec<String>>,
    pub report: Report,
}

impl Ring {
    /// Starts to hand in a gradient. One that was begun and not finished is taken back.
    pub fn begin(&self, caller: &mut dyn Caller) -> Result<(), Error> {
        let mut state = self.node.state.lock();
        if let Some(failure) = &state.failure {
            return Err(failure.clone());
        }
        self.withdraw(&mut state);
        self.donate_model(&mut state, caller)?;
        state.submission = Some(Submission::new(state.seen.turn, self.layout().tensors().len()));
        self.node.follow_up(&mut state);
        Ok(())
    }

    /// Hands in tensors, each once. They must not change until [`Ring::finish`] has returned.
    pub fn add(&self, gradients: impl IntoIterator<Item = (usize, Gradient)>) {
        self.node.update(|State { submission, run, .. }, _| {
            let Some(submission) = submission else { return };
            for (tensor, gradient) in gradients {
                assert_eq!((*gradient).as_ref().len(), self.layout().tensor_values(tensor).len());
                assert!(submission.gradients[tensor].replace(gradient).is_none(), "added twice");
                run.iter_mut().for_each(|run| run.supply(tensor));
            }
        });
    }

    /// Makes this turn a refusal on every member. `reason` follows "tensor T of worker W".
    pub fn refuse(&self, tensor: String, reason: String) {
        let refusal =
            Refusal { overflow: false, worker: self.node.config.name.clone(), tensor, reason };
        if let Some(submission) = &mut self.node.state.lock().submission {
            submission.refusal.get_or_insert(refusal);
        }
    }

    /// Waits for the next turn's outcome.
    pub fn finish(&self, caller: &mut dyn Caller) -> Result<Step, Error> {
        let began = Instant::now();
        self.node.update(|state, now| {
            let Some(submission) = &mut state.submission else { return };
            submission.finished = Some(began);
            state.run.iter_mut().for_each(|run| run.seal());
            if submission.turn == state.member.position().turn {
                state.member.hand_in(now);
            }
        });
        let mut patience = Patience::new(self);
        let step = self.wait(caller, Model::AtRest, |state| {
            self.next_turn(state).or_else(|| match &state.submission {
                _ if state.failure.is_some() => None,
                Some(_) => patience.run_out(state).map(Err),
                // A model has been loaded. Any other error would invite the same gradient again.
                None => (state.is_level() || patience.run_out(state).is_some())
                    .then_some(Err(Error::StaleGradient)),
            })
        });
        self.withdraw(&mut self.node.state.lock());
        step
    }

    /// The next turn that was committed without the caller, or `None` once we are level and seated.
    pub fn next_missed(&self, caller: &mut dyn Caller) -> Result<Option<Step>, Error> {
        self.withdraw(&mut self.node.state.lock());
        let mut patience = Patience::new(self);
        self.wait(caller, Model::AtRest, |state| match self.next_turn(state) {
            Some(step) => Some(step.map(Some)),
            None if state.failure.is_some() => None,
            None if state.is_level() && !state.member.in_doubt() => Some(Ok(None)),
            None => patience.run_out(state).map(Err),
        })
    }

    /// Takes back the gradient, so that we never read it again.
    pub(super) fn withdraw(&self, state: &mut MutexGuard<'_, State>) {
        if let Some(submission) = state.submission.take() {
            let underway =
                submission.attempts > 0 && submission.turn == state.member.position().turn;
            state.run = None;
            state.member.withdraw(underway, self.node.now());
            self.node.follow_up(state);
        }
    }

    fn next_turn(&self, state: &mut MutexGuard<'_, State>) -> Option<Result<Step, Error>> {
        if state.outcome.is_none() && state.failure.is_none() {
            self.replay(state);
        }
        let Outcome { turn, mut measures, summary } = state.outcome.take()?;
        let number = state.seen.step;
        state.seen = state.member.position();
        assert_eq!(state.seen.turn, turn.number + 1, "the caller sees turns in order");

        let attempts = state.submission.as_ref().map_or(0, |submission| submission.attempts);
        // Errors are relative to what was rounded: a count of frames can outweigh a whole gradient.
        let exact = measures.iter_mut().zip(self.layout().tensors()).filter(|(_, spec)| spec.exact);
        exact.for_each(|(measure, _)| measure.sum_energy = 0.0);
        let report = Report::new(measures, summary, number, attempts);
        Some(match turn.refusal {
            Some(refusal) => Err(Error::BadInput(refusal)),
            None => Ok(Step { number, members: turn.members, report }),
        })
    }

    /// Makes the next turn that we missed the outcome, if it has been fetched.
    fn replay(&self, state: &mut MutexGuard<'_, State>) {
        let Some(piece) = state.catch_up.missed.front().cloned() else { return };
        let (turn, position) = (&piece.turn, state.member.position());
        assert_eq!(turn.number, position.turn, "turns are fetched in order");
        let measures = MutexGuard::unlocked(state, || {
            let mut workspace = self.node.workspace.write();
            (workspace.state_digest() == turn.state_digest).then(|| match turn.refusal {
                Some(_) => Vec::new(),
                None => workspace.replay(position.step, &piece.bytes, self.node.threads()),
            })
        });
        match measures {
            Some(measures) => {
                state.catch_up.missed.pop_front();
                state.member.caught_up(position.after(turn.ring, turn.verdict));
                state.outcome = Some(Outcome { turn: turn.clone(), measures, summary: None });
            }
            None => {
                let why = "the codec's state is not that which the members had for";
                if let Err(error) = state.fall_back_on_snapshot(&self.node, why) {
                    self.node.fail(state, error);
                }
            }
        }
        if state.catch_up.missed.len() < 2 {
            self.node.lagging.notify_one();
        }
    }
}

impl State {
    /// Why we are getting no further, if we know.
    pub(super) fn trouble(&self) -> Option<String> {
        let outsider = self.catch_up.trouble.clone().filter(|_| !self.is_level());
        self.member.blocked().map(Blocked::to_string).or(outsider)
    }

    /// Whether a gradient of the caller's may count in a turn that it has not been given.
    fn may_have_counted(&self, name: &str) -> bool {
        let counted = self.member.record().find(name).and_then(|(_, account)| account.counted);
        self.member.in_doubt() || counted.is_some_and(|attempt| attempt.turn >= self.seen.turn)
    }
}

/// Decides when a call has waited long enough, and what it then says.
pub(super) struct Patience<'a> {
    ring: &'a Ring,
    began: Instant,
    troubled: Option<Instant>,
}

impl<'a> Patience<'a> {
    pub fn new(ring: &'a Ring) -> Self {
        Self { ring, began: Instant::now(), troubled: None }
    }

    pub fn run_out(&mut self, state: &State) -> Option<Error> {
        let config = &self.ring.node.config;
        let (refuse_after, step_timeout) = (config.refuse_after(), config.timing.step_timeout);
        let (waited, attempts) =
            (self.began.elapsed(), state.submission.as_ref().map_or(0, |s| s.attempts));
        let trouble = state.trouble();
        self.troubled = trouble.as_ref().map(|_| self.troubled.unwrap_or_else(Instant::now));
        // A store that is down is likely to be back soon, and needs nothing of the caller.
        let limit = match state.member.blocked() {
            Some(Blocked::StoreUnreachable(_)) => step_timeout.max(refuse_after),
            _ => refuse_after,
        };
        let hopeless = (attempts >= HOPELESS_ATTEMPTS && waited > 4 * refuse_after)
            || (attempts > 1 && waited > 2 * step_timeout + refuse_after);
        let why = match trouble {
            Some(trouble) if self.troubled.map_or(Duration::ZERO, |at| at.elapsed()) >= limit => {
                trouble
            }
            _ if hopeless => format!(
                "{attempts} rings in a row have failed, and leaving out the worker at fault would \
                 leave fewer than min_workers; the log names it"
            ),
            _ => return None,
        };
        let step = state.seen.step;
        Some(if state.may_have_counted(&config.name) {
            Error::OutcomeUnknown(format!(
                "step {step} may or may not have committed with this worker's gradient: {why}. \
                 Call again with the same gradient to find out"
            ))
        } else {
            Error::StepAborted(format!("step {step} is refused, and nothing has changed: {why}"))
        })
    }
}

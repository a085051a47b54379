//! One round, as the caller sees it: handing in tensors, and being given the next round's outcome.
//!
//! Every call gives the very next round, whether it commits now, committed while the caller was
//! interrupted, or is replayed. So the caller's model is always that of `State::seen`.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::MutexGuard;
use ringsum_protocol::Unreplayable;

use super::wait_limit::WaitLimit;
use super::{Caller, Model, Ring};
use crate::engine::{Gradient, Grounds, Refusal, Submission};
use crate::error::Error;
use crate::history::verified_result;
use crate::node::{Outcome, State};
use crate::report::Report;
use crate::timeline::Activity;

/// A committed step. Its sums are in [`Ring::sums`].
pub struct Step {
    pub number: u64,
    pub members: Arc<Vec<String>>,
    pub skipped: Vec<String>,
    /// It left the residuals of its `members` and its `skipped` exactly zero.
    pub flushed: bool,
    pub report: Report,
}

impl Ring {
    /// Starts to hand in a gradient. One that was begun and not finished is taken back.
    pub fn begin(&self, _: &mut dyn Caller) -> Result<(), Error> {
        let mut state = self.node.state.lock();
        if let Some(failure) = &state.failure {
            return Err(failure.clone());
        }
        self.withdraw(&mut state);
        *self.last_result.lock() = None;
        let mut submission = Submission::new(state.seen.round, self.layout().tensors().len());
        submission.refusal =
            state.worker.is_faulty().then(|| Refusal::of_faulty(self.node.config.name.clone()));
        state.submission = Some(submission);
        self.node.follow_up(&mut state);
        Ok(())
    }

    /// Hands in a tensor, once. It must not change until [`Ring::finish`] has returned.
    pub fn add(&self, tensor: usize, gradient: Gradient) {
        self.admit(tensor, &gradient);
        self.node.inbox.put(tensor, gradient);
    }

    /// A whole round, for a caller that has all its tensors.
    pub fn allreduce(
        &self,
        gradients: Vec<(usize, Gradient)>,
        caller: &mut dyn Caller,
    ) -> Result<Step, Error> {
        self.begin(caller)?;
        gradients.iter().for_each(|(tensor, gradient)| self.admit(*tensor, gradient));
        self.node.update(|state, _| {
            for (tensor, gradient) in gradients {
                state.supply(tensor, gradient);
            }
        });
        self.finish(caller)
    }

    fn admit(&self, tensor: usize, gradient: &Gradient) {
        assert_eq!(gradient.source().value_count(), self.layout().tensor_values(tensor).len());
        self.node.timeline.mark(Activity::Add { tensor });
    }

    /// See [`Consensus::request_flush`](ringsum_protocol::Consensus::request_flush).
    pub fn request_flush(&self, step: Option<u64>) {
        self.node.state.lock().worker.request_flush(step);
    }

    /// Makes this round a refusal on every member. `reason` follows "tensor T of worker W".
    pub fn refuse(&self, tensor: String, reason: String) {
        let refusal = Refusal {
            grounds: Grounds::Input,
            worker: self.node.config.name.clone(),
            tensor,
            reason,
        };
        if let Some(submission) = &mut self.node.state.lock().submission {
            submission.refusal.get_or_insert(refusal);
        }
    }

    /// No more tensors are coming for this round.
    pub(super) fn hand_in(&self) {
        let began = Instant::now();
        self.node.timeline.mark(Activity::Finish);
        self.node.update(|state, now| {
            self.node.inbox.collect(state);
            let Some(submission) = &mut state.submission else { return };
            submission.finished = Some(began);
            state.run.iter_mut().for_each(|run| run.seal());
            if submission.round == state.worker.position().round {
                state.worker.hand_in(now);
            }
        });
    }

    /// Waits for the next round's outcome.
    pub fn finish(&self, caller: &mut dyn Caller) -> Result<Step, Error> {
        self.hand_in();
        let mut limit = WaitLimit::new(&self.node.config);
        let step = self.wait(caller, Model::AtRest, |state| {
            self.next_round(state).or_else(|| match &state.submission {
                _ if state.failure.is_some() => None,
                Some(_) => limit.reached(state).map(Err),
                // A model has been loaded. Any other error would invite the same gradient again.
                None => (state.is_caught_up() || limit.reached(state).is_some())
                    .then_some(Err(Error::StaleGradient)),
            })
        });
        self.withdraw(&mut self.node.state.lock());
        step
    }

    /// The next round that was committed without the caller, or `None` once we are caught up and
    /// admitted.
    pub fn next_missed(&self, caller: &mut dyn Caller) -> Result<Option<Step>, Error> {
        self.withdraw(&mut self.node.state.lock());
        let mut limit = WaitLimit::new(&self.node.config);
        self.wait(caller, Model::AtRest, |state| match self.next_round(state) {
            Some(step) => Some(step.map(Some)),
            None if state.failure.is_some() => None,
            // A gradient that was begun now would be late again.
            None if state.is_sitting_out(self.node.now()) => {
                state.worker.await_commit(self.node.now());
                None
            }
            None if state.is_caught_up() && !state.is_gradient_in_doubt() => Some(Ok(None)),
            None => limit.reached(state).map(Err),
        })
    }

    /// Takes back the gradient, so that we never read it again.
    pub(super) fn withdraw(&self, state: &mut MutexGuard<'_, State>) {
        let submission = state.submission.take();
        self.node.inbox.collect(state);
        if let Some(submission) = submission {
            let underway =
                submission.attempts > 0 && submission.round == state.worker.position().round;
            state.worker.withdraw(underway, self.node.now());
            self.node.follow_up(state);
        }
    }

    pub(super) fn next_round(
        &self,
        state: &mut MutexGuard<'_, State>,
    ) -> Option<Result<Step, Error>> {
        let took_part = state.outcome.is_some();
        if !took_part {
            self.node.take_skipped(state);
        }
        if state.outcome.is_none() && state.failure.is_none() {
            self.replay(state);
        }
        let Outcome { round, measures, summary, result } = state.outcome.take()?;
        *self.last_result.lock() = result.map(Arc::new);
        let (number, flushed) = (state.seen.step, state.seen.is_flush());
        assert_eq!(state.seen.round, round.number, "the caller sees rounds in order");
        state.seen = state.seen.after(round.ring, round.result);

        let counted = took_part || round.members.contains(&self.node.config.name);
        let counted = round.refusal.is_none().then_some(counted);
        let roll = [&round.members[..], &round.skipped];
        state.collectives.machine.note_delivered(round.number, roll, counted);
        let leader = state.collectives.machine.place().leader.as_deref();
        let is_spared = self.node.config.is_spared(leader);
        state.worker.set_spared(is_spared);

        let attempts = state.submission.as_ref().map_or(0, |submission| submission.attempts);
        let report = Report::new(measures, summary, number, attempts);
        Some(match round.refusal {
            Some(refusal) => Err(Error::BadInput(refusal)),
            None => {
                Ok(Step { number, members: round.members, skipped: round.skipped, flushed, report })
            }
        })
    }

    /// Makes the next round that we missed the outcome, if it has been fetched.
    fn replay(&self, state: &mut MutexGuard<'_, State>) {
        let Some(shards) = state.catch_up.next_missed().map(<[_]>::to_vec) else { return };
        let (round, position) = (&shards[0].round, state.worker.position());
        assert_eq!(round.number, position.round, "rounds are fetched in order");
        let measures = MutexGuard::unlocked(state, || {
            let frames = verified_result(&shards).ok_or(Unreplayable::Corrupt)?;
            let mut workspace = self.node.workspace.write();
            if workspace.state_digest() != round.state_digest {
                return Err(Unreplayable::OtherCodecState);
            }
            if round.refusal.is_some() {
                return Ok((Vec::new(), None));
            }
            let keep = |_| workspace.step_result(position, frames.clone());
            let result = self.node.config.divisor.map(keep);
            let is_partial = !round.skipped.is_empty();
            Ok((workspace.replay(position, &frames, is_partial, self.node.threads()), result))
        });
        let state = &mut **state;
        match measures {
            Ok((measures, result)) => {
                match state.catch_up_to(position.after(round.ring, round.result)) {
                    Ok(()) => {
                        state.catch_up.replayed(&state.worker);
                        state.outcome =
                            Some(Outcome { round: round.clone(), measures, summary: None, result });
                    }
                    Err(error) => self.node.fail(state, error),
                }
            }
            Err(why) => state.catch_up.cannot_replay(&state.worker, why),
        }
        self.node.lagging.notify_one();
    }
}

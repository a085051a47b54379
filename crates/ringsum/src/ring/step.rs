//! One round, as the caller sees it: handing in tensors, and being given the next round's outcome.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use parking_lot::MutexGuard;
use ringsum_protocol::{Call, Goal, Kind, Notes, Outcome, Position, Round, WriteOff};

use super::{Caller, Ring, digest_gradient};
use crate::Error;
use crate::backend::{Gradient, StepResult, Workspace};
use crate::node::State;
use crate::report::Report;
use crate::timeline::Activity;

/// A committed round. Unless that is a refusal, its sums are in [`Ring::sums`].
pub struct Step {
    pub number: u64,
    /// As people know it.
    pub model_step: u64,
    pub round: Round,
    pub notes: Notes,
    /// It left the residuals of its `members` and its `skipped` exactly zero.
    pub flushed: bool,
    /// It was an [owed](ringsum_protocol::Owed) round, and so has no sums. It is not `flushed`.
    pub is_owed: bool,
    /// The tensors that no member added. Their sums are written only if the step is a flush.
    pub absent: Vec<usize>,
    /// Has the sums of the tensors that were given rows, which are also among the `absent`.
    pub result: Option<Arc<StepResult>>,
    /// `None` for a refusal.
    pub report: Option<Report>,
}

impl Ring {
    /// Starts to hand in a gradient. One that was begun and not finished is taken back.
    pub fn begin(&self, _: &mut dyn Caller) -> Result<(), Error> {
        self.begin_with(Vec::new())
    }

    fn begin_with(&self, gradients: Vec<(usize, Gradient)>) -> Result<(), Error> {
        gradients.iter().for_each(|(tensor, gradient)| self.admit(*tensor, gradient));
        // The last result is freed outside the lock, since a flush's takes long.
        let begun = self.node.update(|state, now| {
            self.node.inbox.collect(state, now);
            self.give_up_finishing(state);
            state.worker.begin(now)?;
            self.node.has_non_finite.store(false, Relaxed);
            let last_result = self.last_result.lock().take();
            for (tensor, gradient) in gradients {
                state.worker.supply(tensor, gradient, now);
            }
            Ok(last_result)
        });
        begun.map(drop)
    }

    /// Hands in a tensor, once. It must not change until [`Ring::finish`] has returned.
    pub fn add(&self, tensor: usize, gradient: Gradient) {
        self.add_all(vec![(tensor, gradient)]);
    }

    /// The same for several, for which the network's thread wakes once.
    pub fn add_all(&self, gradients: Vec<(usize, Gradient)>) {
        gradients.iter().for_each(|(tensor, gradient)| self.admit(*tensor, gradient));
        self.node.inbox.put(gradients);
    }

    /// Lets the chunks of these tensors leave without them. None of them may then be added.
    pub fn omit(&self, tensors: &[usize]) {
        self.node.update(|state, now| {
            self.node.inbox.collect(state, now);
            tensors.iter().for_each(|&tensor| state.worker.omit(tensor, now));
        });
    }

    /// Whether a NaN or an infinity has been found in what was added. It takes no lock, since a
    /// backward pass asks, and it stays true until the next [`Ring::begin`].
    pub fn has_non_finite(&self) -> bool {
        self.node.has_non_finite.load(Relaxed)
    }

    /// A whole round, for a caller that has all its tensors.
    pub fn allreduce(
        &self,
        gradients: Vec<(usize, Gradient)>,
        note: Option<&[u8]>,
        caller: &mut dyn Caller,
    ) -> Result<Step, Error> {
        self.begin_with(gradients)?;
        self.finish(note, caller)
    }

    fn admit(&self, tensor: usize, gradient: &Gradient) {
        let len = self.layout().tensor_values(tensor).len();
        assert!(gradient.rows().is_some() || gradient.source().value_count() == len);
        self.node.timeline.mark(Activity::Add { tensor });
    }

    /// See [`Worker::request`](ringsum_protocol::Worker::request).
    pub fn request(&self, kind: Kind, step: Option<u64>) {
        self.node.state.lock().worker.request(kind, step);
    }

    /// See [`Worker::feed_optimizer`](ringsum_protocol::Worker::feed_optimizer).
    pub fn feed_optimizer(&self) {
        self.node.state.lock().worker.feed_optimizer();
    }

    /// Where the next round that the caller will be given begins.
    pub fn seen(&self) -> Position {
        self.node.state.lock().worker.seen()
    }

    /// The caller has thrown away these sums of the step that it was last given.
    pub fn discard(&self, step: u64, tensors: &[usize]) {
        let is_compressed = |&tensor: &usize| self.layout().usual_bits(tensor) < 32;
        let tensors = tensors.iter().copied().filter(is_compressed);
        let is_first = self.node.workspace.read().discard.lock().add(step, tensors);
        if is_first {
            let step = self.node.state.lock().worker.numbering().of(step);
            let why = format!("step {step} was discarded");
            self.write_off(WriteOff::EVERYONE.to_owned(), f64::NAN, &why);
        }
    }

    /// Makes this round a refusal on every member. `reason` follows "tensor T of worker W".
    pub fn refuse(&self, tensor: String, reason: String) {
        self.node.state.lock().worker.refuse(tensor, reason);
    }

    /// Lets the round go on as [`Ring::finish`] would, without waiting. That call must follow.
    pub fn hand_in(&self, note: Option<&[u8]>) {
        let mut state = self.node.state.lock();
        if let Some(note) = note {
            state.worker.note(Bytes::copy_from_slice(note));
        }
        let call = self.start_call(Goal::Finish, &mut state);
        *self.finishing.lock() = Some(call);
    }

    pub(super) fn start_call(&self, goal: Goal, state: &mut MutexGuard<'_, State>) -> Call {
        self.node.inbox.collect(state, self.node.now());
        self.give_up_finishing(state);
        if matches!(goal, Goal::Finish) {
            digest_gradient(state);
        }
        let call = Call::start(goal, &mut state.worker, self.node.now());
        self.node.follow_up(state);
        call
    }

    fn give_up_finishing(&self, state: &mut State) {
        if let Some(call) = self.finishing.lock().take() {
            call.end(&mut state.worker, None, self.node.now());
        }
    }

    /// Waits for the next round's outcome. All members are given the `note` with that round.
    pub fn finish(&self, note: Option<&[u8]>, caller: &mut dyn Caller) -> Result<Step, Error> {
        if let Some(note) = note.map(Bytes::copy_from_slice) {
            self.node.state.lock().worker.note(note);
        }
        self.node.timeline.mark(Activity::Finish);
        let outcome = self.call(Goal::Finish, caller)?;
        Ok(self.step_of(outcome.expect("it ends with a round or an error")))
    }

    /// See [`Goal::NextMissed`].
    pub fn next_missed(&self, caller: &mut dyn Caller) -> Result<Option<Step>, Error> {
        Ok(self.call(Goal::NextMissed, caller)?.map(|outcome| self.step_of(outcome)))
    }

    fn step_of(&self, outcome: Outcome<Workspace>) -> Step {
        let Outcome { at, round, notes, sums, summary, attempts, .. } = outcome;
        self.can_finish.store(true, Relaxed);
        let result = sums.as_ref().and_then(|sums| sums.result.clone());
        self.last_result.lock().clone_from(&result);
        let absent = sums.as_ref().map(|sums| sums.absent.clone()).unwrap_or_default();
        let report = sums.map(|sums| Report::new(sums, summary, round.members.len(), attempts));
        let model_step = self.node.state.lock().worker.numbering().of(at.step);
        let (flushed, is_owed) = (at.is_flush() && !at.is_owed_round(), at.is_owed_round());
        Step { number: at.step, model_step, round, notes, flushed, is_owed, absent, result, report }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use crate::ring::NoState;
    use crate::ring::checkpoint::tests::{Script, with_two_workers};

    #[test]
    fn a_nan_that_was_found_is_told_while_another_thread_has_the_lock() {
        with_two_workers(|ring, lose_the_other| {
            assert!(lose_the_other());
            ring.begin(&mut Script(NoState)).unwrap();
            ring.add(0, Arc::new(vec![f32::NAN; ring.layout().tensor_values(0).len()]));
            while !ring.node.state.lock().worker.has_non_finite() {
                std::thread::sleep(Duration::from_millis(10));
            }
            let held = ring.node.state.lock();
            assert!(ring.has_non_finite());
            drop(held);

            ring.begin(&mut Script(NoState)).unwrap();
            assert!(!ring.has_non_finite(), "the next gradient starts clean");
        });
    }
}

//! One round, as the caller sees it: handing in tensors, and being given the next round's outcome.

use std::sync::Arc;

use ringsum_protocol::{Goal, Outcome};

use super::{Caller, Ring};
use crate::Error;
use crate::backend::{Gradient, Sums, Workspace};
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
        self.begin_with(Vec::new())
    }

    fn begin_with(&self, gradients: Vec<(usize, Gradient)>) -> Result<(), Error> {
        gradients.iter().for_each(|(tensor, gradient)| self.admit(*tensor, gradient));
        self.node.update(|state, now| {
            self.node.inbox.collect(state, now);
            state.worker.begin(now)?;
            *self.last_result.lock() = None;
            for (tensor, gradient) in gradients {
                state.worker.supply(tensor, gradient, now);
            }
            Ok(())
        })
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
        self.begin_with(gradients)?;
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

    /// The caller has thrown this step's sums away. If the next one flushes a tensor, as it does
    /// after a spike, our residual for that is written off and not delivered.
    pub fn note_unwanted(&self, step: u64) {
        self.node.workspace.read().drops_in.store(step + 1, std::sync::atomic::Ordering::Relaxed);
    }

    /// Makes this round a refusal on every member. `reason` follows "tensor T of worker W".
    pub fn refuse(&self, tensor: String, reason: String) {
        self.node.state.lock().worker.refuse(tensor, reason);
    }

    /// Waits for the next round's outcome.
    pub fn finish(&self, caller: &mut dyn Caller) -> Result<Step, Error> {
        self.node.timeline.mark(Activity::Finish);
        self.step_of(self.call(Goal::Finish, caller)?.expect("it ends with a round or an error"))
    }

    /// See [`Goal::NextMissed`].
    pub fn next_missed(&self, caller: &mut dyn Caller) -> Result<Option<Step>, Error> {
        self.call(Goal::NextMissed, caller)?.map(|outcome| self.step_of(outcome)).transpose()
    }

    fn step_of(&self, outcome: Outcome<Workspace>) -> Result<Step, Error> {
        let Outcome { at, round, sums, summary, attempts, .. } = outcome;
        *self.last_result.lock() = sums.as_ref().and_then(|sums| sums.result.clone());
        let Some(Sums { measures, .. }) = sums else {
            return Err(Error::BadInput(round.refusal.expect("only a refusal has no sums")));
        };
        Ok(Step {
            number: at.step,
            members: round.members,
            skipped: round.skipped,
            flushed: at.is_flush(),
            report: Report::new(measures, summary, at.step, attempts),
        })
    }
}

//! Checkpoints. They hold the state that all members share, and no residual.

use ringsum_protocol::WriteOff;

use super::wait_limit::WaitLimit;
use super::{Caller, Model, Ring};
use crate::error::Error;

/// The residual is copied this many values at a time, so that a commit or a view change waits for
/// the workspace for a millisecond or two at most.
const SLICE_VALUES: usize = 1 << 19;

/// The same on every worker whose caller has been given the same steps.
pub struct Checkpoint {
    pub codec: Vec<u8>,
    /// Every residual was zero, so a job that resumes from it loses nothing.
    pub exact: bool,
}

impl Ring {
    /// The state that belongs to the caller's model.
    pub fn checkpoint(&self, caller: &mut dyn Caller) -> Result<Checkpoint, Error> {
        self.wait(caller, Model::Unknown, |state| {
            if state.worker.is_leaving() {
                let why = "the job has gone on since leave(); take state_dict() before that";
                return Some(Err(Error::Failed(why.to_owned())));
            }
            if state.outcome.is_some() {
                return Some(Err(Error::unclaimed_outcome()));
            }
            let workspace = (!state.residual_is_busy).then(|| self.node.workspace.read())?;
            let codec = self.node.codec_at_seen(state, &workspace);
            Some(Ok(Checkpoint { codec, exact: state.seen.is_exact(workspace.residual.epoch) }))
        })
    }

    /// Goes on from a checkpoint, which every member must load between the same two steps.
    ///
    /// That begins a new epoch, in which all earlier residuals count as zero. Every vote covers the
    /// epoch, so no step mixes workers that have loaded with workers that have not.
    pub fn restore(&self, checkpoint: &Checkpoint, caller: &mut dyn Caller) -> Result<(), Error> {
        self.withdraw(&mut self.node.state.lock());
        self.node.update(|state, now| state.worker.forbid_skipping(now));
        let mut limit = WaitLimit::new(&self.node.config);
        self.wait(caller, Model::Unknown, |state| {
            // We may have been sitting the round out, and its ring is about to say that it is void.
            let is_undecided = state.worker.is_stopped() && state.worker.in_doubt();
            if state.failure.is_some() || state.residual_is_busy || is_undecided {
                return limit.reached(state).map(Err);
            }
            if state.worker.in_doubt() || state.seen != state.worker.position() {
                return Some(Err(Error::unclaimed_outcome()));
            }
            let mut workspace = self.node.workspace.write();
            if let Err(error) = workspace.load_codec(state.seen.step, &checkpoint.codec) {
                return Some(Err(Error::Failed(error)));
            }
            let epoch = std::mem::replace(&mut workspace.residual.epoch, state.seen.next_epoch());
            drop(workspace);
            state.transfer.machine.drop_snapshots();
            let why = match (checkpoint.exact, state.seen.is_exact(epoch)) {
                (true, true) => None,
                (true, false) => Some("the job has gone back to a checkpoint"),
                (false, _) => Some(
                    "the checkpoint holds none, and was not taken straight after a flush. That \
                     costs about one step's quantization error; request_flush() avoids it",
                ),
            };
            if let Some(why) = why {
                self.node.write_off(state, WriteOff::EVERYONE.to_owned(), f64::NAN, why);
            }
            self.node.follow_up(state);
            Some(Ok(()))
        })
    }

    /// Logs and lists a loss that only the caller knows of.
    pub fn write_off(&self, worker: String, norm: f64, why: &str) {
        self.node.write_off(&mut self.node.state.lock(), worker, norm, why);
    }

    /// A copy of the residual that counts, as far as this worker knows.
    pub fn residual(&self, caller: &mut dyn Caller) -> Result<Vec<f32>, Error> {
        let mut copy = vec![0.0; self.layout().buffer_len()];
        // It starts again if the residual changes meanwhile.
        loop {
            self.wait(caller, Model::Unknown, |state| state.is_settled().then_some(Ok(())))?;
            let stamp = self.node.workspace.read().residual.stamp();
            let is_whole = copy.chunks_mut(SLICE_VALUES).enumerate().all(|(index, slice)| {
                let (residual, start) =
                    (&self.node.workspace.read().residual, index * SLICE_VALUES);
                slice.copy_from_slice(&residual.values(start..start + slice.len()));
                residual.stamp() == stamp
            });
            if is_whole {
                return Ok(copy);
            }
            caller.check_interrupt().map_err(Error::Caller)?;
        }
    }
}

#[cfg(test)]
mod tests;

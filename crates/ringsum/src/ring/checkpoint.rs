//! Checkpoints. They hold the state that all members share, which has the owed sum and no residual.

use std::sync::Arc;

use ringsum_protocol::{Checkpoint, Goal, Owed, Worker};
use xxhash_rust::xxh3::xxh3_64;

use super::{Caller, Ring};
use crate::Error;
use crate::backend::{heir, owed};
use crate::floats::Floats;

/// The residual is copied this many values at a time, so that a commit or a view change waits for
/// the workspace for a millisecond or two at most.
const SLICE_VALUES: usize = 1 << 19;

impl Ring {
    /// The state that belongs to the caller's model.
    pub fn checkpoint(&self, caller: &mut dyn Caller) -> Result<Checkpoint, Error> {
        self.wait(caller, Worker::checkpoint)
    }

    /// The lengths of a checkpoint's `codec` when it held learned scales, with stacks and without.
    pub fn earlier_checkpoint_lens(&self) -> [usize; 2] {
        let lens = self.node.workspace.read().codec.state_lens();
        [lens[1], lens[2]].map(|len| size_of::<u64>() + len)
    }

    /// What tells this run from any other of its job. Rounds only grow within one.
    pub fn run(&self) -> u64 {
        self.node.state.lock().worker.consensus().view().run
    }

    /// See [`Worker::copied_at`].
    pub fn copied_at(&self) -> Option<u64> {
        self.node.state.lock().worker.copied_at()
    }

    /// An owed sum for a [`Checkpoint`], which has the values of these tensors, and else zeros.
    pub fn owed_sum(&self, tensors: &[(usize, &[f32])]) -> Result<Owed, Error> {
        let room = Floats::on_demand(self.layout().buffer_len());
        let mut sum = room.map_err(|error| Error::Failed(error.to_string()))?;
        for &(tensor, values) in tensors {
            sum.all_mut()[self.layout().tensor_values(tensor)].copy_from_slice(values);
        }
        let digest = xxh3_64(bytemuck::cast_slice(sum.all_mut()));
        // SAFETY: we give up the only way to write to them.
        Ok(unsafe { owed::freeze(Arc::new(sum), digest) })
    }

    /// See [`Goal::Restore`].
    pub fn restore(&self, checkpoint: &Checkpoint, caller: &mut dyn Caller) -> Result<(), Error> {
        self.call(Goal::Restore(checkpoint.clone()), caller).map(drop)
    }

    /// See [`Worker::note_ignored_load`].
    pub fn note_ignored_load(&self, checkpoint: Checkpoint) {
        self.node.state.lock().worker.note_ignored_load(checkpoint);
    }

    /// Logs and lists a loss that only the caller knows of.
    pub fn write_off(&self, worker: String, norm: f64, why: &str) {
        self.node.update(|state, _| state.worker.write_off(worker, norm, why));
    }

    /// A copy of the residual that counts, as far as this worker knows, with a member's share of
    /// the owed sum.
    pub fn residual(&self, caller: &mut dyn Caller) -> Result<Vec<f32>, Error> {
        let mut copy = vec![0.0; self.layout().buffer_len()];
        // It starts again if the residual changes meanwhile.
        loop {
            self.wait(caller, |worker| worker.is_settled().then_some(Ok(())))?;
            let stamp = self.node.workspace.read().residual.stamp();
            let is_whole = copy.chunks_mut(SLICE_VALUES).enumerate().all(|(index, slice)| {
                let (residual, start) =
                    (&self.node.workspace.read().residual, index * SLICE_VALUES);
                slice.copy_from_slice(&residual.values(start..start + slice.len()));
                residual.stamp() == stamp
            });
            if is_whole {
                let gone = self.node.state.lock().worker.consensus().parts_gone();
                heir::zero_parts(gone, &mut copy, 0);
                let state = self.node.state.lock();
                let consensus = state.worker.consensus();
                let sum = state.worker.owed().filter(|_| consensus.rank().is_some()).cloned();
                let members = consensus.view().members.len() as f32;
                drop(state);
                sum.iter()
                    .for_each(|sum| owed::add_share(&mut copy, owed::values_of(sum), members));
                return Ok(copy);
            }
            caller.check_interrupt().map_err(Error::Caller)?;
        }
    }
}

#[cfg(test)]
pub(super) mod tests;

//! Reading and restoring the state that a checkpoint needs.

use parking_lot::RwLockWriteGuard;

use super::{Caller, Model, Ring};
use crate::engine::Workspace;
use crate::error::Error;
use crate::node::Settling;

pub struct Checkpoint {
    /// This worker's own, laid out as [`Ring::layout`] says.
    pub residual: Vec<f32>,
    /// The same on every member.
    pub codec: Vec<u8>,
}

impl Ring {
    /// The residual that counts, as far as this worker knows, and the codec's state.
    pub fn checkpoint(&self, caller: &mut dyn Caller) -> Result<Checkpoint, Error> {
        let (workspace, step) = self.settled_workspace(caller, false)?;
        let workspace = RwLockWriteGuard::downgrade(workspace);
        let zeros = || vec![0.0; self.layout().buffer_len()];
        let residual = workspace.residual.values().map_or_else(zeros, <[f32]>::to_vec);
        Ok(Checkpoint { residual, codec: workspace.save_state(step) })
    }

    /// Replaces the residual with what `fill` writes. If `codec` is given, every member must load
    /// the same, between the same two steps.
    pub fn restore(
        &self,
        codec: Option<&[u8]>,
        fill: impl FnOnce(&mut [f32]),
        caller: &mut dyn Caller,
    ) -> Result<(), Error> {
        self.withdraw(&mut self.node.state.lock());
        let run = self.node.state.lock().worker.view().run;
        let (mut workspace, step) = self.settled_workspace(caller, true)?;
        if let Some(codec) = codec {
            workspace.load_state(step, codec).map_err(Error::Failed)?;
        }
        let Workspace { residual, codec, .. } = &mut *workspace;
        residual.replace(run, codec, fill);
        Ok(())
    }

    fn settled_workspace(
        &self,
        caller: &mut dyn Caller,
        to_write: bool,
    ) -> Result<(RwLockWriteGuard<'_, Workspace>, u64), Error> {
        self.wait(caller, Model::Unknown, |state| {
            // The files may be another worker's by now.
            if to_write && let Some(failure) = &state.failure {
                return Some(Err(failure.clone()));
            }
            if to_write && (state.worker.in_doubt() || state.outcome.is_some()) {
                let why = "the last step's outcome must be fetched first, with catch_up()";
                return Some(Err(Error::OutcomeUnknown(why.to_owned())));
            }
            let step = state.worker.position().step;
            (state.settling == Settling::Done).then(|| Ok((self.node.workspace.write(), step)))
        })
    }
}

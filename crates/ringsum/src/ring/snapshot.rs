//! Saving the caller's model for another worker, and loading another's into it.

use std::sync::Arc;

use parking_lot::MutexGuard;

use super::{Caller, Ring};
use crate::error::Error;
use crate::node::{Snapshot, State};

impl Ring {
    pub(super) fn donate_model(
        &self,
        state: &mut MutexGuard<'_, State>,
        caller: &mut dyn Caller,
    ) -> Result<(), Error> {
        if state.may_donate() { self.save_model(state, caller) } else { Ok(()) }
    }

    pub(super) fn save_model(
        &self,
        state: &mut MutexGuard<'_, State>,
        caller: &mut dyn Caller,
    ) -> Result<(), Error> {
        let position = state.seen;
        let codec = self.node.workspace.read().save_state(position.step);
        state.donation.is_saving = true;
        let model = MutexGuard::unlocked(state, || caller.save_state());
        (state.donation.is_saving, state.donation.awaits_model) = (false, false);
        let ring = state.worker.view().ring;
        state.donation.offer(ring, position, codec, model.map_err(Error::Caller)?);
        Ok(())
    }

    pub(super) fn load_model(
        &self,
        state: &mut MutexGuard<'_, State>,
        caller: &mut dyn Caller,
    ) -> Result<(), Error> {
        let Some(snapshot) = state.donation.received.clone() else { return Ok(()) };
        state.submission = None;
        MutexGuard::unlocked(state, || {
            if self.node.config.shares_model {
                caller.load_state(&snapshot.model).map_err(Error::Caller)?;
            }
            self.node
                .workspace
                .write()
                .load_state(snapshot.position.step, &snapshot.codec)
                .map_err(Error::Failed)
        })?;
        state
            .catch_up_to(snapshot.position)
            .inspect_err(|error| self.node.fail(state, error.clone()))?;
        (state.seen, state.outcome) = (snapshot.position, None);
        state.donation.received = None;
        state.backlog.clear();
        state.catch_up.snapshot_loaded(snapshot.position);
        // A first member passes on what it was given, and so need not save it again.
        if state.worker.rank().is_some()
            && let Some(Snapshot { position, model, codec }) = Arc::into_inner(snapshot)
        {
            let ring = state.worker.view().ring;
            state.donation.offer(ring, position, codec, model);
        }
        self.node.lagging.notify_one();
        self.node.follow_up(state);
        Ok(())
    }
}

impl State {
    /// The caller's model must be that of the ring's next round, and our vote on that round, which
    /// asks the ring to keep it for the newcomer, must be still to come.
    fn may_donate(&self) -> bool {
        let in_time = !self.worker.in_doubt() || self.worker.is_stopped();
        self.donation.awaits_model
            && self.is_caught_up()
            && self.seen.round == self.worker.position().round
            && in_time
    }

    pub(super) fn needs_model(&self) -> bool {
        self.donation.received.is_some() || self.may_donate()
    }
}

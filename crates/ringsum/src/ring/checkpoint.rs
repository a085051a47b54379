//! Reading and restoring the state that a checkpoint needs.

use ringsum_protocol::{ResidualVersion, Stamp};

use super::wait_limit::WaitLimit;
use super::{Caller, Model, Ring};
use crate::engine::Workspace;
use crate::error::Error;
use crate::node::State;
use crate::residual::Leaver;

/// The residual is copied this many values at a time, so that a commit or a view change waits for
/// the workspace for a millisecond or two at most.
const SLICE_VALUES: usize = 1 << 19;

pub struct Checkpoint {
    /// This worker's own, laid out as [`Ring::layout`] says. `None` if it has been changed by a step
    /// that the caller has yet to be given, and so does not belong to the caller's model,
    /// or if this worker has yet to have one, or cannot say whose it includes, after a restart.
    pub residual: Option<Vec<f32>>,
    /// The same on every member.
    pub codec: Vec<u8>,
    /// Every worker that has a residual.
    pub workers: Vec<String>,
    /// Workers that have left since the last step, and whose residuals are part of this one.
    pub inherited: Vec<Leaver>,
    /// Differs from one launch of a job to the next.
    pub run: u64,
}

struct ResidualCopy {
    values: Vec<f32>,
    stamp: Option<Stamp>,
    inherited: Vec<Leaver>,
}

impl Ring {
    /// A copy of the residual that counts, as far as this worker knows.
    pub fn residual(&self, caller: &mut dyn Caller) -> Result<Vec<f32>, Error> {
        Ok(self.copy_residual(caller)?.values)
    }

    /// The state that belongs to the caller's model.
    pub fn checkpoint(&self, caller: &mut dyn Caller) -> Result<Checkpoint, Error> {
        let mut limit = WaitLimit::new(&self.node.config);
        let (seen, view, codec) = self.wait(caller, Model::Unknown, |state| {
            if state.outcome.is_some() {
                return Some(Err(Error::unclaimed_outcome()));
            }
            // After an interrupt, a view change is about to decide whether our gradient counted.
            let is_decided = !state.is_gradient_in_doubt() || !state.is_caught_up();
            if !(state.is_settled() && (is_decided || state.failure.is_some())) {
                return limit.reached(state).map(Err);
            }
            let codec = self.node.codec_at_seen(state, &*self.node.workspace.try_read()?);
            Some(Ok((state.seen, state.worker.view().clone(), codec)))
        })?;
        let ResidualCopy { values, stamp, inherited } = self.copy_residual(caller)?;
        let is_ahead = stamp.and_then(|s| s.version.counted).is_some_and(|c| c.round >= seen.round);
        // A newcomer's zeros must not stand in for what an earlier life of it held at this step.
        let is_new = |version: ResidualVersion| version.is_unused() && !version.is_first();
        let has_none = stamp.is_none_or(|s| is_new(s.version)) && values.iter().all(|&v| v == 0.0);
        let members = view.members.iter().map(|member| (&member.worker, member.version));
        let workers = members.chain(view.absent.iter().map(|a| (&a.worker, a.version)));
        let workers =
            workers.filter(|&(worker, version)| match worker.name == self.node.config.name {
                true => !(is_new(version) && has_none),
                false => !(is_new(version) && seen.round <= view.start.round),
            });
        let workers = workers.map(|(worker, _)| worker.name.clone()).collect();
        // It may hold that of a worker that saved this step and left, which would then count twice.
        let is_ambiguous = stamp
            .is_some_and(|stamp| self.node.workspace.read().residual.inherited.is_unknown(stamp));
        let (residual, inherited) =
            (!is_ahead && !has_none && !is_ambiguous).then_some((values, inherited)).unzip();
        Ok(Checkpoint {
            residual,
            codec,
            workers,
            inherited: inherited.unwrap_or_default(),
            run: view.run,
        })
    }

    /// Every member has replaced its weights, and has no residual to go with the new ones.
    pub fn abandon_residual(&self, caller: &mut dyn Caller) -> Result<(), Error> {
        let (step, norm) = {
            let state = self.node.state.lock();
            (state.seen.step, state.worker.residual_norm())
        };
        let codec = self.node.workspace.read().save_codec(step);
        self.restore(Some(&codec), None::<fn(&mut [f32])>, caller)?;
        if norm != 0.0 {
            let why = "it belongs to other weights than those that the model has now";
            self.write_off(self.node.config.name.clone(), norm, why);
        }
        Ok(())
    }

    /// Replaces the residual with what `fill` writes, or with zeros. If `codec` is given, every
    /// member must load the same, between the same two steps, and the residuals of absent workers
    /// are void from then on.
    pub fn restore(
        &self,
        codec: Option<&[u8]>,
        fill: Option<impl FnOnce(&mut [f32])>,
        caller: &mut dyn Caller,
    ) -> Result<(), Error> {
        self.withdraw(&mut self.node.state.lock());
        self.node.update(|state, now| state.worker.forbid_skipping(now));
        let mut fill = Some(fill);
        self.wait(caller, Model::Unknown, |state| {
            if let Some(error) = state.objection_to_restoring() {
                return Some(Err(error));
            }
            // A handoff that we have proposed lies in the slot that this would write.
            let is_free = state.is_settled() && !state.worker.awaits_handoff();
            let (fill, position) = (fill.take_if(|_| is_free)?, state.seen);
            // An absent worker may have lost its files, which matters little if it is to load.
            let view = state.worker.view();
            let listed = view.find(&self.node.config.name);
            let listed = listed.map(|(_, version)| Stamp { run: view.run, checkpoint: 0, version });
            let restored = self.node.rewrite_residual(state, |workspace| {
                let stamp = workspace.residual.stamp().or(listed);
                let is_lost = fill.is_some() && stamp.is_none();
                let mut checkpoint = workspace.residual.checkpoint();
                if let Some(codec) = codec {
                    workspace.load_codec(position.step, codec).map_err(Error::Failed)?;
                    checkpoint = position.round + 1;
                }
                let Workspace { residual, codec, .. } = workspace;
                residual.replace(stamp, checkpoint, codec, |values| match fill {
                    Some(fill) => fill(values),
                    None => values.fill(0.0),
                });
                Ok(is_lost)
            });
            if restored.is_ok() && codec.is_some() {
                state.worker.resume();
            }
            if let Ok(true) = restored {
                let why = "a checkpoint was loaded while this worker was out of the job";
                self.node.write_off(state, self.node.config.name.clone(), f64::NAN, why);
            }
            self.node.follow_up(state);
            Some(restored.map(drop))
        })
    }

    /// Logs and lists a residual that a checkpoint should have brought to this worker, and did not.
    pub fn write_off(&self, worker: String, norm: f64, why: &str) {
        self.node.write_off(&mut self.node.state.lock(), worker, norm, why);
    }

    /// Starts again if the residual changes meanwhile.
    fn copy_residual(&self, caller: &mut dyn Caller) -> Result<ResidualCopy, Error> {
        let mut copy = vec![0.0; self.layout().buffer_len()];
        loop {
            self.wait(caller, Model::Unknown, |state| state.is_settled().then_some(Ok(())))?;
            let (stamp, inherited) = {
                let residual = &self.node.workspace.read().residual;
                let stamp = residual.stamp();
                (stamp, stamp.map(|stamp| residual.inherited.leavers_in(stamp.version)))
            };
            let is_whole = copy.chunks_mut(SLICE_VALUES).enumerate().all(|(index, slice)| {
                let residual = &self.node.workspace.read().residual;
                match residual.values() {
                    Some(all) => slice.copy_from_slice(&all[index * SLICE_VALUES..][..slice.len()]),
                    None => slice.fill(0.0),
                }
                residual.stamp() == stamp
            });
            if is_whole {
                return Ok(ResidualCopy {
                    values: copy,
                    stamp,
                    inherited: inherited.unwrap_or_default(),
                });
            }
            caller.check_interrupt().map_err(Error::Caller)?;
        }
    }
}

impl State {
    fn objection_to_restoring(&self) -> Option<Error> {
        let is_behind = self.worker.in_doubt() || self.seen != self.worker.position();
        // After a failure, the files may be another worker's.
        self.failure.clone().or_else(|| is_behind.then(Error::unclaimed_outcome))
    }
}

#[cfg(test)]
mod tests;

//! Brings the residual's files into line with each new view, without holding up the network.

use parking_lot::MutexGuard;
use ringsum_protocol::{Settlement, Stamp, View, WriteOff};

use super::{Handoff, Node, State};
use crate::engine::Workspace;
use crate::error::Error;
use crate::log::Level;
use crate::residual::Residual;

/// How far the residual has been brought into line with the current view.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Settling {
    Due,
    Underway,
    /// An earlier life of ours is still a member, so the view cannot say yet.
    Unknown,
    Done,
}

impl State {
    pub fn is_settled(&self) -> bool {
        self.settling == Settling::Done
            && !self.residual_is_busy
            && self.handoff != Handoff::Merging
    }

    pub(super) fn must_settle(&self) -> bool {
        self.settling == Settling::Due && !self.residual_is_busy
    }
}

impl Node {
    /// Does work of the model's size with the state let go. Meanwhile no attempt starts and no
    /// other view is settled, since either would wait for the workspace with the state held.
    pub fn rewrite_residual<T>(
        &self,
        state: &mut MutexGuard<'_, State>,
        work: impl FnOnce(&mut Workspace) -> T,
    ) -> T {
        state.residual_is_busy = true;
        let (result, norm) = MutexGuard::unlocked(state, || {
            let mut workspace = self.workspace.write();
            (work(&mut workspace), workspace.residual.norm())
        });
        state.residual_is_busy = false;
        if let Some(norm) = norm {
            state.worker.set_residual_norm(norm);
        }
        result
    }

    /// Picks the version of the residual that the view names.
    pub(super) fn settle(&self, state: &mut MutexGuard<'_, State>) {
        let (view, name) = (state.worker.view().clone(), &self.me().name);
        let admitted = state.worker.rank().is_some();
        if !admitted && view.members.iter().any(|member| member.worker.name == *name) {
            state.settling = Settling::Unknown;
            return self.lagging.notify_one();
        }
        let version = view.find(name).map(|(_, version)| version);

        state.settling = Settling::Underway;
        let erased = self.rewrite_residual(state, |Workspace { residual, codec, .. }| {
            let settlement = residual.holdings().settle(view.run, version, admitted);
            let erased = match settlement {
                Settlement::StartFromZero(new) => unannounced_loss(residual, new, &view, name),
                _ => 0.0,
            };
            if admitted {
                residual.publish()?;
            }
            residual.settle(settlement, codec, self.threads());
            std::io::Result::Ok(erased)
        });
        match erased {
            Err(error) => {
                self.fail(state, Error::Failed(format!("cannot keep the residual: {error}")))
            }
            Ok(0.0) => {}
            Ok(norm) => {
                let why = "it is from an earlier run, or from before the job loaded a checkpoint";
                self.write_off(state, name.clone(), norm, why);
            }
        }
        if state.settling == Settling::Underway {
            state.settling = Settling::Done;
        }
        self.lagging.notify_one();
        self.news.notify_all();
    }

    /// Logs and lists the loss of a residual that only this worker knows of.
    pub fn write_off(&self, state: &mut State, worker: String, norm: f64, why: &str) {
        let size = if norm.is_nan() { String::new() } else { format!(", of norm {norm:.3e},") };
        self.say(Level::Warning, format!("the residual of {worker}{size} is written off: {why}"));
        let view = state.worker.view();
        let (step, ring) = (state.worker.position().max(view.start).step, view.ring.number);
        state.write_offs.push_back(WriteOff { worker, norm, step, ring });
    }
}

/// The norm of what a member loses by starting from zero under `new`, if no view says so.
fn unannounced_loss(residual: &mut Residual, new: Stamp, view: &View, name: &str) -> f64 {
    // It was away while the others loaded a checkpoint, and so never loaded its share.
    if new.version.is_first() && new.checkpoint != 0 {
        return f64::NAN;
    }
    let was_founder = view.write_offs.iter().any(|lost| lost.ring == 1 && lost.worker == name);
    residual.leftover(|old| match old.run == new.run {
        true => old.version == new.version,
        false => !was_founder,
    })
}

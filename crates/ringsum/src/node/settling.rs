//! Brings the residual's files into line with each new view, without holding up the network.

use parking_lot::MutexGuard;
use ringsum_protocol::{Settlement, WriteOff};

use super::{Node, State};
use crate::error::Error;
use crate::log::Level;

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
        self.settling == Settling::Done && !self.residual_is_busy
    }

    pub(super) fn must_settle(&self) -> bool {
        self.settling == Settling::Due && !self.residual_is_busy
    }
}

impl Node {
    /// Picks the version of the residual that the view names.
    pub(super) fn settle(&self, state: &mut MutexGuard<'_, State>) {
        let (view, name) = (state.worker.view().clone(), &self.me().name);
        let admitted = state.worker.rank().is_some();
        if !admitted && view.members.iter().any(|member| member.worker.name == *name) {
            state.settling = Settling::Unknown;
            return self.lagging.notify_one();
        }
        let version = view.find(name).map(|(_, version)| version);

        // This waits for the last attempt's jobs, so the state is let go. Meanwhile no attempt starts and
        // no other view is settled, since either would wait for the workspace with the state held.
        (state.settling, state.residual_is_busy) = (Settling::Underway, true);
        let erased = MutexGuard::unlocked(state, || {
            let residual = &mut self.workspace.write().residual;
            let settlement = residual.holdings().settle(view.run, version, admitted);
            // The first view announces what an earlier run has left with the job's first workers.
            let is_told = view.write_offs.iter().any(|lost| lost.ring == 1 && lost.worker == *name);
            let erases = matches!(settlement, Settlement::StartFromZero(_)) && !is_told;
            let erased = residual.leftover(|old| erases && old.run != view.run);
            if admitted {
                residual.publish()?;
            }
            residual.settle(settlement);
            std::io::Result::Ok(erased)
        });
        state.residual_is_busy = false;
        if let Some(norm) = self.workspace.read().residual.norm() {
            state.worker.set_residual_norm(norm);
        }
        match erased {
            Err(error) => {
                self.fail(state, Error::Failed(format!("cannot keep the residual: {error}")))
            }
            Ok(0.0) => {}
            Ok(norm) => self.write_off(state, name.clone(), norm, "it is from an earlier run"),
        }
        if state.settling == Settling::Underway {
            state.settling = Settling::Done;
        }
        self.lagging.notify_one();
        self.news.notify_all();
    }

    /// Logs and lists a loss that no view announces. A loss of everyone's is found by each caller,
    /// perhaps in a replay, so it is dated by the caller's step and not by the job's.
    pub fn write_off(&self, state: &mut State, worker: String, norm: f64, why: &str) {
        let owner = if worker == WriteOff::EVERYONE { "all workers" } else { &worker };
        let size = if norm.is_nan() { String::new() } else { format!(", of norm {norm:.3e},") };
        self.say(Level::Warning, format!("the residual of {owner}{size} is written off: {why}"));
        let view = state.worker.view();
        let latest = state.worker.position().max(view.start);
        let step = if worker == WriteOff::EVERYONE { state.seen.step } else { latest.step };
        let ring = view.ring.number;
        state.write_offs.push_back(WriteOff { worker, norm, step, ring });
    }
}

//! The norms of our own residual and of our neighbours', so that a write-off can say what was lost.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::view::Incarnation;

/// The Euclidean norm of the residual that a worker takes into `round`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Norm {
    pub round: u64,
    pub value: f64,
}

#[derive(Clone, Debug, Default)]
pub struct Norms {
    counting: BTreeMap<Incarnation, Norm>,
    /// Of the residuals that will count only if the attempt in flight commits.
    staged: BTreeMap<Incarnation, Norm>,
}

impl Norm {
    pub fn after(round: u64, value: f64) -> Self {
        Self { round: round.saturating_add(1), value }
    }
}

impl Norms {
    pub fn counting(&self, worker: Incarnation) -> Norm {
        self.counting.get(&worker).copied().unwrap_or_default()
    }

    /// The norm that `worker` will have if the attempt in flight commits.
    pub fn latest(&self, worker: Incarnation) -> f64 {
        self.staged.get(&worker).map_or(self.counting(worker).value, |norm| norm.value)
    }

    /// Both, since a view change reports them before it decides the attempt's fate.
    pub fn known(&self, worker: Incarnation) -> impl Iterator<Item = Norm> {
        self.counting.get(&worker).into_iter().chain(self.staged.get(&worker)).copied()
    }

    pub fn set(&mut self, worker: Incarnation, norm: Norm) {
        if norm.round >= self.counting(worker).round {
            self.counting.insert(worker, norm);
        }
    }

    pub fn stage(&mut self, worker: Incarnation, norm: Norm) {
        self.staged.insert(worker, norm);
    }

    pub fn commit(&mut self) {
        for (worker, norm) in std::mem::take(&mut self.staged) {
            self.set(worker, norm);
        }
    }

    /// The attempt in flight is void, and only the workers that `stay` are still of interest.
    pub fn enter_view(&mut self, stays: impl Fn(Incarnation) -> bool) {
        self.staged.clear();
        self.counting.retain(|&worker, _| stays(worker));
    }
}

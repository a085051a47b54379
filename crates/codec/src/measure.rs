//! What an attempt finds out about each tensor: energies for reports, and its result's marks.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::message::Marks;
use crate::sketch::Sketches;

/// What one attempt did to one tensor. For reports only: the last bits depend on thread timing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Measure {
    /// `|staged - residual|²`. Less `held_error`, all members' add up to the error of the sums.
    pub error_energy: f64,
    /// What an owner's holdback has taken out of the other members' errors.
    pub held_error: f64,
    /// What this member adds to the sums' energy. Without all members' of these, `sum_energy` is
    /// the true sum's.
    pub added_energy: f64,
    /// `|staged|²`
    pub residual_energy: f64,
    /// The part of that which lies where the input was zero or absent.
    pub waiting_energy: f64,
    pub sum_energy: f64,
    /// Of this member's own gradient.
    pub gradient_energy: f64,
    /// Of that gradient plus its children's messages.
    pub input_energy: f64,
}

impl Measure {
    pub(crate) fn add(&mut self, part: &Self) {
        self.error_energy += part.error_energy;
        self.held_error += part.held_error;
        self.added_energy += part.added_energy;
        self.residual_energy += part.residual_energy;
        self.waiting_energy += part.waiting_energy;
        self.sum_energy += part.sum_energy;
        self.gradient_energy += part.gradient_energy;
        self.input_energy += part.input_energy;
    }
}

/// What one job has found, by tensor. Any copy of a codec may have done the job.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[must_use = "the codec learns nothing of a job until it absorbs its findings"]
pub struct Findings {
    pub(crate) tensors: SmallVec<[(usize, Measure, Marks); 16]>,
    pub(crate) sketches: Sketches,
}

//! The energies by which a step's error is reported.

use std::sync::{Mutex, MutexGuard, PoisonError};

/// What one attempt did to one tensor. For reports only: the last bits depend on thread timing.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Measure {
    /// `|staged - residual|²`: this member's part in the error of the sums.
    pub error_energy: f64,
    /// `|staged|²`
    pub residual_energy: f64,
    pub sum_energy: f64,
}

/// By tensor. Any thread may add to them.
pub(crate) struct Measures(Vec<Mutex<Measure>>);

impl Measures {
    pub fn new(tensors: usize) -> Self {
        Self((0..tensors).map(|_| Mutex::default()).collect())
    }

    pub fn add(&self, tensor: usize, part: Measure) {
        let mut measure = self.of(tensor);
        measure.error_energy += part.error_energy;
        measure.residual_energy += part.residual_energy;
        measure.sum_energy += part.sum_energy;
    }

    pub fn of(&self, tensor: usize) -> MutexGuard<'_, Measure> {
        self.0[tensor].lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn clear(&mut self) {
        self.0.fill_with(Mutex::default);
    }
}

//! The energies that an attempt adds up: for reports, and for the watch on spikes.

use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};

use serde::{Deserialize, Serialize};

use crate::sparse::Marks;
use crate::spikes::Energies;

/// What one attempt did to one tensor. For reports only: the last bits depend on thread timing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Measure {
    /// `|staged - residual|²`: this member's part in the error of the sums.
    pub error_energy: f64,
    /// What that counts too much if another member owns the sum, and holds a part of it back.
    pub held_error: f64,
    /// `|sent|² - |input|²`. Without all members' of these, `sum_energy` is the true sum's.
    pub added_energy: f64,
    /// `|staged|²`
    pub residual_energy: f64,
    /// The part of that which lies where the input was zero or absent.
    pub waiting_energy: f64,
    pub sum_energy: f64,
    /// Of this member's own gradient.
    pub gradient_energy: f64,
}

impl Measure {
    pub(crate) fn add(&mut self, part: Self) {
        self.error_energy += part.error_energy;
        self.held_error += part.held_error;
        self.added_energy += part.added_energy;
        self.residual_energy += part.residual_energy;
        self.waiting_energy += part.waiting_energy;
        self.sum_energy += part.sum_energy;
        self.gradient_energy += part.gradient_energy;
    }
}

/// By tensor. Any thread may add to them.
pub(crate) struct Measures {
    first: usize,
    tensors: Vec<Mutex<(Measure, Energies)>>,
}

impl Measures {
    pub fn new(tensors: Range<usize>) -> Self {
        Self { first: tensors.start, tensors: tensors.map(|_| Mutex::default()).collect() }
    }

    pub fn add(&self, tensor: usize, part: Measure) {
        self.lock(tensor).0.add(part);
    }

    pub fn add_energies(&self, tensor: usize, part: &Energies) {
        self.lock(tensor).1.absorb(part);
    }

    pub fn of(&self, tensor: usize) -> Measure {
        self.lock(tensor).0
    }

    /// Unlike a `Measure`, these are the same on every member.
    pub fn energies(&self, tensor: usize) -> Energies {
        self.lock(tensor).1
    }

    pub fn marks(&self, tensor: usize) -> Marks {
        self.lock(tensor).1.marks
    }

    pub fn clear(&mut self) {
        self.tensors.fill_with(Mutex::default);
    }

    fn lock(&self, tensor: usize) -> MutexGuard<'_, (Measure, Energies)> {
        self.tensors[tensor - self.first].lock().unwrap_or_else(PoisonError::into_inner)
    }
}

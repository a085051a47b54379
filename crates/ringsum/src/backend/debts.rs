//! Finds the tensors whose residual lies so far above their steps that it will never be repaid.
//!
//! A step repays only a little of a debt that is far above it, as after a spike or a large fall.
//! That debt harms no step, but float32 then loses later errors beside it. In a job that has asked
//! with `stale_above`, each worker writes its own off. See docs/conservation.md.

use std::collections::VecDeque;

use ringsum_codec::Measure;

/// A debt waits for so many of its tensor's steps, in case one of its own size comes.
const PATIENCE_STEPS: usize = 32;
/// Fewer small steps than this before a flush, such as an epoch's last, are no fall.
const FALL_STEPS: usize = 4;

pub struct Debts {
    /// A debt with this many times a step's energy is far above that step.
    far_above: f64,
    /// Empty if no debt is ever written off.
    tensors: Vec<Debt>,
}

#[derive(Clone, Default)]
struct Debt {
    /// Of the residual that the last step could repay. Rows that wait for a gradient are left out.
    energy: f64,
    /// The energies of the tensor's last steps, the latest first.
    steps: VecDeque<f64>,
}

impl Debts {
    /// `stale_above` is a ratio of norms.
    pub fn new(tensors: usize, stale_above: f32) -> Self {
        let watched = if stale_above.is_finite() { tensors } else { 0 };
        Self { far_above: f64::from(stale_above).powi(2), tensors: vec![Debt::default(); watched] }
    }

    /// The tensors to write off now. A residual that is about to be flushed or moved `cannot_wait`.
    pub fn stale(&self, cannot_wait: bool) -> Vec<usize> {
        let is_stale = |debt: &Debt| {
            let step =
                if cannot_wait { debt.usual_step() } else { debt.largest_of(PATIENCE_STEPS) };
            debt.energy > self.far_above * step
        };
        (0..self.tensors.len()).filter(|&tensor| is_stale(&self.tensors[tensor])).collect()
    }

    /// Takes in a step that has committed. Where we encoded nothing, the others' sum stands for it.
    pub fn follow(&mut self, measures: &[Measure], written_off: &[usize]) {
        written_off.iter().for_each(|&tensor| self.tensors[tensor] = Debt::default());
        for (debt, measure) in self.tensors.iter_mut().zip(measures) {
            let mut step = measure.sum_energy;
            if measure.input_energy > 0.0 {
                step = measure.input_energy;
                debt.energy = measure.residual_energy - measure.waiting_energy;
            }
            if step > 0.0 {
                debt.steps.truncate(PATIENCE_STEPS - 1);
                debt.steps.push_front(step);
            }
        }
    }

    /// The residual has been flushed or replaced. A job that resumes from here knows no more.
    pub fn forget(&mut self) {
        self.tensors.fill(Debt::default());
    }
}

impl Debt {
    /// Infinite until there have been so many.
    fn largest_of(&self, steps: usize) -> f64 {
        let largest = self.steps.iter().take(steps).fold(0.0, |largest, &it| it.max(largest));
        if self.steps.len() < steps { f64::INFINITY } else { largest }
    }

    /// The median step, unless the steps have fallen below that.
    fn usual_step(&self) -> f64 {
        let mut sorted = Vec::from_iter(self.steps.iter().copied());
        sorted.sort_by(f64::total_cmp);
        let median = sorted.get(sorted.len() / 2).copied().unwrap_or(f64::INFINITY);
        median.min(self.largest_of(FALL_STEPS))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the debt of steps with these energies is stale in an ordinary step, and in a flush.
    fn stale_after(runs: &[(usize, f64)]) -> [bool; 2] {
        let (mut debts, mut residual_energy) = (Debts::new(1, 16.0), 0.0_f64);
        for input_energy in runs.iter().flat_map(|&(steps, energy)| vec![energy; steps]) {
            residual_energy = residual_energy.max(input_energy / 2.0);
            debts.follow(&[Measure { input_energy, residual_energy, ..Measure::default() }], &[]);
        }
        [false, true].map(|cannot_wait| debts.stale(cannot_wait) == [0])
    }

    #[test]
    fn a_spikes_debt_waits_for_32_steps_but_not_for_a_flush() {
        assert_eq!(stale_after(&[(9, 1.0), (1, 1e6)]), [false, true]);
        assert_eq!(stale_after(&[(9, 1.0), (1, 1e6), (31, 1.0)]), [false, true]);
        assert_eq!(stale_after(&[(9, 1.0), (1, 1e6), (32, 1.0)]), [true, true]);
    }

    #[test]
    fn a_short_step_is_no_fall_and_steps_without_a_gradient_do_not_count() {
        assert_eq!(stale_after(&[(40, 1.0), (3, 1e-6), (99, 0.0)]), [false, false]);
        assert_eq!(stale_after(&[(40, 1.0), (4, 1e-6)]), [false, true]);
    }
}

//! What compression cost in a step: each member measures its part, and the votes add them up.
//!
//! One member's part says little about a tensor, since the owner of a stripe makes half its error.
//! Yet every tensor in every vote would slow the commit. So a few tensors are counted each step.

use ringsum_codec::{Codec, MEASURED_TENSORS, Measure};
use ringsum_protocol::{Gradients, Summary};

use crate::backend::Sums;

/// The true sum's energy is a difference. It is known to about this share of the error's energy,
/// over the square root of the number of values.
const RESOLUTION: f64 = 4.0;
/// However few the values, an error of up to this many times the true sum's energy is reported.
const LEAST_RANGE: f64 = 16.0;

pub struct Report {
    /// This worker's own part, by tensor. Only the sums are measured in a step that was replayed.
    pub measures: Vec<Measure>,
    /// The sums' squared error, over the energy of the true sums.
    pub error: f64,
    /// Over all members, unless the step was replayed or committed through a view change.
    pub summary: Option<Summary>,
    /// The tensors whose turn it was, with their `error`, and their residual over their sum's energy.
    pub tensors: Vec<(usize, [f32; 2])>,
    pub attempts: u32,
}

impl Report {
    pub(crate) fn new(sums: Sums, summary: Option<Summary>, members: usize, attempts: u32) -> Self {
        let Sums { measures, turn, values, .. } = sums;
        let tensors = summary.iter().flat_map(|summary| turn.figures(summary)).collect();
        // Without the members' totals, we take the others to be like us.
        let (totals, times) = match summary {
            Some(summary) => (summary, 1.0),
            None => (summarize(&measures, &turn), members as f64),
        };
        let delivered: f64 = measures.iter().map(|measure| measure.sum_energy).sum();
        let error = error_of_step(&totals, delivered / times, values);
        Self { measures, error, summary, tensors, attempts }
    }
}

/// From all members' `totals`, and the energy of the sums that were `delivered`.
pub(crate) fn error_of_step(totals: &Summary, delivered: f64, values: usize) -> f64 {
    let true_sum = delivered - totals.added_energy;
    relative_error(totals.error_energy, true_sum, totals.gradients.energy(), values)
}

/// The `error` over the energy of the `true_sum`, which is an estimate.
///
/// Where the `gradients` cancel so well that the estimate says nothing, the result is a lower bound.
/// Where a flush has drowned them, their own energy stands in, unless it is zero for unknown.
fn relative_error(error: f64, true_sum: f64, gradients: f64, values: usize) -> f64 {
    let known = error / ((values as f64).sqrt() / RESOLUTION).max(LEAST_RANGE);
    let least = if gradients > 0.0 { known.min(gradients) } else { known };
    if error == 0.0 { 0.0 } else { error / true_sum.max(least) }
}

/// The tensors that a step's votes count, each with its number of values.
#[derive(Clone, Copy)]
pub struct Turn([Option<(usize, usize)>; MEASURED_TENSORS]);

impl Turn {
    pub(crate) fn of(codec: &Codec) -> Self {
        let mut tensors = codec.in_turn().map(|it| (it, codec.layout().tensor_values(it).len()));
        Self(std::array::from_fn(|_| tensors.next()))
    }

    fn figures(&self, summary: &Summary) -> impl Iterator<Item = (usize, [f32; 2])> + use<> {
        self.0.into_iter().flatten().zip(summary.tensors).map(
            |((tensor, values), [error, residual, added])| {
                (
                    tensor,
                    [
                        relative_error(error.into(), 1.0 - f64::from(added), 0.0, values) as f32,
                        residual,
                    ],
                )
            },
        )
    }
}

/// One member's part of a step's summary.
pub(crate) fn summarize(measures: &[Measure], turn: &Turn) -> Summary {
    let mut summary = Summary {
        error_energy: measures.iter().map(|measure| measure.error_energy).sum(),
        residual_energy: measures.iter().map(|measure| measure.residual_energy).sum(),
        added_energy: measures.iter().map(|measure| measure.added_energy).sum(),
        gradients: Gradients::of_member(measures.iter().map(|m| m.gradient_energy).sum()),
        ..Summary::default()
    };
    for (&(tensor, _), figures) in turn.0.iter().flatten().zip(&mut summary.tensors) {
        let Measure { error_energy, residual_energy, added_energy, sum_energy, .. } =
            measures[tensor];
        // All members decode the same sums, so their ratios add up. Energies would overflow an f32.
        let relative = |energy| if energy == 0.0 { 0.0 } else { (energy / sum_energy) as f32 };
        *figures = [error_energy, residual_energy, added_energy].map(relative);
    }
    summary
}

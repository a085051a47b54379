//! What compression cost in a step: each member measures its part, and the votes add them up.
//!
//! One member's part says little about a tensor, since the owner of a stripe makes half its error.
//! Yet every tensor in every vote would slow the commit. So a few tensors are counted each step.

use std::array::from_fn;
use std::ops::Range;

use ringsum_codec::{BUCKETS, Codec, MEASURED_TENSORS, Measure, Sketch};
use ringsum_protocol::{Gradients, Summary};

use crate::backend::Sums;

/// The true sum's energy is a difference. It is known to about this share of the error's energy,
/// over the square root of the number of values.
const RESOLUTION: f64 = 4.0;
/// However few the values, an error of up to this many times the true sum's energy is reported.
const LEAST_RANGE: f64 = 16.0;
/// An error below this share of the gradients' energy is lost in the sketches' rounding.
const ROUNDING: f64 = 1e-11;
/// The buckets of an error that is spread out are Gaussian, with a kurtosis of 3 ± 0.4. Over this
/// range the sketches take over: at its end, the error lies in about as many values as there are buckets.
const KURTOSIS: Range<f64> = 4.0..6.0;
/// Over this range of a model's size, the members' energies take over.
const FEW_VALUES: Range<f64> = BUCKETS as f64..4.0 * BUCKETS as f64;
/// By chance, a sketch's energy is off by this factor in under one step of a million.
const MOST_OFF: f64 = 2.0;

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
    let (error, true_sum) = (totals.error_energy, delivered - totals.added_energy);
    let gradients = totals.gradients.energy();
    let sketched =
        Sketched::new(totals, delivered, values).filter(|_| error.abs() > ROUNDING * gradients);
    match sketched {
        Some(sketched) => sketched.correct(error, true_sum, resolution(error, values)),
        None => relative_error(error, true_sum, gradients, values),
    }
}

/// What the sketches say of a step. They know each energy to about 12%, and far better if it lies
/// in a few values. The members' energies are the other way round: they leave out how the members'
/// errors overlap, which evens out only over many values.
struct Sketched {
    error: f64,
    true_sum: f64,
    /// From 0 if the error is spread over many values, to 1 if it lies in a few.
    weight: f64,
}

impl Sketched {
    /// `None` if there are no sketches, or they have overflowed, or the true sums are zero.
    fn new(totals: &Summary, delivered: f64, values: usize) -> Option<Self> {
        let [gradients, sums] =
            totals.sketches.as_ref()?.each_ref().map(|it| it.as_flattened().iter());
        let (mut error, mut true_sum, mut fourths) = (0.0, 0.0, 0.0);
        for (&gradient, &sum) in gradients.zip(sums) {
            let square = (f64::from(sum) - f64::from(gradient)).powi(2);
            (error, fourths) = (error + square, fourths + square * square);
            true_sum += f64::from(gradient).powi(2);
        }
        let kurtosis = BUCKETS as f64 * fourths / (error * error).max(f64::MIN_POSITIVE);
        let along = |at: f64, range: Range<f64>| (at - range.start) / (range.end - range.start);
        let weight = along(kurtosis, KURTOSIS).max(1.0 - along(values as f64, FEW_VALUES));
        (true_sum > 0.0 && (error + true_sum).is_finite()).then_some(Self {
            error: error * delivered,
            true_sum: true_sum * delivered,
            weight: if error == 0.0 { 1.0 } else { weight.clamp(0.0, 1.0) },
        })
    }

    /// The relative error, given the members' estimates. That of the sum is lost below `resolution`.
    fn correct(&self, error: f64, true_sum: f64, resolution: f64) -> f64 {
        let blend = |estimate: f64, sketched: f64| {
            let is_possible = (sketched / MOST_OFF..=sketched * MOST_OFF).contains(&estimate);
            if is_possible { estimate + self.weight * (sketched - estimate) } else { sketched }
        };
        let is_lost = self.true_sum < resolution;
        blend(error, self.error)
            / if is_lost { self.true_sum } else { blend(true_sum, self.true_sum) }
    }
}

fn resolution(error: f64, values: usize) -> f64 {
    error / ((values as f64).sqrt() / RESOLUTION).max(LEAST_RANGE)
}

/// One member's part of a summary's sketches. A flush needs them, since members' residuals may be alike.
pub(crate) fn sketches(codec: &Codec, measures: &[Measure]) -> Option<[[[f32; 32]; 4]; 2]> {
    let norm = measures.iter().map(|measure| measure.sum_energy).sum::<f64>().sqrt();
    let (sketches, layout) = (codec.sketches(), codec.layout());
    let relative = |sketch: Sketch| {
        from_fn(|part| from_fn(|i| (sketch.buckets()[32 * part + i] / norm) as f32))
    };
    let are_needed =
        norm > 0.0 && (sketches.are_needed() || (layout.is_flush() && layout.has_errors()));
    are_needed.then(|| [sketches.gradient, sketches.delivered].map(relative))
}

/// The `error` over the energy of the `true_sum`, which is an estimate.
///
/// Where the `gradients` cancel so well that the estimate says nothing, the result is a lower bound.
/// Where a flush has drowned them, their own energy stands in, unless it is zero for unknown.
fn relative_error(error: f64, true_sum: f64, gradients: f64, values: usize) -> f64 {
    let known = resolution(error, values);
    let least = if gradients > 0.0 { known.min(gradients) } else { known };
    if error == 0.0 { 0.0 } else { error / true_sum.max(least) }
}

/// The tensors that a step's votes count, each with its number of values.
#[derive(Clone, Copy)]
pub struct Turn([Option<(usize, usize)>; MEASURED_TENSORS]);

impl Turn {
    pub(crate) fn of(codec: &Codec) -> Self {
        let mut tensors = codec.in_turn().map(|it| (it, codec.layout().tensor_values(it).len()));
        Self(from_fn(|_| tensors.next()))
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

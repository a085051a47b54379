//! What compression cost in a step: each member measures its part, and the votes add them up.
//!
//! One member's part says little about a tensor, since the owner of a stripe makes half its error.
//! Yet every tensor in every vote would slow the commit. So a few tensors are counted each step.

use ringsum_codec::Measure;
use ringsum_protocol::{Gradients, Summary};

use crate::backend::Sums;

pub struct Report {
    /// This worker's own part, by tensor. Only the sums are measured in a step that was replayed.
    pub measures: Vec<Measure>,
    /// See [`Sums::waiting_share`].
    pub waiting_share: f64,
    /// Over all members, unless the step was replayed or committed through a view change.
    pub summary: Option<Summary>,
    /// The tensors whose turn it was, with all members' error and residual over their sum's energy.
    pub tensors: Vec<(usize, [f32; 2])>,
    pub attempts: u32,
}

impl Report {
    pub(crate) fn new(
        Sums { measures, waiting_share, .. }: Sums,
        summary: Option<Summary>,
        step: u64,
        attempts: u32,
    ) -> Self {
        let tensors = summary.map_or(Vec::new(), |Summary { tensors, .. }| {
            in_turn(step, tensors.len(), measures.len()).zip(tensors).collect()
        });
        Self { measures, waiting_share, summary, tensors, attempts }
    }
}

/// One member's part of a step's summary.
pub(crate) fn summarize(measures: &[Measure], step: u64) -> Summary {
    let mut summary = Summary {
        error_energy: measures.iter().map(|measure| measure.error_energy).sum(),
        residual_energy: measures.iter().map(|measure| measure.residual_energy).sum(),
        gradients: Gradients::of_member(measures.iter().map(|m| m.gradient_energy).sum()),
        ..Summary::default()
    };
    for (tensor, slot) in
        in_turn(step, summary.tensors.len(), measures.len()).zip(&mut summary.tensors)
    {
        let Measure { error_energy, residual_energy, sum_energy, .. } = measures[tensor];
        // All members decode the same sums, so their ratios add up. Energies would overflow an f32.
        let relative = |energy| if energy == 0.0 { 0.0 } else { (energy / sum_energy) as f32 };
        *slot = [error_energy, residual_energy].map(relative);
    }
    summary
}

fn in_turn(step: u64, slots: usize, tensors: usize) -> impl Iterator<Item = usize> {
    (0..slots.min(tensors)).map(move |slot| (step as usize * slots + slot) % tensors)
}

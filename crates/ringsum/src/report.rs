//! What compression cost in a step: each member measures its part, and the votes add them up.
//!
//! One member's part says little about a tensor, since the owner of a stripe makes half its error.
//! Yet every tensor in every vote would slow the commit. So a few tensors are counted each step.

use ringsum_codec::{Codec, MEASURED_TENSORS, Measure, bits_to_ask};
use ringsum_protocol::{Gradients, Summary};

use crate::backend::Sums;

/// The true sum's energy is a difference, which says little below this share of the delivered.
const LEAST_KNOWN_SHARE: f64 = 1.0 / 16.0;

pub struct Report {
    /// This worker's own part, by tensor. Only the sums are measured in a step that was replayed.
    pub measures: Vec<Measure>,
    /// The sums' squared error, over the energy of the true sums.
    pub error: f64,
    /// See [`Sums`] for these two.
    pub waiting_share: f64,
    pub widened: Vec<(usize, u8)>,
    /// Over all members, unless the step was replayed or committed through a view change.
    pub summary: Option<Summary>,
    /// The tensors whose turn it was, with their `error`, and their residual over their sum's energy.
    pub tensors: Vec<(usize, [f32; 2])>,
    pub attempts: u32,
}

impl Report {
    pub(crate) fn new(sums: Sums, summary: Option<Summary>, members: usize, attempts: u32) -> Self {
        let Sums { measures, waiting_share, widened, turn, .. } = sums;
        let measured = summary.iter().flat_map(|summary| turn.figures(summary));
        let tensors = measured.map(|(slot, figures)| (slot.tensor, figures)).collect();
        // Without the members' totals, we take the others to be like us.
        let (totals, times) = match summary {
            Some(summary) => (summary, 1.0),
            None => (summarize(&measures, &turn), members as f64),
        };
        let delivered: f64 = measures.iter().map(|measure| measure.sum_energy).sum();
        let error = error_of_step(&totals, delivered / times);
        Self { measures, error, waiting_share, widened, summary, tensors, attempts }
    }
}

/// From all members' `totals`, and the energy of the sums that were `delivered`.
pub(crate) fn error_of_step(totals: &Summary, delivered: f64) -> f64 {
    relative_error(totals.error_energy, totals.added_energy, delivered, totals.gradients.energy())
}

/// Over the energy of the true sum, to which compression has `added` to make the `delivered`.
///
/// If next to nothing is left, old error may have drowned the `gradients`, whose own energy then
/// stands in, unless it is zero for unknown. Or they cancel, and so do their errors, which are then
/// counted too high.
fn relative_error(error: f64, added: f64, delivered: f64, gradients: f64) -> f64 {
    let known = LEAST_KNOWN_SHARE * delivered;
    let least = if gradients > 0.0 { known.min(gradients) } else { known };
    if error == 0.0 { 0.0 } else { error / (delivered - added).max(least) }
}

/// The tensors that a step's votes count.
#[derive(Clone, Copy)]
pub struct Turn([Option<Slot>; MEASURED_TENSORS]);

#[derive(Clone, Copy)]
struct Slot {
    tensor: usize,
    /// This step's and the usual, unless it is exact or flushed, and so has no error of its own.
    bits: Option<(u8, u8)>,
}

impl Turn {
    pub(crate) fn of(codec: &Codec) -> Self {
        let layout = codec.layout();
        let mut slots = codec.in_turn().map(|tensor| {
            let (bits, usual) = (layout.bits(tensor), layout.usual_bits(tensor));
            let is_ordinary = bits < 32 && layout.flush_bits(tensor).is_none();
            Slot { tensor, bits: is_ordinary.then_some((bits, usual)) }
        });
        Self(std::array::from_fn(|_| slots.next()))
    }

    /// Those whose error was too high, with the extra bits that each needs.
    pub(crate) fn requests(&self, summary: &Summary) -> Vec<(usize, u8)> {
        let needs = self.figures(summary).filter_map(|(Slot { tensor, bits }, [error, _])| {
            bits.map(|(bits, usual)| (tensor, bits_to_ask(error.into(), bits, usual)))
        });
        needs.filter(|&(_, bits)| bits > 0).collect()
    }

    fn figures(&self, summary: &Summary) -> impl Iterator<Item = (Slot, [f32; 2])> + use<> {
        self.0.into_iter().flatten().zip(summary.tensors).map(|(slot, [error, residual, added])| {
            (slot, [relative_error(error.into(), added.into(), 1.0, 0.0) as f32, residual])
        })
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
    for (slot, figures) in turn.0.iter().flatten().zip(&mut summary.tensors) {
        let Measure { error_energy, residual_energy, added_energy, sum_energy, .. } =
            measures[slot.tensor];
        // All members decode the same sums, so their ratios add up. Energies would overflow an f32.
        let relative = |energy| if energy == 0.0 { 0.0 } else { (energy / sum_energy) as f32 };
        *figures = [error_energy, residual_energy, added_energy].map(relative);
    }
    summary
}

//! What all members remember of a tensor's last few steps, besides its scales and its spikes.

use crate::peak::{Peak, Verdict};
use crate::settings::Settings;
use crate::spikes::{CHEAP_FLUSH_BITS, Energies, Seen};
use crate::state::{StateError, take};
use crate::swings::Swings;
use crate::widening::Widening;

/// A tensor is sparse once so many of its sums in a row have been mostly zeros.
const SPARSE_AFTER: u8 = 4;

#[derive(Clone, Copy, Debug, Default)]
pub struct Recent {
    pub peak: Peak,
    /// The sums in a row that even as cheap flushes would have taken half their usual bytes at most.
    sparse_sums: u8,
    /// The steps since the last whose sum was thrown away, not counting that. Zero if none was.
    pub since_discard: u32,
    /// Saved where 0.2.0 had the upper half of a longer `since_discard`, which was zeros.
    pub widening: Widening,
    /// Saved where 0.2.0 had the last digits of `peak`. A minus sign on the peak says so.
    pub swings: Swings,
}

impl Recent {
    pub const SAVED_LEN: usize = 18;

    /// A row of a sparse tensor may wait long for its next gradient, and so would its residual.
    /// Every step of it is therefore a cheap flush, which its zeros pay for.
    pub fn is_sparse(&self) -> bool {
        self.sparse_sums >= SPARSE_AFTER
    }

    /// Of the next step, if that is no flush.
    pub fn extra_bits(&self) -> u8 {
        self.widening.extra_bits().max(self.swings.extra_bits())
    }

    /// Whether its ordinary steps have more bits than is usual.
    pub fn is_widened(&self) -> bool {
        self.extra_bits() > 0 && !self.is_sparse()
    }

    /// Takes in a committed step of a tensor of so many values, whose usual width is `bits`.
    /// For the `fall` and the job's `tensors`, see [`Widening::follow`].
    pub fn follow(
        &mut self,
        seen: &Seen,
        (values, bits): (usize, u8),
        (fall, tensors): (f64, usize),
        settings: &Settings,
    ) {
        self.since_discard = match self.since_discard {
            _ if seen.energies.marks.is_discarded => 1,
            0 => 0,
            steps => steps.saturating_add(1),
        };
        let Energies { peak, outlier_peak, outliers, quantized, marks, .. } = seen.energies;
        if seen.load.weight == 0.0 || peak + outlier_peak == 0.0 {
            return;
        }
        let verdict = self.peak.follow(seen, values, fall, settings);
        self.peak.energy = shortened(self.peak.energy);
        let fall = if verdict == Verdict::Ordinary { fall } else { 1.0 };
        let may_widen = bits < CHEAP_FLUSH_BITS && !settings.feedback_is_fixed();
        match may_widen {
            true => self.widening.follow(fall, marks.request, tensors),
            false => self.widening = Widening::default(),
        }
        if may_widen
            && matches!(verdict, Verdict::Ordinary | Verdict::Dip)
            && let Some(energy) = seen.ordinary_energy()
        {
            self.swings.follow(energy, seen.load.share().into());
        }
        let wide_bits = (quantized + outliers) * usize::from(CHEAP_FLUSH_BITS);
        let is_sparse = may_widen && 2 * wide_bits <= values * usize::from(bits);
        self.sparse_sums = if is_sparse { self.sparse_sums.saturating_add(1) } else { 0 };
        if verdict == Verdict::RecurringRise && may_widen {
            self.widening.widen_fully();
        }
    }

    pub fn write(&self, write: &mut impl FnMut(&[u8])) {
        write(&self.swings.to_bytes());
        write(&(-self.peak.energy).to_le_bytes()[Swings::SAVED_LEN..]);
        write(&[self.peak.saved_phase(), self.sparse_sums]);
        write(&self.since_discard.to_le_bytes());
        self.widening.write(write);
    }

    /// `bytes` must be long enough.
    pub fn read(bytes: &mut &[u8]) -> Result<Self, StateError> {
        let swings = Swings::from_bytes(take(&mut &bytes[..]));
        let (peak, phase): (f64, u8) = (take(bytes), take(bytes));
        let recent = Self {
            peak: Peak::from_saved(shortened(peak.abs()), phase),
            sparse_sums: take(bytes),
            since_discard: take(bytes),
            widening: Widening::read(bytes)?,
            swings: if peak.is_sign_negative() { swings } else { Swings::default() },
        };
        (0.0..f64::INFINITY).contains(&peak.abs()).then_some(recent).ok_or(StateError::Damaged)
    }
}

/// The digits of a peak that are saved, which are good to one part in 4,096.
fn shortened(peak: f64) -> f64 {
    f64::from_bits(peak.to_bits() & u64::MAX << (8 * Swings::SAVED_LEN))
}

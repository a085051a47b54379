//! What all members remember of a tensor's last few steps, besides its scales and its spikes.

use crate::settings::Settings;
use crate::spikes::{CHEAP_FLUSH_BITS, Energies, Seen};
use crate::state::{StateError, take};
use crate::swings::Swings;
use crate::widening::Widening;

/// How fast the peak may fall, so that a gradient which wavers has no outliers.
const PEAK_FALL: f64 = 0.5;
/// The same in steps that lack some member, whose gradient may be the largest.
const PARTIAL_FALL: f64 = 0.85;
/// It is never further above the latest, so that it soon follows a fall of any size.
const FURTHEST_ABOVE: f64 = 1e4;
/// One outlier in so many values costs little, however often it comes.
const FEW_OUTLIERS: usize = 1024;
/// A step with more adds this to the strain, and any other takes one off.
const STRAIN_OF_OUTLIERS: u8 = 4;
/// Outliers that have come so often are usual, and must not travel as float32 for good.
const MOST_STRAIN: u8 = 4 * STRAIN_OF_OUTLIERS;
/// But a rise that finds no strain may keep its outliers for so many steps in a row, where nothing is
/// written off. If it ends by then, it has left no error to take back.
const LONGEST_LONE_RISE: u8 = 16;
/// A tensor is sparse once so many of its sums in a row have been mostly zeros.
const SPARSE_AFTER: u8 = 4;

#[derive(Clone, Copy, Debug, Default)]
pub struct Recent {
    /// The energy of the largest block of an average, without outliers. Zero until there is one.
    pub peak: f64,
    /// Grows with each step that outliers make much longer.
    strain: u8,
    /// The steps so far of a rise that found no strain, which it adds only when it ends.
    /// Saved as a strain above the most.
    lone_rise: u8,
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
        let are_many = outliers > (values / FEW_OUTLIERS).max(1);
        let may_widen = bits < CHEAP_FLUSH_BITS && !settings.feedback_is_fixed();
        match may_widen {
            // What outliers leave of a sum is no fall.
            true => self.widening.follow(if are_many { 1.0 } else { fall }, marks.request, tensors),
            false => self.widening = Widening::default(),
        }
        if may_widen
            && !are_many
            && let Some(energy) = seen.ordinary_energy()
        {
            self.swings.follow(energy, seen.load.share().into());
        }
        let wide_bits = (quantized + outliers) * usize::from(CHEAP_FLUSH_BITS);
        let is_sparse = may_widen && 2 * wide_bits <= values * usize::from(bits);
        self.sparse_sums = if is_sparse { self.sparse_sums.saturating_add(1) } else { 0 };
        let keep_coming = self.follow_strain(are_many, settings);
        if keep_coming && may_widen {
            self.widening.widen_fully();
        }
        let peak = match are_many {
            true if self.strain == MOST_STRAIN => peak + outlier_peak,
            false if peak > 0.0 => peak,
            _ => return,
        };
        let peak = peak / f64::from(seen.load.weight).powi(2);
        let fallen = self.peak * if seen.is_partial { PARTIAL_FALL } else { PEAK_FALL };
        self.peak = shortened(peak.max(fallen.min(FURTHEST_ABOVE * peak)));
    }

    /// Returns whether outliers have just become usual by coming again and again, and not by lasting.
    fn follow_strain(&mut self, has_many_outliers: bool, settings: &Settings) -> bool {
        // Without a peak there is no rise: all values of a sparse table are outliers at first.
        let longest = match settings.writes_off() || self.peak == 0.0 {
            true => MOST_STRAIN / STRAIN_OF_OUTLIERS,
            false => LONGEST_LONE_RISE,
        };
        let (before, steps) =
            (self.strain, std::mem::take(&mut self.lone_rise) + u8::from(has_many_outliers));
        if has_many_outliers && before == 0 && steps < longest {
            self.lone_rise = steps;
            return false;
        }
        let strain = before.saturating_add(steps.saturating_mul(STRAIN_OF_OUTLIERS));
        self.strain = strain.min(MOST_STRAIN).saturating_sub((!has_many_outliers).into());
        self.strain == MOST_STRAIN && (1..MOST_STRAIN).contains(&before)
    }

    pub fn write(&self, write: &mut impl FnMut(&[u8])) {
        write(&self.swings.to_bytes());
        write(&(-self.peak).to_le_bytes()[Swings::SAVED_LEN..]);
        let strain = if self.lone_rise > 0 { MOST_STRAIN + self.lone_rise } else { self.strain };
        write(&[strain, self.sparse_sums]);
        write(&self.since_discard.to_le_bytes());
        self.widening.write(write);
    }

    /// `bytes` must be long enough.
    pub fn read(bytes: &mut &[u8]) -> Result<Self, StateError> {
        let swings = Swings::from_bytes(take(&mut &bytes[..]));
        let (peak, strain): (f64, u8) = (take(bytes), take(bytes));
        let recent = Self {
            peak: shortened(peak.abs()),
            strain: if strain > MOST_STRAIN { 0 } else { strain },
            lone_rise: strain.saturating_sub(MOST_STRAIN),
            sparse_sums: take(bytes),
            since_discard: take(bytes),
            widening: Widening::read(bytes)?,
            swings: if peak.is_sign_negative() { swings } else { Swings::default() },
        };
        (0.0..f64::INFINITY).contains(&recent.peak).then_some(recent).ok_or(StateError::Damaged)
    }
}

/// The digits of a peak that are saved, which are good to one part in 4,096.
fn shortened(peak: f64) -> f64 {
    f64::from_bits(peak.to_bits() & u64::MAX << (8 * Swings::SAVED_LEN))
}

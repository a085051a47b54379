//! What all members remember of a tensor's last few steps, besides its scales and its spikes.

use crate::spikes::{Energies, Seen};
use crate::state::{StateError, take};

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

#[derive(Clone, Copy, Debug, Default)]
pub struct Recent {
    /// The energy of the largest block of an average, without outliers. Zero until there is one.
    pub peak: f64,
    /// Grows with each step that outliers make much longer.
    strain: u8,
    /// The steps since the last whose sum was thrown away, not counting that. Zero if none was.
    pub since_discard: u64,
}

impl Recent {
    pub const SAVED_LEN: usize = 17;

    /// Takes in a committed step of a tensor of so many values.
    pub fn follow(&mut self, seen: &Seen, values: usize) {
        self.since_discard = match self.since_discard {
            _ if seen.energies.marks.is_discarded => 1,
            0 => 0,
            steps => steps.saturating_add(1),
        };
        let Energies { peak, outlier_peak, outliers, .. } = seen.energies;
        if seen.load.weight == 0.0 || peak + outlier_peak == 0.0 {
            return;
        }
        let are_many = outliers > (values / FEW_OUTLIERS).max(1);
        self.strain = match are_many {
            true => self.strain.saturating_add(STRAIN_OF_OUTLIERS).min(MOST_STRAIN),
            false => self.strain.saturating_sub(1),
        };
        let peak = match are_many {
            true if self.strain == MOST_STRAIN => peak + outlier_peak,
            false if peak > 0.0 => peak,
            _ => return,
        };
        let peak = peak / f64::from(seen.load.weight).powi(2);
        let fallen = self.peak * if seen.is_partial { PARTIAL_FALL } else { PEAK_FALL };
        self.peak = peak.max(fallen.min(FURTHEST_ABOVE * peak));
    }

    pub fn write(&self, write: &mut impl FnMut(&[u8])) {
        write(&self.peak.to_le_bytes());
        write(&[self.strain]);
        write(&self.since_discard.to_le_bytes());
    }

    /// `bytes` must be long enough.
    pub fn read(bytes: &mut &[u8]) -> Result<Self, StateError> {
        let recent = Self { peak: take(bytes), strain: take(bytes), since_discard: take(bytes) };
        (0.0..f64::INFINITY).contains(&recent.peak).then_some(recent).ok_or(StateError::Damaged)
    }
}

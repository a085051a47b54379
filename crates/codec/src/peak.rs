//! Follows a tensor's usual size, far above which values are [outliers](crate::outliers).
//!
//! Outliers leave no error, so a rise becomes usual only to save bytes: once it has used up its
//! allowance, or if it keeps coming and 8 bits for the whole tensor would be cheaper, and enough.
//! Nor does a lone dip become usual, or the return from it would pass for a rise.
//! See journal/steps-of-unequal-size.md.

use crate::layout::BLOCK_LEN;
use crate::settings::Settings;
use crate::spikes::{Energies, Seen};

/// How fast the peak may fall, so that a gradient which wavers has no outliers.
const PEAK_FALL: f64 = 0.5;
/// The same in steps that lack some member, whose gradient may be the largest.
const PARTIAL_FALL: f64 = 0.85;
/// But in a dip, it is no further above the latest, so that it soon follows a fall of any size.
const FURTHEST_ABOVE: f64 = 1e4;
/// At 8 bits, a step may have this many times the energy of those that take back its error.
const REACH_OF_8_BITS: f64 = 1e6;
/// A dip is this far below the peak, for at most so many steps.
const DIP_BELOW: f64 = 1e6;
const LONGEST_DIP: u8 = 6;
/// If a few blocks account for a fall of this much in the tensor's energy, the peak forgets them.
const FALL_OF_A_FEW: f64 = 16.0;
/// One outlier in so many values costs little, however long it lasts.
const FEW_OUTLIERS: usize = 1024;
/// One in so many costs about as much as 8 bits for all.
const CHEAP_OUTLIERS: usize = 6;
/// A step of a rise adds this to the strain, and any other takes one off.
const STRAIN_OF_OUTLIERS: u8 = 4;
/// With this strain, rises keep coming.
const MOST_STRAIN: u8 = 4 * STRAIN_OF_OUTLIERS;
/// What a step of a rise costs, unless its outliers are cheap. It then costs one.
const DEAR_STEP: u8 = 8;
const ALLOWANCE: u8 = 16 * DEAR_STEP;
/// Where large steps come back, and the error of one can wait for the next.
const SHORT_ALLOWANCE: u8 = 4 * DEAR_STEP;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Phase {
    Level { strain: u8 },
    Rise { cost: u8 },
    Dip { steps: u8 },
}

impl Phase {
    /// In which outliers become usual.
    const STRAINED: Self = Self::Level { strain: MOST_STRAIN };
}

/// What a step was.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    Ordinary,
    /// It is so far below the residuals that it takes next to none of them.
    Dip,
    /// It had many outliers, and what they leave of a sum says nothing of its size.
    Rise,
    /// The same, and such steps are to be quantized from now on.
    RecurringRise,
}

#[derive(Clone, Copy, Debug)]
pub struct Peak {
    /// Of the largest block of an average, without outliers. Zero until there is one.
    pub energy: f64,
    phase: Phase,
}

impl Default for Peak {
    fn default() -> Self {
        Self::from_saved(0.0, 0)
    }
}

impl Peak {
    /// Takes in a sum of a tensor of so many `values`. The one before had `fall` times its energy.
    pub fn follow(
        &mut self,
        seen: &Seen,
        values: usize,
        fall: f64,
        settings: &Settings,
    ) -> Verdict {
        match seen.energies.outliers > (values / FEW_OUTLIERS).max(1) {
            true => self.follow_rise(seen, settings),
            false => self.follow_quantized(seen, fall, reach(settings)),
        }
    }

    fn follow_rise(&mut self, seen: &Seen, settings: &Settings) -> Verdict {
        let Energies { peak, outlier_peak, outliers, quantized, .. } = seen.energies;
        let is_dear = CHEAP_OUTLIERS * outliers > outliers + quantized;
        let now = seen.of_average(peak + outlier_peak);
        let suits_8_bits = is_dear && now < reach(settings) * self.energy;
        let added = if is_dear { DEAR_STEP } else { 1 };
        let can_wait = seen.is_widened && settings.writes_off();
        let allowance = if can_wait && is_dear { SHORT_ALLOWANCE } else { ALLOWANCE };
        // Without a peak there is no rise: all values of a sparse table are outliers at first.
        let (before, is_first) = (self.phase, self.energy == 0.0);
        self.phase = match before {
            Phase::Level { strain } if is_first || strain > 0 && suits_8_bits => {
                Phase::Level { strain: (strain + STRAIN_OF_OUTLIERS).min(MOST_STRAIN) }
            }
            Phase::Rise { cost } if cost + added >= allowance => Phase::STRAINED,
            Phase::Rise { cost } => Phase::Rise { cost: cost + added },
            _ => Phase::Rise { cost: added },
        };
        if self.phase != Phase::STRAINED {
            return Verdict::Rise;
        }
        self.energy = now;
        match before {
            Phase::Level { strain: ..MOST_STRAIN } if !is_first => Verdict::RecurringRise,
            _ => Verdict::Rise,
        }
    }

    fn follow_quantized(&mut self, seen: &Seen, fall: f64, reach: f64) -> Verdict {
        let now = seen.of_average(seen.energies.peak);
        let is_low = now > 0.0 && DIP_BELOW * now < self.energy;
        let eased = |strain: u8| Phase::Level { strain: strain.min(MOST_STRAIN).saturating_sub(1) };
        self.phase = match self.phase {
            Phase::Level { strain: 0 } if is_low => Phase::Dip { steps: 1 },
            Phase::Level { strain } => eased(strain),
            Phase::Dip { steps: steps @ ..LONGEST_DIP } if is_low => {
                Phase::Dip { steps: steps + 1 }
            }
            Phase::Dip { .. } => eased(if is_low { 0 } else { MOST_STRAIN }),
            Phase::Rise { cost } => eased(cost / DEAR_STEP * STRAIN_OF_OUTLIERS),
        };
        if !seen.is_partial && self.was_in_a_few_blocks(seen, fall) {
            *self = Self { energy: now, ..Self::default() };
        } else if let Phase::Dip { .. } = self.phase {
            return Verdict::Dip;
        } else if now > 0.0 {
            let fallen = self.energy * if seen.is_partial { PARTIAL_FALL } else { PEAK_FALL };
            let is_out_of_reach = self.energy > reach * now && !seen.is_partial;
            let furthest = if is_out_of_reach { 1.0 } else { FURTHEST_ABOVE };
            self.energy = now.max(fallen.min(furthest * now));
        }
        Verdict::Ordinary
    }

    /// Whether what the sum before had more than this one would have been cheap as outliers.
    /// If this one is in a few blocks too, that is the tensor's shape, and all of it fell.
    fn was_in_a_few_blocks(&self, seen: &Seen, fall: f64) -> bool {
        let few = (seen.energies.quantized / BLOCK_LEN / CHEAP_OUTLIERS) as f64;
        let now = seen.of_average(seen.energies.peak);
        let has_spread = |energy| fall * energy < few * self.energy && energy > few * now;
        fall > FALL_OF_A_FEW && seen.ordinary_energy().is_some_and(has_spread)
    }

    /// 0.2.0 saved only a strain in this byte.
    pub fn saved_phase(&self) -> u8 {
        match self.phase {
            Phase::Level { strain } => strain,
            Phase::Rise { cost } => MOST_STRAIN + cost,
            Phase::Dip { steps } => MOST_STRAIN + ALLOWANCE + steps,
        }
    }

    /// Any byte will do.
    pub fn from_saved(energy: f64, phase: u8) -> Self {
        let phase = match phase.saturating_sub(MOST_STRAIN) {
            0 => Phase::Level { strain: phase },
            cost @ ..ALLOWANCE => Phase::Rise { cost },
            more => Phase::Dip { steps: more - ALLOWANCE },
        };
        Self { energy, phase }
    }
}

/// Where stale residuals wait, 8 bits are enough for any rise.
fn reach(settings: &Settings) -> f64 {
    if settings.writes_off() { f64::INFINITY } else { REACH_OF_8_BITS }
}

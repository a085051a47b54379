//! Decides how much of its residual a block feeds back.
//!
//! Ordinarily two fifths. But a residual may be large beside this step's input: after a spike, or
//! after a view change has made an owner into a leaf. So it is compared with the quantization error
//! that the input will cause anyway:
//!
//! - What is fed back is capped near that error, but never falls below `LEAST_FRACTION`.
//! - A value whose input is zero feeds back nothing: see `mask`.
//!
//! All of that applies only to the *share* of the residual that a step can carry, and the rest
//! waits. A step that lacks gradients has a smaller share: see `Load`. So has one whose gradient
//! has fallen far below the residual: see `Backlog`.
//!
//! A residual too large for this to hide is delivered by a flush: see `spikes`.

use serde::{Deserialize, Serialize};

use crate::bits::Bits;
use crate::grid;
use crate::settings::Settings;
use crate::simd::rarely;

/// At 0.1, a residual just short of a flush would double the error.
const LEAST_FRACTION: f32 = 0.08;

/// The weight of a step, by which its sums will be divided, beside that of the residuals.
///
/// Residuals are in units of the sum. A light step feeds back less of them in proportion, so that
/// its average gets no more old error than a heavy one's would.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub weight: f32,
    /// Of the steps that left the residuals, less what lighter ones have carried off since.
    pub residual_weight: f32,
}

impl Load {
    pub fn share(self) -> f32 {
        if self.weight == 0.0 { 0.0 } else { (self.weight / self.residual_weight).min(1.0) }
    }

    pub fn residual_weight_after(self, settings: &Settings) -> f32 {
        self.weight.max(self.residual_weight - settings.feedback * self.weight)
    }
}

/// The energy of a block's residual that was too large for its step, to the power of two below.
///
/// The share of a residual has a [limit](crate::spikes::SpikeWatch::backlog_limit), relative to the
/// input. The further a residual is above that, the less of it is fed back. The result then cannot
/// show how much is left, so the message says it, and all members decide from that what to do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Backlog(u16);

impl Backlog {
    pub const NONE: Self = Self(0);
    const BITS: usize = 11;
    const FRACTION_BITS: u32 = f64::MANTISSA_DIGITS - 1;

    pub fn of(energy: f64) -> Self {
        Self((energy.to_bits() >> Self::FRACTION_BITS) as u16)
    }

    pub fn energy(self) -> f64 {
        f64::from_bits(u64::from(self.0) << Self::FRACTION_BITS)
    }

    pub fn write(self, bits: &mut Bits) {
        if bits.push_flag(self != Self::NONE) {
            bits.push(self.0.into(), Self::BITS);
        }
    }

    pub fn read(bits: &mut Bits) -> Self {
        if bits.take_flag() { Self(bits.take(Self::BITS) as u16) } else { Self::NONE }
    }
}

/// The rule at one hop's width.
#[derive(Clone, Copy, Debug)]
pub struct Feedback {
    pub fraction: f32,
    /// An energy of the residual, relative to the input's.
    pub cap_above: f64,
}

impl Feedback {
    /// Of a step that flushes the tensor.
    pub const ALL: Self = Self { fraction: 1.0, cap_above: f64::INFINITY };

    pub fn at_width(settings: &Settings, bits: u8) -> Self {
        Self::new(settings, grid::noise(bits))
    }

    /// `noise` is the energy of the quantization error, relative to the input's.
    pub fn new(settings: &Settings, noise: f64) -> Self {
        let fraction = settings.feedback;
        let cap = f64::from(settings.feedback_cap / fraction);
        let cap_above =
            if settings.feedback_is_fixed() { f64::INFINITY } else { cap * cap * noise };
        Self { fraction, cap_above }
    }

    /// The least part of its share that a residual feeds back, however large it is.
    pub fn least_fraction(settings: &Settings) -> f64 {
        LEAST_FRACTION.min(settings.feedback).into()
    }

    #[inline(always)]
    pub fn fraction(&self, share: f32, input_energy: f64, residual_energy: f64) -> f32 {
        share * self.of_share(input_energy, f64::from(share * share) * residual_energy)
    }

    #[inline(always)]
    fn of_share(&self, input_energy: f64, residual_energy: f64) -> f32 {
        let capped_energy = self.cap_above * input_energy;
        if residual_energy > capped_energy {
            rarely();
            if input_energy == 0.0 {
                return 1.0;
            }
            let capped = self.fraction * (capped_energy / residual_energy).sqrt() as f32;
            capped.max(LEAST_FRACTION.min(self.fraction))
        } else {
            self.fraction
        }
    }
}

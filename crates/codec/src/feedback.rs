//! Decides how much of its residual a block feeds back.
//!
//! Ordinarily a fifth. But a residual may be large beside this step's input: after a spike, or
//! after a view change has made an owner into a leaf. So it is compared with the quantization error
//! that the input will cause anyway:
//!
//! - What is fed back is capped near that error, but never falls far below the usual fraction.
//! - A block with no input feeds back everything, so that the residual drains.
//!
//! A residual too large for this to hide is delivered by a flush: see `spikes`.

use crate::grid;
use crate::settings::Settings;
use crate::simd::rarely;

/// Of the usual fraction. At 0.5, a residual just short of a flush would double the error.
const LEAST_SHARE: f64 = 0.4;

/// The rule at one hop's width.
#[derive(Clone, Copy, Debug)]
pub struct Feedback {
    fraction: f32,
    /// An energy of the residual, relative to the input's.
    cap_above: f64,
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

    #[inline(always)]
    pub fn fraction(&self, input_energy: f64, residual_energy: f64) -> f32 {
        let capped_energy = self.cap_above * input_energy;
        if residual_energy > capped_energy {
            rarely();
            if input_energy == 0.0 {
                return 1.0;
            }
            self.fraction * (capped_energy / residual_energy).sqrt().max(LEAST_SHARE) as f32
        } else {
            self.fraction
        }
    }
}

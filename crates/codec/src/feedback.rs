//! Decides how much of its residual a block feeds back.
//!
//! Ordinarily a fifth. But after a spike the residual is hundreds of times its usual size, and a
//! fifth of it would swamp the next 20 steps. So the residual is compared with the rounding noise
//! that this step's input will cause anyway:
//!
//! - What is fed back is capped near that noise, so that it can at most double the step's error.
//! - Whatever is too much to leave under the cap in good time is flushed at once. This also drains
//!   the residual when the input is zero.
//!
//! Only the excess is flushed. If a residual over the limit went whole, those just under it would
//! go one by one, as inputs waver, and disturb many later steps.

use crate::grid;
use crate::settings::Settings;
use crate::simd::rarely;

/// The rule at one hop's width.
#[derive(Clone, Copy, Debug)]
pub struct Feedback {
    fraction: f32,
    /// Both are energies of the residual, relative to the input's.
    cap_above: f64,
    flush_above: f64,
}

impl Feedback {
    pub fn new(settings: &Settings, bits: u8) -> Self {
        let fraction = settings.feedback;
        if fraction == 0.0 || fraction == 1.0 || bits > 8 {
            return Self { fraction, cap_above: f64::INFINITY, flush_above: f64::INFINITY };
        }
        let energy = |multiple: f32| f64::from(multiple) * f64::from(multiple) * grid::noise(bits);
        Self {
            fraction,
            cap_above: energy(settings.feedback_cap / fraction),
            flush_above: energy(settings.flush_above),
        }
    }

    #[inline(always)]
    pub fn fraction(&self, input_energy: f64, residual_energy: f64) -> f32 {
        let capped_energy = self.cap_above * input_energy;
        if residual_energy > capped_energy {
            rarely();
            let capped = f64::from(self.fraction) * (capped_energy / residual_energy).sqrt();
            let excess = 1.0 - (self.flush_above * input_energy / residual_energy).sqrt();
            capped.max(excess) as f32
        } else {
            self.fraction
        }
    }
}

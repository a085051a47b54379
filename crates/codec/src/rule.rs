//! How much of its two accounts a worker pays back with each tile, and how much an owner holds back.
//!
//! A payment is a fraction of an account. That fraction falls with the account's energy, relative to
//! the input's, so a payment never has more than a fixed part of the quantizer's own noise.
//!
//! An unbiased result has the sum's energy *and* the error's. Adam divides by the root of that, so it
//! takes shorter steps than in float32. An owner therefore shrinks its result back to about the sum's
//! energy. That part, the *holdback*, joins its residual, and is repaid over some fifty steps: a
//! quicker repayment would take the damping out of momentum. An owner holds back only in proportion
//! to what it repays, and nothing in a direction that it owes much of, so its residual stays bounded.

use std::ops::Range;

use crate::settings::Settings;

/// A holdback makes up for no more error than this.
const MOST_ERROR: f64 = 0.6;
/// An owner holds back nothing once its residual holds so many times the input.
const MOST_HELD: f64 = 2.1;
/// An input is *noisy* if about half of its energy is error, as when one leaf's gradient outweighs
/// all the others. Over this range of that share, the holdback rises to [`NOISY_HOLDBACK`] in any step.
const NOISY: Range<f64> = 0.45..0.6;
/// It halves the error's energy. No more than the root of the noise is held, since no more is repaid.
const NOISY_HOLDBACK: f64 = 0.3;
/// A result with more noise than this belongs to a job whose inputs are always noisy.
const COARSE_NOISE: f64 = 0.2;

/// The rule at one hop.
#[derive(Clone, Copy)]
pub struct Rule {
    /// The energy of the quantizer's error, relative to its input's.
    noise: f64,
    feedback: f64,
    repayment: f64,
    shrink: f64,
    is_early: bool,
    pub memory: f32,
}

/// What one tile sends, as fractions.
#[derive(Clone, Copy)]
pub struct Terms {
    pub of_recent: f64,
    pub of_residual: f64,
    /// Of the input.
    pub holdback: f64,
    /// The part of `of_residual` that returns earlier holdbacks. `recent` leaves out that and the
    /// holdback, or it would undo both within a few steps.
    pub release: f64,
}

impl Rule {
    /// A job's first gradients are large and alike, and would soon be badly out of date. So while it
    /// `is_early` nothing is held back. Nor is as much fed back, since nothing makes up for that error.
    pub fn new(settings: &Settings, noise: f64, is_early: bool, owns_a_sum: bool) -> Self {
        let (is_on, pace) = (settings.feedback > 0.0, if is_early { 0.5 } else { 1.0 });
        Self {
            noise,
            feedback: pace * f64::from(settings.feedback),
            repayment: if is_on { pace * f64::from(settings.repayment) } else { 0.0 },
            shrink: if is_on && owns_a_sum { settings.shrink.into() } else { 0.0 },
            is_early,
            memory: settings.memory,
        }
    }

    /// For accounts with these energies, relative to the input's.
    pub fn terms(self, recent: f64, residual: f64) -> Terms {
        let pay = |energy: f64, most: f64| most.min(self.noise / energy);
        let (of_recent, of_residual) = (pay(recent, self.feedback), pay(residual, self.repayment));
        Terms { of_recent, of_residual, holdback: 0.0, release: 0.0 }
    }

    pub fn may_hold_back(self) -> bool {
        self.shrink > 0.0
    }

    /// For a tile that is quantized with this `noise`, which a sparse one has less of than its hop.
    /// The residual `holds` the input so many times, and this share of the input's energy is `error`.
    pub fn hold_back(self, terms: Terms, noise: f64, holds: f64, error: f64) -> Terms {
        // It fades out beside a large residual, which may be a spike's.
        let usual =
            if self.is_early { 0.0 } else { (2.0 - self.repayment / terms.of_residual).max(0.0) };
        let noisy = ((error - NOISY.start) / (NOISY.end - NOISY.start)).clamp(0.0, 1.0);
        let noisy = if noise < COARSE_NOISE { noisy } else { 0.0 };
        let full = 1.0 - (1.0 + (self.shrink * noise).min(MOST_ERROR)).sqrt().recip();
        let fullness = (holds / MOST_HELD).clamp(0.0, 1.0);
        let most = (full * usual).max(NOISY_HOLDBACK.min(noise.sqrt()) * noisy);
        let holdback = most * (1.0 - fullness * fullness);
        Terms {
            holdback,
            release: (usual * self.repayment).max(noisy * terms.of_residual),
            ..terms
        }
    }
}

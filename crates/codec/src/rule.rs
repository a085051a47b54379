//! How much of its two accounts a worker pays back with each tile, and how much an owner holds back.
//!
//! A payment is a fraction of an account. That fraction falls with the account's energy, relative to
//! the input's, so a payment never has more than a fixed part of the quantizer's own noise.
//!
//! An unbiased result has the sum's energy *and* the error's. Adam divides by the root of that, so it
//! takes shorter steps than in float32. A caller that has the optimizer mends that there (`moment`).
//! Otherwise an owner shrinks its result back to about the sum's energy. That part, the *holdback*,
//! joins both accounts like any error, and the owner pays them slowly: a quick payment would take the
//! damping out of momentum. As `recent` is in units of each step, small steps have their holdback
//! beside large ones, and get none of the large ones' size.

use std::ops::Range;

use crate::settings::Settings;

/// A holdback makes up for no more error than this.
const MOST_ERROR: f64 = 0.65;
/// An owner that holds back pays `recent` at this share of the usual pace, and forgets it at the next.
const SLOW_FEEDBACK: f64 = 1.0 / 15.0;
const SLOW_FORGETTING: f64 = 0.25;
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
    forgetting: f64,
    shrink: f64,
    is_early: bool,
}

/// What one tile sends and keeps, as fractions.
#[derive(Clone, Copy, PartialEq)]
pub struct Terms {
    pub of_recent: f64,
    pub of_residual: f64,
    /// Of the input.
    pub holdback: f64,
    /// What `recent` keeps of itself.
    pub memory: f32,
}

/// The residual's dot products where the input is live. It and the input are in units of the input's norm.
#[derive(Clone, Copy, Default)]
pub struct Overlaps {
    pub input: f64,
    pub recent: f64,
    pub itself: f64,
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
            forgetting: 1.0 - f64::from(settings.memory),
            shrink: if is_on && owns_a_sum { settings.shrink.into() } else { 0.0 },
            is_early,
        }
    }

    /// As a device's kernel takes it.
    pub fn numbers(self) -> [f64; 6] {
        let Self { feedback, repayment, forgetting, shrink, noise, is_early } = self;
        [feedback, repayment, forgetting, shrink, noise, is_early.into()]
    }

    /// For accounts with these energies, relative to the input's.
    pub fn terms(self, recent: f64, residual: f64) -> Terms {
        let pay = |energy: f64, most: f64| most.min(self.noise / energy);
        let (of_recent, of_residual) = (pay(recent, self.feedback), pay(residual, self.repayment));
        Terms { of_recent, of_residual, holdback: 0.0, memory: (1.0 - self.forgetting) as f32 }
    }

    pub fn may_hold_back(self) -> bool {
        self.shrink > 0.0
    }

    /// For a tile that is quantized with this `noise`, which a sparse one has less of than its hop.
    /// This share of the input's energy is `error`.
    #[inline(always)]
    pub fn hold_back(
        self,
        terms: Terms,
        noise: f64,
        residual: impl Fn() -> Overlaps,
        error: f64,
    ) -> Terms {
        let usual = if self.is_early { 0.0 } else { 1.0 };
        let noisy = ((error - NOISY.start) / (NOISY.end - NOISY.start)).clamp(0.0, 1.0);
        let noisy = if noise < COARSE_NOISE { noisy } else { 0.0 };
        let full = 1.0 - (1.0 + (self.shrink * noise).min(MOST_ERROR)).sqrt().recip();
        let holdback = (full * usual).max(NOISY_HOLDBACK.min(noise.sqrt()) * noisy);
        if holdback == 0.0 {
            return terms;
        }
        let slowed = |pace: f64, share: f64| pace * (1.0 - (1.0 - share) * noisy.max(usual));
        let of_recent = terms.of_recent.min(slowed(self.feedback, SLOW_FEEDBACK));

        // What is held in large steps and released in small ones would pile up in the residual. So
        // the residual must shrink along itself as a repayment would shrink it, whatever the holdback
        // pushes into it. In steady steps `recent` holds much the same, and its release is enough.
        let residual = residual();
        let push = holdback * residual.input - of_recent * residual.recent;
        let pushed = if residual.itself > 0.0 { push / residual.itself } else { 0.0 };
        Terms {
            of_recent,
            of_residual: (terms.of_residual + pushed).max(0.0),
            holdback,
            memory: (1.0 - slowed(self.forgetting, SLOW_FORGETTING)) as f32,
        }
    }
}

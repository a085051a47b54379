//! How much of its two accounts a worker pays back with each tile, and how much an owner holds back.
//!
//! A payment is a fraction of an account. That fraction falls with the account's energy, relative to
//! the input's, so a payment never has more than a fixed part of the quantizer's own noise.
//!
//! An unbiased result has the sum's energy *and* the error's. Adam divides by the root of that, so it
//! takes shorter steps than in float32. An owner therefore shrinks its result back to about the sum's
//! energy. That part, the *holdback*, joins its residual, and is repaid over some fifty steps: a
//! quicker repayment would take the damping out of momentum. An owner holds back only in proportion
//! to what it repays, so its residual stays bounded for steps of any sizes.

use crate::settings::Settings;

/// A holdback makes up for no more error than this.
const MOST_ERROR: f64 = 0.6;

/// The rule at one hop.
#[derive(Clone, Copy)]
pub struct Rule {
    /// The energy of the quantizer's error, relative to its input's.
    noise: f64,
    feedback: f64,
    repayment: f64,
    shrink: f64,
    pub memory: f32,
}

/// What one tile sends, as fractions.
#[derive(Clone, Copy)]
pub struct Terms {
    pub of_recent: f64,
    pub of_residual: f64,
    /// Of the input. If there is any, `recent` leaves it and the repayment out: it would take them back.
    pub holdback: Option<f64>,
}

impl Rule {
    /// A job's first gradients are large and alike, and would soon be badly out of date. So while it
    /// `is_early` nothing is held back. Nor is as much fed back, since nothing makes up for that error.
    pub fn new(settings: &Settings, noise: f64, is_early: bool, owns_a_sum: bool) -> Self {
        let is_on = settings.feedback > 0.0;
        Self {
            noise,
            feedback: f64::from(settings.feedback) / if is_early { 2.0 } else { 1.0 },
            repayment: if is_on { settings.repayment.into() } else { 0.0 },
            shrink: if is_on && owns_a_sum && !is_early { settings.shrink.into() } else { 0.0 },
            memory: settings.memory,
        }
    }

    /// For accounts with these energies, relative to the input's. A sparse tile has less `noise` than
    /// its hop, and so less to hold back.
    pub fn terms(self, recent: f64, residual: f64, noise: f64) -> Terms {
        let pay = |energy: f64, most: f64| most.min(self.noise / energy);
        let of_residual = pay(residual, self.repayment);
        let holdback = (self.shrink > 0.0).then(|| {
            let most = 1.0 - (1.0 + (self.shrink * noise).min(MOST_ERROR)).sqrt().recip();
            most * of_residual / self.repayment
        });
        Terms { of_recent: pay(recent, self.feedback), of_residual, holdback }
    }
}

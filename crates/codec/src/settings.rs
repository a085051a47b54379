//! The codec's settings, which all members of a job must share.
//!
//! The defaults were chosen by training. After changing one, run `make accuracy STUDY=gate`.

use serde::{Deserialize, Serialize};

use crate::grid::Grid;

/// The width at which values travel as plain float32.
pub(crate) const PLAIN_BITS: u8 = 32;

/// The most bits that a hop may carry beyond the result's width.
pub const MOST_EXTRA_BITS: i8 = 4;
/// A first hop may carry up to a bit fewer than the result: see [`Settings::narrow_first_hops`].
pub const LEAST_EXTRA_BITS: i8 = -1;
pub(crate) const HOP_WIDTHS: usize = (MOST_EXTRA_BITS - LEAST_EXTRA_BITS + 1) as usize;

/// The settings of earlier releases that mean nothing now, with the reasons.
const RETIRED: [(&[&str], &str); 6] = [
    (&["scale"], "the codec is always unbiased"),
    (&["feedback_cap"], "what is fed back is always limited by the size of the step"),
    (&["release"], "what an owner holds back is repaid with the rest of its residual"),
    (&["flush_above"], "a spike no longer harms later steps, and so is not flushed"),
    (&["scales_rate", "scales_floor"], "scales are taken from each step, and no longer learned"),
    (&["turns"], "the rotation no longer has that part"),
];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    /// Bits a value in a step's result, for tensors that give no width of their own.
    pub bits: u8,
    /// Whether the plan gives a coarser grid to the hops that carry the fewest gradients.
    pub narrow_first_hops: bool,
    /// The quantizer's levels for those tensors, by a hop's extra bits from the least.
    pub levels: [u16; HOP_WIDTHS],
    /// The largest fraction of `recent` that a step feeds back. At 0, nothing at all is fed back.
    pub feedback: f32,
    /// The largest fraction of the residual that a step feeds back.
    pub repayment: f32,
    /// The fraction of `recent` that a step keeps.
    pub memory: f32,
    /// A result is shrunk as if its error were this many times that of its last quantization.
    pub shrink: f32,
    /// A job takes this many steps with half the feedback, and nothing held back.
    pub early_steps: u64,
    /// Whether tiles are divided by row and column scales before they are rotated.
    pub row_column_scales: bool,
    /// Whether eight steps of zeros are followed by one that delivers the residuals.
    pub drains: bool,
    /// A residual with this many times the norm of its input is written off. That gains
    /// the owners' holdback, which a large debt switches off. It is off since it loses gradients, in
    /// healthy runs too. Turn it on for SGD with huge spikes. See `journal/stale-debts.md`.
    pub stale_above: f32,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SettingsError {
    #[error("bits must be from 1 to 8, or 32 for no compression, not {0}")]
    Bits(u8),
    #[error(
        "there is no codec setting {0:?}; there are levels, feedback, repayment, memory, shrink, \
         early_steps, row_column_scales, drains and stale_above"
    )]
    UnknownKey(String),
    #[error("the codec setting {key} is gone, since {reason}; remove it from the tuning")]
    Retired { key: String, reason: &'static str },
    #[error("the codec setting {key} must be {expected}, not {value:?}")]
    BadValue { key: String, value: String, expected: &'static str },
}

impl Settings {
    /// The defaults at this width.
    pub fn new(bits: u8) -> Result<Self, SettingsError> {
        let bits = Self::check_bits(bits)?;
        let levels = |index| match (bits, LEAST_EXTRA_BITS + index as i8) {
            (2, -1) => 3,
            (3, -1) => 6,
            (4, -1) => 11,
            (_, extra) => 1 << (bits as i8 + extra).clamp(1, 8),
        };
        Ok(Self {
            bits,
            // Gains 16x for 14x at 2 bits, and took speech from 0.23% to 0.36% above float32's
            // loss. Off so that `bits` means what it says. `compression`, the default, turns it on
            // at 2 to 8 bits: use that where links are the limit. See journal/reaching-16x.md.
            narrow_first_hops: false,
            levels: std::array::from_fn(levels),
            feedback: 0.3,
            repayment: 0.02,
            // At 1, `recent` takes back each repayment of the residual, which then never shrinks.
            memory: 0.98,
            shrink: 5.0,
            early_steps: 100,
            row_column_scales: true,
            // Gains a way to empty the residuals with no call but sums of zeros. Off since such a
            // step delivers an old spike's whole error, which would wreck a model. Turn it on only
            // if no optimizer takes the sums. See journal/bugs/a-spikes-error-returns-under-join.md.
            drains: false,
            // At 16, a large spike's error is written off, and cannot reach a later save or flush.
            // Off since the sums then no longer add up to the gradients. Turn it on if an optimizer
            // takes the sums, as all of `ringsum.torch` does. See journal/two-accounts.md.
            stale_above: f32::INFINITY,
        })
    }

    pub fn check_bits(bits: u8) -> Result<u8, SettingsError> {
        if matches!(bits, 1..=8 | PLAIN_BITS) { Ok(bits) } else { Err(SettingsError::Bits(bits)) }
    }

    /// Sets the field named `key`, for experiments.
    pub fn tune(&mut self, key: &str, value: &str) -> Result<(), SettingsError> {
        let bad = |expected| SettingsError::BadValue {
            key: key.to_owned(),
            value: value.to_owned(),
            expected,
        };
        let number = |least: f32, most: f32, expected| {
            value.parse().ok().filter(|number| (least..=most).contains(number)).ok_or(bad(expected))
        };
        let fraction = || number(0.0, 1.0, "between 0 and 1");
        let switch = || match value.to_ascii_lowercase().as_str() {
            "on" | "true" | "1" => Ok(true),
            "off" | "false" | "0" => Ok(false),
            _ => Err(bad("on or off")),
        };
        match key {
            "levels" => {
                let each = |it: &str| Some(Grid::with_levels(it.trim().parse().ok()?)?.levels);
                let list: Option<Vec<_>> = value.split(',').map(each).collect();
                self.levels = list.and_then(|list| list.try_into().ok()).ok_or(bad(
                    "six of 2, 3, 4, 5, 6, 8, 11, 16, 32, 64, 128 and 256, with commas between",
                ))?;
            }
            "feedback" => self.feedback = fraction()?,
            "repayment" => self.repayment = number(0.001, 0.1, "between 0.001 and 0.1")?,
            "memory" => self.memory = fraction()?,
            "shrink" => self.shrink = number(0.0, 16.0, "between 0 and 16")?,
            "early_steps" => self.early_steps = value.parse().or(Err(bad("a whole number")))?,
            "row_column_scales" => self.row_column_scales = switch()?,
            "drains" => self.drains = switch()?,
            "stale_above" => self.stale_above = number(8.0, f32::INFINITY, "8 or more, or inf")?,
            _ => {
                return Err(match RETIRED.iter().find(|(keys, _)| keys.contains(&key)) {
                    Some(&(_, reason)) => SettingsError::Retired { key: key.to_owned(), reason },
                    None => SettingsError::UnknownKey(key.to_owned()),
                });
            }
        }
        Ok(())
    }
}

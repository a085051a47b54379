//! The codec's settings, which all members of a job must share.
//!
//! The defaults were chosen by training. After changing one, run `make accuracy STUDY=gate`.

use serde::{Deserialize, Serialize};

/// The width at which values travel as plain float32.
pub(crate) const PLAIN_BITS: u8 = 32;

/// How a block's scale is chosen, for values `x` that were quantized to the levels `q`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scale {
    /// `|x|² / <x, q>`: right on average, so that the residual holds only noise.
    Unbiased,
    /// `<x, q> / |q|²`: the textbook's choice. It delivers part of each gradient late.
    LeastError,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    /// Bits a value in a step's result, for tensors that give no width of their own.
    pub bits: u8,
    /// Whether the plan gives a bit fewer to the hops that carry the fewest gradients.
    pub narrow_first_hops: bool,
    pub scale: Scale,
    /// The fraction of the residual that an ordinary step feeds back.
    pub feedback: f32,
    /// The most that is fed back, as a multiple of the quantization error of the block's input.
    pub feedback_cap: f32,
    /// A result is shrunk as if its error were this many times that of its last quantization.
    pub shrink: f32,
    /// The fraction of what shrinking has kept back that a step delivers.
    pub release: f32,
    /// A job takes this many steps with less feedback, and nothing held back.
    pub early_steps: u64,
    /// A tensor is flushed when its residuals reach about this many times the noise of one step.
    pub flush_above: f32,
    /// Residuals with this many times the norm of their tensor's sum wait, and are then written off.
    pub stale_above: f32,
    /// Whether matrices are divided by row and column scales before they are rotated.
    pub row_column_scales: bool,
    /// How fast those scales follow the sums.
    pub scales_rate: f32,
    /// The least energy that those scales expect of a row or column, relative to its neighbours.
    pub scales_floor: f32,
    /// Whether the Hadamard transform is followed by turns through random angles. Without them, a
    /// block that a few values dominate is biased.
    pub turns: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SettingsError {
    #[error("bits must be from 1 to 8, or 32 for no compression, not {0}")]
    Bits(u8),
    #[error(
        "there is no codec setting {0:?}; there are scale, feedback, feedback_cap, shrink, \
         release, early_steps, flush_above, stale_above, row_column_scales, scales_rate, \
         scales_floor and turns"
    )]
    UnknownKey(String),
    #[error("the codec setting {key} must be {expected}, not {value:?}")]
    BadValue { key: String, value: String, expected: &'static str },
}

impl Settings {
    /// The defaults at this width.
    pub fn new(bits: u8) -> Result<Self, SettingsError> {
        Ok(Self {
            bits: Self::check_bits(bits)?,
            // Gains 16.5x for 14.5x at 2 bits, and took speech from 0.23% to 0.36% above float32's
            // loss. Off so that `bits` means what it says. `compression`, the default, turns it on
            // at 2 to 8 bits: use that where links are the limit. See journal/reaching-16x.md.
            narrow_first_hops: false,
            // `LeastError` gains a smaller error in one step, 0.45 for 0.72. Off since it trained
            // worse: 2.2% above float32's loss on speech, for 1.1%. Turn it on only in experiments.
            // See journal/01-unbiased-low-bit-schemes.md.
            scale: Scale::Unbiased,
            feedback: 0.4,
            feedback_cap: 0.6,
            shrink: 4.0,
            release: 0.02,
            early_steps: 100,
            flush_above: 7.0,
            // At 16, no step takes back a large spike's error. Off since the sums then no longer
            // add up to the gradients. Turn it on if an optimizer takes the sums, as all of
            // `ringsum.torch` does. See journal/after-a-fall.md.
            stale_above: f32::INFINITY,
            row_column_scales: true,
            scales_rate: 0.02,
            scales_floor: 0.001,
            turns: true,
        })
    }

    pub fn check_bits(bits: u8) -> Result<u8, SettingsError> {
        if matches!(bits, 1..=8 | PLAIN_BITS) { Ok(bits) } else { Err(SettingsError::Bits(bits)) }
    }

    /// A `feedback` of 0 or 1 means just that, for every block: no cap, holdback or flush applies.
    pub(crate) fn feedback_is_fixed(&self) -> bool {
        self.feedback == 0.0 || self.feedback == 1.0
    }

    pub(crate) fn writes_off(&self) -> bool {
        self.stale_above.is_finite()
    }

    /// A job's first gradients are large and alike, and would soon be badly out of date. So nothing
    /// is held back yet. Nor is as much fed back, since nothing would make up for that error.
    pub(crate) fn early(&self) -> Self {
        let feedback = if self.feedback_is_fixed() { self.feedback } else { self.feedback / 2.0 };
        Self { feedback, shrink: 0.0, ..self.clone() }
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
        let multiple = || number(f32::MIN_POSITIVE, f32::INFINITY, "a positive number or inf");
        let switch = || match value.to_ascii_lowercase().as_str() {
            "on" | "true" | "1" => Ok(true),
            "off" | "false" | "0" => Ok(false),
            _ => Err(bad("on or off")),
        };
        match key {
            "scale" => {
                self.scale = match value {
                    "unbiased" => Scale::Unbiased,
                    "least-error" => Scale::LeastError,
                    _ => return Err(bad("unbiased or least-error")),
                }
            }
            "feedback" => self.feedback = fraction()?,
            "feedback_cap" => self.feedback_cap = multiple()?,
            "shrink" => self.shrink = number(0.0, 16.0, "between 0 and 16")?,
            "release" => self.release = number(0.001, 0.2, "between 0.001 and 0.2")?,
            "early_steps" => self.early_steps = value.parse().or(Err(bad("a whole number")))?,
            "flush_above" => self.flush_above = multiple()?,
            "stale_above" => self.stale_above = number(8.0, f32::INFINITY, "8 or more, or inf")?,
            "row_column_scales" => self.row_column_scales = switch()?,
            "scales_rate" => self.scales_rate = fraction()?,
            "scales_floor" => self.scales_floor = number(1e-4, 1.0, "between 0.0001 and 1")?,
            "turns" => self.turns = switch()?,
            _ => return Err(SettingsError::UnknownKey(key.to_owned())),
        }
        Ok(())
    }
}

//! The two bytes before each compressed block: its scale, and what it holds.
//!
//! The scale is a float with 9 bits of exponent and 6 of fraction. That reaches from 2^-256 to
//! 2^256, well past float32 at both ends, as the scales of subnormal and of huge blocks must.

use crate::vectors::{ORDINARY_FACTOR, power_of_two};

pub const LEN: usize = 2;

const STALE: u16 = 1 << 15;
/// A stale block's scale need not be precise, so its last bit tells the two kinds apart.
const IDLE: u16 = 1;
/// The bits of a float64's fraction that a scale lacks.
const DROPPED_BITS: u32 = 52 - 6;
/// The leading bits of 2^-256.
const ORIGIN: u64 = (1023 - 256) << 6;

/// What a block mostly holds. All but `Fresh` are *stale*: they hold old residual.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content {
    /// This step's gradients.
    Fresh,
    /// More residual than gradients.
    Drowned,
    /// Residual, and no gradients at all.
    Idle,
}

#[derive(Clone, Copy, Debug)]
pub struct Header(u16);

impl Header {
    /// Rounds `scale` up or down at random, so that it stays right on average.
    #[inline(always)]
    pub fn new(scale: f64, content: Content, dither: u64) -> Self {
        let dither = dither >> (64 - DROPPED_BITS);
        let code = ((scale.to_bits() + dither) >> DROPPED_BITS) - ORIGIN;
        debug_assert!((1..STALE.into()).contains(&code), "no block has the scale {scale}");
        Self(match content {
            Content::Fresh => code as u16,
            Content::Drowned => code as u16 & !IDLE | STALE,
            Content::Idle => code as u16 | IDLE | STALE,
        })
    }

    #[inline(always)]
    pub fn read(message: &[u8]) -> Self {
        Self(bytemuck::pod_read_unaligned(&message[..LEN]))
    }

    #[inline(always)]
    pub fn write(self, message: &mut [u8]) {
        message[..LEN].copy_from_slice(&self.0.to_le_bytes());
    }

    /// Whether the block is zero everywhere.
    #[inline(always)]
    pub fn is_zero(self) -> bool {
        self.0 == 0
    }

    #[inline(always)]
    pub fn content(self) -> Content {
        match (self.0 & STALE, self.0 & IDLE) {
            (0, _) => Content::Fresh,
            (_, 0) => Content::Drowned,
            _ => Content::Idle,
        }
    }

    /// The scale, unless the block is zero or float32 cannot hold it.
    #[inline(always)]
    pub fn ordinary_scale(self) -> Option<f32> {
        let code = u32::from(self.0 & !STALE);
        let bits = code.wrapping_sub(code_of(power_of_two(-127))) << (23 - 6);
        (code_of(ORDINARY_FACTOR.start)..code_of(ORDINARY_FACTOR.end))
            .contains(&code)
            .then_some(f32::from_bits(bits))
    }

    #[inline(always)]
    pub fn scale(self) -> f64 {
        f64::from_bits((u64::from(self.0 & !STALE) + ORIGIN) << DROPPED_BITS)
    }
}

#[inline(always)]
const fn code_of(scale: f64) -> u32 {
    ((scale.to_bits() >> DROPPED_BITS) - ORIGIN) as u32
}

#[test]
fn an_ordinary_scale_is_the_scale() {
    for header in (0..=u16::MAX).map(Header) {
        let expected = ORDINARY_FACTOR.contains(&header.scale()).then(|| header.scale());
        assert_eq!(header.ordinary_scale().map(f64::from), expected);
    }
}

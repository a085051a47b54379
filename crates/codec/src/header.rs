//! The two bytes before each compressed block: its scale, what it holds, and whether it is weighed.
//!
//! The scale is a float with 9 bits of exponent and 6 of fraction. That reaches from 2^-256 to
//! 2^256, well past float32 at both ends, as the scales of subnormal and of huge blocks must.

use crate::vectors::{ORDINARY_FACTOR, power_of_two};

pub const LEN: usize = 2;

/// The block is *even*: it was not divided by its row and column scales. So is every stale one.
const EVEN: u16 = 1 << 15;
/// An even block's scale gives up its last bits to tell its content: 1, 10, or 00 if drowned.
const FRESH: u16 = 1;
const IDLE: u16 = 2;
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
    pub fn new(scale: f64, content: Content, is_even: bool, dither: u64) -> Self {
        let (flag, ending, ending_bits) = match content {
            Content::Fresh if !is_even => (0, 0, 0),
            Content::Fresh => (EVEN, FRESH, 1),
            Content::Drowned => (EVEN, 0, 2),
            Content::Idle => (EVEN, IDLE, 2),
        };
        let dropped = DROPPED_BITS + ending_bits;
        let dithered = scale.to_bits() + (dither >> (64 - dropped));
        let code = (dithered >> dropped << ending_bits) - ORIGIN;
        debug_assert!((1..EVEN.into()).contains(&code), "no block has the scale {scale}");
        Self(flag | code as u16 | ending)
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
    pub fn is_even(self) -> bool {
        self.0 & EVEN != 0
    }

    #[inline(always)]
    pub fn content(self) -> Content {
        match (self.is_even(), self.0 & (FRESH | IDLE)) {
            (true, 0) => Content::Drowned,
            (true, IDLE) => Content::Idle,
            _ => Content::Fresh,
        }
    }

    /// The scale, unless the block is zero or float32 cannot hold it.
    #[inline(always)]
    pub fn ordinary_scale(self) -> Option<f32> {
        let code = u32::from(self.code());
        let bits = code.wrapping_sub(code_of(power_of_two(-127))) << (23 - 6);
        (code_of(ORDINARY_FACTOR.start)..code_of(ORDINARY_FACTOR.end))
            .contains(&code)
            .then_some(f32::from_bits(bits))
    }

    #[inline(always)]
    pub fn scale(self) -> f64 {
        f64::from_bits((u64::from(self.code()) + ORIGIN) << DROPPED_BITS)
    }

    /// The bits of the scale.
    #[inline(always)]
    fn code(self) -> u16 {
        let ending = if self.0 & FRESH == 0 { IDLE } else { FRESH };
        if self.is_even() { self.0 & !(EVEN | ending) } else { self.0 }
    }
}

#[inline(always)]
const fn code_of(scale: f64) -> u32 {
    ((scale.to_bits() >> DROPPED_BITS) - ORIGIN) as u32
}

#[test]
fn every_kind_of_header_keeps_its_kind_and_on_average_its_scale() {
    use Content::{Drowned, Fresh, Idle};
    for (content, is_even) in [(Fresh, false), (Fresh, true), (Drowned, true), (Idle, true)] {
        for scale in [1.0, 1.003, 1.999, 3e-50, 7e40] {
            let headers = (0..4096).map(|draw| Header::new(scale, content, is_even, draw << 52));
            assert!(headers.clone().all(|it| (it.content(), it.is_even()) == (content, is_even)));
            let mean = headers.map(Header::scale).sum::<f64>() / 4096.0;
            assert!((mean / scale - 1.0).abs() < 2e-5, "{mean} for {scale}");
        }
    }
}

#[test]
fn an_ordinary_scale_is_the_scale() {
    for header in (0..=u16::MAX).map(Header) {
        let expected = ORDINARY_FACTOR.contains(&header.scale()).then(|| header.scale());
        assert_eq!(header.ordinary_scale().map(f64::from), expected);
    }
}

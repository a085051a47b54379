//! Quantizes Gaussian values to a uniform grid of `2^bits` levels, and packs the levels into bytes.
//!
//! The levels are ±0.5, ±1.5 and so on, and a level's *code* is its rank from the lowest. Each
//! lane strings its codes together, first vector lowest. The strings go out a 32-bit word of every
//! lane at a time, and what is left of them a byte of every lane at a time.

use crate::simd::{LANES, Vector};
use crate::vectors::Dot;

/// By width, the spacing with the least error on a unit Gaussian, and that error (Max, 1960).
const SPACING: [f32; 8] = [1.596, 0.9957, 0.586, 0.3352, 0.1881, 0.1041, 0.0569, 0.0308];
const LEAST_ERROR: [f64; 8] = [0.3634, 0.1188, 0.0374, 0.0115, 0.0035, 0.00104, 3.04e-4, 8.77e-5];

/// The float `ANCHOR + code` holds `code` from bit `POINT` up, so no conversions are needed.
const ANCHOR: f32 = 32768.0;
const POINT: u32 = 8;
const FRACTION_BITS: u32 = f32::MANTISSA_DIGITS - 1;

pub fn spacing(bits: u8) -> f32 {
    SPACING[usize::from(bits) - 1]
}

/// The energy of an unbiased quantizer's error, relative to that of the block.
pub fn noise(bits: u8) -> f64 {
    let least = LEAST_ERROR[usize::from(bits) - 1];
    least / (1.0 - least)
}

#[inline(always)]
pub fn packed_len(vectors: usize, bits: u8) -> usize {
    LANES * (vectors * usize::from(bits)).div_ceil(8)
}

/// The bytes that go out as whole words.
#[inline(always)]
fn words_len(vectors: usize, bits: u32) -> usize {
    4 * LANES * (vectors * bits as usize / 32)
}

/// Evaluates `$body` with the width `$bits` as the constant `$BITS`, so that its shifts fold.
macro_rules! with_constant_width {
    (const $BITS:ident = $bits:expr; $body:expr) => {
        with_constant_width!(const $BITS = $bits; $body; 1, 2, 3, 4, 5, 6, 7, 8)
    };
    (const $BITS:ident = $bits:expr; $body:expr; $($width:literal),+) => {
        match $bits {
            $($width => {
                const $BITS: u32 = $width;
                $body
            })+
            _ => unreachable!("a grid has 1 to 8 bits"),
        }
    };
}
pub(crate) use with_constant_width;

/// The distance between one block's levels, and one over that.
#[derive(Clone, Copy)]
pub struct Grid {
    spacing: f32,
    inverse: f32,
}

impl Grid {
    #[inline(always)]
    pub fn new(spacing: f32) -> Self {
        Self { spacing, inverse: 1.0 / spacing }
    }
}

/// The strings of a block's codes.
pub struct Codes<V, const N: usize, const BITS: u32> {
    words: [V; 4],
}

impl<V: Vector, const N: usize, const BITS: u32> Codes<V, N, BITS> {
    /// Each vector must then be quantized once, in any order.
    #[inline(always)]
    pub fn new() -> Self {
        // `quantize` leaves the anchor's bits on each code. Starting from these cancels them.
        let [a, b, c, d] = const { anchors(N, BITS) };
        Self { words: [V::splat_bits(a), V::splat_bits(b), V::splat_bits(c), V::splat_bits(d)] }
    }

    /// Quantizes `values` as the block's vector `i`, and returns the levels.
    #[inline(always)]
    pub fn quantize(&mut self, i: usize, values: V, grid: Grid) -> V {
        if BITS == 1 {
            // The sum below would round a value up to the middle from this far under it.
            let rounding = V::splat(0.5 / (1 << POINT) as f32);
            let signs = values.mul_add(V::splat(grid.inverse), rounding).and(V::splat(-0.0)).pin();
            self.words[0] = self.words[0].xor(move_bit(signs, 31, i as u32)).pin();
            return signs.or(V::splat(0.5));
        }
        let middle = ANCHOR + (1 << (BITS - 1)) as f32;
        let outermost = grid.spacing * (middle - ANCHOR - 0.5);
        let clamped = values.clamp(V::splat(-outermost), V::splat(outermost));
        let anchored = clamped.mul_add(V::splat(grid.inverse), V::splat(middle));
        let anchored = anchored.and(V::splat_bits(u32::MAX << POINT));
        let (word, place) = place(i, BITS);
        self.words[word] = self.words[word].xor(move_bit(anchored, POINT, place)).pin();
        if place + BITS > 32 {
            self.words[word + 1] =
                self.words[word + 1].xor(anchored.shift_right(POINT + 32 - place));
        }
        anchored.sub(V::splat(middle - 0.5))
    }

    /// The levels that `quantize` returned for vector `i`.
    ///
    /// Several codes are moved into a float's fraction at once. One mask then picks a code, and
    /// with it the exponent at which that code counts in ones.
    #[inline(always)]
    pub fn levels(&self, i: usize) -> V {
        let at_once = 16 / BITS as usize;
        let (word, place) = place(i - i % at_once, BITS);
        let mut several = move_bit(self.words[word], place, 1);
        if place + at_once as u32 * BITS > 32 && word + 1 < self.words.len() {
            several = several.or(self.words[word + 1].shift_left(1 + 32 - place));
        }
        let point = 1 + (i % at_once) as u32 * BITS;
        let (anchor, most) = ((1_u32 << (FRACTION_BITS - point)) as f32, (1_u32 << BITS) - 1);
        let mask = V::splat_bits(anchor.to_bits() | most << point);
        let anchored = several.or(V::splat_bits(u32::MAX << FRACTION_BITS)).and(mask);
        anchored.sub(V::splat(anchor + most as f32 / 2.0))
    }

    /// Of all the levels.
    #[inline(always)]
    pub fn energy(&self) -> f32 {
        let mut energy = Dot::new();
        for i in 0..N {
            let levels = self.levels(i);
            energy.add(levels, levels);
        }
        energy.total()
    }

    #[inline(always)]
    pub fn write(&self, packed: &mut [u8]) {
        let packed = &mut packed[..packed_len(N, BITS as u8)];
        let (words, bytes) = packed.split_at_mut(words_len(N, BITS));
        let words = words.as_chunks_mut().0;
        for (index, word) in words.iter_mut().enumerate() {
            *word = self.words[index].to_words();
        }
        for (index, byte) in bytes.as_chunks_mut().0.iter_mut().enumerate() {
            *byte = self.words[words.len()].shift_right(8 * index as u32).to_bytes();
        }
    }

    #[inline(always)]
    pub fn read(packed: &[u8]) -> Self {
        let (whole, bytes) = packed[..packed_len(N, BITS as u8)].split_at(words_len(N, BITS));
        let whole = whole.as_chunks().0;
        let mut words = [V::splat_bits(0); 4];
        for (index, word) in whole.iter().enumerate() {
            words[index] = V::from_words(word);
        }
        for (index, byte) in bytes.as_chunks().0.iter().enumerate() {
            let last = &mut words[whole.len()];
            *last = last.or(V::from_bytes(byte).shift_left(8 * index as u32));
        }
        Self { words }
    }
}

/// The word in which vector `i`'s code starts, and the bit.
#[inline(always)]
const fn place(i: usize, bits: u32) -> (usize, u32) {
    (i * bits as usize / 32, i as u32 * bits % 32)
}

/// What `Codes::quantize` makes of words of zeros, if every code is zero.
const fn anchors(vectors: usize, bits: u32) -> [u32; 4] {
    let (mut words, mut i) = ([0; 4], 0);
    while i < vectors {
        let (word, place) = place(i, bits);
        let lowest = if bits == 1 { 1 << POINT } else { ANCHOR.to_bits() };
        let moved = (lowest as u64) << place >> POINT;
        words[word] ^= moved as u32;
        if place + bits > 32 {
            words[word + 1] ^= (moved >> 32) as u32;
        }
        i += 1;
    }
    words
}

#[inline(always)]
fn move_bit<V: Vector>(vector: V, from: u32, to: u32) -> V {
    if to >= from { vector.shift_left(to - from) } else { vector.shift_right(from - to) }
}

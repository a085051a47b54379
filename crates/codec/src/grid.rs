//! Rounds Gaussian values to a uniform grid of `2^bits` levels, and packs the levels into bytes.
//!
//! The levels are ±0.5, ±1.5 and so on, and a level's *code* is its rank from the lowest. Each
//! lane strings its codes together, first vector lowest. The strings go out a 32-bit word of every
//! lane at a time, and what is left of them a byte of every lane at a time.

use crate::simd::{LANES, Vector};
use crate::vectors::zeros;

/// By width, the spacing with the least error on a unit Gaussian, and that error (Max, 1960).
const SPACING: [f32; 8] = [1.596, 0.9957, 0.586, 0.3352, 0.1881, 0.1041, 0.0569, 0.0308];
const LEAST_ERROR: [f64; 8] = [0.3634, 0.1188, 0.0374, 0.0115, 0.0035, 0.00104, 3.04e-4, 8.77e-5];

/// The float `ANCHOR + code` holds `code` from bit `POINT` up, so no conversions are needed.
const ANCHOR: f32 = 32768.0;
const POINT: u32 = 8;

pub fn spacing(bits: u8) -> f32 {
    SPACING[usize::from(bits) - 1]
}

/// The energy of an unbiased rounding's error, relative to that of the block.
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

/// Calls a function whose last parameter is the width with a constant, so that its shifts fold.
macro_rules! with_constant_width {
    ($function:ident($($argument:expr),+; $bits:expr)) => {
        match $bits {
            1 => $function($($argument),+, 1),
            2 => $function($($argument),+, 2),
            3 => $function($($argument),+, 3),
            4 => $function($($argument),+, 4),
            6 => $function($($argument),+, 6),
            8 => $function($($argument),+, 8),
            rare => $function($($argument),+, rare.into()),
        }
    };
}

/// Rounds `block * factor`, packs the codes into `packed`, and returns the levels.
#[inline(always)]
pub fn round<V: Vector, const N: usize>(
    block: &[V; N],
    factor: f32,
    bits: u8,
    packed: &mut [u8],
) -> [V; N] {
    let middle = V::splat(middle(bits.into()));
    let (least, most) = (V::splat(ANCHOR), V::splat(ANCHOR + ((1 << bits) - 1) as f32));
    let mut codes = zeros::<V, N>();
    let mut levels = zeros();
    for i in 0..N {
        codes[i] = block[i].mul_add(V::splat(factor), middle).clamp(least, most);
        levels[i] = level(codes[i], bits.into());
    }
    with_constant_width!(pack(&codes, packed; bits));
    levels
}

/// The levels that `round` returned when it wrote `packed`.
#[inline(always)]
pub fn levels<V: Vector, const N: usize>(packed: &[u8], bits: u8) -> [V; N] {
    with_constant_width!(unpack(packed; bits))
}

#[inline(always)]
fn middle(bits: u32) -> f32 {
    ANCHOR + (1 << (bits - 1)) as f32
}

/// Keeps just the code, from bit `POINT` up.
#[inline(always)]
fn isolate<V: Vector>(code: V, bits: u32) -> V {
    code.and(V::splat_bits(((1 << bits) - 1) << POINT))
}

#[inline(always)]
fn level<V: Vector>(code: V, bits: u32) -> V {
    isolate(code, bits).or(V::splat(ANCHOR + 0.5)).sub(V::splat(middle(bits)))
}

#[inline(always)]
fn move_bit<V: Vector>(vector: V, from: u32, to: u32) -> V {
    if to >= from { vector.shift_left(to - from) } else { vector.shift_right(from - to) }
}

#[inline(always)]
fn pack<V: Vector, const N: usize>(codes: &[V; N], packed: &mut [u8], bits: u32) {
    let (words, bytes) = packed[..packed_len(N, bits as u8)].split_at_mut(words_len(N, bits));
    let words = words.as_chunks_mut().0;
    let mut word = V::splat_bits(0);
    for i in 0..N {
        let (index, place) = (i * bits as usize / 32, i as u32 * bits % 32);
        let code = isolate(codes[i], bits);
        word = word.or(move_bit(code, POINT, place));
        if place + bits >= 32 {
            words[index] = word.to_words();
            word = code.shift_right(POINT + 32 - place);
        }
    }
    for (index, byte) in bytes.as_chunks_mut().0.iter_mut().enumerate() {
        *byte = word.shift_right(8 * index as u32).to_bytes();
    }
}

#[inline(always)]
fn unpack<V: Vector, const N: usize>(packed: &[u8], bits: u32) -> [V; N] {
    let (whole_words, bytes) = packed[..packed_len(N, bits as u8)].split_at(words_len(N, bits));
    let whole_words = whole_words.as_chunks().0;
    let mut words = zeros::<V, 4>();
    for (index, word) in whole_words.iter().enumerate() {
        words[index] = V::from_words(word);
    }
    for (index, byte) in bytes.as_chunks().0.iter().enumerate() {
        let last = &mut words[whole_words.len()];
        *last = last.or(V::from_bytes(byte).shift_left(8 * index as u32));
    }
    let mut levels = zeros();
    for i in 0..N {
        let (index, place) = (i * bits as usize / 32, i as u32 * bits % 32);
        let mut code = move_bit(words[index], place, POINT);
        if place + bits > 32 {
            code = code.or(words[index + 1].shift_left(POINT + 32 - place));
        }
        levels[i] = level(code, bits);
    }
    levels
}

//! Quantizes Gaussian values to a uniform grid, and packs the levels into bytes.
//!
//! The levels are 1 apart and centred on 0, and a level's *code* is its rank from the lowest. In
//! each lane, the codes of a few vectors are the digits of a *symbol*: five codes of three levels
//! fill a byte, for example. Each lane strings its symbols together, first lowest. The strings go
//! out a 32-bit word of every lane at a time, and what is left of them a bit of every lane at a time.

use crate::simd::{LANES, Line, Vector, inlined};

/// Adding this rounds a small float to a whole number, and leaves that in the sum's lowest bits.
const ROUNDER: f32 = 12_582_912.0;
const WORD_BITS: u32 = 32;
/// The bytes that hold one bit of every lane.
const PLANE_LEN: usize = LANES / 8;

#[derive(Debug, PartialEq)]
pub struct Grid {
    pub levels: u16,
    /// The codes in a symbol, and its bits.
    digits: usize,
    bits: u32,
    /// The spacing with the least error on a unit Gaussian (Max, 1960).
    spacing: f32,
    /// The energy of the error, relative to that of the values, once the result is made unbiased.
    pub noise: f64,
}

const fn grid(levels: u16, digits: usize, bits: u32, spacing: f32, noise: f64) -> Grid {
    Grid { levels, digits, bits, spacing, noise }
}

pub static GRIDS: [Grid; 12] = [
    grid(2, 1, 1, 1.596, 0.5708),
    grid(3, 5, 8, 1.224, 0.2348),
    grid(4, 1, 2, 0.9957, 0.1349),
    grid(5, 3, 7, 0.843, 0.08953),
    grid(6, 3, 8, 0.7334, 0.06458),
    grid(8, 1, 3, 0.586, 0.0389),
    grid(11, 2, 7, 0.4546, 0.02234),
    grid(16, 1, 4, 0.3352, 0.01168),
    grid(32, 1, 5, 0.1881, 0.003507),
    grid(64, 1, 6, 0.1041, 0.00104),
    grid(128, 1, 7, 0.0569, 3.04e-4),
    grid(256, 1, 8, 0.0308, 8.77e-5),
];

impl Grid {
    pub const FINEST: &Self = &GRIDS[GRIDS.len() - 1];

    pub fn with_levels(levels: u16) -> Option<&'static Self> {
        GRIDS.iter().find(|grid| grid.levels == levels)
    }

    #[inline(always)]
    pub fn packed_len(&self, vectors: usize) -> usize {
        PLANE_LEN * vectors.div_ceil(self.digits) * self.bits as usize
    }

    /// The highest level.
    #[inline(always)]
    fn top(&self) -> f32 {
        f32::from(self.levels - 1) / 2.0
    }

    /// Packs `values`, which have this `energy`. Gives their dot product with their levels, and
    /// leaves those in their place, as [`Grid::unpack`] would give them.
    #[inline(always)]
    pub fn quantize<V: Vector>(&self, values: &mut [Line], energy: f32, packed: &mut [u8]) -> f32 {
        V::call(inlined!(move || {
            let inverse = ((values.len() * LANES) as f32 / energy).sqrt() / self.spacing;
            let [inverse, top, most, rounder, zero] =
                [inverse, self.top(), 2.0 * self.top(), ROUNDER, 0.0]
                    .map(inlined!(|x| V::splat(x)));
            let (mut overlaps, mut strings) = ([zero; 2], Packer::<V>::new(packed, self.bits));
            // Gives the code plus `ROUNDER`.
            let mut quantize = inlined!(|line: &mut Line| {
                let values = V::load(&line.0);
                let rounded = values.mul_add(inverse, top).clamp(zero, most).add(rounder);
                let level = rounded.sub(rounder).sub(top);
                line.0 = level.to_array();
                overlaps = [overlaps[1], level.mul_add(values, overlaps[0])];
                rounded
            });
            if self.digits == 1 {
                for line in values {
                    strings.push(quantize(line));
                }
            } else {
                for lines in values.chunks_mut(self.digits) {
                    let (mut symbol, base) = (zero, V::splat(self.levels.into()));
                    for line in lines.iter_mut().rev() {
                        symbol = symbol.mul_add(base, quantize(line).sub(rounder));
                    }
                    strings.push(symbol.add(rounder));
                }
            }
            strings.finish();
            overlaps[0].add(overlaps[1]).sum()
        }))
    }

    /// The levels that [`Grid::quantize`] packed. Any bytes give small, finite ones.
    #[inline(always)]
    pub fn unpack<V: Vector>(&self, packed: &[u8], levels: &mut [Line]) {
        V::call(inlined!(move || {
            let (top, rounder) = (V::splat(self.top()), V::splat(ROUNDER));
            let mut strings = Unpacker::<V>::new(packed, self.bits);
            if self.digits == 1 {
                let levels = match self.bits {
                    1 => strings.take_words::<32>(levels, top),
                    2 => strings.take_words::<16>(levels, top),
                    _ => levels,
                };
                for line in levels {
                    line.0 = strings.take().sub(top).to_array();
                }
                return;
            }
            let base = f32::from(self.levels);
            for lines in levels.chunks_mut(self.digits) {
                let mut symbol = strings.take();
                for line in lines {
                    let centred = symbol.sub(top);
                    symbol = centred.mul_add(V::splat(1.0 / base), rounder).sub(rounder);
                    line.0 = symbol.neg_mul_add(V::splat(base), centred).to_array();
                }
            }
        }))
    }
}

/// Writes each lane's string.
struct Packer<'a, V> {
    bytes: &'a mut [u8],
    /// Of a symbol.
    bits: u32,
    word: V,
    filled: u32,
}

impl<'a, V: Vector> Packer<'a, V> {
    #[inline(always)]
    fn new(bytes: &'a mut [u8], bits: u32) -> Self {
        Self { bytes, bits, word: V::splat_bits(0), filled: 0 }
    }

    /// Takes the lowest `bits` of each lane.
    #[inline(always)]
    fn push(&mut self, rounded: V) {
        let bits = self.bits;
        let symbols = rounded.and(V::splat_bits((1 << bits) - 1));
        self.word = self.word.or(symbols.shift_left(self.filled));
        self.filled += bits;
        if self.filled >= WORD_BITS {
            let room = self.bytes.split_off_mut(..size_of::<Line>()).expect("its packed length");
            room.copy_from_slice(&self.word.to_words());
            self.filled -= WORD_BITS;
            self.word = symbols.shift_right(bits - self.filled);
        }
    }

    #[inline(always)]
    fn finish(self) {
        for (bit, plane) in (0..self.filled).zip(self.bytes.as_chunks_mut::<PLANE_LEN>().0) {
            // As a float, each lane is then 0 or 2.
            let lanes = self.word.shift_left(30 - bit).and(V::splat(2.0));
            *plane = (!lanes.zero_lanes()).to_le_bytes();
        }
    }
}

/// Reads each lane's string.
struct Unpacker<'a, V> {
    bytes: &'a [u8],
    /// Of a symbol.
    bits: u32,
    word: V,
    left: u32,
}

impl<'a, V: Vector> Unpacker<'a, V> {
    #[inline(always)]
    fn new(bytes: &'a [u8], bits: u32) -> Self {
        Self { bytes, bits, word: V::splat_bits(0), left: 0 }
    }

    /// The next symbols, as floats.
    #[inline(always)]
    fn take(&mut self) -> V {
        let (mut symbols, bits) = (self.word, self.bits);
        if self.left < bits {
            let next = self.next_word();
            symbols = symbols.or(next.shift_left(self.left));
            self.word = next.shift_right(bits - self.left);
            self.left += WORD_BITS;
        } else {
            self.word = self.word.shift_right(bits);
        }
        self.left -= bits;
        lowest(symbols, bits)
    }

    /// A faster way to take whole words of `N` codes, less `top`. Gives the lines that are left.
    #[inline(always)]
    fn take_words<'b, const N: usize>(&mut self, lines: &'b mut [Line], top: V) -> &'b mut [Line] {
        let ((words, rest), bits) = (lines.as_chunks_mut::<N>(), WORD_BITS / N as u32);
        for lines in words {
            let word = self.next_word();
            for i in 0..N {
                lines[i].0 = lowest(word.shift_right(i as u32 * bits), bits).sub(top).to_array();
            }
        }
        rest
    }

    #[inline(always)]
    fn next_word(&mut self) -> V {
        if let Some((word, rest)) = self.bytes.split_first_chunk() {
            self.bytes = rest;
            return V::from_words(word);
        }
        let mut word = V::splat_bits(0);
        for (bit, plane) in self.bytes.as_chunks::<PLANE_LEN>().0.iter().enumerate() {
            word = word.or(V::splat_bits(1 << bit).clear_lanes(!u16::from_le_bytes(*plane)));
        }
        word
    }
}

/// The lowest `bits` of each lane, as a float.
#[inline(always)]
fn lowest<V: Vector>(lanes: V, bits: u32) -> V {
    lanes.and(V::splat_bits((1 << bits) - 1)).or(V::splat(ROUNDER)).sub(V::splat(ROUNDER))
}

//! Quantizes Gaussian values to a uniform grid, and packs the levels into bytes.
//!
//! A level's *code* is its rank from the lowest. In each lane, the codes of a few vectors are the
//! digits of a *symbol*: five codes of three levels fill a byte, for example.

use crate::packing::{PLANE_LEN, Packer, Unpacker};
use crate::rotation::NORM;
use crate::simd::{Line, SHORTS, Vector, inlined};

/// What four times the levels' norm may be, with eight deviations of their noise.
const MOST_NORM: f64 = 32_400.0;

#[derive(Debug, PartialEq)]
pub struct Grid {
    pub levels: u16,
    symbol: Symbol,
    /// The spacing with the least error on a unit Gaussian (Max, 1960).
    spacing: f64,
    /// The energy of the error, relative to that of the values, once the result is made unbiased.
    pub noise: f64,
}

/// So many codes of so many levels fit in so many bits.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Symbol {
    digits: usize,
    levels: i16,
    bits: u32,
}

/// A grid in the units of one tile's shorts.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct Steps {
    /// Of the distance between two borders, in 65,536ths, and half that distance.
    inverse: i16,
    shift: i16,
    /// How far apart the levels lie, and the lowest. They are as large as the inverse rotation allows.
    unit: i16,
    lowest: i16,
}

const fn grid(levels: u16, digits: usize, bits: u32, spacing: f64, noise: f64) -> Grid {
    Grid { levels, symbol: Symbol { digits, levels: levels as i16, bits }, spacing, noise }
}

/// The finest grids' noise includes the rotation's rounding.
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
    grid(64, 1, 6, 0.1041, 0.00109),
    grid(128, 1, 7, 0.0569, 3.6e-4),
    // A little wider than the best, which lets a full tile's levels be twice as far apart.
    grid(256, 1, 8, 0.032, 1.35e-4),
];

impl Grid {
    pub const FINEST: &Self = &GRIDS[GRIDS.len() - 1];

    pub fn with_levels(levels: u16) -> Option<&'static Self> {
        GRIDS.iter().find(|grid| grid.levels == levels)
    }

    #[inline(always)]
    pub fn packed_len(&self, vectors: usize) -> usize {
        let Symbol { digits, bits, .. } = self.symbol;
        PLANE_LEN
            * (vectors / digits * bits as usize + self.symbol.of(vectors % digits).bits as usize)
    }

    /// Its place in [`GRIDS`].
    pub fn number(&self) -> u32 {
        GRIDS.iter().take_while(|grid| grid.levels < self.levels).count() as u32
    }

    /// Of a symbol.
    pub fn digits(&self) -> usize {
        self.symbol.digits
    }

    /// Of a symbol with so many digits.
    pub fn bits_of(&self, digits: usize) -> u32 {
        self.symbol.of(digits).bits
    }

    /// For a tile of so many vectors.
    #[inline(always)]
    pub fn steps(&self, vectors: usize) -> Steps {
        let root = ((vectors * SHORTS) as f64).sqrt();
        let inverse = (65_536.0 / (self.spacing * f64::from(NORM) / root) + 0.5) as i16;
        let half = (self.spacing * MOST_NORM / 8.0 / (root + 8.0 * self.noise.sqrt())) as i16;
        let shift = 32_768_i32.checked_div(inverse.into()).unwrap_or(0) as i16;
        Steps { inverse, shift, unit: 2 * half, lowest: -half * (self.symbol.levels - 1) }
    }

    /// Packs `values`, whose norm is [`NORM`]. Gives their dot product with their levels, and leaves
    /// those in their place, as [`Grid::unpack`] would give them.
    #[inline(always)]
    pub fn quantize<V: Vector>(&self, values: &mut [Line], packed: &mut [u8]) -> i32 {
        V::call(inlined!(move || {
            let (Steps { inverse, shift, unit, lowest }, levels) =
                (self.steps(values.len()), self.symbol.levels);
            let [shift, unit, lowest] = [shift, unit, lowest].map(inlined!(|x| V::splat_short(x)));
            // Codes count from the middle here, which spares an addition for each.
            let [inverse, bottom, top, zero] =
                [inverse, -(levels / 2), (levels - 1) / 2, 0].map(inlined!(|x| V::splat_short(x)));
            let middle = lowest.short_sub(bottom.short_mul(unit));
            let (mut overlaps, mut strings) = (zero, Packer::<V>::new(packed));
            self.symbol.each(
                values,
                inlined!(|lines: &mut [Line], Symbol { levels, bits, .. }| {
                    let (mut symbol, mut offset) = (zero, 0);
                    for line in lines.iter_mut().rev() {
                        // An odd grid has a level at zero, and an even one a border.
                        let (values, is_odd) = (V::load(&line.0), levels % 2 == 1);
                        let shifted = if is_odd { values.short_add(shift) } else { values };
                        let code = shifted.short_mul_high(inverse).short_max(bottom).short_min(top);
                        let level = code.short_mul(unit);
                        let level = if is_odd { level } else { level.short_add(middle) };
                        line.0 = level.to_array();
                        overlaps = overlaps.wrapping_add(level.short_dot(values)).pinned();
                        symbol = symbol.short_mul(V::splat_short(levels)).short_add(code);
                        offset = offset * levels + levels / 2;
                    }
                    strings.push(symbol.short_add(V::splat_short(offset)), bits);
                }),
            );
            strings.finish();
            bytemuck::cast::<_, [i32; SHORTS / 2]>(overlaps.to_array())
                .into_iter()
                .fold(0, i32::wrapping_add)
        }))
    }

    /// The levels that [`Grid::quantize`] packed. Any bytes give some.
    #[inline(always)]
    pub fn unpack<V: Vector>(&self, packed: &[u8], levels: &mut [Line]) {
        V::call(inlined!(move || {
            let (Steps { unit, lowest, .. }, mut strings) =
                (self.steps(levels.len()), Unpacker::<V>::new(packed));
            let [unit, lowest] = [V::splat_short(unit), V::splat_short(lowest)];
            self.symbol.each(
                levels,
                inlined!(|lines: &mut [Line], Symbol { digits, levels, bits }| {
                    let mut symbol = strings.take(bits);
                    for (digit, line) in lines.iter_mut().enumerate() {
                        let mut code = symbol;
                        if digit + 1 < digits {
                            let inverse = V::splat_short((u16::MAX / levels as u16 + 1) as i16);
                            // The compiler would make a chain of these in 32 bits.
                            symbol = symbol.short_mul_high(inverse).pinned();
                            code = code.short_sub(symbol.short_mul(V::splat_short(levels)));
                        }
                        line.0 = code.short_mul(unit).short_add(lowest).to_array();
                    }
                }),
            );
        }))
    }
}

impl Symbol {
    /// The last symbol may have fewer digits, and then has only the bits that those need.
    #[inline(always)]
    fn of(self, digits: usize) -> Self {
        Self {
            digits,
            bits: (self.levels as u32).pow(digits as u32).next_power_of_two().ilog2(),
            ..self
        }
    }

    /// Gives `work` the lines of each symbol. The usual grids have copies of it, with their numbers
    /// as constants, for as many symbols as fill a word.
    #[inline(always)]
    fn each(self, lines: &mut [Line], mut work: impl FnMut(&mut [Line], Self)) {
        macro_rules! whole_words {
            ($grid:literal, $($index:literal),+) => {{
                const SYMBOL: Symbol = GRIDS[$grid].symbol;
                let (words, rest) = lines.as_chunks_mut::<{ SYMBOL.digits * [$($index),+].len() }>();
                for lines in words {
                    $(work(&mut lines[SYMBOL.digits * $index..][..SYMBOL.digits], SYMBOL);)+
                }
                rest
            }};
        }
        let rest = match self.levels {
            3 => whole_words!(1, 0, 1),
            4 => whole_words!(2, 0, 1, 2, 3, 4, 5, 6, 7),
            _ => lines,
        };
        for lines in rest.chunks_mut(self.digits) {
            let symbol = if lines.len() < self.digits { self.of(lines.len()) } else { self };
            work(lines, symbol);
        }
    }
}

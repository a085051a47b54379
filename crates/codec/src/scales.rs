//! The row and column scales of a tile, which are taken from the tile itself and sent with it.
//!
//! A rotation spreads noise evenly, and Adam would magnify what lands on quiet values. So a tile is
//! first divided by its columns' norms, and then by its rows', each to a power of 0.75 to 1 (`ladder`).
//! For any power up to 1, that adds nothing to the noise's energy, by Chebyshev's sum inequality.

use crate::bits::{ones, places};
use crate::energy::{Total, products};
use crate::ladder::{
    COARSE_BITS, COARSE_RUNGS, LADDER_BITS, LADDERS, Ladder, RUNG_BITS, RUNGS, choose,
};
use crate::mask::Mask;
use crate::memory::{Row, get, only, product, times, to_floats};
use crate::simd::{LANES, Vector, inlined, unrolled};
use crate::tiling::{ACROSS, LEAST_ROWS, SIDE, Tile};

/// Rows or columns with fewer live values than this, on average, have no scales, but for the
/// columns of a low matrix.
const LEAST_VALUES: usize = 8;
/// Scattered zeros and coarse rungs escape the inequality. Scales
/// that would multiply the noise by more are not used.
const MOST_GAIN: f32 = 1.1;
/// Coarse scales are first tried on so many ladders.
const COARSE_TRIES: usize = 3;
/// The bytes of all rungs, and one to spare.
const PACKED_ROOM: usize = 2 * SIDE * RUNG_BITS / 8 + 1;

/// A bit for each column and each row whose scale is sent.
#[derive(Clone, Copy)]
pub struct Scaled {
    pub columns: u64,
    pub rows: u64,
    column_bits: usize,
}

impl Scaled {
    pub const NONE: Self = Self { columns: 0, rows: 0, column_bits: 0 };

    /// Of a tile with this `mask`, which would be `full` without zeros.
    #[inline(always)]
    pub fn new(mask: &Mask, full: &Mask, column_bits: usize) -> Self {
        let sent = |of: fn(&Mask) -> u64, least: usize| {
            let pays = |mask| {
                let scales = of(mask).count_ones() as usize;
                scales > 1 && mask.count >= least * scales
            };
            if pays(mask) && pays(full) { of(mask) } else { 0 }
        };
        let least = if column_bits == COARSE_BITS { LEAST_ROWS } else { LEAST_VALUES };
        let columns = if column_bits > 0 { sent(|mask| mask.live_columns, least) } else { 0 };
        Self { columns, rows: sent(|mask| mask.live_rows, LEAST_VALUES), column_bits }
    }

    /// In bytes.
    pub fn len(self) -> usize {
        let [columns, rows] = [self.columns, self.rows].map(|sent| sent.count_ones() as usize);
        match self.column_bits * columns + RUNG_BITS * rows {
            0 => 0,
            bits => (2 * LADDER_BITS + bits).div_ceil(8),
        }
    }

    #[inline(always)]
    fn are_all(self) -> bool {
        self.columns & self.rows == u64::MAX && self.column_bits == RUNG_BITS
    }

    /// Among the rungs of [`Codes`], each with its bits.
    #[inline(always)]
    fn places(self) -> impl Iterator<Item = (usize, usize)> {
        let rows = places(self.rows).map(|row| (SIDE + row, RUNG_BITS));
        places(self.columns).map(move |column| (column, self.column_bits)).chain(rows)
    }
}

/// A tile's scales. The columns' come first, and then the rows'. A side that has none is on the top rung.
#[derive(Clone, Copy)]
pub struct Codes {
    ladders: [u8; 2],
    rungs: [u8; 2 * SIDE],
}

impl Codes {
    const EVEN: Self = Self { ladders: [0; _], rungs: [0; _] };

    /// For a tile of about unit energy, whose `columns` have these energies. Also gives the energy
    /// that it has once it is divided by its scales.
    #[inline(always)]
    pub fn fit<V: Vector>(
        tile: &Tile,
        columns: Row<V>,
        mask: &Mask,
        scaled: Scaled,
    ) -> (Self, f32) {
        V::call(inlined!(move || {
            let (mut codes, is_coarse) = (Self::EVEN, scaled.column_bits == COARSE_BITS);
            if scaled.columns != 0 {
                codes.ladders[0] =
                    choose(&to_floats(columns), scaled.column_bits, &mut codes.rungs[..SIDE]);
            }
            for _ in 0..if is_coarse { COARSE_TRIES } else { 1 } {
                let rows = row_energies(
                    tile,
                    mask.height(),
                    codes.side::<V>(0, &codes.ladder(0).inverses),
                );
                if scaled.rows != 0 {
                    codes.ladders[1] =
                        choose(&to_floats(rows), RUNG_BITS, &mut codes.rungs[SIDE..]);
                }
                let by_row = codes.side::<V>(1, &codes.ladder(1).inverses);
                let energy = products(product(rows, by_row), by_row).sum();
                if !(mask.is_scattered() || is_coarse)
                    || energy * codes.mean_square::<V>(mask) <= MOST_GAIN * total(columns)
                {
                    return (codes, energy);
                }
                // The same rungs of a shorter ladder lie closer together.
                codes.ladders[0] = codes.ladders[0].saturating_sub(1);
            }
            (Self::EVEN, total(columns))
        }))
    }

    /// The columns' and the rows'.
    #[inline(always)]
    pub fn scales<V: Vector>(&self) -> (Row<V>, Row<V>) {
        (self.side(0, &self.ladder(0).scales), self.side(1, &self.ladder(1).scales))
    }

    /// Their inverses, of which the rows' are multiplied by `gain`.
    #[inline(always)]
    pub fn inverses<V: Vector>(&self, gain: f32) -> (Row<V>, [f32; SIDE]) {
        let rows = times(self.side::<V>(1, &self.ladder(1).inverses), gain);
        (self.side(0, &self.ladder(0).inverses), to_floats(rows))
    }

    /// A byte for the ladders, and then the rungs that are sent.
    #[inline(always)]
    pub fn write(&self, scaled: Scaled, bytes: &mut [u8]) {
        let Some((ladders, bytes)) = bytes.split_first_mut() else { return };
        *ladders = self.ladders[0] | self.ladders[1] << LADDER_BITS;
        if scaled.are_all() {
            let eights = self.rungs.as_chunks::<8>().0;
            for (packed, rungs) in bytes.as_chunks_mut::<RUNG_BITS>().0.iter_mut().zip(eights) {
                // Gathers eight rungs, each from a byte of its own.
                let mut word = u64::from_le_bytes(*rungs);
                word = (word | word >> 5) & 0x003f_003f_003f_003f;
                word = (word | word >> 10) & 0x0000_0fff_0000_0fff;
                word |= word >> 20;
                packed.copy_from_slice(&word.to_le_bytes()[..RUNG_BITS]);
            }
            return;
        }
        let (mut packed, mut at) = ([0; PACKED_ROOM], 0);
        for (place, bits) in scaled.places() {
            let pair = u16::from(self.rungs[place] >> (RUNG_BITS - bits)) << (at % 8);
            packed[at / 8] |= pair as u8;
            packed[at / 8 + 1] = (pair >> 8) as u8;
            at += bits;
        }
        bytes.copy_from_slice(&packed[..bytes.len()]);
    }

    #[inline(always)]
    pub fn read(scaled: Scaled, bytes: &[u8]) -> Self {
        let Some((ladders, bytes)) = bytes.split_first() else { return Self::EVEN };
        let mut codes = Self { ladders: [*ladders, ladders >> LADDER_BITS], ..Self::EVEN };
        if scaled.are_all() {
            let eights = codes.rungs.as_chunks_mut::<8>().0;
            for (&[a, b, c], rungs) in bytes.as_chunks::<RUNG_BITS>().0.iter().zip(eights) {
                // Spreads eight rungs out, each to a byte of its own.
                let mut word = u64::from(u32::from_le_bytes([a, b, c, 0]));
                word = (word | word << 20) & 0x0000_0fff_0000_0fff;
                word = (word | word << 10) & 0x003f_003f_003f_003f;
                *rungs = ((word | word << 5) & 0x0707_0707_0707_0707).to_le_bytes();
            }
            return codes;
        }
        let (mut packed, mut at) = ([0; PACKED_ROOM], 0);
        packed[..bytes.len()].copy_from_slice(bytes);
        for (place, bits) in scaled.places() {
            let pair = u16::from_le_bytes([packed[at / 8], packed[at / 8 + 1]]);
            let code = (pair >> (at % 8)) as u8 % (1 << bits);
            codes.rungs[place] =
                if bits == COARSE_BITS { COARSE_RUNGS[usize::from(code)] } else { code };
            at += bits;
        }
        codes
    }

    #[inline(always)]
    fn ladder(&self, side: usize) -> &'static Ladder {
        &LADDERS[usize::from(self.ladders[side]) % LADDERS.len()]
    }

    /// What the `table` has for each column, or for each row.
    #[inline(always)]
    fn side<V: Vector>(&self, side: usize, table: &[f32; RUNGS]) -> Row<V> {
        let (rungs, mut values) = (self.rungs.as_chunks::<LANES>().0, [V::splat(0.0); ACROSS]);
        unrolled!(|i| values[i] = V::look_up(table, &rungs[ACROSS * side + i]));
        values
    }

    /// Over about how many values they spread the noise.
    #[inline(always)]
    pub fn spread<V: Vector>(&self, mask: &Mask) -> f32 {
        let mut spread = mask.count as f32;
        for (side, live) in [mask.live_columns, mask.live_rows].into_iter().enumerate() {
            let scales = only(self.side::<V>(side, &self.ladder(side).scales), live);
            let squares = product(scales, scales);
            spread *= total(squares).powi(2)
                / (products(squares, squares).sum() * live.count_ones() as f32);
        }
        spread
    }

    /// Of the live values' scales: what they multiply evenly spread noise by.
    #[inline(always)]
    fn mean_square<V: Vector>(&self, mask: &Mask) -> f32 {
        let ((columns, rows), mut squares) = (self.scales::<V>(), Total::new());
        let weights = to_floats(product(rows, rows));
        for row in 0..mask.height() {
            squares.add_times(only(columns, mask.rows[row]), weights[row]);
        }
        squares.get() / mask.count as f32
    }
}

/// Of the first `height` rows, once each is multiplied by `factors`.
#[inline(always)]
fn row_energies<V: Vector>(tile: &Tile, height: usize, factors: Row<V>) -> Row<V> {
    let mut energies = [V::splat(0.0); ACROSS];
    for part in 0..height.div_ceil(LANES).min(ACROSS) {
        let of_row = inlined!(|row: usize| {
            let values = product(get(tile, LANES * part + row), factors);
            products(values, values)
        });
        // Each round adds up as `Vector::sum` does, and leaves half as many vectors.
        let mut sums = [V::splat(0.0); 4];
        unrolled!(|i| {
            let halves =
                [fold(of_row(i), of_row(i + 8), 8), fold(of_row(i + 4), of_row(i + 12), 8)];
            sums[i] = fold(halves[0], halves[1], 4);
        });
        energies[part] = fold(fold(sums[0], sums[2], 2), fold(sums[1], sums[3], 2), 1);
    }
    only(energies, ones(height))
}

/// Adds the lanes that are a `distance` apart: those of `lower` in the lower place, and those of `upper` in the other.
#[inline(always)]
fn fold<V: Vector>(lower: V, upper: V, distance: usize) -> V {
    let uppers = [0xaaaa, 0xcccc, 0xf0f0, 0xff00][distance.ilog2() as usize];
    let select = inlined!(|a: V, b: V| a.clear_lanes(uppers).or(b.clear_lanes(!uppers)));
    select(lower, upper).add(select(upper, lower).exchange(distance))
}

#[inline(always)]
fn total<V: Vector>([a, b, c, d]: Row<V>) -> f32 {
    a.add(b).add(c.add(d)).sum()
}

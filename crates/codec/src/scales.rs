//! The row and column scales of a tile, which are taken from the tile itself and sent with it.
//!
//! A rotation spreads noise evenly, and Adam would magnify what lands on quiet values. So a tile is
//! first divided by its columns' norms, and then by its rows', each to the power 0.75. For any power
//! up to 1, that adds nothing to the noise's energy, by Chebyshev's sum inequality.

use bytemuck::Zeroable;

use crate::bits::places;
use crate::energy::Squares;
use crate::ladder::{
    COARSE_BITS, COARSE_RUNGS, LADDER_BITS, LADDERS, Ladder, RUNG_BITS, RUNGS, choose,
};
use crate::mask::Mask;
use crate::memory::{Row, get, only, set, times};
use crate::simd::{Line, Vector, inlined, unrolled};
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
    columns: u64,
    rows: u64,
    column_bits: usize,
}

impl Scaled {
    pub const NONE: Self = Self { columns: 0, rows: 0, column_bits: 0 };

    /// Of a tile with this `mask`, which would be `full` without zeros.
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

    /// Divides a tile of about unit energy by its scales. Gives those, and the energy that it has then.
    #[inline(always)]
    pub fn divide<V: Vector>(tile: &mut Tile, mask: &Mask, scaled: Scaled) -> (Self, f32) {
        V::call(inlined!(move || {
            let (mut codes, mut columns) = (Self::EVEN, Squares::<V>::new());
            for row in 0..mask.height() {
                columns.add(get(tile, row));
            }
            if scaled.columns != 0 {
                let mut lines = [Line::zeroed(); ACROSS];
                set(&mut lines, 0, columns.0);
                let (energies, rungs) = (bytemuck::cast_ref(&lines), &mut codes.rungs[..SIDE]);
                codes.ladders[0] = choose(energies, scaled.column_bits, rungs);
            }

            for _ in 0..if scaled.column_bits == COARSE_BITS { COARSE_TRIES } else { 1 } {
                let inverses = codes.columns::<V>(&codes.ladder(0).inverses);
                let mut rows = [0.0; SIDE];
                for row in 0..mask.height() {
                    let mut squares = Squares::new();
                    squares.add(product(get(tile, row), inverses));
                    rows[row] = squares.total();
                }
                if scaled.rows != 0 {
                    codes.ladders[1] = choose(&rows, RUNG_BITS, &mut codes.rungs[SIDE..]);
                }

                let (by_row, mut energy) = (&codes.ladder(1).inverses, 0.0);
                for row in 0..mask.height() {
                    energy += rows[row] * codes.row(row, by_row) * codes.row(row, by_row);
                }
                if (mask.is_scattered() || scaled.column_bits == COARSE_BITS)
                    && energy * codes.mean_square::<V>(mask) > MOST_GAIN * columns.total()
                {
                    // The same rungs of a shorter ladder lie closer together.
                    codes.ladders[0] = codes.ladders[0].saturating_sub(1);
                    continue;
                }
                for row in 0..mask.height() {
                    let divided = times(product(get(tile, row), inverses), codes.row(row, by_row));
                    set(tile, row, divided);
                }
                return (codes, energy);
            }
            (Self::EVEN, columns.total())
        }))
    }

    /// Gives `each` of the first `height` rows of `tile` times its scales, with zeros outside `mask`.
    #[inline(always)]
    pub fn multiply<V: Vector>(
        &self,
        tile: &Tile,
        (mask, height): (&Mask, usize),
        mut each: impl FnMut(usize, Row<V>),
    ) {
        let columns = self.columns::<V>(&self.ladder(0).scales);
        for row in 0..height {
            let values = only(get(tile, row), mask.rows[row]);
            each(row, times(product(values, columns), self.row(row, &self.ladder(1).scales)));
        }
    }

    /// A byte for the ladders, and then the rungs that are sent.
    #[inline(always)]
    pub fn write(&self, scaled: Scaled, bytes: &mut [u8]) {
        let Some((ladders, bytes)) = bytes.split_first_mut() else { return };
        *ladders = self.ladders[0] | self.ladders[1] << LADDER_BITS;
        if scaled.are_all() {
            let eights = self.rungs.as_chunks::<8>().0;
            for (packed, rungs) in bytes.as_chunks_mut::<RUNG_BITS>().0.iter_mut().zip(eights) {
                let word =
                    rungs.iter().rev().fold(0, |word, &rung| word << RUNG_BITS | u32::from(rung));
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

    #[inline(always)]
    fn columns<V: Vector>(&self, table: &[f32; RUNGS]) -> Row<V> {
        let mut lines = [Line::zeroed(); ACROSS];
        let values: &mut [f32; SIDE] = bytemuck::cast_mut(&mut lines);
        for column in 0..SIDE {
            values[column] = table[usize::from(self.rungs[column]) % RUNGS];
        }
        get(&lines, 0)
    }

    #[inline(always)]
    fn row(&self, row: usize, table: &[f32; RUNGS]) -> f32 {
        table[usize::from(self.rungs[SIDE + row]) % RUNGS]
    }

    /// Over about how many values they spread the noise.
    #[inline(always)]
    pub fn spread(&self, mask: &Mask) -> f32 {
        let mut spread = mask.count as f32;
        for (side, live) in [mask.live_columns, mask.live_rows].into_iter().enumerate() {
            let (mut squares, mut fourths) = (0.0, 0.0);
            let is_mild = self.ladder(side).scales[RUNGS - 1] > 0.5;
            for place in places(if is_mild { 0 } else { live }) {
                let scale = self.ladder(side).scales[usize::from(self.rungs[SIDE * side + place])];
                (squares, fourths) = (squares + scale * scale, fourths + scale.powi(4));
            }
            spread *=
                if is_mild { 1.0 } else { squares * squares / fourths / live.count_ones() as f32 };
        }
        spread
    }

    /// Of the live values' scales: what they multiply evenly spread noise by.
    #[inline(always)]
    fn mean_square<V: Vector>(&self, mask: &Mask) -> f32 {
        let (columns, mut squares) = (self.columns::<V>(&self.ladder(0).scales), Squares::new());
        for row in 0..mask.height() {
            squares
                .add(times(only(columns, mask.rows[row]), self.row(row, &self.ladder(1).scales)));
        }
        squares.total() / mask.count as f32
    }
}

#[inline(always)]
fn product<V: Vector>(mut a: Row<V>, b: Row<V>) -> Row<V> {
    unrolled!(|i| a[i] = a[i].mul(b[i]));
    a
}

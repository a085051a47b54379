//! Which values of a tile are *live*: those that exist and are not exactly zero.
//!
//! Only live values are rotated and sent, and the others decode to zero. So a tile at a tensor's
//! edge, one with idle rows and a pruned one are all the same case, and none is padded.

use bytemuck::Zeroable;

use crate::bits::{ones, places};
use crate::memory::Row;
use crate::simd::{LANES, Line, SHORTS, Vector, inlined, unrolled};
use crate::tiling::{ACROSS, SIDE, Window};

/// For each row, a bit for each live value.
pub type Rows = [u64; SIDE];

const MOST_VECTORS: usize = SIDE * SIDE / SHORTS;

/// A tile as shorts: row by row, or with its live values one after another. There is room to spare.
#[derive(Zeroable)]
pub struct Gathered([Line; MOST_VECTORS + 3]);

impl Gathered {
    #[inline(always)]
    pub fn lines(&mut self) -> &mut [Line; MOST_VECTORS] {
        self.0.first_chunk_mut().expect("all but the spare")
    }

    #[inline(always)]
    pub fn vector<V: Vector>(&self, row: usize, i: usize) -> V {
        V::from_shorts(&bytemuck::cast_slice(&self.0)[ACROSS * row + i])
    }

    #[inline(always)]
    pub fn set_row<V: Vector>(&mut self, row: usize, [a, b, c, d]: Row<V>) {
        self.0[2 * row].0 = a.round_to_shorts(b).to_array();
        self.0[2 * row + 1].0 = c.round_to_shorts(d).to_array();
    }

    /// The room of so many shorts.
    #[inline(always)]
    fn at<const N: usize>(&mut self, start: usize) -> &mut [i16; N] {
        let shorts: &mut [i16] = bytemuck::cast_slice_mut(&mut self.0);
        shorts[start % (SIDE * SIDE)..].first_chunk_mut().expect("room to spare")
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Mask {
    pub rows: Rows,
    /// A bit for each that has a live value.
    pub live_rows: u64,
    pub live_columns: u64,
    pub count: usize,
    /// The live values come first in their tile, so they need not be gathered.
    pub is_prefix: bool,
}

impl Mask {
    pub const EMPTY: Self =
        Self { rows: [0; SIDE], live_rows: 0, live_columns: 0, count: 0, is_prefix: true };

    #[inline(always)]
    pub fn new(rows: Rows) -> Self {
        let mut mask = Self { rows, ..Self::EMPTY };
        for index in 0..SIDE {
            mask.live_rows |= u64::from(rows[index] != 0) << index;
            mask.live_columns |= rows[index];
            mask.count += rows[index].count_ones() as usize;
        }
        let last = mask.height().max(1) - 1;
        mask.is_prefix = rows[..last].iter().all(|&row| row == u64::MAX)
            && rows[last] & rows[last].wrapping_add(1) == 0;
        mask
    }

    /// Makes this the mask of a tile that has no zeros. It is often that already.
    #[inline(always)]
    pub fn fill(&mut self, window: &Window) {
        if (self.count, self.rows[0]) != (window.len(), ones(window.row(0).len())) {
            let mut rows = [0; SIDE];
            (0..window.height).for_each(|row| rows[row] = ones(window.row(row).len()));
            *self = Self::new(rows);
        }
    }

    /// The rows up to the last live one.
    #[inline(always)]
    pub fn height(&self) -> usize {
        SIDE - self.live_rows.leading_zeros() as usize
    }

    /// Of shorts, that the live values fill.
    #[inline(always)]
    pub fn vectors(&self) -> usize {
        self.count.div_ceil(SHORTS)
    }

    /// Whether a live row and a live column may cross at a zero.
    #[inline(always)]
    pub fn is_scattered(&self) -> bool {
        self.count != (self.live_rows.count_ones() * self.live_columns.count_ones()) as usize
    }

    /// Moves the live values together, and fills their last vector with zeros. All others must be zero.
    #[inline(always)]
    pub fn gather<V: Vector>(&self, shorts: &mut Gathered) {
        if self.is_prefix {
            return;
        }
        V::call(inlined!(move || {
            let mut to = 0;
            for row in places(self.live_rows) {
                let live = self.rows[row];
                if live & live.wrapping_add(1) == 0 {
                    *shorts.at::<SIDE>(to) = *shorts.at(SIDE * row);
                    to += live.count_ones() as usize;
                    continue;
                }
                unrolled!(|i| {
                    let (from, lanes) =
                        (*shorts.at(SIDE * row + LANES * i), (live >> (LANES * i)) as u16);
                    V::compress(&from, lanes, shorts.at(to));
                    to += lanes.count_ones() as usize;
                });
            }
            *shorts.at(to) = [0; SHORTS];
        }))
    }

    /// Undoes that. What is not live may then hold anything.
    #[inline(always)]
    pub fn scatter<V: Vector>(&self, shorts: &mut Gathered) {
        if self.is_prefix {
            return;
        }
        V::call(inlined!(move || {
            let mut from = self.count;
            for row in places(self.live_rows.reverse_bits()) {
                let (row, live) = (SIDE - 1 - row, self.rows[SIDE - 1 - row]);
                if live & live.wrapping_add(1) == 0 {
                    from -= live.count_ones() as usize;
                    *shorts.at::<SIDE>(SIDE * row) = *shorts.at(from);
                    continue;
                }
                unrolled!(|i in 3, 2, 1, 0| {
                    let lanes = (live >> (LANES * i)) as u16;
                    from -= lanes.count_ones() as usize;
                    *shorts.at(SIDE * row + LANES * i) = V::expand(shorts.at(from), lanes);
                });
            }
        }))
    }
}

/// A bit for each value that is not zero.
#[inline(always)]
pub fn live<V: Vector>(row: Row<V>) -> u64 {
    let mut zeros = 0;
    unrolled!(|i| zeros |= u64::from(row[i].zero_lanes()) << (LANES * i));
    !zeros
}

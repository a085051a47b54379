//! Which values of a tile are *live*: those that exist and are not exactly zero.
//!
//! Only live values are rotated and sent, and the others decode to zero. So a tile at a tensor's
//! edge, one with idle rows and a pruned one are all the same case, and none is padded.

use crate::bits::{ones, places};
use crate::memory::Row;
use crate::simd::{LANES, Vector, inlined, unrolled};
use crate::tiling::{ACROSS, SIDE, Tile, Window};

/// For each row, a bit for each live value.
pub type Rows = [u64; SIDE];

#[derive(Clone, Debug, PartialEq)]
pub struct Mask {
    pub rows: Rows,
    /// A bit for each that has a live value.
    pub live_rows: u64,
    pub live_columns: u64,
    pub count: usize,
    /// The live values come first in a [`Tile`], so they need not be gathered.
    pub is_prefix: bool,
}

impl Mask {
    pub const EMPTY: Self =
        Self { rows: [0; SIDE], live_rows: 0, live_columns: 0, count: 0, is_prefix: true };

    pub fn new(rows: Rows) -> Self {
        let mut mask = Self { rows, ..Self::EMPTY };
        for (index, row) in rows.into_iter().enumerate().filter(|&(_, row)| row != 0) {
            mask.is_prefix &= mask.count == index * SIDE && row & row.wrapping_add(1) == 0;
            mask.live_rows |= 1 << index;
            mask.live_columns |= row;
            mask.count += row.count_ones() as usize;
        }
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

    /// That the live values fill.
    #[inline(always)]
    pub fn vectors(&self) -> usize {
        self.count.div_ceil(LANES)
    }

    /// Whether a live row and a live column may cross at a zero.
    #[inline(always)]
    pub fn is_scattered(&self) -> bool {
        self.count != (self.live_rows.count_ones() * self.live_columns.count_ones()) as usize
    }

    /// Puts the live values one after another, and fills their last vector with zeros.
    #[inline(always)]
    pub fn gather<V: Vector>(&self, tile: &Tile, gathered: &mut Tile) {
        V::call(inlined!(|| {
            let (to, mut at) = (bytemuck::cast_slice_mut::<_, f32>(gathered), 0);
            for row in places(self.live_rows) {
                unrolled!(|i| {
                    let lanes = (self.rows[row] >> (LANES * i)) as u16;
                    let room = to[at..].first_chunk_mut().expect("no value moves up");
                    *room = V::load(&tile[ACROSS * row + i].0).compress(lanes).to_array();
                    at += lanes.count_ones() as usize;
                });
            }
            to[at..at.next_multiple_of(LANES)].fill(0.0);
        }));
    }

    /// Undoes [`Mask::gather`], but leaves the rows that are not live as they are.
    #[inline(always)]
    pub fn scatter<V: Vector>(&self, gathered: &Tile, tile: &mut Tile) {
        V::call(inlined!(|| {
            let (from, mut at) = (bytemuck::cast_slice::<_, f32>(gathered), 0);
            for row in places(self.live_rows) {
                unrolled!(|i| {
                    let lanes = (self.rows[row] >> (LANES * i)) as u16;
                    let next = V::load(from[at..].first_chunk().expect("no value moves down"));
                    tile[ACROSS * row + i].0 = next.expand(lanes).to_array();
                    at += lanes.count_ones() as usize;
                });
            }
        }));
    }
}

/// A bit for each value that is not zero.
#[inline(always)]
pub fn live<V: Vector>(row: Row<V>) -> u64 {
    let mut zeros = 0;
    unrolled!(|i| zeros |= u64::from(row[i].zero_lanes()) << (LANES * i));
    !zeros
}

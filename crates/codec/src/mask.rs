//! Which values of a tile are *live*: those that exist and are not exactly zero.
//!
//! Only live values are rotated and sent, and the others decode to zero. So a tile at a tensor's
//! edge, one with idle rows and a pruned one are all the same case, and none is padded.

use bytemuck::Zeroable;

use crate::bits::ones;
use crate::memory::Row;
use crate::simd::{LANES, Line, SHORTS, Vector, unrolled};
use crate::tiling::{ACROSS, SIDE, Window};

/// For each row, a bit for each live value.
pub type Rows = [u64; SIDE];

const MOST_VECTORS: usize = SIDE * SIDE / SHORTS;

/// A tile's live values, one after another, as shorts. There is room to spare for a row.
#[derive(Zeroable)]
pub struct Gathered([Line; MOST_VECTORS + 3]);

impl Gathered {
    #[inline(always)]
    pub fn lines(&mut self) -> &mut [Line; MOST_VECTORS] {
        self.0.first_chunk_mut().expect("all but the spare")
    }

    /// Undoes [`Mask::gather`] for each row in turn, which has these `live` places,
    ///, starting `at` zero. Places that are not live
    /// get any finite values.
    #[inline(always)]
    pub fn scatter<V: Vector>(&self, live: u64, at: &mut usize) -> Row<V> {
        let mut values = [V::splat(0.0); ACROSS];
        let from = &bytemuck::cast_slice::<_, i16>(&self.0)[*at..][..SIDE + LANES];
        *at += live.count_ones() as usize;
        if live & live.wrapping_add(1) == 0 {
            unrolled!(|i| values[i] = V::from_shorts(&from.as_chunks().0[i]));
        } else {
            unrolled!(|i| {
                let next = from[(live & ones(LANES * i)).count_ones() as usize..].first_chunk();
                values[i] = V::from_shorts(next.expect("room for a row"))
                    .expand((live >> (LANES * i)) as u16);
            });
        }
        values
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

    /// Rounds the live values of the `rows` to shorts, and fills their last vector with zeros.
    #[inline(always)]
    pub fn gather<V: Vector>(&self, mut rows: impl FnMut(usize) -> Row<V>, to: &mut Gathered) {
        if self.is_prefix {
            for row in 0..self.height() {
                let [a, b, c, d] = rows(row);
                to.0[2 * row].0 = a.round_to_shorts(b).to_array();
                to.0[2 * row + 1].0 = c.round_to_shorts(d).to_array();
            }
            return;
        }
        let (to, mut at) = (bytemuck::cast_slice_mut::<_, i16>(&mut to.0), 0);
        for row in 0..self.height() {
            let (mut values, live) = (rows(row), self.rows[row]);
            if live & live.wrapping_add(1) != 0 {
                unrolled!(|i| values[i] = values[i].compress((live >> (LANES * i)) as u16));
            }
            let room: &mut [i16; SIDE + LANES] =
                to[at..].first_chunk_mut().expect("no value moves up");
            unrolled!(|pair in 0, 1| {
                let shorts = values[2 * pair].round_to_shorts(values[2 * pair + 1]).to_words();
                let halves: [[i16; LANES]; 2] = bytemuck::cast(shorts);
                unrolled!(|half in 0, 1| {
                    let before = (live & ones(LANES * (2 * pair + half))).count_ones() as usize;
                    room[before..][..LANES].copy_from_slice(&halves[half]);
                });
            });
            at += live.count_ones() as usize;
        }
        to[at..][..SHORTS].fill(0);
    }
}

/// A bit for each value that is not zero.
#[inline(always)]
pub fn live<V: Vector>(row: Row<V>) -> u64 {
    let mut zeros = 0;
    unrolled!(|i| zeros |= u64::from(row[i].zero_lanes()) << (LANES * i));
    !zeros
}

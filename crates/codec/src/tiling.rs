//! Cuts a tensor into blocks, and blocks into tiles.
//!
//! A tensor is seen as a matrix, its first dimension by all the others. A *block* is a strip of its
//! rows, and so lies in one piece in memory. A *tile* is up to 64 columns of a block.

use std::ops::Range;

use crate::simd::{LANES, Line};

/// The most rows and the most columns of a tile.
pub const SIDE: usize = 64;
/// The vectors in a row of a tile.
pub const ACROSS: usize = SIDE / LANES;
/// The most values in a block.
pub const MOST_BLOCK_LEN: usize = 1 << 20;
/// A block has one owner. So beyond this length, it may hold only one of [`LEAST_BLOCKS`] equal
/// parts of its model. Otherwise a few members would carry much of each step.
const SHORT_BLOCK_LEN: usize = 1 << 17;
const LEAST_BLOCKS: usize = 32;

/// In a strip of fewer rows than this, a column's scale has two bits and not three.
const FINE_ROWS: usize = 24;
/// A matrix of fewer rows is a vector.
pub const LEAST_ROWS: usize = 2;
/// A matrix that is too wide even for strips of this many rows is taken for a vector.
const LEAST_STRIP: usize = 4;
/// Blocks that always travel as float32 are short, since each of their values takes so many bytes.
const PLAIN_ROWS: usize = 4;

/// A tile's values, row after row. What lies beyond its width is zero.
pub type Tile = [Line; SIDE * ACROSS];

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Tiling {
    /// The length of a row. The last may be shorter.
    pub columns: usize,
    /// The rows of each block but the last.
    pub rows: usize,
    /// The bits of a column's scale. Zero if the values of a column have nothing in common.
    pub column_bits: usize,
}

impl Tiling {
    const VECTOR: Self = Self { columns: SIDE, rows: SIDE, column_bits: 0 };
    pub const PLAIN: Self = Self { rows: PLAIN_ROWS, ..Self::VECTOR };

    /// For a tensor of a model that compresses so many values in all. A matrix that is too wide for
    /// full strips has lower ones, if that gives twice as many blocks, since their scales cost more.
    pub fn of(shape: &[usize], model_len: usize) -> Self {
        let most_len = |blocks: usize| (model_len / blocks).clamp(SHORT_BLOCK_LEN, MOST_BLOCK_LEN);
        let columns = match *shape {
            // A stack of matrices, as of experts. Smaller last dimensions are a convolution's kernel.
            [_, .., rows, columns] if rows.min(columns) >= SIDE => columns,
            [_, ref rest @ ..] => rest.iter().product(),
            [] => 1,
        };
        if columns <= 1 || columns > most_len(2 * LEAST_BLOCKS) / LEAST_STRIP {
            return Self::VECTOR;
        }
        // Short rows share a row of the tile, and so one scale.
        // Enough of them to fill whole tiles are faster, but need a long tensor.
        let (len, whole) =
            (shape.iter().product::<usize>(), SIDE * (columns >> columns.trailing_zeros()));
        let columns = match columns < SIDE / 2 {
            true if len >= SIDE * whole => whole,
            true => SIDE / columns * columns,
            false => columns,
        };
        let height = len / columns;
        if height < LEAST_ROWS {
            return Self::VECTOR;
        }
        let rows = match SIDE * columns <= most_len(LEAST_BLOCKS) {
            true => SIDE,
            false => 1 << (most_len(2 * LEAST_BLOCKS) / columns).ilog2(),
        };
        Self { columns, rows, column_bits: if rows.min(height) < FINE_ROWS { 2 } else { 3 } }
    }

    pub fn block_len(self) -> usize {
        self.rows * self.columns
    }

    /// How many tiles ahead a pass that does little arithmetic should ask for its values.
    pub fn tiles_ahead(self) -> usize {
        if self == Self::PLAIN { 4 } else { 1 }
    }

    /// The tiles of so many values, which begin with a block.
    pub fn windows(self, values: usize) -> Windows {
        Windows { tiling: self, values, block_start: 0, column: 0 }
    }
}

/// Where a tile lies among some values.
#[derive(Clone, Copy, Debug)]
pub struct Window {
    pub start: usize,
    /// From one row to the next.
    pub stride: usize,
    pub height: usize,
    pub width: usize,
    pub last_width: usize,
    /// Where it starts if tiles are stored one after another.
    packed_start: usize,
}

impl Window {
    #[inline(always)]
    pub fn row(&self, row: usize) -> Range<usize> {
        let start = self.start + row * self.stride;
        start..start + if row + 1 == self.height { self.last_width } else { self.width }
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        (self.height - 1) * self.width + self.last_width
    }

    #[inline(always)]
    pub fn is_wide(&self) -> bool {
        self.last_width == SIDE
    }

    /// For a tile whose rows all have 64 values: the same, with that number as a constant.
    #[inline(always)]
    pub fn wide(self) -> Self {
        Self { width: SIDE, last_width: SIDE, ..self }
    }

    /// Where it lies if tiles are stored one after another.
    #[inline(always)]
    pub fn packed(self) -> Self {
        Self { start: self.packed_start, stride: self.width, ..self }
    }
}

#[derive(Clone)]
pub struct Windows {
    tiling: Tiling,
    values: usize,
    block_start: usize,
    column: usize,
}

impl Iterator for Windows {
    type Item = Window;

    #[inline(always)]
    fn next(&mut self) -> Option<Window> {
        let Self { tiling, values, block_start, column } = *self;
        let len = (values - block_start).min(tiling.block_len());
        if len == 0 {
            return None;
        }
        let (whole_rows, rest) = (len / tiling.columns, len % tiling.columns);
        let (columns, short) = (tiling.columns.min(len), rest.saturating_sub(column).min(SIDE));
        let width = (columns - column).min(SIDE);
        let (height, last_width) =
            if short > 0 { (whole_rows + 1, short) } else { (whole_rows, width) };
        self.column += SIDE;
        if self.column >= columns {
            (self.block_start, self.column) = (block_start + len, 0);
        }
        let start = block_start + column;
        let packed_start = block_start + column * whole_rows + column.min(rest);
        Some(Window { start, stride: tiling.columns, height, width, last_width, packed_start })
    }
}

#[test]
fn tiles_cover_every_value_once_in_place_and_packed() {
    let shapes: [&[usize]; 12] = [
        &[],
        &[5000],
        &[1000, 9],
        &[4110, 9],
        &[5000, 9],
        &[130, 33],
        &[65, 65],
        &[23, 300],
        &[70, 20_000],
        &[3, 70, 100],
        &[40, 16, 3, 3],
        &[3000, 1],
    ];
    for shape in shapes {
        let values = shape.iter().product();
        let mut covered = vec![[0, 0]; values];
        for window in Tiling::of(shape, usize::MAX).windows(values) {
            for (order, window) in [window, window.packed()].into_iter().enumerate() {
                let places = (0..window.height).flat_map(|row| window.row(row));
                assert_eq!(places.map(|place| covered[place][order] += 1).count(), window.len());
            }
        }
        assert!(covered.iter().all(|&times| times == [1, 1]), "{shape:?}");
    }
}

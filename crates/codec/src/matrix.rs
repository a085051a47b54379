//! Sees a tensor as a matrix, its first dimension by all the others, and cuts blocks into rows.

use std::ops::Range;

use crate::layout::{BLOCK_LEN, Layout, Run};
use crate::settings::Settings;

/// Shorter rows or columns say too little about their own size.
const LEAST_SIDE: usize = 8;

#[derive(Clone, Copy, Debug)]
pub struct Dimensions {
    pub rows: usize,
    pub columns: usize,
}

impl Dimensions {
    /// Of each tensor that has row and column scales. Its width plays no part, so that a saved
    /// state loads into a job with other widths.
    pub fn of_tensors(layout: &Layout, settings: &Settings) -> Vec<Option<Self>> {
        let dimensions = |tensor: usize| {
            let (&rows, rest) = layout.tensors()[tensor].shape.split_first()?;
            let columns = rest.iter().product();
            let is_gradient = !layout.tensors()[tensor].exact;
            (settings.row_column_scales && is_gradient && rows.min(columns) >= LEAST_SIDE)
                .then_some(Self { rows, columns })
        };
        (0..layout.tensors().len()).map(dimensions).collect()
    }

    /// Where no block spans two rows, each block's own scale does the work of its row's.
    pub fn scaled_rows(self) -> usize {
        if self.columns.is_multiple_of(BLOCK_LEN) { 0 } else { self.rows }
    }

    /// Of the run's first block.
    #[inline(always)]
    pub fn segments(self, run: &Run) -> Segments {
        let (row, column) = (run.start / self.columns, run.start % self.columns);
        Segments { row, column, columns: self.columns, values: 0..run.block_len }
    }
}

/// The part of a block that lies in one row.
pub struct Segment {
    pub row: usize,
    pub column: usize,
    /// Its place in the block.
    pub values: Range<usize>,
}

#[derive(Clone)]
pub struct Segments {
    row: usize,
    column: usize,
    columns: usize,
    values: Range<usize>,
}

impl Segments {
    /// Moves on to the next block, without a slow division unless the rows are short.
    #[inline(always)]
    pub fn advance(&mut self) {
        self.column += BLOCK_LEN;
        if self.columns < BLOCK_LEN {
            self.row += self.column / self.columns;
            self.column %= self.columns;
        } else if self.column >= self.columns {
            self.row += 1;
            self.column -= self.columns;
        }
    }

    /// The only segment, if the block lies in one row and has no padding.
    #[inline(always)]
    pub fn whole(&self, padded_len: usize) -> Option<Segment> {
        self.clone().next().filter(|first| first.values.end == padded_len)
    }
}

impl Iterator for Segments {
    type Item = Segment;

    #[inline(always)]
    fn next(&mut self) -> Option<Segment> {
        if self.values.is_empty() {
            return None;
        }
        let end = self.values.end.min(self.values.start + self.columns - self.column);
        let segment =
            Segment { row: self.row, column: self.column, values: self.values.start..end };
        (self.row, self.column, self.values.start) = (self.row + 1, 0, end);
        Some(segment)
    }
}

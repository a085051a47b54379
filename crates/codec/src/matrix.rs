//! Sees a tensor as a matrix, its first dimension by all the others, and cuts blocks into rows.
//!
//! A *stack* of matrices, as of experts, is one tall matrix, in which each has columns of its own.

use std::ops::Range;

use crate::layout::{BLOCK_LEN, Layout, Run, TensorSpec};
use crate::settings::Settings;

/// Shorter rows or columns say too little about their own size.
const LEAST_SIDE: usize = 8;
/// Smaller last dimensions are those of a convolution's kernel.
const LEAST_STACKED_SIDE: usize = 64;

#[derive(Clone, Copy, Debug)]
pub struct Dimensions {
    pub rows: usize,
    pub columns: usize,
    /// The rows of each matrix of a stack, and otherwise all.
    pub height: usize,
}

impl Dimensions {
    /// Of each tensor that has row and column scales. Its width plays no part, so that a saved
    /// state loads into a job with other widths. The first release saw no `stacks`.
    pub fn of_tensors(layout: &Layout, settings: &Settings, stacks: bool) -> Vec<Option<Self>> {
        let dimensions = |tensor: &TensorSpec| {
            let (&rows, rest) = tensor.shape.split_first()?;
            let flat = Self { rows, columns: rest.iter().product(), height: rows };
            let is_smaller = |stack: &Self| stacks && 2 * stack.scales() < flat.scales();
            let best = Self::of_stack(&tensor.shape).filter(is_smaller).unwrap_or(flat);
            let has_scales = settings.row_column_scales && !tensor.exact;
            (has_scales && best.rows.min(best.columns) >= LEAST_SIDE).then_some(best)
        };
        layout.tensors().iter().map(dimensions).collect()
    }

    fn of_stack(shape: &[usize]) -> Option<Self> {
        let (rest, &[height, columns]) = shape.split_last_chunk()?;
        let rows = height * rest.iter().product::<usize>();
        (rows > height && height.min(columns) >= LEAST_STACKED_SIDE).then_some(Self {
            rows,
            columns,
            height,
        })
    }

    fn scales(self) -> usize {
        self.scaled_rows() + self.scaled_columns()
    }

    /// The values in each matrix of a stack.
    pub fn matrix_len(self) -> usize {
        self.height * self.columns
    }

    pub fn scaled_columns(self) -> usize {
        self.rows / self.height * self.columns
    }

    /// Where no block spans two rows, each block's own scale does the work of its row's.
    pub fn scaled_rows(self) -> usize {
        if self.columns.is_multiple_of(BLOCK_LEN) { 0 } else { self.rows }
    }

    /// Of the run's first block.
    #[inline(always)]
    pub fn segments(self, run: &Run) -> Segments {
        let (row, column) = (run.start / self.columns, run.start % self.columns);
        Segments {
            row,
            column,
            columns: self.columns,
            height: self.height,
            values: 0..run.block_len,
        }
    }
}

/// The part of a block that lies in one row.
pub struct Segment {
    pub row: usize,
    /// Among those of all the stack's matrices.
    pub column: usize,
    /// Its place in the block.
    pub values: Range<usize>,
}

#[derive(Clone)]
pub struct Segments {
    row: usize,
    column: usize,
    columns: usize,
    height: usize,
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

    /// Moves past the blocks that fit in the rest of a row that has been begun, and counts them.
    #[inline(always)]
    pub fn skip_whole_blocks(&mut self) -> usize {
        let count = if self.column == 0 { 0 } else { (self.columns - self.column) / BLOCK_LEN };
        if count > 0 {
            self.column += (count - 1) * BLOCK_LEN;
            self.advance();
        }
        count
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
        let matrix = if self.row < self.height { 0 } else { self.row / self.height };
        let column = matrix * self.columns + self.column;
        let segment = Segment { row: self.row, column, values: self.values.start..end };
        (self.row, self.column, self.values.start) = (self.row + 1, 0, end);
        Some(segment)
    }
}

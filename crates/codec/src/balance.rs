//! Row and column scales: the state that all members derive from past sums.
//!
//! A rotation spreads a block's rounding noise evenly, so small values drown beside large ones.
//! Dividing each value by the usual size of its row and column first, and multiplying it again
//! afterwards, gives every value noise in proportion to its own size.
//!
//! Only *shares* are kept: each row's and column's part in a step's energy, as a running mean. So
//! a spike counts as one ordinary step, and a change of loss scale changes nothing.

use std::ops::Range;

use xxhash_rust::xxh3::Xxh3Default;

use crate::layout::{BLOCK_LEN, Block, Form, Layout};
use crate::settings::Settings;
use crate::simd::{LANES, Vector};
use crate::tally::{MatrixTally, Tallies};

/// A tensor seen as a matrix: its first dimension by all the others.
#[derive(Clone, Copy, Debug)]
pub struct Dimensions {
    pub rows: usize,
    pub columns: usize,
}

/// The part of a block that lies in one row.
pub struct Segment {
    pub row: usize,
    pub column: usize,
    /// Its place in the block.
    pub values: Range<usize>,
}

impl Dimensions {
    /// Shorter rows or columns say too little about their own size.
    const LEAST_SIDE: usize = 8;

    /// Of each tensor that has row and column scales.
    pub fn of_tensors(layout: &Layout, settings: &Settings) -> Vec<Option<Self>> {
        let dimensions = |tensor: usize| {
            let (&rows, rest) = layout.tensors()[tensor].shape.split_first()?;
            let columns = rest.iter().product();
            let first = layout.runs(layout.tensor_blocks(tensor)).next()?.block(0);
            let compressed = first.form(settings.bits) != Form::Plain;
            (settings.row_column_scales && compressed && rows.min(columns) >= Self::LEAST_SIDE)
                .then_some(Self { rows, columns })
        };
        (0..layout.tensors().len()).map(dimensions).collect()
    }

    #[inline(always)]
    pub fn segments(self, block: &Block) -> Segments {
        let (row, column) = (block.start / self.columns, block.start % self.columns);
        Segments { row, column, columns: self.columns, values: 0..block.len }
    }
}

#[derive(Clone)]
pub struct Segments {
    row: usize,
    column: usize,
    columns: usize,
    values: Range<usize>,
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

/// For each value of a block, its usual size relative to the others, and one over that. Past the
/// end of a short block both are zero, which keeps its padding zero.
#[derive(Clone, Copy)]
pub struct Weights<'a> {
    pub direct: &'a [f32],
    pub inverse: &'a [f32],
}

/// Room for the weights of a block that spans rows. A row's last vector may overshoot.
#[repr(align(64))]
pub struct WeightsBuffer([[f32; BLOCK_LEN + LANES]; 2]);

impl Default for WeightsBuffer {
    fn default() -> Self {
        Self([[0.0; _]; 2])
    }
}

/// The rows of a matrix, or its columns.
#[derive(Clone, Debug)]
struct Side {
    /// They average 1.
    shares: Vec<f32>,
    /// The root of each share, and one over that, with room for a vector to overshoot.
    sizes: Vec<f32>,
    inverses: Vec<f32>,
    floor: f32,
}

impl Side {
    fn new(len: usize, floor: f32) -> Self {
        let padded = vec![1.0; len + LANES];
        let mut side =
            Self { shares: vec![1.0; len], sizes: padded.clone(), inverses: padded, floor };
        side.derive_sizes();
        side
    }

    fn follow<T: Copy + Into<u64>>(&mut self, energies: &[T], rate: f32) {
        let total: u128 = energies.iter().map(|&energy| u128::from(energy.into())).sum();
        if total == 0 {
            return;
        }
        let weight = rate * self.shares.len() as f32 / total as f32;
        for (share, &energy) in self.shares.iter_mut().zip(energies) {
            // An idle row must not decay into the subnormals, which are slow.
            *share = ((1.0 - rate) * *share + weight * energy.into() as f32).max(LEAST_SHARE);
        }
        self.derive_sizes();
    }

    fn derive_sizes(&mut self) {
        let derived = self.sizes.iter_mut().zip(&mut self.inverses);
        for (share, (size, inverse)) in self.shares.iter().zip(derived) {
            *size = (share + self.floor).sqrt();
            *inverse = 1.0 / *size;
        }
    }
}

const LEAST_SHARE: f32 = 1e-12;

#[derive(Clone, Debug)]
pub struct Matrix {
    pub dimensions: Dimensions,
    /// The energy of the largest block in the last step that had any: the unit for tallying rows.
    pub peak_energy: f64,
    /// Steps that have been folded in.
    steps: u64,
    rows: Side,
    columns: Side,
    /// The least size of a row, relative to the largest in the same block.
    least_row: f32,
}

impl Matrix {
    fn new(dimensions: Dimensions, floor: f32) -> Self {
        let (rows, columns) =
            (Side::new(dimensions.rows, 0.0), Side::new(dimensions.columns, floor));
        Self { dimensions, peak_energy: 0.0, steps: 0, rows, columns, least_row: floor.sqrt() }
    }

    fn follow(&mut self, tally: &MatrixTally, rate: f32) {
        // Early on this is a plain mean, which forgets the even start sooner.
        let rate = rate.max(1.0 / (self.steps as f32 + 2.0));
        self.columns.follow(tally.columns(), rate);
        if let Some(rows) = tally.rows(self.peak_energy) {
            self.rows.follow(rows, rate);
        }
        self.peak_energy = tally.peak_energy;
        self.steps = self.steps.saturating_add(1);
    }

    #[inline(always)]
    fn weights<'a, V: Vector>(
        &'a self,
        block: &Block,
        buffer: &'a mut WeightsBuffer,
    ) -> Weights<'a> {
        let Side { sizes, inverses, .. } = &self.columns;
        let segments = self.dimensions.segments(block);
        if segments.column + block.len <= self.dimensions.columns {
            // Within one row, the block's own scale does the work of the row's.
            let columns = segments.column..segments.column + block.len;
            return Weights { direct: &sizes[columns.clone()], inverse: &inverses[columns] };
        }

        let (mut largest, mut largest_inverse) = (0.0, 0.0);
        for Segment { row, .. } in segments.clone() {
            if self.rows.sizes[row] > largest {
                (largest, largest_inverse) = (self.rows.sizes[row], self.rows.inverses[row]);
            }
        }
        let [direct, inverse] = &mut buffer.0;
        for Segment { row, column, values } in segments {
            let size = (self.rows.sizes[row] * largest_inverse).max(self.least_row);
            let size_inverse = (self.rows.inverses[row] * largest).min(1.0 / self.least_row);
            let len = values.len().next_multiple_of(LANES);
            scale_into::<V>(&mut direct[values.start..][..len], &sizes[column..], size);
            scale_into::<V>(&mut inverse[values.start..][..len], &inverses[column..], size_inverse);
        }
        Weights { direct: &direct[..block.len], inverse: &inverse[..block.len] }
    }
}

#[inline(always)]
fn scale_into<V: Vector>(to: &mut [f32], from: &[f32], factor: f32) {
    for (to, from) in to.as_chunks_mut().0.iter_mut().zip(from.as_chunks().0) {
        *to = V::load(from).mul(V::splat(factor)).to_array();
    }
}

#[inline(always)]
pub fn weights<'a, V: Vector>(
    matrix: Option<&'a Matrix>,
    block: &Block,
    buffer: &'a mut WeightsBuffer,
) -> Weights<'a> {
    static EVEN: [f32; BLOCK_LEN] = [1.0; _];
    match matrix {
        Some(matrix) => matrix.weights::<V>(block, buffer),
        None => Weights { direct: &EVEN[..block.len], inverse: &EVEN[..block.len] },
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StateError {
    #[error(
        "the codec's saved state has {found} bytes, not {expected}: \
         it comes from a job with other tensors or settings"
    )]
    Length { found: usize, expected: usize },
    #[error("the codec's saved state is damaged: it holds an impossible row or column scale")]
    Damaged,
}

/// The row and column scales of a whole model.
#[derive(Clone, Debug)]
pub struct Balance {
    /// By tensor.
    matrices: Vec<Option<Matrix>>,
    pub digest: u64,
}

impl Balance {
    pub fn new(dimensions: &[Option<Dimensions>], floor: f32) -> Self {
        let matrices = dimensions
            .iter()
            .map(|dimensions| dimensions.map(|dimensions| Matrix::new(dimensions, floor)));
        let mut balance = Self { matrices: matrices.collect(), digest: 0 };
        balance.update_digest();
        balance
    }

    pub fn matrix(&self, tensor: usize) -> Option<&Matrix> {
        self.matrices[tensor].as_ref()
    }

    /// Folds in a step's tallies.
    pub fn follow(&mut self, tallies: &mut Tallies, rate: f32) {
        for (tensor, matrix) in self.matrices.iter_mut().enumerate() {
            if let (Some(matrix), Some(tally)) = (matrix, tallies.merged(tensor)) {
                matrix.follow(tally, rate);
            }
        }
        self.update_digest();
    }

    pub fn save(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.write(|piece| bytes.extend_from_slice(piece));
        bytes
    }

    pub fn loaded(&self, mut bytes: &[u8]) -> Result<Self, StateError> {
        let mut expected = 0;
        self.write(|piece| expected += piece.len());
        if bytes.len() != expected {
            return Err(StateError::Length { found: bytes.len(), expected });
        }

        let mut loaded = self.clone();
        for matrix in loaded.matrices.iter_mut().flatten() {
            matrix.steps = take(&mut bytes);
            matrix.peak_energy = take(&mut bytes);
            for side in [&mut matrix.rows, &mut matrix.columns] {
                let possible = LEAST_SHARE..=2.0 * side.shares.len() as f32;
                side.shares.fill_with(|| take(&mut bytes));
                if !side.shares.iter().all(|share| possible.contains(share)) {
                    return Err(StateError::Damaged);
                }
                side.derive_sizes();
            }
        }
        loaded.update_digest();
        Ok(loaded)
    }

    fn write(&self, mut write: impl FnMut(&[u8])) {
        for matrix in self.matrices.iter().flatten() {
            write(&matrix.steps.to_le_bytes());
            write(&matrix.peak_energy.to_le_bytes());
            write(bytemuck::cast_slice(&matrix.rows.shares));
            write(bytemuck::cast_slice(&matrix.columns.shares));
        }
    }

    fn update_digest(&mut self) {
        let mut hasher = Xxh3Default::new();
        self.write(|piece| hasher.update(piece));
        self.digest = hasher.digest();
    }
}

fn take<T: bytemuck::Pod>(bytes: &mut &[u8]) -> T {
    let (taken, rest) = bytes.split_at(size_of::<T>());
    *bytes = rest;
    bytemuck::pod_read_unaligned(taken)
}

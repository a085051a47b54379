//! Row and column scales: the state that all members derive from past sums.
//!
//! A rotation spreads a block's rounding noise evenly, so small values drown beside large ones.
//! Dividing each value by the usual size of its row and column first, and multiplying it again
//! afterwards, gives every value noise in proportion to its own size.
//!
//! Only *shares* are kept: each row's and column's part in a step's energy, as a running mean. So
//! a spike counts as one ordinary step, and a change of loss scale changes nothing.

use xxhash_rust::xxh3::Xxh3Default;

use crate::matrix::Dimensions;
use crate::simd::{LANES, Line};
use crate::tally::{MatrixTally, Tallies};

/// An idle row's share must not decay into the subnormals, which are slow.
const LEAST_SHARE: f32 = 1e-12;

/// The rows of a matrix, or its columns.
#[derive(Clone, Debug)]
pub struct Side {
    /// They average 1.
    shares: Vec<f32>,
    sizes: Vec<Line>,
    inverses: Vec<Line>,
    floor: f32,
}

impl Side {
    fn new(len: usize, floor: f32) -> Self {
        let lines = vec![Line([1.0; LANES]); len / LANES + 2];
        let mut side =
            Self { shares: vec![1.0; len], sizes: lines.clone(), inverses: lines, floor };
        side.derive_sizes();
        side
    }

    /// The root of each share, and then enough for a vector to overshoot.
    #[inline(always)]
    pub fn sizes(&self) -> &[f32] {
        bytemuck::cast_slice(&self.sizes)
    }

    /// One over each of `sizes`.
    #[inline(always)]
    pub fn inverses(&self) -> &[f32] {
        bytemuck::cast_slice(&self.inverses)
    }

    fn follow<T: Copy + Into<u64>>(&mut self, energies: &[T], rate: f32) {
        let total: u128 = energies.iter().map(|&energy| u128::from(energy.into())).sum();
        if total == 0 {
            return;
        }
        let weight = rate * self.shares.len() as f32 / total as f32;
        for (share, &energy) in self.shares.iter_mut().zip(energies) {
            *share = ((1.0 - rate) * *share + weight * energy.into() as f32).max(LEAST_SHARE);
        }
        self.derive_sizes();
    }

    fn derive_sizes(&mut self) {
        let [sizes, inverses] = [&mut self.sizes, &mut self.inverses]
            .map(|lines| bytemuck::cast_slice_mut::<_, f32>(lines));
        let derived = sizes.iter_mut().zip(inverses);
        for (share, (size, inverse)) in self.shares.iter().zip(derived) {
            *size = (share + self.floor).sqrt();
            *inverse = 1.0 / *size;
        }
    }
}

#[derive(Clone, Debug)]
pub struct Matrix {
    pub dimensions: Dimensions,
    /// The energy of the largest block in the last step that had any: the unit for tallying rows.
    pub peak_energy: f64,
    /// Steps that have been folded in.
    steps: u64,
    pub rows: Side,
    pub columns: Side,
    /// The least size of a row, relative to the largest in the same block.
    pub least_row: f32,
}

impl Matrix {
    fn new(dimensions: Dimensions, floor: f32) -> Self {
        let (rows, columns) =
            (Side::new(dimensions.scaled_rows(), 0.0), Side::new(dimensions.columns, floor));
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

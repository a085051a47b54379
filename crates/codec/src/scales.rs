//! Row and column scales, which all members derive from past sums.
//!
//! A rotation spreads a block's quantization error evenly, so small values drown beside large ones.
//! Dividing each value by the usual size of its row and column first, and multiplying it again
//! afterwards, gives every value noise in proportion to its own size.
//!
//! Only *shares* are kept: each row's and column's part in a step's energy, as a running mean. So
//! a spike counts as one ordinary step, and a change of loss scale changes nothing.

use crate::matrix::Dimensions;
use crate::simd::{LANES, Line};
use crate::state::{StateError, take};
use crate::tally::MatrixTally;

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
    pub fn new(dimensions: Dimensions, floor: f32) -> Self {
        let (rows, columns) = (
            Side::new(dimensions.scaled_rows(), 0.0),
            Side::new(dimensions.scaled_columns(), floor),
        );
        Self { dimensions, peak_energy: 0.0, steps: 0, rows, columns, least_row: floor.sqrt() }
    }

    pub fn follow(&mut self, tally: &MatrixTally, rate: f32) {
        // Early on this is a plain mean, which forgets the even start sooner.
        let rate = rate.max(1.0 / (self.steps as f32 + 2.0));
        self.columns.follow(tally.columns(), rate);
        if let Some(rows) = tally.rows(self.peak_energy) {
            self.rows.follow(rows, rate);
        }
        self.peak_energy = tally.peak_energy;
        self.steps = self.steps.saturating_add(1);
    }

    pub fn write(&self, write: &mut impl FnMut(&[u8])) {
        write(&self.steps.to_le_bytes());
        write(&self.peak_energy.to_le_bytes());
        write(bytemuck::cast_slice(&self.rows.shares));
        write(bytemuck::cast_slice(&self.columns.shares));
    }

    /// `bytes` must be long enough.
    pub fn read(&mut self, bytes: &mut &[u8]) -> Result<(), StateError> {
        (self.steps, self.peak_energy) = (take(bytes), take(bytes));
        for side in [&mut self.rows, &mut self.columns] {
            let possible = LEAST_SHARE..=2.0 * side.shares.len() as f32;
            side.shares.fill_with(|| take(bytes));
            if !side.shares.iter().all(|share| possible.contains(share)) {
                return Err(StateError::Damaged);
            }
            side.derive_sizes();
        }
        Ok(())
    }
}

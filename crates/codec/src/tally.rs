//! Adds up the energy of a step's sums by row and by column, while they are being decoded.
//!
//! Threads decode blocks in any order, and float addition depends on order. So each block's
//! contribution is rounded to an integer first, and the totals are the same on every member.

use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::balance::{Dimensions, Matrix, Segment};
use crate::block::Expanded;
use crate::layout::{BLOCK_LEN, Block};
use crate::simd::{LANES, Vector};
use crate::vectors::{power_of_two, to_arrays};

/// Threads that can decode at once without waiting. A sheet costs no memory until it is used.
const SHEETS: usize = 16;

/// Rows are tallied in units of the last step's peak energy over this.
const ROW_UNITS: f64 = power_of_two(32);
/// If the peak moves by more than this factor, rows may have overflowed or rounded to nothing.
const TRUSTED_CHANGE: f64 = power_of_two(18);

/// Adding this to a small float leaves the nearest integer in the low bits.
const ROUNDER: f32 = 8_388_608.0;

pub struct MatrixTally {
    /// Of the largest block. Zero while the tally is empty.
    pub peak_energy: f64,
    rows: Vec<u64>,
    /// Every block counts the same here, whatever its energy. A vector may overshoot the end.
    columns: Vec<u32>,
    /// What a block adds to `columns`: as much as is sure not to overflow.
    block_units: f32,
}

impl MatrixTally {
    fn new(Dimensions { rows, columns }: Dimensions) -> Self {
        Self {
            peak_energy: 0.0,
            rows: vec![0; rows],
            columns: vec![0; columns + LANES],
            block_units: ((1 << 31) / rows).clamp(1 << 10, 1 << 20) as f32,
        }
    }

    pub fn columns(&self) -> &[u32] {
        &self.columns[..self.columns.len() - LANES]
    }

    pub fn rows(&self, last_peak_energy: f64) -> Option<&[u64]> {
        let trusted = last_peak_energy / TRUSTED_CHANGE..last_peak_energy * TRUSTED_CHANGE;
        trusted.contains(&self.peak_energy).then_some(&self.rows)
    }

    /// `shape_energy` is that of `sums.shape`.
    #[inline(always)]
    pub fn add<V: Vector, const N: usize>(
        &mut self,
        matrix: &Matrix,
        block: &Block,
        sums: &Expanded<V, N>,
        shape_energy: f32,
    ) {
        let energy = f64::from(shape_energy) * sums.scale * sums.scale;
        if energy == 0.0 {
            return;
        }
        self.peak_energy = self.peak_energy.max(energy);
        let row_units = energy / matrix.peak_energy * ROW_UNITS;

        let mut parts = sums.shape;
        let to_units = V::splat(self.block_units / shape_energy);
        for i in 0..N {
            parts[i] = parts[i].mul(parts[i]).mul(to_units);
        }
        for Segment { row, column, values } in matrix.dimensions.segments(block) {
            let columns = &mut self.columns[column..][..values.len().next_multiple_of(LANES)];
            let columns: &mut [[f32; LANES]] = bytemuck::cast_slice_mut(columns);
            let share = if values.len() == N * LANES {
                for i in 0..N {
                    add_rounded(&mut columns[i], parts[i]);
                }
                1.0
            } else {
                let mut spilled = [0.0; BLOCK_LEN + LANES];
                spilled[..N * LANES].copy_from_slice(to_arrays(&parts).as_flattened());
                spilled[values.end..][..LANES].fill(0.0);
                let mut total = V::splat(0.0);
                for (columns, part) in columns.iter_mut().zip(spilled[values.start..].as_chunks().0)
                {
                    add_rounded(columns, V::load(part));
                    total = total.add(V::load(part));
                }
                total.sum() / self.block_units
            };
            self.rows[row] = self.rows[row].saturating_add((row_units * f64::from(share)) as u64);
        }
    }

    fn absorb(&mut self, other: &Self) {
        self.peak_energy = self.peak_energy.max(other.peak_energy);
        for (row, other) in self.rows.iter_mut().zip(&other.rows) {
            *row = row.saturating_add(*other);
        }
        for (column, other) in self.columns.iter_mut().zip(&other.columns) {
            *column = column.wrapping_add(*other);
        }
    }

    fn is_empty(&self) -> bool {
        self.peak_energy == 0.0
    }

    fn clear(&mut self) {
        if !self.is_empty() {
            self.peak_energy = 0.0;
            self.rows.fill(0);
            self.columns.fill(0);
        }
    }
}

/// The lanes of `totals` are integers.
#[inline(always)]
fn add_rounded<V: Vector>(totals: &mut [f32; LANES], parts: V) {
    let rounded = parts.add(V::splat(ROUNDER)).and(V::splat_bits(!ROUNDER.to_bits()));
    *totals = V::load(totals).wrapping_add(rounded).to_array();
}

/// One thread's tallies, by tensor.
pub type Sheet = Vec<Option<MatrixTally>>;

/// Each thread tallies on a sheet of its own: an atomic add would wait for its streaming stores.
pub struct Tallies([Mutex<Sheet>; SHEETS]);

impl Tallies {
    pub fn new(dimensions: &[Option<Dimensions>]) -> Self {
        let sheet = || dimensions.iter().map(|matrix| matrix.map(MatrixTally::new)).collect();
        Self(std::array::from_fn(|_| Mutex::new(sheet())))
    }

    /// The first free sheet, so that few are touched.
    pub fn sheet(&self) -> MutexGuard<'_, Sheet> {
        let free = self.0.iter().find_map(|sheet| sheet.try_lock().ok());
        free.unwrap_or_else(|| self.0[0].lock().unwrap_or_else(PoisonError::into_inner))
    }

    /// The total for a tensor, unless its sums were all zero.
    pub fn merged(&mut self, tensor: usize) -> Option<&MatrixTally> {
        let tallies = self.sheets().filter_map(|sheet| sheet[tensor].as_mut());
        let mut tallies = tallies.filter(|tally| !tally.is_empty());
        let total = tallies.next()?;
        tallies.for_each(|tally| total.absorb(tally));
        Some(total)
    }

    pub fn clear(&mut self) {
        self.sheets().flatten().flatten().for_each(MatrixTally::clear);
    }

    fn sheets(&mut self) -> impl Iterator<Item = &mut Sheet> {
        self.0.iter_mut().map(|sheet| sheet.get_mut().unwrap_or_else(PoisonError::into_inner))
    }
}

//! Adds up the energy of a step's sums by row and by column, while they are being decoded.
//!
//! Threads decode blocks in any order, and float addition depends on order. So each block's
//! contribution is rounded to an integer first, and the totals are the same on every member.

use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};

use serde::{Deserialize, Serialize};

use crate::layout::BLOCK_LEN;
use crate::matrix::{Dimensions, Segment, Segments};
use crate::random::Key;
use crate::simd::{LANES, Vector};
use crate::vectors::power_of_two;

/// Threads that can decode at once without waiting.
const SHEETS: usize = 32;

/// Rows are tallied in units of the last step's peak energy over this.
const ROW_UNITS: f64 = power_of_two(32);
/// If the peak moves by more than this factor, rows may have overflowed or rounded to nothing.
const TRUSTED_CHANGE: f64 = power_of_two(18);

/// A tall matrix tallies its columns from a random sample of its blocks: at least this many rows'
/// worth, and at least a sixteenth.
const SAMPLES_A_COLUMN: usize = 128;

/// Adding this to a small float leaves the nearest integer in the low bits.
const ROUNDER: f32 = 8_388_608.0;

/// The shape of a block of sums.
pub struct Shape<'a> {
    /// Of its values, and then enough for a vector to overshoot.
    pub squares: &'a [[f32; LANES]; BLOCK_LEN / LANES + 1],
    pub energy: f32,
    pub scale: f64,
}

impl Shape<'_> {
    #[inline(always)]
    pub fn block_energy(&self) -> f64 {
        f64::from(self.energy) * self.scale * self.scale
    }

    /// Whole vectors, and a last one that is filled up with zeros.
    #[inline(always)]
    fn squares_of<V: Vector>(&self, values: Range<usize>) -> (&[[f32; LANES]], V) {
        let vectors = self.squares.as_flattened()[values.start..].as_chunks().0;
        let (whole, rest) = (values.len() / LANES, values.len() % LANES);
        (&vectors[..whole], V::load(&vectors[whole]).and(first_lanes(rest)))
    }
}

pub struct MatrixTally {
    /// Of the largest block. Zero while the tally is empty.
    pub peak_energy: f64,
    rows: Vec<u64>,
    /// Every block counts the same here, whatever its energy. A vector may overshoot the end.
    columns: Vec<u32>,
    /// What a block adds to `columns`: as much as is sure not to overflow.
    pub block_units: f32,
    /// A block counts towards `columns` if these bits of its key are all zero.
    pub sample_mask: u64,
    /// For [`MatrixTally::roll_back`].
    marked: TallyPart,
}

/// A tally of a few blocks, without the rows that lie before and after them.
#[derive(Default, Serialize, Deserialize)]
pub struct TallyPart {
    peak_energy: f64,
    first_row: usize,
    rows: Vec<u64>,
    columns: Vec<u32>,
}

impl MatrixTally {
    fn new(dimensions: Dimensions) -> Self {
        let (rows, columns) = (dimensions.height, dimensions.scaled_columns());
        Self {
            peak_energy: 0.0,
            rows: vec![0; dimensions.scaled_rows()],
            columns: vec![0; columns + LANES],
            block_units: ((1 << 31) / rows).clamp(1 << 10, 1 << 20) as f32,
            sample_mask: (1 << (rows / SAMPLES_A_COLUMN).clamp(1, 16).ilog2()) - 1,
            marked: TallyPart::default(),
        }
    }

    pub fn columns(&self) -> &[u32] {
        &self.columns[..self.columns.len() - LANES]
    }

    pub fn rows(&self, last_peak_energy: f64) -> Option<&[u64]> {
        let trusted = last_peak_energy / TRUSTED_CHANGE..last_peak_energy * TRUSTED_CHANGE;
        trusted.contains(&self.peak_energy).then_some(&self.rows)
    }

    #[inline(always)]
    pub fn add<V: Vector>(
        &mut self,
        last_peak_energy: f64,
        segments: Segments,
        key: Key,
        shape: &Shape<'_>,
    ) {
        let energy = shape.block_energy();
        if energy == 0.0 {
            return;
        }
        self.peak_energy = self.peak_energy.max(energy);
        if (key.0 >> 56) & self.sample_mask == 0 {
            self.add_to_columns::<V>(segments.clone(), shape);
        }
        if !self.rows.is_empty() {
            self.add_to_rows::<V>(segments, shape, last_peak_energy);
        }
    }

    #[inline(always)]
    fn add_to_columns<V: Vector>(&mut self, segments: Segments, shape: &Shape<'_>) {
        let units = V::splat(self.block_units / shape.energy);
        for Segment { column, values, .. } in segments {
            let (whole, last) = shape.squares_of::<V>(values);
            let columns = self.columns_from(column, whole.len() + 1);
            for i in 0..whole.len() {
                add_rounded(&mut columns[i], V::load(&whole[i]).mul(units));
            }
            add_rounded(&mut columns[whole.len()], last.mul(units));
        }
    }

    #[inline(always)]
    fn add_to_rows<V: Vector>(
        &mut self,
        segments: Segments,
        shape: &Shape<'_>,
        last_peak_energy: f64,
    ) {
        let units = shape.scale * shape.scale / last_peak_energy * ROW_UNITS;
        if let Some(Segment { row, .. }) = segments.whole(BLOCK_LEN) {
            return self.add_to_row(row, units * f64::from(shape.energy));
        }
        for Segment { row, values, .. } in segments {
            let (whole, mut total) = shape.squares_of::<V>(values);
            for squares in whole {
                total = total.add(V::load(squares));
            }
            self.add_to_row(row, units * f64::from(total.sum()));
        }
    }

    /// The lanes hold integers, whatever their type says.
    #[inline(always)]
    fn columns_from(&mut self, column: usize, vectors: usize) -> &mut [[f32; LANES]] {
        bytemuck::cast_slice_mut(&mut self.columns[column..][..vectors * LANES])
    }

    #[inline(always)]
    fn add_to_row(&mut self, row: usize, units: f64) {
        self.rows[row] = self.rows[row].saturating_add(units as u64);
    }

    /// Remembers all that blocks in these rows can change.
    pub fn mark(&mut self, rows: Range<usize>) {
        (self.marked.peak_energy, self.marked.first_row) = (self.peak_energy, rows.start);
        self.rows.get(rows).unwrap_or_default().clone_into(&mut self.marked.rows);
        self.columns.clone_into(&mut self.marked.columns);
    }

    /// Takes back the blocks since the mark.
    pub fn roll_back(&mut self) {
        let TallyPart { peak_energy, first_row, rows, columns } = &self.marked;
        self.peak_energy = *peak_energy;
        self.rows.iter_mut().skip(*first_row).zip(rows).for_each(|(row, old)| *row = *old);
        self.columns.copy_from_slice(columns);
    }

    pub fn into_part(self) -> TallyPart {
        let Self { peak_energy, rows, columns, .. } = self;
        let end = rows.iter().rposition(|&row| row > 0).map_or(0, |last| last + 1);
        let first_row = rows[..end].iter().take_while(|&&row| row == 0).count();
        TallyPart { peak_energy, first_row, rows: rows[first_row..end].to_vec(), columns }
    }

    pub fn absorb_part(&mut self, part: &TallyPart) {
        self.absorb(part.peak_energy, (part.first_row, &part.rows), (0, &part.columns));
    }

    pub fn absorb(
        &mut self,
        peak_energy: f64,
        (first_row, rows): (usize, &[u64]),
        (first_column, columns): (usize, &[u32]),
    ) {
        self.peak_energy = self.peak_energy.max(peak_energy);
        for (row, other) in self.rows[first_row..].iter_mut().zip(rows) {
            *row = row.saturating_add(*other);
        }
        for (column, other) in self.columns[first_column..].iter_mut().zip(columns) {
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

/// A mask that keeps `count` lanes.
#[inline(always)]
fn first_lanes<V: Vector>(count: usize) -> V {
    static MASKS: [[u32; LANES]; 2] = [[u32::MAX; LANES], [0; LANES]];
    let lanes = &MASKS.as_flattened()[LANES - count..][..LANES];
    V::load(&bytemuck::cast_slice(lanes)[0])
}

#[inline(always)]
fn add_rounded<V: Vector>(totals: &mut [f32; LANES], parts: V) {
    let rounded = parts.add(V::splat(ROUNDER)).and(V::splat_bits(!ROUNDER.to_bits()));
    *totals = V::load(totals).wrapping_add(rounded).to_array();
}

/// One thread's tallies, by tensor.
pub type Sheet = Vec<Option<MatrixTally>>;

/// Each thread tallies on a sheet of its own: an atomic add would wait for its streaming stores.
pub struct Tallies {
    /// Each is empty until a thread needs it.
    sheets: [Mutex<Sheet>; SHEETS],
    dimensions: Vec<Option<Dimensions>>,
}

impl Tallies {
    pub fn new(dimensions: &[Option<Dimensions>]) -> Self {
        let tallies = Self { sheets: Default::default(), dimensions: dimensions.to_vec() };
        drop(tallies.sheet());
        tallies
    }

    /// The first free sheet, so that few are touched.
    pub fn sheet(&self) -> MutexGuard<'_, Sheet> {
        let free = self.sheets.iter().find_map(|sheet| sheet.try_lock().ok());
        let mut sheet =
            free.unwrap_or_else(|| self.sheets[0].lock().unwrap_or_else(PoisonError::into_inner));
        if sheet.is_empty() {
            sheet.extend(self.dimensions.iter().map(|matrix| matrix.map(MatrixTally::new)));
        }
        sheet
    }

    /// A new sheet, apart from these, that has only some tensors.
    pub fn loose_sheet(&self, tensors: Range<usize>) -> Sheet {
        let wanted = self.dimensions[tensors.clone()].iter().map(|it| it.map(MatrixTally::new));
        (0..tensors.start).map(|_| None).chain(wanted).collect()
    }

    /// The total for a tensor, unless its sums were all zero.
    pub fn merged(&mut self, tensor: usize) -> Option<&MatrixTally> {
        let tallies = self.sheets().filter_map(|sheet| sheet.get_mut(tensor)?.as_mut());
        let mut tallies = tallies.filter(|tally| !tally.is_empty());
        let total = tallies.next()?;
        tallies.for_each(|tally| {
            total.absorb(tally.peak_energy, (0, &tally.rows), (0, &tally.columns))
        });
        Some(total)
    }

    pub fn clear(&mut self) {
        self.sheets().flatten().flatten().for_each(MatrixTally::clear);
    }

    fn sheets(&mut self) -> impl Iterator<Item = &mut Sheet> {
        self.sheets.iter_mut().map(|sheet| sheet.get_mut().unwrap_or_else(PoisonError::into_inner))
    }
}

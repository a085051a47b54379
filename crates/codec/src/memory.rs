//! Reads and writes tiles where a caller keeps its values, in any type and at any alignment.

use std::ops::Range;

use crate::bits::ones;
use crate::dtype::{Dtype, Words};
use crate::simd::{
    self, Kernel, LANES, Level, Line, Vector, inlined, prefetch, unrolled, with_standard_floats,
};
use crate::tiling::{ACROSS, SIDE, Tiling, Window};

/// One row of a tile.
pub type Row<V> = [V; ACROSS];

/// A tensor's values. They count as if widened to float32 and multiplied by `factor`.
#[derive(Clone, Copy, Debug)]
pub struct Source<'a> {
    pub dtype: Dtype,
    pub bytes: &'a [u8],
    pub factor: f32,
}

impl<'a> From<&'a [f32]> for Source<'a> {
    fn from(values: &'a [f32]) -> Self {
        Self { dtype: Dtype::Float32, bytes: bytemuck::cast_slice(values), factor: 1.0 }
    }
}

impl Source<'_> {
    /// A source with no bytes reads as zeros.
    pub(crate) const ZEROS: Self = Self { dtype: Dtype::Float32, bytes: &[], factor: 1.0 };

    pub(crate) fn part(self, values: Range<usize>) -> Self {
        let size = self.dtype.size();
        Self { bytes: &self.bytes[values.start * size..values.end * size], ..self }
    }

    /// The size of its largest value, or NaN if any is.
    pub fn largest(self) -> f32 {
        with_standard_floats(|| simd::run(Level::chosen(), Largest(self)))
    }

    pub fn value_count(self) -> usize {
        self.bytes.len() / self.dtype.size()
    }
}

/// Takes some of a tensor's sums. Each is multiplied by `factor` in float32, and then narrowed.
///
/// Rows that start on a cache line are written past the cache, which is faster.
#[derive(Debug)]
pub struct Sink<'a> {
    pub dtype: Dtype,
    pub bytes: &'a mut [u8],
    pub factor: f32,
}

impl<'a> From<&'a mut [f32]> for Sink<'a> {
    fn from(values: &'a mut [f32]) -> Self {
        Self { dtype: Dtype::Float32, bytes: bytemuck::cast_slice_mut(values), factor: 1.0 }
    }
}

impl Sink<'_> {
    /// Takes nothing, for a step that is decoded only for its findings.
    pub fn discard() -> Self {
        Self { dtype: Dtype::Float32, bytes: &mut [], factor: 1.0 }
    }

    #[inline(always)]
    pub(crate) fn write<V: Vector>(&mut self, values: Range<usize>, row: Row<V>) {
        stream_row(self.dtype, self.bytes, values, times(row, self.factor));
    }
}

#[inline(always)]
pub fn times<V: Vector>(mut row: Row<V>, factor: f32) -> Row<V> {
    unrolled!(|i| row[i] = row[i].mul(V::splat(factor)));
    row
}

#[inline(always)]
pub fn sum<V: Vector>(mut a: Row<V>, b: Row<V>) -> Row<V> {
    unrolled!(|i| a[i] = a[i].add(b[i]));
    a
}

#[inline(always)]
pub fn product<V: Vector>(mut a: Row<V>, b: Row<V>) -> Row<V> {
    unrolled!(|i| a[i] = a[i].mul(b[i]));
    a
}

#[inline(always)]
pub fn to_floats<V: Vector>([a, b, c, d]: Row<V>) -> [f32; SIDE] {
    bytemuck::cast([a.to_array(), b.to_array(), c.to_array(), d.to_array()])
}

/// Makes zero each value whose bit in `live` is not set.
#[inline(always)]
pub fn only<V: Vector>(mut row: Row<V>, live: u64) -> Row<V> {
    if live != u64::MAX {
        unrolled!(|i| row[i] = row[i].clear_lanes(!(live >> (LANES * i)) as u16));
    }
    row
}

#[inline(always)]
pub fn get<V: Vector>(lines: &[Line], row: usize) -> Row<V> {
    let (lines, mut vectors) = (&lines[ACROSS * row..][..ACROSS], [V::splat(0.0); ACROSS]);
    unrolled!(|i| vectors[i] = V::load(&lines[i].0));
    vectors
}

#[inline(always)]
pub fn set<V: Vector>(lines: &mut [Line], row: usize, vectors: Row<V>) {
    let lines = &mut lines[ACROSS * row..][..ACROSS];
    unrolled!(|i| lines[i].0 = vectors[i].to_array());
}

/// Up to a row of `values`, filled up with zeros. All are zero if there are no `bytes`.
#[inline(always)]
pub fn read_row<V: Vector>(dtype: Dtype, bytes: &[u8], values: Range<usize>) -> Row<V> {
    let (mut row, size) = ([V::splat(0.0); ACROSS], dtype.size());
    let padded: [Words; ACROSS];
    let whole = match bytes.get(values.start * size..(values.start + SIDE) * size) {
        Some(whole) => whole,
        None if bytes.is_empty() => return row,
        None => {
            padded = pad(&bytes[values.start * size..values.end * size]);
            padded.as_flattened()
        }
    };
    dtype.widen::<V, ACROSS>(whole, inlined!(|i: usize, vector| row[i] = vector));
    if values.len() == SIDE { row } else { only(row, ones(values.len())) }
}

#[cold]
fn pad(bytes: &[u8]) -> [Words; ACROSS] {
    let mut padded = [[0; _]; ACROSS];
    padded.as_flattened_mut()[..bytes.len()].copy_from_slice(bytes);
    padded
}

/// Writes as much of `row` as there are `values`.
#[inline(always)]
pub fn write_row<V: Vector>(dtype: Dtype, bytes: &mut [u8], values: Range<usize>, row: Row<V>) {
    let to = &mut bytes[values.start * dtype.size()..values.end * dtype.size()];
    if values.len() == SIDE {
        let words = to.as_chunks_mut().0;
        let keep = inlined!(|i: usize, packed: V| words[i] = packed.to_words());
        return dtype.narrow::<V, ACROSS>(inlined!(|i| row[i]), keep);
    }
    let keep = inlined!(|i: usize, packed: V| {
        let part = (i * size_of::<V>()).min(to.len())..((i + 1) * size_of::<V>()).min(to.len());
        packed.to_first_bytes(&mut to[part]);
    });
    dtype.narrow::<V, ACROSS>(inlined!(|i| row[i]), keep);
}

/// As [`write_row`], past the cache if that can be done. Does nothing if there are no `bytes`.
#[inline(always)]
pub fn stream_row<V: Vector>(dtype: Dtype, bytes: &mut [u8], values: Range<usize>, row: Row<V>) {
    if bytes.is_empty() {
        return;
    }
    let to = &mut bytes[values.start * dtype.size()..values.end * dtype.size()];
    match bytemuck::try_cast_slice_mut::<_, Line>(to) {
        Ok(lines) if values.len() == SIDE => {
            let stream = inlined!(|i: usize, packed: V| packed.stream(&mut lines[i]));
            dtype.narrow::<V, ACROSS>(inlined!(|i| row[i]), stream);
        }
        _ => write_row(dtype, bytes, values, row),
    }
}

/// As [`read_row`], for values of one byte.
#[inline(always)]
pub fn read_bytes<V: Vector>(bytes: &[u8], values: Range<usize>) -> V {
    match bytes.get(values) {
        Some(row) if row.len() == SIDE => V::from_words(row.try_into().expect("a whole row")),
        Some(row) => V::from_first_bytes(row),
        None => V::splat_bits(0),
    }
}

/// As [`stream_row`], for values of one byte.
#[inline(always)]
pub fn stream_bytes<V: Vector>(bytes: &mut [u8], values: Range<usize>, row: V) {
    let Some(to) = bytes.get_mut(values) else { return };
    match bytemuck::try_from_bytes_mut::<Line>(to) {
        Ok(line) => row.stream(line),
        Err(_) => row.to_first_bytes(to),
    }
}

/// Asks for the next tile of a gradient and its accounts, a row at a time. A core tracks few misses
/// at once, so these requests are spread through the arithmetic on the tile before.
pub struct Ahead {
    /// For each buffer the first row's address, and the bytes from one row to the next.
    buffers: [(*const u8, usize); 3],
    rows: Range<usize>,
}

impl Ahead {
    pub const NOTHING: Self = Self { buffers: [(std::ptr::null(), 0); _], rows: 0..0 };

    /// Each buffer comes with the size of its values, which for the last is 1.
    #[inline(always)]
    pub fn new(buffers: [(usize, &[u8], Window); 3], rows: usize) -> Self {
        // An address that is not mapped would cost a walk through the page tables.
        static NOWHERE: [Line; ACROSS + 1] = [Line([0.0; _]); _];
        let buffers = buffers.map(|(size, bytes, Window { start, stride, .. })| match bytes {
            [] => (NOWHERE.as_ptr().cast(), 0),
            _ => (bytes.as_ptr().wrapping_add(start * size), stride * size),
        });
        Self { buffers, rows: 0..rows }
    }

    /// For a pass that comes to this `row`, and so is to fetch a quarter of a tile.
    #[inline(always)]
    pub fn fetch_at(&mut self, row: usize) {
        if row.is_multiple_of(4) {
            self.fetch_row();
        }
    }

    #[inline(always)]
    pub fn fetch_row(&mut self) {
        let Some(row) = self.rows.next() else { return };
        unrolled!(|buffer in 0, 1, 2| {
            let (first, stride) = self.buffers[buffer];
            // A row that starts within a line has that from the tile before.
            for line in 1..=if buffer == 2 { 1 } else { ACROSS } {
                prefetch(first.wrapping_add(row * stride + line * size_of::<Line>() - 1));
            }
        });
    }
}

/// The size of a source's largest value. It is NaN if any value is.
pub(crate) struct Largest<'a>(pub Source<'a>);

impl Kernel for Largest<'_> {
    type Output = f32;

    #[inline(always)]
    fn run<V: Vector>(self) -> f32 {
        let (Source { dtype, bytes, factor }, mut most) = (self.0, [0; SIDE]);
        let mut lines = [Line([0.0; LANES]); ACROSS];
        for window in Tiling::PLAIN.windows(self.0.value_count()) {
            for row in 0..window.height {
                set(&mut lines, 0, times(read_row::<V>(dtype, bytes, window.row(row)), factor));
                let values: &[f32; SIDE] = bytemuck::cast_ref(&lines);
                for i in 0..SIDE {
                    most[i] = values[i].abs().to_bits().max(most[i]);
                }
            }
        }
        f32::from_bits(most.into_iter().fold(0, u32::max))
    }
}

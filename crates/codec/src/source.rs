//! Reads a gradient where its caller keeps it, one block at a time.

use std::ops::Range;

use crate::dtype::{Dtype, Words};
use crate::layout::BLOCK_LEN;
use crate::simd::{
    self, Kernel, LANES, Level, Vector, inlined, prefetch, rarely, with_standard_floats,
};
use crate::vectors::{Values, blocks};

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

impl<'a> Source<'a> {
    /// Whatever lies past a source's end reads as zero.
    pub(crate) const ABSENT: Self = Self { dtype: Dtype::Float32, bytes: &[], factor: 1.0 };

    #[inline(always)]
    pub(crate) fn is_absent(self) -> bool {
        self.bytes.is_empty()
    }

    pub(crate) fn part(self, values: Range<usize>) -> Self {
        let size = self.dtype.size();
        Self { bytes: &self.bytes[values.start * size..values.end * size], ..self }
    }

    /// Its whole blocks, if they need no conversion, and otherwise none.
    #[inline(always)]
    pub(crate) fn in_place<const N: usize>(self) -> &'a [Values<N>] {
        let is_ready = (self.dtype, self.factor) == (Dtype::Float32, 1.0);
        blocks(bytemuck::try_cast_slice(self.bytes).ok().filter(|_| is_ready).unwrap_or_default())
    }

    /// Converts block number `index` into `buffer`.
    #[inline(always)]
    pub(crate) fn read<V: Vector, const N: usize>(
        self,
        index: usize,
        buffer: &mut Values<N>,
    ) -> &Values<N> {
        let len = N * LANES * self.dtype.size();
        let mut bytes = self.bytes.get(index * len..).unwrap_or_default();
        let mut padded: [Words; N];
        if bytes.len() < len {
            rarely();
            padded = [[0; _]; N];
            padded.as_flattened_mut()[..bytes.len()].copy_from_slice(bytes);
            bytes = padded.as_flattened();
        }
        let factor = V::splat(self.factor);
        let keep = inlined!(|i: usize, values: V| buffer[i] = values.mul(factor).to_array());
        self.dtype.widen::<V, N>(bytes, keep);
        buffer
    }

    /// Asks for block number `index`, which need not exist.
    #[inline(always)]
    pub(crate) fn prefetch<const N: usize>(self, index: usize) {
        if self.is_absent() {
            return;
        }
        let lines = N * self.dtype.size() / size_of::<f32>();
        let first = self.bytes.as_ptr().cast::<Words>().wrapping_add(index * lines);
        for line in 0..N / 2 {
            prefetch(first.wrapping_add(line));
        }
        if lines == N {
            for line in N / 2..N {
                prefetch(first.wrapping_add(line));
            }
        }
    }

    /// The size of its largest value, or NaN if any is.
    pub fn largest(self) -> f32 {
        with_standard_floats(|| simd::run(Level::chosen(), Largest(self)))
    }

    pub fn value_count(self) -> usize {
        self.bytes.len() / self.dtype.size()
    }
}

/// The size of a source's largest value. It is NaN if any value is.
pub(crate) struct Largest<'a>(pub Source<'a>);

impl Kernel for Largest<'_> {
    type Output = f32;

    #[inline(always)]
    fn run<V: Vector>(self) -> f32 {
        let (mut block, mut most) = ([[0.0; LANES]; BLOCK_LEN / LANES], 0);
        for index in 0..self.0.value_count().div_ceil(BLOCK_LEN) {
            self.0.read::<V, _>(index, &mut block);
            for value in block.as_flattened() {
                most = value.abs().to_bits().max(most);
            }
        }
        f32::from_bits(most)
    }
}

//! Writes sums where their caller wants them, one block at a time.

use crate::dtype::{Dtype, Words};
use crate::simd::{LANES, Line, Vector, inlined, rarely};

/// Takes some of a tensor's sums. Each is multiplied by `factor` in float32, and then narrowed.
///
/// Memory that starts on a cache line is written past the cache, which is faster.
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
    /// Takes nothing, for a step that is decoded only to update the codec's state.
    pub fn discard() -> Self {
        Self { dtype: Dtype::Float32, bytes: &mut [], factor: 1.0 }
    }

    /// Block number `index`, if it can be streamed to as it is decoded. The caller applies `factor`.
    #[inline(always)]
    pub(crate) fn float32_lines<const N: usize>(&mut self, index: usize) -> Option<&mut [Line; N]> {
        let bytes = (self.dtype == Dtype::Float32).then_some(&mut *self.bytes)?;
        let len = size_of::<[Line; N]>();
        bytemuck::try_from_bytes_mut(bytes.get_mut(index * len..)?.get_mut(..len)?).ok()
    }

    /// Writes as much of block number `index` as there is room for. `block` gives its vectors.
    #[inline(always)]
    pub(crate) fn write<V: Vector, const N: usize>(
        &mut self,
        index: usize,
        block: impl Fn(usize) -> V,
    ) {
        let len = N * LANES * self.dtype.size();
        let Some(bytes) = self.bytes.chunks_mut(len).nth(index) else { return };
        let factor = V::splat(self.factor);
        let scaled = inlined!(|i| block(i).mul(factor));
        let is_whole = bytes.len() == len;
        match bytemuck::try_cast_slice_mut::<_, Line>(bytes) {
            Ok(lines) if is_whole => {
                let stream = inlined!(|i: usize, packed: V| packed.stream(&mut lines[i]));
                self.dtype.narrow::<V, N>(scaled, stream);
            }
            _ => {
                rarely();
                let mut words: [Words; N] = [[0; _]; N];
                let keep = inlined!(|i: usize, packed: V| words[i] = packed.to_words());
                self.dtype.narrow::<V, N>(scaled, keep);
                bytes.copy_from_slice(&words.as_flattened()[..bytes.len()]);
            }
        }
    }
}

//! The rows of a tile where they lie in a buffer, with their bounds checked once.
//!
//! A check for each row took about 5% of the instructions of the passes that use these.

use std::marker::PhantomData;

use crate::dtype::Words;
use crate::simd::{Line, Vector};
use crate::tiling::Window;

/// Rows of `N` vectors, in a buffer that `B` borrows.
#[derive(Clone, Copy)]
pub struct Strided<B, const N: usize> {
    first: *mut [Words; N],
    /// In bytes.
    stride: usize,
    height: usize,
    buffer: PhantomData<B>,
}

impl<B, const N: usize> Strided<B, N> {
    /// A row's 64 values must have `N` bytes each.
    #[inline(always)]
    fn within(bytes: *mut [u8], Window { start, stride, height, .. }: Window) -> Self {
        let last = stride.saturating_mul(height.max(1) - 1).saturating_add(start).saturating_mul(N);
        assert!(last.saturating_add(size_of::<[Words; N]>()) <= bytes.len());
        let first = bytes.cast::<u8>().wrapping_add(start * N).cast();
        Self { first, stride: stride * N, height, buffer: PhantomData }
    }

    /// It lies within the buffer.
    #[inline(always)]
    fn address(&self, row: usize) -> *mut [Words; N] {
        assert!(row < self.height);
        self.first.wrapping_byte_add(row * self.stride)
    }
}

impl<'a, const N: usize> Strided<&'a [u8], N> {
    #[inline(always)]
    pub fn new(bytes: &'a [u8], window: Window) -> Self {
        Self::within(std::ptr::from_ref(bytes).cast_mut(), window)
    }

    #[inline(always)]
    pub fn row(&self, row: usize) -> &'a [Words; N] {
        // SAFETY: we borrow the buffer, and bytes need no alignment.
        unsafe { &*self.address(row) }
    }
}

impl<'a, const N: usize> Strided<&'a mut [u8], N> {
    #[inline(always)]
    pub fn new_mut(bytes: &'a mut [u8], window: Window) -> Self {
        Self::within(bytes, window)
    }

    /// Writes vector `i` of a row, past the cache if the row starts on a line.
    #[inline(always)]
    pub fn stream<V: Vector>(&mut self, row: usize, i: usize, vector: V) {
        let is_aligned = self.address(row).addr().is_multiple_of(align_of::<Line>());
        // SAFETY: we have the buffer to ourselves, and a line's alignment has just been checked.
        unsafe {
            match is_aligned {
                true => vector.stream(&mut (*self.address(row).cast::<[Line; N]>())[i]),
                false => (*self.address(row))[i] = vector.to_words(),
            }
        }
    }
}

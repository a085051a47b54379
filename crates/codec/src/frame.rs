//! Where a tile lies and what of it is live, in a form that lets the usual tile have code of its own.

use crate::energy::Factor;
use crate::mask::Mask;
use crate::memory::{Row, times};
use crate::simd::{Vector, inlined};
use crate::tiling::{SIDE, Window};

#[derive(Clone, Copy)]
pub struct Frame<'a> {
    pub window: Window,
    pub mask: &'a Mask,
    /// It has 64 x 64 live values, and none of the pass's factors is extreme.
    pub is_usual: bool,
}

impl Frame<'_> {
    /// Runs a pass over a tile in a call of its own. The `pass` must be [`inlined!`]. It is compiled
    /// twice, and in the usual tile's copy all of the frame but its place is constant.
    #[inline(always)]
    pub fn run<V: Vector, T, const N: usize>(
        window: Window,
        mask: &Mask,
        factors: [Factor; N],
        mut pass: impl FnMut(Frame<'_>) -> T,
    ) -> T {
        if mask.count == SIDE * SIDE && factors.iter().all(Factor::is_ordinary) {
            V::call(inlined!(move || pass(Frame { window: window.whole(), mask, is_usual: true })))
        } else {
            V::call(inlined!(move || pass(Frame { window, mask, is_usual: false })))
        }
    }

    /// A bit for each live value of a row.
    #[inline(always)]
    pub fn live(&self, row: usize) -> u64 {
        if self.is_usual { u64::MAX } else { self.mask.rows[row] }
    }

    /// The rows up to the last live one.
    #[inline(always)]
    pub fn live_height(&self) -> usize {
        if self.is_usual { SIDE } else { self.mask.height() }
    }

    /// Multiplies by the power of two of one of the pass's factors.
    #[inline(always)]
    pub fn shift<V: Vector>(&self, row: Row<V>, factor: Factor) -> Row<V> {
        if self.is_usual { row } else { factor.shift(row) }
    }

    #[inline(always)]
    pub fn times<V: Vector>(&self, row: Row<V>, factor: Factor) -> Row<V> {
        times(self.shift(row, factor), factor.rest)
    }
}

//! Where a tile lies and what of it is live, in a form that lets the usual tiles have code of their own.

use crate::energy::Factor;
use crate::mask::Mask;
use crate::simd::{Vector, inlined};
use crate::tiling::{ACROSS, SIDE, Window};

#[derive(Clone, Copy)]
pub struct Frame<'a> {
    pub window: Window,
    /// `None` if it is usual, and has no zeros.
    mask: Option<&'a Mask>,
    /// Each row has 64 values, and all about the pass is ordinary.
    pub is_usual: bool,
}

impl Frame<'_> {
    /// Runs a pass over a tile in a call of its own. The `pass` must be [`inlined!`]. It is compiled
    /// three times: for a usual tile, for one with zeros, and for any other.
    #[inline(always)]
    pub fn run<V: Vector, T>(
        window: Window,
        mask: &Mask,
        is_ordinary: bool,
        mut pass: impl FnMut(Frame<'_>) -> T,
    ) -> T {
        let usual = inlined!(move |mask| Frame { window: window.wide(), mask, is_usual: true });
        if is_ordinary && mask.count == SIDE * window.height {
            V::call(inlined!(move || pass(usual(None))))
        } else if is_ordinary && window.is_wide() {
            V::call(inlined!(move || pass(usual(Some(mask)))))
        } else {
            V::call(inlined!(move || pass(Frame { window, mask: Some(mask), is_usual: false })))
        }
    }

    #[inline(always)]
    pub fn may_have_zeros(&self) -> bool {
        self.mask.is_some()
    }

    #[inline(always)]
    pub fn height(&self) -> usize {
        assert!(self.window.height <= SIDE);
        self.window.height
    }

    /// The rows up to the last live one.
    #[inline(always)]
    pub fn live_height(&self) -> usize {
        self.mask.map_or(self.height(), Mask::height)
    }

    /// Makes zero what is not live of vector `i` of a row.
    #[inline(always)]
    pub fn only<V: Vector>(&self, row: usize, i: usize, vector: V) -> V {
        let Some(mask) = self.mask else { return vector };
        vector.clear_lanes(!bytemuck::cast_ref::<_, [u16; ACROSS]>(&mask.rows[row])[i])
    }

    /// Makes zero what is live.
    #[inline(always)]
    pub fn others<V: Vector>(&self, row: usize, i: usize, vector: V) -> V {
        vector.xor(self.only(row, i, vector))
    }

    /// Multiplies by the power of two of a factor, which in a usual frame must be ordinary.
    #[inline(always)]
    pub fn shift<V: Vector>(&self, vector: V, factor: Factor) -> V {
        if self.is_usual { vector } else { factor.shift(vector) }
    }

    #[inline(always)]
    pub fn times<V: Vector>(&self, vector: V, factor: Factor) -> V {
        self.shift(vector, factor).mul(V::splat(factor.rest))
    }
}

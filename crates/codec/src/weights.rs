//! Spreads row and column scales out over the values of one block.
//!
//! Scales come from past steps, and a value that is far above its usual size would put a magnified
//! error on all the others. So each hop works out what the weights would do to its block's error,
//! and sends the block *even*, without them, if that is much worse. See journal/even-blocks.md.

use std::iter::Zip;
use std::slice::Iter;

use crate::header::Header;
use crate::input::Input;
use crate::layout::{BLOCK_LEN, Run};
use crate::mask::Mask;
use crate::matrix::{Segment, Segments};
use crate::scales::Matrix;
use crate::simd::{LANES, Line, Vector};
use crate::vectors::{Aligned, Dot, Values, blocks};

/// Weights may add to a block's error what an even block of this energy would have.
///
/// A child's even message lies on the grid already. Weights that change it little round back to the
/// same codes, so all of their change becomes error, and not about an eighth of it.
#[inline(always)]
pub fn most_added_error<const N: usize>(input: Input<'_, N>) -> f64 {
    input.fresh_energy * if input.came_even { 0.125 } else { 1.0 }
}

/// For each value of a block, its usual size relative to the others, and one over that. Past the
/// end of a short block both are zero, which keeps its padding zero.
#[derive(Clone, Copy)]
pub struct Weights<'a, const N: usize> {
    pub direct: &'a Values<N>,
    pub inverse: &'a Values<N>,
}

/// Gives the weights of each block of a run.
pub struct Weigher<'a, const N: usize> {
    /// Of the next few blocks, which lie in one row.
    ahead: Zip<Iter<'a, Values<N>>, Iter<'a, Values<N>>>,
    /// With the segments of the block after those.
    matrix: Option<(&'a Matrix, Segments)>,
    run: Run,
}

/// For the weights of a block that spans rows. A row's last vector may overshoot.
pub type Spread = [[Line; BLOCK_LEN / LANES + 1]; 2];

/// The weights of a tensor that has no scales end in this table's zeros.
static EVEN: Aligned<[[f32; BLOCK_LEN]; 2]> = Aligned([[1.0; _], [0.0; _]]);

impl<'a, const N: usize> Weigher<'a, N> {
    #[inline(always)]
    pub fn new(matrix: Option<&'a Matrix>, run: Run) -> Self {
        let matrix = matrix.map(|matrix| (matrix, matrix.dimensions.segments(&run)));
        Self { ahead: [].iter().zip(&[]), matrix, run }
    }

    /// Their `inverse` is only meaningful `with_inverse`.
    #[inline(always)]
    pub fn next_block<'b, V: Vector>(
        &mut self,
        with_inverse: bool,
        room: &'b mut Spread,
    ) -> Weights<'b, N>
    where
        'a: 'b,
    {
        if let Some((direct, inverse)) = self.ahead.next() {
            return Weights { direct, inverse };
        }
        let Some((matrix, next)) = &mut self.matrix else {
            return Weights::even(self.run.block_len);
        };
        let (matrix, segments) = (*matrix, next.clone());
        next.advance();
        if let Some(Segment { column, .. }) = segments.whole(N * LANES) {
            let (sizes, inverses) = (matrix.columns.sizes(), matrix.columns.inverses());
            // A short block is the last of its tensor.
            let count = if N == LANES { next.skip_whole_blocks() } else { 0 };
            let ahead = column + N * LANES..column + (1 + count) * N * LANES;
            self.ahead = blocks(&sizes[ahead.clone()]).iter().zip(blocks(&inverses[ahead]));
            return Weights::new(&sizes[column..], &inverses[column..]);
        }
        self.spread::<V>(matrix, segments.clone(), with_inverse, room);
        let [direct, inverse] = &*room;
        Weights::new(bytemuck::cast_slice(direct), bytemuck::cast_slice(inverse))
    }

    #[inline(always)]
    fn spread<V: Vector>(
        &self,
        matrix: &Matrix,
        segments: Segments,
        with_inverse: bool,
        [direct, inverse]: &mut Spread,
    ) {
        let (sizes, inverses) = (matrix.rows.sizes(), matrix.rows.inverses());
        let (mut largest, mut largest_inverse) = (0.0, 0.0);
        for Segment { row, .. } in segments.clone() {
            if sizes[row] > largest {
                (largest, largest_inverse) = (sizes[row], inverses[row]);
            }
        }

        let direct: &mut [f32] = bytemuck::cast_slice_mut(direct);
        let inverse: &mut [f32] = bytemuck::cast_slice_mut(inverse);
        for Segment { row, column, values } in segments {
            let size = (sizes[row] * largest_inverse).max(matrix.least_row);
            let size_inverse = (inverses[row] * largest).min(1.0 / matrix.least_row);
            let to = values.start..values.start + values.len().next_multiple_of(LANES);
            scale_into::<V>(&mut direct[to.clone()], &matrix.columns.sizes()[column..], size);
            if with_inverse {
                scale_into::<V>(
                    &mut inverse[to],
                    &matrix.columns.inverses()[column..],
                    size_inverse,
                );
            }
        }
        direct[self.run.block_len..][..LANES].fill(0.0);
        inverse[self.run.block_len..][..LANES].fill(0.0);
    }
}

impl<'a, const N: usize> Weights<'a, N> {
    #[inline(always)]
    fn new(direct: &'a [f32], inverse: &'a [f32]) -> Self {
        Self { direct: &blocks(direct)[0], inverse: &blocks(inverse)[0] }
    }

    /// For a block of `len` values.
    #[inline(always)]
    pub fn even(len: usize) -> Self {
        let even = &EVEN.0.as_flattened()[BLOCK_LEN - len..];
        Self::new(even, even)
    }

    /// Those with which a block of `len` values was sent.
    #[inline(always)]
    pub fn as_sent(self, header: Header, len: usize) -> Self {
        if header.is_even() { Self::even(len) } else { self }
    }

    /// The most energy that a block may have once it is divided by these, for the error of an even
    /// one that has this `energy`. Each of its `len` values gets the same
    /// part of that as error, times its weight's square, but for those in the `mask`.
    #[inline(always)]
    pub fn most_weighed<V: Vector>(self, energy: f64, len: usize, mask: Option<&Mask>) -> f64 {
        let mut squares = Dot::new();
        for i in 0..N {
            let weights = V::load(&self.direct[i]);
            let live = if let Some(mask) = mask { mask.clear(i, weights) } else { weights };
            squares.add(live, live);
        }
        let live = len - mask.map_or(0, |mask| mask.count());
        energy * f64::from(live as f32 / squares.total())
    }
}

#[inline(always)]
fn scale_into<V: Vector>(to: &mut [f32], from: &[f32], factor: f32) {
    for (to, from) in to.as_chunks_mut().0.iter_mut().zip(from.as_chunks().0) {
        *to = V::load(from).mul(V::splat(factor)).to_array();
    }
}

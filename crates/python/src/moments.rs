//! The fused correction of Adam's second moments, for tensors in host memory.

use std::slice::{from_raw_parts, from_raw_parts_mut};

use pyo3::prelude::*;
use ringsum_codec::{Correction, Dtype, Limits, Tiling};

/// The addresses of the gradient, the weights or 0, and the moment. Then the place of their type in
/// [`DTYPES`], their shape, and the fields of [`Limits`].
type Tensor = ([usize; 3], usize, Vec<usize>, [f32; 6]);

const DTYPES: [Dtype; 3] = [Dtype::Float32, Dtype::Float16, Dtype::Bfloat16];

/// The tensors belong to a model of `model_len` values.
///
/// # Safety
/// Each address must be that of a contiguous tensor of that type and shape, which lives through the
/// call. No moment may overlap another tensor.
#[pyfunction]
pub unsafe fn correct_moments(
    py: Python<'_>,
    tensors: Vec<Tensor>,
    model_len: usize,
    threads: usize,
) {
    let each = |([gradient, weights, moment], dtype, shape, limits): Tensor| {
        let [share, of_square, of_moment, most, decay, slack] = limits;
        let len = shape.iter().product::<usize>() * DTYPES[dtype].size();
        // SAFETY: the caller vouches for the memory.
        unsafe {
            Correction {
                dtype: DTYPES[dtype],
                tiling: Tiling::of(&shape, model_len),
                gradient: from_raw_parts(gradient as *const u8, len),
                weights: if weights == 0 { &[] } else { from_raw_parts(weights as *const u8, len) },
                moment: from_raw_parts_mut(moment as *mut u8, len),
                limits: Limits { share, of_square, of_moment, most, decay, slack },
            }
        }
    };
    py.detach(|| ringsum_codec::correct(tensors.into_iter().map(each).collect(), threads));
}

/// How the codec sees a tensor: a row's length, a strip's rows, and whether columns have scales.
#[pyfunction]
pub fn tiling(shape: Vec<usize>, model_len: usize) -> (usize, usize, bool) {
    let Tiling { columns, rows, column_bits } = Tiling::of(&shape, model_len);
    (columns, rows, column_bits > 0)
}

//! A hash of arrays for `ringsum bench`, which checks every byte of every step.

use numpy::{PyArrayDyn, PyArrayMethods};
use pyo3::prelude::*;
use xxhash_rust::xxh3::Xxh3;

/// Of their bytes, in order. It keeps up with memory, which Python's own hashes do not.
#[pyfunction]
pub fn digest(arrays: Vec<Bound<'_, PyArrayDyn<f32>>>) -> PyResult<u64> {
    let mut hasher = Xxh3::new();
    for array in arrays {
        hasher.update(bytemuck::cast_slice(array.try_readonly()?.as_slice()?));
    }
    Ok(hasher.digest())
}

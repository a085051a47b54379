//! `ringsum.core.rows.Rows`, on their way in and out.

use std::sync::Arc;

use numpy::{
    PyArray1, PyArray2, PyArrayMethods, PyReadonlyArray1, PyUntypedArray, PyUntypedArrayMethods,
};
use pyo3::prelude::*;
use ringsum::{Gradient, RowSum, Rows};

use crate::config::invalid;

/// A tensor, its rows' numbers, and their values.
pub type RawRows = (usize, Py<PyArray1<i64>>, Py<PyArray2<f32>>);

/// Copies them. The values are float32, or bytes that are to arrive unchanged.
pub fn gradient(rows: &Bound<'_, PyAny>, factor: f32) -> PyResult<Gradient> {
    let (numbers, values): (PyReadonlyArray1<i64>, Bound<PyUntypedArray>) = rows.extract()?;
    let numbers: Result<Vec<u32>, _> = numbers.as_array().iter().map(|&n| n.try_into()).collect();
    let numbers = numbers.map_err(|_| invalid("a row's number must be from 0 to 2**32 - 1"))?;
    let len = match *values.shape() {
        [count, len] if count == numbers.len() && values.is_c_contiguous() => len,
        _ => return Err(invalid("expected a contiguous row for each number")),
    };
    Ok(Arc::new(match values.cast::<PyArray2<u8>>() {
        Ok(bytes) if len.is_multiple_of(size_of::<f32>()) => {
            Rows::of_bytes(&numbers, len / size_of::<f32>(), bytes.readonly().as_slice()?)
        }
        _ => {
            let floats = values.cast::<PyArray2<f32>>()?.readonly();
            Rows::of_floats(&numbers, len, floats.as_slice()?, factor)
        }
    }))
}

pub fn raw(py: Python<'_>, tensor: usize, RowSum { width, rows }: RowSum<'_>) -> PyResult<RawRows> {
    let numbers = PyArray1::from_iter(py, rows.iter().map(|&(number, _)| i64::from(number)));
    let values = PyArray2::<f32>::zeros(py, [rows.len(), width], false);
    let mut writable = values.readwrite();
    let bytes: &mut [u8] = bytemuck::cast_slice_mut(writable.as_slice_mut()?);
    let places = bytes.chunks_exact_mut(size_of::<f32>() * width.max(1));
    places.zip(rows).for_each(|(place, (_, row))| place.copy_from_slice(row));
    drop(writable);
    Ok((tensor, numbers.unbind(), values.unbind()))
}

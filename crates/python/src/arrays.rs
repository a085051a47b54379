//! NumPy arrays that the runtime reads or writes in place.

use std::ops::Range;
use std::sync::Arc;

use numpy::ndarray::ArrayView1;
use numpy::npyffi::{_PyArray_GET_ITEM_DATA, NPY_ARRAY_WRITEABLE};
use numpy::{PyArray1, PyArrayDescr, PyArrayDescrMethods, PyUntypedArray, PyUntypedArrayMethods};
use pyo3::prelude::*;
use ringsum::{Gradient, Readable, Writable};
use ringsum_codec::{Dtype, Source};

use crate::config::invalid;

/// A contiguous array's values, and a reference that keeps them where they are.
pub struct Borrowed {
    owner: Py<PyAny>,
    address: usize,
    pub len: usize,
    pub dtype: Dtype,
}

impl Borrowed {
    pub fn new(array: Bound<'_, PyUntypedArray>, len: usize) -> PyResult<Self> {
        if !array.is_c_contiguous() || array.len() != len {
            return Err(invalid("expected a contiguous array of the tensor's size"));
        }
        let dtype = dtype(&array.dtype())?;
        // SAFETY: the object is an array, and we hold the GIL.
        let address = unsafe { (*_PyArray_GET_ITEM_DATA(array.as_array_ptr())).data } as usize;
        Ok(Self { address, len, dtype, owner: array.into_any().unbind() })
    }

    /// # Safety
    /// The values must stay at that address for as long as `owner` lives.
    pub unsafe fn at(address: usize, len: usize, dtype: Dtype, owner: Bound<'_, PyAny>) -> Self {
        Self { address, len, dtype, owner: owner.unbind() }
    }

    pub fn into_bytes(self, py: Python<'_>) -> Bound<'_, PyArray1<u8>> {
        // SAFETY: the array keeps the owner.
        unsafe {
            PyArray1::borrow_from_array(
                &ArrayView1::from(&*self.bytes()),
                self.owner.into_bound(py),
            )
        }
    }

    pub fn writable(array: Bound<'_, PyUntypedArray>, len: usize) -> PyResult<Arc<Self>> {
        // SAFETY: as in `new`.
        let flags = unsafe { (*_PyArray_GET_ITEM_DATA(array.as_array_ptr())).flags };
        if flags & NPY_ARRAY_WRITEABLE == 0 {
            return Err(invalid("expected an array that can be written"));
        }
        Self::new(array, len).map(Arc::new)
    }

    pub fn times(self, factor: f32) -> Gradient {
        Arc::new(Scaled(self, factor))
    }
}

// SAFETY: NumPy neither frees nor moves the values of an array that is referred to, and
// `ringsum.outputs` tells its callers to leave them alone.
unsafe impl Writable for Borrowed {
    fn bytes(&self) -> *mut [u8] {
        std::ptr::slice_from_raw_parts_mut(self.address as *mut u8, self.len * self.dtype.size())
    }
}

struct Scaled(Borrowed, f32);

impl Readable for Scaled {
    fn source(&self) -> Source<'_> {
        // SAFETY: the values stay where they are. The caller promises not to write to them during
        // the step, and `ringsum.ring` copies any that the step itself would write to.
        Source { dtype: self.0.dtype, bytes: unsafe { &*self.0.bytes() }, factor: self.1 }
    }
}

/// The addresses of an array that is of no subclass, contiguous and aligned.
pub fn plain_bytes(values: &Bound<'_, PyAny>) -> Option<Range<usize>> {
    let array = values.cast_exact::<PyUntypedArray>().ok()?;
    // SAFETY: the object is an array, and we hold the GIL.
    let start = unsafe { (*_PyArray_GET_ITEM_DATA(array.as_array_ptr())).data } as usize;
    let size = array.dtype().itemsize();
    (array.is_c_contiguous() && start.is_multiple_of(size))
        .then(|| start..start + array.len() * size)
}

/// NumPy has no bfloat16. Those who add one make it an opaque type of two bytes.
pub fn dtype(dtype: &Bound<'_, PyArrayDescr>) -> PyResult<Dtype> {
    match (dtype.kind(), dtype.itemsize()) {
        (b'f', 4) => Ok(Dtype::Float32),
        (b'f', 2) => Ok(Dtype::Float16),
        (b'V', 2) => Ok(Dtype::Bfloat16),
        _ => Err(invalid("expected float32, float16 or bfloat16")),
    }
}

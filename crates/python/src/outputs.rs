//! A ring's outputs, as `ringsum.outputs` uses them.

use std::sync::Arc;

use numpy::{PyArrayDescr, PyUntypedArray, PyUntypedArrayMethods};
use pyo3::prelude::*;
use ringsum::{Destination, Piece};

use crate::arrays::{Borrowed, dtype};
use crate::caller::to_python;
use crate::ring::Ring;

#[pyclass(frozen)]
pub struct Outputs(Py<Ring>);

#[pymethods]
impl Outputs {
    #[new]
    fn new(ring: Py<Ring>) -> Self {
        Self(ring)
    }

    fn __traverse__(&self, visit: pyo3::PyVisit<'_>) -> Result<(), pyo3::PyTraverseError> {
        visit.call(&self.0)
    }

    fn divert(&self, tensor: usize) {
        self.ring().outputs().divert(tensor, Destination::Nowhere);
    }

    fn open(
        &self,
        multiplier: f64,
        memory: Option<Bound<'_, PyUntypedArray>>,
    ) -> PyResult<Option<UploadQueue>> {
        let memory = memory.map(|array| Borrowed::writable(array.clone(), array.len()));
        let uploads = memory.transpose()?.map(|memory| self.ring().uploads(memory));
        self.ring().outputs().open(multiplier, uploads.clone());
        Ok(uploads.map(UploadQueue))
    }

    fn write_to(&self, tensor: usize, memory: Bound<'_, PyUntypedArray>) -> PyResult<()> {
        let len = self.ring().layout().tensor_values(tensor).len();
        let memory = Borrowed::writable(memory, len)?;
        self.ring().outputs().divert(tensor, Destination::Memory(memory.dtype, memory));
        Ok(())
    }

    fn stream(&self, tensor: usize, kind: Bound<'_, PyArrayDescr>) -> PyResult<()> {
        self.ring().outputs().divert(tensor, Destination::UploadQueue(dtype(&kind)?));
        Ok(())
    }

    fn ignore(&self, tensor: usize) {
        self.ring().outputs().divert(tensor, Destination::Ignored);
    }

    fn decode_again(&self, py: Python<'_>) -> PyResult<()> {
        py.detach(|| self.ring().decode_again()).map_err(|error| to_python(py, error))
    }

    fn close(&self) -> bool {
        self.ring().outputs().close()
    }
}

impl Outputs {
    fn ring(&self) -> &ringsum::Ring {
        &self.0.get().ring
    }
}

#[pyclass(frozen)]
pub struct UploadQueue(Arc<ringsum::UploadQueue>);

#[pymethods]
impl UploadQueue {
    /// Each piece's tensor, its first value, its number of values, and its offset in bytes.
    fn take(&self, py: Python<'_>) -> Option<Vec<(usize, usize, usize, usize)>> {
        let raw =
            |Piece { tensor, values, bytes }| (tensor, values.start, values.len(), bytes.start);
        py.detach(|| self.0.take()).map(|pieces| pieces.into_iter().map(raw).collect())
    }
}

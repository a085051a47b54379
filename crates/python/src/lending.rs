//! Hands PyTorch's gradients on the CPU to the ring, with no Python code in between.

use numpy::PyArray1;
use parking_lot::Mutex;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict, PyList, PyType};
use pyo3::{PyTraverseError, PyVisit, intern};
use ringsum::Gradient;
use ringsum_codec::Dtype;

use crate::arrays::Borrowed;
use crate::ring::Ring;

/// To copy so many costs less than to guard them.
const MOST_COPIED_BYTES: usize = 1 << 12;
const DTYPES: [Dtype; 3] = [Dtype::Float32, Dtype::Float16, Dtype::Bfloat16];

/// How many values the next bucket should have: an eighth of those handed in so far, or of those
/// to come. So buckets are small at first, which starts the links, and at the end, which is exposed.
#[pyfunction]
pub fn bucket_values(added: usize, all: usize) -> usize {
    added.min(all.saturating_sub(added)) / 8
}

/// Lets the ring read a tensor that the script can still reach.
///
/// `share_memory()` and a queue's `put()` free a tensor's memory, whoever holds the tensor. So the
/// ring holds a copy-on-write clone, which costs nothing unless the script writes meanwhile.
#[pyclass(frozen)]
pub struct Lending {
    plain: Py<PyType>,
    /// PyTorch's, in the order of [`DTYPES`].
    dtypes: [Py<PyAny>; 3],
    /// By address, a weak reference to each memory that is ringsum's, and so cannot be cloned.
    pages: Py<PyDict>,
    lazy_clone: Py<PyAny>,
}

#[pymethods]
impl Lending {
    #[new]
    fn new(
        plain: Py<PyType>,
        dtypes: [Py<PyAny>; 3],
        pages: Py<PyDict>,
        lazy_clone: Py<PyAny>,
    ) -> Self {
        Self { plain, dtypes, pages, lazy_clone }
    }

    /// None if the tensor must be copied.
    fn bytes<'py>(&self, tensor: &Bound<'py, PyAny>) -> PyResult<Option<Bound<'py, PyArray1<u8>>>> {
        Ok(self.lend(tensor)?.map(|values| values.into_bytes(tensor.py())))
    }
}

impl Lending {
    fn lend(&self, tensor: &Bound<'_, PyAny>) -> PyResult<Option<Borrowed>> {
        let py = tensor.py();
        let is_its_bytes = tensor.is_exact_instance(self.plain.bind(py))
            && tensor.getattr(intern!(py, "is_cpu"))?.is_truthy()?
            && !tensor.getattr(intern!(py, "is_sparse"))?.is_truthy()?
            && tensor.call_method0(intern!(py, "is_contiguous"))?.is_truthy()?
            && !tensor.call_method0(intern!(py, "is_neg"))?.is_truthy()?;
        if !is_its_bytes {
            return Ok(None);
        }
        let dtype = tensor.getattr(intern!(py, "dtype"))?;
        let address: usize = tensor.call_method0(intern!(py, "data_ptr"))?.extract()?;
        let size: usize = tensor.getattr(intern!(py, "nbytes"))?.extract()?;
        let known = self.dtypes.iter().position(|known| dtype.is(known)).filter(|_| address != 0);
        let Some(dtype) = known.map(|known| DTYPES[known]) else { return Ok(None) };

        let (address, owner) = if size <= MOST_COPIED_BYTES {
            // SAFETY: a contiguous tensor on the CPU has that many bytes there.
            let copy = unsafe { PyBytes::from_ptr(py, address as *const u8, size) };
            (copy.as_bytes().as_ptr().addr(), Some(copy.into_any()))
        } else {
            (address, self.owner(tensor, address, size)?)
        };
        // SAFETY: each kind of owner keeps the bytes where they are.
        Ok(owner.map(|owner| unsafe { Borrowed::at(address, size / dtype.size(), dtype, owner) }))
    }

    fn owner<'py>(
        &self,
        tensor: &Bound<'py, PyAny>,
        address: usize,
        size: usize,
    ) -> PyResult<Option<Bound<'py, PyAny>>> {
        let py = tensor.py();
        let storage = tensor.call_method0(intern!(py, "untyped_storage"))?;
        if storage.call_method0(intern!(py, "nbytes"))?.extract::<usize>()? != size {
            // Autograd has yet to write to the rest of that memory, and would copy all of it.
            return Ok(None);
        }
        let pages =
            self.pages.bind(py).get_item(address)?.map(|pages| pages.call0()).transpose()?;
        match pages
            .filter(|pages| !pages.is_none())
            .map_or_else(|| self.lazy_clone.bind(py).call1((tensor,)), Ok)
        {
            Err(error) if error.is_instance_of::<PyRuntimeError>(py) => Ok(None),
            owner => owner.map(Some),
        }
    }
}

/// A parameter, its name, its number of values, and the ring's number for it.
type Slot<'py> = (Bound<'py, PyAny>, Bound<'py, PyAny>, usize, usize);

/// Takes the buckets of one backward pass.
#[pyclass(frozen)]
pub struct Lender {
    ring: Py<Ring>,
    lending: Py<Lending>,
    /// By its `id`, the [`Slot`] of each parameter that has no gradient yet.
    lacking: Py<PyDict>,
    /// Takes a bucket of one gradient that is not plain, or not its parameter's first.
    unusual: Py<PyAny>,
    factor: f32,
    values: usize,
    /// The values so far, and the gradients that were lent.
    added: Mutex<(usize, Vec<(usize, Gradient)>)>,
}

#[pymethods]
impl Lender {
    #[new]
    fn new(
        ring: Py<Ring>,
        lending: Py<Lending>,
        lacking: Py<PyDict>,
        unusual: Py<PyAny>,
        factor: f32,
        values: usize,
    ) -> Self {
        Self { ring, lending, lacking, unusual, factor, values, added: Mutex::default() }
    }

    /// As a [`Bucket`](crate::collector::Bucket) wants it.
    fn __call__(
        &self,
        parameters: &Bound<'_, PyList>,
        gradients: &Bound<'_, PyList>,
        events: &Bound<'_, PyList>,
    ) -> PyResult<usize> {
        let py = parameters.py();
        let (lacking, mut values, mut lent) = (self.lacking.bind(py), 0, Vec::new());
        for (parameter, gradient) in parameters.iter().zip(gradients) {
            let id = parameter.as_ptr().addr();
            if let Some(slot) = lacking.get_item(id)? {
                let (_, _, len, tensor): Slot = slot.extract()?;
                values += len;
                if let Some(plain) = self.lending.get().lend(&gradient)?.filter(|it| it.len == len)
                {
                    lacking.del_item(id)?;
                    lent.push((tensor, plain.times(self.factor)));
                    continue;
                }
            }
            self.unusual.call1(py, ([parameter], [gradient], events))?;
        }
        self.hand_in(&lent);
        let mut added = self.added.lock();
        added.0 += values;
        added.1.append(&mut lent);
        Ok(bucket_values(added.0, self.values))
    }

    /// Hands in all that it has lent so far, for another attempt.
    fn repeat(&self) {
        self.hand_in(&self.added.lock().1);
    }

    fn __traverse__(&self, visit: PyVisit<'_>) -> Result<(), PyTraverseError> {
        visit.call(&self.ring)?;
        visit.call(&self.lacking)?;
        visit.call(&self.unusual)
    }
}

impl Lender {
    fn hand_in(&self, lent: &[(usize, Gradient)]) {
        self.ring.get().ring.add_all(lent.to_vec());
    }
}

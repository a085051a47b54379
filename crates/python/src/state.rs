//! The caller's model, reached through a `ringsum.state.Access`.

use std::ops::Range;

use numpy::{PyArray1, PyReadonlyArray1};
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use ringsum::{CallerError, Description, SharedState, Sink};

use crate::caller::attached;

pub struct Access<'a> {
    object: &'a Py<PyAny>,
    /// So that a step which involves no state need not take the GIL to release it.
    is_described: bool,
}

impl<'a> Access<'a> {
    pub fn new(object: &'a Py<PyAny>) -> Self {
        Self { object, is_described: false }
    }

    fn call(
        &self,
        method: impl FnOnce(&Bound<'_, PyAny>) -> PyResult<()>,
    ) -> Result<(), CallerError> {
        attached(|py| method(self.object.bind(py)))
    }
}

impl SharedState for Access<'_> {
    fn describe(&mut self) -> Result<Description, CallerError> {
        self.is_described = true;
        attached(|py| {
            let described = self.object.bind(py).call_method0("describe")?;
            let (header, total_bytes, is_in_place): (Bound<'_, PyBytes>, _, _) =
                described.extract()?;
            Ok(Description { header: header.as_bytes().to_vec(), total_bytes, is_in_place })
        })
    }

    fn is_in_place(&self) -> bool {
        attached(|py| self.object.bind(py).getattr("is_in_place")?.extract()).unwrap_or(false)
    }

    fn read(&mut self, bytes: Range<u64>, sink: Sink<'_>) -> Result<(), CallerError> {
        self.call(|access| {
            let arrays: Vec<PyReadonlyArray1<'_, u8>> =
                access.call_method1("read", (bytes.start, bytes.end))?.extract()?;
            let pieces =
                arrays.iter().map(|array| array.as_slice()).collect::<Result<Vec<_>, _>>()?;
            access.py().detach(|| pieces.into_iter().for_each(sink));
            Ok(())
        })
    }

    fn prepare(&mut self, header: &[u8], total_bytes: u64) -> Result<(), CallerError> {
        self.call(|access| access.call_method1("prepare", (header, total_bytes)).map(drop))
    }

    fn write(&mut self, offset: u64, bytes: Vec<u8>) -> Result<(), CallerError> {
        self.call(|access| {
            access.call_method1("write", (offset, PyArray1::from_vec(access.py(), bytes))).map(drop)
        })
    }

    fn finish(&mut self) -> Result<(), CallerError> {
        self.call(|access| access.call_method0("finish").map(drop))
    }

    fn release(&mut self) {
        // No Python code runs here, so no signal's exception can be lost.
        if std::mem::take(&mut self.is_described) {
            _ = self.call(|access| access.setattr("described", access.py().None()));
        }
    }

    fn is_interrupt(&self, error: &CallerError) -> bool {
        let Some(error) = error.downcast_ref::<PyErr>() else { return false };
        let ask = |py: Python<'_>| {
            let arguments = (error.value(py), error.traceback(py));
            self.object.bind(py).call_method1("is_interrupt", arguments)?.is_truthy()
        };
        // If the question itself raises, a signal has come meanwhile.
        Python::attach(ask).unwrap_or(true)
    }
}

//! Python code that no signal's handler can cut short.

use std::{panic, thread};

use pyo3::prelude::*;

/// Calls `work` on a thread of its own, since Python runs handlers only on the main one.
///
/// A signal that comes meanwhile is handled once this has returned.
#[pyfunction]
pub fn uninterrupted(py: Python<'_>, work: Py<PyAny>) -> PyResult<Py<PyAny>> {
    let call = || Python::attach(|py| work.call0(py));
    py.detach(|| thread::scope(|scope| scope.spawn(call).join()))
        .unwrap_or_else(|panicked| panic::resume_unwind(panicked))
}

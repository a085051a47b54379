//! The memory that a replica's processes share, and their parts in its codec's work.

use std::os::fd::{FromRawFd, IntoRawFd, OwnedFd, RawFd};
use std::sync::Arc;

use numpy::PyArray1;
use pyo3::prelude::*;

use crate::ring::{Ring, array_of};

/// The first process's side. It takes the sockets over.
#[pyclass(frozen)]
pub struct Shares(Arc<ringsum::Shares>);

#[pymethods]
impl Shares {
    #[new]
    fn new(py: Python<'_>, sockets: Vec<RawFd>, values: usize) -> PyResult<Self> {
        let sockets = sockets.into_iter().map(own).collect();
        Ok(Self(py.detach(|| ringsum::Shares::new(sockets, values))?.into()))
    }

    fn memory<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyArray1<f32>>> {
        array_of(py, self.0.memory.clone())
    }

    /// `reach` is the replica's cores over those that this process may use.
    fn work_for(&self, py: Python<'_>, ring: &Ring, reach: f64) {
        py.detach(|| ring.ring.share_out(self.0.clone(), reach));
    }
}

/// Another's side, which takes the socket over, and returns the memory.
#[pyfunction]
pub fn serve_share(
    py: Python<'_>,
    socket: RawFd,
    values: usize,
) -> PyResult<Bound<'_, PyArray1<f32>>> {
    array_of(py, py.detach(|| ringsum::serve(own(socket), values))?)
}

/// `os.memfd_create`, which conda's Python lacks.
#[pyfunction]
pub fn memory_file() -> PyResult<RawFd> {
    Ok(ringsum::memory_file()?.into_raw_fd())
}

fn own(socket: RawFd) -> OwnedFd {
    // SAFETY: Python has detached it from its socket object.
    unsafe { OwnedFd::from_raw_fd(socket) }
}

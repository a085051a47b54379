//! The codec on a GPU: devices, and tensors that lie on them.

use std::collections::BTreeMap;
use std::os::fd::RawFd;
use std::sync::Arc;
use std::time::Duration;

use numpy::PyArrayDescr;
use pyo3::exceptions::PyOSError;
use pyo3::prelude::*;
use ringsum_gpu::{Address, Cuda, Emulated, Fault, Shard, Tensor, check};

use crate::arrays::dtype;
use crate::fork::Threaded;
use crate::ring::Ring;
use crate::shares::own;

fn to_python(fault: Fault) -> PyErr {
    PyOSError::new_err(fault.0)
}

/// One whose bits have been compared with the CPU's.
#[pyclass(frozen)]
pub struct Device(Threaded<Arc<dyn ringsum_gpu::Device>>, Option<Emulated>);

#[pymethods]
impl Device {
    /// With no `ordinal` it is emulated.
    #[new]
    fn new(py: Python<'_>, ordinal: Option<i32>) -> PyResult<Self> {
        let open = || {
            let (device, emulated): (Arc<dyn ringsum_gpu::Device>, _) = match ordinal {
                Some(ordinal) => (Arc::new(Cuda::open(ordinal)?), None),
                None => {
                    let emulated = Emulated::new(Duration::from_millis(1))?;
                    (Arc::new(emulated.clone()), Some(emulated))
                }
            };
            check::device(&device).map(|()| Self(Threaded::new(device), emulated))
        };
        py.detach(open).map_err(to_python)
    }

    /// To a replica's first process. It takes the socket over.
    fn lend(&self, socket: RawFd, owner: Py<PyAny>) -> PyResult<()> {
        Ok(ringsum::lend(own(socket), Arc::clone(&self.0), owner)?)
    }

    /// Of an emulated one, for tests.
    fn fail(&self) {
        self.1.iter().for_each(Emulated::fail);
    }
}

/// Those that a ring uses.
#[pyclass(frozen)]
pub struct Gpus(Threaded<Vec<Arc<ringsum_gpu::Gpu>>>);

#[pymethods]
impl Gpus {
    /// Each of the `sockets`, which it takes over, leads to a process that lends its device.
    #[new]
    fn new(
        py: Python<'_>,
        ring: &Ring,
        device: &Device,
        sockets: Vec<RawFd>,
        caches_residual: bool,
    ) -> PyResult<Self> {
        let others = sockets.into_iter().map(|it| Arc::new(ringsum::Borrowed::new(own(it))) as _);
        let devices = [Arc::clone(&device.0)].into_iter().chain(others).collect();
        let gpus = py.detach(|| ring.ring.use_gpus(devices, caches_residual));
        Ok(Self(Threaded::new(gpus.map_err(to_python)?)))
    }

    /// `shards` has an address and a number of values for each GPU.
    ///
    /// # Safety
    /// As for [`Tensor::new`].
    unsafe fn tensor(
        &self,
        kind: Bound<'_, PyArrayDescr>,
        shards: Vec<(Address, usize)>,
        owner: Py<PyAny>,
    ) -> PyResult<GpuTensor> {
        let mut end = 0;
        let shards = self.0.iter().zip(shards).map(|(gpu, (address, values))| {
            end += values;
            Shard { gpu: gpu.clone(), address, values: end - values..end }
        });
        // SAFETY: as the caller promises.
        Ok(GpuTensor(Arc::new(unsafe { Tensor::new(dtype(&kind)?, shards.collect(), owner) })))
    }

    /// For each GPU.
    fn counts(&self) -> Vec<BTreeMap<&'static str, u64>> {
        self.0.iter().map(|gpu| gpu.counts.by_name()).collect()
    }
}

/// It stands for an array, as a gradient or as the memory for an average.
#[pyclass(frozen)]
pub struct GpuTensor(Arc<Tensor>);

/// `None` if `values` is something else.
pub fn gpu_tensor(values: &Bound<'_, PyAny>, len: usize) -> Option<Arc<Tensor>> {
    let tensor = &values.cast_exact::<GpuTensor>().ok()?.get().0;
    assert_eq!(tensor.value_count(), len);
    Some(tensor.clone())
}

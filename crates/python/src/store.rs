//! Keys of the job's store, for the agents of `ringsum run`.

use pyo3::prelude::*;
use ringsum_store::Entry;
use tokio::runtime::{Builder, Runtime};

use crate::fork::Threaded;
use crate::observer::to_python;

#[pyclass(frozen)]
pub struct Store {
    store: Threaded<ringsum_store::Store>,
    runtime: Threaded<Runtime>,
}

#[pymethods]
impl Store {
    #[new]
    fn new(py: Python<'_>, url: &str, secret: &str) -> PyResult<Self> {
        let secret = crate::config::secret(py, Some(secret))?;
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let store = ringsum_store::Store::open(url, &secret).map_err(to_python)?;
        Ok(Self { store: Threaded::new(store), runtime: Threaded::new(runtime) })
    }

    /// The version and the value. One that the secret does not verify is taken for missing.
    fn read(&self, py: Python<'_>, key: &str) -> PyResult<(u64, Option<Vec<u8>>)> {
        let found = py.detach(|| self.runtime.block_on(self.store.find(key)));
        let Entry { version, value, .. } = found.map_err(to_python)?.or_missing();
        Ok((version, value))
    }

    fn init(&self, py: Python<'_>) -> PyResult<()> {
        py.detach(|| self.runtime.block_on(self.store.init())).map_err(to_python)
    }

    fn is_at(&self, py: Python<'_>, key: &str, version: u64) -> PyResult<bool> {
        py.detach(|| self.runtime.block_on(self.store.is_at(key, version))).map_err(to_python)
    }

    fn swap(&self, py: Python<'_>, key: &str, version: u64, value: &[u8]) -> PyResult<bool> {
        py.detach(|| self.runtime.block_on(self.store.swap(key, version, value))).map_err(to_python)
    }

    fn swap_in_clear(
        &self,
        py: Python<'_>,
        key: &str,
        version: u64,
        value: &[u8],
    ) -> PyResult<bool> {
        let swap = || self.runtime.block_on(self.store.swap_in_clear(key, version, value));
        py.detach(swap).map_err(to_python)
    }
}

//! The embedded coordinator, on threads of its own.

use std::net::ToSocketAddrs;
use std::path::PathBuf;
use std::time::Duration;

use parking_lot::Mutex;
use pyo3::prelude::*;
use ringsum::Error;
use tokio::runtime::{Builder, Runtime};

use crate::caller::to_python;
use crate::config::invalid;
use crate::fork::Threaded;

#[pyclass(frozen)]
pub struct Coordinator {
    #[pyo3(get)]
    address: String,
    runtime: Threaded<Mutex<Option<Runtime>>>,
}

#[pymethods]
impl Coordinator {
    #[new]
    fn new(
        py: Python<'_>,
        listen: &str,
        secret: Option<&str>,
        folder: Option<PathBuf>,
    ) -> PyResult<Self> {
        let address = listen.to_socket_addrs().ok().and_then(|mut addresses| addresses.next());
        let address = address.ok_or_else(|| invalid(format!("'{listen}' is not a HOST:PORT")))?;
        let secret = crate::config::secret(py, secret)?;
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let bound = runtime.block_on(async { ringsum_store::Coordinator::bind(address, &secret) });
        let mut coordinator =
            bound.map_err(|error| to_python(py, Error::Failed(error.to_string())))?;
        if let Some(folder) = folder {
            coordinator = coordinator.keep_in(&folder).map_err(|error| {
                let why = format!(
                    "the coordinator cannot keep its data in {}: {error}. Give it another \
                     --data-dir, or --no-disk",
                    folder.display()
                );
                to_python(py, Error::Failed(why))
            })?;
        }
        let address = coordinator.local_address().to_string();
        runtime.spawn(coordinator.serve());
        Ok(Self { address, runtime: Threaded::new(Mutex::new(Some(runtime))) })
    }

    fn close(&self, py: Python<'_>) {
        if !self.runtime.is_inherited()
            && let Some(runtime) = { self.runtime.lock().take() }
        {
            py.detach(|| runtime.shutdown_timeout(Duration::from_secs(5)));
        }
    }
}

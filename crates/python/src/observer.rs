//! Looking at a job from outside.

use std::pin::pin;
use std::time::Instant;

use pyo3::exceptions::{PyConnectionError, PyPermissionError};
use pyo3::prelude::*;
use ringsum::Order;
use ringsum_protocol::Call;
use ringsum_store::StoreError;
use tokio::runtime::{Builder, Runtime};
use tokio::time::timeout;

use crate::config::{invalid, seconds};
use crate::fork::Threaded;

#[pyclass(frozen)]
pub struct Observer {
    observer: Threaded<ringsum::Observer>,
    runtime: Threaded<Runtime>,
}

#[pymethods]
impl Observer {
    #[new]
    fn new(py: Python<'_>, coordinator: &str, job: &str, secret: Option<&str>) -> PyResult<Self> {
        let secret = crate::config::secret(py, secret)?;
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let observer = ringsum::Observer::new(coordinator, job, secret);
        Ok(Self {
            observer: Threaded::new(observer.map_err(to_python)?),
            runtime: Threaded::new(runtime),
        })
    }

    fn local_ip(&self, py: Python<'_>) -> PyResult<String> {
        let ip = py.detach(|| self.runtime.block_on(self.observer.local_ip()));
        Ok(ip.map_err(to_python)?.to_string())
    }

    fn last_loss(&self, py: Python<'_>) -> PyResult<Option<(u64, usize, Vec<String>)>> {
        py.detach(|| self.runtime.block_on(self.observer.last_loss())).map_err(to_python)
    }

    /// The status, as JSON.
    fn look(&self, py: Python<'_>) -> PyResult<String> {
        let status = py.detach(|| self.runtime.block_on(self.observer.look()));
        serde_json::to_string(&status.map_err(to_python)?).map_err(invalid)
    }

    /// Every member's flows, as JSON.
    fn survey(&self, py: Python<'_>) -> PyResult<String> {
        let flows = py.detach(|| self.runtime.block_on(self.observer.survey()));
        serde_json::to_string(&flows.map_err(to_python)?).map_err(invalid)
    }

    /// Whether it was done, and the job's own words. `None` if the time or the patience runs out.
    fn order(
        &self,
        py: Python<'_>,
        id: u64,
        what: String,
        limit: f64,
        patience: f64,
    ) -> PyResult<Option<(bool, String)>> {
        let deadline = Instant::now() + seconds(limit)?;
        let mut ordering = pin!(self.observer.order(Order { id, what }, seconds(patience)?));
        while Instant::now() < deadline {
            let a_while = async { timeout(Call::POLL_EVERY, &mut ordering).await };
            if let Ok(answer) = py.detach(|| self.runtime.block_on(a_while)) {
                return Ok(answer.map(|it| (it.is_ok(), it.unwrap_or_else(|why| why))));
            }
            py.check_signals()?;
        }
        Ok(None)
    }

    fn store_warning(&self) -> Option<(String, &'static str)> {
        self.observer.store_warning()
    }

    fn try_a_write(&self, py: Python<'_>) -> PyResult<()> {
        py.detach(|| self.runtime.block_on(self.observer.try_a_write())).map_err(to_python)
    }
}

pub fn to_python(error: StoreError) -> PyErr {
    match error {
        StoreError::BadUrl(why) => invalid(why),
        StoreError::Unreachable(why) => PyConnectionError::new_err(why),
        StoreError::Denied(why) => PyPermissionError::new_err(why),
    }
}

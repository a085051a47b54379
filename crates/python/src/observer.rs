//! Looking at a job from outside.

use std::pin::pin;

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

    /// The address that routes to the store. Raises ConnectionError if there is none.
    fn local_ip(&self, py: Python<'_>) -> PyResult<String> {
        let ip = py.detach(|| self.runtime.block_on(self.observer.local_ip()));
        Ok(ip.map_err(to_python)?.to_string())
    }

    fn last_loss(&self, py: Python<'_>) -> PyResult<Option<(u64, usize, Vec<String>)>> {
        py.detach(|| self.runtime.block_on(self.observer.last_loss())).map_err(to_python)
    }

    /// Its launch's id and generation, and its hosts.
    fn last_ring(&self, py: Python<'_>) -> PyResult<Option<(u64, u64, Vec<String>)>> {
        let ring = py.detach(|| self.runtime.block_on(self.observer.last_ring()));
        Ok(ring.map_err(to_python)?.map(|(launch, hosts)| (launch.id, launch.generation, hosts)))
    }

    #[staticmethod]
    fn replace_after() -> PyResult<f64> {
        Ok(ringsum::Observer::replace_after().map_err(invalid)?.as_secs_f64())
    }

    /// The status, as JSON.
    fn look(&self, py: Python<'_>) -> PyResult<String> {
        let status = py.detach(|| self.runtime.block_on(self.observer.look()));
        serde_json::to_string(&status.map_err(to_python)?).map_err(invalid)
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
        let ordering = self.observer.order(Order { id, what }, seconds(patience)?);
        let limit = seconds(limit)?;
        let answer = self.wait(py, async { timeout(limit, ordering).await })?;
        Ok(answer.ok().flatten().map(in_words))
    }

    /// Whether the job goes on without these workers and hosts, and what to tell the operator.
    fn say_gone(
        &self,
        py: Python<'_>,
        workers: Vec<String>,
        hosts: Vec<String>,
        limit: f64,
    ) -> PyResult<(bool, String)> {
        let answer = self.wait(py, self.observer.say_gone(&workers, &hosts, seconds(limit)?))?;
        answer.map(in_words).map_err(to_python)
    }

    /// As JSON.
    fn stacks(&self, py: Python<'_>, workers: Vec<String>) -> PyResult<String> {
        let stacks = self.wait(py, self.observer.stacks(&workers))?;
        serde_json::to_string(&stacks.map_err(to_python)?).map_err(invalid)
    }

    /// As JSON.
    fn trace(
        &self,
        py: Python<'_>,
        rounds: usize,
        in_full: Vec<String>,
        limit: f64,
    ) -> PyResult<String> {
        let spans = self.wait(py, self.observer.trace(rounds, &in_full, seconds(limit)?))?;
        serde_json::to_string(&spans.map_err(to_python)?).map_err(invalid)
    }

    /// What the last look found, and its fix, if etcd is filling up or serves no metrics.
    fn store_warning(&self) -> Option<(String, &'static str)> {
        self.observer.store_warning()
    }

    /// Of one empty key, which no worker reads. Raises OSError if it fails.
    fn try_a_write(&self, py: Python<'_>) -> PyResult<()> {
        py.detach(|| self.runtime.block_on(self.observer.try_a_write())).map_err(to_python)
    }
}

impl Observer {
    /// Lets Python handle its signals meanwhile.
    fn wait<T: Send>(&self, py: Python<'_>, work: impl Future<Output = T> + Send) -> PyResult<T> {
        let mut work = pin!(work);
        loop {
            let a_while = async { timeout(Call::POLL_EVERY, &mut work).await };
            if let Ok(result) = py.detach(|| self.runtime.block_on(a_while)) {
                return Ok(result);
            }
            py.check_signals()?;
        }
    }
}

fn in_words(answer: Result<String, String>) -> (bool, String) {
    (answer.is_ok(), answer.unwrap_or_else(|why| why))
}

pub fn to_python(error: StoreError) -> PyErr {
    match error {
        StoreError::BadUrl(why) => invalid(why),
        StoreError::Unreachable(why) => PyConnectionError::new_err(why),
        StoreError::Denied(why) => PyPermissionError::new_err(why),
    }
}

//! Looking at a job from outside.

use pyo3::exceptions::{PyConnectionError, PyPermissionError};
use pyo3::prelude::*;
use ringsum_store::StoreError;
use tokio::runtime::{Builder, Runtime};

use crate::config::invalid;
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

    fn has_finished_without(&self, py: Python<'_>, name: &str) -> PyResult<bool> {
        py.detach(|| self.runtime.block_on(self.observer.has_finished_without(name)))
            .map_err(to_python)
    }

    fn local_ip(&self, py: Python<'_>) -> PyResult<String> {
        let ip = py.detach(|| self.runtime.block_on(self.observer.local_ip()));
        Ok(ip.map_err(to_python)?.to_string())
    }

    fn set_up_log(&self, py: Python<'_>) -> PyResult<Vec<(Vec<u8>, bool)>> {
        let logs = py.detach(|| self.runtime.block_on(self.observer.set_up_log()));
        Ok(logs.map_err(to_python)?.into_iter().map(|log| (log.bytes, log.is_complete)).collect())
    }

    fn set_up_log_of_host(&self, py: Python<'_>) -> PyResult<Option<Vec<u8>>> {
        let log = py.detach(|| self.runtime.block_on(self.observer.set_up_log_of_host()));
        Ok(log.map_err(to_python)?.map(|log| log.bytes))
    }

    fn may_be_running(&self, py: Python<'_>) -> PyResult<Option<bool>> {
        py.detach(|| self.runtime.block_on(self.observer.may_be_running())).map_err(to_python)
    }

    fn note_start(&self, py: Python<'_>, name: &str, program: &str) -> PyResult<Option<bool>> {
        py.detach(|| self.runtime.block_on(self.observer.note_start(name, program)))
            .map_err(to_python)
    }

    fn closed_run(&self, py: Python<'_>) -> PyResult<Option<u64>> {
        py.detach(|| self.runtime.block_on(self.observer.closed_run())).map_err(to_python)
    }

    fn stored_run(&self, py: Python<'_>) -> PyResult<Option<u64>> {
        py.detach(|| self.runtime.block_on(self.observer.stored_run())).map_err(to_python)
    }

    fn career(&self, py: Python<'_>, name: &str) -> PyResult<Vec<u8>> {
        py.detach(|| self.runtime.block_on(self.observer.career(name))).map_err(to_python)
    }

    fn write_career(&self, py: Python<'_>, name: &str, career: &[u8]) -> PyResult<()> {
        py.detach(|| self.runtime.block_on(self.observer.write_career(name, career)))
            .map_err(to_python)
    }

    fn note_late(&self, py: Python<'_>, name: &str, program: &str) -> bool {
        py.detach(|| self.runtime.block_on(self.observer.note_late(name, program)))
    }

    fn yet_to_start(
        &self,
        py: Python<'_>,
        names: Vec<String>,
        program: &str,
    ) -> PyResult<Option<String>> {
        let names = names.into_iter().collect();
        py.detach(|| self.runtime.block_on(self.observer.yet_to_start(&names, program)))
            .map_err(to_python)
    }

    /// The status, as JSON.
    fn look(&self, py: Python<'_>) -> PyResult<String> {
        let status = py.detach(|| self.runtime.block_on(self.observer.look()));
        serde_json::to_string(&status.map_err(to_python)?).map_err(invalid)
    }
}

fn to_python(error: StoreError) -> PyErr {
    match error {
        StoreError::BadUrl(why) => invalid(why),
        StoreError::Unreachable(why) => PyConnectionError::new_err(why),
        StoreError::Denied(why) => PyPermissionError::new_err(why),
    }
}

//! A job's record, as the thread that writes it takes it.

use std::sync::Arc;

use pyo3::prelude::*;

use crate::config::invalid;

type Page = (String, Vec<u8>);

#[pyclass(frozen)]
pub struct Recorder(pub Arc<ringsum::Recorder>);

#[pymethods]
impl Recorder {
    /// Waits for the pages that are due, and gives each one's name and JSON. `None` after the last.
    fn take(&self, py: Python<'_>) -> PyResult<Option<Vec<Page>>> {
        let encode = |(name, page)| Ok((name, serde_json::to_vec(&page).map_err(invalid)?));
        py.detach(|| self.0.take().map(|pages| pages.into_iter().map(encode).collect()).transpose())
    }

    fn note_save(&self, name: &str, seconds: f64) {
        self.0.note_save(name, seconds);
    }
}

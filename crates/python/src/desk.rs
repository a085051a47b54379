//! The orders that commands give a worker.

use std::collections::BTreeMap;
use std::sync::Arc;

use pyo3::prelude::*;

#[pyclass(frozen)]
pub struct Desk(pub Arc<ringsum::Desk>);

#[pymethods]
impl Desk {
    #[new]
    fn new() -> Self {
        Self(Arc::default())
    }

    fn waiting(&self) -> BTreeMap<u64, String> {
        self.0.waiting().into_iter().map(|order| (order.id, order.what)).collect()
    }

    fn answer(&self, id: u64, is_done: bool, text: String) {
        self.0.answer(id, if is_done { Ok(text) } else { Err(text) });
    }

    fn post(&self, figures: BTreeMap<String, f64>) {
        *self.0.figures.lock() = figures;
    }

    fn hand_over(&self, py: Python<'_>) {
        py.detach(|| self.0.hand_over());
    }
}

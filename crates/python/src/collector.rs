//! A hook for autograd that gathers gradients into buckets, and runs Python only for a full one.
//!
//! The backward pass stands still during a hook, and has left the caches cold.

use pyo3::prelude::*;
use pyo3::types::{PyList, PyString};
use pyo3::{PyTraverseError, PyVisit, intern};

/// The hook of all of a model's parameters.
#[pyclass]
pub struct Collector {
    /// Is given each parameter whose gradient is not collected.
    callback: Py<PyAny>,
    /// The attribute that lists a parameter's hooks. If it has others, its gradient may yet change.
    hooks: Py<PyString>,
    #[pyo3(get, set)]
    bucket: Option<Py<Bucket>>,
}

#[pymethods]
impl Collector {
    #[new]
    fn new(callback: Py<PyAny>, hooks: Py<PyString>) -> Self {
        Self { callback, hooks, bucket: None }
    }

    fn __call__(this: &Bound<'_, Self>, parameter: &Bound<'_, PyAny>) -> PyResult<()> {
        let py = this.py();
        let ours = this.borrow();
        let (callback, hooks) = (ours.callback.clone_ref(py), ours.hooks.clone_ref(py));
        let bucket = ours.bucket.as_ref().map(|bucket| bucket.bind(py).clone());
        drop(ours);
        match bucket {
            Some(bucket) if Bucket::is_open(&bucket)? && parameter.getattr(hooks)?.len()? == 1 => {
                Bucket::add(&bucket, parameter)
            }
            _ => callback.call1(py, (parameter,)).map(drop),
        }
    }

    fn __traverse__(&self, visit: PyVisit<'_>) -> Result<(), PyTraverseError> {
        visit.call(&self.callback)?;
        visit.call(&self.bucket)
    }
}

/// The gradients of one backward pass that have yet to be sent.
#[pyclass]
pub struct Bucket {
    /// Returns None once that pass is over.
    running: Py<PyAny>,
    /// Gives an event for each gradient. On a device, two may have been queued on other streams.
    mark: Option<Py<PyAny>>,
    /// Takes the three lists, and returns how many values the next bucket should have. If it is
    /// None, gradients are only kept from the callback.
    send: Py<PyAny>,
    /// Parameters, gradients and events.
    lists: [Py<PyList>; 3],
    values_due: usize,
}

#[pymethods]
impl Bucket {
    #[new]
    fn new(py: Python<'_>, running: Py<PyAny>, mark: Option<Py<PyAny>>, send: Py<PyAny>) -> Self {
        Self { running, mark, send, lists: empty_lists(py), values_due: 0 }
    }

    fn send(this: &Bound<'_, Self>) -> PyResult<()> {
        let (py, send) = (this.py(), this.borrow().send.clone_ref(this.py()));
        if this.borrow().lists[0].bind(py).is_empty() {
            return Ok(());
        }
        let empty = empty_lists(py);
        let [parameters, gradients, events] =
            std::mem::replace(&mut this.borrow_mut().lists, empty);
        let values_due = send.call1(py, (parameters, gradients, events))?.extract(py)?;
        this.borrow_mut().values_due = values_due;
        Ok(())
    }

    fn __traverse__(&self, visit: PyVisit<'_>) -> Result<(), PyTraverseError> {
        self.lists.iter().try_for_each(|list| visit.call(list))?;
        [&self.running, &self.send].into_iter().chain(&self.mark).try_for_each(|it| visit.call(it))
    }
}

impl Bucket {
    fn is_open(this: &Bound<'_, Self>) -> PyResult<bool> {
        let running = this.borrow().running.bind(this.py()).clone();
        Ok(!running.call0()?.is_none())
    }

    fn add(this: &Bound<'_, Self>, parameter: &Bound<'_, PyAny>) -> PyResult<()> {
        let py = this.py();
        if this.borrow().send.is_none(py) {
            return Ok(());
        }
        let gradient = parameter.getattr(intern!(py, "grad"))?;
        let values: usize = parameter.call_method0(intern!(py, "numel"))?.extract()?;
        let mark = this.borrow().mark.as_ref().map(|mark| mark.clone_ref(py));
        let event = mark.map(|mark| mark.call0(py)).transpose()?;

        let mut ours = this.borrow_mut();
        let [parameters, gradients, events] = ours.lists.each_ref().map(|list| list.bind(py));
        parameters.append(parameter)?;
        gradients.append(gradient)?;
        event.map(|event| events.append(event)).transpose()?;
        ours.values_due = ours.values_due.saturating_sub(values);
        let is_full = ours.values_due == 0;
        drop(ours);
        if is_full { Self::send(this) } else { Ok(()) }
    }
}

fn empty_lists(py: Python<'_>) -> [Py<PyList>; 3] {
    [(); 3].map(|()| PyList::empty(py).unbind())
}

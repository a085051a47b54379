//! What crosses between a blocking call and Python: interrupts, the model's state, and errors.

use std::sync::Arc;

use pyo3::prelude::*;
use pyo3::{PyTraverseError, PyVisit};
use ringsum::{Caller, CallerError, Cancelled, Error, NoState, SharedState};
use ringsum_protocol::lockstep::{Cause, Loss};

use crate::state::Access;

mod exceptions {
    pyo3::import_exception!(ringsum.core.errors, Cancelled);
    pyo3::import_exception!(ringsum.core.errors, CollectiveTimeout);
    pyo3::import_exception!(ringsum.core.errors, Error);
    pyo3::import_exception!(ringsum.core.errors, JoinError);
    pyo3::import_exception!(ringsum.core.errors, NameSpent);
    pyo3::import_exception!(ringsum.core.errors, OutcomeUnknown);
    pyo3::import_exception!(ringsum.core.errors, RingDead);
    pyo3::import_exception!(ringsum.core.errors, StaleGradient);
    pyo3::import_exception!(ringsum.core.errors, StepAborted);
    pyo3::import_exception!(ringsum.core.errors, TooFarBehind);
    pyo3::import_exception!(ringsum.core.errors, WorkerLost);
}

/// A `ringsum.state.Access`, unless the model is not shared.
#[derive(FromPyObject)]
pub struct Callbacks(Option<Py<PyAny>>);

impl Callbacks {
    pub fn traverse(&self, visit: &PyVisit<'_>) -> Result<(), PyTraverseError> {
        visit.call(&self.0)
    }

    /// Makes a call with the GIL released.
    pub fn block<T: Send>(
        &self,
        py: Python<'_>,
        call: impl FnOnce(&mut dyn Caller) -> Result<T, Error> + Send,
    ) -> PyResult<T> {
        self.block_until(None, py, call)
    }

    /// The same, for a call that is cancelled once a `threading.Event` is set.
    pub fn block_until<T: Send>(
        &self,
        cancel: Option<&Py<PyAny>>,
        py: Python<'_>,
        call: impl FnOnce(&mut dyn Caller) -> Result<T, Error> + Send,
    ) -> PyResult<T> {
        let call = || match &self.0 {
            Some(access) => call(&mut Interpreter { state: Access::new(access), cancel }),
            None => call(&mut Interpreter { state: NoState, cancel }),
        };
        py.detach(call).map_err(|error| to_python(py, error))
    }
}

struct Interpreter<'a, S> {
    state: S,
    cancel: Option<&'a Py<PyAny>>,
}

impl<S: SharedState> Caller for Interpreter<'_, S> {
    fn check_interrupt(&mut self) -> Result<(), CallerError> {
        let is_cancelled = attached(|py| {
            py.check_signals()?;
            self.cancel.map_or(Ok(false), |it| it.bind(py).call_method0("is_set")?.is_truthy())
        })?;
        if is_cancelled { Err(Arc::new(Cancelled)) } else { Ok(()) }
    }

    fn state(&mut self) -> &mut dyn SharedState {
        &mut self.state
    }
}

pub fn attached<T>(call: impl FnOnce(Python<'_>) -> PyResult<T>) -> Result<T, CallerError> {
    Python::attach(call).map_err(|error| Arc::new(error) as CallerError)
}

pub fn to_python(py: Python<'_>, error: Error) -> PyErr {
    let message = error.to_string();
    match error {
        Error::Lost(Loss { workers, cause: cause @ Cause::Late }) => {
            exceptions::CollectiveTimeout::new_err((message, workers, cause.word()))
        }
        Error::Lost(Loss { workers, cause }) => {
            exceptions::WorkerLost::new_err((message, workers, cause.word()))
        }
        Error::StepAborted(_) => exceptions::StepAborted::new_err(message),
        Error::OutcomeUnknown(_) => exceptions::OutcomeUnknown::new_err(message),
        Error::StaleGradient { counted } => exceptions::StaleGradient::new_err((message, counted)),
        Error::RingDead(_) => exceptions::RingDead::new_err(message),
        Error::TooFarBehind(_) => exceptions::TooFarBehind::new_err(message),
        Error::Join(_) | Error::JobGone => exceptions::JoinError::new_err(message),
        Error::NameSpent(_) => exceptions::NameSpent::new_err(message),
        Error::Caller(error) => match error.downcast_ref::<PyErr>() {
            Some(raised) => raised.clone_ref(py),
            None if error.is::<Cancelled>() => exceptions::Cancelled::new_err(message),
            None => exceptions::Error::new_err(message),
        },
        Error::Failed(_) | Error::Closed => exceptions::Error::new_err(message),
    }
}

//! Going while the job goes on. The protocol's `consensus/leaving.rs` says when that costs nothing.

use std::time::{Duration, Instant};

use super::wait_limit::WaitLimit;
use super::{Caller, Model, Ring};
use crate::error::Error;

impl Ring {
    /// Takes part with no gradient until a flush has delivered the residual, and then closes.
    /// Returns false if it had to write the residual off. It closes after an interrupt too.
    pub fn leave(&self, timeout: Duration, caller: &mut dyn Caller) -> Result<bool, Error> {
        let began = Instant::now();
        self.node.update(|state, _| state.worker.leave());
        let obstacle = loop {
            match self.relay(|| began.elapsed() >= timeout, caller) {
                Ok(false) => {}
                Ok(true) => break None,
                Err(error) => break Some(error),
            }
        };
        let mut state = self.node.state.lock();
        let is_flushed = state.worker.is_flushed();
        if let (Some(error), false, None) = (&obstacle, is_flushed, &state.failure) {
            let (name, norm) = (self.node.config.name.clone(), state.worker.residual_norm());
            self.node.write_off(&mut state, name, norm, &format!("it left with no flush: {error}"));
        }
        drop(state);
        self.close();
        match obstacle {
            Some(interrupt @ Error::Caller(_)) => Err(interrupt),
            _ => Ok(is_flushed),
        }
    }

    /// Passes one round, which the caller's model never sees. Returns whether we have left.
    fn relay(&self, is_late: impl Fn() -> bool, caller: &mut dyn Caller) -> Result<bool, Error> {
        self.begin(caller)?;
        self.hand_in();
        let mut limit = WaitLimit::new(&self.node.config);
        self.wait(caller, Model::Unknown, |state| {
            state.catch_up.caller_is_here(self.node.now());
            let why = match () {
                () if state.worker.has_left() => return Some(Ok(true)),
                () if is_late() => "none came within the timeout",
                () if state.catch_up.needs_snapshot() => "it is too far behind to take part in one",
                () if self.next_round(state).is_some() => return Some(Ok(false)),
                () => return limit.reached(state).map(Err),
            };
            Some(Err(Error::StepAborted(why.to_owned())))
        })
    }
}

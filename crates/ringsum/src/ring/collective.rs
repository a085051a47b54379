//! Small collectives, as the caller sees them. `ringsum_protocol::collective` has the protocol.

use std::sync::Arc;

use ringsum_protocol::collective::{Answer, Contribution, Key};

use super::wait_limit::WaitLimit;
use super::{Caller, Model, Ring};
use crate::error::Error;
use crate::node::{SetUpLog, fetch_set_up_log};

impl Ring {
    /// The round for the caller's next [`Key`], or `None` if it has been given a copy of the model
    /// since its last step.
    pub fn collective_round(&self) -> Option<u64> {
        let state = self.node.state.lock();
        state.collectives.machine.caller_round(state.seen.round)
    }

    /// The same contributions for every caller with this key. It may be called again.
    pub fn gather(
        &self,
        key: Key,
        bytes: Vec<u8>,
        caller: &mut dyn Caller,
    ) -> Result<Arc<Vec<Contribution>>, Error> {
        {
            let state = &mut *self.node.state.lock();
            state.collectives.machine.contribute(key, bytes, self.node.now());
            self.node.drive_collectives(state);
        }
        let mut limit = WaitLimit::new(&self.node.config);
        self.wait(caller, Model::Unknown, |state| match state.collectives.machine.answer(key) {
            Some(Answer::Gathered(all)) => Some(Ok(all.clone())),
            Some(Answer::Forgotten) => Some(Err(Error::TooFarBehind(format!(
                "no member still holds the answer to a collective before step {}; restart this \
                 worker",
                state.seen.step
            )))),
            None if state.failure.is_some() => None,
            None => limit.reached(state).map(|_| {
                let why = state.trouble().unwrap_or_default();
                Err(Error::StepAborted(format!("a collective has no answer yet: {why}")))
            }),
        })
    }

    /// Keeps `log` for workers that join later. The runtime does not look inside it.
    pub fn publish_set_up_log(&self, log: Vec<u8>) {
        self.node.state.lock().collectives.set_up_log = Some(log);
    }

    /// What some other member has published, if any answers.
    pub fn fetch_set_up_log(&self) -> Option<SetUpLog> {
        let view = self.node.state.lock().worker.view().clone();
        let runtime = self.runtime.lock();
        runtime.as_ref()?.block_on(fetch_set_up_log(&self.node.rpc, &view))
    }
}

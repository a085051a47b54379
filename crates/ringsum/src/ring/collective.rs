//! Small collectives, as the caller sees them. `ringsum_protocol::collective` has the protocol.

use std::sync::Arc;

use ringsum_protocol::collective::{Answer, Contribution, Key, Place, Wait};

use super::wait_limit::WaitLimit;
use super::{Caller, FAREWELL, Model, Ring};
use crate::error::Error;
use crate::node::{SetUpLog, State, fetch_set_up_log};

impl Ring {
    pub fn collective_place(&self) -> Place {
        self.node.state.lock().collectives.machine.place().clone()
    }

    /// The first round that is not known to have committed.
    pub fn rounds_known(&self) -> u64 {
        let state = self.node.state.lock();
        state.catch_up.target().max(state.worker.position()).round
    }

    /// The same contributions for every caller with this key. It may be called again.
    pub fn gather(
        &self,
        key: Key,
        bytes: Vec<u8>,
        wait: Wait,
        caller: &mut dyn Caller,
    ) -> Result<Arc<Vec<Contribution>>, Error> {
        {
            let state = &mut *self.node.state.lock();
            state.collectives.machine.contribute(key, bytes, wait, self.node.now());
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

    /// Others may still be waiting for us to pass on the answer to the job's last collective.
    pub(super) fn pass_on_decisions(&self) {
        let is_busy = |state: &mut State| {
            state.failure.is_none() && state.collectives.is_passing_on_a_decision()
        };
        self.node.news.wait_while_for(&mut self.node.state.lock(), is_busy, FAREWELL);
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

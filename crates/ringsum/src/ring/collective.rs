//! Small collectives, as the caller sees them. `ringsum_protocol::collective` has the protocol.

use std::sync::Arc;

use ringsum_protocol::WaitLimit;
use ringsum_protocol::collective::{Contribution, Key, Place, Wait};

use super::{Caller, FAREWELL, Ring};
use crate::Error;
use crate::node::{SetUpLog, State, fetch_set_up_log};

impl Ring {
    pub fn collective_place(&self) -> Place {
        self.node.state.lock().worker.collectives().place().clone()
    }

    /// The first round that is not known to have committed.
    pub fn rounds_known(&self) -> u64 {
        self.node.state.lock().worker.latest().round
    }

    /// The same contributions for every caller with this key. It may be called again.
    pub fn gather(
        &self,
        key: Key,
        bytes: Vec<u8>,
        wait: Wait,
        caller: &mut dyn Caller,
    ) -> Result<Arc<Vec<Contribution>>, Error> {
        let mut limit = self.node.update(|state, now| {
            state.worker.collectives_mut().contribute(key, bytes, wait, now);
            WaitLimit::new(now)
        });
        self.wait(caller, |worker| worker.gathered(key, &mut limit, self.node.now()))
    }

    /// Others may still be waiting for us to pass on the answer to the job's last collective.
    pub(super) fn pass_on_decisions(&self) {
        let is_busy = |state: &mut State| state.worker.is_passing_on_a_decision();
        self.node.news.wait_while_for(&mut self.node.state.lock(), is_busy, FAREWELL);
    }

    /// Keeps `log` for workers that join later. The runtime does not look inside it.
    pub fn publish_set_up_log(&self, log: Vec<u8>) {
        self.node.state.lock().set_up_log = Some(log);
    }

    /// What some other members have published.
    pub fn fetch_set_up_log(&self) -> Vec<SetUpLog> {
        let view = self.node.state.lock().worker.consensus().view().clone();
        let runtime = self.runtime.lock();
        let Some(runtime) = runtime.as_ref() else { return Vec::new() };
        runtime.block_on(fetch_set_up_log(&self.node.rpc, &view, crate::orders::launch()))
    }
}

//! What only the caller of a ring in lockstep does: collectives, and waiting to be let go.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ringsum_protocol::Worker;
use ringsum_protocol::gather::{Contribution, Share};

use super::{Caller, Ring};
use crate::backend::Workspace;
use crate::{Error, watchdog};

/// A death is declared within this time, even by the last member of a large ring.
const VERDICT_WITHIN: Duration = Duration::from_secs(4);
const LOOK_EVERY: Duration = Duration::from_millis(2);

impl Ring {
    /// The members as their script counts them, with its rank 0 first.
    pub fn members_by_rank(&self) -> Vec<String> {
        let view = self.node.state.lock().worker.consensus().view().clone();
        let mut members = Vec::from_iter(view.members.iter().map(|member| &member.worker));
        members.sort_by_key(|worker| worker.seniority());
        members.into_iter().map(|worker| worker.name.clone()).collect()
    }

    /// The index of the next collective, unless the last was interrupted and is still open.
    pub fn next_collective(&self) -> Result<u64, Error> {
        let state = self.node.state.lock();
        match (state.worker.failure(), state.worker.gatherer().pending()) {
            (Some(failure), _) => Err(failure.clone()),
            (None, Some(_)) => Err(Error::Failed(
                "a collective was interrupted, so no other can follow it; close this ring"
                    .to_owned(),
            )),
            (None, None) => Ok(state.worker.gatherer().answered()),
        }
    }

    /// The same answer for every caller of this index. After an interrupt it may be called again.
    pub fn all_gather(
        &self,
        given: Contribution,
        caller: &mut dyn Caller,
    ) -> Result<Arc<Share>, Error> {
        let index = given.index;
        self.node.update(|state, now| state.worker.contribute(given, now))?;
        self.wait(caller, |worker| worker.gatherer().answer(index).cloned().map(Ok))
    }

    /// A script may be ending because another library has told it of a death before we could.
    pub(super) fn await_verdict(&self, has_failed: bool) {
        self.linger(VERDICT_WITHIN, |worker| {
            worker.failure().is_some() || !worker.consensus().awaits_verdict(self.node.now())
        });
        let is_whole = self.node.state.lock().worker.failure().is_none();
        if has_failed && is_whole && self.node.config.lockstep.is_some() {
            watchdog::set_culprit(true);
        }
    }

    /// A collective's answer may be what has made this script fail, and the others are owed it too.
    pub(super) fn pass_answers_on(&self) {
        self.linger(VERDICT_WITHIN, |worker| {
            let gatherer = worker.gatherer();
            worker.failure().is_some()
                || gatherer.pending().is_some()
                || gatherer.recipients().next().is_none()
        });
    }

    /// A neighbour that is paused or cut off may still need our last commit or answer.
    pub(super) fn await_goodbyes(&self) {
        if let Some(lockstep) = self.node.config.lockstep {
            self.linger(lockstep.patience, Worker::may_go);
        }
    }

    fn linger(&self, limit: Duration, is_done: impl Fn(&Worker<Workspace>) -> bool) {
        let began = Instant::now();
        while !is_done(&self.node.state.lock().worker) && began.elapsed() < limit {
            std::thread::sleep(LOOK_EVERY);
        }
    }
}

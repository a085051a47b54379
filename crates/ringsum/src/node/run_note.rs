//! Tells the store how this run fares, for the next one.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::channel;
use std::time::Duration;

use futures_util::future::join_all;
use ringsum_protocol::rendezvous::{Closed, RunNote};
use ringsum_protocol::{Consensus, View};
use tokio::time::{sleep, timeout};

use super::Node;
use crate::net::{DialError, Purpose};
use crate::{Error, finished};

/// A store that is down must not keep a script from ending.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_secs(5);
/// A ring's members close together, and share about this many tries between them.
const TRIES_OF_A_RING: usize = 256;
const MOST_TRIES: usize = 16;

impl Node {
    /// A member that closes ends its ring, so one note for each ring shows that the run went on.
    pub(super) fn note_commit(&self, consensus: &Consensus) {
        let (view, round) = (consensus.view(), consensus.position().round);
        let number = view.ring.number;
        if consensus.rank() == Some(0)
            && round > view.start.round
            && self.noted_ring.swap(number, Relaxed) != number
        {
            let run = view.run;
            self.spawn(|node| async move {
                loop {
                    match node.registry.amend_note(run, |note| note.reach(round)).await {
                        Ok(true) => break,
                        Ok(false) => {}
                        Err(_) => sleep(RETRY_AFTER).await,
                    }
                }
            });
        }
    }

    /// A script that lets go of a healthy ring has finished that job.
    pub fn note_letting_go(&self) {
        let (run, round) = {
            let worker = &self.state.lock().worker;
            if worker.failure().is_some() {
                return;
            }
            (worker.consensus().view().run, worker.latest().round)
        };
        finished::note_closed(&self.config, Closed { run, round });
        self.tell_the_store(
            |node| async move { finished::mark(&node.config, &node.registry).await },
        );
    }

    /// A worker that has failed or ended closes nothing. Unless it `can_finish`, its name still serves.
    pub fn note_closing(&self, has_finished: bool, can_finish: bool) {
        let (view, round, commit, is_leaving) = {
            let worker = &self.state.lock().worker;
            if worker.failure().is_some() {
                return;
            }
            let consensus = worker.consensus();
            let commit = consensus.rank().map(|_| consensus.last_commit());
            (consensus.view().clone(), worker.latest().round, commit, consensus.is_leaving())
        };
        let (run, is_the_end) = (view.run, has_finished && !is_leaving);
        // Before the first step, a script that closes and joins is trying its set-up again.
        let has_stepped = round > 0;
        if has_stepped {
            // A `Job` that has ended never returns to its run, however far the others go on.
            let round = if is_the_end && self.config.desk.is_some() { u64::MAX } else { round };
            finished::note_closed(&self.config, Closed { run, round });
        }
        self.tell_the_store(|node| async move {
            if has_finished && can_finish {
                finished::mark(&node.config, &node.registry).await;
            }
            let Some(commit) = commit else { return };
            if is_the_end {
                _ = node.registry.show_addresses(&view).await;
            }
            let amend = if has_finished { RunNote::close } else { RunNote::fail };
            let close = |note: &mut RunNote| {
                amend(note, node.me().incarnation, round);
                note.add_commit(commit);
                if is_the_end && can_finish && !node.config.rejoins {
                    note.finish(node.config.start, round);
                }
            };
            for _ in 0..(TRIES_OF_A_RING / view.members.len()).clamp(1, MOST_TRIES) {
                if !matches!(node.registry.amend_note(run, close).await, Ok(false)) {
                    break;
                }
            }
        });
    }

    /// Returns once that is done, or the store has been silent for a moment.
    fn tell_the_store<F: Future<Output = ()> + Send + 'static>(
        &self,
        tell: impl FnOnce(Arc<Self>) -> F,
    ) {
        let (done, ended) = channel::<()>();
        self.spawn(|node| {
            let telling = tell(node);
            async move {
                _ = timeout(LONGEST_WAIT, telling).await;
                drop(done);
            }
        });
        _ = ended.recv_timeout(LONGEST_WAIT);
    }

    pub(super) async fn look_for_a_missed_commit(&self) {
        if self.state.lock().worker.consensus().may_have_missed_a_commit()
            && let Ok(note) = self.registry.note().await
        {
            self.update(|state, now| state.worker.read_note(&note, now));
        }
    }

    /// For a worker that can reach no member: ends it, if they have closed and none is left.
    pub(super) async fn end_if_finished(&self, stored: &View) {
        let Ok(note) = self.registry.note().await else { return };
        let others = Vec::from_iter(note.open(stored).filter(|&member| member != self.me()));
        let has_closed = note.open(stored).count() < stored.members.len();
        let has_failed = note.failed.iter().any(|&member| stored.rank_of(member).is_some());
        if !has_closed && !has_failed {
            return;
        }
        let dials = others.into_iter().map(|member| self.rpc.identity.dial(member, Purpose::Call));
        let are_gone =
            join_all(dials).await.iter().all(|dial| matches!(dial, Err(DialError::Gone)));
        if are_gone && !self.state.lock().worker.lacks_nothing_of(stored) {
            let (job, ended) = (&self.config.job, if has_closed { "finished" } else { "failed" });
            self.fail(Error::RingDead(format!(
                "job '{job}' has {ended} without this worker, which was away or catching up; its \
                 model is not the job's last, so do not save it"
            )));
        }
    }
}

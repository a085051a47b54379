//! Tells the store how this run fares, for the next one, and remembers the runs that this process
//! has closed.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::channel;
use std::time::Duration;

use futures_util::future::join_all;
use ringsum_protocol::rendezvous::{Closed, RunNote};
use ringsum_protocol::{Consensus, View};
use tokio::time::{sleep, timeout};

use super::Node;
use crate::net::{DialError, Purpose};
use crate::{Error, turns};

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

    /// A script that lets go of a healthy ring has finished that job, unless it comes back to it.
    pub fn note_letting_go(&self) {
        let worker = &self.state.lock().worker;
        let (run, round) = (worker.consensus().view().run, worker.latest().round);
        if worker.failure().is_none() && round > 0 {
            turns::note(&self.config, run, true);
            turns::note_closed(&self.config, Closed { run, round });
        }
    }

    /// Waits a moment for the store. A worker that has failed or ended closes nothing.
    pub fn note_closing(&self, finished: bool, is_sure: bool) {
        let (view, round, commit, is_leaving) = {
            let worker = &self.state.lock().worker;
            if worker.failure().is_some() {
                return;
            }
            let consensus = worker.consensus();
            let commit = consensus.rank().map(|_| consensus.last_commit());
            (consensus.view().clone(), worker.latest().round, commit, consensus.is_leaving())
        };
        let run = view.run;
        // A launcher's rank runs one script from start to end, and what it joins next is a later
        // job. Other callers may well mean to come back.
        let is_for_good = self.config.has_launcher && is_sure && round > 0;
        // Before the first step, a script that closes and joins is trying its set-up again.
        if round > 0 {
            turns::note(&self.config, run, finished);
            let round = if is_for_good { u64::MAX } else { round };
            turns::note_closed(&self.config, Closed { run, round });
        }
        if commit.is_none() && !(is_for_good && self.me().command != 0) {
            return;
        }
        let (done, ended) = channel::<()>();
        self.spawn(|node| async move {
            let amend = if finished { RunNote::close } else { RunNote::fail };
            let close = |note: &mut RunNote| {
                if let Some(commit) = commit {
                    amend(note, node.me().incarnation, round);
                    note.add_commit(commit);
                }
                if is_for_good {
                    note.finish_command(node.me());
                }
            };
            let trying = async {
                if finished && commit.is_some() && !is_leaving {
                    _ = node.registry.show_addresses(&view).await;
                }
                for _ in 0..(TRIES_OF_A_RING / view.members.len()).clamp(1, MOST_TRIES) {
                    if !matches!(node.registry.amend_note(run, close).await, Ok(false)) {
                        break;
                    }
                }
            };
            _ = timeout(LONGEST_WAIT, trying).await;
            drop(done);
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

//! Tells the store how this run fares, for the next one, and remembers the runs that this process
//! has closed.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use ringsum_protocol::rendezvous::{Closed, RunNote};
use ringsum_protocol::{Consensus, View};
use tokio::time::{sleep, timeout};

use super::Node;
use crate::Error;
use crate::config::Config;
use crate::net::{DialError, Purpose};

/// A store that is down must not keep a script from saving, or from ending.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_secs(5);
const KEEP_UP_EVERY: Duration = Duration::from_secs(2);
/// A ring's members close together, and share about this many tries between them.
const TRIES_OF_A_RING: usize = 256;
const MOST_TRIES: usize = 16;

/// By job and name, since threads may be workers too.
static CLOSED: Mutex<Vec<(String, String, Closed)>> = Mutex::new(Vec::new());

/// The last run of its job that a worker of this name has closed, in this process.
pub fn last_closed(config: &Config) -> Option<Closed> {
    let closed = CLOSED.lock();
    let ours = closed.iter().rfind(|(job, name, _)| *job == config.job && *name == config.name);
    ours.map(|(.., closed)| *closed)
}

/// Whether this process has closed that run, and will never be admitted to it again.
pub fn is_closed_for_good(run: u64) -> bool {
    CLOSED.lock().iter().any(|(.., closed)| *closed == Closed { run, round: u64::MAX })
}

/// What this worker has already set out to note.
#[derive(Default)]
pub struct Noted {
    ring: AtomicU32,
    /// As in [`RunNote`].
    checkpoint: Mutex<Option<u64>>,
    /// The store had its word of the checkpoint from us.
    has_told: AtomicBool,
}

impl Node {
    /// A member that closes ends its ring, so one note for each ring shows that the run went on.
    pub(super) fn note_commit(&self, consensus: &Consensus) {
        let (view, round) = (consensus.view(), consensus.position().round);
        let number = view.ring.number;
        if consensus.rank() == Some(0)
            && round > view.start.round
            && self.noted.ring.swap(number, Relaxed) != number
        {
            // The store may have lost the last note.
            let checkpoint = *self.noted.checkpoint.lock();
            self.keep_noting(view.run, move |note| {
                note.reach(round);
                checkpoint.into_iter().for_each(|first| note.add_checkpoint(first));
            });
        }
    }

    /// Learns of the run's checkpoint from the note, or tells of it again if the store has lost that.
    pub(super) async fn keep_up_the_note(&self) {
        let Ok(note) = self.registry.note().await else { return };
        let (run, round) = {
            let worker = &self.state.lock().worker;
            (worker.consensus().view().run, worker.consensus().position().round)
        };
        let told = note.checkpoint.filter(|_| note.run == run);
        if let Some(first) = told {
            // One of the round under way may yet be withdrawn.
            if first == 0 || first < round {
                self.noted.checkpoint.lock().get_or_insert(first);
            }
            return;
        }
        // The note of a run that has replaced ours is not for us to write.
        if self.noted.checkpoint.lock().is_some()
            && self.registry.peek_view().await.is_ok_and(|it| it.is_some_and(|it| it.run == run))
        {
            let amend = |note: &mut RunNote| {
                note.reach(round);
                self.noted.checkpoint.lock().iter().for_each(|&first| note.add_checkpoint(first));
            };
            _ = self.registry.amend_note(run, amend).await;
        }
    }

    /// The first time, it waits a moment for the store, so that the note comes before the file.
    pub fn note_checkpoint(&self, is_on_disk: bool) {
        let (run, round) = self.callers_place();
        let round = if is_on_disk { 0 } else { round };
        let mut noted = self.noted.checkpoint.lock();
        if noted.is_none_or(|first| round < first) {
            *noted = Some(round);
            drop(noted);
            let done = self.keep_noting(run, move |note| note.add_checkpoint(round));
            _ = done.recv_timeout(LONGEST_WAIT);
        }
    }

    /// Takes the note back, if the first checkpoint was taken in this round. Says whether it was.
    pub fn withdraw_checkpoint(&self) -> bool {
        let (run, round) = self.callers_place();
        let is_this = move |first: &mut u64| round > 0 && *first == round;
        let is_first = self.noted.checkpoint.lock().take_if(is_this).is_some();
        if is_first {
            let done = self.keep_noting(run, move |note| _ = note.checkpoint.take_if(is_this));
            _ = done.recv_timeout(LONGEST_WAIT);
        }
        is_first
    }

    fn callers_place(&self) -> (u64, u64) {
        let worker = &self.state.lock().worker;
        (worker.consensus().view().run, worker.seen().round)
    }

    /// Returns a channel that ends once it is done.
    fn keep_noting(
        &self,
        run: u64,
        amend: impl Fn(&mut RunNote) + Send + Sync + 'static,
    ) -> Receiver<()> {
        let (done, ended) = channel();
        self.spawn(|node| async move {
            let tells = AtomicBool::new(false);
            let amend = |note: &mut RunNote| {
                let was_unknown = note.checkpoint.is_none();
                amend(note);
                tells.store(was_unknown && note.checkpoint.is_some(), Relaxed);
            };
            loop {
                match node.registry.amend_note(run, &amend).await {
                    Ok(true) => break,
                    Ok(false) => {}
                    Err(_) => sleep(RETRY_AFTER).await,
                }
            }
            drop(done);
            // The store may forget before its watchers have read this, and we alone may know.
            if tells.load(Relaxed) && !node.noted.has_told.swap(true, Relaxed) {
                loop {
                    sleep(KEEP_UP_EVERY).await;
                    if !node.state.lock().worker.consensus().watches_store() {
                        node.keep_up_the_note().await;
                    }
                }
            }
        });
        ended
    }

    /// Waits a moment for the store. A worker that has failed or ended closes nothing.
    pub fn note_closing(&self, finished: bool) {
        let (view, round, commit) = {
            let worker = &self.state.lock().worker;
            if worker.failure().is_some() {
                return;
            }
            let consensus = worker.consensus();
            let commit = consensus.rank().map(|_| consensus.last_commit());
            (consensus.view().clone(), worker.latest().round, commit)
        };
        let (run, Config { job, name, rank, .. }) = (view.run, &self.config);
        // Before the first step, a script that closes and joins is trying its set-up again.
        if round > 0 {
            // A launcher's rank runs one script from start to end, and what it joins next is a
            // later job. Other callers may well mean to come back.
            let round = if rank.is_some() && finished { u64::MAX } else { round };
            CLOSED.lock().push((job.clone(), name.clone(), Closed { run, round }));
        }
        let Some(commit) = commit else { return };
        if finished {
            crate::last_close::remember(&self.config, run, round);
        }
        let (done, ended) = channel::<()>();
        self.spawn(|node| async move {
            let amend = if finished { RunNote::close } else { RunNote::fail };
            let close = |note: &mut RunNote| {
                amend(note, node.me().incarnation, round);
                note.add_commit(commit);
            };
            let trying = async {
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

//! The threads that encode and decode, and that settle the residual when the ring changes.
//!
//! A network thread does light jobs too. A small model has no compute thread at all.

use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;
use ringsum_codec::Layout;

use super::{Alarm, Node, State};
use crate::Error;
use crate::backend::Shares;
use crate::config::Config;
use crate::timeline::Activity;

/// Up to this many values take less time to encode than a thread takes to wake.
const INLINE_VALUES: usize = 1 << 16;
/// A network thread that takes this long over a chunk keeps no link waiting.
const LIGHT_CHUNK_VALUES: usize = 1 << 17;
/// It does no more jobs than this before it goes back to its links.
const LIGHT_JOBS: usize = 4;
/// Nor does it spend more than this share of its time on jobs, but for a short burst. If it fell
/// behind, the backlog would lie unseen in its sockets, and no other thread would be woken.
const LIGHT_SHARE: f32 = 0.25;
const LIGHT_BURST: Duration = Duration::from_millis(10);
/// Each thread that is awake should have this many values waiting, before another is woken.
const BACKLOG_VALUES: usize = 1 << 19;
/// A model smaller than this for each thread would never keep them busy.
const VALUES_PER_THREAD: usize = 1 << 22;
/// More than this slow a step that overlaps its backward pass: journal/threads-lanes-and-empty-chunks.md.
const MOST_THREADS: usize = 8;
/// Up to so much of a result, one network thread sends and receives it in a short time.
const RESULT_BYTES_PER_NETWORK_THREAD: usize = 32 << 20;
const MOST_NETWORK_THREADS: usize = 8;
/// A job is short if it takes less than handing it to another thread would. After a streak of
/// those we expect more, and whichever thread has them does a batch of them by itself.
const SHORT_JOB: Duration = Duration::from_micros(15);
const SHORT_STREAK: usize = 4;
const SHORT_JOBS: usize = 256;

pub fn thread_count(config: &Config, layout: &Layout) -> usize {
    threads_of(1, cores(), config, layout)
}

pub fn network_threads(layout: &Layout) -> usize {
    let wanted = layout.result_len(0..layout.block_count()) / RESULT_BYTES_PER_NETWORK_THREAD;
    wanted.clamp(1, cores().clamp(2, MOST_NETWORK_THREADS))
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get)
}

fn threads_of(processes: usize, cores: usize, config: &Config, layout: &Layout) -> usize {
    match (config.threads, layout.buffer_len()) {
        (Some(threads), _) => threads.max(1) * processes,
        (None, ..=INLINE_VALUES) => 0,
        // Half the cores are left to the trainer.
        (None, values) => {
            values.div_ceil(VALUES_PER_THREAD).min(cores / 2).clamp(1, MOST_THREADS * processes)
        }
    }
}

impl Node {
    /// Wakes a compute thread if there is work and none is awake, or if those that are fall behind.
    pub(super) fn hand_out_work(&self, state: &mut MutexGuard<'_, State>) {
        if self.compute_threads == 0 {
            while self.compute_once(state) {}
        } else {
            self.wake_if_behind(state);
        }
    }

    fn wake_if_behind(&self, state: &mut State) {
        let jobs = state.worker.jobs_due();
        let behind = jobs > 0 && jobs * self.job_values(state) >= state.computing * BACKLOG_VALUES;
        if behind && self.work.notify_one() {
            state.computing += 1;
        }
    }

    /// As [`Node::update`], for a network thread. While the wire sets the pace, chunks come one
    /// at a time, and to do a small one's work at once costs less than to wake a thread for it.
    pub(super) fn pitch_in(&self, event: impl FnOnce(&mut State, Duration)) {
        let (state, now) = (&mut self.state.lock(), self.now());
        event(state, now);
        state.worker.advance(now);
        self.carry_out(state);
        let began = Instant::now();
        let is_light = state.computing == 0 && self.job_values(state) <= LIGHT_CHUNK_VALUES;
        if is_light && began + LIGHT_BURST >= state.pitch_in_from {
            _ = (0..LIGHT_JOBS)
                .all(|_| self.job_values(state) <= LIGHT_CHUNK_VALUES && self.do_job(state));
            state.pitch_in_from =
                state.pitch_in_from.max(began) + began.elapsed().div_f32(LIGHT_SHARE);
        }
        self.hand_out_work(state);
    }

    /// How many values we expect the next job to work on.
    fn job_values(&self, state: &State) -> usize {
        if state.short_jobs >= SHORT_STREAK {
            return 0;
        }
        self.layout.buffer_len() / state.worker.routing().map_or(1, |routing| routing.chunks.len())
    }

    /// A thread of ours waits for each job that another process is doing, so there are more of them.
    /// The processes have `reach` times our cores between them.
    pub fn share_out(&self, shares: Arc<Shares>, reach: f64) {
        let cores = (cores() as f64 * reach) as usize;
        let threads = threads_of(shares.processes(), cores, &self.config, &self.layout);
        self.workspace.write().share_out(shares);
        self.start_computing(threads.saturating_sub(self.compute_threads));
    }

    pub(super) fn start_computing(&self, threads: usize) {
        for _ in 0..threads {
            let node = self.this.upgrade().expect("we are being called through it");
            let work = move || {
                let _alarm = Alarm(&node);
                let mut state = node.state.lock();
                state.computing += 1;
                while state.worker.failure().is_none() {
                    if !node.compute_once(&mut state) {
                        state.computing -= 1;
                        node.work.wait(&mut state);
                    }
                }
            };
            let started = std::thread::Builder::new().name("ringsum-compute".into()).spawn(work);
            if let Err(error) = started {
                self.fail(Error::Failed(format!("cannot start a thread: {error}")));
            }
        }
    }

    /// Does one piece of work, with the lock let go meanwhile. Returns whether there was any.
    fn compute_once(&self, state: &mut MutexGuard<'_, State>) -> bool {
        let Some(settle) = state.worker.next_settlement() else { return self.do_job(state) };
        let settled = MutexGuard::unlocked(state, || settle.perform(&self.workspace));
        state.worker.settled(settled);
        state.worker.advance(self.now());
        self.carry_out(state);
        true
    }

    /// One, or a batch of short ones. Returns whether there was any.
    fn do_job(&self, state: &mut MutexGuard<'_, State>) -> bool {
        if !self.perform_job(state) {
            return false;
        }
        _ = (1..SHORT_JOBS).all(|_| state.short_jobs >= SHORT_STREAK && self.perform_job(state));
        state.worker.advance(self.now());
        self.carry_out(state);
        true
    }

    fn perform_job(&self, state: &mut MutexGuard<'_, State>) -> bool {
        let Some(job) = state.worker.next_job() else { return false };
        if state.computing > 0 {
            self.wake_if_behind(state);
        }
        let (workspace, chunk) = (self.workspace.read(), job.chunk);
        let activity =
            if job.encodes() { Activity::Encode { chunk } } else { Activity::Decode { chunk } };
        let (done, took) = MutexGuard::unlocked(state, move || {
            let (began, name) = (Instant::now(), &self.config.name);
            let done = self.timeline.span(activity, || job.perform(&workspace, &self.pool, name));
            (done, began.elapsed())
        });
        state.short_jobs = if took < SHORT_JOB { state.short_jobs + 1 } else { 0 };
        let (State { worker, links, recent_steps, .. }, now) = (&mut **state, self.now());
        worker.complete(done, |consensus| self.traffic(consensus, links, recent_steps), now);
        if worker.has_non_finite() {
            self.has_non_finite.store(true, Ordering::Relaxed);
        }
        true
    }
}

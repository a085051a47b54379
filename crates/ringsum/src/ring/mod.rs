//! The worker as its caller sees it. Everything here runs on the caller's thread, and may block.

mod checkpoint;
mod join;
mod lockstep;
mod outputs;
mod owed;
mod saves;
mod snapshot;
mod step;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use ringsum_codec::Layout;
use ringsum_plan::Schedule;
use ringsum_protocol::{Call, Goal, Outcome, Performed, Purpose, Task, Turn, Worker, WriteOff};
use tokio::runtime::Runtime;
use xxhash_rust::xxh3::Xxh3;

pub use self::snapshot::{Description, NoState, SharedState, Sink};
pub use self::step::Step;
use crate::backend::{StepResult, Sums, Workspace};
use crate::descriptors::note_shortage;
use crate::floats::Floats;
use crate::node::{Node, State};
use crate::record::Recorder;
use crate::residual::Residual;
use crate::timeline::Timeline;
use crate::{CallerError, Error};

/// How long a worker that closes waits for its last messages to be read.
const FAREWELL: Duration = Duration::from_secs(1);

/// What a blocking call may need of its caller.
pub trait Caller {
    /// An error ends the call.
    fn check_interrupt(&mut self) -> Result<(), CallerError>;
    fn state(&mut self) -> &mut dyn SharedState;
}

/// The interrupt that [`Ring::cancel`] ends a call with.
#[derive(Debug, thiserror::Error)]
#[error("the call was cancelled")]
pub struct Cancelled;

/// One worker. Its blocking calls must be made one at a time.
pub struct Ring {
    node: Arc<Node>,
    /// Of the step that the caller was last given, for [`Ring::decode_again`].
    last_result: Mutex<Option<Arc<StepResult>>>,
    /// Begun by [`Ring::hand_in`]. To the worker, its caller is merely slow to take a turn.
    finishing: Mutex<Option<Call>>,
    appendix: Mutex<owed::Appendix>,
    runtime: Mutex<Option<Runtime>>,
    is_cancelled: AtomicBool,
    /// Whether an end would finish the job: the caller has been given a round, and no call of its
    /// to leave was cut short. A ring that `join` drops, or that never reaches the script, has none.
    can_finish: AtomicBool,
    saves: Mutex<saves::Saves>,
}

impl Ring {
    pub fn layout(&self) -> &Layout {
        &self.node.layout
    }

    /// Where each step's sums are, laid out as [`Ring::layout`] says, until the next step begins.
    pub fn sums(&self) -> &Arc<Floats> {
        &self.node.outputs.sums
    }

    /// The number of the next step that the caller will be given.
    pub fn next_step(&self) -> u64 {
        self.node.state.lock().worker.seen().step
    }

    /// How many steps the caller's model has made. Unless someone has said, that is `next_step`.
    pub fn model_step(&self) -> u64 {
        let worker = &self.node.state.lock().worker;
        worker.numbering().of(worker.seen().step)
    }

    /// See [`Worker::number`].
    pub fn number(&self, model_step: u64, purpose: Purpose) {
        self.node.state.lock().worker.number(model_step, purpose);
    }

    /// See [`Worker::note_times`].
    pub fn note_times(&self, told: ringsum_protocol::Told) {
        self.node.timeline.note_times(told);
        self.node.state.lock().worker.note_times(told);
    }

    pub fn recorder(&self) -> Option<Arc<Recorder>> {
        self.node.recorder.clone()
    }

    /// The rounds that the caller's model has seen: its steps, and the refusals among them.
    pub fn rounds_seen(&self) -> u64 {
        self.node.state.lock().worker.seen().round
    }

    /// Whether the caller's model has come from a worker that was training, if only in step 0.
    pub fn has_copy(&self) -> bool {
        self.node.state.lock().worker.transfer().has_copy()
    }

    /// Whether the next step goes on without the caller, which has been given all before it.
    pub fn is_sitting_out(&self) -> bool {
        self.node.state.lock().worker.is_sitting_out(self.node.now())
    }

    /// The steps that the caller has missed, as far as we know, and any that it is missing now.
    pub fn behind(&self) -> u64 {
        self.node.state.lock().worker.behind(self.node.now())
    }

    /// Whether we are a member of a ring that no fault has stopped.
    pub fn is_in_a_live_ring(&self) -> bool {
        let state = self.node.state.lock();
        let consensus = state.worker.consensus();
        consensus.rank().is_some() && !consensus.is_stopped()
    }

    /// Whether the others have gone on without our caller, or have long been waiting for it.
    pub fn is_missed(&self) -> bool {
        let state = self.node.state.lock();
        let consensus = state.worker.consensus();
        let is_late = |rank| consensus.awaited().contains(&consensus.view().name(rank));
        consensus.rank().is_none_or(is_late) || state.worker.behind(self.node.now()) > 0
    }

    pub fn members(&self) -> Vec<String> {
        let view = self.node.state.lock().worker.consensus().view().clone();
        view.members.iter().map(|member| member.worker.name.clone()).collect()
    }

    /// That of the latest ring.
    pub fn quorum(&self) -> ringsum_protocol::Quorum {
        self.node.state.lock().worker.consensus().view().quorum
    }

    /// While the ring may not go on: those within reach whose last step is the caller's last.
    pub fn survivors(&self) -> Option<Vec<String>> {
        let worker = &self.node.state.lock().worker;
        let has_seen_all = worker.is_caught_up() && worker.seen().round == worker.latest().round;
        let survivors = worker.consensus().survivors().filter(|_| has_seen_all)?;
        Some(survivors.into_iter().map(str::to_owned).collect())
    }

    /// The schedule in use. `None` while we are not a member.
    pub fn schedule(&self) -> Option<Schedule> {
        self.node.state.lock().worker.routing().map(|routing| routing.schedule)
    }

    /// All that our links have handed to their sockets.
    pub fn bytes_sent(&self) -> u64 {
        self.node.bytes_sent.load(Relaxed)
    }

    /// Of chunks and probes of a link's speed. Unlike pings, they do not grow with waiting.
    pub fn payload_received(&self) -> u64 {
        self.node.bytes_received.load(Relaxed)
    }

    pub fn timeline(&self) -> &Timeline {
        &self.node.timeline
    }

    pub fn write_offs(&self) -> Vec<WriteOff> {
        self.node.state.lock().worker.write_offs().cloned().collect()
    }

    /// See [`Worker::is_copy_due`].
    pub fn is_copy_due(&self) -> bool {
        self.node.state.lock().worker.is_copy_due()
    }

    /// See [`Worker::is_inheriting`].
    pub fn is_inheriting(&self) -> bool {
        self.node.state.lock().worker.is_inheriting()
    }

    /// Steps out, waits until members have inherited the residual, and then closes. Returns false if
    /// it had to write some of that off, or has left too few members to step. It closes after an
    /// error or an interrupt too.
    pub fn leave(
        &self,
        timeout: Duration,
        stay: Duration,
        caller: &mut dyn Caller,
    ) -> Result<bool, Error> {
        let [stays_until, until] = [stay, timeout].map(|it| self.node.now().saturating_add(it));
        let is_open = self.runtime.lock().is_some();
        if let Some(why) = is_open.then(|| self.node.workspace.read().prepare_to_leave()).flatten()
        {
            self.node.update(|state, _| state.worker.disinherit(&format!("part of it {why}")));
        }
        let left = self.call(Goal::Leave { until, stays_until }, caller);
        let verdict = self.node.state.lock().worker.verdict_on_leaving();
        if matches!(left, Err(Error::Caller(_))) {
            self.can_finish.store(false, Relaxed);
        }
        self.close();
        match left {
            Err(interrupt @ Error::Caller(_)) => Err(interrupt),
            _ => verdict,
        }
    }

    /// Interrupts the call under way, or else the next. Any thread may call this.
    pub fn cancel(&self) {
        self.is_cancelled.store(true, Relaxed);
        self.node.state.lock().wakes += 1;
        self.node.news.notify_all();
    }

    fn check_cancelled(&self) -> Result<(), Error> {
        match self.is_cancelled.swap(false, Relaxed) {
            true => Err(Error::Caller(Arc::new(Cancelled))),
            false => Ok(()),
        }
    }

    /// Ends this worker, and gives up its residual. A worker that has failed keeps it for the next.
    pub fn close(&self) {
        self.close_as(true);
    }

    /// A script that closes on its way to a crash has not `finished`.
    pub fn close_as(&self, finished: bool) {
        self.await_verdict(!finished);
        self.node.recorder.iter().for_each(|it| it.end(finished));
        self.node.note_closing(finished, self.can_finish.load(Relaxed));
        let healthy = self.node.update(|state, now| {
            state.worker.close(now);
            state.worker.failure().is_none()
        });
        self.await_goodbyes();
        self.end(|residual| {
            if healthy {
                residual.remove_files();
            }
        });
    }

    /// Ends this worker as a crash would: the residual waits for the next worker of this name.
    pub fn detach(&self) {
        self.pass_answers_on();
        self.await_verdict(true);
        self.node.recorder.iter().for_each(|it| it.end(false));
        self.end(|_| {});
    }

    /// `last` is called while the residual's files are still ours alone.
    fn end(&self, last: impl FnOnce(&Residual)) {
        let Some(runtime) = self.runtime.lock().take() else { return };
        self.node.outputs.close();
        // Others may still be waiting for us to pass on the last commit.
        let mut state = self.node.state.lock();
        state.worker.end(Error::Closed);
        self.node.stop(&mut state);
        state.links.close();
        self.node.news.wait_while_for(&mut state, |state| !state.links.is_empty(), FAREWELL);
        state.links.sever();
        drop(state);
        runtime.shutdown_timeout(FAREWELL);
        // Waits for any job that is still writing to them.
        let residual = &self.node.workspace.write().residual;
        last(residual);
        residual.unlock_files();
    }

    /// Makes a call, and does the tasks that it brings.
    fn call(
        &self,
        goal: Goal,
        caller: &mut dyn Caller,
    ) -> Result<Option<Outcome<Workspace>>, Error> {
        let (node, mut state) = (&self.node, self.node.state.lock());
        let mut polled = Instant::now();
        let is_finish = matches!(goal, Goal::Finish);
        let begun = self.finishing.lock().take_if(|_| is_finish);
        let mut call = begun.unwrap_or_else(|| self.start_call(goal, &mut state));
        let result = loop {
            if let Err(cancelled) = self.check_cancelled() {
                break Err(cancelled);
            }
            let wakes = state.wakes;
            let mut turn = call.turn(&mut state.worker, node.now());
            while let Turn::Do(task) = turn {
                node.follow_up(&mut state);
                let performed = MutexGuard::unlocked(&mut state, || self.perform(task, caller));
                turn = call.performed(&mut state.worker, performed, node.now());
            }
            if let Turn::Return(result) = turn {
                break result;
            }
            node.follow_up(&mut state);
            if let Err(interrupt) = self.pause(&mut state, wakes, &mut polled, caller) {
                break Err(interrupt);
            }
        };
        let was_at_rest = call.is_at_rest();
        let is_interrupted = is_finish && matches!(result, Err(Error::Caller(_)));
        if is_interrupted {
            digest_gradient(&mut state);
        }
        call.end(&mut state.worker, result.as_ref().err(), node.now());
        node.follow_up(&mut state);
        drop(state);
        if is_interrupted {
            // Waits for any job that is still reading the gradient.
            drop(node.workspace.write());
        }
        if was_at_rest {
            self.appendix.lock().owed = None;
            caller.state().release();
        }
        result.map_err(explain)
    }

    fn perform(&self, task: Task<Workspace>, caller: &mut dyn Caller) -> Performed<Workspace> {
        let node = &self.node;
        match task {
            Task::Transfer { task, seen, codec, owed, drops_model } => {
                let model = if drops_model { &mut NoState } else { caller.state() };
                self.transfer(task, seen, (codec, owed), model).map_or_else(
                    |error| Performed::Raised {
                        is_interrupt: caller.state().is_interrupt(&error),
                        error,
                    },
                    Performed::Transfer,
                )
            }
            // An owed round has no sums.
            Task::Decode(Sums { result: None, .. }) => Performed::Decoded,
            Task::Decode(Sums { result: Some(result), .. }) => {
                // SAFETY: only an attempt with the caller's gradient decodes to the outputs, and there
                // can be none until the caller has been given this round.
                unsafe { result.decode(&node.config, &node.outputs, node.threads()) };
                Performed::Decoded
            }
            Task::Replay(replay) => replay.perform(&node.workspace),
        }
    }

    /// Waits until `check` gives a result.
    fn wait<T>(
        &self,
        caller: &mut dyn Caller,
        mut check: impl FnMut(&Worker<Workspace>) -> Option<Result<T, Error>>,
    ) -> Result<T, Error> {
        let (mut state, mut polled) = (self.node.state.lock(), Instant::now());
        loop {
            if let Some(result) =
                check(&state.worker).or_else(|| state.worker.failure().cloned().map(Err))
            {
                return result.map_err(explain);
            }
            self.check_cancelled()?;
            let wakes = state.wakes;
            self.pause(&mut state, wakes, &mut polled, caller)?;
        }
    }

    /// Sleeps, unless the caller has been woken since `wakes`, and now and then looks for an interrupt.
    fn pause(
        &self,
        state: &mut MutexGuard<'_, State>,
        wakes: u64,
        polled: &mut Instant,
        caller: &mut dyn Caller,
    ) -> Result<(), Error> {
        if state.wakes == wakes {
            self.node.news.wait_until(state, *polled + Call::POLL_EVERY);
        }
        if polled.elapsed() >= Call::POLL_EVERY {
            MutexGuard::unlocked(state, || caller.check_interrupt()).map_err(Error::Caller)?;
            *polled = Instant::now();
        }
        Ok(())
    }
}

/// Adds what only the process knows to the error of a call that has waited in vain.
fn explain(error: Error) -> Error {
    match error {
        Error::StepAborted(why) => Error::StepAborted(note_shortage(why)),
        Error::OutcomeUnknown(why) => Error::OutcomeUnknown(note_shortage(why)),
        other => other,
    }
}

/// Lets an interrupted call that is made again go on where it was. It takes a pass over the values.
fn digest_gradient(state: &mut MutexGuard<'_, State>) {
    let Some(tensors) = state.worker.to_digest() else { return };
    let digest = MutexGuard::unlocked(state, move || {
        let mut hasher = Xxh3::new();
        for (index, tensor) in tensors.iter().enumerate() {
            let Some(source) = tensor.as_ref().map(|tensor| tensor.source()) else { continue };
            let label = [index as u32, source.dtype as u32, source.factor.to_bits()];
            hasher.update(label.map(u32::to_le_bytes).as_flattened());
            hasher.update(source.bytes);
        }
        hasher.digest()
    });
    state.worker.digested(digest);
}

impl Drop for Ring {
    /// A script whose `main` has returned has not died, and must not take the others with it.
    fn drop(&mut self) {
        let is_open = self.runtime.lock().is_some();
        match self.node.config.lockstep.is_some() && is_open {
            true => self.close(),
            false => {
                if is_open && self.can_finish.load(Relaxed) {
                    self.node.note_letting_go();
                }
                self.detach();
            }
        }
    }
}

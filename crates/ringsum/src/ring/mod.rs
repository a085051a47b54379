//! The worker as its caller sees it. Everything here runs on the caller's thread, and may block.

mod checkpoint;
mod collective;
mod join;
mod leave;
mod outputs;
mod snapshot;
mod step;
mod wait_limit;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use ringsum_codec::Layout;
use ringsum_plan::Schedule;
use ringsum_protocol::{Reason, WriteOff};
use tokio::runtime::Runtime;

pub use self::checkpoint::Checkpoint;
pub use self::snapshot::{Description, NoState, SharedState, Sink};
pub use self::step::Step;
use crate::engine::StepResult;
use crate::error::{CallerError, Error};
use crate::floats::Floats;
use crate::node::{Node, State};
use crate::residual::Residual;
use crate::timeline::Timeline;

/// How often a caller that waits is asked whether it has been interrupted.
const POLL_EVERY: Duration = Duration::from_millis(100);
/// How long a worker that closes waits for its last messages to be read.
const FAREWELL: Duration = Duration::from_secs(1);

/// What a blocking call may need of its caller.
pub trait Caller {
    /// An error ends the call.
    fn check_interrupt(&mut self) -> Result<(), CallerError>;
    fn state(&mut self) -> &mut dyn SharedState;
}

/// Whether a call is one during which the caller's model may be copied or replaced.
#[derive(Clone, Copy, PartialEq)]
enum Model {
    /// The caller has applied every step that it was given, and nothing more.
    AtRest,
    Unknown,
}

/// One worker. Its blocking calls must be made one at a time.
pub struct Ring {
    node: Arc<Node>,
    /// Of the step that the caller was last given, for [`Ring::decode_again`].
    last_result: Mutex<Option<Arc<StepResult>>>,
    runtime: Mutex<Option<Runtime>>,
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
        self.node.state.lock().seen.step
    }

    /// The rounds that the caller's model has seen: its steps, and the refusals among them.
    pub fn rounds_seen(&self) -> u64 {
        self.node.state.lock().seen.round
    }

    /// Whether the next step goes on without the caller, which has been given all before it.
    pub fn is_sitting_out(&self) -> bool {
        self.node.state.lock().is_sitting_out(self.node.now())
    }

    /// The steps that the caller has missed, as far as we know, and any that it is missing now.
    pub fn behind(&self) -> u64 {
        let state = self.node.state.lock();
        state.catch_up.target().max(state.worker.position()).step.saturating_sub(state.seen.step)
            + u64::from(state.worker.is_sitting_out(self.node.now()))
    }

    pub fn members(&self) -> Vec<String> {
        let view = self.node.state.lock().worker.view().clone();
        view.members.iter().map(|member| member.worker.name.clone()).collect()
    }

    /// The schedule in use. `None` while we are not a member.
    pub fn schedule(&self) -> Option<Schedule> {
        self.node.state.lock().routing.as_ref().map(|routing| routing.schedule)
    }

    /// All that our links have handed to their sockets.
    pub fn bytes_sent(&self) -> u64 {
        self.node.bytes_sent.load(Relaxed)
    }

    pub fn timeline(&self) -> &Timeline {
        &self.node.timeline
    }

    pub fn write_offs(&self) -> Vec<WriteOff> {
        self.node.state.lock().write_offs.iter().cloned().collect()
    }

    /// Ends this worker, and gives up its residual. A worker that has failed keeps it for the next.
    pub fn close(&self) {
        self.pass_on_decisions();
        let healthy = self.node.update(|state, now| {
            state.worker.excuse(Reason::Closed, now);
            state.failure.is_none()
        });
        self.end(|residual| {
            if healthy {
                residual.remove_files();
            }
        });
    }

    /// Ends this worker as a crash would: the residual waits for the next worker of this name.
    pub fn detach(&self) {
        self.end(|_| {});
    }

    /// `last` is called while the residual's files are still ours alone.
    fn end(&self, last: impl FnOnce(&Residual)) {
        let Some(runtime) = self.runtime.lock().take() else { return };
        self.node.outputs.close();
        // Others may still be waiting for us to pass on the last commit.
        let mut state = self.node.state.lock();
        self.node.end(&mut state, Error::Closed);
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

    /// Waits until `check` gives a result.
    fn wait<T>(
        &self,
        caller: &mut dyn Caller,
        model: Model,
        check: impl FnMut(&mut MutexGuard<'_, State>) -> Option<Result<T, Error>>,
    ) -> Result<T, Error> {
        let mut state = self.node.state.lock();
        let result = self.keep_waiting(&mut state, caller, model, check);
        // Any other call may come from a signal handler or a thread, in the middle of one of these.
        if model == Model::AtRest {
            state.transfer.machine.call_ended(self.node.now());
            drop(state);
            caller.state().release();
        }
        result
    }

    fn keep_waiting<T>(
        &self,
        state: &mut MutexGuard<'_, State>,
        caller: &mut dyn Caller,
        model: Model,
        mut check: impl FnMut(&mut MutexGuard<'_, State>) -> Option<Result<T, Error>>,
    ) -> Result<T, Error> {
        let (began, mut polled) = (Instant::now(), Instant::now());
        loop {
            let at_rest = model == Model::AtRest && state.failure.is_none();
            if at_rest {
                state.catch_up.caller_is_here(self.node.now());
            }
            let is_busy = at_rest && self.transfer_state(state, caller)?;
            if at_rest && self.must_go_on_loading(state, began) {
                // Any result would have the caller use, or come back to, half a model.
            } else if !is_busy && let Some(result) = check(state) {
                return result;
            }
            if let Some(failure) = &state.failure {
                return Err(failure.clone());
            }
            if !is_busy {
                self.node.news.wait_until(state, polled + POLL_EVERY);
            }
            if polled.elapsed() >= POLL_EVERY {
                MutexGuard::unlocked(state, || caller.check_interrupt()).map_err(Error::Caller)?;
                polled = Instant::now();
            }
        }
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        self.detach();
    }
}

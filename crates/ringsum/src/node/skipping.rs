//! The rounds that went on without our caller, kept until it comes for them.
//!
//! While we abstain, the caller may be reading the last step's sums, or writing its gradients. So
//! the attempt decodes to nowhere, and its result waits here, still compressed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;
use ringsum_codec::Layout;
use ringsum_protocol::Role;
use tokio::sync::Notify;
use tokio::time::timeout;

use super::{Node, Outcome, State};
use crate::engine::{StepResult, Submission, Workspace};
use crate::log::Level;

/// The backlog may grow to this many times a float32 gradient, which is about 30 steps at 2 bits.
/// When it is full, we finish the round that we are sitting out, and abstain no more.
const GRADIENTS_KEPT: usize = 2;
const LEAST_ROOM_BYTES: usize = 256 << 20;
/// What a round takes besides its result, for each member's name and each tensor's measures.
const BYTES_PER_ITEM: usize = 48;
const WARN_EVERY: Duration = Duration::from_secs(60);

pub struct Backlog {
    /// Oldest first, each with its size.
    rounds: VecDeque<(Outcome, usize)>,
    bytes: usize,
    room_bytes: usize,
    /// What we hand in when we abstain.
    pub nothing: Submission,
    /// The protocol's deadline that the timer has been set for.
    deadline: Option<Duration>,
    set_timer: Arc<Notify>,
    warned: Option<Instant>,
}

impl Backlog {
    pub fn new(layout: &Layout) -> Self {
        let mut nothing = Submission::new(0, layout.tensors().len());
        nothing.finished = Some(Instant::now());
        let gradient_bytes = layout.buffer_len() * size_of::<f32>();
        Self {
            rounds: VecDeque::new(),
            bytes: 0,
            room_bytes: LEAST_ROOM_BYTES.max(GRADIENTS_KEPT * gradient_bytes),
            nothing,
            deadline: None,
            set_timer: Arc::default(),
            warned: None,
        }
    }

    /// The first step that has changed our residual and codec behind the caller's back.
    fn first_step(&self) -> Option<&StepResult> {
        self.rounds.iter().find_map(|(outcome, _)| outcome.result.as_ref())
    }

    pub(super) fn push(&mut self, outcome: Outcome) {
        let items = outcome.round.members.len() + outcome.measures.len();
        let result_bytes = outcome.result.as_ref().map_or(0, StepResult::footprint);
        let bytes = size_of::<Outcome>() + BYTES_PER_ITEM * items + result_bytes;
        self.bytes += bytes;
        self.rounds.push_back((outcome, bytes));
    }

    pub fn clear(&mut self) {
        self.rounds.clear();
        self.bytes = 0;
    }
}

impl State {
    /// Whether the caller has had every committed round, and the next goes on without it.
    pub fn is_sitting_out(&self, now: Duration) -> bool {
        self.seen.round == self.worker.position().round && self.worker.is_sitting_out(now)
    }

    /// Whether a gradient of the caller's may count in the round that is under way.
    pub fn is_gradient_in_doubt(&self) -> bool {
        self.worker.in_doubt() && self.worker.role() != Role::Abstains
    }
}

impl Node {
    /// Tells the protocol how far the caller has come, and whether we could go on without it.
    pub(super) fn report_on_caller(&self, state: &mut State, now: Duration) {
        if let Some(submission) = &mut state.submission
            && std::mem::take(&mut submission.has_grown)
        {
            let Submission { round, supplied, gradients, .. } = submission;
            state.worker.supply(*round, *supplied, gradients.len(), now);
        }
        let has_room = state.backlog.bytes < state.backlog.room_bytes;
        if !has_room && self.config.shares_model {
            state.worker.run_out_of_room(now);
        }
        state.worker.set_can_abstain(has_room && state.is_caught_up());
    }

    pub(super) fn set_deadline(&self, State { worker, backlog, .. }: &mut State) {
        if let Some(deadline) = worker.deadline()
            && backlog.deadline.is_none_or(|set| deadline < set)
        {
            backlog.deadline = Some(deadline);
            backlog.set_timer.notify_one();
        }
    }

    pub(super) async fn keep_deadlines(&self) {
        let set_timer = self.state.lock().backlog.set_timer.clone();
        loop {
            let deadline = self.state.lock().backlog.deadline.unwrap_or(Duration::MAX);
            if timeout(deadline.saturating_sub(self.now()), set_timer.notified()).await.is_err() {
                self.update(|state, _| state.backlog.deadline = None);
            }
        }
    }

    /// Makes the oldest round that we abstained from the outcome, on the caller's thread.
    pub fn take_skipped(&self, state: &mut MutexGuard<'_, State>) {
        let Some((outcome, bytes)) = state.backlog.rounds.pop_front() else { return };
        state.backlog.bytes -= bytes;
        if let Some(result) = &outcome.result {
            // SAFETY: only an attempt with the caller's gradient decodes to the outputs, and there
            // can be none until the caller has been given this round.
            let decode = || unsafe { result.decode(&self.config, &self.outputs, self.threads()) };
            MutexGuard::unlocked(state, decode);
        }
        state.outcome = Some(outcome);
        state.worker.take_skipped(self.now());
        // There is room again, which the ring may be waiting for.
        self.follow_up(state);
    }

    /// The codec's state as of the last step that the caller has been given.
    pub fn codec_at_seen(&self, state: &State, workspace: &Workspace) -> Vec<u8> {
        let current = || workspace.save_codec(state.seen.step);
        state.backlog.first_step().map_or_else(current, StepResult::codec_before)
    }

    pub(super) fn warn_if_always_late(&self, state: &mut State) {
        let is_due = state.backlog.warned.is_none_or(|at| at.elapsed() >= WARN_EVERY);
        if is_due && state.worker.insists() && state.worker.role() != Role::Abstains {
            state.backlog.warned = Some(Instant::now());
            let line = format!(
                "this worker keeps being skipped for being late, so step {} waits for it; look at \
                 its data loader and accelerator, and apply ring.catch_up() before each gradient",
                state.worker.position().step
            );
            self.say(Level::Warning, line);
        }
    }
}

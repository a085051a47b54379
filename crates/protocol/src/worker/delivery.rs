//! What the caller has handed in, what it has seen, and the rounds that it has yet to be given.
//!
//! Every call gives the very next round, whether it commits now, committed while the caller was
//! away, or is replayed. So the caller's model is always that of `seen`.
//!
//! While we abstain, the caller may be reading the last step's sums, or writing its gradients. So
//! the attempt decodes to nowhere, and its result waits in the *backlog*, still compressed.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use crate::backend::{Backend, Sums};
use crate::commit_tree::Summary;
use crate::history::shard::Round;
use crate::notes::Notes;
use crate::owed::Owed;
use crate::refusal::Refusal;
use crate::view::Position;

/// The backlog may grow to this many times a float32 gradient, which is about 30 steps at 2 bits.
/// When it is full, we finish the round that we are sitting out, and abstain no more.
const GRADIENTS_KEPT: usize = 2;
const LEAST_ROOM_BYTES: usize = 256 << 20;
/// What a round takes besides its sums, for each member's name.
const BYTES_PER_NAME: usize = 48;

/// What the caller has handed in for one round. It outlives any attempt, so that one can be retried.
pub(super) struct Submission<B: Backend> {
    /// The round whose weights the gradient was computed on. It never counts in another.
    pub round: u64,
    /// By tensor. Once `finished`, a missing one is absent.
    pub gradients: Vec<Option<B::Gradient>>,
    /// How many of them there are, and whether that has grown since the consensus was told.
    pub supplied: usize,
    pub has_grown: bool,
    /// By tensor: the caller has said that it is absent. Empty until it has said so of one.
    pub omitted: Vec<bool>,
    pub refusal: Option<Refusal>,
    pub note: Option<Bytes>,
    /// When the caller began to wait.
    pub finished: Option<Duration>,
    pub attempts: u32,
    /// Of all its values, if the driver has been asked for one.
    pub digest: Option<u64>,
}

/// Equal only for submissions that encode to the same messages.
pub(super) type Identity = (u64, Option<Refusal>, Option<Bytes>);

impl<B: Backend> Submission<B> {
    pub fn identity(&self) -> Option<Identity> {
        Some((self.digest?, self.refusal.clone(), self.note.clone()))
    }

    /// To hand in no tensor is to abstain, unless the job has none.
    pub fn has_gradient(&self) -> bool {
        self.supplied > 0 || self.gradients.is_empty()
    }
}

/// A committed round, for the caller.
pub struct Outcome<B: Backend> {
    /// The position before it.
    pub at: Position,
    pub round: Round,
    pub notes: Notes,
    /// `None` for a refusal.
    pub sums: Option<B::Sums>,
    /// Over all members, unless the round was replayed or committed through a view change.
    pub summary: Option<Summary>,
    /// How often the caller's gradient was tried.
    pub attempts: u32,
}

impl<B: Backend> Outcome<B> {
    pub(super) fn has_gradients(&self) -> bool {
        self.sums.is_some() && !self.round.members.is_empty()
    }
}

struct Skipped<B: Backend> {
    outcome: Outcome<B>,
    /// The codec's state before it, if it is a step.
    codec: Option<Vec<u8>>,
    bytes: usize,
}

pub(super) struct Delivery<B: Backend> {
    pub submission: Option<Submission<B>>,
    pub seen: Position,
    /// As of `seen`.
    pub owed: Option<Owed>,
    /// The round of a gradient whose call loaded a model, and was interrupted before it could say so.
    /// Until the caller has been told, whatever it hands in may be that gradient.
    pub untold: Option<u64>,
    /// The round after `seen`, with its sums where the caller reads them.
    pub next: Option<Outcome<B>>,
    /// The rounds after that one, oldest first.
    backlog: VecDeque<Skipped<B>>,
    backlog_bytes: usize,
    room_bytes: usize,
}

impl<B: Backend> Delivery<B> {
    pub fn new(seen: Position, gradient_bytes: usize) -> Self {
        Self {
            submission: None,
            seen,
            owed: None,
            untold: None,
            next: None,
            backlog: VecDeque::new(),
            backlog_bytes: 0,
            room_bytes: LEAST_ROOM_BYTES.max(GRADIENTS_KEPT * gradient_bytes),
        }
    }

    pub fn begin(&mut self, tensors: usize, refusal: Option<Refusal>) {
        self.submission = self.untold.is_none().then(|| Submission {
            round: self.seen.round,
            gradients: vec![None; tensors],
            supplied: 0,
            has_grown: false,
            omitted: Vec::new(),
            refusal,
            note: None,
            finished: None,
            attempts: 0,
            digest: None,
        });
    }

    /// Returns whether the tensor is new to a submission.
    pub fn supply(&mut self, tensor: usize, gradient: B::Gradient) -> bool {
        let takes_gradients = !self.seen.is_owed_round();
        let Some(submission) = self.submission.as_mut().filter(|_| takes_gradients) else {
            return false;
        };
        let is_omitted = submission.omitted.get(tensor) == Some(&true);
        assert!(!is_omitted, "its chunks may have left without it");
        // A caller that was interrupted cannot know whether it has added the tensor already.
        let slot @ None = &mut submission.gradients[tensor] else { return false };
        *slot = Some(gradient);
        (submission.supplied, submission.has_grown) = (submission.supplied + 1, true);
        true
    }

    /// Returns whether no chunk need wait for the tensor.
    pub fn omit(&mut self, tensor: usize) -> bool {
        let Some(submission) = &mut self.submission else { return false };
        submission.omitted.resize(submission.gradients.len(), false);
        submission.omitted[tensor] = submission.gradients[tensor].is_none();
        true
    }

    pub fn has_handed_in(&self) -> bool {
        self.submission.as_ref().is_some_and(|submission| submission.finished.is_some())
    }

    pub fn attempts(&self) -> u32 {
        self.submission.as_ref().map_or(0, |submission| submission.attempts)
    }

    pub fn has_room(&self) -> bool {
        self.backlog_bytes < self.room_bytes
    }

    pub fn keep_skipped(&mut self, outcome: Outcome<B>, codec: Option<Vec<u8>>) {
        let bytes = size_of::<Skipped<B>>()
            + BYTES_PER_NAME * outcome.round.members.len()
            + outcome.notes.footprint()
            + outcome.sums.as_ref().map_or(0, Sums::footprint)
            + codec.as_ref().map_or(0, Vec::len);
        self.backlog_bytes += bytes;
        self.backlog.push_back(Skipped { outcome, codec, bytes });
    }

    pub fn skipped(&self) -> impl Iterator<Item = &Outcome<B>> {
        self.backlog.iter().map(|skipped| &skipped.outcome)
    }

    /// Makes the oldest skipped round the next, and returns whether there was one.
    pub fn take_skipped(&mut self) -> bool {
        let Some(Skipped { outcome, bytes, .. }) = self.backlog.pop_front() else { return false };
        self.backlog_bytes -= bytes;
        self.next = Some(outcome);
        true
    }

    /// The codec's state as of `seen`, if a step has changed it behind the caller's back.
    pub fn codec_before_backlog(&self) -> Option<&Vec<u8>> {
        self.backlog.iter().find_map(|skipped| skipped.codec.as_ref())
    }

    pub fn give(&mut self) -> Option<Outcome<B>> {
        let outcome = self.next.take()?;
        assert_eq!(self.seen.round, outcome.round.number, "the caller sees rounds in order");
        self.seen = self.seen.after(outcome.round.ring, outcome.round.result);
        if let Some(sums) = &outcome.sums {
            self.owed = sums.owed().cloned();
        }
        Some(Outcome { attempts: self.attempts(), ..outcome })
    }

    /// The caller's model is now that of `position`.
    pub fn jump_to(&mut self, position: Position, owed: Option<Owed>) {
        (self.seen, self.owed, self.next) = (position, owed, None);
        self.clear_backlog();
    }

    pub fn clear_backlog(&mut self) {
        self.backlog.clear();
        self.backlog_bytes = 0;
    }
}

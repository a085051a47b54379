//! What a [`Worker`](super::Worker) asks of its driver.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use crate::catch_up::{CallId, Query};
use crate::commit_tree::Summary;
use crate::frame::Frame;
use crate::gather;
use crate::lockstep::Loss;
use crate::message::Message;
use crate::numbering::Purpose;
use crate::slow_link::Probe;
use crate::transfer::{Request, Response};
use crate::view::{Incarnation, Peer, View};

/// They are to be carried out in order. Whatever one depends on, the backend has already sealed.
/// Where a method of the worker is named, it must be given the answer once, if only as a timeout.
#[derive(Debug)]
pub enum Output {
    /// On the link to this worker, which is to be opened if it is a member.
    Send {
        to: Incarnation,
        message: Message,
    },
    /// Likewise.
    SendChunk {
        to: Incarnation,
        frame: Frame,
    },
    /// The chunks that have yet to leave are of an attempt that has been given up.
    DropChunks,
    /// Ping each open link that has sent nothing for this long, and close those no longer needed.
    Ping {
        idle_for: Duration,
    },
    /// Close the links to this worker, and report nothing.
    Disconnect(Incarnation),
    /// There is a new view, in which we send chunks to `sinks`. Those that have yet to leave are void.
    Ring {
        view: Arc<View>,
        sinks: Vec<Incarnation>,
    },

    /// `store_read`.
    ReadStore {
        tests: bool,
    },
    /// `store_swapped`.
    SwapStore {
        version: u64,
        view: Arc<View>,
    },
    /// Read the store's view, for `looked_up`. If a challenge is due, leave one, for `challenged`.
    LookUp,
    /// The store has lost the view. Tell it where newcomers can find us.
    Advertise,
    /// Leave this in the run's note, unless that has one, for `loss_noted`.
    NoteLoss(Loss),

    /// `replied`.
    Query {
        id: CallId,
        to: Peer,
        query: Query,
    },
    /// We are caught up, and need the connections that carried our queries no longer.
    HangUp,
    /// `state_answered`.
    AskForState {
        to: Peer,
        request: Request,
        ticket: u64,
    },
    /// Answers `state_requested`.
    RespondWithState {
        ticket: u64,
        response: Response,
    },
    /// A hint that our slice of a snapshot will need about this much memory in the coming step.
    ReserveSlice {
        bytes: u64,
    },
    /// That memory is not needed.
    FreeSlice,
    /// `gather_sent`.
    Gather {
        to: Peer,
        id: u64,
        message: gather::Message,
    },
    /// Measure our link and another member's at once, for `inquired`.
    Inquire,
    /// `retested`.
    Retest(Probe),

    /// A caller that waits may have something to do.
    Wake,
    Log(Level, String),
    /// For the status and the record.
    Committed(Record),
    /// For whoever watches this worker, and for a fault that lies in wait, at this step.
    Reached(Milestone, u64),
    /// Cut every link, so that the others go on without us at once, and stop.
    Failed,
}

/// A round that has committed.
#[derive(Debug)]
pub struct Record {
    pub round: u64,
    pub step: u64,
    /// The model's steps before it.
    pub model_step: u64,
    pub purpose: Purpose,
    pub is_refusal: bool,
    pub is_flush: bool,
    pub view: Arc<View>,
    /// The ring's members, by rank.
    pub names: Arc<Vec<String>>,
    /// The ranks of those that were late.
    pub late: Vec<usize>,
    /// How many gradients it sums: none, if it is a refusal.
    pub gradients: usize,
    pub sum_energy: f64,
    pub extent: crate::Extent,
    pub summary: Option<Summary>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Milestone {
    /// The last of our own messages is on its way.
    Sent,
    Voted,
    /// Our caller has kept the ring waiting for too long.
    Hung,
}

/// The values are those of Python's `logging`.
#[derive(Clone, Copy, Debug)]
pub enum Level {
    Info = 20,
    Warning = 30,
    Error = 40,
}

#[derive(Default)]
pub(super) struct Outbox {
    outputs: VecDeque<Output>,
    wakes: bool,
}

impl Outbox {
    pub fn push(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    pub fn say(&mut self, level: Level, line: impl Into<String>) {
        self.push(Output::Log(level, line.into()));
    }

    /// Once, after all else.
    pub fn wake(&mut self) {
        self.wakes = true;
    }

    pub fn pop(&mut self) -> Option<Output> {
        self.outputs.pop_front().or_else(|| std::mem::take(&mut self.wakes).then_some(Output::Wake))
    }
}

//! What the caller has handed in for one round. It outlives any attempt, so that one can be
//! retried.

use std::fmt;
use std::sync::Arc;
use std::time::Instant;

use ringsum_codec::Source;
use ringsum_protocol::NON_FINITE_LIMIT;
use serde::{Deserialize, Serialize};

use super::seal::body;
use crate::net::Frame;

/// One tensor's values, in the caller's own memory.
pub type Gradient = Arc<dyn Readable>;

pub trait Readable: Send + Sync {
    fn source(&self) -> Source<'_>;
}

impl Readable for Vec<f32> {
    fn source(&self) -> Source<'_> {
        self[..].into()
    }
}

/// Why a round is refused. It travels in place of a chunk's values, and ends up in the result, so
/// that members who agree on the result agree on the refusal. Where several meet, the least goes
/// on.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Refusal {
    pub grounds: Grounds,
    pub worker: String,
    pub tensor: String,
    pub reason: String,
}

/// The most telling first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Grounds {
    /// The worker's gradients have been non-finite for so long that this round is its last.
    FaultyWorker,
    Input,
    /// The sum grew too large. The worker that finds so only added to it, so none is named.
    Overflow,
}

impl Refusal {
    pub fn of_faulty(worker: String) -> Self {
        let reason = format!(
            "has held a NaN or an infinity in {NON_FINITE_LIMIT} steps in a row, while most \
             workers' did not, so that worker is evicted"
        );
        Self { grounds: Grounds::FaultyWorker, worker, tensor: "*".to_owned(), reason }
    }

    /// How many rounds in a row, this one the last, are known to be refused for this worker.
    pub fn rounds(&self) -> u32 {
        if self.grounds == Grounds::FaultyWorker { NON_FINITE_LIMIT + 1 } else { 1 }
    }

    pub(super) fn in_frame(frame: &Frame) -> Option<Self> {
        frame.label.refused.then(|| postcard::from_bytes(body(frame)).ok()).flatten()
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { grounds, worker, tensor, reason } = self;
        let whose = match grounds {
            Grounds::Overflow => "some workers is so large that it".to_owned(),
            _ => format!("worker {worker}"),
        };
        write!(
            f,
            "tensor '{tensor}' of {whose} {reason}; the step was refused on every \
             member, and nothing changed"
        )
    }
}

pub struct Submission {
    /// The round whose weights the gradient was computed on. It never counts in another.
    pub round: u64,
    /// By tensor. Once `finished`, a missing one is absent.
    pub gradients: Vec<Option<Gradient>>,
    /// How many of them there are, and whether that has grown since the protocol was told.
    pub supplied: usize,
    pub has_grown: bool,
    pub refusal: Option<Refusal>,
    /// When the caller began to wait.
    pub finished: Option<Instant>,
    pub attempts: u32,
}

impl Submission {
    pub fn new(round: u64, tensors: usize) -> Self {
        Self {
            round,
            gradients: vec![None; tensors],
            supplied: 0,
            has_grown: false,
            refusal: None,
            finished: None,
            attempts: 0,
        }
    }
}

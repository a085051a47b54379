//! What the caller has handed in for one round. It outlives any attempt, so that one can be
//! retried.

use std::fmt;
use std::sync::Arc;
use std::time::Instant;

use serde::{Deserialize, Serialize};

use crate::net::Frame;

/// One tensor's values, in the caller's own memory.
pub type Gradient = Arc<dyn AsRef<[f32]> + Send + Sync>;

/// Why a round is refused. It travels in place of a chunk's values, and ends up in the result, so
/// that members who agree on the result agree on the refusal. Where several meet, the least goes
/// on.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Refusal {
    /// `worker` is only where the sum grew too large, so any other refusal says more.
    pub overflow: bool,
    pub worker: String,
    pub tensor: String,
    pub reason: String,
}

impl Refusal {
    pub(super) fn in_frame(frame: &Frame) -> Option<Self> {
        frame.label.refused.then(|| postcard::from_bytes(frame.payload()).ok()).flatten()
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { worker, tensor, reason, .. } = self;
        write!(
            f,
            "tensor '{tensor}' of worker {worker} {reason}; the step was refused on every \
             member, and nothing changed"
        )
    }
}

pub struct Submission {
    /// The round whose weights the gradient was computed on. It never counts in another.
    pub round: u64,
    /// By tensor. Once `finished`, a missing one counts as zero.
    pub gradients: Vec<Option<Gradient>>,
    pub refusal: Option<Refusal>,
    /// When the caller began to wait.
    pub finished: Option<Instant>,
    pub attempts: u32,
}

impl Submission {
    pub fn new(round: u64, tensors: usize) -> Self {
        Self { round, gradients: vec![None; tensors], refusal: None, finished: None, attempts: 0 }
    }
}

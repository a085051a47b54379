//! The refusal of a round, for bad input.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::frame::Frame;
use crate::non_finite::NON_FINITE_LIMIT;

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

    pub(crate) fn in_frame(frame: &Frame) -> Option<Self> {
        frame.label.refused.then(|| postcard::from_bytes(frame.body()).ok()).flatten()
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

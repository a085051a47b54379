//! Closing a round without its latest members.
//!
//! A member whose trainer is late *abstains*: it relays and owns its stripes as ever, and adds no
//! gradient. Its residual moves on like any other member's, so the view need not change. If its
//! trainer stalls after part of its gradient has left, the attempt first *restarts*.
//!
//! - `attendance`: the root of the commit tree counts who has begun, calls a cutoff when only a few
//!   have not, and announces when all the others have. The result's `roll` says who abstained.
//! - `participation`: whether this member contributes or abstains, and how it gets back in step.

mod attendance;
mod participation;

use std::collections::VecDeque;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::attendance::{Attendance, Count, Cutoff, Generation, LAST_STALL};
pub use self::participation::{Participation, Role};

const AUTO_MOST_SKIPPED_PERCENT: usize = 3;
/// A skip costs up to two batches, so it is not worth saving less than this part of a round.
const AUTO_WAIT_SHARE: f64 = 0.15;
/// Less than this is within the jitter of a busy machine's scheduler.
const AUTO_LEAST_WAIT: Duration = Duration::from_millis(200);
const PERIODS_KEPT: usize = 9;

/// How long a round waits for its latest members, from when the last of the others began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StragglerWait {
    /// A part of the usual round, and only 3% of the members may be skipped.
    Auto,
    /// As many may be skipped as `min_workers` allows.
    After(Duration),
    Forever,
}

impl StragglerWait {
    pub(crate) fn most_skipped(self, members: usize, min_workers: usize) -> usize {
        let spare = members.saturating_sub(min_workers);
        match self {
            Self::Auto => spare.min(members * AUTO_MOST_SKIPPED_PERCENT / 100),
            Self::After(_) => spare,
            Self::Forever => 0,
        }
    }

    /// How much of `wait` members spend before they say that they have begun. A round that commits
    /// by then costs no message, which matters where rounds are short and the processor is the
    /// limit. The root is blind to the latest arrivals, so a wait that was asked for has none.
    pub(crate) fn hold_off(self, wait: Duration) -> Duration {
        if self == Self::Auto { wait * 3 / 4 } else { Duration::ZERO }
    }

    pub(crate) fn duration(self, period: Duration) -> Duration {
        match self {
            Self::After(wait) => wait,
            Self::Auto | Self::Forever => period.mul_f64(AUTO_WAIT_SHARE).max(AUTO_LEAST_WAIT),
        }
    }
}

impl fmt::Display for StragglerWait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Auto => f.write_str("auto"),
            Self::After(wait) => write!(f, "{}", wait.as_secs_f64()),
            Self::Forever => f.write_str("inf"),
        }
    }
}

/// How long rounds usually take.
#[derive(Clone, Debug, Default)]
pub struct Pace {
    recent: VecDeque<Duration>,
    last_commit: Option<Duration>,
    period: Duration,
}

impl Pace {
    pub fn note_commit(&mut self, now: Duration) {
        let Some(last) = self.last_commit.replace(now) else { return };
        self.recent.truncate(PERIODS_KEPT - 1);
        self.recent.push_front(now - last);
        let mut sorted = Vec::from_iter(self.recent.iter().copied());
        sorted.sort_unstable();
        self.period = sorted[(sorted.len() - 1) / 2];
    }

    pub fn has_committed(&self) -> bool {
        self.last_commit.is_some()
    }

    /// The median of the last few, or zero before there are any.
    pub fn period(&self) -> Duration {
        self.period
    }
}

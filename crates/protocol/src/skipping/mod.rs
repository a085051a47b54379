//! Closing a round without its latest members.
//!
//! A member whose trainer is late *abstains*: it relays and owns its stripes as ever, and adds no
//! gradient. Its residual moves on like any other member's, so the view need not change. If its
//! trainer stalls after part of its gradient has left, the attempt first *restarts*.
//!
//! - `attendance`: the root of the commit tree counts who has begun, calls a cutoff when only a few
//!   have not, and announces when all the others have. The result's `roll` says who abstained.
//! - `participation`: whether this member contributes or abstains, and how it gets back in step.
//! - `slowness`: whether its trainer is always late, and when the ring must wait for it even so.

mod attendance;
mod participation;
mod slowness;

use std::collections::VecDeque;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::attendance::{Attendance, Count, Cutoff, Generation, LAST_STALL};
pub use self::participation::{Participation, Role};
use crate::worth::Stakes;

const PERIODS_KEPT: usize = 9;
const LONGEST_PERIOD_HEARD: Duration = Duration::from_secs(3600);

/// How long a round waits for its latest members, from when the last of the others began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StragglerWait {
    /// For as long as their gradients are worth.
    Auto,
    After(Duration),
    Forever,
}

/// What decides how long a round waits.
#[derive(Clone, Copy, Debug)]
pub struct Waiting {
    pub setting: StragglerWait,
    pub stakes: Stakes,
    pub step_timeout: Duration,
}

impl Waiting {
    /// For so many `late` members, besides those that have `abstained` already. It stays well under
    /// `step_timeout`, which several such waits and an eviction must all fit into.
    pub fn duration(self, late: usize, abstained: usize) -> Duration {
        let longest = (self.step_timeout / 10).max(self.stakes.noise());
        match self.setting {
            StragglerWait::After(wait) => wait,
            _ => self.without(abstained).patience(late).min(longest),
        }
    }

    /// Whether not to wait at all for `late` members, of which the soonest expects this `delay`.
    pub fn is_in_vain(self, late: usize, abstained: usize, delay: Duration) -> bool {
        self.without(abstained).gains(late, delay)
    }

    /// How much of the wait members spend before they say that they have begun. A round that commits
    /// by then costs no message, which matters where rounds are short and the processor is the
    /// limit. The root is blind to the latest arrivals, so a wait that was asked for has none.
    pub fn hold_off(self) -> Duration {
        if self.setting == StragglerWait::Auto {
            self.stakes.noise() * 3 / 4
        } else {
            Duration::ZERO
        }
    }

    fn without(self, abstained: usize) -> Stakes {
        Stakes { members: self.stakes.members.saturating_sub(abstained), ..self.stakes }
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

    /// A worker outside the ring has only a member's word for it.
    pub fn hear(&mut self, period: Duration) {
        if self.recent.is_empty() {
            self.period = period.min(LONGEST_PERIOD_HEARD);
        }
    }

    pub fn has_committed(&self) -> bool {
        self.last_commit.is_some()
    }

    /// The median of the last few, or zero before there are any.
    pub fn period(&self) -> Duration {
        self.period
    }
}

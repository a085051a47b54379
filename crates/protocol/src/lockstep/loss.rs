//! Why a run in lockstep has ended, in words for whoever runs the job.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::names::some_of;
use crate::view::Reason;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Loss {
    /// In the order of their names. There are none if no worker is to blame.
    pub workers: Vec<String>,
    pub cause: Cause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Cause {
    Died,
    Silent,
    Partitioned,
    Slow,
    /// It kept a step waiting for `step_timeout`.
    Idle,
    /// It kept a collective waiting for that call's timeout.
    Late,
    /// It waits in a step, and others in a collective.
    Passed,
    Closed,
    Diverged,
    Replaced,
    NoStore,
}

impl Loss {
    pub fn new<'a>(cause: Cause, workers: impl IntoIterator<Item = &'a str>) -> Self {
        let mut workers = Vec::from_iter(workers.into_iter().map(str::to_owned));
        workers.sort_by(|a, b| (a.len(), a).cmp(&(b.len(), b)));
        Self { workers, cause }
    }
}

impl Cause {
    /// As `WorkerLost.cause` has it.
    pub fn word(self) -> &'static str {
        match self {
            Self::Died => "died",
            Self::Silent => "silent",
            Self::Partitioned => "partitioned",
            Self::Slow => "slow",
            Self::Idle => "idle",
            Self::Late => "late",
            Self::Passed => "passed",
            Self::Closed => "closed",
            Self::Diverged => "diverged",
            Self::Replaced => "replaced",
            Self::NoStore => "no store",
        }
    }

    /// What happened, without the advice.
    pub fn in_brief(self) -> &'static str {
        self.what_happened().split(',').next().unwrap_or_default()
    }

    fn what_happened(self) -> &'static str {
        match self {
            Self::Died => "its process has died, and its own log may say why",
            Self::Silent => "it was paused or cut off for longer than the patience",
            Self::Partitioned => {
                "its connections to some workers have failed for longer than the patience, so \
                 check its network"
            }
            Self::Slow => {
                "its link has been slow for longer than the patience, so check its network"
            }
            Self::Idle => {
                "it handed in no gradient within step_timeout, so raise that if it was only busy"
            }
            Self::Late => {
                "it did not come to a collective within that call's timeout, so raise that if it \
                 was only busy"
            }
            Self::Passed => {
                "it went on to a step without a collective that others wait in, and every worker \
                 must make the same calls"
            }
            Self::Closed => {
                "its script has ended, failed or closed the ring, and others made a call that \
                 needs it"
            }
            Self::Diverged => {
                "it computed other bits than the rest, so suspect its memory or processor, or a \
                 load_state_dict that was not made alike on every worker"
            }
            Self::Replaced => "another run of this job has taken this one's place",
            Self::NoStore => {
                "a fault has stopped the ring, which has had no coordinator to start it again \
                 within step_timeout"
            }
        }
    }
}

impl From<Reason> for Cause {
    fn from(reason: Reason) -> Self {
        match reason {
            Reason::Died | Reason::Gone => Self::Died,
            Reason::Silent => Self::Silent,
            Reason::Partitioned => Self::Partitioned,
            Reason::Idle => Self::Idle,
            Reason::Slow => Self::Slow,
            Reason::Late => Self::Late,
            Reason::Passed => Self::Passed,
            Reason::Diverged | Reason::NonFinite | Reason::MissedRollback => Self::Diverged,
            Reason::Closed | Reason::Left => Self::Closed,
        }
    }
}

impl fmt::Display for Loss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.workers.is_empty() {
            write!(f, "the job has lost {}: ", some_of(&self.workers))?;
        }
        f.write_str(self.cause.what_happened())?;
        if self.cause == Cause::Replaced {
            return Ok(());
        }
        f.write_str(". All workers must start again, from the last checkpoint")
    }
}

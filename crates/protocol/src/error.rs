//! The ways in which a call can fail.

use std::sync::Arc;
use std::time::Duration;

use crate::catch_up::Failure;
use crate::lockstep::Loss;
use crate::view::Peer;

/// Whatever went wrong in the caller's own code, such as an interrupt.
pub type CallerError = Arc<dyn std::error::Error + Send + Sync>;

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// Nothing changed, and the call may be made again.
    #[error("{0}")]
    StepAborted(String),
    /// The gradient may yet count. The next call finds out.
    #[error("{0}")]
    OutcomeUnknown(String),
    #[error(
        "this worker was too far behind to replay, and has loaded a copy of the model; {}",
        fate(*counted)
    )]
    StaleGradient { counted: Option<bool> },
    #[error("{0}")]
    TooFarBehind(String),
    /// This worker could not get into the job.
    #[error("{0}")]
    Join(String),
    /// This launch has finished a job of that name.
    #[error("{0}")]
    NameSpent(String),
    /// The job that we were joining ended meanwhile. A new one may be forming.
    #[error("no member of the job answers any more")]
    JobGone,
    /// This ring can never commit again, so the job must start anew.
    #[error("{0}")]
    RingDead(String),
    /// This worker cannot go on. The job may.
    #[error("{0}")]
    Failed(String),
    /// A run in lockstep is over, for every worker.
    #[error("{0}")]
    Lost(Loss),
    #[error("this ring is closed")]
    Closed,
    #[error("{0}")]
    Caller(CallerError),
}

fn fate(counted: Option<bool>) -> &'static str {
    match counted {
        Some(false) => "its gradient did not count, and must be computed afresh",
        Some(true) => "its gradient has counted, so go on to the next batch",
        None => "it was away for so long that nobody knows whether its gradient counted",
    }
}

impl Error {
    pub fn join_timed_out(job: &str, timeout: Duration, why: &str) -> Self {
        let seconds = timeout.as_secs_f64();
        Self::Join(format!("could not join job '{job}' within {seconds} s: {why}"))
    }

    pub fn name_taken(Peer { name, address, .. }: &Peer) -> Self {
        Self::Join(format!(
            "a worker named {name} is already running, at {address}; give each worker its own name"
        ))
    }

    pub(crate) fn replaced(job: &str) -> Self {
        Self::RingDead(format!(
            "another run of job '{job}' has taken this one's place in the store"
        ))
    }

    pub(crate) fn missed_checkpoint() -> Self {
        let why = "other workers have loaded a checkpoint, and this one has not; load it on every \
                   worker, or restart this one to give it a copy of theirs";
        Self::Failed(why.to_owned())
    }

    pub(crate) fn left_in_a_rollback() -> Self {
        let why =
            "this worker was leaving, and its state no longer fits the ring's, as after a rollback";
        Self::Failed(why.to_owned())
    }

    pub fn unclaimed_outcome() -> Self {
        let why = "a step has ended that this worker's model has not seen; apply the steps of \
                   catch_up() first, or make the interrupted call again";
        Self::OutcomeUnknown(why.to_owned())
    }

    /// The members have told us what cannot be. `what` completes "the members ...".
    pub(crate) fn contradiction(what: String) -> Self {
        Self::Failed(format!(
            "the members {what}; suspect a machine's memory, or else this is a bug, so \
             please report it"
        ))
    }
}

impl Error {
    pub(crate) fn of_catch_up(failure: Failure, job: &str) -> Self {
        match failure {
            Failure::NameTaken(bearer) => Self::name_taken(&bearer),
            Failure::MissedCheckpoint => Self::missed_checkpoint(),
            Failure::JobGone => Self::JobGone,
            Failure::MembersDead => Self::RingDead(
                "every member of the job has died before this worker was admitted; restart it with \
                 the others, and they resume from a checkpoint"
                    .to_owned(),
            ),
            Failure::HasStepped(steps) => Self::Join(format!(
                "this worker cannot enter job '{job}', which has made {steps} steps, since it would \
                 count with other weights than the job's. Give every worker's join() the weights \
                 as state=, so that it is sent them. If it needs none, or fetches them itself, \
                 give stateless=True"
            )),
            Failure::TooFarBehind { step, why } => Self::TooFarBehind(format!(
                "this worker cannot catch up, since {why} step {step}; restart it from a recent \
                 checkpoint, or give join() save_state and load_state, or a longer history"
            )),
            Failure::Disputed { round } => {
                Self::contradiction(format!("hold different results for round {round}"))
            }
        }
    }
}

//! Lockstep: every ring of the run has every worker, and a fault that lasts ends the run.
//!
//! A fault stops the ring, as in any job. But the next view is written only once the ring is whole
//! again, so the attempt is made again by the same workers, with the same bits. Meanwhile each
//! member keeps a `vigil`. The first to find a [`Loss`] leaves it in the run's note, where the first
//! to be written stands, and then tells its neighbours, who tell theirs. So all name one culprit,
//! even a member that wakes to find all the others gone.

mod loss;
mod vigil;

use std::time::Duration;

pub use self::loss::{Cause, Loss};
pub(crate) use self::vigil::{Awaited, Finding, Limits, Vigil};
use crate::set::MemberSet;
use crate::view::Incarnation;

pub const DEFAULT_PATIENCE: Duration = Duration::from_secs(60);
/// A worker that runs ticks twice in this time.
pub(crate) const LEAST_PAUSE: Duration = Duration::from_millis(500);

/// One member's part. `consensus/losing.rs` has its rules.
#[derive(Clone, Debug, Default)]
pub(crate) struct Lockstep {
    pub patience: Duration,
    /// While the ring is stopped.
    pub vigil: Option<Vigil>,
    /// By our own detector, since the vigil last looked.
    pub found_silent: Vec<Incarnation>,
    pub verdict: Verdict,
    /// The index of the collective that our caller waits in.
    pub collective: Option<u64>,
    /// For how long we last stood still, with only moments and no commit between our pauses, and when
    /// we woke.
    pub slept: (Duration, Duration),
    /// We stood still for the whole patience, and no ring has begun since.
    pub has_overslept: bool,
    /// Since when links that fail have been spoiling this round's attempts.
    pub spoilt_since: Option<Duration>,
    /// We have closed, with the answers to so many collectives.
    pub closed_with: Option<u64>,
    /// The members that have shown that they know of the loss, or that we have closed.
    pub informed: MemberSet,
}

#[derive(Clone, Debug, Default)]
pub(crate) enum Verdict {
    #[default]
    None,
    /// We have asked the store. This stands if it does not answer.
    Proposed(Loss),
    /// We stay until our neighbours know, or until then.
    Spreading(Loss, Duration),
    Given,
}

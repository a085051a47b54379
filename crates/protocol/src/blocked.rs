//! What keeps a stopped ring from having a successor, in words for whoever runs the job.

use std::fmt;

use crate::names::some_of;
use crate::view::View;

/// Why there is no next ring yet.
#[derive(Clone, Debug, PartialEq)]
pub enum Blocked {
    TooFew {
        present: usize,
        needed: usize,
        missing: Vec<String>,
    },
    /// The same, in lockstep.
    Awaits(Vec<String>),
    NobodyCaughtUp,
    TooManySilent {
        silent: usize,
    },
    StoreForgot {
        acks: usize,
        members: usize,
    },
    Evicted,
    StoreUnreachable(String),
}

impl Blocked {
    pub(crate) fn too_few(
        view: &View,
        present: usize,
        missing: impl Iterator<Item = usize>,
    ) -> Self {
        let absent = view.absent.iter().map(|absentee| absentee.worker.name.as_str());
        let missing = missing.map(|rank| view.name(rank)).chain(absent).map(str::to_owned);
        let mut missing = Vec::from_iter(missing);
        missing.sort();
        if view.is_lockstep {
            return Self::Awaits(missing);
        }
        Self::TooFew { present, needed: view.quorum.min_workers, missing }
    }
}

impl fmt::Display for Blocked {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::TooFew { present, needed, missing } => {
                let named = missing[..missing.len().min(8)].join(", ");
                let more = if missing.len() > 8 { ", ..." } else { "" };
                write!(
                    f,
                    "only {present} workers are within reach, and min_workers is {needed} \
                     (missing: {named}{more}); restart them or mend the network"
                )
            }
            Self::Awaits(missing) => {
                write!(f, "it waits for {}, which some cannot reach", some_of(missing))
            }
            Self::NobodyCaughtUp => f.write_str(
                "every member that holds the latest step is out of reach; if they are gone for \
                 good, restart the job from a checkpoint",
            ),
            Self::TooManySilent { silent } => write!(
                f,
                "{silent} members have gone silent or refuse connections, which is enough to go on \
                 without us, so new workers cannot take their places; mend the network, restart \
                 them on their own machines, or restart the job from a checkpoint"
            ),
            Self::StoreForgot { acks, members } => write!(
                f,
                "the coordinator's view of the ring is lost or in doubt after a restart, and the \
                 {acks} of {members} members within reach cannot rule out a later one; if the \
                 others are gone for good, restart the job from a checkpoint"
            ),
            Self::Evicted => f.write_str(
                "this worker has been evicted, and cannot reach any member of the ring; if the \
                 others have finished, the job is over",
            ),
            Self::StoreUnreachable(error) => write!(f, "a new ring needs the store: {error}"),
        }
    }
}

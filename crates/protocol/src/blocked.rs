//! What keeps a stopped ring from having a successor, in words for whoever runs the job.

use std::fmt;

use crate::record::Record;

/// Why there is no next ring yet.
#[derive(Clone, Debug, PartialEq)]
pub enum Blocked {
    TooFew { present: usize, needed: usize, missing: Vec<String> },
    NobodyLevel,
    TooManySilent { silent: usize },
    StoreForgot { backers: usize, members: usize },
    LeftOut,
    StoreUnreachable(String),
}

impl Blocked {
    pub(crate) fn too_few(
        record: &Record,
        present: usize,
        missing: impl Iterator<Item = usize>,
    ) -> Self {
        let absent = record.absent.iter().map(|absentee| absentee.worker.name.as_str());
        let missing = missing.map(|place| record.name(place)).chain(absent).map(str::to_owned);
        let mut missing = Vec::from_iter(missing);
        missing.sort();
        Self::TooFew { present, needed: record.quorum.min_workers, missing }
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
            Self::NobodyLevel => f.write_str(
                "every member that holds the latest step is out of reach; if they are gone for \
                 good, restart the job from a checkpoint",
            ),
            Self::TooManySilent { silent } => write!(
                f,
                "{silent} members have gone silent, which is enough to go on without us, so new \
                 workers cannot take their places; mend the network or, if they are gone for \
                 good, restart the job from a checkpoint"
            ),
            Self::StoreForgot { backers, members } => write!(
                f,
                "the coordinator's record of the ring is lost or in doubt after a restart, and the \
                 {backers} of {members} members within reach cannot rule out a later one; if the \
                 others are gone for good, restart the job from a checkpoint"
            ),
            Self::LeftOut => f.write_str(
                "this worker has been left out, and cannot reach any member of the ring",
            ),
            Self::StoreUnreachable(error) => write!(f, "a new ring needs the store: {error}"),
        }
    }
}

//! What a worker that is catching up asks of others, and what it asks of its driver.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::decide::Candidate;
use crate::handover::Parts;
use crate::history::Part;
use crate::view::{Peer, Position, ResidualVersion, RingId, View};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Query {
    /// How far the ring has come. `is_joiner`: no view says that it needs history, but it will.
    Poll {
        known: RingId,
        is_joiner: bool,
    },
    /// Any reply shows that this very incarnation is within reach.
    Ping,
    /// To the first member: the asker is on its way back, so its residual is not to be written off.
    Returning,
    /// To dial the asker. The driver answers this one, with `Done` or `Refused`.
    DialBack,
    History(Vec<Part>),
    Admit {
        candidate: Candidate,
        ring: RingId,
    },
    /// From an heir to a leaver: one segment of these parts of its residual.
    Parts {
        version: ResidualVersion,
        parts: Parts,
        segment: usize,
    },
    /// Likewise: a commit has taken the last part.
    Inherited(ResidualVersion),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply<S> {
    Done,
    Refused,
    Ring(RingState),
    /// For the first of the parts that were asked for. `next_round` is the answerer's.
    History {
        offers: Vec<Offer<S>>,
        next_round: u64,
    },
    /// It has the history, but is sending some to another worker. Or it cannot give its parts yet.
    Busy,
    /// `is_urgent`: half of the leaver's time has passed.
    Parts {
        values: Bytes,
        is_urgent: bool,
    },
}

/// What a worker has of one [`Part`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Offer<S> {
    /// Those of its first rounds, or none.
    Shards(Vec<S>),
    /// It is the asker's sibling, and about to fetch that part itself.
    Coming,
    /// It sent a shard that does not match its checksum.
    Corrupt,
}

impl<S> Reply<S> {
    /// Converts the shards, to or from their form on the wire. One that fails to is corrupt.
    pub fn map<T>(self, convert: impl Fn(S) -> Option<T>) -> Reply<T> {
        let convert = |offer| match offer {
            Offer::Shards(shards) => {
                let shards: Option<_> = shards.into_iter().map(&convert).collect();
                shards.map_or(Offer::Corrupt, Offer::Shards)
            }
            Offer::Coming => Offer::Coming,
            Offer::Corrupt => Offer::Corrupt,
        };
        match self {
            Self::Done => Reply::Done,
            Self::Refused => Reply::Refused,
            Self::Ring(state) => Reply::Ring(state),
            Self::History { offers, next_round } => {
                Reply::History { offers: offers.into_iter().map(convert).collect(), next_round }
            }
            Self::Busy => Reply::Busy,
            Self::Parts { values, is_urgent } => Reply::Parts { values, is_urgent },
        }
    }

    pub fn offers(&self) -> &[Offer<S>] {
        if let Self::History { offers, .. } = self { offers } else { &[] }
    }

    pub fn shard_count(&self) -> usize {
        let count = |offer: &_| if let Offer::Shards(shards) = offer { shards.len() } else { 0 };
        self.offers().iter().map(count).sum()
    }
}

/// Where a member's ring stands.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RingState {
    pub ring: RingId,
    /// Only if it is later than the asker's.
    pub view: Option<Arc<View>>,
    pub position: Position,
    /// Of its usual round, or zero if the member has yet to see two.
    pub period: Duration,
    /// The next view is overdue, so the ring needs every absent worker.
    pub stalled: bool,
    pub blocked: Option<String>,
    /// The others on the asker's machine or rack that are catching up.
    pub siblings: Vec<Peer>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallId(pub(super) u64);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum CallError {
    /// That incarnation has ended.
    Gone,
    Silent,
}

#[derive(Debug)]
pub enum Action {
    /// Answer with [`CatchUp::reply`](super::CatchUp::reply), exactly once.
    Call {
        id: CallId,
        to: Box<Peer>,
        query: Query,
    },
    /// Read the store, and answer with [`CatchUp::looked_up`](super::CatchUp::looked_up).
    LookUp,
    Warn(String),
    /// This worker cannot go on.
    Fail(Failure),
}

#[derive(Debug, PartialEq)]
pub enum Failure {
    /// This living worker bears our name.
    NameTaken(Peer),
    /// Nobody answers, and we have nothing to lose by looking for the job afresh.
    JobGone,
    /// Every member is dead, and we have joined but were never one.
    MembersDead,
    /// The members have loaded a checkpoint, and we cannot be given a copy of it.
    MissedCheckpoint,
    /// The job has made so many steps, and our caller has only its first weights.
    HasStepped(u64),
    /// This step cannot be replayed, and we have no model to load.
    TooFarBehind { step: u64, why: Unreplayable },
    /// Members hold different results for this round, which breaks the promise of agreement.
    Disputed { round: u64 },
}

/// Why the next step cannot be replayed. Its text completes "... step N".
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Unreplayable {
    Forgotten,
    Corrupt,
    OtherCodecState,
}

impl fmt::Display for Unreplayable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Forgotten => "the members no longer hold",
            Self::Corrupt => "no copy matches the committed digest of",
            Self::OtherCodecState => "the codec's state is not that which the members had for",
        })
    }
}

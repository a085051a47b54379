//! The record: the one value in the store that says who is in the ring and what has counted.

use std::fmt;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// One life of a worker, from `join` to its end. A restarted worker draws a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Worker {
    pub name: String,
    pub rack: String,
    pub address: SocketAddr,
    pub incarnation: Incarnation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RingId {
    pub number: u32,
    /// Tells apart rival records of one number. It owes nothing to the store, which is given rivals
    /// only when it has lost its memory, and may then use a version again.
    pub nonce: u32,
}

pub(crate) fn fingerprint<const N: usize>(words: [u64; N]) -> u32 {
    xxh3_64(words.map(u64::to_le_bytes).as_flattened()) as u32
}

/// One ring's one try at a turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Attempt {
    pub ring: RingId,
    pub turn: u64,
    /// The step that this attempt becomes, if it commits and is not a refusal.
    pub step: u64,
}

/// What an attempt came to, as computed from the result's bytes alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Verdict {
    pub digest: u64,
    pub refused: bool,
}

/// How far a worker has come through the job's turns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// The next turn.
    pub turn: u64,
    /// The next step: the turns so far, less the refusals.
    pub step: u64,
    /// The digest of the turn before.
    pub digest: u64,
    pub last_sum: Option<Attempt>,
}

impl Position {
    /// The position once `ring` has committed the next turn.
    pub fn after(self, ring: RingId, verdict: Verdict) -> Self {
        let next = Self { turn: self.turn + 1, digest: verdict.digest, ..self };
        if verdict.refused {
            return next;
        }
        Self { step: self.step + 1, last_sum: Some(self.attempt(ring)), ..next }
    }

    pub fn attempt(self, ring: RingId) -> Attempt {
        Attempt { ring, turn: self.turn, step: self.step }
    }
}

/// Names one version of a worker's residual. The default names that of a worker that has not yet
/// counted. A residual counts only while its account is the one that the record gives.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Account {
    /// The last committed sum that the worker was part of.
    pub counted: Option<Attempt>,
    /// The sum of the tags of the leaving workers' residuals that it has taken over. With a mere
    /// count, a gift that never took effect could pass for one that did.
    pub gifts: u32,
}

impl Account {
    /// Names this version of the residual of `giver`, as a gift.
    pub fn tag(self, giver: Incarnation) -> u32 {
        let turn = self.counted.map_or(u64::MAX, |attempt| attempt.turn);
        fingerprint([giver.0, turn, self.gifts.into()]) | 1
    }

    pub fn with_gift(self, tag: u32) -> Self {
        Self { gifts: self.gifts.wrapping_add(tag), ..self }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seat {
    pub worker: Worker,
    /// As of the start of the ring.
    pub account: Account,
    /// Its link is slow, but the ring cannot do without it.
    pub slow: bool,
}

/// Why a worker is not in the ring.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reason {
    Died,
    Silent,
    Cut,
    Idle,
    Slow,
    Diverged,
    Closed,
}

impl Reason {
    /// Whether the same incarnation may come back, and so need the steps that it missed.
    pub fn may_return(self) -> bool {
        !matches!(self, Self::Died | Self::Diverged | Self::Closed)
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Died => "its process is gone",
            Self::Silent => "it went silent",
            Self::Cut => "some members cannot reach it",
            Self::Idle => "it handed in no gradient within step_timeout",
            Self::Slow => "its link is slow",
            Self::Diverged => "it computed other bits than the rest",
            Self::Closed => "it closed its ring",
        })
    }
}

/// A worker that was left out, and whose residual is still owed to the job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Absentee {
    pub worker: Worker,
    pub account: Account,
    /// Where its last ring ended, and so the fate of the attempt that it was part of.
    pub ended: Position,
    pub reason: Reason,
    /// The Euclidean norm of its residual, as last heard.
    pub norm: f64,
}

/// A residual that is gone for good.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WriteOff {
    pub worker: String,
    pub norm: f64,
    /// The first step after the loss.
    pub step: u64,
    /// The number of the ring whose record announced it.
    pub ring: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quorum {
    pub workers: usize,
    pub min_workers: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// Drawn when the job is founded. Nothing carries over between runs that share only a name.
    pub run: u64,
    pub ring: RingId,
    pub quorum: Quorum,
    /// Where this ring starts, and so the fate of the last ring's attempt in flight.
    pub start: Position,
    /// In ring order: by rack, then by machine, then by name.
    pub members: Vec<Seat>,
    pub absent: Vec<Absentee>,
    /// The most recent, oldest first.
    pub write_offs: Vec<WriteOff>,
    /// It was written to a store that had lost the record before it, or could not vouch for that.
    pub restored: bool,
}

impl Record {
    pub fn place_of(&self, incarnation: Incarnation) -> Option<usize> {
        self.members.iter().position(|seat| seat.worker.incarnation == incarnation)
    }

    pub fn absentee(&self, name: &str) -> Option<&Absentee> {
        self.absent.iter().find(|absentee| absentee.worker.name == name)
    }

    /// The member or absentee of this name, with its account as of the start of the ring.
    pub fn find(&self, name: &str) -> Option<(&Worker, Account)> {
        match self.members.iter().find(|seat| seat.worker.name == name) {
            Some(seat) => Some((&seat.worker, seat.account)),
            None => self.absentee(name).map(|absentee| (&absentee.worker, absentee.account)),
        }
    }

    pub fn name(&self, place: usize) -> &str {
        &self.members[place].worker.name
    }

    /// A member's account once this ring has reached `position`.
    pub fn account_at(&self, place: usize, position: Position) -> Account {
        let account = self.members[place].account;
        match position.last_sum {
            Some(sum) if sum.ring == self.ring => Account { counted: Some(sum), ..account },
            _ => account,
        }
    }
}

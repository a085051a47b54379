//! Calls: questions that one worker asks another, and their answers. Most come from a worker that is
//! not a member, and none is part of a healthy step.

mod canvass;
mod phone;

use std::ops::Range;
use std::sync::Arc;

use ringsum_protocol::{Account, Candidate, Incarnation, Position, Record, RingId, Worker};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

pub use self::canvass::{first_answer, shuffled};
pub use self::phone::{Phone, answer, next_ask};
use crate::history::Piece;
use crate::residual::Stamp;
use crate::status::{LobbyView, Pulse};
use crate::terms::Terms;

#[derive(Serialize, Deserialize)]
pub enum Ask {
    /// To the host of a lobby. `replaces` is an earlier bearer of our name that we found dead.
    Enrol {
        holds: Vec<Stamp>,
        fingerprint: u64,
        replaces: Option<Incarnation>,
    },
    /// Answered with the record, or with the terms if they are not ours.
    Join {
        fingerprint: u64,
    },
    Record,
    Standing,
    /// From an observer, to a member or to the host of a lobby.
    Status,
    /// To measure its own link, so that the caller can compare.
    Probe,
    /// To dial this worker, and say whether that worked.
    Reach(Worker),
    /// One share of each of these turns' results.
    History {
        turns: Range<u64>,
        share: usize,
    },
    /// The codec's state and, if `model`, the caller's too, as of `turn` or later.
    Snapshot {
        model: bool,
        turn: u64,
    },
    SnapshotPart {
        id: u64,
        offset: usize,
    },
    Admit {
        candidate: Candidate,
        ring: RingId,
    },
    /// The next part of the residual of a worker that is leaving.
    Gift {
        account: Account,
        offset: usize,
        bytes: ByteBuf,
    },
}

#[derive(Serialize, Deserialize)]
pub enum Answer {
    Done,
    /// Not now, or not from this worker.
    Later,
    /// Not until this worker's caller makes its next call.
    CallerAway,
    /// It has the history that was asked for, but is sending some to another worker.
    Busy,
    /// `quarrel` tells of a worker that was refused, and so may never come.
    Enrolled {
        present: usize,
        quarrel: Option<String>,
        given_up: bool,
    },
    NameTaken(Worker),
    OtherTerms(Box<Terms>),
    Record(Arc<Record>),
    Standing(Standing),
    Pulse(Box<Pulse>),
    Lobby(LobbyView),
    /// In bits a second.
    Rate(f64),
    Reached(bool),
    History {
        pieces: Vec<Piece>,
        next_turn: u64,
    },
    Snapshot(SnapshotHeader),
    Bytes(ByteBuf),
}

/// Where a member stands.
#[derive(Serialize, Deserialize)]
pub struct Standing {
    pub ring: RingId,
    pub position: Position,
    pub stalled: bool,
    pub model: Supply,
    pub blocked: Option<String>,
}

/// How near a worker is to being able to give a copy of the model.
#[derive(Clone, Copy, PartialEq, PartialOrd, Serialize, Deserialize)]
pub enum Supply {
    Lacking,
    /// It has one, but has yet to load it or to bring it level.
    Unready,
    /// It can save it in its caller's next call.
    AtNextCall,
    AtOnce,
}

/// Describes a snapshot, whose bytes are the model's and then the codec's.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SnapshotHeader {
    pub id: u64,
    /// The donor's ring when it answered.
    pub ring: RingId,
    pub position: Position,
    pub codec_bytes: usize,
    pub bytes: usize,
}

//! Calls: questions that one worker asks another, and their answers. Most come from a worker that
//! is not a member, and none is part of a healthy step.

mod client;
mod hedge;

use std::ops::Range;
use std::sync::Arc;

use ringsum_protocol::{Candidate, Peer, Position, ResidualVersion, RingId, View, rendezvous};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

pub use self::client::{RpcClient, answer, next_request};
pub use self::hedge::{first_response, shuffled};
use crate::history::Piece;
use crate::status::{Metrics, RendezvousStatus};

#[derive(Serialize, Deserialize)]
pub enum Request {
    Rendezvous(rendezvous::Query),
    View,
    Standing,
    /// From an observer, to a member or to the host of a rendezvous.
    Status,
    /// To measure its own link, so that the caller can compare.
    Probe,
    /// To dial this worker, and say whether that worked.
    Reach(Peer),
    /// One shard of each of these rounds' results.
    History {
        rounds: Range<u64>,
        shard: usize,
    },
    /// The codec's state and, if `model`, the caller's too, as of `round` or later.
    Snapshot {
        model: bool,
        round: u64,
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
    Handoff {
        version: ResidualVersion,
        offset: usize,
        bytes: ByteBuf,
    },
}

#[derive(Serialize, Deserialize)]
pub enum Response {
    Done,
    /// Not now, or not from this worker.
    Later,
    /// Not until this worker's caller makes its next call.
    CallerAway,
    /// It has the history that was asked for, but is sending some to another worker.
    Busy,
    Rendezvous(rendezvous::Reply),
    View(Arc<View>),
    Standing(Standing),
    Metrics(Box<Metrics>),
    Roster(RendezvousStatus),
    /// In bits a second.
    Rate(f64),
    Reached(bool),
    History {
        pieces: Vec<Piece>,
        next_round: u64,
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
    /// It has one, but has yet to load it or to bring it up to date.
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

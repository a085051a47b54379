//! Calls: questions that one worker asks another, and their answers. Most come from a worker that
//! is not a member, and none is part of a healthy step.

mod client;
mod hedge;

use std::sync::Arc;

use ringsum_protocol::{Position, Query, Reply, ResidualVersion, RingId, View, rendezvous};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

pub use self::client::{RpcClient, answer, next_request};
pub use self::hedge::{first_response, shuffled};
use crate::history::WireShard;
use crate::node::{CollectiveRequest, SetUpLog};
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
    CatchUp(Query),
    Collective(CollectiveRequest),
    /// The codec's state and, if `model`, the caller's too, as of `round` or later.
    Snapshot {
        model: bool,
        round: u64,
    },
    SnapshotPart {
        id: u64,
        offset: usize,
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
    Rendezvous(rendezvous::Reply),
    View(Arc<View>),
    Standing(Standing),
    Metrics(Box<Metrics>),
    Roster(RendezvousStatus),
    /// In bits a second.
    Rate(f64),
    CatchUp(Reply<WireShard>),
    Collective(ringsum_protocol::collective::Answer),
    SetUpLog(SetUpLog),
    Snapshot(SnapshotHeader),
    Bytes(ByteBuf),
}

/// Where a member stands.
#[derive(Serialize, Deserialize)]
pub struct Standing {
    pub stalled: bool,
    pub model: Supply,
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

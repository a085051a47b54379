//! Calls: questions that one worker asks another, and their answers. Most come from a worker that
//! is not a member, and none is part of a healthy step.

mod client;
mod hedge;

use std::sync::Arc;

use ringsum_protocol::{Query, Reply, View, WireShard, gather, rendezvous};
use serde::{Deserialize, Serialize};

pub use self::client::{RpcClient, answer, next_request};
pub use self::hedge::{first_response, shuffled};
use crate::desk::{Answer, Order};
use crate::status::{Metrics, RendezvousStatus, TransferStatus};
use crate::timeline::{Span, Trace};

#[derive(Serialize, Deserialize)]
pub enum Request {
    Rendezvous(rendezvous::Query),
    View,
    /// From an observer, to a member or to the host of a rendezvous.
    Status,
    /// From an observer, to the member that joiners ask first.
    Transfers,
    /// To measure its own link, so that the caller can compare.
    Probe,
    CatchUp(Query),
    Gather(gather::Message),
    /// From a command, to any member.
    Order(Order),
    Stacks,
    StartTrace(Trace),
    /// By its id.
    FetchTrace(u64),
}

#[derive(Serialize, Deserialize)]
pub enum Response {
    Done,
    /// Not now, or not from this worker.
    Later,
    Rendezvous(rendezvous::Reply),
    View(Arc<View>),
    Metrics(Box<Metrics>),
    Roster(RendezvousStatus),
    Transfers(Vec<TransferStatus>),
    /// In bits a second.
    Rate(f64),
    CatchUp(Reply<WireShard>),
    /// `None` while the order waits.
    Answer(Option<Answer>),
    Stacks(String),
    Trace(Vec<Span>),
}

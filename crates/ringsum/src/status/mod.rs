//! A job as seen from outside. python/ringsum/watch/status.py mirrors these types, and explains them.
//!
//! Each commit tells every member the whole ring's figures. So an [`Observer`] needs one read of the
//! store and one call to any member, however large the job.

mod observer;
mod vitals;

use std::net::SocketAddr;

use ringsum_protocol::Reason;
use serde::{Deserialize, Serialize};

pub use self::observer::Observer;
pub(crate) use self::vitals::Vitals;

#[derive(Default, Serialize)]
pub struct Status {
    ring: Option<RingView>,
    /// `None` if no member answers.
    pulse: Option<Pulse>,
    lobby: Option<LobbyView>,
    unanswered: Vec<Unanswered>,
}

/// From the record.
#[derive(Serialize)]
struct RingView {
    number: u32,
    workers: usize,
    min_workers: usize,
    members: Vec<MemberView>,
    absent: Vec<AbsenteeView>,
    write_offs: Vec<WriteOffView>,
}

#[derive(Serialize)]
struct MemberView {
    name: String,
    rack: String,
    address: SocketAddr,
    slow: bool,
}

#[derive(Serialize)]
struct AbsenteeView {
    name: String,
    rack: String,
    address: SocketAddr,
    reason: Reason,
    why: String,
    since_step: u64,
    ever_counted: bool,
}

#[derive(Serialize)]
struct WriteOffView {
    worker: String,
    norm: f64,
    step: u64,
}

#[derive(Serialize)]
struct Unanswered {
    name: String,
    address: SocketAddr,
    gone: bool,
    why: String,
}

/// From the host of a job that is still forming.
#[derive(Serialize, Deserialize)]
pub struct LobbyView {
    pub workers: usize,
    pub present: Vec<String>,
    pub quarrel: Option<String>,
}

/// From one member.
#[derive(Serialize, Deserialize)]
pub struct Pulse {
    step: u64,
    refusals: u64,
    seconds_since_commit: f32,
    schedule: String,
    bits: u8,
    changing: bool,
    blocked: Option<String>,
    awaited: Vec<String>,
    silent: Vec<String>,
    /// Oldest first.
    recent: Vec<Sample>,
}

/// One step, over all its members.
#[derive(Serialize, Deserialize)]
struct Sample {
    step: u64,
    period_s: f32,
    exposed_s: f32,
    compression: f32,
    error: f64,
    residual: f64,
    last_in: String,
    late_s: f32,
    bottleneck: Option<(String, String)>,
}

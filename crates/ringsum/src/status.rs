//! A job as seen from outside. python/ringsum/tools/watch/status.py mirrors these types, and explains
//! them.
//!
//! Each commit tells every member the whole ring's figures. So an observer needs one read of the
//! store and a call or three to members, however large the job.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use ringsum_protocol::Reason;
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize)]
pub struct Status {
    pub ring: Option<RingStatus>,
    /// `None` if no member answers.
    pub metrics: Option<Metrics>,
    pub rendezvous: Option<RendezvousStatus>,
    pub transfers: Vec<TransferStatus>,
    pub unanswered: Vec<Unanswered>,
}

impl Status {
    /// The view has the ring's step numbers, and people know the model's.
    pub(crate) fn renumber(&mut self) {
        let (Some(ring), Some(metrics)) = (&mut self.ring, &self.metrics) else { return };
        let ends = ring.absent.iter_mut().map(|absentee| &mut absentee.since_step);
        for step in ends.chain(ring.write_offs.iter_mut().map(|lost| &mut lost.step)) {
            // The member may have yet to enter the view that names it.
            *step = metrics.model_steps.get(step).copied().unwrap_or(metrics.step);
        }
    }
}

/// A worker that is fetching the model.
#[derive(Serialize, Deserialize)]
pub struct TransferStatus {
    pub worker: String,
    pub done_bytes: u64,
    pub total_bytes: u64,
}

/// From the view.
#[derive(Serialize)]
pub struct RingStatus {
    pub number: u32,
    pub may_be_rolled_back: bool,
    pub workers: usize,
    pub min_workers: usize,
    pub members: Vec<MemberStatus>,
    pub absent: Vec<AbsenteeStatus>,
    pub write_offs: Vec<WriteOffStatus>,
}

#[derive(Serialize)]
pub struct MemberStatus {
    pub name: String,
    pub host: String,
    pub rack: String,
    pub address: SocketAddr,
    pub slow: bool,
}

#[derive(Serialize)]
pub struct AbsenteeStatus {
    pub name: String,
    pub host: String,
    pub rack: String,
    pub address: SocketAddr,
    pub reason: Reason,
    pub why: String,
    pub since_step: u64,
    pub ever_counted: bool,
}

#[derive(Serialize)]
pub struct WriteOffStatus {
    pub worker: String,
    pub norm: f64,
    pub step: u64,
}

#[derive(Serialize)]
pub struct Unanswered {
    pub name: String,
    pub address: SocketAddr,
    pub gone: bool,
    pub why: String,
}

/// From the host of a job that is still forming.
#[derive(Serialize, Deserialize)]
pub struct RendezvousStatus {
    pub workers: usize,
    pub present: Vec<String>,
    pub conflict: Option<String>,
}

/// From one member.
#[derive(Serialize, Deserialize)]
pub struct Metrics {
    pub step: u64,
    /// The model's number for each step that the view names.
    pub model_steps: BTreeMap<u64, u64>,
    pub refusals: u64,
    pub seconds_since_commit: f32,
    pub empty_rounds: u64,
    pub schedule: String,
    pub bits: u8,
    pub changing: bool,
    pub blocked: Option<String>,
    pub awaited: Vec<String>,
    pub awaited_in_collective: Vec<String>,
    pub silent: Vec<String>,
    pub skips: BTreeMap<String, u64>,
    pub repeats_work: bool,
    pub stragglers_s: f64,
    pub figures: BTreeMap<String, f64>,
    /// Oldest first.
    pub recent: Vec<Sample>,
    /// Its own, in a recent step on average.
    pub flows: Vec<FlowStatus>,
}

/// What one member sent to another.
#[derive(Clone, Serialize, Deserialize)]
pub struct FlowStatus {
    pub sender: String,
    pub receiver: String,
    pub bytes: f32,
    pub busy_s: f32,
}

/// One step, over all its members.
#[derive(Serialize, Deserialize)]
pub struct Sample {
    pub step: u64,
    pub period_s: f32,
    pub exposed_s: f32,
    pub compression: f32,
    pub error: f64,
    pub residual: f64,
    pub last_in: String,
    pub late_s: f32,
    pub skipped: Vec<String>,
    pub stragglers_s: f32,
    pub bottleneck: Option<(String, String)>,
    pub unevenness: Option<f32>,
    pub split: Option<ringsum_protocol::TimeSplit>,
    pub batch_s: f32,
}

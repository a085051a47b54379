//! What a worker is told when it joins.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ringsum_codec::{Settings, TensorSpec};
use ringsum_plan::Schedule;
use ringsum_protocol::{Launch, Quorum, Timing};
use ringsum_secure::Secret;

use crate::desk::Desk;
use crate::log::Log;

#[derive(Clone)]
pub struct Config {
    pub tensors: Vec<TensorSpec>,
    pub codec: Settings,
    /// An exact tensor of one value, by whose sum [`crate::Outputs`] divides diverted tensors.
    pub divisor: Option<usize>,
    /// So many of the last tensors are absent from most steps, and get chunks of their own.
    pub spare_tensors: usize,
    pub schedule: Schedule,

    /// The store's URL.
    pub coordinator: String,
    pub job: String,
    pub secret: Secret,
    pub quorum: Quorum,
    pub lockstep: Option<Lockstep>,
    pub launch: Launch,

    pub name: String,
    /// Its rank, as its script or launcher counts.
    pub number: Option<i64>,
    /// A digest of what its launcher says of this start. Each start finishes a job only once.
    pub start: u64,
    /// It may enter a job that its start has finished.
    pub rejoins: bool,
    pub host: String,
    pub rack: String,
    /// By default, any port of the address that routes to the coordinator.
    pub listen: Option<SocketAddr>,
    /// What others should dial, if not where we listen. Port 0 means the port that we listen on.
    pub advertise: Option<SocketAddr>,

    pub timing: Timing,
    pub join_timeout: Duration,
    /// How long a worker may be absent before its residual is written off.
    pub write_off_after: Duration,

    /// The caller can save and load its model, so a newcomer is given a copy.
    pub shares_model: bool,
    /// The caller needs no copy of a model to enter a job that has made steps.
    pub is_stateless: bool,
    /// The job's first members, too, start from a copy of one member's model.
    pub same_start: bool,
    /// The caller computes a batch again if it is skipped.
    pub repeats_work: bool,
    /// At least this many rounds are kept for an evicted worker, whatever their size.
    pub history: Option<u64>,
    /// Where the residual outlives this process. By default shared memory, if it has room.
    pub state_dir: Option<PathBuf>,
    /// Threads that encode and decode. By default as many as the model's size calls for.
    pub threads: Option<usize>,
    pub log: Log,
    /// When the job's record begins, if it keeps one.
    pub record_from: Option<Instant>,
    /// Given by a caller that carries out orders.
    pub desk: Option<Arc<Desk>>,
}

/// Every step and collective has all the workers. `quorum` must need them all.
#[derive(Clone, Copy)]
pub struct Lockstep {
    /// How long a pause or a cut is waited out.
    pub patience: Duration,
    /// The whole process ends with the run.
    pub exits_on_loss: bool,
}

impl Config {
    /// How long a connection may take to open, or a small question to be answered. A short
    /// `heartbeat_timeout` suits open links, but not a handshake on a busy machine.
    pub(crate) fn dial_timeout(&self) -> Duration {
        self.timing.heartbeat_timeout.max(Duration::from_secs(2))
    }
}

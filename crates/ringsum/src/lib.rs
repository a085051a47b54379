//! The runtime: a driver of sockets, timers, files and threads around the protocol's `Worker`, which
//! makes every decision.
//!
//! - [`ring`](Ring) is what runs on the caller's thread: its calls, and the tasks that they bring.
//! - `rendezvous` finds the job, or waits with the other workers to bootstrap it.
//! - `node` holds the worker for all threads, gives it their events, and carries out its outputs.
//! - `backend` has the values: the codec, the residual, and where the sums go.
//! - `rpc` is the questions that workers ask one another outside a step.
//! - `net` is connections, and the frames that a step sends on them.
//! - `residual` keeps the residual where it outlives the process.
//! - `observer` looks at a job from outside, and `status` is what it sees.
//! - `record` keeps each round and fault, for `ringsum report`.
//! - `ordering` gives a job an order from outside, and `desk` is where a member takes it.
//! - `registry` is a job's keys in the store, and `portable` lays them out for every release.
//! - `watchdog` ends the process after a loss.
//! - `timeline` records what the threads do, when asked to, and `phases` cuts rounds up by it.
//! - `inspection` fetches stacks and timelines from outside.
//! - `stacks` says where the caller is.

mod backend;
mod config;
mod descriptors;
mod desk;
mod failpoint;
mod finished;
mod floats;
mod gone;
mod inspection;
mod job_config;
mod log;
mod memory;
mod net;
mod node;
mod observer;
mod occupancy;
mod ordering;
mod orders;
mod phases;
pub mod portable;
mod record;
mod registry;
mod rendezvous;
mod replaced;
mod report;
mod requeues;
mod residual;
mod ring;
mod rpc;
mod slice_memory;
pub mod stacks;
mod status;
mod timeline;
mod watchdog;

pub use backend::{
    Destination, Gradient, Outputs, Piece, ROWS_EXPANSION, Readable, RowSum, Rows, Shares,
    StepResult, UploadQueue, Writable, serve,
};
pub use config::{Config, Lockstep};
pub use desk::{Answer, Desk, Order};
pub use finished::withdraw_marks;
pub use floats::{Floats, memory_file};
pub use log::Log;
pub use observer::Observer;
pub use record::Recorder;
pub use report::Report;
pub use ring::{Caller, Cancelled, Description, NoState, Ring, SharedState, Sink, Step};
pub use ringsum_protocol::{CallerError, Checkpoint, Error, Level, NOTES_BYTES, Purpose, Refusal};
pub use status::Status;
pub use timeline::{Span, Timeline};
pub use watchdog::exit_if_lost;

pub const VERSION: &str = env!("CARGO_PKG_VERSION");
/// What workers compare. Raise its last number when messages or routes change within one version.
pub const RELEASE: &str = concat!(env!("CARGO_PKG_VERSION"), "+10");

//! The runtime: one worker's links, step engine and residual, around the protocol's state machine.
//!
//! - [`ring`](Ring) is what runs on the caller's thread: joining, stepping, replaying, leaving.
//! - `rendezvous` finds the job, or waits with the other workers to bootstrap it.
//! - `node` holds the state that all threads share, carries out the protocol's outputs, and
//!   catches up with a ring that has gone on without us.
//! - `engine` moves one attempt's chunks through the codec.
//! - `rpc` is the questions that workers ask one another outside a step.
//! - `net` is connections, and the frames that a step sends on them.
//! - `residual` keeps the residual where it outlives the process.
//! - `observer` looks at a job from outside, and `status` is what it sees.
//! - `timeline` records what the threads do, when asked to.

mod config;
mod descriptors;
mod encoding;
mod engine;
mod error;
mod failpoint;
mod floats;
mod history;
mod job_config;
mod log;
mod memory;
mod net;
mod node;
mod observer;
mod registry;
mod rendezvous;
mod report;
mod residual;
mod ring;
mod rpc;
mod slice_memory;
mod status;
mod timeline;

pub use config::Config;
pub use engine::{Destination, Gradient, Outbox, Outputs, Piece, Readable, Refusal, Writable};
pub use error::{CallerError, Error};
pub use floats::Floats;
pub use log::{Level, Log};
pub use node::SetUpLog;
pub use observer::Observer;
pub use report::Report;
pub use ring::{Caller, Checkpoint, Description, NoState, Ring, SharedState, Sink, Step};
pub use ringsum_protocol::collective::{Absence, Key, Place, Wait};
pub use status::Status;
pub use timeline::{Activity, Event, Timeline};

/// Workers of one job must run the same version.
pub const VERSION: &str = env!("CARGO_PKG_VERSION");

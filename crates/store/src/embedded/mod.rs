//! The embedded coordinator, its client, and the messages between them.

mod client;
mod coordinator;
mod disk;

use serde::{Deserialize, Serialize};

pub(crate) use client::Client;
pub use coordinator::Coordinator;

use crate::{VALUE_LIMIT_BYTES, Write};

const MESSAGE_LIMIT_BYTES: usize = VALUE_LIMIT_BYTES + (64 << 10);

#[derive(Serialize, Deserialize)]
enum Request {
    /// Answered with an [`Entry`](crate::Entry).
    Read { key: String },
    /// Answered with whether it was written.
    Write(Write),
    /// Answered with how long the coordinator has been running, if the key is at this version.
    Age { key: String, version: u64 },
}

//! How a worker gets into the ring.
//!
//! It looks for its job, and if none is running, waits in a `lobby` for the rest of the workers. If
//! one is, or whenever it is left out, it must `catch_up` before it may ask for a seat.

mod catch_up;
mod fetch;
mod lobby;

use ringsum_protocol::Worker;

pub use self::catch_up::{CatchUp, keep_up, seek};
pub use self::lobby::find_job;
use crate::error::Error;

fn name_taken(bearer: &Worker) -> Error {
    let Worker { name, address, .. } = bearer;
    Error::Join(format!(
        "a worker named {name} is already running, at {address}; give each worker its own name"
    ))
}

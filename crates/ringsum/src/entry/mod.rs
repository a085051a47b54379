//! How a worker gets into the ring.
//!
//! It looks for its job, and if none is running, waits in a `lobby` for the rest of the workers. If
//! one is, or whenever it is left out, it must `catch_up` before it may ask for a seat.

mod catch_up;
mod fetch;
mod lobby;

use futures_util::stream::{FuturesUnordered, StreamExt};
use ringsum_protocol::{Record, Worker};
use ringsum_secure::random;

pub use self::catch_up::{CatchUp, keep_up, seek};
pub use self::lobby::find_job;
use crate::error::Error;

fn name_taken(bearer: &Worker) -> Error {
    let Worker { name, address, .. } = bearer;
    Error::Join(format!(
        "a worker named {name} is already running, at {address}; give each worker its own name"
    ))
}

/// The members other than `me`, in a random order, so that callers spread over them.
pub fn shuffled<'a>(record: &'a Record, me: &Worker) -> Vec<&'a Worker> {
    let workers = record.members.iter().map(|seat| &seat.worker);
    let mut others = Vec::from_iter(workers.filter(|&worker| worker != me));
    fastrand::Rng::with_seed(random()).shuffle(&mut others);
    others
}

/// The first answer from any of `workers`. The next is called whenever the last fails or is slow.
pub async fn first_answer<'a, T, F: Future<Output = Option<T>>>(
    workers: Vec<&'a Worker>,
    call: impl Fn(&'a Worker) -> F,
) -> Option<T> {
    const HEAD_START: std::time::Duration = std::time::Duration::from_millis(200);
    let mut calls = FuturesUnordered::new();
    for worker in workers {
        calls.push(call(worker));
        if let Ok(Some(Some(answer))) = tokio::time::timeout(HEAD_START, calls.next()).await {
            return Some(answer);
        }
    }
    while let Some(answer) = calls.next().await {
        if answer.is_some() {
            return answer;
        }
    }
    None
}

//! Gets an answer that any of several workers could give.

use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use ringsum_protocol::{Peer, View};
use ringsum_secure::random;

const HEAD_START: Duration = Duration::from_millis(200);

/// The members other than `me`, in a random order, so that callers spread over them.
pub fn shuffled<'a>(view: &'a View, me: &Peer) -> Vec<&'a Peer> {
    let workers = view.members.iter().map(|member| &member.worker);
    let mut others = Vec::from_iter(workers.filter(|&worker| worker != me));
    fastrand::Rng::with_seed(random()).shuffle(&mut others);
    others
}

/// The first answer from any of `workers`. The next is called whenever the last fails or is slow.
pub async fn first_response<'a, T, F: Future<Output = Option<T>>>(
    workers: Vec<&'a Peer>,
    call: impl Fn(&'a Peer) -> F,
) -> Option<T> {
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

//! How often Slurm has requeued an allocation, which fences the runs of its earlier starts.
//!
//! A job's default name holds its step or its first machine, which a requeue may change, so the key
//! is the allocation's. A worker that finds a larger count than its own is a straggler, or else of a
//! new allocation, since Slurm uses its ids again. It challenges that count to learn which.

use std::time::{Duration, Instant};

use ringsum_protocol::Launch;
use ringsum_protocol::encoding::encode;
use ringsum_secure::random;
use ringsum_store::{Store, StoreError};
use tokio::time::sleep;

/// As in `launchers.py`.
pub const GENERATIONS_A_REQUEUE: u64 = 1_000_000_000_000;
/// A live run reads the store three times within this.
pub const CHALLENGE_STANDS_FOR: Duration = Duration::from_secs(6);
const LOOK_EVERY: Duration = Duration::from_millis(500);

pub fn count_of(launch: Launch) -> u64 {
    launch.generation / GENERATIONS_A_REQUEUE
}

/// Whether Slurm has requeued `earlier` as `later`. Generations cannot show that two starts are of
/// one launch, since every launcher counts its own from 0.
pub fn is_requeue_of(later: Launch, earlier: Launch) -> bool {
    later.id == earlier.id && count_of(later) > count_of(earlier)
}

/// Whether the store holds a larger count than ours. If not, it gets ours, with no challenge.
pub async fn is_requeued(store: &Store, launch: Launch) -> Result<bool, StoreError> {
    Ok(larger_count(store, launch).await?.is_some())
}

/// The same for a worker that has just joined: a count that no live run stands by is replaced.
pub async fn is_a_straggler(store: &Store, launch: Launch) -> Result<bool, StoreError> {
    let (key, mut first) = (key_of(launch), None::<(u64, Instant)>);
    while let Some((version, count, challenge)) = larger_count(store, launch).await? {
        match (first, challenge) {
            (None, None) => {
                let ours = random();
                let has_won =
                    store.swap_in_clear(&key, version, &encode(&(count, Some(ours)))).await?;
                first = has_won.then(|| (ours, Instant::now()));
            }
            (None, Some(standing)) => first = Some((standing, Instant::now())),
            (Some((seen, _)), standing) if standing != Some(seen) => return Ok(true),
            (Some((_, at)), _) if at.elapsed() < CHALLENGE_STANDS_FOR => sleep(LOOK_EVERY).await,
            _ => {
                _ = store
                    .swap_in_clear(&key, version, &encode(&(count_of(launch), None::<u64>)))
                    .await?
            }
        }
    }
    Ok(false)
}

/// With its version, and the challenge that stands against it.
async fn larger_count(
    store: &Store,
    launch: Launch,
) -> Result<Option<(u64, u64, Option<u64>)>, StoreError> {
    if launch.id == 0 {
        return Ok(None);
    }
    let (key, ours) = (key_of(launch), (count_of(launch), None));
    loop {
        let entry = store.find(&key).await?.unchecked(); // A requeue may change the secret too.
        let stored = entry.value.and_then(|value| postcard::from_bytes(&value).ok());
        let (count, challenge) = stored.unwrap_or((0, None));
        if count > ours.0 {
            return Ok(Some((entry.version, count, challenge)));
        }
        if (count, challenge) == ours
            || store.swap_in_clear(&key, entry.version, &encode(&ours)).await?
        {
            return Ok(None);
        }
    }
}

fn key_of(launch: Launch) -> String {
    format!("ringsum/{}/requeues", launch.id)
}

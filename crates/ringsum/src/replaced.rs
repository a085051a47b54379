//! Asks the store whether a run has been replaced, even for a worker that has failed.

use std::time::Duration;

use ringsum_protocol::encoding::encode;
use ringsum_protocol::{Launch, Stored};
use ringsum_store::{Store, StoreError};
use tokio::time::timeout;

use crate::config::Config;
use crate::registry::Registry;

/// The caller decides whether to ask again.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// As in `launchers.py`.
pub const GENERATIONS_A_REQUEUE: u64 = 1_000_000_000_000;

/// `None` if the store has not answered, or cannot vouch for another run that it holds.
pub fn is_replaced(config: &Config, run: u64) -> Option<bool> {
    ask(async {
        let registry =
            Registry::open(&config.coordinator, &config.job, &config.secret, config.launch).ok()?;
        registry.note_joined();
        if is_requeued(&registry.store, config.launch, false).await.ok()? {
            return Some(true);
        }
        match registry.inspect_view().await {
            // A store that has come back old may hold an earlier run.
            Ok(Stored { view, may_be_rolled_back, .. }) => {
                let is_another = view.is_some_and(|view| view.run != run);
                (!(is_another && may_be_rolled_back)).then_some(is_another)
            }
            Err(StoreError::Denied(_)) => {
                registry.is_requeued_under_another_secret().await.then_some(true)
            }
            Err(_) => None,
        }
    })
}

/// Fences the runs from before this worker's requeue. If it fails, `is_replaced` tries again.
pub fn note_requeues(config: &Config) {
    if config.launch.id != 0 {
        ask(async {
            let store = Store::open(&config.coordinator, &config.secret).ok()?;
            is_requeued(&store, config.launch, true).await.ok()
        });
    }
}

/// Whether Slurm has requeued our allocation since we began. If not, it stores our own count.
///
/// A job's default name holds its step or its first machine, which a requeue may change, so the key
/// is the allocation's. A new run overwrites any count, since Slurm uses its ids again.
async fn is_requeued(store: &Store, launch: Launch, is_new: bool) -> Result<bool, StoreError> {
    if launch.id == 0 {
        return Ok(false);
    }
    let key = format!("ringsum/{}/requeues", launch.id);
    let ours = launch.generation / GENERATIONS_A_REQUEUE;
    let entry = store.find(&key).await?.unchecked(); // A requeue may change the secret too.
    let stored = entry.value.and_then(|value| postcard::from_bytes(&value).ok()).unwrap_or(0u64);
    let is_requeued = stored > ours && !is_new;
    if stored != ours && !is_requeued {
        store.swap(&key, entry.version, &encode(&ours)).await?;
    }
    Ok(is_requeued)
}

fn ask(asking: impl Future<Output = Option<bool>>) -> Option<bool> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().ok()?;
    let answer = runtime.block_on(async { timeout(LONGEST_WAIT, asking).await });
    runtime.shutdown_background();
    answer.ok()?
}

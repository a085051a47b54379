//! Asks the store whether a run has been replaced, even for a worker that has failed.

use std::time::Duration;

use ringsum_protocol::Stored;
use ringsum_store::StoreError;
use tokio::time::timeout;

use crate::config::Config;
use crate::registry::Registry;
use crate::requeues;

/// The caller decides whether to ask again.
pub const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// `None` if the store has not answered, or cannot vouch for another run that it holds.
pub async fn is_replaced(config: &Config, registry: &Registry, run: u64) -> Option<bool> {
    if requeues::is_requeued(&registry.store, config.launch).await.ok()? {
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
}

/// For a worker that has just joined. It also fences the runs from before this worker's requeue.
pub fn is_a_straggler(config: &Config) -> bool {
    let asking = async |registry: &Registry| {
        requeues::is_a_straggler(&registry.store, config.launch).await.ok()
    };
    config.launch.id != 0 && ask(config, 2 * requeues::CHALLENGE_STANDS_FOR, asking) == Some(true)
}

/// On the caller's thread, with a connection of its own.
pub fn ask<T>(
    config: &Config,
    limit: Duration,
    asking: impl AsyncFnOnce(&Registry) -> Option<T>,
) -> Option<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().ok()?;
    let answer = runtime.block_on(async {
        let registry =
            Registry::open(&config.coordinator, &config.job, &config.secret, config.launch).ok()?;
        registry.note_joined();
        timeout(limit, asking(&registry)).await.ok()?
    });
    runtime.shutdown_background();
    answer
}

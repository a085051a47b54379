//! Asks the store whether a run has been replaced, even for a worker that has failed.

use std::time::Duration;

use ringsum_protocol::Stored;
use ringsum_store::StoreError;
use tokio::time::timeout;

use crate::config::Config;
use crate::registry::Registry;

/// The caller decides whether to ask again.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// `None` if the store has not answered, or cannot vouch for another run that it holds.
pub fn is_replaced(config: &Config, run: u64) -> Option<bool> {
    let asking = async {
        let registry =
            Registry::open(&config.coordinator, &config.job, &config.secret, config.launch).ok()?;
        registry.note_joined();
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
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().ok()?;
    let answer = runtime.block_on(async { timeout(LONGEST_WAIT, asking).await });
    runtime.shutdown_background();
    answer.ok()?
}

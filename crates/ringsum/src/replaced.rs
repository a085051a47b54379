//! Asks the store whether a run has been replaced, even for a worker that has failed.

use std::time::Duration;

use ringsum_protocol::Stored;

use crate::config::Config;
use crate::registry::Registry;

/// The caller decides whether to ask again.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// `None` if the store has not answered.
pub fn is_replaced(config: &Config, run: u64) -> Option<bool> {
    let reading = async {
        let registry = Registry::open(&config.coordinator, &config.job, &config.secret).ok()?;
        tokio::time::timeout(LONGEST_WAIT, registry.inspect_view()).await.ok()?.ok()
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().ok()?;
    let stored = runtime.block_on(reading);
    runtime.shutdown_background();
    // A store that has come back old may hold an earlier run.
    let Stored { view, may_be_rolled_back, .. } = stored?;
    Some(!may_be_rolled_back && view.is_some_and(|view| view.run != run))
}

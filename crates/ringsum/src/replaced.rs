//! Asks the store whether a run has been replaced, even for a worker that has failed.

use std::time::Duration;

use crate::config::Config;
use crate::registry::Registry;

/// A store that is down must not keep a script from saving.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

pub fn is_replaced(config: &Config, run: u64) -> bool {
    let reading = async {
        let registry = Registry::open(&config.coordinator, &config.job, &config.secret).ok()?;
        tokio::time::timeout(LONGEST_WAIT, registry.inspect_view()).await.ok()?.ok()
    };
    let Ok(runtime) = tokio::runtime::Builder::new_current_thread().enable_all().build() else {
        return false;
    };
    let stored = runtime.block_on(reading);
    runtime.shutdown_background();
    // A store that has come back old may hold an earlier run.
    let view = stored.filter(|stored| !stored.may_be_rolled_back).and_then(|stored| stored.view);
    view.is_some_and(|view| view.run != run)
}

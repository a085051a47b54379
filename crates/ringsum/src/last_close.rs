//! A script may close its ring as if it had finished, and then exit with an error.
//!
//! Python tells its exit handlers nothing of `sys.exit(1)`, so the close has been noted in the store
//! by the time that the exit code is known.

use std::time::Duration;

use parking_lot::Mutex;
use ringsum_protocol::rendezvous::RunNote;

use crate::config::Config;
use crate::registry::Registry;

/// A store that is down must not keep a process from ending.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

/// The settings, run, round and process of the last worker that finished. A fork inherits them.
static LAST: Mutex<Option<(Config, u64, u64, u32)>> = Mutex::new(None);

pub fn remember(config: &Config, run: u64, round: u64) {
    *LAST.lock() = Some((config.clone(), run, round, std::process::id()));
}

/// Tells the store that the run which this process closed last has not finished after all.
pub fn note_exit_with_error() {
    let last = LAST.lock().take_if(|(.., pid)| *pid == std::process::id());
    let Some((config, run, round, _)) = last else { return };
    let noting = async move {
        let registry =
            Registry::open(&config.coordinator, &config.job, &config.secret, config.launch).ok()?;
        let amend = |note: &mut RunNote| note.exit_with_error(round);
        let trying = async { while let Ok(false) = registry.amend_note(run, amend).await {} };
        tokio::time::timeout(LONGEST_WAIT, trying).await.ok()
    };
    // A thread that is in `exit` has lost the thread-local values that a runtime needs.
    let thread = std::thread::Builder::new().spawn(move || {
        if let Ok(runtime) = tokio::runtime::Builder::new_current_thread().enable_all().build() {
            runtime.block_on(noting);
            runtime.shutdown_background();
        }
    });
    _ = thread.map(|thread| thread.join());
}

//! Kills this process at a chosen stage of a chosen step, for fault tests.
//!
//! Set `RINGSUM_FAILPOINT` to `stage@step`, such as `voted@12`.

use std::sync::LazyLock;

use rustix::process::{Signal, getpid, kill_process};

// Gains a death at an exact stage, which a signal hits only by luck; by how much was not measured.
// Off since it kills the worker. Set it only in fault tests. See journal/fault-testing.md.
static ARMED: LazyLock<Option<(String, u64)>> = LazyLock::new(|| {
    let setting = std::env::var("RINGSUM_FAILPOINT").ok()?;
    let (stage, step) = setting.split_once('@')?;
    Some((stage.to_owned(), step.parse().ok()?))
});

/// Reads the variable on the script's thread, since no other may while the script sets one.
pub fn arm() {
    LazyLock::force(&ARMED);
}

/// Whether the process is to die at this stage, at this step or the first after it to get there.
pub fn is_armed(stage: &str, step: u64) -> bool {
    ARMED.as_ref().is_some_and(|(armed, from)| armed == stage && step >= *from)
}

pub fn reach(stage: &str, step: u64) {
    if is_armed(stage, step) {
        _ = kill_process(getpid(), Signal::KILL);
    }
}

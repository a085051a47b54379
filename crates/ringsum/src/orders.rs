//! What the environment says about a job's earlier runs.

use std::time::Duration;

use ringsum_protocol::Launch;
use ringsum_protocol::rendezvous::{Orders, StartsOver};

use crate::Error;

fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

pub fn launch() -> Launch {
    let number = |name| variable(name).and_then(|value| value.parse().ok()).unwrap_or(0);
    Launch {
        id: number("SLURM_JOB_ID"),
        generation: number("SLURM_RESTART_COUNT") * 10_u64.pow(12),
        restarts: 0,
    }
}

pub fn from_env() -> Result<Orders, Error> {
    // Lets a job begin again from step 0 under the name of a run that has a checkpoint. There is no
    // gain to measure. Off since a script that failed to resume would then write over that
    // checkpoint. Set it for one launch, to discard a run, or to `always` if no run is ever to be
    // resumed. See journal/bugs/step-0-overwrites-a-checkpoint.md.
    let is_set = |name| variable(name).is_some_and(|value| value != "0");
    // A launcher's restart only inherits it, and would discard the launch's own checkpoints.
    let is_restart = is_set("_RINGSUM_RESTARTED") || is_set("TORCHELASTIC_RESTART_COUNT");
    let starts_over = match variable("RINGSUM_START_OVER").as_deref() {
        Some("always") => StartsOver::Always,
        Some("1") if !is_restart => StartsOver::UnlessRequeued,
        _ => StartsOver::Never,
    };
    let mut orders = Orders { launch: launch(), starts_over, ..Orders::default() };
    if let Some(value) = variable("RINGSUM_REPLACE_AFTER") {
        let seconds = value.parse::<f64>().ok().filter(|seconds| *seconds >= 0.0);
        let seconds = seconds.ok_or_else(|| {
            Error::Join(format!(
                "RINGSUM_REPLACE_AFTER is {value}, and must be a number of seconds"
            ))
        })?;
        // It also sets the ring's lease, which must outlast a tick and a read of the store.
        let seconds = if seconds == 0.0 { seconds } else { seconds.max(1.0) };
        orders.replace_after = Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX);
    }
    Ok(orders)
}

//! What the environment says about a job's earlier runs.

use std::time::Duration;

use ringsum_protocol::rendezvous::{Orders, Predecessor};

use crate::Error;

fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

pub fn from_env() -> Result<Orders, Error> {
    let counts = |name| variable(name).is_some_and(|count| count.trim().parse() != Ok(0.0));
    let predecessor = if counts("RINGSUM_STANDS_IN") {
        Predecessor::MayLive
    } else if counts("RINGSUM_RESTART_COUNT") || counts("TORCHELASTIC_RESTART_COUNT") {
        Predecessor::Ended
    } else {
        Predecessor::Unknown
    };
    let follows = variable("_RINGSUM_FOLLOWS").and_then(|id| id.parse().ok());
    let is_latecomer = counts("_RINGSUM_IS_LATECOMER");
    let mut orders = Orders { predecessor, follows, is_latecomer, ..Orders::default() };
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

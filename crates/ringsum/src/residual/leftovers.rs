//! Removes the residuals of runs that have ended, as a cancelled job leaves on every machine.
//!
//! A residual counts only in its own run, and a run ends with its last process. So the workers that
//! a file lists are asked. Were they wrong, the run would write that residual off aloud.

use std::collections::HashSet;
use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use futures_util::stream::{self, StreamExt};
use ringsum_protocol::{Incarnation, Peer};
use ringsum_secure::{ConnectError, connect};
use tokio::runtime::{Builder, Runtime};
use tokio::time::timeout;

use super::escape;
use super::file::Backing;
use super::folder::shared_memory;
use super::roster::Roster;
use super::slot::roster_in;
use crate::Level;
use crate::config::Config;
use crate::net::{DialError, Identity, OBSERVER, Patience, Purpose};

const PATIENCE: Duration = Duration::from_secs(1);
/// What is left after so long is left to the next worker that starts.
const LONGEST_SWEEP: Duration = Duration::from_secs(5);
const FILES_AT_ONCE: usize = 4;
/// A run of which nobody answers, and which has made no step for so long, has ended.
const SILENT_RUN_ENDS_AFTER: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Sign {
    Gone,
    Silent,
    Alive,
}

/// Before this worker's own files are made, since it may need the room.
pub fn remove_those_of_other_jobs(config: &Config) {
    let ours = format!("{}.", escape(&config.job));
    let is_ours = |stem: &str| stem.strip_prefix(&ours).is_some_and(|name| !name.contains('.'));
    sweep(new_runtime(), config, is_ours, |job, _| job != config.job);
    // `ringsum run` gives each launch a folder of its own, in the same memory as the usual one.
    if std::env::var_os("_RINGSUM_TIDIES").is_some_and(|value| value == "1") {
        let usual = Config { state_dir: None, ..config.clone() };
        sweep(new_runtime(), &usual, is_ours, |job, _| job != config.job);
    }
}

/// After joining, so that the job's workers on this machine have first announced their own losses.
pub fn remove_those_of_earlier_runs<'a>(
    config: &Config,
    running_here: impl Iterator<Item = &'a str>,
) {
    // Or each of a machine's workers would read the files of all the others.
    let stem = |name| format!("{}.{}", escape(&config.job), escape(name));
    let in_use = HashSet::<String>::from_iter(running_here.map(stem));
    // Making a runtime reads the environment. On another thread, that would crash if the script set
    // a variable just then.
    let (runtime, config) = (new_runtime(), config.clone());
    _ = std::thread::Builder::new().spawn(move || {
        sweep(
            runtime,
            &config,
            |stem| in_use.contains(stem),
            |job, age| job == config.job && age > config.write_off_after,
        )
    });
}

fn new_runtime() -> std::io::Result<Runtime> {
    Builder::new_current_thread().enable_all().build()
}

fn sweep(
    runtime: std::io::Result<Runtime>,
    config: &Config,
    stays: impl Fn(&str) -> bool,
    may_go: impl Fn(&str, Duration) -> bool,
) {
    let folder = config.state_dir.clone().map_or_else(shared_memory, Ok);
    let entries = folder.and_then(fs::read_dir).into_iter().flatten().flatten();
    let files = entries.filter(|entry| {
        entry
            .file_name()
            .to_string_lossy()
            .split_once(".residual.")
            .is_some_and(|(stem, _)| !stays(stem))
    });
    let sweeping = stream::iter(files).for_each_concurrent(FILES_AT_ONCE, |file| {
        let removing = remove_if_ended(config, file.path(), &may_go);
        async { _ = removing.await }
    });
    if let Ok(runtime) = runtime {
        _ = runtime.block_on(async { timeout(LONGEST_SWEEP, sweeping).await });
    }
}

async fn remove_if_ended(
    config: &Config,
    path: PathBuf,
    may_go: impl Fn(&str, Duration) -> bool,
) -> Option<()> {
    let file = Backing::find(path.clone()).ok()?;
    let found = roster_in(file.file())?;
    let (roster, age) = (&found.0, SystemTime::now().duration_since(found.1).unwrap_or_default());
    if !may_go(&roster.job, age) || !file.try_lock() {
        return None;
    }
    // A restart that found it locked would have to make a copy.
    file.unlock();
    let signs = roster.workers.iter().map(|&worker| ask(config, roster, worker));
    let has_ended = match futures_util::future::join_all(signs).await.into_iter().max() {
        None | Some(Sign::Gone) => true,
        Some(Sign::Silent) => age > SILENT_RUN_ENDS_AFTER,
        Some(Sign::Alive) => false,
    };
    if has_ended && file.try_lock() && roster_in(file.file())? == found {
        file.remove();
        let line = format!("removed {}, the residual of a run that has ended", path.display());
        config.log.say(Level::Info, line);
    }
    Some(())
}

async fn ask(
    config: &Config,
    roster: &Roster,
    (address, incarnation): (SocketAddr, Incarnation),
) -> Sign {
    match timeout(PATIENCE, connect(address, &config.secret)).await {
        Ok(Ok(_)) => {}
        Ok(Err(ConnectError::Refused)) => return Sign::Gone,
        // That includes a worker with another secret than ours.
        Ok(Err(_)) | Err(_) => return Sign::Silent,
    }
    // A later job may listen on the same port.
    let worker = Peer {
        name: OBSERVER.to_owned(),
        host: String::new(),
        machine: 0,
        number: None,
        rack: String::new(),
        address,
        incarnation,
    };
    let identity = Identity {
        job: roster.job.clone(),
        secret: config.secret.clone(),
        me: Peer { incarnation: Incarnation(ringsum_secure::random()), ..worker.clone() },
        patience: Patience::new(PATIENCE),
        source: None,
    };
    match identity.dial(&worker, Purpose::Call).await {
        Ok(_) => Sign::Alive,
        Err(DialError::Gone) => Sign::Gone,
        Err(_) => Sign::Silent,
    }
}

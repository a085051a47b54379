//! Remembers the runs that this worker's script has been in, for its [`Turn`].

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;

use parking_lot::Mutex;
use ringsum_protocol::encoding::digest;
use ringsum_protocol::rendezvous::{Closed, Runs, Turn};

use crate::config::Config;
use crate::job_config::JobConfig;

/// Each line has a kind of job, a run, and whether that is finished. A run's last line counts.
/// Others say at which round a worker has closed a run.
static LINES: Mutex<String> = Mutex::new(String::new());

/// Under `ringsum run`, all the commands of a worker's shell share their lines. Each start is a session.
fn shared_file() -> Option<PathBuf> {
    // SAFETY: it takes no pointer, and cannot fail for this process.
    let session = unsafe { libc::getsid(0) };
    Some(PathBuf::from(std::env::var_os("_RINGSUM_REPORTS")?).join(format!("turns-{session}")))
}

/// A `Job` has none, since it learns from its folder that it has ended.
fn kind(config: &Config) -> Option<u64> {
    config
        .desk
        .is_none()
        .then(|| digest(&(&config.coordinator, &config.job, JobConfig::of(config))))
}

/// See [`Peer::command`](ringsum_protocol::Peer::command). A lockstep job has none: it also closes
/// to pause, and its resume may differ in some hosts' commands alone.
pub fn command(config: &Config) -> u32 {
    kind(config).filter(|_| config.lockstep.is_none()).map_or(0, |_| config.command | 1)
}

pub fn note(config: &Config, run: u64, is_finished: bool) {
    let Some(kind) = kind(config) else { return };
    let line = format!("{kind} {run} {is_finished}\n");
    LINES.lock().push_str(&line);
    share(&line);
}

fn share(line: &str) {
    if let Some(path) = shared_file() {
        let file = File::options().create(true).append(true).open(path);
        _ = file.and_then(|mut file| file.write_all(line.as_bytes()));
    }
}

/// By job and name, since threads may be workers too.
fn closer(config: &Config) -> String {
    format!("closed {} ", digest(&(&config.job, &config.name)))
}

pub fn note_closed(config: &Config, Closed { run, round }: Closed) {
    let line = format!("{}{run} {round}\n", closer(config));
    LINES.lock().push_str(&line);
    if kind(config).is_some() {
        share(&line);
    }
}

/// The last run of its job that a worker of this name has closed, in this process or its shell.
pub fn last_closed(config: &Config) -> Option<Closed> {
    let shared = shared_file().and_then(|path| fs::read_to_string(path).ok());
    let (lines, closer) = (shared.unwrap_or_default() + &LINES.lock(), closer(config));
    let (run, round) =
        lines.lines().rev().find_map(|it| it.strip_prefix(&closer)?.split_once(' '))?;
    Some(Closed { run: run.parse().ok()?, round: round.parse().ok()? })
}

/// Of the runs other than `current`.
pub fn count(config: &Config, current: Option<u64>) -> Turn {
    let Some(kind) = kind(config).map(|kind| format!("{kind} ")) else { return Turn::default() };
    if config.lockstep.is_some() && config.command == 0 {
        let any = Runs { entered: u64::MAX, finished: 0 };
        return Turn { of_shell: any, of_process: any, has_launcher: false };
    }
    let shared = shared_file().and_then(|path| fs::read_to_string(path).ok());
    let own = LINES.lock();
    Turn {
        of_shell: runs_in(&(shared.unwrap_or_default() + &own), &kind, current),
        of_process: runs_in(&own, &kind, current),
        has_launcher: config.has_launcher,
    }
}

fn runs_in(lines: &str, kind: &str, current: Option<u64>) -> Runs {
    let read = |line: &str| {
        let (run, is_finished) = line.strip_prefix(kind)?.split_once(' ')?;
        Some((run.parse().ok().filter(|&run| Some(run) != current)?, is_finished == "true"))
    };
    let runs = BTreeMap::from_iter(lines.lines().filter_map(read));
    let finished = runs.values().map(|&is_finished| u64::from(is_finished)).sum();
    Runs { entered: runs.len() as u64, finished }
}

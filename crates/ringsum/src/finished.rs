//! Remembers that a worker has finished a job, so that its name serves no second one.
//!
//! Each worker has a *mark* in the store, which holds the start that last finished its job. A process
//! that exits with an error has finished nothing, and withdraws its marks. See
//! journal/a-name-serves-one-job.md.

use std::collections::BTreeMap;
use std::ffi::{c_int, c_void};
use std::sync::Once;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;
use std::{process, ptr, thread};

use futures_util::future::join_all;
use parking_lot::Mutex;
use ringsum_protocol::Launch;
use ringsum_protocol::rendezvous::Closed;
use ringsum_secure::Secret;
use ringsum_store::{Store, StoreError};
use tokio::time::timeout;

use crate::config::Config;
use crate::registry::Registry;

/// A process that runs jobs without end keeps only its latest marks.
const MOST_KEPT: usize = 64;
/// A store that is down must not keep a process from ending.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

/// By job and worker, since threads may be workers too.
static CLOSED: Mutex<BTreeMap<(String, String), Closed>> = Mutex::new(BTreeMap::new());
/// The process that is ending with an error. Rings that it drops on its way out are not finished.
static FAILED: AtomicU32 = AtomicU32::new(0);
static MARKS: Mutex<Vec<Mark>> = Mutex::new(Vec::new());

struct Mark {
    /// A forked child inherits the list, and not the marks.
    process: u32,
    coordinator: String,
    job: String,
    secret: Secret,
    key: String,
    start: u64,
}

unsafe extern "C" {
    /// glibc's. Unlike `atexit`, it gives the exit code.
    fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
}

pub fn note_closed(config: &Config, closed: Closed) {
    CLOSED.lock().insert((config.job.clone(), config.name.clone()), closed);
}

/// The last run of its job that a worker of this name has closed in this process.
pub fn last_closed(config: &Config) -> Option<Closed> {
    CLOSED.lock().get(&(config.job.clone(), config.name.clone())).copied()
}

/// Whether this start of the worker has finished its job. One that rejoins withdraws its mark.
pub async fn bars(config: &Config, store: &Store) -> Result<bool, StoreError> {
    if config.rejoins {
        return withdraw(store, &key_of(config), config.start).await.map(|()| false);
    }
    Ok(version_if_marked(store, &key_of(config), config.start).await?.is_some())
}

pub async fn mark(config: &Config, registry: &Registry) {
    static WATCHES_THE_EXIT: Once = Once::new();
    if config.rejoins || FAILED.load(Relaxed) == process::id() {
        return;
    }
    // SAFETY: the handler ignores its argument, and Python never unloads an extension.
    WATCHES_THE_EXIT.call_once(|| _ = unsafe { on_exit(withdraw_after_an_error, ptr::null_mut()) });
    let (key, start) = (key_of(config), config.start);
    {
        let Config { coordinator, job, secret, .. } = config;
        let (coordinator, job, secret) = (coordinator.clone(), job.clone(), secret.clone());
        let mut marks = MARKS.lock();
        marks.truncate(MOST_KEPT - 1);
        marks.insert(
            0,
            Mark { process: process::id(), coordinator, job, secret, key: key.clone(), start },
        );
    }
    if let Ok(found) = registry.store.find(&key).await {
        _ = registry.store.swap(&key, found.or_missing().version, &start.to_le_bytes()).await;
    }
}

fn key_of(config: &Config) -> String {
    let worker = config.secret.sign(format!("the mark of {}", config.name).as_bytes());
    let worker = u64::from_le_bytes(*worker.first_chunk().expect("a signature is longer"));
    format!("ringsum/{}/finished/{worker:016x}", config.job)
}

async fn version_if_marked(
    store: &Store,
    key: &str,
    start: u64,
) -> Result<Option<u64>, StoreError> {
    let entry = store.find(key).await?.or_missing();
    Ok(entry.value.is_some_and(|value| value == start.to_le_bytes()).then_some(entry.version))
}

async fn withdraw(store: &Store, key: &str, start: u64) -> Result<(), StoreError> {
    match version_if_marked(store, key, start).await? {
        Some(version) => store.swap(key, version, &[]).await.map(drop),
        None => Ok(()),
    }
}

extern "C" fn withdraw_after_an_error(code: c_int, _: *mut c_void) {
    if code != 0 {
        withdraw_marks();
    }
}

/// For a process that is ending with an error.
pub fn withdraw_marks() {
    FAILED.store(process::id(), Relaxed);
    // In a forked child, the lock may be held by a thread that it lacks.
    let mut marks = MARKS.try_lock().map(|mut it| std::mem::take(&mut *it)).unwrap_or_default();
    marks.retain(|mark| mark.process == process::id());
    if marks.is_empty() {
        return;
    }
    // In `exit`, this thread's locals are gone by now.
    let withdrawing = thread::Builder::new().spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().ok()?;
        let all = join_all(marks.iter().map(Mark::withdraw));
        _ = runtime.block_on(async { timeout(LONGEST_WAIT, all).await });
        runtime.shutdown_background();
        Some(())
    });
    _ = withdrawing.map(thread::JoinHandle::join);
}

impl Mark {
    async fn withdraw(&self) -> Result<(), StoreError> {
        let registry =
            Registry::open(&self.coordinator, &self.job, &self.secret, Launch::default())?;
        withdraw(&registry.store, &self.key, self.start).await?;
        loop {
            let note = registry.note().await?;
            let is_ours = note.finished_by == Some(self.start);
            if !is_ours || registry.amend_note(note.run, |note| note.finished_by = None).await? {
                return Ok(());
            }
        }
    }
}

//! Ends the process once its run in lockstep is over, whatever its script is doing.
//!
//! The script has a moment in which to raise, log and end by itself. It may instead have swallowed
//! the error, or be stuck in another library with the GIL held, so nothing here needs Python.

use std::io::Write;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;
use std::{process, thread};

/// `EX_TEMPFAIL`, on which a launcher starts the whole job again.
const LOST: i32 = 75;
/// As Python gives it after a traceback.
const FAILED: i32 = 1;
const GRACE: Duration = Duration::from_millis(1500);

/// The process that is to exit. A forked child inherits this, and is not it.
static DOOMED: AtomicU32 = AtomicU32::new(0);

/// The process whose script has failed while its run was whole. Its other rings then lose the
/// workers that follow it, but a launcher must still be able to tell which came first.
static CULPRIT: AtomicU32 = AtomicU32::new(0);

pub fn set_culprit(is_culprit: bool) {
    // A script that fails of one ring's loss then ends its others.
    let is_culprit = is_culprit && DOOMED.load(Relaxed) != process::id();
    CULPRIT.store(if is_culprit { process::id() } else { 0 }, Relaxed);
}

fn exit_code() -> i32 {
    if CULPRIT.load(Relaxed) == process::id() { FAILED } else { LOST }
}

pub fn exit_soon(why: String) {
    if DOOMED.swap(process::id(), Relaxed) == process::id() {
        return;
    }
    override_exit_code();
    let timer = thread::Builder::new().name("ringsum-watchdog".to_owned()).spawn(|| {
        thread::sleep(GRACE);
        exit_now()
    });
    if timer.is_err() {
        exit_now();
    }
    // Apart from the timer, since a full pipe would block it.
    let line = format!("ringsum: {why}. This process exits with code {}.\n", exit_code());
    _ = thread::Builder::new().spawn(move || std::io::stderr().write_all(line.as_bytes()));
}

fn exit_now() -> ! {
    // SAFETY: it runs no handler, so it may be called from any thread at any time.
    unsafe { libc::_exit(exit_code()) }
}

/// A script that ends within the grace would exit with 1 from a traceback, or even with 0.
pub fn exit_if_lost() {
    if DOOMED.load(Relaxed) == process::id() && exit_code() == LOST {
        // SAFETY: a null pointer asks for all of C's streams. Python has flushed its own.
        unsafe { libc::fflush(std::ptr::null_mut()) };
        exit_now();
    }
}

fn override_exit_code() {
    extern "C" fn at_exit() {
        exit_if_lost();
    }
    // SAFETY: Python never unloads this library.
    unsafe { libc::atexit(at_exit) };
}

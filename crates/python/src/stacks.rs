//! Reads the stacks of Python's threads with `faulthandler`, which needs no help from them.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::fd::AsRawFd;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;
use std::{process, thread};

use parking_lot::Mutex;
use pyo3::prelude::*;
use rustix::fs::{MemfdFlags, memfd_create};

/// A thread that runs Python gives the interpreter's lock up far sooner.
const WAIT_FOR_THE_LOCK: Duration = Duration::from_millis(500);

/// Where `faulthandler` writes, and for which process. A forked child needs its own.
static OUTPUT: Mutex<Option<(File, u32)>> = Mutex::new(None);

fn signal() -> i32 {
    libc::SIGRTMIN() + 11
}

pub fn prepare(py: Python<'_>) -> PyResult<()> {
    let Some(mut output) = OUTPUT.try_lock() else { return Ok(()) }; // It is being read.
    if output.as_ref().is_none_or(|(_, owner)| *owner != process::id()) {
        let file =
            File::from(memfd_create("stacks", MemfdFlags::CLOEXEC).map_err(io::Error::from)?);
        if output.is_none() {
            // SAFETY: it runs no code. `faulthandler` puts this back as the interpreter ends.
            unsafe { libc::signal(signal(), libc::SIG_IGN) };
        }
        py.import("faulthandler")?.call_method1("register", (signal(), file.as_raw_fd()))?;
        *output = Some((file, process::id()));
        _ = ringsum::stacks::READER.set(|| read().unwrap_or_else(|error| error.to_string()));
    }
    Ok(())
}

/// To read a frame as it changes could crash. None changes while we hold the interpreter's lock, or
/// while a thread that is stuck outside Python does.
fn read() -> io::Result<String> {
    let Some((file, _)) = &mut *OUTPUT.lock() else { return Ok(String::new()) };
    let ((has_lock, locked), (_holds, released)) = (channel(), channel::<()>());
    thread::Builder::new().spawn(move || {
        Python::try_attach(|_| {
            _ = has_lock.send(());
            _ = released.recv();
        })
    })?;
    if locked.recv_timeout(WAIT_FOR_THE_LOCK) == Err(RecvTimeoutError::Disconnected) {
        return Err(io::Error::other("its interpreter is ending"));
    }
    file.set_len(0)?;
    file.rewind()?;
    // SAFETY: `prepare` has given the signal a handler, which runs here before this returns.
    unsafe { libc::raise(signal()) };
    let mut text = String::new();
    file.rewind()?;
    file.read_to_string(&mut text)?;
    Ok(text)
}

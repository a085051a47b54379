//! Reads the stacks of Python's threads with `faulthandler`, which needs no help from them.
//!
//! Only a replica's first process is in the ring, so it asks the others for theirs.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Read, Seek, Write};
use std::os::fd::AsRawFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, Instant};
use std::{process, thread};

use parking_lot::Mutex;
use pyo3::prelude::*;
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::net::sockopt::socket_peercred;
use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType, connect, socket_with};
use rustix::process::geteuid;

/// A thread that runs Python gives the interpreter's lock up far sooner.
const WAIT_FOR_THE_LOCK: Duration = Duration::from_millis(500);
/// Less than a command waits for a worker.
const WAIT_FOR_THE_REPLICA: Duration = Duration::from_millis(1500);

/// Where `faulthandler` writes, and for which process. A forked child needs its own.
static OUTPUT: Mutex<Option<(File, u32)>> = Mutex::new(None);

/// Where this process answers, and its id.
static ADDRESS: Mutex<Option<(String, u32)>> = Mutex::new(None);
/// Where each of its replica's processes does.
static REPLICA: Mutex<Vec<String>> = Mutex::new(Vec::new());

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
        REPLICA.lock().clear();
        _ = ringsum::stacks::READER.set(of_the_worker);
    }
    Ok(())
}

/// Gives this process's stacks to its user's other processes, at the address that it returns.
#[pyfunction]
pub fn serve_stacks(py: Python<'_>) -> PyResult<String> {
    prepare(py)?;
    let mut known = ADDRESS.lock();
    if let Some((address, _)) = known.as_ref().filter(|(_, owner)| *owner == process::id()) {
        return Ok(address.clone());
    }
    let address = format!("ringsum-stacks-{:x}", RandomState::new().hash_one(process::id()));
    let listener = UnixListener::bind_addr(&SocketAddr::from_abstract_name(&address)?)?;
    thread::Builder::new().name("ringsum-stacks".into()).spawn(move || {
        for mut asker in listener.incoming().map_while(Result::ok) {
            if socket_peercred(&asker).is_ok_and(|it| it.uid == geteuid()) {
                _ = asker.set_write_timeout(Some(WAIT_FOR_THE_REPLICA));
                _ = asker.write_all(own().as_bytes());
            }
        }
    })?;
    *known = Some((address.clone(), process::id()));
    Ok(address)
}

/// From now on this worker's stacks are those of all these processes.
#[pyfunction]
pub fn join_stacks(addresses: Vec<String>) {
    *REPLICA.lock() = addresses;
}

#[pyfunction]
pub fn replica_stacks(py: Python<'_>) -> String {
    py.detach(of_the_worker)
}

fn of_the_worker() -> String {
    let addresses = REPLICA.lock().clone();
    if addresses.len() > 1 { ask(&addresses) } else { own() }
}

fn own() -> String {
    read().unwrap_or_else(|error| error.to_string())
}

/// All are asked before any is awaited, so one that is stopped delays no other's answer.
fn ask(addresses: &[String]) -> String {
    let deadline = Instant::now() + WAIT_FOR_THE_REPLICA;
    let call = |address: &String| -> io::Result<UnixStream> {
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let socket = socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)?;
        connect(&socket, &SocketAddrUnix::new_abstract_name(address.as_bytes())?)?;
        Ok(socket.into())
    };
    let answer = |mut call: UnixStream| {
        let left = deadline.saturating_duration_since(Instant::now());
        call.set_nonblocking(false)?;
        call.set_read_timeout(Some(left.max(Duration::from_millis(1))))?;
        io::read_to_string(&mut call)
    };
    let calls = Vec::from_iter(addresses.iter().map(call));
    let texts = calls.into_iter().enumerate().map(|(rank, call)| match call.and_then(answer) {
        Ok(text) => format!("Process {rank}:\n{text}"),
        Err(_) => format!("Process {rank}:\n  No answer: it is stopped, or has ended\n"),
    });
    texts.collect()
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

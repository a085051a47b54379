//! Where the caller's threads are. Only the bindings can tell, so they lend a reader.

use std::io::Write;
use std::sync::OnceLock;
use std::thread;

/// It may take a moment, and needs no help from the caller.
pub static READER: OnceLock<fn() -> String> = OnceLock::new();

pub(crate) fn read() -> String {
    READER.get().map(|read| read()).unwrap_or_default()
}

/// To standard error, since the worker's log is read by the very interpreter that may be stuck.
pub(crate) fn log(worker: &str) {
    let head =
        format!("ringsum: {worker} has not come to its ring for too long. Its threads are at:\n");
    _ = thread::Builder::new()
        .spawn(move || std::io::stderr().write_all((head + &read()).as_bytes()));
}

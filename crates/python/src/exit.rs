//! An `atexit` handler cannot change the exit code, and `os._exit` would lose unflushed files.

use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::Relaxed;

use pyo3::prelude::*;

static CODE: AtomicI32 = AtomicI32::new(0);

extern "C" fn exit() {
    std::process::exit(CODE.load(Relaxed));
}

/// The process exits with `code`, once Python has shut down as usual.
#[pyfunction]
pub fn set_exit_code(code: i32) {
    if CODE.swap(code, Relaxed) == 0 {
        // SAFETY: we hold the GIL, and `exit` uses nothing of Python's.
        unsafe { pyo3::ffi::Py_AtExit(Some(exit)) };
    }
}

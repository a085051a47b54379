//! An `atexit` handler can neither read nor change the exit code, and `os._exit` would lose
//! unflushed files.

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

/// Has the store told if this process exits with an error. Only glibc tells a handler the code.
pub fn watch_exit_code() {
    #[cfg(target_env = "gnu")]
    {
        use std::ffi::{c_int, c_void};
        use std::sync::atomic::AtomicU32;

        unsafe extern "C" {
            fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
        }

        /// A forked child inherits the handler, and its exit code says nothing of the job.
        extern "C" fn tell(code: c_int, pid: *mut c_void) {
            if code != 0 && pid.addr() == std::process::id() as usize {
                ringsum::note_exit_with_error();
            }
        }

        static WATCHED: AtomicU32 = AtomicU32::new(0);
        let pid = std::process::id();
        if WATCHED.swap(pid, Relaxed) != pid {
            // SAFETY: Python never unloads this library, and `tell` does not follow the pointer.
            unsafe { on_exit(tell, std::ptr::without_provenance_mut(pid as usize)) };
        }
    }
}

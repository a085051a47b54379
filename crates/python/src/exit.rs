//! An `atexit` handler can neither read nor change the exit code, and `os._exit` would lose
//! unflushed files.

use std::ptr::null_mut;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicPtr, AtomicU32};

use pyo3::prelude::*;
use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous};

static CODE: AtomicI32 = AtomicI32::new(0);
/// The process that has asked for an [`Exit`], and its flag. A forked child's are its parent's.
static OWNER: AtomicU32 = AtomicU32::new(0);
static FLAG: AtomicPtr<AtomicBool> = AtomicPtr::new(null_mut());

/// Tells a forked child whether the process that made this has exited with an error.
#[pyclass(frozen)]
pub struct Exit(&'static AtomicBool);

impl Exit {
    fn of_this_process() -> Option<Self> {
        // SAFETY: the flag is set before its owner, to a page that is never unmapped.
        (OWNER.load(Relaxed) == std::process::id()).then(|| Self(unsafe { &*FLAG.load(Relaxed) }))
    }
}

#[pymethods]
impl Exit {
    #[new]
    fn new() -> std::io::Result<Self> {
        if Self::of_this_process().is_none() {
            let access = ProtFlags::READ | ProtFlags::WRITE;
            // SAFETY: the kernel picks the place. It fills the page with zeros, which are `false`.
            let page = unsafe { mmap_anonymous(null_mut(), 1, access, MapFlags::SHARED) }?;
            FLAG.store(page.cast(), Relaxed);
            OWNER.store(std::process::id(), Relaxed);
        }
        Ok(Self::of_this_process().expect("it has just been made"))
    }

    fn has_failed(&self) -> bool {
        self.0.load(Relaxed)
    }
}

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

        unsafe extern "C" {
            fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
        }

        /// A forked child inherits the handler, and its exit code says nothing of the job.
        extern "C" fn tell(code: c_int, pid: *mut c_void) {
            if code != 0 && pid.addr() == std::process::id() as usize {
                Exit::of_this_process().inspect(|exit| exit.0.store(true, Relaxed));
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

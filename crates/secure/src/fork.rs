//! Keeps a worker's sockets and file locks out of the children that it forks.
//!
//! A data loader forks without `exec`. Its children would keep our connections open after we closed
//! them or died, and our port would go on accepting, so that peers took a dead worker for a silent
//! one. Linux has no `FD_CLOFORK`, so we mark our descriptors, and a child lets go of those that
//! bear the mark before `fork` returns in it.

use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::sync::Once;

use linux_raw_sys::general::{F_GETSIG, F_SETSIG};
use rustix::fs::{Mode, OFlags, RawDir, open};

/// The mark is the choice of signal for `O_ASYNC`, which we never turn on. The kernel keeps it with
/// the open file, so there is no list to lock across a fork, or to outlive a descriptor.
const MARK: libc::c_int = libc::SIGSTKFLT;

/// Does for `fork` what `FD_CLOEXEC` does for `exec`.
pub fn close_on_fork(descriptor: &impl AsFd) {
    static REGISTERED: Once = Once::new();
    // SAFETY: the handler makes only system calls, which is safe in the child of a threaded parent.
    REGISTERED.call_once(|| _ = unsafe { libc::pthread_atfork(None, None, Some(release_marked)) });
    // SAFETY: the descriptor is open, and this command takes an integer.
    unsafe { libc::fcntl(descriptor.as_fd().as_raw_fd(), F_SETSIG as _, MARK) };
}

/// Each becomes `/dev/null`. Were it closed, its number could be reused while an owner remembers it.
extern "C" fn release_marked() {
    let read = |path| open(path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty());
    let (Ok(listing), Ok(null)) = (read(c"/proc/self/fd"), read(c"/dev/null")) else { return };
    let mut buffer = [MaybeUninit::uninit(); 4096];
    let mut entries = RawDir::new(listing, &mut buffer);
    while let Some(Ok(entry)) = entries.next() {
        let name = entry.file_name().to_str().ok();
        let Some(descriptor) = name.and_then(|name| name.parse::<RawFd>().ok()) else { continue };
        // SAFETY: both take integers, and the threads that used a marked descriptor are not here.
        unsafe {
            if libc::fcntl(descriptor, F_GETSIG as _) == MARK {
                libc::dup3(null.as_raw_fd(), descriptor, libc::O_CLOEXEC);
            }
        }
    }
}

//! Keeps a worker's sockets and file locks out of the children that it forks.
//!
//! A data loader forks without `exec`. Its children would keep our connections open after we closed
//! them or died, and our port would go on accepting, so that peers took a dead worker for a silent
//! one. Linux has no `FD_CLOFORK`, so we mark our descriptors, and a child lets go of those that
//! bear the mark before `fork` returns in it.

use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::sync::Once;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::thread::sleep;
use std::time::Duration;

use linux_raw_sys::general::{F_GETSIG, F_SETSIG};
use rustix::fs::{Mode, OFlags, RawDir, open};

/// The mark is the choice of signal for `O_ASYNC`, which we never turn on. The kernel keeps it with
/// the open file, so there is no list to lock across a fork, or to outlive a descriptor.
const MARK: libc::c_int = libc::SIGSTKFLT;
const LOOK_EVERY: Duration = Duration::from_micros(100);

/// How many threads hold a descriptor that may lack the mark, and how many are in `fork`.
static OPENING: AtomicUsize = AtomicUsize::new(0);
static FORKING: AtomicUsize = AtomicUsize::new(0);

/// Runs `open`, which makes a descriptor and gives it to [`close_on_fork`], with no `fork` between
/// the two. It must not wait for anything, or call this again.
pub fn between_forks<T>(open: impl FnOnce() -> T) -> T {
    struct Opening;
    impl Drop for Opening {
        fn drop(&mut self) {
            OPENING.fetch_sub(1, SeqCst);
        }
    }
    watch_forks();
    loop {
        OPENING.fetch_add(1, SeqCst);
        let opening = Opening;
        if FORKING.load(SeqCst) == 0 {
            return open();
        }
        drop(opening);
        sleep(LOOK_EVERY);
    }
}

fn watch_forks() {
    extern "C" fn before() {
        FORKING.fetch_add(1, SeqCst);
        while OPENING.load(SeqCst) > 0 {
            sleep(LOOK_EVERY);
        }
    }
    extern "C" fn in_parent() {
        FORKING.fetch_sub(1, SeqCst);
    }
    extern "C" fn in_child() {
        FORKING.store(0, SeqCst);
        OPENING.store(0, SeqCst);
        release_marked();
    }
    static REGISTERED: Once = Once::new();
    // SAFETY: they make only system calls, which is safe in the child of a threaded parent.
    let register =
        || unsafe { libc::pthread_atfork(Some(before), Some(in_parent), Some(in_child)) };
    REGISTERED.call_once(|| _ = register());
}

/// Does for `fork` what `FD_CLOEXEC` does for `exec`.
pub fn close_on_fork(descriptor: &impl AsFd) {
    watch_forks();
    // SAFETY: the descriptor is open, and this command takes an integer.
    unsafe { libc::fcntl(descriptor.as_fd().as_raw_fd(), F_SETSIG as _, MARK) };
}

/// Each becomes `/dev/null`. Were it closed, its number could be reused while an owner remembers it.
fn release_marked() {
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

//! The process's limit on file descriptors. At that limit no connection opens, and the only symptom
//! is that healthy workers seem silent.

use std::fs::{self, File};

use rustix::io::Errno;
use rustix::process::{Resource, getrlimit, setrlimit};

pub fn raise_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    _ = setrlimit(Resource::Nofile, limit);
}

/// Adds to the account of some trouble that descriptors have run out, if they have.
pub fn note_shortage(trouble: String) -> String {
    match getrlimit(Resource::Nofile).current {
        Some(limit) if are_short(limit) => format!(
            "{trouble}. This process is running out of its {limit} file descriptors, which is the \
             likely cause: raise the hard limit (ulimit -Hn), or run fewer workers in it"
        ),
        _ => trouble,
    }
}

/// Failed connections keep freeing a few, so nearly all in use is as bad as all.
fn are_short(limit: u64) -> bool {
    // Since Linux 6.2 the size of this folder is their number, and before that zero.
    fs::metadata("/proc/self/fd").is_ok_and(|folder| folder.len() >= limit - limit / 10)
        || File::open("/dev/null").is_err_and(|e| Errno::from_io_error(&e) == Some(Errno::MFILE))
}

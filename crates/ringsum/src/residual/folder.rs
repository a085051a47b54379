//! The folder in shared memory, where residuals lie unless the worker is given a `state_dir`.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

/// A `DataLoader` passes its batches through shared memory, and dies of a bus error if that is full.
/// So residuals leave half of it free, or this much of a large one.
const LEFT_FOR_OTHERS: u64 = 4 << 30;

/// This user's own folder in shared memory.
pub fn shared_memory() -> io::Result<PathBuf> {
    let user = rustix::process::geteuid().as_raw();
    let dir = PathBuf::from(format!("/dev/shm/ringsum-{user}"));
    DirBuilder::new().recursive(true).mode(0o700).create(&dir)?;
    if fs::symlink_metadata(&dir)?.uid() != user {
        return Err(io::Error::other(format!("{} belongs to another user", dir.display())));
    }
    Ok(dir)
}

/// Fails unless the script would still have room after so many more bytes.
pub fn check_room(dir: &Path, bytes: u64) -> io::Result<()> {
    let found = rustix::fs::statvfs(dir)?;
    let (size, free) = (found.f_blocks * found.f_frsize, found.f_bavail * found.f_frsize);
    let left = LEFT_FOR_OTHERS.min(size / 2);
    // One that has no limit gives its size as zero.
    if size == 0 || free >= bytes + left {
        return Ok(());
    }
    let [size, left] = [size, left].map(|bytes| bytes >> 20);
    Err(io::Error::other(format!("of its {size} MiB, {left} must stay free for data loaders")))
}

//! The file behind a slot, in a folder that other users, and other jobs, may write to as well.

use std::fs::{self, File, Metadata, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use crate::floats::Floats;

pub struct Backing {
    /// Locked, for as long as we live.
    file: File,
    path: PathBuf,
    /// Where the file is until we are sure that the name is ours.
    draft: Option<PathBuf>,
    /// It held something when we came. That may be the residual of a worker with other tensors,
    /// which the job still wants if it refuses us.
    was_found: bool,
}

impl Backing {
    /// Fails with `ResourceBusy` if the file `is_anothers`, which is told whether a process holds it.
    pub fn open(path: PathBuf, is_anothers: impl Fn(&File, bool) -> bool) -> io::Result<Self> {
        let file = open_ours(&path)?;
        let was_found = file.metadata()?.len() > 0;
        let mut backing = Self { file, path, draft: None, was_found };
        let locked = backing.file.try_lock();
        if is_anothers(&backing.file, matches!(locked, Err(TryLockError::WouldBlock))) {
            return Err(ErrorKind::ResourceBusy.into());
        }
        match locked {
            Ok(()) => {}
            Err(TryLockError::Error(error)) => return Err(error),
            // An earlier life is paused or cut off, and may yet write to its file. It never writes
            // to the version that counts, so a copy has that version whole.
            Err(TryLockError::WouldBlock) => {
                let (draft, file) = create_beside(&backing.path)?;
                let mut held = std::mem::replace(&mut backing.file, file);
                backing.draft = Some(draft);
                backing.file.lock()?;
                io::copy(&mut held, &mut backing.file)?;
            }
        }
        Ok(backing)
    }

    /// A file that another worker of this user has made. It is not locked.
    pub fn find(path: PathBuf) -> io::Result<Self> {
        let found = fs::symlink_metadata(&path)?;
        if !found.is_file() || found.uid() != rustix::process::geteuid().as_raw() {
            return Err(ErrorKind::PermissionDenied.into());
        }
        let file = options().open(&path).inspect(ringsum_secure::close_on_fork)?;
        Ok(Self { file, path, draft: None, was_found: true })
    }

    pub fn file(&self) -> &File {
        &self.file
    }

    /// It fails if a live worker holds the file.
    pub fn try_lock(&self) -> bool {
        self.file.try_lock().is_ok()
    }

    pub fn map(&mut self, len: usize) -> io::Result<Floats> {
        let found = self.file.metadata()?.len();
        // Another model's file stays whole until we are admitted, if there is room for both.
        let is_anothers = self.draft.is_none() && found > 0 && found != 4 * len as u64;
        if is_anothers && let Ok(floats) = self.map_beside(len) {
            return Ok(floats);
        }
        // A larger model's file is cut down, so that the seal's page ends it.
        if found > 4 * len as u64 {
            self.file.set_len(4 * len as u64)?;
        }
        let fresh = found == 0;
        Floats::in_file(&self.file, len).inspect_err(|_| {
            if fresh && self.draft.is_none() {
                _ = fs::remove_file(&self.path);
            }
        })
    }

    fn map_beside(&mut self, len: usize) -> io::Result<Floats> {
        let (draft, file) = create_beside(&self.path)?;
        let beside = Self { file, path: self.path.clone(), draft: Some(draft), was_found: true };
        beside.file.lock()?;
        let floats = Floats::in_file(&beside.file, len)?;
        *self = beside;
        Ok(floats)
    }

    pub fn was_found(&self) -> bool {
        self.was_found
    }

    /// Takes the file's name over from the earlier life that still held it when we started.
    pub fn publish(&mut self) -> io::Result<()> {
        self.draft.take().map_or(Ok(()), |draft| fs::rename(draft, &self.path))
    }

    pub fn is_copy(&self) -> bool {
        self.draft.is_some()
    }

    pub fn unlock(&self) {
        _ = self.file.unlock();
    }

    /// Removes the file, unless a later life has taken its name over.
    pub fn remove(&self) {
        let inode = |found: io::Result<Metadata>| found.ok().map(|found| found.ino());
        if inode(fs::symlink_metadata(&self.path)) == inode(self.file.metadata()) {
            _ = fs::remove_file(&self.path);
        }
    }
}

impl Drop for Backing {
    fn drop(&mut self) {
        if let Some(draft) = &self.draft {
            _ = fs::remove_file(draft);
        }
    }
}

pub fn with_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.extend([".".as_ref(), std::ffi::OsStr::new(suffix)]);
    name.into()
}

/// Makes the file if it is missing. Refuses whatever another user may have left in its place.
fn open_ours(path: &Path) -> io::Result<File> {
    let refused = |why: &str| io::Error::other(format!("{} {why}", path.display()));
    let file = options().create(true).open(path).map_err(|error| match path.is_symlink() {
        true => refused("is a link"),
        false => error,
    })?;
    ringsum_secure::close_on_fork(&file);
    let found = file.metadata()?;
    if !found.is_file() || found.nlink() > 1 {
        return Err(refused("is a link, or not a plain file"));
    }
    let access = |found: &Metadata| (found.uid(), found.mode() & 0o002);
    if access(&found) != (rustix::process::geteuid().as_raw(), 0) {
        // Some file systems give every file one owner and mode, as NFS does to root's.
        let (sample, ours) = create_beside(path)?;
        let usual = ours.metadata();
        _ = fs::remove_file(sample);
        if access(&found) != access(&usual?) {
            return Err(refused("belongs to another user, or others may write to it"));
        }
    }
    Ok(file)
}

fn create_beside(path: &Path) -> io::Result<(PathBuf, File)> {
    let path = with_suffix(path, &format!("{:016x}", ringsum_secure::random()));
    let file = options().create_new(true).open(&path).inspect(ringsum_secure::close_on_fork)?;
    Ok((path, file))
}

fn options() -> fs::OpenOptions {
    let mut options = File::options();
    options.read(true).write(true).truncate(false).mode(0o600).custom_flags(libc::O_NOFOLLOW);
    options
}

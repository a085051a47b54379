//! One version of a residual: a mapped file, with a seal that says which version it is.
//!
//! Writing to the mapping is all that it takes to outlive the process. Nothing is synced, so after
//! a power loss the file may be old or torn: the seal covers the values, and such a file is not
//! used.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use ringsum_protocol::Stamp;

use crate::floats::Floats;
use ringsum_protocol::encoding::{digest, encode};

/// The seal follows the values, and has a page to itself.
const SEAL_FLOATS: usize = 1024;
/// Where in that page one word marks the version as committed. It is apart from the seal, so that
/// setting it is a single write.
const COMMITTED_AT: usize = SEAL_FLOATS - 1;
/// The checksum of a version that has never counted. It stands for zeros, whatever the slot holds.
pub const UNWRITTEN: u64 = 0;

/// Whose files these are, and where.
#[derive(Clone)]
pub struct Home {
    /// Each file's name is this and a suffix. `None` if nothing is to outlive the process.
    pub stem: Option<PathBuf>,
    pub values: usize,
    /// A digest of the worker's name and tensors, so that another's file never passes for ours.
    pub owner: u64,
}

struct Backing {
    /// Locked, for as long as we live.
    file: File,
    path: PathBuf,
    /// Where the file is until we are sure that the name is ours.
    draft: Option<PathBuf>,
}

pub struct Slot {
    floats: Floats,
    home: Home,
    backing: Option<Backing>,
    /// What the seal says, if it holds. The lock also guards the seal's page.
    stamp: Mutex<Option<Stamp>>,
    /// Of the values, unless a step staged them. The protocol hears of those with our vote.
    norm: Option<f64>,
}

impl Slot {
    /// Opens what an earlier life has left, or else makes an empty slot.
    pub fn open(home: &Home, suffix: &str, checksum: impl Fn(&[f32]) -> u64) -> io::Result<Self> {
        let len = home.values + SEAL_FLOATS;
        let backing = home.path(suffix).map(Backing::open).transpose()?;
        let floats = match &backing {
            Some(backing) => backing.map(len)?,
            None => Floats::zeroed(len)?,
        };
        let mut slot =
            Self { floats, home: home.clone(), backing, stamp: Mutex::new(None), norm: None };
        let page = bytemuck::cast_slice(&slot.floats.all_mut()[home.values..]);
        if let Ok((Some(stamp), seal)) = postcard::from_bytes::<(Option<Stamp>, u64)>(page)
            && let sum = stamp.version.counted.map_or(UNWRITTEN, |_| checksum(slot.values_mut()))
            && seal == digest(&(stamp, home.owner, sum))
        {
            *slot.stamp.get_mut() = Some(stamp);
            slot.norm = Some(energy(slot.values_mut()).sqrt());
        }
        Ok(slot)
    }

    pub fn floats(&self) -> &Floats {
        &self.floats
    }

    pub fn values_mut(&mut self) -> &mut [f32] {
        &mut self.floats.all_mut()[..self.home.values]
    }

    pub fn norm(&self) -> Option<f64> {
        self.norm
    }

    pub fn stamp(&self) -> Option<Stamp> {
        *self.stamp.lock()
    }

    /// Declares the values, which have this checksum, to be the version that `stamp` names.
    pub fn seal(&self, stamp: Stamp, checksum: u64) {
        self.write_seal(Some(stamp), digest(&(stamp, self.home.owner, checksum)));
    }

    pub fn unseal(&mut self) {
        self.write_seal(None, 0);
        self.norm = None;
        self.floats.all_mut()[self.home.values + COMMITTED_AT] = 0.0;
    }

    fn write_seal(&self, stamp: Option<Stamp>, seal: u64) {
        let mut current = self.stamp.lock();
        let bytes = encode(&(stamp, seal));
        // SAFETY: through `&self`, the seal's page is reached only here, under the lock.
        let page =
            unsafe { self.floats.slice_mut(self.home.values..self.home.values + COMMITTED_AT) };
        bytemuck::cast_slice_mut(page)[..bytes.len()].copy_from_slice(&bytes);
        *current = stamp;
    }

    pub fn is_committed(&mut self) -> bool {
        self.floats.all_mut()[self.home.values + COMMITTED_AT] == 1.0
    }

    pub fn mark_committed(&mut self) {
        self.floats.all_mut()[self.home.values + COMMITTED_AT] = 1.0;
    }

    /// Takes the file's name over from the earlier life that still held it when we started.
    pub fn publish(&mut self) -> io::Result<()> {
        let Some(backing) = &mut self.backing else { return Ok(()) };
        backing.draft.take().map_or(Ok(()), |draft| fs::rename(draft, &backing.path))
    }

    pub fn unlock(&self) {
        _ = self.backing.as_ref().map(|backing| backing.file.unlock());
    }

    /// Removes the file, unless a later life has taken its name over. The mapping stays usable.
    pub fn remove(&self) {
        let Some(Backing { file, path, .. }) = &self.backing else { return };
        if fs::metadata(path).ok().map(|m| m.ino()) == file.metadata().ok().map(|m| m.ino()) {
            _ = fs::remove_file(path);
        }
    }
}

impl Home {
    pub fn path(&self, suffix: &str) -> Option<PathBuf> {
        self.stem.as_deref().map(|stem| with_suffix(stem, suffix))
    }
}

impl Backing {
    fn open(path: PathBuf) -> io::Result<Self> {
        let open = |path: &Path| {
            File::options()
                .read(true)
                .write(true)
                .create(true)
                .truncate(false)
                .mode(0o600)
                .open(path)
                .inspect(ringsum_secure::close_on_fork)
        };
        let mut backing = Self { file: open(&path)?, path, draft: None };
        match backing.file.try_lock() {
            Ok(()) => {}
            Err(TryLockError::Error(error)) => return Err(error),
            // An earlier life is paused or cut off, and may yet write to its file. It never writes
            // to the version that counts, so a copy has that version whole.
            Err(TryLockError::WouldBlock) => {
                let draft =
                    with_suffix(&backing.path, &format!("{:016x}", ringsum_secure::random()));
                let mut held = std::mem::replace(&mut backing.file, open(&draft)?);
                backing.draft = Some(draft);
                backing.file.lock()?;
                io::copy(&mut held, &mut backing.file)?;
            }
        }
        Ok(backing)
    }

    fn map(&self, len: usize) -> io::Result<Floats> {
        let fresh = self.file.metadata()?.len() == 0;
        Floats::in_file(&self.file, len).inspect_err(|_| {
            if fresh && self.draft.is_none() {
                _ = fs::remove_file(&self.path);
            }
        })
    }
}

impl Drop for Backing {
    fn drop(&mut self) {
        if let Some(draft) = &self.draft {
            _ = fs::remove_file(draft);
        }
    }
}

fn energy(values: &[f32]) -> f64 {
    // Independent sums, so that the compiler can add several at once.
    let mut energies = [0.0_f64; 16];
    for values in values.chunks(energies.len()) {
        for (energy, &value) in energies.iter_mut().zip(values) {
            *energy += f64::from(value).powi(2);
        }
    }
    energies.iter().sum()
}

fn with_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.extend([".".as_ref(), std::ffi::OsStr::new(suffix)]);
    name.into()
}

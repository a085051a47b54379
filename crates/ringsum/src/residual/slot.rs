//! One version of a residual: a mapped file, with a seal that says which version it is.
//!
//! Writing to the mapping is all that it takes to outlive the process. Nothing is synced, so after
//! a power loss the file may be old or torn: the seal covers the values, and such a file is not
//! used.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::{Mutex, RwLock};
use ringsum_codec::Codec;
use ringsum_protocol::Stamp;
use ringsum_store::is_another_live_store;

use super::file::{Backing, with_suffix};
use super::pieces::Pieces;
use crate::floats::Floats;
use ringsum_protocol::encoding::{digest, encode};

/// The seal follows the values, and has a page to itself.
const SEAL_FLOATS: usize = 1024;
/// Where in that page one word marks the version as committed. It is apart from the seal, so that
/// setting it is a single write.
const COMMITTED_AT: usize = SEAL_FLOATS - 1;
/// Where the words up to that one have the last holder's [`Home::store`], and then zeros.
const STORE_AT: usize = SEAL_FLOATS / 4;
const STORE_BYTES: usize = 4 * (COMMITTED_AT - STORE_AT);
/// Where one word, just before those, has [`Slot::loss`].
const LOSS_AT: usize = STORE_AT - 1;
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
    /// The coordinator's URL, unless `stem` stands for that.
    pub store: Option<String>,
}

pub struct Slot {
    floats: Floats,
    home: Home,
    backing: Option<Backing>,
    /// What the seal says, if it holds. The lock also guards the seal's page.
    stamp: Mutex<Option<Stamp>>,
    /// Of the values, unless a step staged them. The protocol hears of those with our vote.
    norm: Option<f64>,
    pieces: RwLock<Pieces>,
    /// It is being staged without some of the version before it.
    follows_loss: AtomicBool,
}

impl Slot {
    /// Opens what an earlier life has left, or else makes an empty slot.
    pub fn open(home: &Home, suffix: &str, codec: &Codec) -> io::Result<Self> {
        let len = home.values + SEAL_FLOATS;
        let mut store = home.store.clone().unwrap_or_default().into_bytes();
        store.resize(STORE_BYTES, 0);
        // While its coordinator is up, a job may yet restart the worker that left the file.
        let is_anothers = |file: &File, is_held| {
            let (Some(ours), theirs) = (&home.store, store_in(file)) else { return false };
            let url = String::from_utf8_lossy(&theirs);
            theirs != store && (is_held || is_another_live_store(url.trim_end_matches('\0'), ours))
        };
        let backing = home.path(suffix).map(|path| Backing::open(path, is_anothers));
        let mut backing = backing.transpose()?;
        let floats = match &mut backing {
            Some(backing) => backing.map(len)?,
            None => Floats::zeroed(len)?,
        };
        let mut slot = Self {
            floats,
            home: home.clone(),
            backing,
            stamp: Mutex::new(None),
            norm: None,
            pieces: RwLock::default(),
            follows_loss: AtomicBool::new(false),
        };
        let place = &mut slot.floats.all_mut()[home.values..][STORE_AT..COMMITTED_AT];
        bytemuck::cast_slice_mut(place).copy_from_slice(&store);
        let page = bytemuck::cast_slice(&slot.floats.all_mut()[home.values..]);
        if let Ok((Some(stamp), seal)) = postcard::from_bytes::<(Option<Stamp>, u64)>(page)
            && let pieces = stamp.version.counted.map(|_| Pieces::of(codec, slot.values_mut()))
            && seal
                == digest(&(stamp, home.owner, pieces.as_ref().map_or(UNWRITTEN, Pieces::total)))
        {
            *slot.stamp.get_mut() = Some(stamp);
            *slot.pieces.get_mut() = pieces.unwrap_or_default();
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

    pub fn note_staged(&self, blocks: Range<usize>, checksum: u64) {
        self.pieces.write().add(blocks, checksum);
    }

    /// Whether these blocks are still as they were staged.
    ///
    /// # Safety
    /// Nothing may be writing to the values.
    pub unsafe fn is_intact(&self, codec: &Codec, blocks: Range<usize>) -> bool {
        self.pieces.read().overlapping(blocks).iter().all(|(piece, checksum)| {
            // SAFETY: the caller's promise.
            let values = unsafe { self.floats.slice(codec.layout().values(piece.clone())) };
            codec.checksum_of(piece.clone(), values) == *checksum
        })
    }

    /// Returns whether it is the first.
    pub fn note_loss(&self) -> bool {
        !self.follows_loss.swap(true, Relaxed)
    }

    pub fn follows_loss(&self) -> bool {
        self.follows_loss.load(Relaxed)
    }

    /// The ring that last dropped a part of this version or an earlier one, until a view says so.
    pub fn loss(&self) -> Option<u32> {
        Some(self.on_loss_word(|word| word.to_bits())).filter(|&ring| ring > 0)
    }

    pub fn set_loss(&self, ring: Option<u32>) {
        self.on_loss_word(|word| *word = f32::from_bits(ring.unwrap_or(0)));
    }

    fn on_loss_word<T>(&self, act: impl FnOnce(&mut f32) -> T) -> T {
        let (_page, at) = (self.stamp.lock(), self.home.values + LOSS_AT);
        // SAFETY: as in `write_seal`.
        act(&mut unsafe { self.floats.slice_mut(at..at + 1) }[0])
    }

    /// Declares the values, which have this checksum, to be the version that `stamp` names.
    pub fn seal(&self, stamp: Stamp, checksum: u64) {
        self.pieces.write().sort();
        self.write_seal(Some(stamp), digest(&(stamp, self.home.owner, checksum)));
    }

    pub fn unseal(&mut self) {
        self.write_seal(None, 0);
        self.norm = None;
        self.pieces.get_mut().clear();
        *self.follows_loss.get_mut() = false;
        self.floats.all_mut()[self.home.values + COMMITTED_AT] = 0.0;
    }

    fn write_seal(&self, stamp: Option<Stamp>, seal: u64) {
        let mut current = self.stamp.lock();
        let bytes = encode(&(stamp, seal));
        // SAFETY: through `&self`, the seal's page is reached only under the lock.
        let page = unsafe { self.floats.slice_mut(self.home.values..self.home.values + LOSS_AT) };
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
        self.backing.as_mut().map_or(Ok(()), Backing::publish)
    }

    /// What the file holds now, if we have only a copy of it.
    pub fn reopen(&self, suffix: &str, codec: &Codec) -> Option<Self> {
        self.backing.as_ref().filter(|backing| backing.is_copy())?;
        Self::open(&self.home, suffix, codec).ok()
    }

    pub fn unlock(&self) {
        self.backing.iter().for_each(Backing::unlock);
    }

    /// Whether this process made the file, and has sealed nothing in it.
    pub fn is_blank(&self) -> bool {
        self.stamp().is_none() && !self.backing.as_ref().is_some_and(Backing::was_found)
    }

    /// Removes the file, unless a later life has taken its name over. The mapping stays usable.
    pub fn remove(&self) {
        self.backing.iter().for_each(Backing::remove);
    }
}

impl Home {
    pub fn path(&self, suffix: &str) -> Option<PathBuf> {
        self.stem.as_deref().map(|stem| with_suffix(stem, suffix))
    }
}

/// It is found from the file's end, since another job's model may be of another size.
fn store_in(file: &File) -> Vec<u8> {
    let (mut store, len) = (vec![0; STORE_BYTES], file.metadata().map_or(0, |found| found.len()));
    if let Some(at) = len.checked_sub(4 * (SEAL_FLOATS - STORE_AT) as u64) {
        _ = file.read_exact_at(&mut store, at);
    }
    store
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

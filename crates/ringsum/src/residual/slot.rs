//! One version of a residual: a mapped file, with a seal that says which version it is.
//!
//! Writing to the mapping is all that it takes to outlive the process. Nothing is synced, so after
//! a power loss the file may be old or torn: the seal covers the values, and such a file is not
//! used.
//!
//! A piece that a step leaves unchanged is not copied, and so a version may *borrow* pieces of the
//! other slot's file. A file has the residual, the codec's second account (`recent`), a list of where its version crosses from one file to
//! the other, the roster's page, and the seal's.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, fence};
use std::time::SystemTime;

use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use ringsum_codec::Codec;
use ringsum_protocol::Stamp;
use ringsum_store::is_another_live_store;

use super::file::{Backing, with_suffix};
use super::pieces::{Piece, Pieces};
use super::roster::Roster;
use crate::floats::Floats;
use ringsum_protocol::encoding::{digest, encode};

/// A file that an earlier life has left is cut into pieces of about this many values.
const VALUES_IN_A_PIECE: usize = 1 << 18;
const CACHE_LINE_FLOATS: usize = 16;
const ROSTER_FLOATS: usize = 1024;
/// The seal comes last, and has a page to itself.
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
    pub blocks: usize,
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
    /// Opens what an earlier life has left, or else makes an empty slot. [`Slot::recall`] follows.
    pub fn open(home: &Home, suffix: &str) -> io::Result<Self> {
        let len = home.seal_at() + SEAL_FLOATS;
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
            // A limit on the size of files may be why there is none, and holds for a nameless one.
            None => {
                Floats::shareable(len).and_then(Floats::filled).or_else(|_| Floats::zeroed(len))?
            }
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
        let place = &mut slot.floats.all_mut()[home.seal_at()..][STORE_AT..COMMITTED_AT];
        bytemuck::cast_slice_mut(place).copy_from_slice(&store);
        Ok(slot)
    }

    /// Takes up the version that an earlier life has sealed here, if its values are whole.
    pub fn recall(&mut self, other: &mut Self, codec: &Codec) {
        let page = bytemuck::cast_slice(&self.floats.all_mut()[self.home.seal_at()..]);
        *self.stamp.get_mut() = None;
        if let Ok((Some(stamp), seal)) = postcard::from_bytes::<(Option<Stamp>, u64)>(page)
            && let pieces = stamp.version.counted.map(|_| self.read_pieces(other, codec))
            && let checksum = pieces.as_ref().map_or(UNWRITTEN, Pieces::checksum)
            && seal == digest(&(stamp, self.home.owner, checksum))
        {
            *self.stamp.get_mut() = Some(stamp);
            *self.pieces.get_mut() = pieces.unwrap_or_default();
            self.norm = Some(self.pieces.get_mut().norm());
        }
    }

    fn read_pieces(&mut self, other: &mut Self, codec: &Codec) -> Pieces {
        let (files, blocks) = ([&*self, &*other], self.home.blocks);
        // SAFETY: we have both slots to ourselves.
        let list = unsafe { self.floats.slice(self.home.list_at()..self.home.roster_at()) };
        let list: &[u32] = bytemuck::cast_slice(list);
        let crossings = list[1..].iter().take(list[0] as usize).map(|&block| block as usize);
        let (mut pieces, mut start) = (Vec::new(), 0);
        for (crossed, end) in crossings.chain([blocks]).map(|end| end.min(blocks)).enumerate() {
            while start < end {
                let is_enough =
                    |&it: &usize| codec.layout().values(start..it).len() >= VALUES_IN_A_PIECE;
                let blocks = start..(start + 1..end).step_by(4).find(is_enough).unwrap_or(end);
                let values = codec.layout().values(blocks.clone());
                // SAFETY: the same.
                let (residual, recent) = unsafe { files[crossed % 2].accounts(values.clone()) };
                start = blocks.end;
                pieces.push(Piece {
                    checksum: codec.checksum_of(blocks.clone(), residual, recent),
                    energy: energy(residual),
                    blocks,
                    values,
                    is_borrowed: crossed % 2 == 1,
                });
            }
        }
        Pieces(pieces)
    }

    /// Brings the version into one file, if it lies in both. That ends the `other` version.
    pub fn gather(&mut self, other: &mut Self) {
        let pieces = self.pieces.get_mut();
        if pieces.crossings().all(|block| block == 0) {
            return;
        }
        other.unseal();
        let (own, others) = (self.floats.all_mut(), other.floats.all_mut());
        for piece in pieces.0.iter_mut().filter(|piece| piece.is_borrowed) {
            for part in [piece.values.clone(), self.home.recent_of(&piece.values)] {
                own[part.clone()].copy_from_slice(&others[part]);
            }
            piece.is_borrowed = false;
        }
        // One word empties the list, so the version is whole whenever the process dies.
        fence(SeqCst);
        own[self.home.list_at()] = 0.0;
    }

    /// The residual of these values in this slot's file, and their second account.
    ///
    /// # Safety
    /// Nobody may write to them while the slices live.
    pub unsafe fn accounts(&self, values: Range<usize>) -> (&[f32], &[u8]) {
        let recent = self.home.recent_of(&values);
        // SAFETY: the caller's promise.
        unsafe { (self.floats.slice(values), bytemuck::cast_slice(self.floats.slice(recent))) }
    }

    /// # Safety
    /// Nobody else may use these values while the slices live.
    #[expect(clippy::mut_from_ref)]
    pub unsafe fn accounts_mut(&self, values: Range<usize>) -> (&mut [f32], &mut [u8]) {
        let (floats, recent) = (&self.floats, self.home.recent_of(&values));
        // SAFETY: the caller's promise, and the two parts are disjoint.
        unsafe { (floats.slice_mut(values), bytemuck::cast_slice_mut(floats.slice_mut(recent))) }
    }

    pub fn floats(&self) -> &Floats {
        &self.floats
    }

    pub fn file(&self) -> Option<&File> {
        self.backing.as_ref().map(Backing::file).or(self.floats.file())
    }

    pub fn pieces(&self) -> RwLockReadGuard<'_, Pieces> {
        self.pieces.read()
    }

    pub fn norm(&self) -> Option<f64> {
        self.norm
    }

    pub fn stamp(&self) -> Option<Stamp> {
        *self.stamp.lock()
    }

    pub fn note_staged(&self, piece: Piece) {
        self.pieces.write().0.push(piece);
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
        let (_page, at) = (self.stamp.lock(), self.home.seal_at() + LOSS_AT);
        // SAFETY: as in `write_seal`.
        act(&mut unsafe { self.floats.slice_mut(at..at + 1) }[0])
    }

    /// Declares the values, which have this checksum, to be the version that `stamp` names.
    pub fn seal(&self, stamp: Stamp, checksum: u64) {
        let mut pieces = self.pieces.write();
        pieces.sort();
        // SAFETY: through `&self`, the list is reached only under the lock of the pieces.
        let list = unsafe { self.floats.slice_mut(self.home.list_at()..self.home.roster_at()) };
        let list: &mut [u32] = bytemuck::cast_slice_mut(list);
        list[0] = 0;
        for block in pieces.crossings() {
            list[0] += 1;
            list[list[0] as usize] = block as u32;
        }
        self.write_seal(Some(stamp), digest(&(stamp, self.home.owner, checksum)));
    }

    pub fn unseal(&mut self) {
        self.write_seal(None, 0);
        self.norm = None;
        self.pieces.get_mut().0.clear();
        *self.follows_loss.get_mut() = false;
        self.floats.all_mut()[self.home.seal_at() + COMMITTED_AT] = 0.0;
    }

    fn write_seal(&self, stamp: Option<Stamp>, seal: u64) {
        let mut current = self.stamp.lock();
        let bytes = encode(&(stamp, seal));
        // SAFETY: through `&self`, the seal's page is reached only under the lock.
        let page =
            unsafe { self.floats.slice_mut(self.home.seal_at()..self.home.seal_at() + LOSS_AT) };
        bytemuck::cast_slice_mut(page)[..bytes.len()].copy_from_slice(&bytes);
        *current = stamp;
    }

    pub fn write_roster(&self, bytes: &[u8]) {
        let _page = self.stamp.lock();
        // SAFETY: through `&self`, the roster's page is reached only under the lock.
        let page = unsafe { self.floats.slice_mut(self.home.roster_at()..self.home.seal_at()) };
        // Only a job whose name is too long to have files can fail to fit.
        _ = bytemuck::cast_slice_mut::<_, u8>(page).write_all(bytes);
    }

    pub fn is_committed(&mut self) -> bool {
        self.floats.all_mut()[self.home.seal_at() + COMMITTED_AT] == 1.0
    }

    pub fn mark_committed(&mut self) {
        self.floats.all_mut()[self.home.seal_at() + COMMITTED_AT] = 1.0;
    }

    /// Takes the file's name over from the earlier life that still held it when we started.
    pub fn publish(&mut self) -> io::Result<()> {
        self.backing.as_mut().map_or(Ok(()), Backing::publish)
    }

    /// What the file holds now, if we have only a copy of it.
    pub fn reopen(&self, suffix: &str) -> Option<Self> {
        self.backing.as_ref().filter(|backing| backing.is_copy())?;
        Self::open(&self.home, suffix).ok()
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
    /// The floats that hold the second account of these values, at four to a float.
    fn recent_of(&self, values: &Range<usize>) -> Range<usize> {
        assert!(values.start.is_multiple_of(4) && values.end.is_multiple_of(4));
        let start = self.values.next_multiple_of(CACHE_LINE_FLOATS);
        start + values.start / 4..start + values.end / 4
    }

    /// The list has the number of crossings, and room for one at each block.
    fn list_at(&self) -> usize {
        self.recent_of(&(0..self.values)).end
    }

    fn roster_at(&self) -> usize {
        self.list_at() + 1 + self.blocks
    }

    fn seal_at(&self) -> usize {
        self.roster_at() + ROSTER_FLOATS
    }

    pub fn path(&self, suffix: &str) -> Option<PathBuf> {
        self.stem.as_deref().map(|stem| with_suffix(stem, suffix))
    }
}

fn store_in(file: &File) -> Vec<u8> {
    read_near_end(file, SEAL_FLOATS - STORE_AT, STORE_BYTES)
}

pub fn roster_in(file: &File) -> Option<(Roster, SystemTime)> {
    Roster::from_bytes(&read_near_end(file, ROSTER_FLOATS + SEAL_FLOATS, 4 * ROSTER_FLOATS))
}

/// Places count from the file's end, since another job's model may be of another size.
fn read_near_end(file: &File, floats_before_end: usize, len: usize) -> Vec<u8> {
    let (mut bytes, end) = (vec![0; len], file.metadata().map_or(0, |found| found.len()));
    if let Some(at) = end.checked_sub(4 * floats_before_end as u64) {
        _ = file.read_exact_at(&mut bytes, at);
    }
    bytes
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

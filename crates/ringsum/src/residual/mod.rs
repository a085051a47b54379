//! A worker's residual files: the version that counts, and the one that is staged beside it.
//!
//! The protocol's [`Holdings`] decides which counts. This only reads and writes them.

mod file;
mod folder;
pub mod leftovers;
mod pieces;
mod roster;
mod slot;

use std::borrow::Cow;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};

use bytemuck::Pod;
use parking_lot::Mutex;
use ringsum_codec::{Codec, Encoded};
use ringsum_protocol::{Attempt, Holdings, ResidualVersion, Settlement, Stamp};

use self::folder::{check_room, shared_memory};
use self::pieces::Piece;
pub use self::roster::Roster;
use self::slot::{Home, Slot, UNWRITTEN};
use crate::backend::heir::Inheritance;
use crate::backend::owed::Share;
use crate::config::Config;
use crate::floats::Floats;
use crate::{Level, Log};
use ringsum_protocol::encoding::digest;

/// Enough for any usual chunk. They are never written, and so take no memory.
static ZEROS: LazyLock<Vec<f32>> = LazyLock::new(|| vec![0.0; 1 << 22]);
/// Of one version: the residual in float32, and the second account in a byte.
const BYTES_PER_VALUE: usize = size_of::<f32>() + size_of::<u8>();

/// What the codec feeds back for some values.
pub struct Accounts<'a> {
    pub residual: Cow<'a, [f32]>,
    /// The same errors, each in units of its own step. Conservation does not depend on it.
    pub recent: Cow<'a, [u8]>,
}

impl Accounts<'_> {
    pub fn zeros(len: usize) -> Self {
        Self { residual: zeros(len), recent: zeros(len) }
    }
}

pub struct Residual {
    slots: [Slot; 2],
    /// The slot that counts. `None` if neither does, which stands for zero.
    current: Option<usize>,
    /// As in [`Position::epoch`](ringsum_protocol::Position::epoch), but counting a load that has
    /// yet to commit. Loading a checkpoint changes only this, and leaves the files alone.
    pub epoch: u64,
    /// Of the latest view. It goes into the files with each version.
    pub roster: Arc<Mutex<Roster>>,
    /// Of the owed sum, which the attempt under way adds to what it reads.
    pub share: Option<Share>,
    /// The values that it takes for zero, before it adds any share or inheritance.
    pub void: Vec<Range<usize>>,
    log: Log,
    /// Of the attempt under way.
    pub inheritance: Option<Inheritance>,
}

impl Residual {
    pub fn open(config: &Config, codec: &Codec) -> io::Result<Self> {
        let open = |stem, store| {
            let (values, blocks) = (codec.layout().buffer_len(), codec.layout().block_count());
            let owner = digest(&(&config.name, &config.tensors));
            Self::open_in(&Home { stem, values, blocks, owner, store }, codec, config)
        };
        let file =
            |tag: &str| format!("{}.{}{tag}.residual", escape(&config.job), escape(&config.name));
        // Jobs on different coordinators may share a name, and a machine.
        let store = digest(&config.coordinator) as u32;
        let tagged = file(&format!(".{store:08x}"));
        // `ringsum run` gives a folder of its own in shared memory, which is no choice of the user's.
        let launchers = std::env::var_os("_RINGSUM_SHARED_STATE_DIR").map(PathBuf::from);
        let launchers = launchers.filter(|dir| Some(dir) == config.state_dir.as_ref());
        if let (Some(dir), None) = (&config.state_dir, &launchers) {
            fs::create_dir_all(dir)?;
            // The plain name is preferred, so that a job which comes back with a new coordinator
            // announces the loss of its old files, and reuses their room.
            if !file::with_suffix(&dir.join(&tagged), "0").exists() {
                match open(Some(dir.join(file(""))), Some(config.coordinator.clone())) {
                    Err(error) if error.kind() == io::ErrorKind::ResourceBusy => {}
                    outcome => return outcome,
                }
            }
            return open(Some(dir.join(tagged)), None);
        }
        let in_shared_memory = |dir: PathBuf| {
            let stem = dir.join(tagged);
            if file::with_suffix(&stem, "0").exists() {
                return open(Some(stem), None);
            }
            check_room(&dir, (2 * BYTES_PER_VALUE * codec.layout().buffer_len()) as u64)?;
            // Other workers may have been starting too.
            open(Some(stem), None).and_then(|residual| check_room(&dir, 0).map(|()| residual))
        };
        let dir =
            launchers.map_or_else(shared_memory, |dir| fs::create_dir_all(&dir).map(|()| dir));
        dir.and_then(in_shared_memory).or_else(|error| {
            let line = format!(
                "shared memory cannot hold the residual ({error}), so it will be written off if \
                 this process dies; set state_dir, or enlarge /dev/shm"
            );
            config.log.say(Level::Warning, line);
            open(None, None)
        })
    }

    fn open_in(home: &Home, codec: &Codec, config: &Config) -> io::Result<Self> {
        let open = |suffix| Slot::open(home, suffix);
        let first = open("0")?;
        let second = open("1").inspect_err(|_| {
            if first.is_blank() {
                first.remove();
            }
        })?;
        let (slots, roster) =
            ([first, second], Roster { job: config.job.clone(), workers: Vec::new() });
        for slot in slots.iter().filter(|slot| slot.is_blank()) {
            slot.write_roster(&roster.to_bytes());
        }
        let (roster, log) = (Arc::new(Mutex::new(roster)), config.log.clone());
        let mut residual = Self {
            slots,
            current: None,
            epoch: 0,
            roster,
            log,
            share: None,
            void: Vec::new(),
            inheritance: None,
        };
        residual.recall(codec);
        Ok(residual)
    }

    fn recall(&mut self, codec: &Codec) {
        let [first, second] = &mut self.slots;
        first.recall(second, codec);
        second.recall(first, codec);
        self.current = None;
    }

    /// See [`Keeper::reread`](ringsum_protocol::Keeper::reread).
    pub fn reread(&mut self, codec: &Codec) {
        let mut is_new = false;
        for (slot, suffix) in self.slots.iter_mut().zip(["0", "1"]) {
            if let Some(fresh) = slot.reopen(suffix) {
                (*slot, is_new) = (fresh, true);
            }
        }
        if is_new {
            self.recall(codec);
        }
    }

    pub fn holdings(&self) -> Holdings {
        Holdings { slots: self.slots.each_ref().map(Slot::stamp) }
    }

    /// The norm of the last residual known to have counted, among those that an earlier life left
    /// here and whose stamp `matches`. If that is zero, it is of the next, which may have counted
    /// unheard. Zero if there is none, and NaN if only a loss is left.
    pub fn leftover(&mut self, matches: impl Fn(Stamp) -> bool) -> f64 {
        let Some(latest) = self.latest(matches) else { return 0.0 };
        let (known, other) = (&self.slots[latest], &self.slots[1 - latest]);
        let is_next = known.stamp().zip(other.stamp()).is_some_and(|(known, other)| {
            other.run == known.run && other.version.counted > known.version.counted
        });
        let is_owed = known.loss().is_some();
        let mut slots = [known].into_iter().chain(is_next.then_some(other));
        let slot = slots.find(|slot| slot.stamp().is_some_and(|s| !s.version.is_zero(0)));
        slot.map_or(if is_owed { f64::NAN } else { 0.0 }, |slot| slot.norm().unwrap_or(f64::NAN))
    }

    fn latest(&mut self, matches: impl Fn(Stamp) -> bool) -> Option<usize> {
        let counted = self.slots.iter_mut().enumerate().filter_map(|(index, slot)| {
            let stamp = slot.stamp().filter(|&stamp| matches(stamp) && slot.is_committed())?;
            Some((stamp.version.counted, index))
        });
        counted.max().map(|(_, index)| index)
    }

    /// Takes the files' names over, if an earlier life still held them when we started.
    pub fn publish(&mut self) -> io::Result<()> {
        self.slots.iter_mut().try_for_each(Slot::publish)
    }

    pub fn settle(&mut self, settlement: Settlement) {
        match settlement {
            Settlement::Use(slot) => {
                self.current = Some(slot);
                self.slots[slot].mark_committed();
            }
            Settlement::StartFromZero(stamp) => {
                let is_of_run = |slot: &&Slot| slot.stamp().is_some_and(|it| it.run == stamp.run);
                let loss = self.slots.iter().filter(is_of_run).filter_map(Slot::loss).max();
                // Another run's residual stays until its slot is needed. If this run is abandoned
                // before its first step, the next one can then announce the loss.
                let kept = self.latest(|old| old.run != stamp.run);
                if kept.is_none() {
                    self.slots.iter_mut().for_each(Slot::unseal);
                }
                self.current = kept;
                self.begin_staging();
                self.slots[self.spare()].set_loss(loss);
                self.seal(stamp, UNWRITTEN);
                self.commit();
            }
            Settlement::Wait => self.current = None,
        }
    }

    /// For a member of a new ring, each of whose chunks must lie in one file.
    pub fn gather(&mut self) {
        let [first, second] = &mut self.slots;
        match self.current {
            Some(0) => first.gather(second),
            Some(_) => second.gather(first),
            None => {}
        }
    }

    pub fn stamp(&self) -> Option<Stamp> {
        self.slots[self.current?].stamp()
    }

    /// The slot that counts, unless it stands for zeros that it may not hold. A flush writes them.
    fn live(&self, epoch: u64) -> Option<&Slot> {
        let is_live = |version: ResidualVersion| version.flushed || !version.is_zero(epoch);
        self.stamp().filter(|stamp| is_live(stamp.version)).map(|_| &self.slots[1 - self.spare()])
    }

    /// That slot, if the attempt under way reads it just as it is.
    fn unchanged(&self) -> Option<&Slot> {
        let is_as_it_is =
            self.void.is_empty() && self.inheritance.is_none() && self.share.is_none();
        self.live(self.epoch).filter(|_| is_as_it_is)
    }

    /// Whatever the epoch, since our load may be outvoted. `None` if a step staged the residual.
    pub fn norm(&self) -> Option<f64> {
        self.live(0).map_or(Some(0.0), Slot::norm)
    }

    /// Both accounts of some `values` in a piece of the current version.
    fn part_of(&self, piece: &Piece, values: Range<usize>) -> (&[f32], &[u8]) {
        let slot = &self.slots[if piece.is_borrowed { self.spare() } else { 1 - self.spare() }];
        // SAFETY: the current version's values are written only through `&mut self`.
        unsafe { slot.accounts(values) }
    }

    /// The residual alone. The range must start and end at multiples of 4, as every block does.
    pub fn values(&self, range: Range<usize>) -> Cow<'_, [f32]> {
        self.account(range, |(residual, _)| residual)
    }

    fn account<'a, T: Pod>(
        &'a self,
        range: Range<usize>,
        pick: impl Fn((&'a [f32], &'a [u8])) -> &'a [T],
    ) -> Cow<'a, [T]> {
        let Some(slot) = self.live(self.epoch) else { return zeros(range.len()) };
        let part = |piece: &Piece| {
            let part = piece.values.start.max(range.start)..piece.values.end.min(range.end);
            pick(self.part_of(piece, part))
        };
        match slot.pieces().overlapping(range.clone()) {
            [only] => part(only).into(),
            pieces => Vec::from_iter(pieces.iter().map(part)).concat().into(),
        }
    }

    /// Whether these values are as they were staged.
    pub fn is_intact(&self, codec: &Codec, range: Range<usize>) -> bool {
        let is_intact = |piece: &Piece| {
            let (residual, recent) = self.part_of(piece, piece.values.clone());
            codec.checksum_of(piece.blocks.clone(), residual, recent) == piece.checksum
        };
        let are_intact =
            |slot: &Slot| slot.pieces().overlapping(range.clone()).iter().all(is_intact);
        self.live(self.epoch).is_none_or(are_intact)
    }

    /// What an attempt feeds back for these values.
    pub fn checked_accounts(&self, codec: &Codec, range: Range<usize>) -> Accounts<'_> {
        let mut accounts = self.intact_accounts(codec, range.clone());
        for void in &self.void {
            let [start, end] = [void.start, void.end].map(|at| at.clamp(range.start, range.end));
            if start < end {
                let part = start - range.start..end - range.start;
                accounts.residual.to_mut()[part.clone()].fill(0.0);
                accounts.recent.to_mut()[part].fill(0);
            }
        }
        self.inheritance.iter().for_each(|it| it.apply(accounts.residual.to_mut(), range.clone()));
        self.share.iter().for_each(|share| share.add_to(accounts.residual.to_mut(), range.clone()));
        accounts
    }

    /// Zeros, if they have changed since they were staged. If the attempt commits,
    /// [`Residual::loss`] then says so.
    fn intact_accounts(&self, codec: &Codec, range: Range<usize>) -> Accounts<'_> {
        if self.is_intact(codec, range.clone()) {
            let recent = self.account(range.clone(), |(_, recent)| recent);
            return Accounts { residual: self.values(range), recent };
        }
        if self.slots[self.spare()].note_loss() {
            let line = "part of this worker's residual fails its checksum, and is dropped; suspect \
                        this machine's memory, or the disk of its state_dir";
            self.log.say(Level::Warning, line.to_owned());
        }
        Accounts::zeros(range.len())
    }

    /// A chunk's accounts, unread, and the checksum that they must have, if it was staged as one.
    pub fn unchecked_accounts(&self, chunk: Range<usize>) -> Option<(&[f32], &[u8], u64)> {
        let pieces = self.unchanged()?.pieces();
        let piece = pieces.overlapping(chunk.clone()).first().filter(|it| it.values == chunk)?;
        let (residual, recent) = self.part_of(piece, chunk);
        Some((residual, recent, piece.checksum))
    }

    /// Both versions' memory, with the files by which another process can map it.
    pub fn regions(&self) -> impl Iterator<Item = (&Floats, &File)> {
        self.slots.iter().filter_map(|slot| Some((slot.floats(), slot.file()?)))
    }

    /// The attempt leaves part of the residual out. If it commits, that is lost.
    pub fn note_dropped(&self, why: &str) {
        if self.slots[self.spare()].note_loss() {
            self.log.say(Level::Warning, format!("part of this worker's residual {why}"));
        }
    }

    /// Whether the current version has a chunk in the spare slot's file.
    fn is_borrowed(&self, chunk: Range<usize>) -> bool {
        let Some(pieces) = self.current.map(|slot| self.slots[slot].pieces()) else { return false };
        let mut sides = pieces.overlapping(chunk).iter().map(|piece| piece.is_borrowed);
        let is_borrowed = sides.next().unwrap_or(false);
        assert!(sides.all(|side| side == is_borrowed), "a new ring gathers the residual");
        is_borrowed
    }

    /// Where an attempt writes a chunk of the next version: in the file that lacks the current one.
    ///
    /// # Safety
    /// Nobody else may have this chunk's.
    #[expect(clippy::mut_from_ref)]
    pub unsafe fn staged(&self, chunk: Range<usize>) -> (&mut [f32], &mut [u8]) {
        let file = self.spare() ^ usize::from(self.is_borrowed(chunk.clone()));
        // SAFETY: the caller's promise, and these values are no part of the current version.
        unsafe { self.slots[file].accounts_mut(chunk) }
    }

    /// A chunk has been written to [`Residual::staged`].
    pub fn note_staged(&self, blocks: Range<usize>, values: Range<usize>, encoded: &Encoded) {
        let (checksum, energy) = (encoded.checksum, encoded.residual_energy);
        let is_borrowed = self.is_borrowed(values.clone());
        self.slots[self.spare()].note_staged(Piece {
            blocks,
            values,
            checksum,
            energy,
            is_borrowed,
        });
    }

    /// Makes a chunk part of the next version where it lies, unread, and returns its checksum and
    /// energy. That works only if it was staged as just this chunk.
    pub fn leave_in_place(&self, chunk: Range<usize>) -> Option<(u64, f64)> {
        let pieces = self.unchanged()?.pieces();
        let piece = pieces.overlapping(chunk.clone()).first().filter(|it| it.values == chunk)?;
        let staged = Piece { is_borrowed: !piece.is_borrowed, ..piece.clone() };
        self.slots[self.spare()].note_staged(staged);
        Some((piece.checksum, piece.energy))
    }

    pub fn is_dropping(&self) -> bool {
        self.slots[self.spare()].follows_loss()
    }

    /// See [`Keeper::loss`](ringsum_protocol::Keeper::loss).
    pub fn loss(&self) -> Option<u32> {
        self.slots[self.current?].loss()
    }

    pub fn forget_loss(&mut self) {
        self.current.into_iter().for_each(|current| self.slots[current].set_loss(None));
    }

    pub fn begin_staging(&mut self) {
        let spare = self.spare();
        self.slots[spare].unseal();
    }

    /// Every piece is staged. From now on `attempt` may commit without our knowledge.
    pub fn seal_staged(&self, attempt: Attempt, flushed: bool, checksum: u64) {
        let stamp = self.stamp().expect("a member's residual is settled");
        let version = ResidualVersion { counted: Some(attempt), flushed, ..stamp.version };
        let stamp = Stamp { version, ..stamp };
        let staged = &self.slots[self.spare()];
        staged.set_loss(staged.follows_loss().then_some(attempt.ring.number).or(self.loss()));
        self.seal(stamp, checksum);
    }

    fn seal(&self, stamp: Stamp, checksum: u64) {
        let roster = self.roster.lock().to_bytes();
        self.slots.iter().for_each(|slot| slot.write_roster(&roster));
        self.slots[self.spare()].seal(stamp, checksum);
    }

    /// Swaps the staged version in.
    pub fn commit(&mut self) {
        let staged = self.spare();
        self.slots[staged].mark_committed();
        (self.current, self.inheritance) = (Some(staged), None);
    }

    pub fn remove_files(&self) {
        self.slots.iter().for_each(Slot::remove);
    }

    /// Lets the next worker of this name use the files in place.
    pub fn unlock_files(&self) {
        // We may be dropped long after, and by then that worker's residual would be in them.
        self.remove_if_blank();
        self.slots.iter().for_each(Slot::unlock);
    }

    /// A worker that never got into its job leaves nothing of its own behind.
    fn remove_if_blank(&self) {
        if self.slots.iter().all(Slot::is_blank) {
            self.remove_files();
        }
    }

    fn spare(&self) -> usize {
        self.current.map_or(0, |current| 1 - current)
    }
}

impl Drop for Residual {
    fn drop(&mut self) {
        self.remove_if_blank();
    }
}

fn zeros<T: Pod>(len: usize) -> Cow<'static, [T]> {
    let shared: &[T] = bytemuck::cast_slice(&ZEROS);
    shared.get(..len).map_or_else(|| vec![T::zeroed(); len].into(), Cow::from)
}

/// Makes any name safe as part of a file's, and keeps different names different.
fn escape(name: &str) -> String {
    let safe = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
    name.bytes().map(|b| if safe(b) { char::from(b).into() } else { format!("%{b:02x}") }).collect()
}

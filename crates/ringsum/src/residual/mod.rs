//! A worker's residual files: the version that counts, and the one that is staged beside it.
//!
//! The protocol's [`Holdings`] decides which counts. This only reads and writes them.

mod inherited;
mod slot;

use std::fs::{self, DirBuilder};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::PathBuf;

use parking_lot::Mutex;
use ringsum_codec::Codec;
use ringsum_protocol::{Attempt, Holdings, ResidualVersion, Settlement, Stamp};

use self::inherited::Inherited;
pub use self::inherited::Leaver;
use self::slot::{Home, Slot};
use crate::config::Config;
use crate::encoding::digest;
use crate::floats::Floats;
use crate::log::Level;

/// A thread sums this many blocks at a time, so that they are still in its cache to be measured.
const BLOCKS_AT_ONCE: usize = 256;

pub struct Residual {
    home: Home,
    slots: [Slot; 2],
    /// The slot that counts. `None` if neither does, which stands for zero.
    current: Option<usize>,
    /// As in [`Holdings::checkpoint`].
    checkpoint: u64,
    pub inherited: Inherited,
}

impl Residual {
    pub fn open(config: &Config, codec: &Codec) -> io::Result<Self> {
        let home = |stem| Home {
            stem,
            values: codec.layout().buffer_len(),
            owner: digest(&(&config.name, &config.tensors)),
        };
        let file =
            |tag: &str| format!("{}.{}{tag}.residual", escape(&config.job), escape(&config.name));
        if let Some(dir) = &config.state_dir {
            fs::create_dir_all(dir)?;
            return Self::open_in(home(Some(dir.join(file("")))), codec);
        }
        // Jobs on different coordinators may share a name, and a machine.
        let tag = format!(".{:08x}", digest(&config.coordinator) as u32);
        let shared = shared_memory().map(|dir| home(Some(dir.join(file(&tag)))));
        shared.and_then(|home| Self::open_in(home, codec)).or_else(|error| {
            let line = format!(
                "shared memory cannot hold the residual ({error}), so it will be written off if \
                 this process dies; set state_dir, or enlarge /dev/shm"
            );
            config.log.say(Level::Warning, line);
            Self::open_in(home(None), codec)
        })
    }

    fn open_in(home: Home, codec: &Codec) -> io::Result<Self> {
        let open = |suffix| Slot::open(&home, suffix, |values| codec.checksum(values));
        let first = open("0")?;
        let second = open("1").inspect_err(|_| {
            if first.stamp().is_none() {
                first.remove();
            }
        })?;
        let inherited =
            Inherited::from_earlier_life(first.stamp().into_iter().chain(second.stamp()));
        Ok(Self { slots: [first, second], current: None, checkpoint: 0, home, inherited })
    }

    pub fn holdings(&self) -> Holdings {
        Holdings { slots: self.slots.each_ref().map(Slot::stamp), checkpoint: self.checkpoint }
    }

    /// The norm of the last residual known to have counted, among those that an earlier life left
    /// here and whose stamp `matches`. Zero if there is none.
    pub fn leftover(&mut self, matches: impl Fn(Stamp) -> bool) -> f64 {
        self.latest(matches).map_or(0.0, |slot| self.slots[slot].norm().unwrap_or(f64::NAN))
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

    pub fn settle(&mut self, settlement: Settlement, codec: &Codec, threads: usize) {
        match settlement {
            Settlement::Use(slot) => {
                self.current = Some(slot);
                self.slots[slot].mark_committed();
            }
            Settlement::StartFromZero(stamp) => {
                // Another run's residual stays until its slot is needed. If this run is abandoned
                // before its first step, the next one can then announce the loss.
                let kept = self.latest(|old| old.run != stamp.run);
                if kept.is_none() {
                    self.slots.iter_mut().for_each(Slot::unseal);
                }
                self.current = kept;
                self.stage(stamp, codec, threads, |_, new, _| new.fill(0.0));
                self.commit();
            }
            Settlement::Wait => self.current = None,
        }
    }

    pub fn checkpoint(&self) -> u64 {
        self.checkpoint
    }

    /// Takes a member's word for the job's last checkpoint. A residual from before it is void.
    pub fn follow_checkpoint(&mut self, checkpoint: u64) {
        self.checkpoint = checkpoint;
        if self.stamp().is_some_and(|stamp| self.holdings().is_outdated(stamp)) {
            self.current = None;
        }
    }

    /// Replaces the values with those of a checkpoint. Without a `stamp`, the job lists no residual
    /// of ours, and only the `checkpoint` is noted.
    pub fn replace(
        &mut self,
        stamp: Option<Stamp>,
        checkpoint: u64,
        codec: &Codec,
        fill: impl FnOnce(&mut [f32]),
    ) {
        (self.checkpoint, self.inherited) = (checkpoint, Inherited::default());
        let Some(stamp) = stamp else { return };
        self.rewrite(Stamp { checkpoint, ..stamp }, codec, fill);
        let replaced = self.spare();
        self.slots[replaced].unseal();
    }

    /// Writes a new version beside the current one, so that a crash leaves one of them whole.
    fn rewrite(&mut self, stamp: Stamp, codec: &Codec, write: impl FnOnce(&mut [f32])) {
        let spare = self.spare();
        let new = &mut self.slots[spare];
        new.unseal();
        write(new.values_mut());
        let checksum = codec.checksum(new.values_mut());
        new.measure();
        new.seal(stamp, checksum);
        self.commit();
    }

    /// Writes the sum of the current version and a leaving worker's to the spare slot. `copy` fills
    /// a slice with the leaver's values, from a given offset on.
    pub fn stage_sum(
        &mut self,
        stamp: Stamp,
        copy: impl Fn(usize, &mut [f32]) + Sync,
        codec: &Codec,
        threads: usize,
    ) {
        self.stage(stamp, codec, threads, |part, new, ours| {
            copy(part.start, new);
            new.iter_mut().zip(ours).for_each(|(theirs, ours)| *theirs += ours);
        });
    }

    /// Writes the spare slot part by part, from the other. The ring may be waiting for this.
    fn stage(
        &mut self,
        stamp: Stamp,
        codec: &Codec,
        threads: usize,
        write: impl Fn(Range<usize>, &mut [f32], &[f32]) + Sync,
    ) {
        let spare = self.spare();
        let [new, old] = self.slots.get_disjoint_mut([spare, 1 - spare]).expect("two slots");
        new.unseal();
        let (layout, old, mut unwritten) = (codec.layout(), &*old.values_mut(), new.values_mut());
        let parts = Mutex::new((0..layout.block_count()).step_by(BLOCKS_AT_ONCE).map(|first| {
            let blocks = first..layout.block_count().min(first + BLOCKS_AT_ONCE);
            let len = layout.values(blocks.clone()).len();
            (blocks, unwritten.split_off_mut(..len).expect("the blocks fill the buffer"))
        }));
        let totals = Mutex::new((0_u64, 0.0));
        let work = || {
            for (blocks, new) in std::iter::from_fn(|| parts.lock().next()) {
                let part = layout.values(blocks.clone());
                write(part.clone(), new, &old[part]);
                let (checksum, energy) = (codec.checksum_of(blocks, new), slot::energy(new));
                let mut totals = totals.lock();
                *totals = (totals.0.wrapping_add(checksum), totals.1 + energy);
            }
        };
        std::thread::scope(|scope| {
            for _ in 1..threads {
                scope.spawn(work);
            }
            work();
        });
        let (checksum, energy) = totals.into_inner();
        new.set_norm(energy.sqrt());
        new.seal(stamp, checksum);
    }

    pub fn stamp(&self) -> Option<Stamp> {
        self.slots[self.current?].stamp()
    }

    /// `None` if a step staged the residual.
    pub fn norm(&self) -> Option<f64> {
        self.current.map_or(Some(0.0), |slot| self.slots[slot].norm())
    }

    /// `None` stands for zero.
    pub fn values(&self) -> Option<&[f32]> {
        // SAFETY: the current slot's values are written only through `&mut self`.
        self.current.map(|slot| unsafe { self.slots[slot].floats().slice(0..self.home.values) })
    }

    /// Where an attempt writes the next version.
    pub fn staged(&self) -> &Floats {
        self.slots[self.spare()].floats()
    }

    pub fn begin_staging(&mut self) {
        let spare = self.spare();
        self.slots[spare].unseal();
    }

    /// Every piece is staged. From now on `attempt` may commit without our knowledge.
    pub fn seal_staged(&self, attempt: Attempt, checksum: u64) {
        let stamp = self.stamp().expect("a member's residual is settled");
        let version = ResidualVersion { counted: Some(attempt), ..stamp.version };
        let stamp = Stamp { version, ..stamp };
        self.slots[self.spare()].seal(stamp, checksum);
    }

    /// Swaps the staged version in.
    pub fn commit(&mut self) {
        let staged = self.spare();
        self.slots[staged].mark_committed();
        self.current = Some(staged);
    }

    pub fn remove_files(&self) {
        self.slots.iter().for_each(Slot::remove);
    }

    /// Lets the next worker of this name use the files in place.
    pub fn unlock_files(&self) {
        self.slots.iter().for_each(Slot::unlock);
    }

    fn spare(&self) -> usize {
        self.current.map_or(0, |current| 1 - current)
    }
}

impl Drop for Residual {
    /// A worker that never got into its job leaves nothing behind.
    fn drop(&mut self) {
        if self.slots.iter().all(|slot| slot.stamp().is_none()) {
            self.remove_files();
        }
    }
}

/// This user's own folder in shared memory.
fn shared_memory() -> io::Result<PathBuf> {
    let user = rustix::process::geteuid().as_raw();
    let dir = PathBuf::from(format!("/dev/shm/ringsum-{user}"));
    DirBuilder::new().recursive(true).mode(0o700).create(&dir)?;
    if fs::symlink_metadata(&dir)?.uid() != user {
        return Err(io::Error::other(format!("{} belongs to another user", dir.display())));
    }
    Ok(dir)
}

/// Makes any name safe as part of a file's, and keeps different names different.
fn escape(name: &str) -> String {
    let safe = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
    name.bytes().map(|b| if safe(b) { char::from(b).into() } else { format!("%{b:02x}") }).collect()
}

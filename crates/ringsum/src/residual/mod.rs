//! A worker's residual: the version that counts, and the one that is being staged beside it.
//!
//! A step can commit with the contribution of a worker that has just died, so a worker cannot know
//! by itself which of the two counts. Both are kept, sealed with their residual versions, and the
//! view says.

mod slot;

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::PathBuf;

use ringsum_codec::Codec;
use ringsum_protocol::{Attempt, ResidualVersion};

pub use self::slot::{Home, Slot, Stamp};
use crate::config::Config;
use crate::encoding::digest;
use crate::floats::Floats;
use crate::log::Level;

pub const HANDOFF: &str = "handoff";

pub struct Residual {
    pub home: Home,
    slots: [Slot; 2],
    /// The slot that counts. `None` if neither does, which stands for zero.
    current: Option<usize>,
    /// A leaving worker's residual, stamped with its tag.
    handoff: Option<Slot>,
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
        let handoff =
            home.path(HANDOFF).filter(|path| path.exists()).map(|_| open(HANDOFF)).transpose()?;
        Ok(Self { slots: [first, second], current: None, handoff, home })
    }

    /// The versions that we could produce, the latest known to have committed first. If none is
    /// known to have, zero comes first.
    pub fn holdings(&mut self) -> Vec<Stamp> {
        let mut held = Vec::from_iter(
            self.slots.iter_mut().filter_map(|slot| Some((slot.is_committed(), slot.stamp()?))),
        );
        held.sort_by_key(|(committed, stamp)| {
            std::cmp::Reverse((*committed, stamp.version.counted))
        });
        let mut stamps = Vec::from_iter(held.iter().map(|(_, stamp)| *stamp));
        if let Some((false, stamp)) = held.first() {
            stamps.insert(0, Stamp { version: ResidualVersion::default(), ..*stamp });
        }
        let with_handoff =
            Vec::from_iter(stamps.iter().filter_map(|&stamp| self.with_handoff(stamp)));
        stamps.extend(with_handoff);
        stamps
    }

    fn with_handoff(&self, Stamp { run, version }: Stamp) -> Option<Stamp> {
        let handoff = self.handoff.as_ref()?.stamp().filter(|handoff| handoff.run == run)?;
        Some(Stamp { run, version: version.with_handoff(handoff.version.handoffs) })
    }

    /// The last step and the norm of a residual that a run other than `run` has left here.
    pub fn orphan(&mut self, run: u64) -> Option<(u64, f64)> {
        let latest = self.holdings().first().copied().filter(|stamp| stamp.run != run)?;
        let slot = self.slots.iter_mut().find(|slot| slot.stamp() == Some(latest))?;
        let energy: f64 = slot.values_mut().iter().map(|&value| f64::from(value).powi(2)).sum();
        Some((latest.version.counted?.step, energy.sqrt()))
    }

    /// Makes the version that the view names the current one. Returns whether we had it.
    ///
    /// Nothing is erased until we are `admitted`, since an outsider's view may be out of date.
    pub fn settle(&mut self, wanted: Stamp, admitted: bool, codec: &Codec) -> io::Result<bool> {
        let find = |matches: &dyn Fn(Stamp) -> bool| {
            (0..2).find(|&slot| self.slots[slot].stamp().is_some_and(matches))
        };
        let (exact, before_handoff) =
            (find(&|s| s == wanted), find(&|s| self.with_handoff(s) == Some(wanted)));
        self.current = exact.or(before_handoff);
        if admitted {
            self.slots.iter_mut().chain(&mut self.handoff).try_for_each(Slot::publish)?;
        }
        match (exact, before_handoff) {
            (Some(slot), _) => self.slots[slot].mark_committed(),
            (None, Some(_)) => {
                let mut handoff = self.handoff.take().expect("with_handoff found it");
                self.rewrite(wanted, codec, |new, old| {
                    let sums =
                        old.iter().zip(handoff.values_mut()).map(|(ours, theirs)| ours + *theirs);
                    new.iter_mut().zip(sums).for_each(|(new, sum)| *new = sum);
                });
                handoff.remove();
            }
            (None, None) if admitted => {
                self.forget();
                self.rewrite(wanted, codec, |new, _| new.fill(0.0));
            }
            (None, None) => {}
        }
        Ok(exact.or(before_handoff).is_some())
    }

    /// Our residual has been handed over or written off, and must never count again.
    pub fn forget(&mut self) {
        self.slots.iter_mut().for_each(Slot::unseal);
        self.current = None;
    }

    /// Replaces the values, from a checkpoint, and keeps the residual version.
    pub fn replace(&mut self, run: u64, codec: &Codec, fill: impl FnOnce(&mut [f32])) {
        let stamp = self.stamp().unwrap_or(Stamp { run, version: ResidualVersion::default() });
        self.rewrite(stamp, codec, |new, _| fill(new));
        let replaced = self.spare();
        self.slots[replaced].unseal();
    }

    /// Writes a new version beside the current one, so that a crash leaves one of them whole.
    fn rewrite(&mut self, stamp: Stamp, codec: &Codec, write: impl FnOnce(&mut [f32], &[f32])) {
        let spare = self.spare();
        let [new, old] = self.slots.get_disjoint_mut([spare, 1 - spare]).expect("two slots");
        new.unseal();
        write(new.values_mut(), old.values_mut());
        let checksum = codec.checksum(new.values_mut());
        new.seal(stamp, checksum);
        self.commit();
    }

    /// Puts away the last handoff, to make room for another, or takes one in.
    pub fn hold_handoff(&mut self, handoff: Option<Slot>) {
        if let Some(old) = std::mem::replace(&mut self.handoff, handoff) {
            old.remove();
        }
    }

    pub fn stamp(&self) -> Option<Stamp> {
        self.slots[self.current?].stamp()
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
        let Stamp { run, version } = self.stamp().expect("a member's residual is settled");
        let stamp = Stamp { run, version: ResidualVersion { counted: Some(attempt), ..version } };
        self.slots[self.spare()].seal(stamp, checksum);
    }

    /// Swaps the staged version in.
    pub fn commit(&mut self) {
        let staged = self.spare();
        self.slots[staged].mark_committed();
        self.current = Some(staged);
    }

    pub fn remove_files(&self) {
        self.slots.iter().chain(&self.handoff).for_each(Slot::remove);
    }

    /// Lets the next worker of this name use the files in place.
    pub fn unlock_files(&self) {
        self.slots.iter().chain(&self.handoff).for_each(Slot::unlock);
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

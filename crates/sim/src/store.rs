//! The store: one value under compare-and-swap, which may be down or full, answer nobody, forget, or
//! come back from a backup.

use std::sync::Arc;
use std::time::Duration;

use ringsum_protocol::rendezvous::RunNote;
use ringsum_protocol::{RingId, Stored, View};

use crate::rng::Rng;

#[derive(Default)]
pub struct Store {
    version: u64,
    pub view: Option<Arc<View>>,
    /// It has restarted, and has not been read since. A write that was delayed may still go
    /// through.
    lacks_process_ids: bool,
    may_be_rolled_back: bool,
    /// Left by a member that found the view gone, so that newcomers can still find the ring.
    pub signpost: Option<Arc<View>>,
    /// What has been written to it since it last lost anything.
    written: Vec<RingId>,
    /// Every state that it has been in during this run of the job.
    pub backups: Vec<Backup>,
    pub down_until: Duration,
    /// Until then it answers reads, and refuses writes.
    pub full_until: Duration,
    /// Of all that a run notes, only its last commit is simulated here.
    pub note: RunNote,
    /// A view of an earlier run, from a backup. To the present run that is as good as nothing.
    pub relic: Option<Arc<View>>,
    /// When it last came back with nothing, as the embedded coordinator does.
    emptied: Option<Duration>,
}

/// The default is an empty store.
#[derive(Clone, Default)]
pub struct Backup {
    version: u64,
    pub view: Option<Arc<View>>,
}

impl Store {
    /// The end of its outage of this kind.
    pub fn outage(&mut self, is_only_full: bool) -> &mut Duration {
        if is_only_full { &mut self.full_until } else { &mut self.down_until }
    }

    pub fn note_of(&mut self, run: u64) -> &mut RunNote {
        if self.note.run != run {
            self.note = RunNote { run, ..RunNote::default() };
        }
        &mut self.note
    }

    pub fn come_back_with(&mut self, Backup { version, view }: Backup, now: Duration) {
        self.emptied = view.is_none().then_some(now);
        (self.version, self.view, self.signpost) = (version, view, None);
        (self.lacks_process_ids, self.relic) = (true, None);
        self.written.clear();
        self.note = RunNote::default();
    }

    /// As in `ringsum_store::Guarded`, the first read after a restart casts doubt on the view.
    pub fn read(&mut self, now: Duration, rng: &mut Rng) -> Stored {
        if std::mem::take(&mut self.lacks_process_ids) {
            self.may_be_rolled_back = true;
            self.hold(self.view.clone(), rng);
        }
        Stored {
            version: self.version,
            view: self.view.clone().or(self.relic.clone()),
            may_be_rolled_back: self.may_be_rolled_back,
            empty_for: self
                .emptied
                .filter(|_| self.view.is_none() && self.relic.is_none())
                .map(|at| now - at),
        }
    }

    pub fn write(&mut self, view: Arc<View>, rng: &mut Rng) {
        if !self.lacks_process_ids {
            self.written.push(view.ring);
        }
        (self.may_be_rolled_back, self.relic) = (false, None);
        self.hold(Some(view), rng);
    }

    fn hold(&mut self, view: Option<Arc<View>>, rng: &mut Rng) {
        (self.version, self.view) = (rng.bits(), view.clone());
        self.backups.push(Backup { version: self.version, view });
    }

    pub fn is_at(&self, version: u64) -> bool {
        self.version == version
    }

    pub fn lacks_process_ids(&self) -> bool {
        self.lacks_process_ids
    }

    pub fn ring(&self) -> Option<RingId> {
        self.view.as_ref().map(|view| view.ring)
    }

    pub fn vouches_for(&self, ring: RingId) -> bool {
        self.ring() == Some(ring) && !self.may_be_rolled_back && !self.lacks_process_ids
    }

    pub fn has_forgotten_since(&self, ring: RingId) -> bool {
        !self.written.contains(&ring)
    }

    pub fn look_up(&self) -> Option<Arc<View>> {
        self.view.clone().or_else(|| self.signpost.clone())
    }
}

pub struct Call {
    pub operation: Operation,
    /// Its caller has been told that it failed, but it may still take effect.
    pub abandoned: bool,
}

pub enum Operation {
    /// It also `tests` that the store takes a write.
    Read {
        tests: bool,
    },
    Swap {
        version: u64,
        view: Arc<View>,
        parent: RingId,
    },
    /// The operator's swap.
    Say {
        version: u64,
        view: Arc<View>,
    },
    LookUp,
    Signpost(Arc<View>),
}

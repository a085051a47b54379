//! The store: one value under compare-and-swap, which may be down, answer nobody, forget, or
//! come back from a backup.

use std::sync::Arc;
use std::time::Duration;

use ringsum_protocol::{Record, RingId, Stored};

use crate::rng::Rng;

#[derive(Default)]
pub struct Store {
    version: u64,
    pub record: Option<Arc<Record>>,
    /// It has restarted, and has not been read since. A write that was delayed may still go through.
    is_unwitnessed: bool,
    is_doubtful: bool,
    /// Left by a member that found the record gone, so that newcomers can still find the ring.
    pub signpost: Option<Arc<Record>>,
    /// What has been written to it since it last lost anything.
    written: Vec<RingId>,
    /// Every state that it has been in during this run of the job.
    pub backups: Vec<Backup>,
    pub down_until: Duration,
}

/// The default is an empty store.
#[derive(Clone, Default)]
pub struct Backup {
    version: u64,
    pub record: Option<Arc<Record>>,
}

impl Store {
    pub fn come_back_with(&mut self, Backup { version, record }: Backup) {
        (self.version, self.record, self.signpost) = (version, record, None);
        self.is_unwitnessed = true;
        self.written.clear();
    }

    /// As in `ringsum_store::Witnessed`, the first read after a restart casts doubt on the record.
    pub fn read(&mut self, rng: &mut Rng) -> Stored {
        if std::mem::take(&mut self.is_unwitnessed) {
            self.is_doubtful = true;
            self.hold(self.record.clone(), rng);
        }
        Stored { version: self.version, record: self.record.clone(), is_doubtful: self.is_doubtful }
    }

    pub fn write(&mut self, record: Arc<Record>, rng: &mut Rng) {
        if !self.is_unwitnessed {
            self.written.push(record.ring);
        }
        self.is_doubtful = false;
        self.hold(Some(record), rng);
    }

    fn hold(&mut self, record: Option<Arc<Record>>, rng: &mut Rng) {
        (self.version, self.record) = (rng.bits(), record.clone());
        self.backups.push(Backup { version: self.version, record });
    }

    pub fn is_at(&self, version: u64) -> bool {
        self.version == version
    }

    pub fn is_unwitnessed(&self) -> bool {
        self.is_unwitnessed
    }

    pub fn ring(&self) -> Option<RingId> {
        self.record.as_ref().map(|record| record.ring)
    }

    pub fn vouches_for(&self, ring: RingId) -> bool {
        self.ring() == Some(ring) && !self.is_doubtful && !self.is_unwitnessed
    }

    pub fn has_forgotten_since(&self, ring: RingId) -> bool {
        !self.written.contains(&ring)
    }

    pub fn look_up(&self) -> Option<Arc<Record>> {
        self.record.clone().or_else(|| self.signpost.clone())
    }
}

pub struct Call {
    pub operation: Operation,
    /// Its caller has been told that it failed, but it may still take effect.
    pub abandoned: bool,
}

pub enum Operation {
    Read,
    Swap { version: u64, record: Arc<Record>, parent: RingId },
    LookUp,
    Signpost(Arc<Record>),
}

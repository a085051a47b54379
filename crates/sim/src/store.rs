//! The store: one value under compare-and-swap, which may be down, answer nobody, forget, or
//! come back from a backup.

use std::sync::Arc;
use std::time::Duration;

use ringsum_protocol::{Incarnation, Record, RingId, Stored};

use crate::agenda::{Event, Input};
use crate::env::{Env, Moment, host_of};
use crate::network::{Fate, STORE};
use crate::rng::Rng;
use crate::trace::{Brief, note};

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

    fn hold(&mut self, record: Option<Arc<Record>>, rng: &mut Rng) {
        (self.version, self.record) = (rng.bits(), record.clone());
        self.backups.push(Backup { version: self.version, record });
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
    operation: Operation,
    /// Its caller has been told that it failed, but it may still take effect.
    abandoned: bool,
}

pub enum Operation {
    Read,
    Swap { version: u64, record: Arc<Record>, parent: RingId },
    LookUp,
    Signpost(Arc<Record>),
}

impl Operation {
    fn failure(&self) -> Option<Input> {
        match self {
            Self::Read => Some(Input::Read(Err("timed out".into()))),
            Self::Swap { .. } => Some(Input::Swapped(Err("timed out".into()))),
            Self::LookUp | Self::Signpost(_) => None,
        }
    }
}

impl Env {
    pub fn reaches_store(&self, host: usize) -> bool {
        self.now() >= self.store.down_until && self.network.connects(host, STORE, self.now())
    }

    pub fn call_store(&mut self, caller: Incarnation, operation: Operation) {
        let now = self.now();
        let arrives = match self.network.carry(host_of(caller), STORE, now, &mut self.rng) {
            Fate::Arrives(at) | Fate::ArrivesTwice(_, at) => Some(at),
            Fate::Lost => None,
        };
        let abandoned = arrives.is_none_or(|at| at > now + self.scenario.store_timeout);
        if abandoned {
            self.fail_call(caller, operation.failure());
        }
        if let Some(at) = arrives {
            self.agenda.at(at, Event::Store(caller, Call { operation, abandoned }));
        }
    }

    pub fn serve(&mut self, caller: Incarnation, Call { operation, abandoned }: Call) {
        let (now, failure) = (self.now(), operation.failure());
        let answer = if now < self.store.down_until { None } else { self.apply(operation) };
        if abandoned {
            return;
        }
        match (answer, self.network.carry(STORE, host_of(caller), now, &mut self.rng)) {
            (Some(answer), Fate::Arrives(at) | Fate::ArrivesTwice(_, at)) => {
                self.agenda.at(at, Event::Process(caller, answer));
            }
            _ => self.fail_call(caller, failure),
        }
    }

    fn apply(&mut self, operation: Operation) -> Option<Input> {
        match operation {
            Operation::Read => Some(Input::Read(Ok(self.store.read(&mut self.rng)))),
            Operation::Swap { version, record, parent } => {
                if version == self.store.version {
                    let Store { record: replaced, is_unwitnessed, .. } = &self.store;
                    self.stats.restorations += u64::from(self.store.is_doubtful);
                    self.checker.lineage.stored(
                        &record,
                        parent,
                        replaced.as_deref(),
                        *is_unwitnessed,
                    );
                    self.write_record(record);
                    self.reached(Moment::Swap);
                }
                Some(Input::Swapped(Ok(())))
            }
            Operation::LookUp => self.store.look_up().map(Input::LookedUp),
            Operation::Signpost(record) => {
                self.store.signpost = Some(record);
                None
            }
        }
    }

    pub fn write_record(&mut self, record: Arc<Record>) {
        note!(self, "store: {}", Brief(&record));
        self.stats.records += 1;
        let store = &mut self.store;
        if !store.is_unwitnessed {
            store.written.push(record.ring);
        }
        store.is_doubtful = false;
        store.hold(Some(record), &mut self.rng);
    }

    fn fail_call(&mut self, caller: Incarnation, failure: Option<Input>) {
        if let Some(failure) = failure {
            let delay = self.rng.up_to(self.scenario.store_timeout);
            self.agenda.after(delay, Event::Process(caller, failure));
        }
    }
}

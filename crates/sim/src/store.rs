//! The store: one value under compare-and-swap, which may be down, answer nobody, forget, or
//! come back from a backup.

use std::sync::Arc;
use std::time::Duration;

use ringsum_protocol::{Incarnation, Record, RingId, Stored};

use crate::agenda::{Event, Input};
use crate::env::{Env, Moment, host_of};
use crate::network::{Fate, STORE};
use crate::trace::{Brief, note};

pub struct Store {
    pub version: u64,
    pub record: Option<Arc<Record>>,
    /// Left by a member that found the record gone, so that newcomers can still find the ring.
    pub signpost: Option<Arc<Record>>,
    /// What has been written to it since it last lost anything.
    written: Vec<RingId>,
    /// Every version and record that it has held in this run of the job.
    pub backups: Vec<(u64, Arc<Record>)>,
    pub down_until: Duration,
}

impl Store {
    pub fn empty(version: u64) -> Self {
        let (record, signpost, written, backups, down_until) = Default::default();
        Self { version, record, signpost, written, backups, down_until }
    }

    pub fn come_back_with(&mut self, version: u64, record: Option<Arc<Record>>) {
        (self.version, self.record, self.signpost) = (version, record, None);
        self.written.clear();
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
            Operation::Read => {
                let (version, record) = (self.store.version, self.store.record.clone());
                Some(Input::Read(Ok(Stored { version, record })))
            }
            Operation::Swap { version, record, parent } => {
                let current = version == self.store.version;
                if current {
                    self.stats.restorations += u64::from(self.store.record.is_none());
                    self.checker.lineage.stored(
                        &record,
                        parent,
                        version,
                        self.store.record.as_deref(),
                    );
                    self.write_record(record);
                    self.reached(Moment::Swap);
                }
                Some(Input::Swapped(Ok(current)))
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
        self.store.written.push(record.ring);
        self.store.version = self.rng.bits();
        self.store.backups.retain(|(_, old)| old.run == record.run);
        self.store.backups.push((self.store.version, record.clone()));
        self.store.record = Some(record);
    }

    fn fail_call(&mut self, caller: Incarnation, failure: Option<Input>) {
        if let Some(failure) = failure {
            let delay = self.rng.up_to(self.scenario.store_timeout);
            self.agenda.after(delay, Event::Process(caller, failure));
        }
    }
}

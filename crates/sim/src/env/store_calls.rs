//! Calls to the store, which may be late, lost or unanswered, and may take effect all the same.

use std::sync::Arc;

use ringsum_protocol::{Incarnation, Record};

use super::{Env, Moment, host_of};
use crate::agenda::{Event, Input};
use crate::network::{Fate, STORE};
use crate::store::{Call, Operation};
use crate::trace::{Brief, note};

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
            self.fail_call(caller, failure(&operation));
        }
        if let Some(at) = arrives {
            self.agenda.at(at, Event::Store(caller, Call { operation, abandoned }));
        }
    }

    pub fn serve(&mut self, caller: Incarnation, Call { operation, abandoned }: Call) {
        let (now, failure) = (self.now(), failure(&operation));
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
                if self.store.is_at(version) {
                    let (replaced, delayed) = (self.store.ring(), self.store.is_unwitnessed());
                    self.stats.restorations += u64::from(record.restored || record.ring == parent);
                    self.checker.lineage.stored(&record, parent, replaced, delayed);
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
        self.store.write(record, &mut self.rng);
    }

    fn fail_call(&mut self, caller: Incarnation, failure: Option<Input>) {
        if let Some(failure) = failure {
            let delay = self.rng.up_to(self.scenario.store_timeout);
            self.agenda.after(delay, Event::Process(caller, failure));
        }
    }
}

fn failure(operation: &Operation) -> Option<Input> {
    match operation {
        Operation::Read => Some(Input::Read(Err("timed out".into()))),
        Operation::Swap { .. } => Some(Input::Swapped(Err("timed out".into()))),
        Operation::LookUp | Operation::Signpost(_) => None,
    }
}

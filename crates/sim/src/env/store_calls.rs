//! Calls to the store, which may be late, lost or unanswered, and may take effect all the same.

use std::sync::Arc;

use ringsum_protocol::{Incarnation, View};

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
            Operation::Swap { .. } | Operation::Say { .. }
                if self.now() < self.store.full_until =>
            {
                failure(&operation)
            }
            Operation::Read { tests: true } if self.now() < self.store.full_until => {
                Some(Input::ReadOnly(self.store.read(self.now(), &mut self.rng)))
            }
            Operation::Read { .. } => {
                Some(Input::Read(Ok(self.store.read(self.now(), &mut self.rng))))
            }
            Operation::Swap { version, view, parent } => {
                if self.store.is_at(version) {
                    let (replaced, delayed) = (self.store.ring(), self.store.lacks_process_ids());
                    self.stats.restorations += u64::from(view.restored || view.ring == parent);
                    self.checker.lineage.stored(&view, parent, replaced, delayed);
                    self.write_view(view);
                    self.reached(Moment::Swap);
                }
                Some(Input::Swapped(Ok(())))
            }
            Operation::Say { version, view } => {
                if self.store.is_at(version) {
                    note!(self, "store: the word on {:?}", view.said_gone);
                    self.stats.words += 1;
                    self.checker.words.said.entry(view.ring).or_default().extend(&view.said_gone);
                    self.store.write(view, &mut self.rng);
                    self.reached(Moment::Swap);
                }
                None
            }
            Operation::LookUp => {
                Some(Input::LookedUp(self.store.relic.clone().or(self.store.look_up())))
            }
            Operation::Signpost(view) => {
                self.store.signpost = Some(view);
                None
            }
        }
    }

    pub fn write_view(&mut self, view: Arc<View>) {
        note!(self, "store: {}", Brief(&view));
        self.stats.views += 1;
        self.store.write(view, &mut self.rng);
    }

    fn fail_call(&mut self, caller: Incarnation, failure: Option<Input>) {
        if let Some(failure) = failure {
            let delay = self.rng.up_to(self.scenario.store_timeout);
            self.store_calls_hang_until = self.store_calls_hang_until.max(self.now() + delay);
            self.agenda.after(delay, Event::Process(caller, failure));
        }
    }
}

fn failure(operation: &Operation) -> Option<Input> {
    match operation {
        Operation::Read { .. } => Some(Input::Read(Err("timed out".into()))),
        Operation::Swap { .. } => Some(Input::Swapped(Err("timed out".into()))),
        Operation::LookUp => Some(Input::LookedUp(None)),
        Operation::Signpost(_) | Operation::Say { .. } => None,
    }
}

//! Simulated time, and everything that is yet to happen.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ringsum_protocol::transfer::{Response, Unreachable};
use ringsum_protocol::{
    CallError, CallId, Fault, Incarnation, Peer, Query, Rates, Reply, Shard, Stored, View,
};

use crate::checker::promise;
use crate::packet::Packet;
use crate::process::{LockstepInput, StateCall};
use crate::store::Call;
use ringsum_protocol::Kind;

const MOST_PENDING: usize = 1 << 20;

#[expect(clippy::large_enum_variant, reason = "most events are of the large kind")]
pub enum Event {
    Process(Incarnation, Input),
    Store(Incarnation, Call),
    /// A supervisor starts this host's worker, unless it is running.
    Start(usize),
    /// An operator starts all workers afresh.
    Found,
    /// The fault of this number is due, unless something has already set it off.
    Strike(usize),
    Inspect,
    /// A bound runs out between two inspections.
    Deadline,
}

#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "most inputs are packets")]
pub enum Input {
    Packet(Incarnation, Packet),
    Suspect(Incarnation, Fault),
    Read(Result<Stored, String>),
    /// The store has refused the write that went with this read.
    ReadOnly(Stored),
    Swapped(Result<(), String>),
    LookedUp(Option<Arc<View>>),
    Query(Peer, CallId, Query),
    Reply(CallId, Result<Reply<Shard>, CallError>),
    StateRequest(Box<StateCall>),
    StateResponse(Box<(StateCall, Result<Response, Unreachable>)>),
    Lockstep(Box<LockstepInput>),
    /// The trainer's time outside a call, which has this id, is over.
    Computed(u64),
    /// The work that was put off under this id is due.
    Worked(u64),
    Order(Order),
    /// Carries the time that it was set for, which tells it from those that it has replaced.
    Tick(Duration),
    Chores,
    Probed {
        rates: Rates,
        is_retest: bool,
    },
}

/// Something that a worker's caller or operator does.
#[derive(Clone, Copy, Debug)]
pub enum Order {
    Hang(Duration),
    BadGradient,
    /// Bad gradients, until it is evicted for them.
    Poison,
    Diverge,
    /// Its residual overflows so many rounds, and is then left out.
    Rot(u32),
    /// Takes the gradient back once it is known not to count.
    Withdraw,
    /// Takes it back at once, or makes the same call again later.
    Interrupt,
    /// Takes it back at once.
    TakeBack,
    /// Its next call that loads a model is then interrupted, and made again.
    Repeat,
    /// Asks for another copy of the model, and does not wait for it.
    Discard,
    Rush,
    Close,
    /// Closes once it has been given its next step.
    CloseAfterStep,
    Leave,
    /// It is to leave, and first ends any call in which it is catching up, as a `Job` does.
    Signal,
    /// For the earliest that is possible.
    Request(Kind),
    /// For what its job's kind allows, now or for a later step.
    Flush,
    WriteOff(Incarnation),
}

#[derive(Default)]
pub struct Agenda {
    now: Duration,
    added: u64,
    events: BTreeMap<(Duration, u64), Box<Event>>,
}

impl Agenda {
    pub fn now(&self) -> Duration {
        self.now
    }

    pub fn at(&mut self, time: Duration, event: Event) {
        promise!("recovery", self.events.len() < MOST_PENDING, "messages multiply without end");
        self.added += 1;
        self.events.insert((time, self.added), Box::new(event));
    }

    pub fn after(&mut self, delay: Duration, event: Event) {
        self.at(self.now + delay, event);
    }

    pub fn advance(&mut self) -> Event {
        let ((time, _), event) = self.events.pop_first().expect("an inspection is always due");
        self.now = time;
        *event
    }
}

//! Drives the production [`Transfer`] with a state of a few chunks, each of which says only which
//! round and epoch it is of. Large states and slow callbacks are for the world in `crate::transfer`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use ringsum_protocol::transfer::{
    Chunk, Context, LONGEST_WAIT, Manifest, Outcome, Outline, Output, Request, Response, TICK,
    Task, Transfer, Unreachable,
};
use ringsum_protocol::{Peer, Position};

use super::Process;
use crate::agenda::{Event, Input};
use crate::checker::promise;
use crate::env::Env;

/// The smallest state that is sent in slices.
const SLICED_BYTES: u64 = (1 << 20) + 1;

#[derive(Default)]
pub struct Snapshots {
    pub transfer: Transfer,
    /// The round of the model in the call that the caller is in.
    call: Option<u64>,
    /// The state that is being written.
    incoming: Option<Bytes>,
    open_calls: BTreeSet<u64>,
    serving: BTreeMap<u64, Call>,
}

#[derive(Clone, Debug)]
pub struct Call {
    from: Peer,
    to: Peer,
    request: Request,
    ticket: u64,
}

/// Stands for a model, and for its codec's state.
fn content(round: u64, epoch: u64) -> Bytes {
    [round, epoch].map(u64::to_le_bytes).concat().into()
}

impl Process {
    fn transfer_in_context(&mut self, now: Duration) -> (&mut Transfer, Context<'_>) {
        let worker = &self.worker;
        let has_result = self.exchange.as_ref().is_some_and(|exchange| {
            exchange.outcome.is_some() && worker.attempt() == Some(exchange.attempt)
        });
        let context = Context {
            me: &self.me,
            view: worker.view(),
            position: worker.position(),
            is_caught_up: self.catch_up.is_caught_up(worker),
            wanted: self.catch_up.snapshot_wanted(worker),
            has_voted: has_result,
            is_exchanging: self.trainer.gradient().is_some() && !has_result,
            is_blocked: worker.blocked().is_some(),
            now,
        };
        (&mut self.snapshots.transfer, context)
    }

    pub(super) fn transfer_deadline(&self, now: Duration) -> Option<Duration> {
        (!self.snapshots.transfer.is_idle()).then_some(now + TICK)
    }

    pub(super) fn advance_transfer(&mut self, env: &mut Env) {
        if self.snapshots.transfer.is_idle() && !self.catch_up.needs_snapshot() {
            return;
        }
        let now = env.now();
        loop {
            let seen = self.worker.position();
            let is_at_rest = self.trainer.is_in_a_call(now)
                && (self.catch_up.needs_snapshot() || !self.trainer.has_backlog());
            let call = is_at_rest.then_some(seen.round);
            if std::mem::replace(&mut self.snapshots.call, call)
                .is_some_and(|last| call != Some(last))
            {
                self.snapshots.transfer.call_ended(now);
            }
            let (transfer, context) = self.transfer_in_context(now);
            transfer.tick(&context);
            let Some(task) = call.and_then(|_| transfer.next_task(seen, true, &context)) else {
                break;
            };
            let outcome = self.perform(task, seen, env);
            self.snapshots.transfer.done(outcome, now);
        }
        if let Some(at) =
            self.snapshots.transfer.progressed().filter(|_| self.catch_up.needs_snapshot())
        {
            self.worker.note_loading(at);
        }
        while let Some(output) = self.snapshots.transfer.poll() {
            match output {
                Output::Ask { to, request, ticket } => {
                    self.ask_for_state(Call { from: self.me.clone(), to, request, ticket }, env);
                }
                Output::Respond { ticket, response } => {
                    let call = self.snapshots.serving.remove(&ticket).expect("it was asked");
                    let to = call.from.clone();
                    self.send_on_call(
                        &to,
                        Input::StateResponse(Box::new((call, Ok(response)))),
                        env,
                    );
                }
                Output::Reserve { .. } => {}
                Output::Notice(notice) => self.note(env, format_args!("says {notice:?}")),
                Output::FirstModelLost => unreachable!("founders here start with the model"),
            }
        }
    }

    fn perform(&mut self, task: Task, seen: Position, env: &mut Env) -> Outcome {
        let own = content(seen.round, self.epoch);
        let state = self.snapshots.incoming.clone().unwrap_or(own.clone());
        let read = |id, index| Chunk::new(id, index, state.clone());
        match task {
            Task::Describe => {
                self.snapshots.incoming = None;
                let bytes = if self.worker.view().run.is_multiple_of(4) { SLICED_BYTES } else { 1 };
                Outcome::Described(Outline::new(seen, Bytes::new(), own, bytes, true))
            }
            Task::Hash(_) => Outcome::Hashed(0),
            Task::Copy { id, indices, .. } => {
                Outcome::Copied { id, chunks: indices.into_iter().map(|i| read(id, i)).collect() }
            }
            Task::Read { id, index, .. } => Outcome::Read(read(id, index)),
            Task::Prepare(outline) => {
                self.snapshots.incoming = Some(outline.codec.clone());
                Outcome::Prepared
            }
            Task::Write { chunk, .. } => {
                promise!("agreement", chunk.bytes == state, "a chunk is of another model");
                Outcome::Written
            }
            Task::Finish { outline, .. } => {
                self.snapshots.incoming = None;
                self.empty_backlog(env);
                let epoch = u64::from_le_bytes(*outline.codec.last_chunk().expect("it is whole"));
                self.load_model(outline.position, epoch, env);
                self.catch_up.snapshot_loaded(outline.position);
                Outcome::Finished
            }
        }
    }

    /// The caller has left its call, and replaced its model.
    pub(super) fn forget_model(&mut self, now: Duration) {
        self.snapshots.call = None;
        self.snapshots.transfer.call_ended(now);
        self.snapshots.transfer.drop_snapshots();
    }

    fn ask_for_state(&mut self, call: Call, env: &mut Env) {
        self.snapshots.open_calls.insert(call.ticket);
        let fail = |why| {
            Event::Process(self.id(), Input::StateResponse(Box::new((call.clone(), Err(why)))))
        };
        if env.is_gone(call.to.incarnation, self.id()) {
            return env.agenda.after(env.rng.up_to(env.scenario.latency), fail(Unreachable::Gone));
        }
        let timeout = env.scenario.timing.heartbeat_timeout + LONGEST_WAIT;
        env.agenda.after(timeout, fail(Unreachable::Silent));
        self.send_on_call(&call.to.clone(), Input::StateRequest(Box::new(call)), env);
    }

    pub(super) fn take_state_request(&mut self, call: Call, env: &mut Env) {
        let from = call.from.clone();
        if let (Request::Offer { wish, .. }, false) = (call.request, env.scenario.shares_model) {
            let (position, ring) = (self.worker.position(), self.worker.view().ring);
            let manifest = Manifest::of_codec(position, content(position.round, self.epoch));
            let response = match self.catch_up.is_caught_up(&self.worker)
                && position.round >= wish.not_before
            {
                true => {
                    self.trainer.backlog().for_each(|unseen| env.checker.passed_over(unseen));
                    Response::Offer { manifest, ring, relay: None }
                }
                false => Response::Unready,
            };
            return self.send_on_call(
                &from,
                Input::StateResponse(Box::new((call, Ok(response)))),
                env,
            );
        }
        let ticket = self.snapshots.transfer.requested(from, call.request, env.now());
        self.snapshots.serving.insert(ticket, call);
    }

    pub(super) fn take_state_response(
        &mut self,
        (call, answer): (Call, Result<Response, Unreachable>),
        env: &Env,
    ) {
        if self.snapshots.open_calls.remove(&call.ticket) {
            let (transfer, context) = self.transfer_in_context(env.now());
            transfer.answered((&call.to, call.request, call.ticket), answer, &context);
        }
    }

    pub fn load_model(&mut self, position: Position, epoch: u64, env: &mut Env) {
        self.note(env, format_args!("loads a model at round {}", position.round));
        env.checker.loaded(self.id(), position);
        self.worker.caught_up(position);
        (self.unsettled, self.trainer, self.epoch) = (None, Default::default(), epoch);
        self.flush_awaited_for = None;
        // A restarted script's own load is overridden, unless the job has yet to take a step.
        if position.round == 0 {
            self.come_to(0, env);
        }
        self.compute(env);
    }
}

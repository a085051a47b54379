//! One life of a worker: the production [`Transfer`], and a model of the runtime that drives it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ringsum_protocol::transfer::{
    Chunks, Context, Notice, Outcome, Output, Request, Response, Transfer, Unreachable,
};
use ringsum_protocol::{Peer, Position, View};

use super::model::Model;
use super::ring::Ring;
use super::{Call, Event, LATENCY, Scenario, World};
use crate::checker::promise;
use crate::trace::Trace;

const JOIN_TIMEOUT: Duration = Duration::from_secs(300);
const REQUEST_TIMEOUT: Duration = Duration::from_millis(3500);
/// What a donor may hold beyond its two shares of the state.
const SLACK_BYTES: u64 = 256_000_000;

pub struct Worker {
    pub me: Peer,
    pub transfer: Transfer,
    pub model: Model,
    /// What has committed, which the caller may not have seen yet.
    pub position: Position,
    pub wanted: Option<u64>,
    /// It was in the first view, and has yet to return from `join`.
    pub is_founder: bool,
    pub caller: Caller,
    /// The outcome of the task that the caller is at, and when it ends.
    task: Option<(Outcome, Duration)>,
    serving: BTreeMap<u64, Call>,
    pub paused: Range<Duration>,
    pub is_evicted: bool,
    pub is_interrupted: bool,
    pub corrupts_next: bool,
    pub is_short_of_memory: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Caller {
    /// In `join` or `catch_up`.
    Waiting,
    Computing(Duration),
    Stepping,
}

impl Worker {
    pub fn joiner(me: Peer, seed: u64, wanted: u64, scenario: &Scenario) -> Self {
        let mut transfer = Transfer::default();
        if scenario.is_in_place {
            transfer.note_state_is_in_place();
        }
        Self {
            me,
            transfer,
            model: Model::new(seed, scenario),
            position: Position::default(),
            wanted: Some(wanted),
            is_founder: false,
            caller: Caller::Waiting,
            task: None,
            serving: BTreeMap::new(),
            paused: Duration::ZERO..Duration::ZERO,
            is_evicted: false,
            is_interrupted: false,
            corrupts_next: false,
            is_short_of_memory: false,
        }
    }

    pub fn founder(
        me: Peer,
        seed: u64,
        view: &Arc<View>,
        scenario: &Scenario,
        now: Duration,
    ) -> Self {
        let rank = view.rank_of(me.incarnation).expect("it is a founder");
        let transfer = Transfer::founder(view.clone(), rank, JOIN_TIMEOUT, now);
        Self { transfer, is_founder: true, ..Self::joiner(me, seed, 0, scenario) }
    }

    /// Returns whether it could.
    pub fn replay_to(&mut self, position: Position, now: Duration) -> bool {
        if self.task.is_none() && self.model.seen != position {
            self.leave_call(now);
            (self.position, self.model.seen, self.caller) = (position, position, Caller::Waiting);
        }
        self.model.seen == position
    }

    fn leave_call(&mut self, now: Duration) {
        self.transfer.call_ended(now);
        self.model.leave_call();
    }

    fn in_context<'a>(
        &'a mut self,
        ring: &'a Ring,
        now: Duration,
    ) -> (&'a mut Transfer, Context<'a>) {
        let view = ring.view.as_ref().expect("workers run only in a job");
        let is_member = view.rank_of(self.me.incarnation).is_some();
        let is_on_wire = is_member && ring.votes.is_some();
        let context = Context {
            me: &self.me,
            view,
            position: self.position,
            is_caught_up: is_member && self.wanted.is_none(),
            wanted: self.wanted,
            has_voted: is_on_wire,
            is_exchanging: is_on_wire,
            is_blocked: ring.is_blocked,
            epoch: Some(0),
            is_leaving: false,
            now,
        };
        (&mut self.transfer, context)
    }
}

impl World {
    /// Lets a worker's caller and its network threads do all that they can by now.
    pub(super) fn advance(&mut self, host: usize) {
        let now = self.now;
        if self.workers[host].as_ref().is_none_or(|worker| worker.paused.contains(&now)) {
            return;
        }
        self.tick(host);
        if self.run_caller(host) {
            self.tick(host);
        }
    }

    /// Returns whether it did anything.
    fn run_caller(&mut self, host: usize) -> bool {
        let (now, luck) = (self.now, self.rng.bits());
        let Some(worker) = &mut self.workers[host] else { return false };
        if worker.task.as_ref().is_some_and(|&(_, end)| now < end) {
            return false;
        }
        if let Some((outcome, _)) = worker.task.take() {
            if matches!(outcome, Outcome::Finished) {
                (worker.position, worker.is_founder) = (worker.model.seen, false);
                worker.wanted.take_if(|&mut wanted| worker.position.round >= wanted);
                worker.caller = Caller::Waiting;
            }
            worker.transfer.done(outcome, now);
            let (transfer, context) = worker.in_context(&self.ring, now);
            transfer.tick(&context);
        }
        match worker.caller {
            Caller::Computing(end) if now < end => return false,
            Caller::Computing(_) => {
                worker.caller = Caller::Stepping;
                self.begin_attempt();
                return self.run_caller(host);
            }
            // A `join` that is interrupted ends the worker.
            _ if worker.is_interrupted && !worker.is_founder => {
                worker.is_interrupted = false;
                worker.leave_call(now);
            }
            _ => {}
        }

        let (seen, has_handed_in) = (worker.model.seen, worker.caller == Caller::Stepping);
        let (transfer, context) = worker.in_context(&self.ring, now);
        let is_caught_up = context.is_caught_up;
        let wait = match transfer.next_task(seen, has_handed_in, &context) {
            Some(task) => {
                let (outcome, time) = worker.model.perform(task, &self.scenario, luck);
                worker.task = Some((outcome, now + time));
                time
            }
            None if is_caught_up && (!has_handed_in || worker.position != seen) => {
                promise!(
                    "a whole model",
                    !worker.transfer.is_loading(),
                    "a call ends while loading"
                );
                worker.leave_call(now);
                worker.model.seen = worker.position;
                let Scenario { workers, compute, lateness, .. } = self.scenario;
                let compute = if host + 1 == workers { compute + lateness } else { compute };
                worker.caller = Caller::Computing(now + compute);
                compute
            }
            None => return true,
        };
        let worker = worker.me.incarnation;
        self.after(wait, Event::Wake(worker));
        true
    }

    fn tick(&mut self, host: usize) {
        let Some(worker) = &mut self.workers[host] else { return };
        let (transfer, context) = worker.in_context(&self.ring, self.now);
        transfer.tick(&context);
        while let Some(worker) = &mut self.workers[host]
            && let Some(output) = worker.transfer.poll()
        {
            match output {
                Output::Ask { to, request, ticket } => {
                    let call = Call { from: worker.me.clone(), to, request, ticket };
                    self.after(LATENCY, Event::Request(call));
                }
                Output::Respond { ticket, mut response } => {
                    let call = worker.serving.remove(&ticket).expect("one response to a request");
                    let mut bytes = 0;
                    if let (Response::Chunk(chunk), Request::Chunk { round, index, .. }) =
                        (&mut response, call.request)
                    {
                        bytes = Chunks { total_bytes: self.scenario.state_bytes(round) }.len(index);
                        if std::mem::take(&mut worker.corrupts_next) {
                            chunk.bytes = chunk.bytes.iter().map(|byte| byte ^ 1).collect();
                        }
                    }
                    self.respond(call, bytes, response);
                }
                Output::Reserve { .. } => {}
                Output::Notice(notice) => {
                    self.figures.corrupt_chunks +=
                        u64::from(matches!(notice, Notice::Corrupt { .. }));
                    self.figures.outvoted += u64::from(matches!(notice, Notice::Outvoted { .. }));
                    let starts_over = matches!(notice, Notice::StartingOver);
                    self.figures.restarted_downloads += u64::from(starts_over);
                    self.note(format_args!("w{host} says {notice:?}"));
                }
                Output::NoMajority => panic!("no needless failure: w{host} finds no majority"),
                Output::OnlyLeavers => unreachable!("nobody leaves in this world"),
                Output::FirstModelLost => {
                    self.note(format_args!("w{host} finds the first model lost"));
                    self.restart(host);
                }
            }
        }
    }

    pub(super) fn deliver_request(&mut self, call: Call) {
        let Some(host) = self.host_of(call.to.incarnation) else {
            return self.after(LATENCY, Event::Response(call, Err(Unreachable::Gone)));
        };
        let worker = self.workers[host].as_mut().expect("it has a host");
        if worker.paused.contains(&self.now) {
            let left = worker.paused.end - self.now;
            return match left < REQUEST_TIMEOUT {
                true => self.after(left, Event::Request(call)),
                false => {
                    self.after(REQUEST_TIMEOUT, Event::Response(call, Err(Unreachable::Silent)))
                }
            };
        }
        let ticket = worker.transfer.requested(call.from.clone(), call.request, self.now);
        worker.serving.insert(ticket, call);
        self.advance(host);
    }

    pub(super) fn deliver_response(&mut self, call: Call, answer: Result<Response, Unreachable>) {
        let Some(host) = self.host_of(call.from.incarnation) else { return };
        if self.trace == Trace::Everything {
            let Call { from, to, request, .. } = &call;
            let answer = String::from_iter(format!("{answer:?}").chars().take(50));
            self.note(format_args!("{} asked {} {request:?}: {answer}", from.name, to.name));
        }
        let worker = self.workers[host].as_mut().expect("it has a host");
        if worker.paused.contains(&self.now) {
            let left = worker.paused.end - self.now;
            return self.after(left, Event::Response(call, answer));
        }
        let (transfer, context) = worker.in_context(&self.ring, self.now);
        transfer.answered((&call.to, call.request, call.ticket), answer, &context);
        self.advance(host);
    }

    pub(super) fn hang_up(&mut self, dead: Worker) {
        for call in dead.serving.into_values() {
            self.after(LATENCY, Event::Response(call, Err(Unreachable::Gone)));
        }
    }

    pub(super) fn check_memory(&mut self) {
        let held = self.workers.iter().flatten().map(|worker| worker.transfer.held_bytes());
        let held = held.max().unwrap_or(0);
        self.figures.most_bytes_held = self.figures.most_bytes_held.max(held);
        let bound = 2 * self.scenario.state_bytes(1) + SLACK_BYTES;
        promise!("bounded memory", held <= bound, "a donor holds {held} bytes");
    }
}

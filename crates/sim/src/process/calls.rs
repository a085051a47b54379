//! Carries the requests of catch-up and state transfer. Each has a connection of its own, so its
//! loss breaks no link.

use std::collections::{BTreeMap, BTreeSet};

use ringsum_protocol::encoding::encode;
use ringsum_protocol::transfer::{LONGEST_WAIT, Request, Response, Unreachable};
use ringsum_protocol::{CallError, CallId, Incarnation, Offer, Peer, Query, Reply, Shard};

use super::Process;
use crate::agenda::{Event, Input};
use crate::checker::promise;
use crate::env::{Env, host_of};
use crate::network::Fate;

/// How often a reply with history is lost to a flipped bit, or put off, in a storm.
const MISHAP_PERCENT: usize = 20;
/// A shard is taken for forgotten once so many members lack it.
const ENOUGH_HOLDERS: usize = 24;

#[derive(Default)]
pub struct OpenCalls {
    /// Each with its callee, and the first round and the shard of each part of history that it asks for.
    queries: BTreeMap<CallId, (Incarnation, Vec<(u64, usize)>)>,
    /// Who has been asked in vain for each round's shards.
    lacked: BTreeMap<(u64, usize), BTreeSet<Incarnation>>,
    /// Those that have ever left a query of ours unanswered, or had yet to hear of our ring.
    pub unanswered: BTreeSet<Incarnation>,
    /// How often that was not by a refusal.
    pub silences: usize,
    tickets: BTreeSet<u64>,
    serving: BTreeMap<u64, StateCall>,
}

#[derive(Clone, Debug)]
pub struct StateCall {
    from: Peer,
    to: Peer,
    request: Request,
    ticket: u64,
}

/// A message's bytes, without the history or the state that it carries.
fn overhead(input: &Input) -> usize {
    match input {
        Input::Query(.., query) => encode(query).len(),
        Input::Reply(_, Ok(reply)) => encode(&reply.clone().map(|_| Some(()))).len(),
        Input::StateRequest(call) => encode(&call.request).len(),
        Input::StateResponse(response) => match &response.1 {
            Ok(Response::Chunk(_)) | Err(_) => 0,
            Ok(response) => encode(response).len(),
        },
        _ => 0,
    }
}

impl Process {
    pub(super) fn send_on_call(&mut self, to: &Peer, input: Input, env: &mut Env) {
        if let Some(spent) = &mut env.hosts[self.host()].spent {
            (spent.messages, spent.bytes) = (spent.messages + 1, spent.bytes + overhead(&input));
        }
        let fate = env.network.carry(self.host(), host_of(to.incarnation), env.now(), &mut env.rng);
        if let (Fate::Arrives(at) | Fate::ArrivesTwice(_, at), true) = (fate, self.survives()) {
            env.agenda.at(at, Event::Process(to.incarnation, input));
        }
    }

    pub(super) fn query(&mut self, id: CallId, to: &Peer, query: Query, env: &mut Env) {
        let parts = match &query {
            Query::History(parts) => parts.iter().map(|it| (it.rounds.start, it.shard)).collect(),
            _ => Vec::new(),
        };
        self.calls.queries.insert(id, (to.incarnation, parts));
        let fail = |error| Event::Process(self.id(), Input::Reply(id, Err(error)));
        if env.is_gone(to.incarnation, self.id()) {
            return env.agenda.after(env.rng.up_to(env.scenario.latency), fail(CallError::Gone));
        }
        env.agenda.after(env.scenario.timing.heartbeat_timeout, fail(CallError::Silent));
        self.send_on_call(to, Input::Query(self.me.clone(), id, query), env);
    }

    pub(super) fn answer(&mut self, from: &Peer, id: CallId, query: Query, env: &mut Env) {
        if let Query::Admit { ring, .. } = query
            && self.consensus().rank().is_some()
        {
            self.asked_in = self.asked_in.max(Some(ring));
        }
        let mut reply = self.worker.answer(from, query, env.now());
        if reply.shard_count() > 0 {
            if env.hosts[self.host()].corrupts_history {
                reply = reply.map(|_| None);
            } else if env.has_mishap(MISHAP_PERCENT) {
                reply = if env.rng.percent(50) { reply.map(|_| None) } else { Reply::Busy };
            }
        }
        let is_coming = |offer: &_| matches!(offer, Offer::Coming);
        env.stats.waits_for_siblings += u64::from(reply.offers().iter().any(is_coming));
        self.send_on_call(from, Input::Reply(id, Ok(reply)), env);
    }

    pub(super) fn hear_reply(
        &mut self,
        id: CallId,
        reply: Result<Reply<Shard>, CallError>,
        env: &Env,
    ) {
        if let Some((callee, parts)) = self.calls.queries.remove(&id) {
            let offers = reply.as_ref().map_or(&[][..], Reply::offers);
            for (index, part) in parts.into_iter().enumerate() {
                if !matches!(offers.get(index), Some(Offer::Shards(shards)) if !shards.is_empty()) {
                    self.calls.lacked.entry(part).or_default().insert(callee);
                }
            }
            let ring = self.consensus().view().ring;
            let lags =
                matches!(&reply, Ok(Reply::Ring(theirs)) if theirs.ring.number < ring.number);
            self.calls.unanswered.extend((reply.is_err() || lags).then_some(callee));
            self.calls.silences += usize::from(lags || matches!(reply, Err(CallError::Silent)));
            self.worker.replied(id, reply, env.now());
        }
    }

    /// It gives up on replaying its next round, which costs it a copy of the model, or its life.
    pub(super) fn check_round_is_forgotten(&self) {
        let (view, round) = (self.consensus().view(), self.consensus().position().round);
        let others = view.members.len() - usize::from(self.consensus().rank().is_some());
        let mut shards = self.calls.lacked.range((round, 0)..(round + 1, 0));
        let has_asked = |lacking: &BTreeSet<_>| {
            let members = lacking.iter().filter(|&&it| view.rank_of(it).is_some());
            members.count() >= others.min(ENOUGH_HOLDERS)
        };
        let is_true = others == 0 || shards.any(|(_, lacking)| has_asked(lacking));
        promise!(
            "no needless failure",
            is_true,
            "{:?} gave up on round {round} too soon",
            self.name
        );
    }

    pub(super) fn ask_for_state(&mut self, to: Peer, request: Request, ticket: u64, env: &mut Env) {
        self.calls.tickets.insert(ticket);
        let call = StateCall { from: self.me.clone(), to: to.clone(), request, ticket };
        let fail = |why| {
            Event::Process(self.id(), Input::StateResponse(Box::new((call.clone(), Err(why)))))
        };
        if env.is_gone(to.incarnation, self.id()) {
            return env.agenda.after(env.rng.up_to(env.scenario.latency), fail(Unreachable::Gone));
        }
        let timeout = env.scenario.timing.heartbeat_timeout + LONGEST_WAIT;
        env.agenda.after(timeout, fail(Unreachable::Silent));
        self.send_on_call(&to, Input::StateRequest(Box::new(call)), env);
    }

    pub(super) fn take_state_request(&mut self, call: StateCall, env: &mut Env) {
        match self.worker.state_requested(call.from.clone(), call.request, env.now()) {
            Ok(response) => self.send_state(call, response, env),
            Err(ticket) => _ = self.calls.serving.insert(ticket, call),
        }
    }

    pub(super) fn respond(&mut self, ticket: u64, response: Response, env: &mut Env) {
        let call = self.calls.serving.remove(&ticket).expect("it was asked");
        self.send_state(call, response, env);
    }

    fn send_state(&mut self, call: StateCall, response: Response, env: &mut Env) {
        let to = call.from.clone();
        self.send_on_call(&to, Input::StateResponse(Box::new((call, Ok(response)))), env);
    }

    pub(super) fn take_state_response(
        &mut self,
        (call, answer): (StateCall, Result<Response, Unreachable>),
        env: &Env,
    ) {
        if self.calls.tickets.remove(&call.ticket) {
            self.worker.state_answered((&call.to, call.request, call.ticket), answer, env.now());
        }
    }
}

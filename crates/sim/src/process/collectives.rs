//! The collectives of a [`Process`]: its caller's part, and the calls that carry them.

use std::collections::BTreeSet;

use ringsum_protocol::collective::{Answer, Contribution, Key, Message, Wait};
use ringsum_protocol::transfer::Unreachable;
use ringsum_protocol::{Error, Incarnation, MessageId, Peer, WaitLimit};

use super::Process;
use crate::agenda::{Event, Input};
use crate::env::Env;
use crate::scenario::NEVER;

const ROUNDS_WITH_A_COLLECTIVE_PERCENT: usize = 50;

#[derive(Debug)]
pub enum CollectiveCall {
    Message(Incarnation, Message),
    Sent { to: Incarnation, id: MessageId, timed_out: bool },
    AskForReport { from: Peer, call: u64, keys: Vec<Key> },
    Report { from: Incarnation, call: u64, report: Result<Vec<(Key, Contribution)>, Unreachable> },
    Query(Peer, Key, Wait),
    Answer(Key, Answer, Vec<(Key, Answer)>),
    Queried,
}

#[derive(Default)]
pub struct Gatherer {
    last_made: Option<Key>,
    awaited: Option<(Key, WaitLimit)>,
    /// The calls to evicted workers that have had no outcome.
    open: BTreeSet<u64>,
}

impl Process {
    /// Makes the collective that comes before the caller's next round, if any. Returns whether it waits.
    pub(super) fn gather(&mut self, env: &mut Env) -> bool {
        if !env.has_collectives {
            return false;
        }
        let key = Key { round: self.worker.seen().round, index: 0 };
        let drawn = env.scenario.gathers && env.rng.percent(ROUNDS_WITH_A_COLLECTIVE_PERCENT);
        if !*env.gatherings.entry(key.round).or_insert(drawn)
            || self.gatherer.last_made.replace(key) == Some(key)
        {
            return false;
        }
        // No trainer hangs for good meanwhile, so a wait that only a timeout ends is a failure.
        let wait = Wait::new(key.round.is_multiple_of(2), NEVER);
        let (bytes, now) = (self.id().0.to_le_bytes().to_vec(), env.now());
        self.note(env, format_args!("makes a collective before round {}", key.round));
        self.worker.collectives_mut().contribute(key, bytes, wait, now);
        self.gatherer.awaited = Some((key, WaitLimit::new(now)));
        true
    }

    pub fn is_in_a_collective(&self) -> bool {
        self.gatherer.awaited.is_some()
    }

    pub(super) fn attend_collective(&mut self, env: &mut Env) {
        while let Some((key, limit)) = &mut self.gatherer.awaited {
            let key = *key;
            match self.worker.gathered(key, limit, env.now()) {
                None | Some(Err(Error::StepAborted(_))) => return,
                Some(Ok(all)) => {
                    let view = self.consensus().view();
                    env.stats.collectives += 1;
                    env.stats.collectives_of_short_rings +=
                        u64::from(view.members.len() < view.quorum.min_workers);
                    env.checker.gathered(view.run, key, all);
                }
                // A real script would be restarted.
                Some(Err(_)) => env.stats.collectives_forgotten += 1,
            }
            self.note(env, format_args!("ends its collective"));
            self.gatherer.awaited = None;
            self.go_on_after_collective(env);
        }
    }

    pub(super) fn send_collective(&mut self, to: &Peer, message: Message, env: &mut Env) {
        let (peer, id) = (to.incarnation, message.id());
        let cannot_dial = env.cannot_dial.contains(&self.host());
        let timed_out =
            cannot_dial || !(env.answers(peer, self.host()) || env.is_gone(peer, self.id()));
        let takes =
            if timed_out { env.scenario.timing.heartbeat_timeout } else { env.scenario.latency };
        env.agenda.after(takes, self.for_us(CollectiveCall::Sent { to: peer, id, timed_out }));
        if !cannot_dial {
            self.call_about_collective(to, CollectiveCall::Message(self.id(), message), env);
        }
    }

    pub(super) fn call_absentee(&mut self, to: &Peer, keys: Vec<Key>, env: &mut Env) {
        let (from, call) = (to.incarnation, env.new_gradient_id());
        self.gatherer.open.insert(call);
        let (takes, why) = match env.is_gone(from, self.id()) {
            true => (env.scenario.latency, Unreachable::Gone),
            false => (env.scenario.timing.heartbeat_timeout, Unreachable::Silent),
        };
        env.agenda
            .after(takes, self.for_us(CollectiveCall::Report { from, call, report: Err(why) }));
        let asking = CollectiveCall::AskForReport { from: self.me.clone(), call, keys };
        self.call_about_collective(to, asking, env);
    }

    pub(super) fn query_collectives(&mut self, keys: Vec<(Key, Wait)>, env: &mut Env) {
        let view = self.consensus().view().clone();
        let members = env.answering_members(&view, self.host());
        if let Some(rank) = env.rng.pick(&members).and_then(|member| view.rank_of(member)) {
            for (key, wait) in keys {
                let query = CollectiveCall::Query(self.me.clone(), key, wait);
                self.call_about_collective(&view.members[rank].worker, query, env);
            }
        }
        env.agenda.after(2 * env.scenario.latency, self.for_us(CollectiveCall::Queried));
    }

    pub(super) fn take_collective_call(&mut self, call: CollectiveCall, env: &mut Env) {
        let now = env.now();
        match call {
            CollectiveCall::Message(from, message) => {
                self.worker.receive_collective(from, message, now);
            }
            CollectiveCall::Sent { to, id, timed_out } => {
                self.worker.collective_sent(to, id, timed_out, now);
            }
            CollectiveCall::AskForReport { from, call, keys } => {
                let report = Ok(self.worker.report(&keys));
                let reply = CollectiveCall::Report { from: self.id(), call, report };
                self.call_about_collective(&from, reply, env);
            }
            CollectiveCall::Report { from, call, report } => {
                if self.gatherer.open.remove(&call) {
                    self.worker.absentee_reported(from, report, now);
                }
            }
            CollectiveCall::Query(from, key, wait) => {
                if let Some(answer) = self.worker.collectives_mut().query(key, wait, now) {
                    let later = self.worker.collectives().answers_after(key);
                    let answer = CollectiveCall::Answer(key, answer, later);
                    self.call_about_collective(&from, answer, env);
                }
            }
            CollectiveCall::Answer(key, answer, later) => {
                self.worker.collectives_mut().learn(key, answer);
                self.worker.collectives_mut().learn_ahead(later);
            }
            CollectiveCall::Queried => self.worker.collectives_queried(now),
        }
    }

    fn call_about_collective(&mut self, to: &Peer, call: CollectiveCall, env: &mut Env) {
        if !env.is_gone(to.incarnation, self.id()) {
            self.send_on_call(to, Input::Collective(Box::new(call)), env);
        }
    }

    fn for_us(&self, call: CollectiveCall) -> Event {
        Event::Process(self.id(), Input::Collective(Box::new(call)))
    }
}

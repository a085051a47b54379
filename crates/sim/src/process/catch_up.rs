//! Drives the production [`CatchUp`]: carries its calls, and replays what it has fetched.

use std::rc::Rc;

use ringsum_protocol::{
    Action, CallError, CallId, Commit, Failure, Local, Peer, Query, Reply, ResidualVersion,
    Unreplayable,
};

use super::Process;
use crate::agenda::{Event, Input};
use crate::env::{Env, host_of};
use crate::network::Fate;
use crate::residual::ResidualFile;
use crate::store::Operation;
use crate::tokens::{Outcome, Shard};

/// How often a reply with history is lost to a flipped bit, or put off, in a storm.
const MISHAP_PERCENT: usize = 20;

impl Local for ResidualFile {
    fn is_slow(&self) -> bool {
        false
    }

    fn holds(&self, run: u64) -> Option<Vec<ResidualVersion>> {
        Some(self.holdings().versions(run))
    }
}

impl Process {
    pub(super) fn advance_catch_up(&mut self, env: &mut Env) {
        if self.trainer.is_in_a_call(env.now()) {
            self.catch_up.caller_is_here(env.now());
            self.replay(env);
        }
        self.catch_up.tick(&mut self.worker, &self.file, env.now());
        while let Some(action) = self.catch_up.poll() {
            match action {
                Action::Call { id, to, query } => self.call(id, &to, query, env),
                Action::LookUp => self.call_store(Operation::LookUp, env),
                Action::Warn(line) => self.note(env, format_args!("warns: {line}")),
                Action::Fail(failure) => {
                    assert!(!matches!(failure, Failure::Disputed { .. }), "agreement: {failure:?}");
                    self.note(env, format_args!("fails: {failure:?}"));
                    self.exit();
                }
            }
        }
    }

    fn replay(&mut self, env: &mut Env) {
        while let Some([shard, ..]) = self.catch_up.next_missed() {
            let outcome = shard.outcome.clone();
            self.empty_backlog(env);
            self.load_if_due(outcome.attempt.round, env);
            if outcome.result.epoch != self.epoch {
                return self.catch_up.cannot_replay(&self.worker, Unreplayable::OtherCodecState);
            }
            env.stats.replays += 1;
            self.flush_awaited_for = None;
            self.worker.caught_up(outcome.after);
            self.catch_up.replayed(&self.worker);
            self.deliver(&outcome, env);
        }
    }

    pub(super) fn keep_history(&mut self, commit: &Commit, outcome: &Rc<Outcome>, env: &mut Env) {
        let Some(view) = env.checker.view(commit.attempt.ring) else { return };
        let Some(rank) = view.rank_of(self.id()) else { return };
        let bytes = env.scenario.result_bytes / self.catch_up.history.sharding().count;
        let cut = |_| Shard { outcome: outcome.clone(), bytes };
        self.catch_up.history.commit(commit, (view, rank), cut, env.now());
    }

    fn call(&mut self, id: CallId, to: &Peer, query: Query, env: &mut Env) {
        if !self.survives() {
            return;
        }
        self.open_calls.insert(id);
        let (callee, failure) = (to.incarnation, |error| Input::Reply(id, Err(error)));
        if !env.is_alive(callee) && env.network.connects(self.host(), host_of(callee), env.now()) {
            let refused = Event::Process(self.id(), failure(CallError::Gone));
            return env.agenda.after(env.rng.up_to(env.scenario.latency), refused);
        }
        let timed_out = Event::Process(self.id(), failure(CallError::Silent));
        env.agenda.after(env.scenario.timing.heartbeat_timeout, timed_out);
        self.send_on_call(to, Input::Query(self.me.clone(), id, query), env);
    }

    /// A call has a connection of its own, so its loss breaks no link.
    pub(super) fn send_on_call(&self, to: &Peer, input: Input, env: &mut Env) {
        let fate = env.network.carry(self.host(), host_of(to.incarnation), env.now(), &mut env.rng);
        if let Fate::Arrives(at) | Fate::ArrivesTwice(_, at) = fate {
            env.agenda.at(at, Event::Process(to.incarnation, input));
        }
    }

    pub(super) fn answer(&mut self, from: &Peer, id: CallId, query: Query, env: &mut Env) {
        if let Query::Admit { ring, .. } = query
            && self.worker.rank().is_some()
        {
            self.asked_in = self.asked_in.max(Some(ring));
        }
        let reply =
            match self.catch_up.answer(&self.worker, from, query, env.now()) {
                Reply::History { shards, .. }
                    if !shards.is_empty() && env.has_mishap(MISHAP_PERCENT) =>
                {
                    if env.rng.percent(50) { Err(CallError::Corrupt) } else { Ok(Reply::Busy) }
                }
                reply => Ok(reply),
            };
        env.stats.waits_for_siblings += u64::from(matches!(reply, Ok(Reply::Coming)));
        if self.survives() {
            self.send_on_call(from, Input::Reply(id, reply), env);
        }
    }

    pub(super) fn hear_reply(
        &mut self,
        id: CallId,
        reply: Result<Reply<Shard>, CallError>,
        env: &Env,
    ) {
        if self.open_calls.remove(&id) {
            self.catch_up.reply(&mut self.worker, id, reply, env.now());
        }
    }
}

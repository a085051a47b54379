//! What only a [`Process`] in lockstep does: collectives, noting a loss, and lingering as it closes.

use std::collections::BTreeMap;
use std::time::Duration;

use ringsum_protocol::gather::{Contribution, Fold, Message};
use ringsum_protocol::lockstep::Loss;
use ringsum_protocol::{Incarnation, Peer};

use super::Process;
use crate::agenda::{Event, Input};
use crate::checker::promise;
use crate::env::Env;

const MOST_CALLS_A_ROUND: usize = 2;

#[derive(Debug)]
pub enum LockstepInput {
    Gather(Peer, u64, Message),
    Delivered(u64, bool),
    LossNoted(Option<Loss>),
}

#[derive(Default)]
pub struct Caller {
    /// How many collectives it has made in all, and since which round it has made how many.
    calls: u64,
    recent: (u64, usize),
    is_waiting: bool,
    /// The messages whose delivery has had no outcome.
    open: Vec<u64>,
    /// It has closed, and waits for its neighbours until then.
    pub lingers_until: Option<Duration>,
}

/// Some workers give equal parts, and no two calls or lives give the same value.
fn contribution(worker: Incarnation, index: u64) -> (Vec<u8>, i64) {
    (vec![index as u8, (worker.0 % 3) as u8], (worker.0 * (index + 1)) as i64)
}

impl Process {
    /// Makes the next collective before the caller's next round, if any. Returns whether it waits.
    pub(super) fn all_gather(&mut self, env: &mut Env) -> bool {
        let round = self.worker.seen().round;
        if self.caller.recent.0 != round {
            self.caller.recent = (round, 0);
        }
        let draw = || env.rng.within(0..=MOST_CALLS_A_ROUND);
        if self.caller.recent.1 == *env.calls.entry(round).or_insert_with(draw) {
            return false;
        }
        let (index, timeout) = (self.caller.calls, env.scenario.timing.step_timeout);
        let (part, value) = contribution(self.id(), index);
        let values = Fold::parse("sum", "int64").ok().zip(Some(value.to_le_bytes().to_vec()));
        self.note(env, format_args!("makes collective {index}"));
        _ = self.worker.contribute(Contribution { index, part, values, timeout }, env.now());
        self.worker.advance(env.now());
        self.follow_up(env);
        (self.caller.calls, self.caller.recent.1) = (index + 1, self.caller.recent.1 + 1);
        self.caller.is_waiting = true;
        true
    }

    pub(super) fn attend_lockstep(&mut self, env: &mut Env) {
        while self.caller.is_waiting
            && !self.is_dead()
            && let Some(answer) = self.worker.gatherer().answer(self.caller.calls - 1)
        {
            let index = self.caller.calls - 1;
            let given = env.checker.founders().map(|founder| contribution(founder, index));
            let (parts, values): (Vec<_>, Vec<_>) = given.unzip();
            let got = answer.parts().flat_map(|(part, ranks)| ranks.map(move |rank| (rank, part)));
            let is_right = BTreeMap::from_iter(got).into_values().eq(&parts)
                && answer.values() == Some(&values.iter().sum::<i64>().to_le_bytes());
            promise!("one answer", is_right, "collective {index} gave {answer:?}");
            env.stats.collectives += 1;
            self.caller.is_waiting = false;
            self.go_on_after_collective(env);
        }
        let may_go = |until: &mut Duration| self.worker.may_go() || env.now() >= *until;
        if !self.is_dead() && self.caller.lingers_until.take_if(may_go).is_some() {
            self.exit();
        }
    }

    pub fn is_lingering(&self) -> bool {
        self.caller.lingers_until.is_some()
    }

    pub(super) fn send_gather(&mut self, to: &Peer, id: u64, message: Message, env: &mut Env) {
        self.caller.open.push(id);
        let is_refused = env.is_gone(to.incarnation, self.id());
        let fails_after =
            if is_refused { env.scenario.latency } else { env.scenario.timing.heartbeat_timeout };
        self.hear_after(fails_after, LockstepInput::Delivered(id, false), env);
        if !is_refused && !env.cannot_dial.contains(&self.host()) {
            let call = LockstepInput::Gather(self.me.clone(), id, message);
            self.send_on_call(to, Input::Lockstep(Box::new(call)), env);
        }
    }

    pub(super) fn note_loss(&mut self, loss: &Loss, env: &mut Env) {
        let run = self.consensus().view().run;
        let is_served = env.reaches_store(self.host()) && self.survives();
        let noted = is_served.then(|| env.store.note_of(run).lose(loss).clone());
        let takes = if is_served { 4 * env.scenario.latency } else { env.scenario.store_timeout };
        self.hear_after(env.rng.up_to(takes), LockstepInput::LossNoted(noted), env);
    }

    pub(super) fn take_lockstep_input(&mut self, input: LockstepInput, env: &mut Env) {
        match input {
            LockstepInput::Gather(from, id, message) => {
                self.worker.receive_gather(from.incarnation, message, env.now());
                let receipt = Input::Lockstep(Box::new(LockstepInput::Delivered(id, true)));
                self.send_on_call(&from, receipt, env);
            }
            LockstepInput::Delivered(id, was_delivered) => {
                if self.caller.open.extract_if(.., |open| *open == id).count() > 0 {
                    self.worker.gather_sent(id, was_delivered, env.now());
                }
            }
            LockstepInput::LossNoted(noted) => self.worker.loss_noted(noted, env.now()),
        }
    }

    /// Its script has ended, wherever it was.
    pub(super) fn linger(&mut self, patience: Duration, env: &mut Env) {
        env.checker.losses.closed.insert(self.name);
        self.caller.lingers_until.get_or_insert(env.now() + patience);
        (self.caller.is_waiting, self.trainer) = Default::default();
    }

    fn hear_after(&self, delay: Duration, input: LockstepInput, env: &mut Env) {
        env.agenda.after(delay, Event::Process(self.id(), Input::Lockstep(Box::new(input))));
    }
}

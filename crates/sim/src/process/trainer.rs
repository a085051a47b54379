//! The caller: a script that makes the real calls, and sometimes hangs, gives up or goes away.
//!
//! Its model is a few chunks, each of which says only which round and epoch it is of. Large states
//! and slow callbacks are for the world in `crate::transfer`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ringsum_protocol::transfer::{self, Chunk, Outline};
use ringsum_protocol::{
    Backend, Call, Checkpoint, Error, Goal, Keeper, Kind, NON_FINITE_LIMIT, Owed, Performed,
    Position, Task, Turn,
};

use super::Process;
use super::work::Work;
use crate::agenda::{Event, Input, Order};
use crate::checker::promise;
use crate::env::{Env, host_of};
use crate::harm::{Harm, Stuck};
use crate::residual::ResidualFile;
use crate::rng::mix;
use crate::tokens::{Gradient, Outcome, Request, Token};
use crate::toy::Toy;

/// The smallest state that is sent in slices.
const SLICED_BYTES: u64 = (1 << 20) + 1;
/// For a leaver that `min_workers` needs, since no newcomer may come while it is there.
const LONGEST_STAY: Duration = Duration::from_secs(2);
/// How often it takes the rounds that it has missed, before it computes again.
const CATCHES_UP_PERCENT: usize = 80;

#[derive(Default)]
pub struct Trainer {
    /// The call that it is in, and when it next looks at that unless it is woken.
    call: Option<(Call, Purpose, Duration)>,
    /// What it does once its time outside any call is over. An id tells that from earlier ones.
    next: Option<(u64, Move)>,
    hung_until: Duration,
    /// When it began to compute its latest gradient, and when it computed each that came too late.
    computing_since: Duration,
    stale: Vec<Range<Duration>>,
    /// How many of its next gradients are not finite.
    bad_gradients: u32,
    /// The last that it began was not, and may be the one that has it evicted.
    was_bad: bool,
    was_ever_bad: bool,
    /// It takes its gradient back as soon as it is told that this is safe.
    gives_up: bool,
    /// Those that it has given up in its latest such round. One may count in place of the next.
    given_up: Vec<Gradient>,
    /// The last that it began.
    latest: Option<Gradient>,
    /// The one that it had when its model was replaced, until a call has told it so.
    overtaken: Option<Gradient>,
    repeats_after_a_copy: bool,
    wants_another_copy: bool,
    /// It comes to its next load only after it has sent a gradient.
    rushes: bool,
    wants_to_leave: bool,
    /// The round that its model was of when it called `leave`.
    left_at: u64,
    is_in_last_step: bool,
    /// It is to load a checkpoint before this round.
    loads_before: Option<u64>,
    /// It joined just before this round's load, which was taken for a restart's.
    pub loaded_in_vain: Option<u64>,
    /// The sums that it has taken part in since it came to want a flush.
    flush_awaited_for: Option<u32>,
    /// The state that is being written over its model.
    incoming: Option<Bytes>,
    /// By chunk, in a job that shares no model.
    incoming_owed: BTreeMap<usize, Bytes>,
}

#[derive(Clone, Copy)]
pub enum Purpose {
    Join,
    Finish(Gradient),
    CatchUp,
    Restore,
    Discard,
    Leave,
}

#[derive(Clone, Copy)]
enum Move {
    GoOn {
        catches_up: bool,
    },
    CatchUp,
    Restore,
    /// Hands in its first tensor.
    Begin,
    Finish(Gradient),
    /// Makes an interrupted call again.
    Repeat(Gradient),
    Close,
}

impl Trainer {
    pub fn has_orders(&self) -> bool {
        self.wants_to_leave || self.bad_gradients > 0 || self.was_bad
    }

    pub fn was_ever_bad(&self) -> bool {
        self.was_ever_bad
    }

    /// Its leave has had its answer. If the ring needs it back, it counts its sums afresh.
    pub fn note_let_go(&mut self) {
        self.flush_awaited_for = self.flush_awaited_for.map(|_| 0);
    }

    pub fn wake(&mut self) {
        self.call.iter_mut().for_each(|(_, _, due)| *due = Duration::ZERO);
    }

    pub fn deadline(&self) -> Duration {
        self.call.as_ref().map_or(Duration::MAX, |&(_, _, due)| due)
    }

    /// The one that it is waiting with.
    fn gradient(&self) -> Option<Gradient> {
        let Some((_, Purpose::Finish(gradient), _)) = self.call else { return None };
        Some(gradient)
    }
}

impl Process {
    pub fn hangs(&self, now: Duration) -> bool {
        now < self.trainer.hung_until
    }

    pub(super) fn join(&mut self, env: &mut Env) {
        if self.consensus().rank().is_some() {
            env.checker.loaded(self.id(), self.worker.seen());
        }
        self.call(Goal::Join { waited: Duration::ZERO }, Purpose::Join, env);
    }

    fn call(&mut self, goal: Goal, purpose: Purpose, env: &mut Env) {
        let call = Call::start(goal, &mut self.worker, env.now());
        self.trainer.call = Some((call, purpose, Duration::ZERO));
        self.follow_up(env);
    }

    /// Takes the turns of its call that are due.
    pub(super) fn attend(&mut self, env: &mut Env) {
        let now = env.now();
        while !self.is_dead()
            && let Some((mut call, purpose, _)) = self.trainer.call.take_if(|it| it.2 <= now)
        {
            let turn = call.turn(&mut self.worker, now);
            self.take_turn(call, purpose, turn, env);
        }
        if self.trainer.rushes
            && self.trainer.gradient().is_some_and(|it| self.trainer.loads_before == Some(it.round))
            && self.consensus().in_doubt()
        {
            self.trainer.rushes = false;
            self.interrupt(false, env);
        }
        // A caller that was busy with a task may have yet to be given the round that counted it.
        if let Some(gradient) = self.trainer.gradient()
            && self.trainer.gives_up
            && !(self.consensus().in_doubt() || self.threads.has_jobs_out() || self.is_dead())
            && !self.worker.unseen().any(|it| !it.round.skipped.contains(&self.me.name))
        {
            env.checker.withdrawn(gradient);
            self.interrupt(false, env);
            self.attend(env);
        }
    }

    pub(super) fn take_turn(
        &mut self,
        mut call: Call,
        purpose: Purpose,
        mut turn: Turn<Toy>,
        env: &mut Env,
    ) {
        let now = env.now();
        while let Turn::Do(task) = turn {
            self.follow_up(env);
            if matches!(task, Task::Transfer { .. }) && self.sticks(Stuck::Callback, env) {
                return;
            }
            if let Some(lag) = env.lag() {
                return self.put_off(Work::Task(call, purpose, task), lag, env);
            }
            let performed = self.perform(task, env);
            turn = call.performed(&mut self.worker, performed, now);
        }
        if let Turn::Return(result) = turn {
            self.carry_out(env);
            call.end(&mut self.worker, result.as_ref().err(), now);
            self.follow_up(env);
            self.returned(purpose, result.map(|it| it.as_ref().map(Outcome::of)), env);
        } else {
            self.trainer.call = Some((call, purpose, now + Call::POLL_EVERY));
            if self.trainer.overtaken.is_some()
                && std::mem::take(&mut self.trainer.repeats_after_a_copy)
            {
                self.interrupt(true, env);
            }
            self.follow_up(env);
        }
    }

    fn returned(
        &mut self,
        purpose: Purpose,
        result: Result<Option<Outcome>, Error>,
        env: &mut Env,
    ) {
        if self.is_dead() {
            return;
        }
        let error = result.as_ref().err();
        error.into_iter().for_each(|error| self.note(env, format_args!("is told: {error}")));
        env.stats.refused_calls +=
            u64::from(matches!(error, Some(Error::StepAborted(_) | Error::OutcomeUnknown(_))));
        let (mut catches_up, overtaken) = (false, self.trainer.overtaken.take());
        // A caller takes a later step for word that its gradient did not count.
        if let (Purpose::Finish(_), Ok(Some(_)), Some(gradient)) = (purpose, &result, overtaken) {
            env.checker.told_of(gradient, &self.trainer.given_up, false);
        }
        match (purpose, result) {
            (_, Ok(Some(outcome))) => {
                self.see(&Rc::new(outcome), env);
                if self.trainer.is_in_last_step && !self.is_dead() {
                    return self.close(env);
                }
                catches_up =
                    matches!(purpose, Purpose::CatchUp) || env.rng.percent(CATCHES_UP_PERCENT);
            }
            (Purpose::Leave, result) => {
                let is_told_to_save = self.worker.verdict_on_leaving().is_err();
                let missed = env
                    .checker
                    .has_gradients(self.trainer.left_at..self.consensus().position().round);
                promise!(
                    "checkpoint",
                    !(is_told_to_save && missed),
                    "{:?} is to save an old model",
                    self.name
                );
                match result {
                    Ok(_) if self.consensus().is_clear() => {
                        let is_told = !env.checker.unannounced.contains(&self.id());
                        promise!(
                            "conservation",
                            is_told,
                            "{:?} left, and told nobody of its loss",
                            self.name
                        );
                        env.checker.cleared.insert(self.id());
                        env.stats.leaves += 1;
                    }
                    result => {
                        let is_early = result.is_ok() && self.has_forsaken_heirs(env);
                        promise!("conservation", !is_early, "{:?} forsook its heirs", self.name);
                        *env.stats.faults.entry(Harm::Close).or_default() += 1;
                    }
                }
                return self.close(env);
            }
            (Purpose::Finish(gradient), Err(Error::OutcomeUnknown(_))) => {
                return self.make(Move::Repeat(gradient), env);
            }
            (Purpose::Finish(gradient), Err(Error::StepAborted(_))) => {
                env.checker.withdrawn(gradient)
            }
            (Purpose::Finish(gradient), Err(Error::StaleGradient { counted: Some(counted) })) => {
                env.stats.counted_before_a_copy += u64::from(counted);
                env.stats.told_while_behind += u64::from(counted && !self.worker.is_caught_up());
                env.checker.told_of(overtaken.unwrap_or(gradient), &self.trainer.given_up, counted);
            }
            (Purpose::Restore, Ok(_)) => {
                self.note(env, format_args!("has loaded a checkpoint"));
                promise!(
                    "recovery",
                    !self.toy.read().is_held.get(),
                    "a load waits for a stuck job"
                );
                let (lost, step) = (self.worker.write_offs().last(), self.worker.seen().step);
                promise!(
                    "conservation",
                    lost.is_some_and(|it| it.step == step),
                    "{lost:?} at {step}"
                );
                env.stats.loads += 1;
                self.trainer.loads_before = None;
                catches_up = !self.worker.is_caught_up();
            }
            (Purpose::Restore, Err(_)) => return self.make_later(Move::CatchUp, env),
            (Purpose::Join, Ok(_)) => {
                self.come_to_start(env);
                let round = self.worker.seen().round;
                if round > 0 && env.loads.contains(&round) && !env.scenario.shares_model {
                    self.worker.note_ignored_load(self.checkpoint(env));
                    self.trainer.loaded_in_vain = Some(round);
                    env.stats.ignored_loads += 1;
                }
                catches_up = true;
            }
            (Purpose::Join, Err(error)) => return self.fail(&error, env),
            (Purpose::CatchUp, Err(_)) => catches_up = true,
            _ => {}
        }
        self.trainer.gives_up = false;
        self.make(Move::GoOn { catches_up }, env);
    }

    fn see(&mut self, outcome: &Rc<Outcome>, env: &mut Env) {
        let next = outcome.attempt.round + 1;
        self.note(env, format_args!("sees round {}", outcome.attempt.round));
        let mut members =
            env.checker.view(outcome.attempt.ring).into_iter().flat_map(|it| &it.members);
        let had_namesake = members.any(|it| it.worker.name == self.me.name && it.worker != self.me);
        let is_listed =
            had_namesake && !outcome.skipped.contains(&self.name) && outcome.sum.is_some();
        promise!(
            "exactly once",
            !(is_listed && env.scenario.shares_model),
            "{:?} is named for another life's gradient in {:?}",
            self.name,
            outcome.attempt
        );
        if self.survives() {
            let known = env.checker.round_count();
            env.checker.delivered(self.id(), outcome);
            if env.checker.round_count() > known {
                env.last_round_seen = env.now();
            }
        }
        if outcome.sum.is_some() && !self.is_dead() {
            let (ours, due) = (self.worker.owed(), env.checker.owed_after.get(&(next - 1)));
            promise!("checkpoint", ours == due, "it would hold {ours:?}, not {due:?}");
            env.stats.owed_sums_kept += u64::from(due.is_some() && !outcome.is_owed);
            env.stats.owed_rounds += u64::from(outcome.is_owed);
        }
        self.trainer.loads_before = env.loads.get(&next).copied();
    }

    /// A restarted script's own load is overridden, unless the job has yet to take a step.
    fn come_to_start(&mut self, env: &Env) {
        self.trainer.loads_before = env.loads.get(&0).copied();
    }

    /// The one that every script loads before this round.
    fn checkpoint(&self, env: &Env) -> Checkpoint {
        let tokens = Token::loaded_in(self.worker.seen().next_epoch());
        let has_owed = env.checker.has_owed_sums && !tokens.is_empty();
        Checkpoint { codec: vec![7; 8], owed: has_owed.then(|| Token::owe(&tokens)), exact: false }
    }

    /// After half the time that a gradient takes.
    fn make_later(&mut self, next: Move, env: &mut Env) {
        let at = env.now().max(self.trainer.hung_until) + env.time_to_compute(self.host());
        self.make_at(at, next, env);
    }

    fn make_at(&mut self, at: Duration, next: Move, env: &mut Env) {
        let id = env.new_gradient_id();
        self.trainer.next = Some((id, next));
        env.agenda.at(at, Event::Process(self.id(), Input::Computed(id)));
    }

    /// When, so far, it was computing a gradient for a round that was over by the end of that.
    pub fn stale_spells(&self, now: Duration) -> impl Iterator<Item = Range<Duration>> {
        let computes = matches!(self.trainer.next, Some((_, Move::Begin | Move::Finish(_))));
        let is_stale = self.worker.seen().round < self.consensus().position().round;
        let is_hung = now < self.trainer.hung_until;
        let present =
            (computes && is_stale && !is_hung).then_some(self.trainer.computing_since..now);
        self.trainer.stale.iter().cloned().chain(present)
    }

    pub(super) fn computed(&mut self, id: u64, env: &mut Env) {
        if let Some((_, next)) = self.trainer.next.take_if(|(due, _)| *due == id) {
            self.make(next, env);
        }
    }

    pub(super) fn go_on_after_collective(&mut self, env: &mut Env) {
        self.make(Move::GoOn { catches_up: true }, env);
        self.attend(env);
    }

    fn end_if_finished(&mut self, env: &mut Env) -> bool {
        let ending = env.ending.filter(|&(round, ..)| round == self.worker.seen().round);
        if let Some((_, saver, saves_for)) = ending {
            self.make_at(env.now() + saves_for * u32::from(saver == self.host()), Move::Close, env);
        }
        ending.is_some()
    }

    fn make(&mut self, next: Move, env: &mut Env) {
        if matches!(next, Move::GoOn { .. })
            && env.now() >= self.trainer.hung_until
            && env.scenario.patience.is_some()
            && (self.all_gather(env) || self.end_if_finished(env))
        {
            return;
        }
        let (now, trainer) = (env.now(), &mut self.trainer);
        match next {
            Move::GoOn { .. } if now < trainer.hung_until => {
                self.make_at(self.trainer.hung_until, next, env);
            }
            Move::GoOn { .. } if trainer.wants_to_leave => {
                trainer.flush_awaited_for.get_or_insert(0);
                trainer.left_at = self.worker.seen().round;
                if env.checker.has_owed_sums {
                    self.worker.feed_optimizer();
                }
                let patience = env.leavers_patience();
                let (until, stays_until) = (now + patience, now + LONGEST_STAY.min(patience / 2));
                self.call(Goal::Leave { until, stays_until }, Purpose::Leave, env);
            }
            Move::GoOn { .. } if trainer.wants_another_copy => {
                trainer.wants_another_copy = false;
                self.call(Goal::Discard, Purpose::Discard, env);
            }
            // A member may serve a copy of its model, or be skipped, on its way to the load.
            Move::GoOn { catches_up }
                if trainer.loads_before == Some(self.worker.seen().round) && !trainer.rushes =>
            {
                match catches_up && self.worker.is_caught_up() {
                    true => self.make(Move::CatchUp, env),
                    false => self.make_later(Move::Restore, env),
                }
            }
            Move::Close => self.close(env),
            Move::Restore => {
                self.call(Goal::Restore(self.checkpoint(env)), Purpose::Restore, env);
            }
            Move::GoOn { catches_up: true } | Move::CatchUp => {
                (trainer.latest, trainer.overtaken) = (None, None);
                self.call(Goal::NextMissed, Purpose::CatchUp, env);
            }
            Move::GoOn { .. } => {
                trainer.computing_since = now;
                self.make_later(Move::Begin, env);
            }
            Move::Begin => {
                trainer.was_ever_bad |= trainer.bad_gradients > 0;
                let bad = trainer.bad_gradients > 0 || self.worker.consensus().is_faulty();
                trainer.bad_gradients = trainer.bad_gradients.saturating_sub(1);
                trainer.was_bad = bad;
                let (id, round) = (env.new_gradient_id(), self.worker.seen().round);
                let gradient = Gradient { id, round, bad };
                trainer.latest = Some(gradient);
                _ = self.worker.begin(now);
                self.worker.supply(1, gradient, now);
                self.make_later(Move::Finish(gradient), env);
            }
            Move::Repeat(gradient) => {
                trainer.computing_since = now;
                _ = self.worker.begin(now);
                self.worker.supply(1, gradient, now);
                self.make(Move::Finish(gradient), env);
            }
            Move::Finish(gradient) => {
                if gradient.round < self.worker.consensus().position().round {
                    trainer.stale.push(trainer.computing_since..now);
                }
                self.worker.supply(0, gradient, now);
                let note = gradient.note().filter(|_| !self.worker.seen().is_owed_round());
                note.into_iter().for_each(|note| self.worker.note(note.into()));
                env.stats.resumable_calls += u64::from(self.digest(gradient));
                self.call(Goal::Finish, Purpose::Finish(gradient), env);
            }
        }
    }

    pub(super) fn perform(&mut self, task: Task<Toy>, env: &mut Env) -> Performed<Toy> {
        promise!("lockstep", env.scenario.patience.is_none(), "{:?} replays or copies", self.name);
        match task {
            Task::Transfer { task, seen, codec, owed, .. } => match (&task, codec) {
                (transfer::Task::Describe, None) => {
                    Performed::Transfer(transfer::Outcome::Failed("its codec has moved on".into()))
                }
                (_, codec) => Performed::Transfer(self.transfer(task, seen, (codec, owed), env)),
            },
            Task::Decode(_) => Performed::Decoded,
            Task::Replay(replay) => {
                env.stats.replays += 1;
                self.trainer.flush_awaited_for = None;
                let performed = replay.perform(&self.toy);
                if let Performed::Replayed(Ok(outcome)) = &performed {
                    let is_ours = outcome.round.result.epoch == self.toy.read().epoch();
                    promise!("agreement", is_ours, "{:?} replays another model's round", self.name);
                }
                performed
            }
        }
    }

    fn transfer(
        &mut self,
        task: transfer::Task,
        seen: Position,
        (codec, owed): (Option<Bytes>, Option<Owed>),
        env: &mut Env,
    ) -> transfer::Outcome {
        use transfer::{Outcome, Task};
        let content =
            |round: u64, epoch: &[u8]| Bytes::from([&round.to_le_bytes(), epoch].concat());
        let own = content(seen.round, &self.toy.read().epoch().to_le_bytes());
        let state = self.trainer.incoming.clone().unwrap_or(own);
        let read = |id, index| Chunk::new(id, index, state.clone());
        match task {
            Task::Describe => {
                self.trainer.incoming = None;
                let is_sliced =
                    env.scenario.is_always_sliced || self.consensus().view().run.is_multiple_of(4);
                let bytes = if is_sliced { SLICED_BYTES } else { 1 };
                let codec = codec.unwrap_or_default();
                let header = owed.map_or(Vec::new(), |owed| [&[1], &owed.values[..]].concat());
                Outcome::Described(Outline::new(seen, header.into(), codec, bytes, true))
            }
            Task::Hash(_) => Outcome::Hashed(0),
            Task::Digest { id, indices, .. } => {
                let digests = indices.into_iter().map(|index| read(id, index).digest).collect();
                Outcome::Digested { id, digests }
            }
            Task::Copy { id, indices, .. } => {
                Outcome::Copied { id, chunks: indices.into_iter().map(|i| read(id, i)).collect() }
            }
            Task::Read { id, index, .. } => Outcome::Read(read(id, index)),
            Task::Prepare(outline) => {
                self.trainer.incoming = Some(content(outline.position.round, &outline.codec[..8]));
                self.trainer.incoming_owed.clear();
                Outcome::Prepared
            }
            Task::Write { chunk, index, .. } if !env.scenario.shares_model => {
                self.trainer.incoming_owed.insert(index, chunk.bytes);
                Outcome::Written
            }
            Task::Write { chunk, .. } => {
                promise!("agreement", chunk.bytes == state, "a chunk is of another model");
                Outcome::Written
            }
            Task::Finish { outline, .. } => {
                let position = outline.position;
                self.note(env, format_args!("loads a model at round {}", position.round));
                self.toy.write().load_state(position.step, &outline.codec).expect("it is whole");
                let chunks = Vec::from_iter(self.trainer.incoming_owed.values().cloned()).concat();
                let owed = match env.scenario.shares_model {
                    true => outline.header.get(1..).map(Token::owed_in),
                    false => {
                        (outline.header != Owed::header(None)).then(|| Token::owed_in(&chunks))
                    }
                };
                env.stats.copies_with_an_owed_sum += u64::from(owed.is_some());
                self.toy.write().set_owed(owed.map(|tokens| Token::owe(&tokens)));
                env.checker.loaded(self.id(), position);
                // A copy of the same round may be another model, as after a rollback.
                if let Some(gradient) = self.trainer.latest.take() {
                    self.trainer.overtaken.get_or_insert(gradient);
                    if gradient.round >= position.round {
                        env.checker.withdrawn(gradient);
                    }
                }
                (self.trainer.incoming, self.trainer.flush_awaited_for) = (None, None);
                self.unsettled = None;
                self.come_to_start(env);
                Outcome::Finished
            }
        }
    }

    /// We took part in a sum. The one under way may miss a request, and the next must carry it.
    pub(super) fn check_flush_comes(&mut self, was_flush: bool, has_votes: bool, env: &mut Env) {
        env.stats.flushes += u64::from(was_flush);
        // A sum that a view has committed counts no leavers, so we may be needed and not know it.
        let is_needed = self.consensus().is_needed()
            || self.consensus().awaits_store(env.now())
            || (!has_votes && self.consensus().is_leaving() && env.checker.needs_its_leavers());
        let awaited_for = &mut self.trainer.flush_awaited_for;
        *awaited_for =
            awaited_for.filter(|_| !was_flush).map(|sums| if is_needed { 0 } else { sums + 1 });
        promise!("flush", *awaited_for <= Some(2), "{:?} waits in vain", self.name);
    }

    pub(super) fn obey(&mut self, order: Order, env: &mut Env) {
        match order {
            Order::Hang(until) => self.trainer.hung_until = until,
            Order::BadGradient => {
                let is_faulty = env.rng.percent(30);
                self.trainer.bad_gradients = if is_faulty { NON_FINITE_LIMIT + 1 } else { 1 };
            }
            Order::Poison => self.trainer.bad_gradients = NON_FINITE_LIMIT + 1,
            Order::Diverge => {
                env.checker.losses.diverged.insert(self.name);
                self.toy.read().will_diverge.set(true);
            }
            Order::Rot(overflows) => self.toy.write().damage = Some(overflows),
            Order::Withdraw => self.trainer.gives_up = self.trainer.gradient().is_some(),
            Order::Interrupt => {
                let is_even = self.trainer.gradient().is_some_and(|it| it.id.is_multiple_of(2));
                self.interrupt(is_even, env);
            }
            Order::Repeat => self.trainer.repeats_after_a_copy = true,
            Order::Discard => self.trainer.wants_another_copy = true,
            Order::Rush => self.trainer.rushes = true,
            Order::TakeBack => self.interrupt(false, env),
            Order::Leave => self.trainer.wants_to_leave = true,
            Order::Signal => {
                self.trainer.wants_to_leave = true;
                if !self.worker.is_caught_up() {
                    self.stop_catching_up(env);
                }
            }
            Order::Request(kind) => self.request(kind, None),
            Order::Flush if !env.checker.has_owed_sums => self.request(Kind::Flush, None),
            // Under `join`, one job may have several kinds, also side by side.
            Order::Flush => match mix(env.now().as_nanos() as u64) % 8 {
                0 => self.request(Kind::Flush, None),
                1 => {
                    self.request(Kind::Owed, None);
                    self.request(Kind::Plain, Some(self.worker.seen().step + 1));
                }
                ahead @ 2..=4 => {
                    self.request(Kind::Owed, None);
                    self.request(Kind::Flush, Some(self.worker.seen().step + ahead - 1));
                }
                5 => self.request(Kind::Owed, Some(self.worker.seen().step + 3)),
                _ => self.request(Kind::Owed, None),
            },
            Order::WriteOff(of) => {
                env.checker.forfeits(env.hosts[host_of(of)].name);
                self.worker.write_off_absentee(of);
            }
            Order::Close => self.close(env),
            Order::CloseAfterStep => self.trainer.is_in_last_step = true,
        }
    }

    fn stop_catching_up(&mut self, env: &mut Env) {
        let catches_up = |(_, purpose, _): &mut (_, _, _)| matches!(purpose, Purpose::CatchUp);
        let Some((call, ..)) = self.trainer.call.take_if(catches_up) else {
            return self.interrupt(false, env);
        };
        call.end(&mut self.worker, Some(&Error::Caller(Arc::new(std::fmt::Error))), env.now());
        self.make(Move::GoOn { catches_up: false }, env);
    }

    fn request(&mut self, kind: Kind, step: Option<u64>) {
        let (seen, position) = (self.worker.seen(), self.consensus().position());
        self.worker.request(kind, step);
        let earliest = if kind == Kind::Owed { seen.step } else { position.step };
        // An owed round that it has yet to be given may already be the answer.
        let is_answered = kind == Kind::Owed && position.latest[kind] >= Some(earliest);
        if step.is_none() && !is_answered {
            self.trainer.flush_awaited_for.get_or_insert(0);
        }
        let step = step.unwrap_or(earliest);
        self.toy.write().requests.push(Request { kind, step, since: None });
    }

    fn interrupt(&mut self, repeats: bool, env: &mut Env) {
        let is_finish = |(_, purpose, _): &mut (_, _, _)| matches!(purpose, Purpose::Finish(_));
        match (self.trainer.call.take_if(is_finish), self.trainer.next) {
            (Some((call, Purpose::Finish(gradient), _)), _) => {
                self.digest(gradient);
                let interrupt = Error::Caller(Arc::new(std::fmt::Error));
                call.end(&mut self.worker, Some(&interrupt), env.now());
                if repeats && !self.trainer.gives_up {
                    self.note(env, format_args!("is interrupted, and will call again"));
                    self.follow_up(env);
                    return self.make_later(Move::Repeat(gradient), env);
                }
                self.trainer.given_up.retain(|earlier| earlier.round == gradient.round);
                self.trainer.given_up.push(gradient);
            }
            // The next `begin` takes back what it has added.
            (None, Some((_, Move::Finish(_)))) => self.trainer.next = None,
            _ => return,
        }
        self.note(env, format_args!("gives its gradient up"));
        self.follow_up(env);
        self.trainer.gives_up = false;
        self.make(Move::GoOn { catches_up: false }, env);
    }

    /// Returns whether the worker wanted a digest.
    fn digest(&mut self, gradient: Gradient) -> bool {
        self.worker.to_digest().inspect(|_| self.worker.digested(gradient.id)).is_some()
    }

    fn close(&mut self, env: &mut Env) {
        if !self.consensus().is_clear() {
            env.checker.forfeits(self.name);
        }
        if self.consensus().rank().is_some() && env.reaches_store(self.host()) {
            env.store
                .note_of(self.consensus().view().run)
                .add_commit(self.consensus().last_commit());
        }
        self.worker.close(env.now());
        self.worker.advance(env.now());
        self.carry_out(env);
        self.save_file(ResidualFile::default(), env);
        if let Some(patience) = env.scenario.patience {
            return self.linger(patience, env);
        }
        env.hosts[self.host()].retired = true;
        self.exit();
    }
}

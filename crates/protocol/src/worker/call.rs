//! A blocking call of the caller's: what it is given, what it must do meanwhile, and when it has
//! waited long enough.
//!
//! Only the caller's thread may touch its model and its sums, so that work comes as [`Task`]s. The
//! driver asks for a [`Turn`] at each [`Output::Wake`](super::Output::Wake) and at least every
//! [`Call::POLL_EVERY`], carries out the worker's outputs after each, and always calls [`Call::end`].

use std::time::Duration;

use bytes::Bytes;
use parking_lot::RwLock;
use ringsum_engine::HELD_CHUNK;

use super::loading::{restore, settle_ignored_load};
use super::{Level, Outcome, Worker};
use crate::backend::Backend;
use crate::blocked::Blocked;
use crate::catch_up::Unreplayable;
use crate::error::{CallerError, Error};
use crate::history::shard::{Round, Shard, verified_result};
use crate::notes::Notes;
use crate::owed::Owed;
use crate::rendezvous::SILENT_FOR;
use crate::skipping::Role;
use crate::transfer;
use crate::view::Position;

const STAYS: &str = "the others would be fewer than min_workers, so leave() stays, with no \
    gradient, until another worker joins or half of its timeout has passed";
const LEFT_TOO_FEW: &str = "it has left fewer than min_workers behind, so the job stands still \
    until another worker joins; start one, or give the job a lower min_workers";

/// A call that has seen this many attempts fail, and has waited long, is refused.
const HOPELESS_ATTEMPTS: u32 = 8;
/// A call waits for enough workers for two heartbeat timeouts, and at least this long.
const LEAST_REFUSE_AFTER: Duration = Duration::from_secs(6);
const NO_DONOR: &str =
    "no member has handed over its state, which each does only inside a call to ringsum";

/// The same on every worker whose caller has been given the same steps. It holds no residual.
#[derive(Clone, Debug)]
pub struct Checkpoint {
    pub codec: Vec<u8>,
    pub owed: Option<Owed>,
    /// Every residual was zero, so a job that resumes from it loses nothing.
    pub exact: bool,
}

/// What a call is for. Only `Finish` and `NextMissed` give a round.
#[derive(Debug)]
pub enum Goal {
    /// To hold the job's state. It gives up once nothing has moved for `join_timeout`, of which it
    /// has `waited` some already.
    Join { waited: Duration },
    /// To be able to take a snapshot, for a caller that has spoilt its model. A `Join` fetches it.
    Discard,
    /// To hand in the gradient, and be given the next round.
    Finish,
    /// The next round that was committed without the caller, or none once we are caught up and
    /// admitted.
    NextMissed,
    /// To go on from a checkpoint, which every member must load between the same two steps. That
    /// begins a new epoch, in which all earlier residuals count as zero. Every vote covers the
    /// epoch, so no step mixes workers that have loaded with workers that have not.
    Restore(Checkpoint),
    /// To step out, and wait until members have inherited the residual. The caller's model sees no
    /// more rounds. Any error writes off what is left.
    Leave {
        until: Duration,
        /// Until then it stays in the ring while `min_workers` needs it.
        stays_until: Duration,
    },
}

#[expect(clippy::large_enum_variant, reason = "it is returned, and never stored")]
pub enum Turn<B: Backend> {
    Wait,
    /// With the worker let go. What comes of it goes to [`Call::performed`], whatever happens.
    Do(Task<B>),
    Return(Result<Option<Outcome<B>>, Error>),
}

pub enum Task<B: Backend> {
    /// On the model, which is that of `seen`. `codec` is the state to describe with it, unless that
    /// has moved on, and so is `owed`. To finish a model that was fetched is also to load its state into the backend.
    Transfer {
        task: transfer::Task,
        seen: Position,
        codec: Option<Bytes>,
        owed: Option<Owed>,
        /// A leaver needs only the codec and the owed sum of a copy, and leaves its model alone.
        drops_model: bool,
    },
    /// The sums of a step that we were late for, to where the caller reads them.
    Decode(B::Sums),
    Replay(Replay),
}

pub enum Performed<B: Backend> {
    Transfer(transfer::Outcome),
    /// `is_interrupt`: the error is meant to end the call, as Ctrl-C is, and not a failure to save.
    Raised {
        error: CallerError,
        is_interrupt: bool,
    },
    Decoded,
    Replayed(Result<Box<Outcome<B>>, Unreplayable>),
}

/// A round that was committed without us.
pub struct Replay {
    at: Position,
    shards: Vec<Shard>,
}

impl Replay {
    pub fn perform<B: Backend>(self, backend: &RwLock<B>) -> Performed<B> {
        let (at, round) = (self.at, self.shards[0].round.clone());
        let result = verified_result(&self.shards).ok_or(Unreplayable::Corrupt);
        Performed::Replayed(result.and_then(|result| {
            let mut backend = backend.write();
            if backend.state_digest() != round.state_digest {
                return Err(Unreplayable::OtherCodecState);
            }
            let sums = round.refusal.is_none().then(|| backend.replay(at, &result));
            let notes = Notes(result[HELD_CHUNK].clone());
            Ok(Box::new(Outcome { at, round, notes, sums, summary: None, attempts: 0 }))
        }))
    }
}

/// What the transfer's task that is out does to the caller's model.
#[derive(Clone, Copy)]
enum Effect {
    Reads { is_origin: bool },
    Loads,
    Finishes(Position),
}

pub struct Call {
    goal: Goal,
    /// The caller's next, when it first made the call.
    round: u64,
    /// A model has been loaded since.
    has_loaded: bool,
    /// It takes over from an interrupted call, which had loaded that model.
    is_repeat: bool,
    /// A leaver has said that `min_workers` needs it.
    has_stayed: bool,
    limit: WaitLimit,
    effect: Effect,
}

impl Call {
    pub const POLL_EVERY: Duration = Duration::from_millis(100);

    pub fn start<B: Backend>(goal: Goal, worker: &mut Worker<B>, now: Duration) -> Self {
        if !matches!(goal, Goal::Join { .. } | Goal::Finish) {
            worker.withdraw(now);
        }
        let is_told = matches!(goal, Goal::Finish | Goal::NextMissed | Goal::Leave { .. });
        let untold = worker.delivery.untold.take_if(|_| is_told);
        match goal {
            _ if is_absence_from_lockstep(&goal, worker) => {}
            Goal::Join { .. } | Goal::Restore(_) => {}
            Goal::NextMissed => {
                worker.consensus.note_catching_up(worker.settings.shares_model, now)
            }
            Goal::Discard => worker.catch_up.want_snapshot(worker.delivery.seen.round),
            Goal::Finish => worker.hand_in(now),
            Goal::Leave { stays_until, .. } => {
                worker.depart();
                worker.consensus.leave(stays_until);
                relay(worker, now);
            }
        }
        worker.advance(now);
        Self {
            goal,
            round: untold.unwrap_or(worker.delivery.seen.round),
            has_loaded: untold.is_some(),
            is_repeat: untold.is_some(),
            has_stayed: false,
            limit: WaitLimit::new(now),
            effect: Effect::Loads,
        }
    }

    /// Whether the caller has applied every step that it was given, and nothing more, so that its
    /// model may be copied or replaced. Any other call may come from a signal handler or a thread,
    /// in the middle of one of these.
    pub fn is_at_rest(&self) -> bool {
        matches!(self.goal, Goal::Join { .. } | Goal::Finish | Goal::NextMissed)
    }

    pub fn turn<B: Backend>(&mut self, worker: &mut Worker<B>, now: Duration) -> Turn<B> {
        if self.is_at_rest() && worker.failure.is_none() {
            worker.catch_up.caller_is_here(now);
            // To describe the state we read the backend, which we must not wait for.
            if worker.settling.is_busy && !worker.snapshots.machine.is_idle() {
                return Turn::Wait;
            }
            if let Some(task) = self.transfer_task(worker, now) {
                return Turn::Do(task);
            }
            // Any result would have the caller use, or come back to, half a model.
            if self.must_go_on_loading(worker, now) {
                return wait(worker);
            }
        }
        if self.fetches_to_leave(worker)
            && !worker.settling.is_busy
            && let Some(task) = self.transfer_task(worker, now)
        {
            return Turn::Do(task);
        }
        self.check(worker, now)
    }

    /// Whether we are a leaver that must take part in a round, and needs a copy for that.
    fn fetches_to_leave<B: Backend>(&self, worker: &Worker<B>) -> bool {
        matches!(self.goal, Goal::Leave { .. })
            && worker.failure.is_none()
            && worker.catch_up.snapshot_wanted(&worker.consensus).is_some()
    }

    pub fn performed<B: Backend>(
        &mut self,
        worker: &mut Worker<B>,
        performed: Performed<B>,
        now: Duration,
    ) -> Turn<B> {
        let (outcome, raised) = match (performed, self.effect) {
            (Performed::Decoded, _) => {
                take_skipped(worker, now);
                return self.check(worker, now);
            }
            (Performed::Replayed(replayed), _) => {
                take_replayed(worker, replayed);
                worker.advance(now);
                return self.check(worker, now);
            }
            (Performed::Transfer(outcome), Effect::Finishes(position)) => {
                if !adopt(worker, position) {
                    return wait(worker);
                }
                self.has_loaded = true;
                (outcome, None)
            }
            (Performed::Transfer(outcome), _) => (outcome, None),
            (Performed::Raised { error, is_interrupt }, Effect::Reads { is_origin }) => {
                let ends_call = is_origin || is_interrupt;
                if !ends_call && worker.is_caught_up() {
                    let line = "cannot copy its state for another worker, and goes on training";
                    worker.outbox.say(Level::Warning, format!("this worker {line}: {error}"));
                }
                (transfer::Outcome::Failed(error.to_string()), ends_call.then_some(error))
            }
            (Performed::Raised { error, .. }, _) => (transfer::Outcome::LoadFailed, Some(error)),
        };
        worker.snapshots.machine.done(outcome, now);
        worker.advance(now);
        worker.outbox.wake();
        raised.map_or(Turn::Wait, |error| Turn::Return(Err(Error::Caller(error))))
    }

    /// `error` is the call's own, or an interrupt.
    pub fn end<B: Backend>(self, worker: &mut Worker<B>, error: Option<&Error>, now: Duration) {
        if self.is_at_rest() {
            worker.snapshots.machine.call_ended(now);
        }
        // A worker that has failed keeps its residual for a restart, unless the job is over.
        let is_kept = !matches!(worker.failure, None | Some(Error::RingDead(_)));
        let holds_residual = !is_kept && worker.consensus.leaves_with_a_debt();
        match (self.goal, error) {
            (Goal::Finish, Some(Error::Caller(_))) => {
                worker.delivery.untold = self.has_loaded.then_some(self.round);
                worker.interrupt(now);
            }
            (Goal::Finish, _) => worker.withdraw(now),
            (Goal::Leave { .. }, _) if holds_residual => {
                let why = error.map_or("no member has stayed".to_owned(), Error::to_string);
                let why = format!("it left before it had handed all of it over: {why}");
                worker.write_off_own(worker.consensus.residual_norm(), &why);
            }
            (Goal::Leave { .. }, _) if worker.consensus.has_left_too_few() => {
                worker.outbox.say(Level::Warning, LEFT_TOO_FEW);
            }
            _ => {}
        }
    }

    fn transfer_task<B: Backend>(
        &mut self,
        worker: &mut Worker<B>,
        now: Duration,
    ) -> Option<Task<B>> {
        use transfer::Task::{Describe, Finish, Prepare, Write};
        let (seen, has_handed_in) = (worker.delivery.seen, worker.delivery.has_handed_in());
        let (machine, context) = worker.transfer_in_context(now);
        let is_origin = machine.is_origin();
        let task = machine.next_task(seen, has_handed_in, &context)?;
        self.effect = match &task {
            Prepare(_) | Write { .. } => Effect::Loads,
            Finish { outline, .. } => Effect::Finishes(outline.position),
            _ => Effect::Reads { is_origin },
        };
        if !matches!(self.effect, Effect::Reads { .. }) {
            worker.delivery.submission = None;
        }
        let codec = match task {
            Describe if seen == worker.consensus.position() => {
                Some(worker.backend.read().save_state(seen.step).into())
            }
            Describe => worker.snapshots.earlier_codecs.get(&seen.round).cloned(),
            _ => None,
        };
        let (owed, drops_model) = (worker.delivery.owed.clone(), !self.is_at_rest());
        Some(Task::Transfer { task, seen, codec, owed, drops_model })
    }

    /// Whether we are in the middle of loading a model. A worker that is left with half of one, and
    /// can get no further, fails.
    fn must_go_on_loading<B: Backend>(&self, worker: &mut Worker<B>, now: Duration) -> bool {
        let machine = &worker.snapshots.machine;
        let (is_loading, is_half_loaded) = (machine.is_loading(), machine.is_half_loaded());
        let is_stalled = is_loading && is_without_progress(worker, now - self.limit.began, now);
        if is_stalled && is_half_loaded {
            let seconds = worker.settings.join_timeout.as_secs_f64();
            worker.fail(Error::Join(format!(
                "no part of the model has come for {seconds} s, and this worker's own is half \
                 overwritten; do not use or save it, but restart this worker"
            )));
        }
        is_half_loaded || (is_loading && !is_stalled)
    }

    /// Whether no step will do instead. One from after a copy would seem to say that the gradient
    /// did not count. While there is no such step the call goes on, to bring the worker back in.
    fn must_say_stale<B: Backend>(&self, worker: &Worker<B>) -> bool {
        let may_have_counted = worker.consensus.has_counted(self.round) != Some(false);
        let would_mislead = self.has_loaded && may_have_counted && has_next_round(worker);
        worker.failure.is_none() && (self.is_repeat || would_mislead)
    }

    fn check<B: Backend>(&mut self, worker: &mut Worker<B>, now: Duration) -> Turn<B> {
        let must_say_stale = self.must_say_stale(worker);
        let is_fetching = self.fetches_to_leave(worker);
        let limit = &mut self.limit;
        let ended = match self.goal {
            _ if is_absence_from_lockstep(&self.goal, worker) => {
                let why = "no step of a job in lockstep goes on without one of its workers";
                Some(Err(Error::StepAborted(why.to_owned())))
            }
            Goal::Join { waited } => {
                joined(worker, waited + (now - limit.began), now).or_else(|| {
                    // A member that still needs a copy would wait for `join_timeout` in vain.
                    let is_dead = |error: &Error| matches!(error, Error::RingDead(_));
                    limit.reached(worker, now).filter(is_dead).map(Err)
                })
            }
            Goal::Discard => {
                let has_way = worker.consensus.make_way_for_snapshot(now);
                if has_way {
                    worker.catch_up.want_snapshot(worker.consensus.position().round);
                }
                worker.advance(now);
                if has_way { Some(Ok(())) } else { limit.reached(worker, now).map(Err) }
            }
            Goal::Finish if must_say_stale => Some(Err(worker.stale_gradient(self.round))),
            Goal::Finish => match next_round(worker, now) {
                Some(turn) => return turn,
                None if worker.failure.is_some() => None,
                None if worker.delivery.submission.is_some() => limit.reached(worker, now).map(Err),
                // A model has been loaded. Any other error would invite the same gradient again.
                None => (worker.is_caught_up() || limit.reached(worker, now).is_some())
                    .then(|| Err(worker.stale_gradient(self.round))),
            },
            Goal::NextMissed => match next_round(worker, now) {
                Some(turn) => return turn,
                None if worker.failure.is_some() => None,
                // A gradient that was begun now would be late again.
                None if worker.is_sitting_out(now) => {
                    worker.consensus.await_commit(now);
                    None
                }
                None if worker.is_caught_up() && !is_gradient_in_doubt(worker) => Some(Ok(())),
                None => limit.reached(worker, now).map(Err),
            },
            Goal::Restore(ref checkpoint) => {
                worker.consensus.forbid_skipping(limit.began, now);
                worker.advance(now);
                // We may have been sitting the round out, and are about to hear that it is void.
                let is_undecided = worker.consensus.rank().is_some() && worker.consensus.in_doubt();
                match worker.failure.is_some() || worker.watchdog.has_work_out() || is_undecided {
                    true => limit.reached(worker, now).map(Err),
                    false => Some(restore(worker, checkpoint, now)),
                }
            }
            Goal::Leave { until, .. } => {
                if worker.consensus.is_needed() && !std::mem::replace(&mut self.has_stayed, true) {
                    worker.outbox.say(Level::Warning, STAYS);
                }
                if worker.consensus.awaits_heirs() {
                    limit.began = now;
                }
                worker.catch_up.caller_is_here(now);
                if std::mem::take(&mut self.has_loaded) {
                    worker.departure.iter_mut().for_each(|it| it.has_missed_gradients = true);
                    worker.snapshots.machine.call_ended(now);
                    *limit = WaitLimit::new(now);
                    relay(worker, now);
                }
                let abort = |why: &str| Some(Err(Error::StepAborted(why.to_owned())));
                if worker.consensus.has_left() {
                    Some(Ok(()))
                } else if worker.consensus.cannot_hand_over() {
                    abort("it fails its checksum; suspect this machine's memory, or its state_dir")
                } else if now >= until {
                    abort("its time ran out")
                } else {
                    match next_round(worker, now) {
                        Some(Turn::Return(_)) => {
                            *limit = WaitLimit::new(now);
                            relay(worker, now);
                            worker.outbox.wake();
                            None
                        }
                        Some(turn) => return turn,
                        None => {
                            let error = limit.reached(worker, now);
                            let waited = now - limit.began;
                            let has_hope = may_yet_hand_over(worker, waited)
                                || (is_fetching && !is_without_progress(worker, waited, now));
                            error.filter(|_| !has_hope).map(Err)
                        }
                    }
                }
            }
        };
        ended.map_or_else(|| wait(worker), |result| Turn::Return(result.map(|()| None)))
    }
}

fn is_absence_from_lockstep<B: Backend>(goal: &Goal, worker: &Worker<B>) -> bool {
    worker.consensus.view().is_lockstep && matches!(goal, Goal::Discard | Goal::Leave { .. })
}

/// Whether a leaver is only cut off, from members that would still take its residual.
fn may_yet_hand_over<B: Backend>(worker: &Worker<B>, waited: Duration) -> bool {
    worker.consensus.leaves_with_a_debt()
        && waited < worker.settings.write_off_after
        && (worker.consensus.is_cut_off() || worker.catch_up.is_cut_off())
}

fn wait<B: Backend>(worker: &Worker<B>) -> Turn<B> {
    worker.failure.clone().map_or(Turn::Wait, |failure| Turn::Return(Err(failure)))
}

/// Hands in nothing.
fn relay<B: Backend>(worker: &mut Worker<B>, now: Duration) {
    if worker.begin(now).is_ok() {
        worker.hand_in(now);
        worker.advance(now);
    }
}

fn has_next_round<B: Backend>(worker: &Worker<B>) -> bool {
    let is_here = worker.delivery.next.is_some() || worker.delivery.skipped().next().is_some();
    is_here || worker.catch_up.next_missed().is_some()
}

/// Gives the caller its next round, or the task that must come before that.
fn next_round<B: Backend>(worker: &mut Worker<B>, now: Duration) -> Option<Turn<B>> {
    if worker.delivery.next.is_none() {
        let skipped = worker.delivery.skipped().next().map(|outcome| outcome.sums.clone());
        match skipped {
            Some(Some(sums)) => return Some(Turn::Do(Task::Decode(sums))),
            Some(None) => take_skipped(worker, now),
            None => {
                let shards = worker.catch_up.next_missed().filter(|_| worker.failure.is_none())?;
                let at = worker.consensus.position();
                assert_eq!(shards[0].round.number, at.round, "rounds are fetched in order");
                // A living namesake's gradient would be taken for the caller's own.
                let Round { members, refusal, ring, .. } = &shards[0].round;
                let lists_us = refusal.is_none() && members.contains(&worker.consensus.me().name);
                let is_anothers = lists_us && !worker.consensus.may_have_counted(at.round, *ring);
                if is_anothers && worker.settings.shares_model {
                    worker.catch_up.want_snapshot(at.round + 1);
                    return None;
                }
                return Some(Turn::Do(Task::Replay(Replay { at, shards: shards.to_vec() })));
            }
        }
    }
    let outcome = worker.delivery.give()?;
    worker.departure.iter_mut().for_each(|it| it.has_missed_gradients |= outcome.has_gradients());
    settle_ignored_load(worker);
    Some(Turn::Return(Ok(Some(outcome))))
}

fn take_skipped<B: Backend>(worker: &mut Worker<B>, now: Duration) {
    if worker.delivery.take_skipped() {
        worker.consensus.take_skipped(now);
        // There is room again, which the ring may be waiting for.
        worker.advance(now);
    }
}

fn take_replayed<B: Backend>(
    worker: &mut Worker<B>,
    replayed: Result<Box<Outcome<B>>, Unreplayable>,
) {
    let outcome = match replayed {
        Ok(outcome) => *outcome,
        Err(why) => return worker.catch_up.cannot_replay(&worker.consensus, why),
    };
    if catch_up_to(worker, outcome.at.after(outcome.round.ring, outcome.round.result)) {
        let had_gradient = worker.delivery.submission.as_ref().is_some_and(|it| it.has_gradient());
        worker.catch_up.replayed(&worker.consensus, had_gradient);
        worker.delivery.next = Some(outcome);
    }
}

/// The caller's model is now that of `position`. Returns false if the worker fails of it.
fn adopt<B: Backend>(worker: &mut Worker<B>, position: Position) -> bool {
    let is_believed = catch_up_to(worker, position);
    if is_believed {
        if position.round != worker.delivery.seen.round {
            worker.copied_at = Some(position.round);
        }
        worker.delivery.jump_to(position, worker.backend.read().owed().cloned());
        worker.catch_up.snapshot_loaded(position);
    }
    is_believed
}

/// Takes the members' word that the ring has come this far without us, unless it cannot be so.
fn catch_up_to<B: Backend>(worker: &mut Worker<B>, position: Position) -> bool {
    if worker.consensus.rank().is_some() && position.round > worker.consensus.view().start.round {
        let what = format!("claim to have reached step {} without a member", position.step);
        worker.fail(Error::contradiction(what));
        return false;
    }
    worker.consensus.caught_up(position);
    true
}

/// Whether a gradient of the caller's may count in the round that is under way.
fn is_gradient_in_doubt<B: Backend>(worker: &Worker<B>) -> bool {
    worker.consensus.in_doubt() && worker.consensus.role() != Role::Abstains
}

fn joined<B: Backend>(
    worker: &Worker<B>,
    waited: Duration,
    now: Duration,
) -> Option<Result<(), Error>> {
    if !worker.catch_up.needs_snapshot() && worker.settling.is_done() {
        return Some(Ok(()));
    }
    let (transfer, settings) = (&worker.snapshots.machine, &worker.settings);
    (!transfer.is_complete() && is_without_progress(worker, waited, now)).then(|| {
        let why = transfer.trouble().or_else(|| trouble(worker));
        let why = why.as_deref().unwrap_or(NO_DONOR);
        Err(Error::join_timed_out(&settings.job, settings.join_timeout, why))
    })
}

/// Whether we have `waited` for `join_timeout`, and no transfer has moved for as long.
fn is_without_progress<B: Backend>(worker: &Worker<B>, waited: Duration, now: Duration) -> bool {
    let quiet = worker.snapshots.machine.progressed().map(|at| now.saturating_sub(at));
    quiet.unwrap_or(waited).min(waited) >= worker.settings.join_timeout
}

/// Why we are getting no further, if we know.
fn trouble<B: Backend>(worker: &Worker<B>) -> Option<String> {
    let outsider = || worker.catch_up.trouble().filter(|_| !worker.is_caught_up());
    worker.consensus.blocked().map(Blocked::to_string).or_else(outsider)
}

/// Calls that change nothing, and need nothing of the caller's thread. Each is `None` for as long as
/// the caller must wait.
impl<B: Backend> Worker<B> {
    /// For a call that had a gradient for `round`, and has loaded a model instead.
    fn stale_gradient(&self, round: u64) -> Error {
        Error::StaleGradient { counted: self.consensus.gradient_has_counted(round) }
    }

    /// The state that belongs to the caller's model.
    pub fn checkpoint(&self) -> Option<Result<Checkpoint, Error>> {
        if self.consensus.is_leaving() {
            let why = "the job has gone on since leave(); take state_dict() before that";
            return Some(Err(Error::Failed(why.to_owned())));
        }
        if self.delivery.next.is_some() || self.delivery.untold.is_some() {
            return Some(Err(Error::unclaimed_outcome()));
        }
        let (backend, seen) = ((!self.settling.is_busy).then(|| self.backend.read())?, self.seen());
        let codec = self.delivery.codec_before_backlog().cloned();
        let codec = codec.unwrap_or_else(|| backend.save_codec(seen.step));
        let owed = self.delivery.owed.clone();
        Some(Ok(Checkpoint { codec, owed, exact: seen.is_exact(backend.epoch()) }))
    }
}

/// Decides when a call has waited long enough, and what it then says.
struct WaitLimit {
    began: Duration,
    troubled_since: Option<Duration>,
}

impl WaitLimit {
    fn new(now: Duration) -> Self {
        Self { began: now, troubled_since: None }
    }

    fn reached<B: Backend>(&mut self, worker: &Worker<B>, now: Duration) -> Option<Error> {
        let (timing, consensus) = (worker.settings.timing, &worker.consensus);
        // It waits for as long as the run lasts.
        if consensus.view().is_lockstep {
            return None;
        }
        let refuse_after = (2 * timing.heartbeat_timeout).max(LEAST_REFUSE_AFTER);
        let (waited, attempts) = (now - self.began, worker.delivery.attempts());
        let trouble = trouble(worker);
        self.troubled_since = trouble.as_ref().map(|_| self.troubled_since.unwrap_or(now));
        // A store that is down is likely to be back soon, and needs nothing of the caller.
        let limit = match consensus.blocked() {
            Some(Blocked::StoreUnreachable(_)) => match consensus.lapsed_lease(now) {
                Some(replace_after) if replace_after < SILENT_FOR => {
                    replace_after.max(LEAST_REFUSE_AFTER)
                }
                _ => timing.step_timeout.max(refuse_after),
            },
            _ => refuse_after,
        };
        let hopeless = (attempts >= HOPELESS_ATTEMPTS && waited > 4 * refuse_after)
            || (attempts > 1 && waited > 2 * timing.step_timeout + refuse_after);
        let why = match trouble {
            Some(trouble) if self.troubled_since.is_some_and(|at| now - at >= limit) => trouble,
            _ if hopeless => format!(
                "{attempts} rings in a row have failed, and evicting the worker at fault would \
                 leave fewer than min_workers; the log names it"
            ),
            _ => return None,
        };
        // A gradient of the caller's may count in a round that it has not been given.
        let Position { step, round, .. } = worker.delivery.seen;
        let version = consensus.view().find(&consensus.me().name).map(|(_, version)| version);
        let has_counted = version.and_then(|v| v.counted).is_some_and(|sum| sum.round >= round);
        let step = worker.numbering().of(step);
        Some(if consensus.has_lost_its_last_round() {
            Error::RingDead(format!(
                "every member that had step {step} has died, so this ring cannot go on; start the \
                 job again from a checkpoint"
            ))
        } else if consensus.in_doubt() || has_counted {
            Error::OutcomeUnknown(format!(
                "step {step} may or may not have committed with this worker's gradient: {why}. \
                 Call again with the same gradient to find out"
            ))
        } else {
            Error::StepAborted(format!("step {step} is refused, and nothing has changed: {why}"))
        })
    }
}

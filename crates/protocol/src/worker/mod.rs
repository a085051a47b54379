//! One worker, with every decision that it makes and no I/O.
//!
//! # The contract with a driver
//!
//! 1. Give it events, with the time: messages, frames, answers, and the caller's tensors.
//! 2. After each batch of them call [`Worker::advance`], and carry out every [`Output`] that
//!    [`Worker::poll`] gives, in order. Nothing is given before the backend has sealed what it needs.
//! 3. Call [`Worker::tick`] at [`Worker::deadline`], which is the only timer.
//! 4. Perform what [`Worker::next_settlement`] and [`Worker::next_job`] give, on any thread and
//!    with the worker let go. What comes of it is an event.
//! 5. Make each blocking call of the caller's as a [`Call`].
//!
//! # The parts
//!
//! This file makes the vote, acts on each commit and each new view, and passes word between the
//! parts. Each of those owns its state: [`Consensus`], [`CatchUp`], `exchange` (the attempt under
//! way), `delivery` (the caller's rounds), `settling` (the residual's version), `snapshots` (state
//! transfer), `gathering` (collectives), `handing` (leavers' residuals), `loading` (checkpoints),
//! `inquiry` (a slow link), `watchdog` (work that hangs) and
//! `watch` (the log). `events` is what a driver may tell them and ask.

mod call;
mod delivery;
mod events;
mod exchange;
mod gathering;
mod handing;
mod inquiry;
mod job;
mod loading;
mod output;
mod settling;
mod snapshots;
mod watch;
mod watchdog;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use ringsum_engine::{HELD_CHUNK, Shape};
use ringsum_plan::Schedule;

pub use self::call::{Call, Checkpoint, Goal, Performed, Replay, Task, Turn};
use self::delivery::Delivery;
pub use self::delivery::Outcome;
use self::exchange::{Membership, Ready, Reduction};
use self::handing::Departure;
use self::inquiry::Inquiry;
pub use self::inquiry::Rates;
pub use self::job::{ChunkJob, Done};
use self::loading::{IgnoredLoad, heeds_ignored_load, make_due_load};
use self::output::Outbox;
pub use self::output::{Level, Milestone, Output, Record};
use self::settling::Settling;
pub use self::settling::{Settle, Settled};
use self::snapshots::Snapshots;
use self::watch::{DROPPED, Watch};
use self::watchdog::Watchdog;
use crate::backend::{Backend, Sums};
use crate::catch_up::{Action, CatchUp, Local};
use crate::commit_tree::{CommitTree, Summary, Vote};
use crate::consensus::{self, Commit, Consensus, Timing};
use crate::decide::Proposal;
use crate::detector::LinkSample;
use crate::error::Error;
use crate::frame::Frame;
use crate::gather::Gatherer;
use crate::handover::Fetching;
use crate::history::History;
use crate::history::shard::Shard;
use crate::lockstep::LEAST_PAUSE;
use crate::notes::Notes;
use crate::refusal::Grounds;
use crate::reports::Fault;
use crate::skipping::Role;
use crate::traffic::{Flow, Traffic};
use crate::transfer::{Context, Transfer};
use crate::view::{Peer, Reason, ResidualVersion, RingId, Split, View, WriteOff};
use crate::work::Stopwatch;

/// However short `step_timeout` is, a busy machine may keep a thread from its work for a while.
const LEAST_STUCK_AFTER: Duration = Duration::from_secs(6);

pub struct Settings {
    pub job: String,
    pub shape: Box<dyn Shape + Send>,
    /// Of a whole gradient in float32.
    pub gradient_bytes: usize,
    pub schedule: Schedule,
    pub timing: Timing,
    pub join_timeout: Duration,
    /// How long a worker may be absent before its residual is written off.
    pub write_off_after: Duration,
    /// The caller can save and load its model, so a newcomer is given a copy.
    pub shares_model: bool,
    /// The job's first members, too, start from a copy of one member's model.
    pub same_start: bool,
}

pub struct Worker<B: Backend> {
    settings: Settings,
    /// Shared with the threads that perform jobs. We wait for it only where none can hold it long.
    backend: Arc<RwLock<B>>,
    consensus: Consensus,
    catch_up: CatchUp<Shard>,
    exchange: Reduction<B>,
    delivery: Delivery<B>,
    settling: Settling,
    snapshots: Snapshots,
    gatherer: Gatherer,
    fetching: Fetching,
    inquiry: Inquiry,
    watch: Watch,
    watchdog: Watchdog,
    stopwatch: Stopwatch,
    outbox: Outbox,
    ticked: Duration,
    advanced: Duration,
    /// The ring in which we have been found caught up.
    caught_up_in: Option<RingId>,
    copied_at: Option<u64>,
    ignored_load: Option<IgnoredLoad>,
    departure: Option<Departure>,
    /// Why we cannot go on. It is never cleared.
    failure: Option<Error>,
}

/// What catch-up needs to know of the other parts.
struct Ourselves<'a, B>(&'a Inquiry, &'a RwLock<B>, &'a Settling);

impl<B: Backend> Local for Ourselves<'_, B> {
    fn is_slow(&self) -> bool {
        self.0.link.is_slow()
    }

    fn holds(&self, run: u64) -> Option<Vec<ResidualVersion>> {
        let held = self.1.try_read()?.holdings().versions(run);
        // Settling may read the files again, and find more.
        (!self.2.is_due() && !self.2.is_busy).then_some(held)
    }
}

impl<B: Backend> Worker<B> {
    /// `view` is as for [`Consensus::new`].
    pub fn new(
        me: Peer,
        view: Arc<View>,
        settings: Settings,
        backend: Arc<RwLock<B>>,
        history: History<Shard>,
        now: Duration,
    ) -> Self {
        let mut consensus = Consensus::new(me, settings.timing, view.clone(), now);
        if consensus.rank().is_some() {
            consensus.caught_up(view.start);
        }
        let gatherer = Gatherer::new(consensus.rank().unwrap_or(0), CommitTree::of(&view));
        let mut catch_up = CatchUp::new(&consensus, settings.shares_model, history);
        let founder = consensus.rank().filter(|_| settings.same_start && view.members.len() > 1);
        let mut transfer = founder.map_or_else(Transfer::default, |rank| {
            catch_up.want_snapshot(view.start.round);
            Transfer::founder(view.clone(), rank, settings.join_timeout, now)
        });
        transfer.limit_tasks_to(settings.timing.step_timeout);
        let fetching = Fetching::new(backend.read().portions());
        let mut inquiry = Inquiry::default();
        inquiry.link.is_fatal = view.is_lockstep || !settings.shares_model;
        Self {
            exchange: Reduction::new(settings.gradient_bytes),
            delivery: Delivery::new(consensus.position(), settings.gradient_bytes),
            settling: Settling::default(),
            snapshots: Snapshots::new(transfer),
            gatherer,
            fetching,
            inquiry,
            watch: Watch::default(),
            watchdog: Watchdog::default(),
            stopwatch: Stopwatch::default(),
            outbox: Outbox::default(),
            ticked: now,
            advanced: now,
            caught_up_in: None,
            ignored_load: None,
            departure: None,
            copied_at: consensus.rank().is_none().then_some(view.start.round),
            failure: None,
            settings,
            backend,
            consensus,
            catch_up,
        }
    }

    pub fn poll(&mut self) -> Option<Output> {
        self.outbox.pop()
    }

    /// When to [`tick`](Self::tick) next. Any event may bring it forward.
    pub fn deadline(&self) -> Duration {
        let usual = self.consensus.next_look().min(self.ticked + self.consensus.tick_interval());
        let (ours, catch_up) = (self.consensus.deadline(), self.catch_up.deadline());
        [ours, catch_up, self.snapshots.deadline, self.inquiry.deadline, self.gatherer.deadline()]
            .into_iter()
            .chain([self.fetching.deadline])
            .flatten()
            .fold(usual, Duration::min)
    }

    /// The event of time. `sample` is told whether a flush is under way, and gives one sample for
    /// each peer that has an open link. `has_ended` is as for [`Consensus::look_for_deaths`].
    pub fn tick(
        &mut self,
        sample: impl FnOnce(&Consensus, bool) -> Vec<LinkSample>,
        has_ended: impl Fn(&Peer) -> bool,
        now: Duration,
    ) {
        self.fail_if_stuck(now);
        let Self { consensus, catch_up, watch, outbox, .. } = self;
        self.ticked = now;
        if now >= consensus.next_look() {
            consensus.look(&sample(consensus, self.exchange.is_flushing()), now);
            consensus.look_for_deaths(has_ended, catch_up.trouble().is_some());
        }
        watch.complain(consensus, self.delivery.submission.is_some(), outbox, now);
        let replays = !catch_up.needs_snapshot() && !consensus.has_stepped_out();
        let goal = replays.then(|| catch_up.target().step);
        watch.tell_of_replay(consensus.position().step, goal, outbox, now);
        if !self.inquiry.link.is_slow() {
            catch_up.announce_return(consensus.view(), self.settings.write_off_after / 8, now);
        }
        if consensus.rank() == Some(0) {
            watch.write_off_the_long_absent(consensus, self.settings.write_off_after, now);
        }
    }

    /// To be evicted would not do: the thread holds the backend, which we could never use again.
    fn fail_if_stuck(&mut self, now: Duration) {
        let Settings { timing, join_timeout, .. } = self.settings;
        // To settle may be to read the whole file, as `join` does.
        let least = if self.settling.is_busy { join_timeout } else { Duration::ZERO };
        let limit = timing.step_timeout.max(least).max(LEAST_STUCK_AFTER);
        if self.watchdog.tick(now.saturating_sub(self.ticked)) >= limit && self.failure.is_none() {
            self.fail(Error::Failed(format!(
                "a thread of this worker has been stuck on its gradient or its residual for {} s, \
                 so the others go on without it; check its accelerator and the disk under \
                 state_dir, then restart it",
                limit.as_secs()
            )));
        }
    }

    /// Lets everything happen that follows from the events so far.
    pub fn advance(&mut self, now: Duration) {
        self.notice_pause(now);
        if self.failure.is_none()
            && let Err(error) = self.try_advance(now)
        {
            self.fail(error);
        }
    }

    fn notice_pause(&mut self, now: Duration) {
        let pause = now.saturating_sub(self.advanced);
        self.consensus.wake(pause, now);
        if pause >= LEAST_PAUSE {
            self.gatherer.postpone(pause);
            self.stopwatch.note_pause(pause);
        }
        self.advanced = now;
    }

    fn try_advance(&mut self, now: Duration) -> Result<(), Error> {
        let is_awaited = || self.catch_up.trouble().is_some();
        let round = self.catch_up.target().round;
        self.inquiry.advance(&mut self.consensus, is_awaited, round, &mut self.outbox, now);
        // The call that asked for one may have been given up.
        if self.catch_up.needs_snapshot() {
            self.consensus.make_way_for_snapshot(now);
            self.consensus.leave_from_behind(now);
        }
        self.report_on_caller(now);
        self.advance_gatherer(now);
        self.advance_consensus(now)?;
        let had_applicants = self.catch_up.has_applicants();
        self.fetch_parts(now);
        self.advance_catch_up(now)?;
        if had_applicants {
            self.advance_consensus(now)?;
        }

        self.exchange.drop_if_given_up(&self.consensus, &mut self.outbox);
        if self.settling.is_done() && !self.watchdog.has_work_out() && !self.awaits_parts() {
            make_due_load(self)?;
            // A gradient from a model that is about to be replaced must not leave.
            let is_usable = !self.catch_up.needs_snapshot()
                && !self.consensus.awaits_heirs()
                && !self.consensus.awaits_first_test(now);
            let submission = self.delivery.submission.as_mut().filter(|_| is_usable);
            let Self { consensus, backend, fetching, .. } = self;
            self.exchange.start(consensus, submission, (backend, fetching), now);
        }
        if self.exchange.is_running() {
            self.inquiry.sending_since.get_or_insert(now);
        }
        self.exchange.send(&mut self.outbox);
        self.advance_transfer(now)
    }

    /// Tells the consensus how far the caller has come, and whether we could go on without it.
    fn report_on_caller(&mut self, now: Duration) {
        if let Some(given) = &mut self.delivery.submission
            && std::mem::take(&mut given.has_grown)
        {
            self.consensus.supply(given.round, given.supplied, given.gradients.len(), now);
        }
        let has_room = self.delivery.has_room();
        if !has_room && self.settings.shares_model {
            self.consensus.run_out_of_room(now);
        }
        // A small ring that ran on without its donor could leave the copy too old to be of use.
        let is_donor =
            self.consensus.needs_consent() && self.snapshots.machine.occupies_caller(now);
        self.consensus.set_can_abstain(has_room && self.is_caught_up() && !is_donor);
    }

    fn advance_consensus(&mut self, now: Duration) -> Result<(), Error> {
        use consensus::Output as Asked;
        self.consensus.tick(now);
        while let Some(output) = self.consensus.poll() {
            match output {
                Asked::Send { to, message } => self.outbox.push(Output::Send { to, message }),
                Asked::Commit(commit) => self.commit(commit, now),
                Asked::Ring(view) => self.enter_ring(view, now)?,
                Asked::Ping { idle_for } => self.outbox.push(Output::Ping { idle_for }),
                Asked::Silent(peer) => {
                    self.outbox.push(Output::Disconnect(peer));
                    self.link_failed(peer, Fault::Silent, now);
                }
                Asked::Disconnect(peer) => self.outbox.push(Output::Disconnect(peer)),
                Asked::ReadStore { tests } => self.outbox.push(Output::ReadStore { tests }),
                Asked::SwapStore { version, view } => {
                    self.outbox.push(Output::SwapStore { version, view });
                }
                Asked::Seek(view) => self.catch_up.seek(&self.consensus, &view),
                Asked::StoreForgot => self.watch.advertise(&mut self.outbox, now),
                Asked::Hung => {
                    let step = self.consensus.position().step;
                    self.outbox.push(Output::Reached(Milestone::Hung, step));
                }
                Asked::StaleCopy if heeds_ignored_load(self) => {}
                Asked::StaleCopy => {
                    self.delivery.submission = None;
                    self.consensus.withdraw(false, now);
                    self.catch_up.missed_rollback(&self.consensus);
                }
                Asked::MissedCheckpoint if self.consensus.is_leaving() => {
                    return Err(Error::left_in_a_rollback());
                }
                Asked::MissedCheckpoint => return Err(Error::missed_checkpoint()),
                Asked::HeldUp { sender, round, delay } => {
                    self.inquiry.hear_held_up(
                        &mut self.consensus,
                        sender,
                        round,
                        delay,
                        &mut self.outbox,
                        now,
                    );
                }
                Asked::Crawls(from, symptom) => {
                    _ = self.inquiry.crawl.heard.insert((from, symptom))
                }
                Asked::NoteLoss(loss) => self.outbox.push(Output::NoteLoss(loss)),
                Asked::Lost(loss) => return Err(Error::Lost(loss)),
                Asked::Replaced if self.consensus.view().is_lockstep => {
                    self.consensus.lose_place(now);
                }
                Asked::Replaced => return Err(Error::replaced(&self.settings.job)),
            }
        }
        Ok(())
    }

    fn advance_catch_up(&mut self, now: Duration) -> Result<(), Error> {
        self.catch_up.tick(
            &mut self.consensus,
            &Ourselves(&self.inquiry, &self.backend, &self.settling),
            now,
        );
        while let Some(action) = self.catch_up.poll() {
            self.outbox.push(match action {
                Action::Call { id, to, query } => Output::Query { id, to: *to, query },
                Action::LookUp => Output::LookUp,
                Action::Warn(line) => Output::Log(Level::Warning, line),
                Action::Fail(failure) => {
                    return Err(Error::of_catch_up(failure, &self.settings.job));
                }
            });
        }
        let ring = self.is_caught_up().then_some(self.consensus.view().ring);
        if std::mem::replace(&mut self.caught_up_in, ring) != ring && ring.is_some() {
            self.outbox.push(Output::HangUp);
        }
        Ok(())
    }

    fn advance_transfer(&mut self, now: Duration) -> Result<(), Error> {
        if self.snapshots.machine.is_idle() && !self.catch_up.needs_snapshot() {
            self.snapshots.deadline = None;
            return Ok(());
        }
        let (machine, context) = self.transfer_in_context(now);
        machine.tick(&context);
        if let Some(at) = machine.progressed().filter(|_| context.wanted.is_some()) {
            self.consensus.note_loading(at);
        }
        self.snapshots.carry_out(&mut self.outbox, now)
    }

    fn transfer_in_context(&mut self, now: Duration) -> (&mut Transfer, Context<'_>) {
        let consensus = &self.consensus;
        let context = Context {
            me: consensus.me(),
            view: consensus.view(),
            position: consensus.position(),
            is_caught_up: self.catch_up.is_caught_up(consensus) && !consensus.has_stale_copy,
            wanted: self.catch_up.snapshot_wanted(consensus),
            has_voted: self.exchange.ready.is_some() && !consensus.is_stopped(),
            is_exchanging: self.delivery.has_handed_in() && self.exchange.is_running(),
            is_blocked: consensus.blocked().is_some() || consensus.awaits_copy(),
            epoch: self.backend.try_read().map(|backend| backend.epoch()),
            is_leaving: consensus.is_leaving(),
            now,
        };
        (&mut self.snapshots.machine, context)
    }

    fn enter_ring(&mut self, view: Arc<View>, now: Duration) -> Result<(), Error> {
        let was_listed = self.catch_up.enter_view(&self.consensus, &view);
        let me = self.consensus.me();
        // All are about to name the members that such a view leaves out, and so are those.
        if view.is_lockstep && view.is_short() {
            return Ok(());
        }
        check_listing(me, &view, was_listed)?;

        let Settings { schedule, shape, .. } = &self.settings;
        let rank = view.rank_of(me.incarnation);
        let membership = rank.map(|rank| Membership::new(&view, rank, *schedule, &**shape));
        let (mut sinks, mut warning) = (Vec::new(), None);
        if let Some(membership @ Membership { routing, .. }) = &membership {
            sinks.extend(routing.sinks().into_iter().map(|rank| membership.incarnation(rank)));
            self.consensus.meet(routing.sinks().into_iter().chain(routing.sources()));
            warning = routing.warning.as_deref();
        }
        if rank.is_some() {
            self.watch.numbering.enter_ring(view.start.step);
        }
        self.watch.enter_ring(&view, rank, warning, &mut self.outbox, now);
        self.stopwatch.enter_ring(rank.is_some(), now);
        self.settling.enter_ring();
        self.fetching.enter_ring(&self.consensus);
        self.inquiry.crawl = Default::default();
        self.exchange.enter_ring(&view, membership);
        self.outbox.push(Output::Ring { view, sinks });
        self.outbox.wake();
        Ok(())
    }

    /// Takes what a job made. `traffic` gives what we have sent since our last vote, if we now vote.
    pub fn complete(
        &mut self,
        done: Done,
        traffic: impl FnOnce(&Consensus) -> (Traffic, Vec<Flow>),
        now: Duration,
    ) {
        self.watchdog.note_done();
        self.notice_pause(now);
        let Self { consensus, exchange, outbox, .. } = self;
        let Some(values) = exchange.complete(consensus, done, &self.backend, outbox, now) else {
            return;
        };
        let counted = self.delivery.submission.as_ref().filter(|given| given.has_gradient());
        let counted = counted.filter(|_| consensus.role() == Role::Contributes);
        let handed_in = counted.and_then(|given| given.finished);
        let wait_s = handed_in.map(|at| (now - at).as_secs_f32());
        let (traffic, flows) = traffic(consensus);
        self.inquiry.note_vote(flows, traffic.disturbed, now);
        let summary = Summary {
            keep_history: self.snapshots.machine.wants_history() || self.catch_up.has_joiner(now),
            snapshots: self.snapshots.machine.demand(now),
            shortest_wait_s: wait_s.unwrap_or(f32::INFINITY),
            longest_wait_s: wait_s.unwrap_or(0.0),
            total_wait_s: wait_s.unwrap_or(0.0),
            traffic,
            work: self.stopwatch.vote(consensus.rank().unwrap_or(0), handed_in),
            mark: self.watch.numbering.latest(),
            ..values
        };
        let Ready { at, round, roll, .. } = exchange.ready.as_ref().expect("it has just finished");
        consensus.ready(Vote { result: round.result, summary }, roll, now);
        outbox.push(Output::Reached(Milestone::Voted, at.step));
    }

    fn commit(&mut self, commit: Commit, now: Duration) {
        let Ready { at, membership, round, roll, results, digests, mut sums } =
            self.exchange.ready.take().expect("only the ready commit");
        let Membership { view, rank, names, .. } = membership;
        assert_eq!((round.ring, round.number), (commit.attempt.ring, commit.attempt.round));
        let (was_late, is_step) = (commit.skipped.contains(&rank), round.refusal.is_none());

        // These come before the codec moves on.
        let Snapshots { machine: transfer, earlier_codecs, .. } = &mut self.snapshots;
        if !transfer.is_copy_due() {
            self.outbox.push(Output::FreeSlice);
        }
        if let Some(summary) = commit.summary {
            transfer.committed(summary.snapshots, at.round + 1, &view, now);
        }
        earlier_codecs.retain(|&round, _| round >= self.delivery.seen.round);
        if !transfer.is_idle() {
            earlier_codecs.insert(at.round, self.backend.read().save_state(at.step).into());
        }
        let codec = (was_late && is_step).then(|| self.backend.read().save_codec(at.step));
        if is_step {
            self.backend.write().commit(at, &mut sums, &results);
            // Their own word may be lost with their machines.
            let droppers = BTreeSet::from_iter(results.iter().flat_map(Frame::droppers));
            for worker in
                droppers.into_iter().filter_map(|rank| names.get(usize::from(rank))).cloned()
            {
                let ring = view.ring.number;
                self.watch.list_damage(worker.clone(), (at.step, ring), DROPPED, &mut self.outbox);
                self.consensus.propose(Proposal::Damaged { worker, ring, step: Some(at.step) });
            }
            if let Some(ring) = self.backend.read().loss() {
                self.consensus.report_damage(ring);
            }
        } else if round.refusal.as_ref().is_some_and(|it| it.grounds == Grounds::Overflow) {
            self.backend.write().note_overflow();
        }

        self.relieve_leavers(view.ring);

        let sharding = self.catch_up.history.sharding();
        let cut = |number| Shard::cut(&round, (&results, &digests), sharding, number);
        self.catch_up.history.commit(&commit, (&view, rank), cut, now);
        let Commit { skipped: late, mut summary, .. } = commit;
        let gradients = if is_step { round.members.len() } else { 0 };
        let round_s = self.stopwatch.commit(now);
        summary.iter_mut().for_each(|summary| summary.work.round_s = round_s);
        self.watch.numbering.commit(at.step, summary.and_then(|summary| summary.mark));
        self.outbox.push(Output::Committed(Record {
            round: at.round,
            step: at.step,
            model_step: self.watch.numbering.of(at.step),
            purpose: self.watch.numbering.purpose(),
            is_refusal: !is_step,
            is_flush: at.is_flush(),
            view,
            names,
            late,
            gradients,
            sum_energy: sums.energy(),
            extent: sums.extent(),
            summary,
        }));
        if let Some(summary) = &summary {
            self.inquiry.note_round(&mut self.consensus, at.round, summary, &mut self.outbox, now);
        }

        // The caller knows only those that counted.
        if let Some(Summary { last_in, gradients, .. }) = &mut summary {
            let uncounted = roll.abstained();
            for named in [last_in, &mut gradients.rank] {
                *named -= uncounted.partition_point(|rank| rank < named);
            }
        }
        let (sums, notes) = (is_step.then_some(sums), Notes(results[HELD_CHUNK].clone()));
        let outcome = Outcome { at, round, notes, sums, summary, attempts: 0 };
        if was_late {
            self.delivery.keep_skipped(outcome, codec);
            self.watch.warn_if_always_late(&self.consensus, &mut self.outbox, now);
        } else {
            self.delivery.next = Some(outcome);
        }
        self.outbox.wake();
    }

    /// Logs and lists a loss that no view announces. `step` is the first after it.
    pub fn write_off_at(&mut self, step: u64, worker: String, norm: f64, why: &str) {
        let ring = self.consensus.view().ring.number;
        self.watch.write_off(WriteOff { worker, norm, step, ring }, why, &mut self.outbox);
    }

    fn write_off_own(&mut self, norm: f64, why: &str) {
        let step = self.consensus.position().max(self.consensus.view().start).step;
        self.write_off_at(step, self.consensus.me().name.clone(), norm, why);
    }

    /// Ends this worker, with [`Output::Failed`].
    pub fn fail(&mut self, error: Error) {
        if self.failure.is_none() && !matches!(error, Error::JobGone) {
            self.outbox.say(Level::Error, error.to_string());
        }
        self.end(error);
        self.outbox.push(Output::Failed);
    }

    /// Stops for good, and lets go of its memory.
    pub fn end(&mut self, why: Error) {
        self.failure.get_or_insert(why);
        self.exchange.end();
        self.fetching.end();
        self.delivery.submission = None;
        self.delivery.clear_backlog();
        self.catch_up.history.clear();
        self.snapshots.machine.drop_snapshots();
    }
}

/// Says why this worker must end, if the view has replaced it, or holds that it is or may be faulty.
fn check_listing(me: &Peer, view: &View, was_listed: bool) -> Result<(), Error> {
    if let Some((other, _)) = view.find(&me.name).filter(|&(other, _)| was_listed && other != me) {
        let (name, address) = (&me.name, other.address);
        return Err(Error::Failed(format!(
            "another worker named {name}, at {address}, has taken this one's place"
        )));
    }
    if view.split == Split::Deadlocked && view.find(&me.name).is_some_and(|(peer, _)| peer == me) {
        let why = "the ring's members computed different bits, and no majority or retry \
            says which are right, so all end; suspect their memory or processors, or a \
            load_state_dict that was not made alike on every member, and resume from a checkpoint";
        return Err(Error::RingDead(why.to_owned()));
    }
    let why = match view.absentee(&me.name).filter(|a| a.worker == *me).map(|a| a.reason) {
        // It is given no steps, and so cannot follow a `load_state_dict` of the others.
        Some(Reason::MissedRollback) => return Err(Error::left_in_a_rollback()),
        Some(Reason::Diverged) => {
            "this worker computed other bits than the rest of the ring; suspect its memory or \
             processor, or a load_state_dict that was not made alike on every member"
        }
        Some(Reason::NonFinite) => {
            "this worker is evicted, since its gradients held a NaN or an infinity step after \
             step, while most workers' did not; check its accelerator and its data, then restart it"
        }
        _ => return Ok(()),
    };
    Err(Error::Failed(why.to_owned()))
}

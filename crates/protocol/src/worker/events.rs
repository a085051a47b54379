//! What a driver may tell a [`Worker`], and ask of it. Most events only go to their part. The rules
//! for beginning a gradient, handing it in and taking it back are here.

use std::time::Duration;

use bytes::Bytes;
use ringsum_engine::Routing;

use super::loading::IgnoredLoad;
use super::{Checkpoint, ChunkJob, Outcome, Rates, Settle, Settled, Worker};
use crate::backend::Backend;
use crate::catch_up::{CallError, CallId, CatchUp, Query, Reply};
use crate::consensus::{Consensus, Stored};
use crate::crawl::Look;
use crate::decide::Proposal;
use crate::error::Error;
use crate::frame::Frame;
use crate::history::shard::Shard;
use crate::message::Message;
use crate::numbering::{Mark, Numbering, Purpose};
use crate::refusal::{Grounds, Refusal};
use crate::rendezvous::RunNote;
use crate::reports::Fault;
use crate::skipping::Role;
use crate::transfer::{Chunk, Manifest, Request, Response, Transfer, Unreachable};
use crate::view::{Incarnation, Peer, Position, View, WriteOff};
use crate::wishes::Kind;

/// The links and the store.
impl<B: Backend> Worker<B> {
    pub fn receive(&mut self, from: Incarnation, message: Message, now: Duration) {
        self.consensus.receive(from, message, now);
    }

    pub fn receive_chunk(&mut self, from: Incarnation, frame: Frame, now: Duration) {
        self.exchange.receive(&mut self.consensus, from, frame, now);
    }

    /// It must be told of every link that may have lost a message or a frame.
    pub fn link_failed(&mut self, peer: Incarnation, fault: Fault, now: Duration) {
        let consensus = &mut self.consensus;
        if consensus.is_stopped() || consensus.neighbours().any(|w| w.incarnation == peer) {
            self.catch_up.lost_touch(peer, fault);
            consensus.suspect(peer, fault, now);
        }
    }

    pub fn has_slow_link(&self) -> bool {
        self.inquiry.link.is_slow()
    }

    /// Takes what has gone to each of our sinks since our last vote, a few times a second.
    pub fn note_flows(&mut self, look: Look) {
        // A ring that has stopped for one slow link may have another, whose queue is still full.
        if self.exchange.is_running() || self.consensus.is_stopped() {
            self.inquiry.note_flows(&mut self.consensus, look, &mut self.outbox);
        }
    }

    pub fn inquired(&mut self, rates: Rates, now: Duration) {
        self.inquiry.inquired(rates, &mut self.outbox, now);
    }

    pub fn retested(&mut self, rates: Rates, now: Duration) {
        self.inquiry.retested(rates, &mut self.outbox, now);
    }

    /// See [`Consensus::set_replace_after`].
    pub fn set_replace_after(&mut self, time: Duration) {
        self.consensus.set_replace_after(time);
    }

    /// See [`Consensus::set_repeats_work`]. Such a caller expects to be skipped.
    pub fn set_repeats_work(&mut self) {
        self.consensus.set_repeats_work();
        self.consensus.note_catching_up(self.settings.shares_model, self.advanced);
    }

    /// The caller has weights that it cannot be sent, so it enters no job that has made a step.
    pub fn set_needs_step_zero(&mut self) {
        self.catch_up.needs_step_zero = self.catch_up.needs_snapshot();
    }

    /// See [`Transfer::note_state_is_in_place`].
    pub fn note_state_is_in_place(&mut self) {
        self.snapshots.machine.note_state_is_in_place();
    }

    /// See [`Consensus::set_needs_empty_rounds`].
    pub fn set_needs_empty_rounds(&mut self) {
        self.consensus.set_needs_empty_rounds();
    }

    /// See [`Consensus::hold_the_lease`].
    pub fn hold_the_lease(&mut self) {
        self.consensus.hold_the_lease();
    }

    pub fn store_refused_test(&mut self) {
        self.consensus.store_refused_test();
    }

    pub fn store_read(&mut self, result: Result<Stored, String>, now: Duration) {
        self.consensus.store_read(result, now);
    }

    pub fn store_swapped(&mut self, result: Result<(), String>, now: Duration) {
        self.consensus.store_swapped(result, now);
    }

    pub fn read_note(&mut self, note: &RunNote, now: Duration) {
        self.consensus.read_note(note, now);
    }

    pub fn challenged(&mut self, standing: Option<u64>, now: Duration) {
        self.catch_up.challenged(standing, now);
    }

    pub fn looked_up(&mut self, stored: Option<&View>) {
        let ours = self.consensus.view();
        let is_replaced = stored.is_some_and(|it| it.run != ours.run && !ours.succeeds(it));
        if is_replaced && self.catch_up.is_alone() {
            return self.fail(Error::replaced(&self.settings.job));
        }
        self.catch_up.looked_up(&self.consensus, stored);
    }
}

/// Other workers' questions, and their answers to ours.
impl<B: Backend> Worker<B> {
    pub fn answer(&mut self, from: &Peer, query: Query, now: Duration) -> Reply<Shard> {
        if let (Query::Returning, Some(absentee)) =
            (&query, self.consensus.view().absentee(&from.name))
        {
            self.watch.note_return(absentee.worker.incarnation, now);
        }
        match query {
            Query::Parts { version, parts, segment } => {
                return self.give_parts(version, (parts, segment), now);
            }
            Query::Inherited(version) => {
                self.consensus.note_inherited(version);
                self.outbox.wake();
            }
            _ => {}
        }
        self.catch_up.answer(&self.consensus, from, query, now)
    }

    pub fn replied(&mut self, id: CallId, reply: Result<Reply<Shard>, CallError>, now: Duration) {
        self.fetching.reply(id, &reply, now);
        self.catch_up.reply(&mut self.consensus, id, reply, now);
        if self.catch_up.next_missed().is_some() {
            self.outbox.wake();
        }
    }

    /// The response, or else the ticket of the output that will bring it.
    pub fn state_requested(
        &mut self,
        from: Peer,
        request: Request,
        now: Duration,
    ) -> Result<Response, u64> {
        self.consensus.note_copying(&from);
        if !self.settings.shares_model
            && let Some(response) = self.serve_without_model(request)
        {
            return Ok(response);
        }
        self.outbox.wake();
        Err(self.snapshots.machine.requested(from, request, now))
    }

    /// In a job that shares no model, a newcomer needs only the codec and any owed sum, and our
    /// caller plays no part. The ring has admitted it, and so stands still meanwhile.
    fn serve_without_model(&self, request: Request) -> Option<Response> {
        let (position, ring) = (self.consensus.position(), self.consensus.view().ring);
        let backend = self.backend.try_read().filter(|_| self.is_caught_up());
        Some(match (request, backend) {
            (Request::Offer { wish, .. }, Some(backend)) if position.round >= wish.not_before => {
                let codec = backend.save_state(position.step).into();
                let manifest = Manifest::without_model(position, codec, backend.owed());
                Response::Offer { manifest, ring, relay: None }
            }
            (Request::Offer { .. }, _) => Response::Unready,
            (Request::Chunk { id, index, .. }, Some(backend)) => {
                let chunk = backend.owed().and_then(|it| Chunk::of_owed(it, position, id, index));
                chunk.map_or(Response::Lacking, Response::Chunk)
            }
            (Request::Chunk { .. }, None) => Response::Away,
            _ => return None,
        })
    }

    pub fn state_answered(
        &mut self,
        asked: (&Peer, Request, u64),
        answer: Result<Response, Unreachable>,
        now: Duration,
    ) {
        let (machine, context) = self.transfer_in_context(now);
        machine.answered(asked, answer, &context);
        self.outbox.wake();
    }
}

/// Work for any thread.
impl<B: Backend> Worker<B> {
    pub fn jobs_due(&self) -> usize {
        usize::from(self.settling.is_due()) + self.exchange.jobs_due(&self.backend)
    }

    pub fn next_job(&mut self) -> Option<ChunkJob<B>> {
        let submission = self.delivery.submission.as_ref();
        let job = self.exchange.next_job(&self.consensus, submission, &self.backend);
        job.inspect(|_| self.watchdog.note_begun())
    }

    pub fn next_settlement(&mut self) -> Option<Settle> {
        let settle = self.failure.is_none().then(|| self.settling.next(&self.consensus))?;
        settle.inspect(|_| self.watchdog.note_begun())
    }

    pub fn settled(&mut self, Settled { erased, norm, loss }: Settled) {
        self.watchdog.note_done();
        self.settling.done();
        if let Some(ring) = loss {
            self.consensus.report_damage(ring);
        }
        norm.into_iter().for_each(|norm| self.consensus.set_residual_norm(norm));
        match erased {
            Err(error) => self.fail(Error::Failed(format!("cannot keep the residual: {error}"))),
            Ok(0.0) => {}
            Ok(norm) => self.write_off_own(norm, "it is from an earlier run"),
        }
        self.outbox.wake();
    }
}

/// What the caller does without waiting.
impl<B: Backend> Worker<B> {
    /// Starts to hand in a gradient. One that was begun and not finished is taken back.
    pub fn begin(&mut self, now: Duration) -> Result<(), Error> {
        if let Some(failure) = &self.failure {
            return Err(failure.clone());
        }
        if self.exchange.is_paused() {
            self.consensus.withdraw(false, now);
        } else {
            self.withdraw(now);
        }
        let name = &self.consensus.me().name;
        // A worker that leaves has no more gradients to spoil a step with, and an owed round takes none.
        let has_gradient = !(self.consensus.is_leaving() || self.delivery.seen.is_owed_round());
        let is_faulty = self.consensus.is_faulty() && has_gradient;
        let refusal = is_faulty.then(|| Refusal::of_faulty(name.clone()));
        self.delivery.begin(self.settings.shape.tensor_count(), refusal);
        Ok(())
    }

    /// The tensor is dropped if no gradient has been begun, or the round is an owed one.
    pub fn supply(&mut self, tensor: usize, gradient: B::Gradient, now: Duration) {
        if self.delivery.supply(tensor, gradient) {
            self.exchange.run().into_iter().for_each(|run| run.supply(tensor, now));
        }
    }

    /// The caller will not supply this tensor, so its chunks need not wait for the `Finish`.
    pub fn omit(&mut self, tensor: usize, now: Duration) {
        if self.delivery.omit(tensor) {
            self.exchange.run().into_iter().for_each(|run| run.supply(tensor, now));
        }
    }

    /// Whether the gradient so far will have the round refused, unless the caller takes it back.
    pub fn has_non_finite(&self) -> bool {
        self.exchange.has_non_finite()
    }

    /// Makes this round a refusal on every member. `reason` follows "tensor T of worker W".
    pub fn refuse(&mut self, tensor: String, reason: String) {
        if let Some(submission) = &mut self.delivery.submission {
            let worker = self.consensus.me().name.clone();
            submission.refusal.get_or_insert(Refusal {
                grounds: Grounds::Input,
                worker,
                tensor,
                reason,
            });
        }
    }

    /// What the caller tells the other members in this round. It must come before the `Finish`.
    pub fn note(&mut self, note: Bytes) {
        if let Some(submission) = &mut self.delivery.submission {
            submission.note = Some(note);
        }
    }

    /// No more tensors are coming for this round.
    pub(super) fn hand_in(&mut self, now: Duration) {
        let Some(submission) = &mut self.delivery.submission else { return };
        submission.finished = Some(now);
        if submission.has_gradient() {
            self.consensus.note_gradient(submission.round, now);
        }
        match self.exchange.unpause() {
            None => {}
            paused if paused == submission.identity() => submission.attempts += 1,
            Some(_) => self.consensus.withdraw(true, now),
        }
        self.exchange.run().into_iter().for_each(|run| run.release(now));
        if submission.round == self.consensus.position().round && !self.catch_up.needs_snapshot() {
            match submission.has_gradient() {
                true => self.consensus.hand_in(now),
                false => self.consensus.hand_in_nothing(now),
            }
        }
    }

    /// Takes back the gradient, so that we never read it again.
    pub(super) fn withdraw(&mut self, now: Duration) {
        let (given, was_paused) =
            (self.delivery.submission.take(), self.exchange.unpause().is_some());
        if given.is_some() || was_paused {
            let round = self.consensus.position().round;
            let is_underway = given.is_some_and(|it| it.attempts > 0 && it.round == round);
            self.consensus.withdraw(is_underway || was_paused, now);
            self.advance(now);
        }
    }

    /// Whether the attempt has part of a finished gradient, and has yet to read the rest.
    fn is_part_way(&self) -> bool {
        let contributes = self.consensus.role() == Role::Contributes && !self.consensus.in_doubt();
        contributes && self.exchange.is_running() && self.delivery.has_handed_in()
    }

    /// As [`Worker::withdraw`], but what has been sent is kept, in case the call is made again.
    pub(super) fn interrupt(&mut self, now: Duration) {
        let identity = self.delivery.submission.as_ref().and_then(|given| given.identity());
        let Some(identity) = identity.filter(|_| self.is_part_way()) else {
            return self.withdraw(now);
        };
        self.exchange.pause(identity);
        self.delivery.submission = None;
        self.consensus.withdraw(false, now);
        self.advance(now);
    }

    /// The gradient's tensors, if their digest could save starting the attempt over. Ask before a
    /// [`Goal::Finish`](super::Goal::Finish), and before ending one that was interrupted.
    pub fn to_digest(&self) -> Option<Vec<Option<B::Gradient>>> {
        let submission = self.delivery.submission.as_ref().filter(|it| it.digest.is_none())?;
        (self.exchange.is_paused() || self.is_part_way()).then(|| submission.gradients.clone())
    }

    /// Jobs that are out must end before the interrupted caller is let go, since they will count.
    pub fn digested(&mut self, digest: u64) {
        self.delivery.submission.iter_mut().for_each(|given| given.digest = Some(digest));
    }

    /// Asks for a flush or a plain step at `step`, or for an owed round after it, unless that step
    /// is one itself. Each is agreed in the round before it, so a request that comes later, or names
    /// no step, gets the earliest possible.
    pub fn request(&mut self, kind: Kind, step: Option<u64>) {
        let earliest = match kind {
            Kind::Owed => self.delivery.seen,
            Kind::Flush | Kind::Plain => self.consensus.position().max(self.consensus.view().start),
        };
        self.consensus.wishes.add(kind, step.unwrap_or(earliest.step));
    }

    /// From now on, a leaver with no heirs has our ring make an owed round, and not a flush.
    pub fn feed_optimizer(&mut self) {
        self.consensus.feeds_optimizer = true;
    }

    /// As of the last round that the caller was given.
    pub fn owed(&self) -> Option<&crate::Owed> {
        self.delivery.owed.as_ref()
    }

    /// The caller's model has made so many steps, and its next round is for this.
    pub fn number(&mut self, model_step: u64, purpose: Purpose) {
        self.watch.numbering.tell(Mark { ring_step: self.delivery.seen.step, model_step, purpose });
    }

    /// For the status and the record. It holds until the caller tells of another round.
    pub fn note_times(&mut self, told: crate::Told) {
        self.stopwatch.by_caller = told;
    }

    /// Logs and lists a loss that only the caller knows of.
    pub fn write_off(&mut self, worker: String, norm: f64, why: &str) {
        self.write_off_at(self.delivery.seen.step, worker, norm, why);
    }

    /// The caller's load has been taken for part of a restart's set-up. It may yet prove a rollback.
    pub fn note_ignored_load(&mut self, checkpoint: Checkpoint) {
        self.ignored_load = Some(IgnoredLoad { at: self.delivery.seen, checkpoint, is_due: false });
    }

    /// Gives up on an absentee before `write_off_after`.
    pub fn write_off_absentee(&mut self, of: Incarnation) {
        self.consensus.propose(Proposal::WriteOff { of });
    }

    /// Tells the ring that we are going for good. [`Worker::end`] follows, once that has been sent.
    pub fn close(&mut self, now: Duration) {
        // We shall see no view that announces these.
        if self.failure.is_none() {
            self.watch.list_unannounced_damage(&self.consensus, &mut self.outbox);
        }
        self.consensus.close(self.gatherer.answered(), now);
    }
}

/// Questions.
impl<B: Backend> Worker<B> {
    pub fn consensus(&self) -> &Consensus {
        &self.consensus
    }

    pub fn catch_up(&self) -> &CatchUp<Shard> {
        &self.catch_up
    }

    pub fn transfer(&self) -> &Transfer {
        &self.snapshots.machine
    }

    /// The round at which this worker came to a running job, or to which a copy last moved it.
    pub fn copied_at(&self) -> Option<u64> {
        self.copied_at
    }

    /// `None` while we are not a member.
    pub fn routing(&self) -> Option<&Routing> {
        self.exchange.membership.as_ref().map(|membership| &*membership.routing)
    }

    pub fn numbering(&self) -> &Numbering {
        &self.watch.numbering
    }

    pub fn failure(&self) -> Option<&Error> {
        self.failure.as_ref()
    }

    pub fn write_offs(&self) -> impl Iterator<Item = &WriteOff> {
        self.watch.write_offs.iter()
    }

    /// The position of the caller's model.
    pub fn seen(&self) -> Position {
        self.delivery.seen
    }

    /// The rounds that we have committed, and that the caller has yet to be given.
    pub fn unseen(&self) -> impl Iterator<Item = &Outcome<B>> {
        self.delivery.next.iter().chain(self.delivery.skipped())
    }

    /// The furthest that we know the job to have come.
    pub fn latest(&self) -> Position {
        self.catch_up.target().max(self.consensus.position())
    }

    /// The steps that the caller has missed, as far as we know, and any that it is missing now.
    pub fn behind(&self, now: Duration) -> u64 {
        self.latest().step.saturating_sub(self.seen().step)
            + u64::from(self.consensus.is_sitting_out(now))
    }

    /// Whether joiners wait for a slice of the state, which only a call can copy.
    pub fn is_copy_due(&self) -> bool {
        self.snapshots.machine.is_copy_due()
    }

    /// Whether we are a member, and have all that the ring has committed.
    pub fn is_caught_up(&self) -> bool {
        self.catch_up.is_caught_up(&self.consensus)
    }

    /// Whether the `stored` ring has done nothing without us, though we may have yet to load a model
    /// that has all come. A founder is in that state when another has already left `join`.
    pub fn lacks_nothing_of(&self, stored: &View) -> bool {
        stored.rank_of(self.consensus.me().incarnation).is_some()
            && (self.is_caught_up() || self.snapshots.machine.is_complete())
    }

    /// Whether the caller has had every committed round, and the next goes on without it.
    pub fn is_sitting_out(&self, now: Duration) -> bool {
        self.seen().round == self.consensus.position().round && self.consensus.is_sitting_out(now)
    }

    /// Whether the backend holds the residual that the view names.
    pub fn is_settled(&self) -> bool {
        self.settling.is_done()
    }
}

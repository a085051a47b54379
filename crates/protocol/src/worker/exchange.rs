//! The attempt under way: which one runs, the frames that come before it, and its result.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use ringsum_engine::{Arrival, Due, Few, HELD_CHUNK, Routing, Run, Shape};
use ringsum_plan::{Schedule, Site};

use super::delivery::{Identity, Submission};
use super::job::{ChunkJob, Done, Made, Work};
use super::output::{Milestone, Outbox, Output};
use crate::backend::Backend;
use crate::commit_tree::Summary;
use crate::consensus::Consensus;
use crate::encoding::encode;
use crate::frame::{Frame, Label};
use crate::handover::{Fetching, Handed};
use crate::history::shard::{Round, result_digest, sum_of};
use crate::notes::total_bytes;
use crate::refusal::Refusal;
use crate::roll::Roll;
use crate::skipping::Role;
use crate::view::{Attempt, Incarnation, Position, ResultDigest, View};

/// Our place in a ring.
#[derive(Clone)]
pub(super) struct Membership {
    pub view: Arc<View>,
    pub rank: usize,
    pub names: Arc<Vec<String>>,
    pub routing: Arc<Routing>,
}

impl Membership {
    pub fn new(view: &Arc<View>, rank: usize, schedule: Schedule, shape: &dyn Shape) -> Self {
        let workers = || view.members.iter().map(|member| &member.worker);
        let sites = Vec::from_iter(
            workers().map(|w| Site { rack: &w.rack, machine: Some(w.address.ip()) }),
        );
        let slow = Vec::from_iter(view.members.iter().map(|member| member.slow));
        Self {
            view: view.clone(),
            rank,
            names: Arc::new(workers().map(|worker| worker.name.clone()).collect()),
            routing: Arc::new(Routing::new(&sites, &slow, rank, schedule, shape)),
        }
    }

    pub fn incarnation(&self, rank: usize) -> Incarnation {
        self.view.members[rank].worker.incarnation
    }
}

struct Running {
    attempt: Attempt,
    run: Run<Frame>,
    /// It goes on without the caller, and has been given all that it will get.
    abstains: bool,
    /// It has part of this gradient, whose call was interrupted. It waits to be given the same again.
    paused: Option<Identity>,
    /// The parts of leavers' residuals that it adds to ours.
    inherited: Handed,
    /// Of the pieces of the residual that are staged.
    checksum: u64,
    /// By chunk.
    digests: Vec<u64>,
    refusal: Option<Refusal>,
    non_finite: bool,
}

/// The whole result of an attempt.
pub(super) struct Ready<B: Backend> {
    pub at: Position,
    pub membership: Membership,
    pub round: Round,
    pub roll: Roll,
    /// By chunk.
    pub results: Vec<Frame>,
    pub digests: Vec<u64>,
    pub sums: B::Sums,
}

pub(super) struct Reduction<B: Backend> {
    /// `None` while we are not a member.
    pub membership: Option<Membership>,
    running: Option<Running>,
    /// The result that we have voted for.
    pub ready: Option<Ready<B>>,
    /// Frames of an attempt that we have yet to start.
    early: Vec<(Incarnation, Frame)>,
    early_bytes: usize,
    early_limit_bytes: usize,
}

impl<B: Backend> Reduction<B> {
    pub fn new(gradient_bytes: usize) -> Self {
        Self {
            membership: None,
            running: None,
            ready: None,
            early: Vec::new(),
            early_bytes: 0,
            // Our children cannot be more than an attempt or two ahead, even in a flush.
            early_limit_bytes: 4 * gradient_bytes + (16 << 20),
        }
    }

    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    pub fn is_paused(&self) -> bool {
        self.running.as_ref().is_some_and(|running| running.paused.is_some())
    }

    pub fn pause(&mut self, gradient: Identity) {
        self.running.as_mut().into_iter().for_each(|it| it.paused = Some(gradient.clone()));
    }

    /// Returns the gradient that it was waiting for. Unless it has that, it must be given up.
    pub fn unpause(&mut self) -> Option<Identity> {
        self.running.as_mut()?.paused.take()
    }

    pub fn has_non_finite(&self) -> bool {
        self.running.as_ref().is_some_and(|running| running.non_finite)
    }

    pub fn is_flushing(&self) -> bool {
        self.running.as_ref().is_some_and(|running| running.run.routing().is_flush)
    }

    pub fn enter_ring(&mut self, view: &View, membership: Option<Membership>) {
        (self.membership, self.running, self.ready) = (membership, None, None);
        self.retain_early(|label| label.ring.number >= view.ring.number);
    }

    fn retain_early(&mut self, keep: impl Fn(Label) -> bool) {
        self.early.retain(|(_, frame)| keep(frame.label));
        self.early_bytes = self.early.iter().map(|(_, frame)| early_bytes(frame)).sum();
    }

    pub fn end(&mut self) {
        (self.running, self.ready) = (None, None);
        self.early.clear();
    }

    pub fn drop_if_given_up(&mut self, consensus: &Consensus, outbox: &mut Outbox) {
        if self.running.take_if(|running| Some(running.attempt) != consensus.attempt()).is_some() {
            outbox.push(Output::DropChunks);
        }
    }

    /// Starts the current attempt, once the caller has begun its round or we abstain.
    pub fn start(
        &mut self,
        consensus: &mut Consensus,
        submission: Option<&mut Submission<B>>,
        (backend, fetching): (&RwLock<B>, &Fetching),
        now: Duration,
    ) {
        let (None, None, Some(membership)) = (&self.running, &self.ready, &self.membership) else {
            return;
        };
        let Some(attempt) = consensus.attempt() else { return };
        let submission = match (consensus.role(), submission) {
            (Role::Contributes, Some(submission)) if submission.round == attempt.round => {
                Some(submission)
            }
            (Role::Abstains, _) => None,
            _ => return,
        };
        let abstains = submission.is_none();
        backend.write().take_seat(membership.rank, membership.names.len());
        let routing = backend.write().begin(consensus.position(), &membership.routing, !abstains);
        let inherited = fetching.offer(consensus, &mut *backend.write());
        let (digests, mut run) = (vec![0; routing.chunks.len()], Run::new(routing, now));
        let mut is_finished = true;
        if let Some(submission) = submission {
            consensus.note_epoch(backend.read().epoch());
            submission.attempts += 1;
            is_finished = submission.finished.is_some();
            let Submission { gradients, omitted, .. } = submission;
            let known = (0..gradients.len())
                .filter(|&at| gradients[at].is_some() || omitted.get(at) == Some(&true));
            known.for_each(|tensor| run.supply(tensor, now));
        }
        if is_finished {
            run.release(now);
        }
        let (checksum, refusal, non_finite) = (0, None, false);
        self.running = Some(Running {
            attempt,
            run,
            abstains,
            paused: None,
            inherited,
            checksum,
            digests,
            refusal,
            non_finite,
        });
        self.early_bytes = 0;
        for (from, frame) in std::mem::take(&mut self.early) {
            self.receive(consensus, from, frame, now);
        }
    }

    pub fn run(&mut self) -> Option<&mut Run<Frame>> {
        self.running.as_mut().map(|running| &mut running.run)
    }

    pub fn receive(
        &mut self,
        consensus: &mut Consensus,
        from: Incarnation,
        frame: Frame,
        now: Duration,
    ) {
        let Label { ring, round, restarts, .. } = frame.label;
        let is_of = |attempt: Attempt| (ring, round) == (attempt.ring, attempt.round);
        let is_sound = match (&mut self.running, &self.membership) {
            (Some(Running { attempt, run, .. }), Some(membership))
                if is_of(*attempt) && restarts == attempt.restarts =>
            {
                let is_sender = |rank| membership.incarnation(rank) == from;
                arrival::<B>(&frame, membership.names.len())
                    .is_some_and(|arrival| run.receive(is_sender, arrival, frame, now).is_ok())
            }
            _ if ring.number < consensus.view().ring.number
                || round < consensus.position().round
                || consensus.attempt().is_some_and(|at| is_of(at) && restarts < at.restarts) =>
            {
                true
            }
            _ => {
                if self.early_bytes >= self.early_limit_bytes {
                    self.retain_early(|old| {
                        (old.ring, old.round) != (ring, round) || old.restarts >= restarts
                    });
                }
                let fits = self.early_bytes < self.early_limit_bytes;
                if fits {
                    self.early_bytes += early_bytes(&frame);
                    self.early.push((from, frame));
                }
                fits
            }
        };
        if !is_sound {
            consensus.reject_frame(now);
        }
    }

    pub fn send(&mut self, outbox: &mut Outbox) {
        let (Some(running), Some(membership)) = (&mut self.running, &self.membership) else {
            return;
        };
        for (rank, frame) in running.run.outgoing.drain(..) {
            outbox.push(Output::SendChunk { to: membership.incarnation(rank), frame });
        }
    }

    pub fn jobs_due(&self, backend: &RwLock<B>) -> usize {
        let Some(Running { run, abstains, .. }) = &self.running else { return 0 };
        run.jobs_due(|| *abstains || backend.read().has_room())
    }

    pub fn next_job(
        &mut self,
        consensus: &Consensus,
        submission: Option<&Submission<B>>,
        backend: &RwLock<B>,
    ) -> Option<ChunkJob<B>> {
        let Running { attempt, run, abstains, paused, inherited, .. } = self.running.as_mut()?;
        let submission = submission.filter(|_| paused.is_none());
        // Once all our part has left, the run goes on even if the gradient is taken back.
        let input = if *abstains || consensus.in_doubt() { None } else { Some(submission?) };
        let (chunk, due) = run.next_job(|chunk| match abstains {
            true => Some(None),
            false => backend.read().reserve(chunk).map(Some),
        })?;
        let routing = run.routing().clone();
        let work = match due {
            Due::Decode { result, room } => Work::Decode { result, room },
            Due::Encode { children } => {
                let tensors = routing.chunks[chunk].tensors.clone();
                let gradients = Few::from_iter(tensors.map(|t| input?.gradients[t].clone()));
                let roll = (chunk == HELD_CHUNK).then(|| {
                    let own = consensus.roll(
                        input.is_some_and(Submission::has_gradient) && !consensus.is_leaving(),
                    );
                    let mut roll = own.with_state(backend.read().state_digest());
                    roll.inherited = inherited.clone();
                    children.iter().filter_map(Frame::split).for_each(|(r, _)| roll.merge(&r));
                    encode(&roll)
                });
                let refusal = input.and_then(|input| input.refusal.clone());
                let note = input.and_then(|input| input.note.clone());
                Work::Encode { gradients, children, refusal, roll: roll.unwrap_or_default(), note }
            }
        };
        let membership = self.membership.as_ref().expect("only a member runs");
        let (names, rank) = (membership.names.clone(), membership.rank);
        Some(ChunkJob { attempt: *attempt, routing, names, rank, chunk, work })
    }

    /// Takes what a job made, unless its attempt has been given up. If that makes us ready, returns
    /// the values' part of our vote.
    pub fn complete(
        &mut self,
        consensus: &mut Consensus,
        Done { attempt, chunk, made }: Done,
        backend: &RwLock<B>,
        outbox: &mut Outbox,
        now: Duration,
    ) -> Option<Summary> {
        let is_current = consensus.attempt() == Some(attempt);
        let running = self.running.as_mut().filter(|it| it.attempt == attempt && is_current)?;
        let mut is_last = false;
        match made {
            Made::Message { frame, checksum, non_finite } => {
                running.non_finite |= non_finite;
                running.checksum = running.checksum.wrapping_add(checksum);
                let bytes = frame.payload().len();
                is_last = running.run.encoded(chunk, frame, bytes, now);
            }
            Made::Sums { digest, refusal } => {
                running.digests[chunk] = digest;
                running.refusal = running.refusal.take().into_iter().chain(refusal).min();
                running.run.decoded(chunk);
            }
        }
        // Nobody can be ready without this message, so the residual is sealed before it leaves.
        if is_last {
            let backend = backend.read();
            backend.seal(attempt, backend.is_flush(consensus.position()), running.checksum);
            consensus.contributed();
            outbox.push(Output::Reached(Milestone::Sent, attempt.step));
        }
        self.send(outbox);
        let finished = self.running.take_if(|running| running.run.is_finished())?;
        let (at, backend) = (consensus.position(), backend.read());
        if finished.refusal.is_none() && backend.needs_another_attempt(at.step) {
            consensus.reject_frame(now);
            return None;
        }
        // That member will stop the ring once it has seen this result, and must not be stopped sooner.
        // If it is lost instead, we must not be found ready. A mixed result decodes to anything.
        let held = finished.run.result(HELD_CHUNK).and_then(Frame::split);
        let (roll, _) = held.expect("it was checked when it came");
        if finished.refusal.is_none() && backend.is_spoilt() && !roll.is_mixed() {
            self.running = Some(finished);
            return None;
        }
        if consensus.restart_if_empty(&roll) {
            outbox.push(Output::DropChunks);
            return None;
        }
        Some(self.become_ready(finished, roll, at, &*backend))
    }

    fn become_ready(
        &mut self,
        finished: Running,
        roll: Roll,
        at: Position,
        backend: &B,
    ) -> Summary {
        let Running { attempt, run, digests, refusal, non_finite, .. } = finished;
        let membership = self.membership.clone().expect("only a member runs");
        let results = run.into_results();
        let (sums, summary) = backend.measure(at.step);
        let (state_digest, flushed, epoch) =
            (backend.state_digest(), backend.is_flush(at), backend.epoch());
        let rest_digest = sum_of(digests[HELD_CHUNK + 1..].iter().copied());
        let abstained = roll.abstained();
        let stays_exact = at.is_exact(epoch)
            && backend.owed().is_none()
            && (abstained.len() == membership.names.len() || backend.has_only_exact_sums());
        let result = ResultDigest {
            digest: result_digest(digests[HELD_CHUNK], rest_digest, state_digest),
            refused: refusal.is_some(),
            mixed: roll.is_mixed(),
            asks: roll.asks(at),
            flushed,
            exact: stays_exact || (flushed && membership.view.holds_all_residuals(epoch)),
            epoch,
            restarts: attempt.restarts,
        };
        let (number, ring, members) = (at.round, attempt.ring, membership.names.clone());
        let mut round = Round {
            number,
            ring,
            result,
            members,
            skipped: Vec::new(),
            refusal,
            state_digest,
            rest_digest,
        };
        round.skip(&abstained);
        self.ready = Some(Ready { at, membership, round, roll, results, digests, sums });
        Summary { non_finite: non_finite.into(), ..summary }
    }
}

/// Notes have a bound of their own, and each child sends them once in an attempt.
fn early_bytes(frame: &Frame) -> usize {
    frame.footprint() - total_bytes(&frame.notes())
}

/// `None` if the frame's roll, notes or refusal are malformed.
fn arrival<B: Backend>(frame: &Frame, members: usize) -> Option<Arrival> {
    let Label { chunk, pass, refused, .. } = frame.label;
    let (roll, notes, body) = frame.parts()?;
    if !roll.fits(members) || notes.iter().any(|note| note.rank >= members) {
        return None;
    }
    let len = (!refused).then(|| B::full_len(body));
    (!refused || Refusal::in_frame(frame).is_some()).then_some(Arrival { chunk, pass, len })
}

//! Joins the protocol to the engine and the links: starts attempts, votes, and commits.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ringsum_protocol::{
    Absentee, Attempt, Commit, Fault, Incarnation, Message, Output, Reason, ResultDigest, Role,
    Summary, View, Vote,
};

use super::{Alarm, Node, Outcome, Ready, Settling, State};
use crate::engine::{Done, Finished, Routing, Run};
use crate::error::Error;
use crate::failpoint;
use crate::history::{Round, Shard, result_digest};
use crate::net::{Frame, Label, Link, Listen, Pool};
use crate::report;
use crate::timeline::Activity;

impl Node {
    pub(super) fn advance(&self, state: &mut State) {
        if state.failure.is_some() {
            return;
        }
        let now = self.now();
        self.report_on_caller(state, now);
        state.worker.tick(now);
        self.carry_out_all(state);
        let had_applicants = state.catch_up.has_applicants();
        self.advance_catch_up(state, now);
        if had_applicants {
            state.worker.tick(now);
            self.carry_out_all(state);
        }
        if state.failure.is_some() {
            return;
        }

        let attempt = state.worker.attempt();
        if state.run.take_if(|run| Some(run.attempt) != attempt).is_some() {
            state.links.drop_chunks();
        }
        if state.worker.is_stopped() {
            self.hurry.notify_one();
            if state.watch.stopped_for(now) > Duration::from_millis(5) {
                failpoint::reach("reported", state.worker.position().step);
            }
        }
        self.set_deadline(state);
        self.start_run(state, now);
        self.send_chunks(state);
        self.advance_transfer(state);
    }

    fn carry_out_all(&self, state: &mut State) {
        while state.failure.is_none()
            && let Some(output) = state.worker.poll()
        {
            self.carry_out(state, output);
        }
    }

    fn carry_out(&self, state: &mut State, output: Output) {
        match output {
            Output::Send { to, message } => {
                let view = state.worker.view();
                if let Some(rank) = view.rank_of(to) {
                    state.links.connect(&view.members[rank].worker);
                }
                state.links.send_message(to, &message);
            }
            Output::Commit(commit) => self.commit(state, commit),
            Output::Ring(view) => self.enter_ring(state, view),
            Output::Ping => {
                let State { links, worker, .. } = state;
                links.ping(|peer| worker.neighbours().any(|w| w.incarnation == peer));
                links.probe_if_lossy();
            }
            Output::Silent(peer) => {
                state.links.disconnect(peer);
                self.suspect(state, peer, Fault::Silent, self.now());
            }
            Output::Disconnect(peer) => state.links.disconnect(peer),
            Output::ReadStore => self.spawn(|node| async move {
                let stored = node.registry.view().await.map_err(|error| error.to_string());
                node.update(|state, now| state.worker.store_read(stored, now));
            }),
            Output::SwapStore { version, view } => self.spawn(|node| async move {
                let swapped = node.registry.swap_view(version, &view).await;
                failpoint::reach("swapped", view.start.step);
                let swapped = swapped.map(drop).map_err(|error| error.to_string());
                node.update(|state, now| state.worker.store_swapped(swapped, now));
            }),
            Output::Seek(view) => state.catch_up.seek(&state.worker, &view),
            Output::StoreForgot if state.watch.should_advertise() => {
                self.spawn(|node| async move {
                    if let Ok((version, _)) = node.registry.host().await {
                        _ = node.registry.swap_host(version, node.me()).await;
                    }
                })
            }
            Output::StoreForgot => {}
            Output::MissedCheckpoint => self.fail(state, Error::missed_checkpoint()),
            Output::StaleCopy => {
                state.submission = None;
                state.worker.withdraw(false, self.now());
                state.catch_up.missed_rollback(&state.worker);
            }
            Output::Replaced => {
                let error = format!(
                    "another run of job '{}' has taken this one's place in the store",
                    self.config.job
                );
                self.fail(state, Error::Failed(error));
            }
        }
    }

    fn enter_ring(&self, state: &mut State, view: Arc<View>) {
        let me = self.me();
        state.collectives.machine.enter(view.clone());
        self.drive_collectives(state);
        let listed = view.find(&me.name).map(|(worker, _)| worker);
        let was_listed = state.catch_up.enter_view(&state.worker, &view);
        if was_listed && let Some(other) = listed.filter(|&other| other != me) {
            let error = format!(
                "another worker named {}, at {}, has taken this one's place",
                me.name, other.address
            );
            return self.fail(state, Error::Failed(error));
        }
        if let Some(error) = view.absentee(&me.name).filter(|a| a.worker == *me).and_then(fatal) {
            return self.fail(state, Error::Failed(error.to_owned()));
        }

        state.settling = Settling::Due;
        (state.run, state.ready) = (None, None);
        state.early.retain(|(_, frame)| frame.label.ring.number >= view.ring.number);
        state.early_bytes = state.early.iter().map(|(_, frame)| frame.footprint()).sum();

        let rank = view.rank_of(me.incarnation);
        state.routing = rank.map(|rank| {
            Arc::new(Routing::new(
                view.clone(),
                rank,
                self.config.schedule,
                self.config.codec.narrow_first_hops,
                &self.layout,
                self.outputs.divisor_block(),
            ))
        });
        self.pool.clear();
        let mut sinks = Default::default();
        if let Some(routing) = &state.routing {
            sinks = routing.sinks().into_iter().map(|rank| routing.incarnation(rank)).collect();
            state.worker.meet(routing.sinks().into_iter().chain(routing.sources()));
        }
        state.links.enter_ring(sinks);
        self.announce_ring(state, &view);
        self.lagging.notify_one();
        self.news.notify_all();
    }

    /// Starts the current attempt, once the caller has begun its round or we abstain.
    fn start_run(&self, state: &mut State, now: Duration) {
        if state.run.is_some() || state.ready.is_some() || !state.is_settled() {
            return;
        }
        let (Some(attempt), Some(routing)) = (state.worker.attempt(), &state.routing) else {
            return;
        };
        let (submission, outputs) = match (state.worker.role(), &mut state.submission) {
            (Role::Contributes, Some(submission)) if submission.round == attempt.round => {
                (submission, Some(self.outputs.clone()))
            }
            (Role::Abstains, _) => (&mut state.backlog.nothing, None),
            _ => return,
        };
        // This also waits for the last attempt's jobs to end.
        let mut workspace = self.workspace.write();
        workspace.begin(state.worker.position());
        workspace.residual.begin_staging();
        let routing = routing.for_step(workspace.codec.layout());
        drop(workspace);

        submission.attempts += u32::from(outputs.is_some());
        state.run = Some(Run::new(attempt, routing, submission, outputs));
        state.early_bytes = 0;
        for (from, frame) in std::mem::take(&mut state.early) {
            self.take_chunk(state, from, frame, now);
        }
    }

    fn take_chunk(&self, state: &mut State, from: Incarnation, frame: Frame, now: Duration) {
        let Label { ring, round, restarts, .. } = frame.label;
        let is_of = |attempt: Attempt| (ring, round) == (attempt.ring, attempt.round);
        let sound = match &mut state.run {
            Some(run) if is_of(run.attempt) && restarts == run.attempt.restarts => {
                run.receive(from, frame).is_ok()
            }
            _ if ring.number < state.worker.view().ring.number
                || round < state.worker.position().round
                || state.worker.attempt().is_some_and(|at| is_of(at) && restarts < at.restarts) =>
            {
                true
            }
            _ => {
                // Our children cannot be more than an attempt or two ahead, even in a flush.
                let limit = 4 * size_of::<f32>() * self.layout.buffer_len() + (16 << 20);
                if state.early_bytes >= limit {
                    let at = |label: Label| (label.ring, label.round);
                    state.early.retain(|(_, old)| {
                        at(old.label) != (ring, round) || old.label.restarts >= restarts
                    });
                    state.early_bytes = state.early.iter().map(|(_, old)| old.footprint()).sum();
                }
                let fits = state.early_bytes < limit;
                if fits {
                    state.early_bytes += frame.footprint();
                    state.early.push((from, frame));
                }
                fits
            }
        };
        if !sound {
            state.worker.suspect(from, Fault::Broken, now);
        }
    }

    fn send_chunks(&self, state: &mut State) {
        let (Some(run), Some(routing)) = (&mut state.run, &state.routing) else { return };
        for (rank, frame) in run.outgoing.drain(..) {
            self.timeline.mark(Activity::send(frame.label));
            state.links.send_chunk(&routing.view.members[rank].worker, frame);
        }
    }

    /// Takes what a job made, unless its attempt has been given up.
    pub(super) fn complete(&self, state: &mut State, done: Done) {
        let (attempt, current) = (done.attempt, state.worker.attempt());
        let Some(run) =
            state.run.as_mut().filter(|run| run.attempt == attempt && current == Some(attempt))
        else {
            return;
        };
        if let Some(checksum) = run.complete(done) {
            let workspace = self.workspace.read();
            workspace.residual.seal_staged(
                attempt,
                workspace.is_flush(state.worker.position()),
                checksum,
            );
            drop(workspace);
            failpoint::reach("staged", attempt.step);
            state.worker.contributed();
            self.die_soon_at("sent", attempt.step);
        }
        self.send_chunks(state);
        if let Some(run) = state.run.take_if(|run| run.is_finished()) {
            failpoint::reach("ready", attempt.step);
            self.vote(state, run.into_finished());
            self.die_soon_at("voted", attempt.step);
        }
    }

    /// A failpoint that first lets what has just been queued reach its socket.
    fn die_soon_at(&self, stage: &'static str, step: u64) {
        if failpoint::is_armed(stage, step) {
            self.spawn(|_| async move {
                for _ in 0..3 {
                    tokio::task::yield_now().await;
                }
                failpoint::reach(stage, step);
            });
        }
    }

    fn vote(&self, state: &mut State, finished: Finished) {
        let workspace = self.workspace.read();
        let (state_digest, measures) = (workspace.state_digest(), workspace.codec.measures());
        let (flushed, epoch) =
            (workspace.is_flush(state.worker.position()), workspace.residual.epoch);
        drop(workspace);

        let refusal = finished.refusal.clone();
        let result = ResultDigest {
            digest: result_digest(finished.digest, state_digest),
            refused: refusal.is_some(),
            mixed: finished.roll.is_mixed(),
            asks_flush: finished.roll.asks_flush,
            flushed,
            exact: flushed && finished.routing.view.holds_all_residuals(epoch),
            epoch,
            restarts: state.worker.attempt().map_or(0, |attempt| attempt.restarts),
        };
        let counted = state.submission.as_ref().filter(|submission| submission.supplied > 0);
        let waited = counted.and_then(|submission| submission.finished);
        let waited = waited.filter(|_| state.worker.role() == Role::Contributes);
        let wait_s = waited.map(|since| since.elapsed().as_secs_f32());
        let summary = Summary {
            keep_history: state.transfer.machine.wants_history()
                || state.catch_up.has_joiner(self.now()),
            snapshots: state.transfer.machine.demand(self.now()),
            shortest_wait_s: wait_s.unwrap_or(f32::INFINITY),
            longest_wait_s: wait_s.unwrap_or(0.0),
            total_wait_s: wait_s.unwrap_or(0.0),
            traffic: self.traffic(state),
            non_finite: finished.non_finite.into(),
            ..report::summarize(&measures, state.worker.position().step)
        };
        let (position, routing) = (state.worker.position(), &finished.routing);
        let (number, roll) = (position.round, finished.roll.clone());
        let (ring, members) = (routing.view.ring, routing.names.clone());
        let mut round =
            Round { number, ring, result, members, skipped: Vec::new(), refusal, state_digest };
        round.skip(&roll.abstained());
        state.ready = Some(Ready { position, round, finished, measures });
        self.timeline.mark(Activity::Ready);
        state.worker.ready(Vote { result, summary }, &roll, self.now());
    }

    fn commit(&self, state: &mut State, commit: Commit) {
        let Commit { attempt, ref skipped, summary, .. } = commit;
        let Ready { position, round, finished, measures } =
            state.ready.take().expect("only the ready commit");
        assert_eq!((round.ring, round.number), (attempt.ring, attempt.round));
        let abstained = skipped.contains(&finished.routing.rank);
        failpoint::reach("decided", attempt.step);
        self.note_commit_for_transfer(state, attempt, &finished.routing.view, summary.as_ref());
        let mut result = None;
        if round.refusal.is_none() {
            let mut workspace = self.workspace.write();
            let keep = || workspace.step_result(position, finished.results.clone());
            result = (abstained || self.config.divisor.is_some()).then(keep);
            workspace.residual.commit();
            workspace.codec.commit(!round.skipped.is_empty());
        }
        failpoint::reach("committed", attempt.step);
        self.timeline.mark(Activity::Commit);

        let (history, routing) = (&mut state.catch_up.history, &finished.routing);
        let sharding = history.sharding();
        let cut = |number| Shard::cut(&round, &finished, sharding, number);
        history.commit(&commit, (&routing.view, routing.rank), cut, self.now());
        let mut outcome = Outcome { round, measures, summary, result };
        state.recent_steps.note(
            attempt.step,
            &outcome,
            &finished.routing.names,
            skipped,
            self.now(),
        );
        // The caller knows only those that counted.
        if let Some(Summary { last_in, gradients, .. }) = &mut outcome.summary {
            let uncounted = finished.roll.abstained();
            for named in [last_in, &mut gradients.rank] {
                *named -= uncounted.partition_point(|rank| rank < named);
            }
        }
        if abstained {
            state.backlog.push(outcome);
            self.warn_if_always_late(state);
        } else {
            state.outcome = Some(outcome);
        }
        if let Some(summary) = summary.filter(|summary| !summary.traffic.disturbed) {
            self.note_bottleneck(state, summary.bottleneck());
        }
        self.news.notify_all();
    }

    fn suspect(&self, state: &mut State, peer: Incarnation, fault: Fault, now: Duration) {
        if state.worker.is_stopped() || state.worker.neighbours().any(|w| w.incarnation == peer) {
            state.catch_up.lost_touch(peer, fault);
            state.worker.suspect(peer, fault, now);
        }
    }
}

/// What to tell a worker that was evicted for a fault of its own, and so must not return.
fn fatal(absentee: &Absentee) -> Option<&'static str> {
    match absentee.reason {
        Reason::Diverged => Some(
            "this worker computed other bits than the rest of the ring; suspect its memory or \
             processor, or a load_state_dict that was not made alike on every member",
        ),
        Reason::NonFinite => Some(
            "this worker is evicted, since its gradients held a NaN or an infinity step after \
             step, while most workers' did not; check its accelerator and its data, then restart it",
        ),
        _ => None,
    }
}

impl Listen for Node {
    fn alarm(&self) -> impl Send + '_ {
        Alarm(self)
    }

    fn pool(&self) -> &Arc<Pool> {
        &self.pool
    }

    fn on_message(&self, from: Incarnation, message: Message) {
        self.update(|state, now| state.worker.receive(from, message, now));
    }

    fn on_chunk(&self, from: Incarnation, frame: Frame) {
        self.timeline.mark(Activity::receive(frame.label));
        self.bytes_received.fetch_add(frame.wire().len() as u64, Relaxed);
        let mut state = self.state.lock();
        self.take_chunk(&mut state, from, frame, self.now());
        self.pitch_in(&mut state);
    }

    fn on_sent(&self, bytes: usize) {
        self.timeline.mark(Activity::Write { bytes });
        self.bytes_sent.fetch_add(bytes as u64, Relaxed);
    }

    fn on_end(&self, link: &Arc<Link>, fault: Fault) {
        self.update(|state, now| {
            if state.links.remove(link) {
                self.suspect(state, link.peer, fault, now);
            }
        });
        // A caller that is closing waits for its links to end.
        self.news.notify_all();
    }
}

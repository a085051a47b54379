//! Carries out the worker's outputs, keeps its one timer, and tells it what the links bring.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ringsum_protocol::{Fault, Frame, Incarnation, Message, Milestone, Output, Peer, Pool, Probe};
use ringsum_store::StoreError;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::{Alarm, Node, State};
use crate::Level;
use crate::net::{Link, Listen, has_ended_on};
use crate::stacks;
use crate::timeline::Activity;
use crate::{Error, failpoint, requeues};

impl Node {
    pub(super) fn carry_out(&self, state: &mut State) {
        while let Some(output) = state.worker.poll() {
            self.act(state, output);
        }
        let deadline = state.worker.deadline();
        if deadline < state.deadline {
            state.deadline = deadline;
            self.timer.notify_one();
        }
        let consensus = state.worker.consensus();
        self.rpc.identity.patience.note_overload(consensus.stretch());
        if consensus.is_stopped() {
            let now = self.now();
            if now - *state.stopped_since.get_or_insert(now) > Duration::from_millis(5) {
                failpoint::reach("reported", consensus.position().step);
            }
        }
    }

    pub(super) async fn keep_time(&self) {
        loop {
            let deadline = self.state.lock().deadline;
            if timeout(deadline.saturating_sub(self.now()), self.timer.notified()).await.is_err() {
                self.update(|State { worker, links, transfer, deadline, .. }, now| {
                    *deadline = Duration::MAX;
                    let ours = worker.consensus().me().machine;
                    let has_ended = |it: &Peer| has_ended_on(ours, it.machine, it.incarnation);
                    worker.tick(|_, is_flushing| links.samples(is_flushing), has_ended, now);
                    transfer.hang_up_if_idle();
                    if let Some(recorder) = &self.recorder {
                        recorder.look(worker.consensus());
                        recorder.note_link(worker.has_slow_link());
                    }
                });
            }
        }
    }

    fn act(&self, state: &mut State, output: Output) {
        let (links, consensus) = (&mut state.links, state.worker.consensus());
        match output {
            Output::Send { to, message } => {
                links.connect(to, consensus.view());
                links.send_message(to, &message);
            }
            Output::SendChunk { to, frame } => {
                self.timeline.mark(Activity::send(frame.label));
                links.send_chunk(to, frame, consensus.view());
            }
            Output::DropChunks => links.drop_chunks(),
            Output::Ping { idle_for } => {
                // A peer that is in the next ring before us may need a link that we do not.
                let lingers = if consensus.is_stopped() { 3 * consensus.stretch() } else { 1 };
                links.ping(idle_for, lingers, |peer| {
                    consensus.neighbours().any(|w| w.incarnation == peer)
                });
                links.adapt_to_losses();
                let has_read_links = links.adapt_to_queues();
                // Once a ring has stepped its paths are known to be wide enough, and this is a cut.
                if consensus.position().round <= consensus.view().start.round
                    && let Some((peer, mtu)) = links.new_black_hole()
                    && let Some(rank) = consensus.view().rank_of(peer)
                {
                    let peer = &consensus.view().members[rank].worker;
                    self.config.log.say(Level::Warning, black_hole_warning(peer, mtu));
                }
                if has_read_links {
                    self.note_flows(state);
                }
            }
            Output::Disconnect(peer) => links.disconnect(peer),
            Output::Ring { view, sinks } => {
                self.recorder.iter().for_each(|it| it.enter_ring(&view));
                self.pool.clear();
                self.roster.lock().follow(consensus.view());
                links.enter_ring(sinks.into_iter().collect());
                state.stopped_since = None;
            }

            Output::ReadStore { tests } => self.spawn(|node| async move {
                let test = async { if tests { node.registry.test_write().await } else { Ok(()) } };
                let read = node.registry.view_as_member(node.me().incarnation);
                let (stored, tested) = tokio::join!(read, test);
                if matches!(stored, Err(StoreError::Denied(_)))
                    && node.registry.is_requeued_under_another_secret().await
                {
                    node.fail(Error::RingDead(format!(
                        "job '{}' has been requeued with another secret, and another run has \
                         taken this one's place",
                        node.config.job
                    )));
                }
                node.warn_of_the_store();
                let stored = stored.map_err(|error| error.to_string());
                let view = stored.as_ref().ok().and_then(|stored| stored.view.clone());
                let ours = node.update(|State { worker, .. }, now| {
                    if tested.is_err() {
                        worker.store_refused_test();
                    }
                    worker.store_read(stored, now);
                    worker.consensus().view().clone()
                });
                if view.is_some() {
                    node.look_for_a_missed_commit().await;
                    // This shows a straggler from before the requeue that we are alive.
                    if requeues::count_of(node.config.launch) > 0 {
                        _ = requeues::is_requeued(&node.registry.store, node.config.launch).await;
                    }
                }
                // A worker that has slept through several views looks nothing up, since it is still
                // a member of its own.
                if let Some(view) = view
                    && view.run == ours.run
                    && view.ring.number > ours.ring.number
                    && view.rank_of(node.me().incarnation).is_none()
                {
                    node.end_if_finished(&view).await;
                }
            }),
            Output::SwapStore { version, view } => self.spawn(|node| async move {
                let swapped = node.registry.swap_view(version, &view).await;
                failpoint::reach("swapped", view.start.step);
                let swapped = swapped.map(drop).map_err(|error| error.to_string());
                node.update(|state, now| state.worker.store_swapped(swapped, now));
            }),
            Output::LookUp => {
                let challenges = state.worker.catch_up().is_challenge_due(consensus, self.now());
                self.spawn(|node| async move { node.look_up(challenges).await });
            }
            Output::NoteLoss(loss) => {
                let run = consensus.view().run;
                self.spawn(|node| async move { node.note_loss(run, loss).await });
            }
            Output::Advertise => self.spawn(|node| async move {
                if let Ok((version, _)) = node.registry.host().await {
                    _ = node.registry.swap_host(version, node.me()).await;
                }
            }),

            Output::Query { id, to, query } => self.spawn(|node| async move {
                let reply = node.query(&to, query).await;
                node.update(|state, now| state.worker.replied(id, reply, now));
            }),
            Output::HangUp => self.rpc.hang_up(),
            Output::AskForState { to, request, ticket } => self.spawn(|node| async move {
                let answer = node.ask_for_state(&to, &request).await;
                node.update(|it, now| {
                    it.worker.state_answered((&to, request, ticket), answer, now)
                });
            }),
            Output::RespondWithState { ticket, response } => {
                state.transfer.respond(ticket, response)
            }
            Output::ReserveSlice { bytes } => {
                self.slice_memory.expect(bytes);
                self.spawn(|node| async move {
                    _ = spawn_blocking(move || node.slice_memory.fill()).await
                });
            }
            Output::FreeSlice => self.slice_memory.clear(),
            Output::Gather { to, id, message } => {
                self.spawn(|node| async move { node.send_gather(to, id, message).await });
            }
            Output::Inquire => self.spawn(|node| async move {
                // A very slow link needs no comparison, which it would be slow to fetch.
                let ours = async {
                    let rate = node.probe().await;
                    node.update(|state, now| state.worker.inquired((rate, None), now));
                    rate
                };
                let rates = tokio::join!(ours, node.usual_rate());
                node.update(|state, now| state.worker.inquired(rates, now));
            }),
            Output::Retest(probe) => self.spawn(|node| async move {
                // The comparison fills members' links, so it goes first, while they are idlest.
                let compares = probe == Probe::BothLinks;
                let usual_rate = if compares { node.usual_rate().await } else { None };
                let rate = node.probe().await;
                node.update(|state, now| state.worker.retested((rate, usual_rate), now));
            }),

            Output::Wake => {
                state.wakes += 1;
                self.news.notify_all();
            }
            Output::Log(level, line) => self.config.log.say(level, line),
            Output::Committed(record) => {
                self.timeline.mark(Activity::Commit);
                self.note_commit(consensus);
                self.recorder.iter().for_each(|it| it.commit(&record, state.worker.numbering()));
                state.recent_steps.note(record, self.now());
                self.tidy_up();
            }
            Output::Reached(Milestone::Sent, step) => self.die_soon_at("sent", step),
            Output::Reached(Milestone::Voted, step) => {
                self.timeline.mark(Activity::Ready);
                self.die_soon_at("voted", step);
            }
            Output::Reached(Milestone::Hung, _) => stacks::log(&self.config.name),
            Output::Failed => {
                links.sever();
                self.recorder.iter().for_each(|it| it.fail(state.worker.failure()));
                self.exit_if_lost(state.worker.failure());
                self.stop(state);
            }
        }
    }

    /// Leaves what is slow about a commit to another thread, while the caller computes.
    fn tidy_up(&self) {
        // To unmap a flush's gigabytes under our lock would hold up the heartbeats.
        let spent = std::mem::take(&mut *self.workspace.read().spent.lock());
        let idle = self.pool.take_idle();
        if !spent.is_empty() || !idle.is_empty() {
            self.runtime.spawn_blocking(move || {
                drop(spent);
                idle.into_iter().for_each(crate::memory::give_back);
            });
        }
    }

    /// Once if it serves no metrics, and once for each further tenth of its room.
    fn warn_of_the_store(&self) {
        if let Some((found, fix)) = self.registry.store.lack_of_metrics()
            && self.state.lock().worker.consensus().rank() == Some(0)
            && !self.has_missed_metrics.swap(true, Relaxed)
        {
            self.config.log.say(Level::Warning, format!("{found}. {fix}"));
        }
        if let Some(usage) = self.registry.store.usage()
            && self.state.lock().worker.consensus().rank() == Some(0)
            && self.store_tenths.swap(usage.tenths(), Relaxed) < usage.tenths()
            && let Some((found, fix)) = usage.warning()
        {
            self.config.log.say(Level::Warning, format!("{found}. {fix}"));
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

    async fn look_up(&self, challenges: bool) {
        let (stored, standing) = match challenges {
            true => self.registry.challenge().await.ok().map(|(it, id)| (it.view, id)).unzip(),
            false => (self.registry.peek_view().await.ok(), None),
        };
        let stored = stored.flatten();
        let (run, is_alone) = self.update(|State { worker, .. }, now| {
            let run = worker.consensus().view().run;
            if challenges {
                // The answers of a run that has replaced ours show nothing.
                let other_run = stored.as_ref().map(|view| view.run).filter(|&it| it != run);
                worker.challenged(other_run.or(standing), now);
            }
            worker.looked_up(stored.as_deref());
            (run, worker.catch_up().is_alone())
        });
        if let Some(stored) = stored.filter(|stored| is_alone && stored.run == run) {
            self.end_if_finished(&stored).await;
        }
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

    fn on_chunks(&self, from: Incarnation, frames: impl Iterator<Item = Frame>) {
        self.pitch_in(|state, now| {
            for frame in frames {
                self.timeline.mark(Activity::receive(frame.label));
                self.bytes_received.fetch_add(frame.wire().len() as u64, Relaxed);
                state.worker.receive_chunk(from, frame, now);
            }
        });
    }

    fn on_sent(&self, bytes: usize) {
        self.timeline.mark(Activity::Write { bytes });
        self.bytes_sent.fetch_add(bytes as u64, Relaxed);
    }

    fn on_end(&self, link: &Arc<Link>, fault: Fault) {
        self.update(|state, now| {
            if state.links.remove(link) {
                state.worker.link_failed(link.peer, fault, now);
            }
        });
        // A caller that is closing waits for its links to end.
        self.news.notify_all();
    }
}

fn black_hole_warning(Peer { name, address, .. }: &Peer, mtu: u32) -> String {
    let (ip, headers) = (address.ip(), if address.is_ipv4() { 28 } else { 48 });
    format!(
        "small packets have reached {name}, but no large one has. This card's MTU is {mtu}, and a \
         switch or tunnel on the way may have a smaller one: try `ping -M do -s {} {ip}`",
        mtu - headers
    )
}

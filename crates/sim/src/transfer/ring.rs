//! A model of the ring: its views, its commits, and the history that it keeps.

use std::sync::Arc;
use std::time::Duration;

use ringsum_protocol::transfer::Demand;
use ringsum_protocol::{Incarnation, Member, Peer, Position, Quorum, View, bootstrap};

use super::worker::{Caller, Worker};
use super::{Event, Scenario, World};
use crate::checker::promise;

const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Ring {
    /// `None` while the job waits for all its workers, to start anew.
    pub view: Option<Arc<View>>,
    pub position: Position,
    /// The first round that can still be replayed.
    pub history_from: u64,
    pub is_blocked: bool,
    /// The votes of the attempt that is on the wire.
    pub votes: Option<(Demand, bool)>,
    attempts: u64,
    pub loses_votes: bool,
    lives: u64,
    /// Of the model that the job trains.
    seed: Option<u64>,
}

impl World {
    fn new_peer(&mut self, host: usize) -> Peer {
        self.ring.lives += 1;
        let Scenario { workers, rack_size, halls, .. } = self.scenario;
        let rack = host / rack_size;
        Peer {
            name: format!("w{host:04}"),
            host: String::new(),
            machine: 0,
            number: None,
            rack: format!("h{}/r{rack:04}", rack * halls / workers.div_ceil(rack_size)),
            address: ([10, 0, (host >> 8) as u8, host as u8], 1).into(),
            incarnation: Incarnation(self.ring.lives * self.workers.len() as u64 + host as u64),
        }
    }

    pub(super) fn found(&mut self) {
        self.note(format_args!("the job is founded"));
        let (workers, min_workers) = (self.scenario.workers, self.scenario.min_workers);
        let peers = Vec::from_iter((0..workers).map(|host| self.new_peer(host)));
        let view = Arc::new(first_view(&peers, Quorum::at_least(workers, min_workers)));
        self.ring = Ring { view: Some(view.clone()), lives: self.ring.lives, ..Ring::default() };
        self.ring.attempts = self.events_added;
        for (host, me) in peers.into_iter().enumerate() {
            let seed = self.rng.bits() % self.scenario.seeds;
            self.workers[host] = Some(Worker::founder(me, seed, &view, &self.scenario, self.now));
        }
    }

    pub(super) fn restart(&mut self, host: usize) {
        if let Some(worker) = self.workers[host].take() {
            self.hang_up(worker);
            let delay = self.rng.up_to(Duration::from_millis(500));
            self.after(delay, Event::Start(host));
        }
    }

    pub(super) fn start(&mut self, host: usize) {
        if self.workers[host].is_none() {
            let (me, seed) = (self.new_peer(host), self.rng.bits() % self.scenario.seeds);
            let wanted = self.ring.position.round;
            self.workers[host] = Some(Worker::joiner(me, seed, wanted, &self.scenario));
        }
    }

    pub(super) fn fall_behind(&mut self, host: usize) {
        let others = self.members().filter(|&other| other != host && self.has_model(other)).count();
        let round = self.ring.position.round;
        if let Some(worker) = &mut self.workers[host]
            && worker.wanted.is_none()
            && others > 0
        {
            worker.wanted = Some(round);
            worker.is_evicted = true;
        }
    }

    fn has_model(&self, host: usize) -> bool {
        self.workers[host].as_ref().is_some_and(|worker| worker.wanted.is_none())
    }

    pub(super) fn members(&self) -> impl Iterator<Item = usize> {
        let members = self.ring.view.iter().flat_map(|view| &view.members);
        members.filter_map(|member| self.host_of(member.worker.incarnation))
    }

    pub(super) fn is_whole(&self) -> bool {
        self.members().filter(|&host| self.has_model(host)).count() == self.scenario.workers
    }

    /// Drops the dead and the silent, and admits those that have a model and can replay from it.
    pub(super) fn change_view(&mut self) {
        let (Some(view), now) = (self.ring.view.clone(), self.now) else { return };
        // With no founder left to notice, or no model to be had, an operator starts afresh.
        let is_held = |w: &Worker| {
            let is_member = view.rank_of(w.me.incarnation).is_some();
            (is_member && w.wanted.is_none()) || (w.is_founder && self.ring.position.round == 0)
        };
        if !self.workers.iter().flatten().any(is_held) {
            self.figures.restarted_jobs += 1;
            return self.found();
        }
        let has_keeper = self.members().any(|host| self.has_model(host));
        let mut next = Vec::new();
        for worker in self.workers.iter_mut().flatten() {
            let is_member = view.rank_of(worker.me.incarnation).is_some();
            let is_paused = worker.paused.contains(&now);
            let is_silent = is_paused && now > worker.paused.start + HEARTBEAT_TIMEOUT;
            let stays = is_member && !is_silent && !worker.is_evicted;
            let may_return = !stays && !is_paused && worker.wanted.is_none();
            let round = worker.model.seen.round;
            if may_return && round < self.ring.history_from {
                worker.wanted = Some(round + 1);
            } else if may_return && (has_keeper || round == self.ring.position.round) {
                // Replay is instant, but needs the caller between two of its tasks.
                if worker.replay_to(self.ring.position, now) {
                    next.push(worker.me.clone());
                }
            } else if stays {
                next.push(worker.me.clone());
            }
        }
        let is_same = next.iter().eq(view.members.iter().map(|member| &member.worker));
        let keeps_model = self.ring.position.round == 0
            || next
                .iter()
                .any(|peer| self.host_of(peer.incarnation).is_some_and(|h| self.has_model(h)));
        self.ring.is_blocked = next.len() < self.scenario.min_workers || !keeps_model;
        if is_same {
            return;
        }
        self.ring.votes = None;
        self.ring.attempts += 1;
        if !self.ring.is_blocked {
            self.note(format_args!(
                "a view of {} at round {}",
                next.len(),
                self.ring.position.round
            ));
            let member = |worker| Member { worker, ..view.members[0].clone() };
            let members = next.into_iter().map(member).collect();
            let mut view = View { members, start: self.ring.position, ..View::clone(&view) };
            view.ring.number += 1;
            self.ring.view = Some(Arc::new(view));
            self.workers.iter_mut().flatten().for_each(|worker| worker.is_evicted = false);
        }
    }

    /// Puts the round on the wire, if every member has handed in its gradient.
    pub(super) fn begin_attempt(&mut self) {
        let Some(view) = &self.ring.view else { return };
        let ready =
            self.members().filter_map(|host| self.workers[host].as_ref()).filter(|worker| {
                worker.caller == Caller::Stepping
                    && worker.wanted.is_none()
                    && worker.model.seen == self.ring.position
                    && !worker.paused.contains(&self.now)
            });
        let ready = Vec::from_iter(ready);
        if self.ring.votes.is_some() || self.ring.is_blocked || ready.len() < view.members.len() {
            return;
        }
        for Worker { me, model, .. } in &ready {
            let seed = *self.ring.seed.get_or_insert(model.seed);
            let is_right =
                !model.is_half_loaded() && (model.seed == seed || self.scenario.weight_bytes == 0);
            promise!("a whole model", is_right, "{} trains another model", me.name);
        }
        let demands = ready.iter().map(|worker| worker.transfer.demand(self.now));
        let keeps_history = ready.iter().any(|worker| worker.transfer.wants_history());
        self.ring.votes = Some((demands.fold(Demand::default(), Demand::merge), keeps_history));
        self.after(self.scenario.exchange, Event::Commit(self.ring.attempts));
    }

    pub(super) fn commit(&mut self, attempt: u64) {
        let is_current = attempt == self.ring.attempts;
        let Some((demand, keeps_history)) = self.ring.votes.take_if(|_| is_current) else { return };
        let has_votes = !std::mem::take(&mut self.ring.loses_votes);
        self.ring.position.round += 1;
        self.ring.position.step += 1;
        let (round, view) =
            (self.ring.position.round, self.ring.view.clone().expect("it has voted"));
        if has_votes && !keeps_history {
            self.ring.history_from = round;
        }
        if demand != Demand::default() {
            self.note(format_args!("round {round} is next, with {demand:?}"));
        }
        for host in Vec::from_iter(self.members()) {
            let worker = self.workers[host].as_mut().expect("it is a member");
            worker.position = self.ring.position;
            if has_votes {
                worker.transfer.committed(demand, round, &view, self.now);
            }
            self.advance(host);
        }
    }
}

fn first_view(peers: &[Peer], quorum: Quorum) -> View {
    bootstrap(&Vec::from_iter(peers.iter().map(|peer| peer.clone().into())), quorum, 0)
}

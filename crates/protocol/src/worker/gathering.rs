//! A worker's collectives, and its end, in a run in lockstep.

use std::time::Duration;

use super::{Output, Worker};
use crate::backend::Backend;
use crate::error::Error;
use crate::gather::{Contribution, Gatherer, Message};
use crate::lockstep::Loss;
use crate::view::Incarnation;

const MOST_AWAITED: usize = 32;

impl<B: Backend> Worker<B> {
    /// See [`Consensus::lockstep_patience`](crate::Consensus::lockstep_patience).
    pub fn set_lockstep_patience(&mut self, patience: Duration) {
        self.consensus.set_lockstep_patience(patience);
    }

    pub fn loss_noted(&mut self, noted: Option<Loss>, now: Duration) {
        self.consensus.loss_noted(noted, now);
    }

    pub fn gatherer(&self) -> &Gatherer {
        &self.gatherer
    }

    /// Some of the members that a slow collective is known to be waiting for.
    pub fn awaited_in_collective(&self) -> Vec<&str> {
        let members = &self.consensus.view().members;
        let awaited = self.gatherer.awaited().into_iter().filter_map(|rank| members.get(rank));
        awaited.take(MOST_AWAITED).map(|member| member.worker.name.as_str()).collect()
    }

    /// The caller then waits for [`Gatherer::answer`], or a failure.
    pub fn contribute(&mut self, given: Contribution, now: Duration) -> Result<(), Error> {
        let (index, answered) = (given.index, self.gatherer.answered());
        if let Some(failure) = &self.failure {
            Err(failure.clone())
        } else if !self.consensus.view().is_lockstep {
            Err(Error::Failed("collectives need a ring from join(lockstep=True)".to_owned()))
        } else if answered.wrapping_sub(index) > 1 {
            Err(Error::Failed(format!("collective {index} cannot follow {answered} others")))
        } else {
            self.gatherer.contribute(given, self.delivery.seen.round, now);
            Ok(())
        }
    }

    pub fn receive_gather(&mut self, from: Incarnation, message: Message, now: Duration) {
        let view = self.consensus.view();
        if let Some(sender) = view.rank_of(from).filter(|_| view.is_lockstep && !view.is_short()) {
            let answered = self.gatherer.answered();
            self.gatherer.receive(sender, message, now);
            if self.gatherer.answered() > answered {
                self.outbox.wake();
            }
        }
    }

    pub fn gather_sent(&mut self, id: u64, was_delivered: bool, now: Duration) {
        self.gatherer.sent(id, was_delivered, now);
    }

    pub(super) fn advance_gatherer(&mut self, now: Duration) {
        let Self { consensus, gatherer, outbox, .. } = self;
        let Some(patience) = consensus.lockstep_patience() else { return };
        // The ranks of a short view are not those of the run, which that view ends.
        let view = consensus.view().clone();
        let member = |rank: usize| view.members.get(rank).filter(|_| !view.is_short());
        consensus.await_collective(gatherer.pending(), now);
        for (rank, id, message) in gatherer.poll(now) {
            if let Some(member) = member(rank) {
                outbox.push(Output::Gather { to: member.worker.clone(), id, message });
            }
        }
        if let Some(reason) = gatherer.own_fault(consensus.awaited_round(), now) {
            consensus.excuse(reason, now);
        }
        let lost = gatherer.unreachable_since(now.saturating_sub(patience), consensus.is_stopped());
        if let Some(member) = lost.and_then(member) {
            consensus.give_up_on(member.worker.incarnation);
        }
    }

    /// After [`Worker::close`]: whether no member that lives needs anything more of us.
    pub fn may_go(&self) -> bool {
        let dead = self.consensus.dead();
        self.failure.is_some()
            || self.consensus.knows_of_a_loss()
            || (self.consensus.has_said_goodbye()
                && self.gatherer.recipients().all(|rank| dead.contains(rank)))
    }
}

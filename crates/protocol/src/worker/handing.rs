//! Passes word between the parts of a worker in a hand-over, as an heir and as a leaver.

use std::time::Duration;

use super::{Outcome, Worker};
use crate::backend::Backend;
use crate::catch_up::{Query, Reply};
use crate::decide::Proposal;
use crate::error::Error;
use crate::handover::Parts;
use crate::history::shard::Shard;
use crate::view::{ResidualVersion, RingId};

/// What has happened since the caller called `leave`, when its model came to a stand.
#[derive(Clone, Copy)]
pub(super) struct Departure {
    /// Our own, as of that call.
    write_offs: usize,
    /// A later step has had some, or a copy hides whether one has.
    pub has_missed_gradients: bool,
}

impl<B: Backend> Worker<B> {
    pub(super) fn fetch_parts(&mut self, now: Duration) {
        let call = |leaver, query| self.catch_up.call(leaver, query);
        self.fetching.advance(!self.exchange.is_running(), call, now);
    }

    /// Whether our next attempt is to wait. The last leavers have no step to lose by that, and their
    /// flush is the last chance of those that left before them.
    pub(super) fn awaits_parts(&self) -> bool {
        self.consensus.leaves_by_a_flush() && self.fetching.expects_more()
    }

    /// The next view would tell the leavers too, but the job may end before there is one.
    pub(super) fn relieve_leavers(&mut self, ring: RingId) {
        // A view that has come with the commit says it all, and may have written a leaver off.
        if ring != self.consensus.view().ring {
            return;
        }
        for (leaver, version) in self.fetching.committed(&self.consensus) {
            self.catch_up.call(leaver, Query::Inherited(version));
        }
    }

    /// Whether more steps would bring a hand-over nearer to the view that ends it. They would not
    /// for a leaver that has died.
    pub fn is_inheriting(&self) -> bool {
        let mut leavers = self.consensus.view().leavers().map(|it| it.worker.incarnation);
        self.fetching.is_under_way()
            || leavers.any(|it| self.consensus.parts_left(it) == Parts::NONE)
    }

    pub(super) fn depart(&mut self) {
        let write_offs = self.own_write_offs();
        self.departure.get_or_insert(Departure { write_offs, has_missed_gradients: false });
    }

    fn own_write_offs(&self) -> usize {
        self.write_offs().filter(|lost| lost.worker == self.consensus.me().name).count()
    }

    /// Has a view announce that the leave which follows gives up part of our residual.
    pub fn disinherit(&mut self, why: &str) {
        let (worker, ring) = (self.consensus.me().name.clone(), self.consensus.view().ring.number);
        let step = self.delivery.seen.step;
        self.depart();
        self.watch.list_damage(worker.clone(), (step, ring), why, &mut self.outbox);
        self.consensus.propose(Proposal::Damaged { worker, ring, step: Some(step) });
    }

    /// Once a leave has ended: whether it has lost nothing, and the job can go on.
    pub fn verdict_on_leaving(&self) -> Result<bool, Error> {
        let (consensus, me) = (&self.consensus, &self.consensus.me().name);
        if consensus.takes_the_last_step_along() && !matches!(self.failure, Some(Error::Closed)) {
            // An older model must not be saved over that of a member which has left later.
            return match self.has_the_last_model() {
                true => Err(Error::RingDead(format!(
                    "{me} has left as one of the last members, and the evicted workers lack the \
                     job's latest steps, so the job ends here. Save this worker's model, and start \
                     the job again from that; a longer timeout would have given them more time to \
                     return"
                ))),
                false => Ok(false),
            };
        }
        let has_lost = self.departure.is_some_and(|it| self.own_write_offs() > it.write_offs);
        Ok(consensus.is_clear() && !has_lost && !consensus.has_left_too_few())
    }

    fn has_the_last_model(&self) -> bool {
        self.departure.is_some_and(|it| !it.has_missed_gradients)
            && !self.unseen().any(Outcome::has_gradients)
            && self.consensus.position().round >= self.consensus.view().start.round
    }

    /// An heir may ask before we have seen the view that it has, or have settled by that.
    pub(super) fn give_parts(
        &mut self,
        version: ResidualVersion,
        (parts, segment): (Parts, usize),
        now: Duration,
    ) -> Reply<Shard> {
        let is_settled = self.consensus.version_to_hand_over() == Some(version)
            && self.settling.is_done()
            && self.failure.is_none();
        let values = self.backend.try_read().filter(|_| is_settled).and_then(|backend| {
            let holds = backend.holdings().versions(self.consensus.view().run).contains(&version);
            holds.then(|| backend.read_parts(parts, segment))
        });
        if values == Some(None) {
            self.consensus.note_damage_in_hand_over();
            self.outbox.wake();
        }
        let is_urgent = self.consensus.is_in_a_hurry(now);
        values.flatten().map_or(Reply::Busy, |values| Reply::Parts { values, is_urgent })
    }
}

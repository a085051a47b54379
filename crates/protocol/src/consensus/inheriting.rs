//! Which parts of leavers' residuals the steps of this ring have taken.
//!
//! No round commits unless every member is ready with its result, and so has its roll. Any member
//! can therefore tell the next view what is gone, whichever way the ring has ended.

use super::Consensus;
use crate::decide::Proposal;
use crate::handover::{Handed, Parts};
use crate::view::{Incarnation, ResultDigest};

#[derive(Clone, Debug, Default)]
pub struct Inherited {
    /// In the rounds that we have committed.
    committed: Handed,
    /// In the round that we are ready with, by its step. A refusal takes nothing.
    voted: Option<(u64, Handed)>,
}

impl Inherited {
    /// In all the ring's steps before this one.
    pub fn before(&self, step: u64) -> Handed {
        let mut handed = self.committed.clone();
        self.voted.iter().filter(|it| it.0 < step).for_each(|(_, more)| handed.merge(more));
        handed
    }
}

impl Consensus {
    pub(super) fn vote_to_inherit(&mut self, handed: &Handed) {
        self.inherited.voted = Some((self.position.step, handed.clone()));
    }

    /// Our position has just moved past the round that we were ready with.
    pub(super) fn commit_inherited(&mut self, result: ResultDigest) {
        if let Some((_, handed)) = self.inherited.voted.take().filter(|_| !result.refused) {
            self.inherited.committed.merge(&handed);
        }
        // No checkpoint is exact until a view has struck them off.
        if self.rank() == Some(0) {
            let leavers = self.view.leavers().map(|leaver| leaver.worker.incarnation);
            for of in Vec::from_iter(leavers.filter(|&it| self.parts_left(it) == Parts::NONE)) {
                self.propose(Proposal::WriteOff { of });
            }
        }
    }

    /// Those of our own residual that an earlier life has handed over.
    pub fn parts_gone(&self) -> Parts {
        match self.rank() {
            Some(rank) => self.view.gone_at(rank, self.position),
            None => self.view.absentee(&self.me.name).map_or(Parts::NONE, |us| us.gone),
        }
    }

    /// Those of a leaver's residual that are still owed to the job.
    pub fn parts_left(&self, leaver: Incarnation) -> Parts {
        let epoch = self.position.max(self.view.start).epoch;
        let listed = self.view.leavers().find(|it| it.worker.incarnation == leaver);
        listed.filter(|it| !it.version.is_zero(epoch)).map_or(Parts::NONE, |listed| {
            Parts::ALL.without(listed.gone).without(self.inherited.committed.of(leaver))
        })
    }
}

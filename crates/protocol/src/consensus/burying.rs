//! A member of a ring that has lost many: taking the operator's word on the dead, and who is left.

use std::collections::BTreeSet;

use super::{Consensus, Phase};
use crate::blocked::Blocked;
use crate::decide::Proposal;
use crate::reports::{Progress, Report};
use crate::set::MemberSet;
use crate::view::{Incarnation, Reason, View};

impl Consensus {
    /// A store that is not doubted holds our view.
    pub(super) fn hear_of_the_gone(&mut self, stored: &View) {
        if stored.said_gone.is_empty() {
            return;
        }
        // A word that names us is false. It must not stay in the store, and the next view wipes it.
        let is_false = stored.said_gone.contains(&self.me.incarnation);
        let workers = if is_false { BTreeSet::new() } else { stored.said_gone.clone() };
        let named = self.ranks_of(&workers);
        self.propose(Proposal::Gone { workers, ring: self.view.ring });
        if let Phase::Stopped(change) = &mut self.phase {
            // Only once, so that one which is alive after all can deny it.
            let reports = &mut change.reports;
            let named = named.iter().filter(|&rank| !reports.ended.contains(rank)).collect();
            change.gossip.has_news |= reports.gone.merge(&named) | reports.ended.merge(&named);
        }
    }

    /// The members that were said to be gone before the store gave us this later view.
    pub(super) fn gone_by(&self, later: &View) -> MemberSet {
        let buried = later.absent.iter().filter(|it| it.reason == Reason::Gone);
        let mut workers = later.said_gone.clone();
        workers.extend(buried.map(|it| it.worker.incarnation));
        self.ranks_of(&workers)
    }

    fn ranks_of(&self, workers: &BTreeSet<Incarnation>) -> MemberSet {
        let is_named =
            |&rank: &usize| workers.contains(&self.view.members[rank].worker.incarnation);
        (0..self.view.members.len()).filter(is_named).collect()
    }

    /// If our ring may not go on, and nobody is known to have come further than we have: the members
    /// within reach that have come as far, we among them.
    pub fn survivors(&self) -> Option<Vec<&str>> {
        let Phase::Stopped(change) = &self.phase else { return None };
        let (reports, ours) = (&change.reports, self.position);
        let latest = reports.latest()?.max(self.view.start);
        if *change.blocked.as_ref()? == Blocked::Evicted || ours.round < latest.round {
            return None;
        }
        // One that reported just before a commit learns of that from the others' reports.
        let has_our_last_round = |report: &Report| match report.progress {
            Progress::Ready(result) if report.position.round + 1 == ours.round => {
                report.position.after(self.view.ring, result) == ours
            }
            _ => report.position.round == ours.round,
        };
        let (mut lost, mut survivors) = (reports.suspects(), MemberSet::from_iter([self.rank]));
        lost.merge(&reports.dead());
        let peers = reports.reporters_where(has_our_last_round);
        survivors.merge(&peers.iter().filter(|&rank| !lost.contains(rank)).collect());
        Some(self.names(&survivors))
    }
}

//! A leaver stays for a while if the ring would have fewer than a fixed `min_workers` without it.
//!
//! It counts towards `min_workers` though it adds no gradient, so the others go on stepping. Votes
//! count the leavers, so those that leave together stay together, and if all leave, none stays.
//! But they do stay for an evicted worker, whose job would otherwise end with them.

use std::time::Duration;

use super::{Consensus, Phase};
use crate::commit_tree::Vote;
use crate::roll::Roll;
use crate::view::{Attempt, Reason, View};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum WayOut {
    HandOver,
    /// Too few would stay to take a step, so nobody could inherit our residual.
    Flush,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Stay {
    pub since: Option<Duration>,
    /// How long we will stay, until that time has come.
    pub until: Option<Duration>,
    /// The leavers in the last vote of these very members, and we if we have become one since.
    pub leavers: Option<usize>,
    /// The members that meant to go on when we asked to be let go.
    pub left_behind: usize,
    /// Our last vote counted us as a leaver.
    pub is_counted: bool,
    /// The last commit found that we could go, and how. That holds even if a view change has since
    /// voided the count.
    pub way_out: Option<WayOut>,
    /// When half of our time has passed.
    pub hurry_at: Duration,
    /// Our residual has failed its checksum as we read it for an heir.
    pub is_damaged: bool,
    /// Since when no member of our stopped ring has seemed to stay.
    pub deserted_at: Option<Duration>,
    /// The store has since shown that no ring has followed that one.
    pub is_job_over: bool,
    /// A test of the store has ended since we began to leave, when one last passed, and when we last
    /// asked our neighbours for theirs.
    pub has_tested_store: bool,
    pub store_seen: Option<Duration>,
    pub asked_after_store: Duration,
    /// Our vote on an attempt of leavers alone, while we wait for an absent worker.
    withheld: Option<Box<(Attempt, Vote, Roll)>>,
}

impl Consensus {
    /// Whether we want to leave, but stay since the others could not step without us.
    pub fn is_needed(&self) -> bool {
        self.stay.until.is_some() && (self.are_too_few(self.stayers()) || self.is_the_last())
    }

    /// A commit has just counted the leavers.
    pub(super) fn choose_way_out(&mut self) {
        let way = if self.do_enough_stay() { WayOut::HandOver } else { WayOut::Flush };
        self.stay.way_out = (self.stay.is_counted && !self.is_needed()).then_some(way);
    }

    /// If we are still needed when our time has come, a later view must not make us forget that.
    pub(super) fn end_stay(&mut self, now: Duration) {
        let is_over = self.stay.until.take_if(|until| now >= *until).is_some();
        if is_over && self.stay.is_counted && self.are_too_few(self.stayers()) {
            self.stay.way_out = Some(WayOut::Flush);
        }
    }

    pub(super) fn do_enough_stay(&self) -> bool {
        self.stayers() >= self.view.quorum.floor()
    }

    /// Whether we want to leave, and take part in no round until an absent worker has come for the
    /// latest steps.
    pub fn awaits_heirs(&self) -> bool {
        self.stay.until.is_some() && self.is_the_last()
    }

    /// Whether all of a ring are leaving that has gone on without a worker which may return.
    fn is_the_last(&self) -> bool {
        self.has_heirs() && self.are_all_leaving()
    }

    /// Whether we must stay for a round even with no residual, to see who else is leaving: we may be
    /// among the last, or leave fewer than `min_workers` behind.
    pub(super) fn must_be_counted(&self) -> bool {
        self.stay.until.is_some()
            && self.stay.way_out.is_none()
            && (self.has_heirs() || self.view.quorum.floor() > 1)
            && self.stayers() > 0
    }

    fn has_heirs(&self) -> bool {
        self.view.absent.iter().any(|it| it.reason.may_return())
    }

    fn are_all_leaving(&self) -> bool {
        let members = self.view.members.len();
        // One that has no residual goes without a vote.
        let is_going = |rank| match &self.phase {
            _ if rank == self.rank => true,
            Phase::Stopped(change) => change.reports.excused.get(&rank) == Some(&Reason::Left),
            _ => false,
        };
        self.rank().is_some() && (self.stay.leavers >= Some(members) || (0..members).all(is_going))
    }

    /// Keeps an attempt of the last leavers from committing, and returns whether it did. Those that
    /// they stay for would have to replay it, as a step with no member.
    pub(super) fn withhold_for_heirs(&mut self, vote: Vote, roll: &Roll) -> bool {
        if !roll.has_stayer {
            self.stay.leavers = Some(self.view.members.len());
        }
        self.stay.withheld = (!roll.has_stayer && self.awaits_heirs())
            .then(|| Box::new((self.current_attempt(), vote, roll.clone())));
        self.stay.withheld.is_some()
    }

    /// Once nobody has come in time.
    pub(super) fn cast_withheld_vote(&mut self, now: Duration) {
        if !self.awaits_heirs()
            && let Some((attempt, vote, roll)) = self.stay.withheld.take().as_deref()
            && self.attempt() == Some(*attempt)
        {
            self.ready(*vote, roll, now);
        }
    }

    /// Whether we have left behind members that want to go on, and cannot.
    pub fn has_left_too_few(&self) -> bool {
        let others = self.stay.left_behind;
        self.are_too_few(others) || (others > 0 && self.view.is_short())
    }

    /// Whether all members leave, and some worker that may be alive lacks their latest steps.
    pub fn takes_the_last_step_along(&self) -> bool {
        // Nobody stays for a stray, since the steps that it lacks are not kept.
        let strands = self.has_heirs() || !self.view.strays.is_empty();
        self.is_leaving() && strands && self.are_all_leaving()
    }

    /// The members that go on once the leavers have gone. A ring that cannot step has none.
    pub(super) fn stayers(&self) -> usize {
        let leavers = self.stay.leavers.unwrap_or(0).max(1);
        let can_step = self.rank().is_some() && !self.view.is_short() && self.blocked().is_none();
        if can_step { self.view.members.len().saturating_sub(leavers) } else { 0 }
    }

    /// Nobody takes a leave back, so a view change that keeps the members does not delay the flush.
    pub(super) fn recount_leavers(&mut self, last: &View) {
        let (old, new) = (last.members.iter(), self.view.members.iter());
        if !old.map(|it| it.worker.incarnation).eq(new.map(|it| it.worker.incarnation)) {
            self.stay.leavers = None;
        }
    }

    fn are_too_few(&self, stayers: usize) -> bool {
        (1..self.view.quorum.floor()).contains(&stayers)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::consensus::Timing;
    use crate::decide::bootstrap;
    use crate::decide::tests::candidate;
    use crate::quorum::Quorum;
    use crate::view::RingId;

    /// The last vote counted three leavers of five, we among them. Then a view keeps so many.
    fn is_needed_among(members: usize) -> bool {
        let founder = |id| candidate(&format!("w{id}"), id, &[]).worker.into();
        let founders = Vec::from_iter((0..5).map(founder));
        let first = bootstrap(&founders, Quorum::at_least(5, 3), 0);
        let mut next = View { ring: RingId { number: 2, nonce: 0 }, ..first.clone() };
        next.members.truncate(members);
        let timing = Timing {
            heartbeat_timeout: Duration::from_secs(3),
            step_timeout: Duration::MAX,
            straggler_wait: crate::StragglerWait::Forever,
        };
        let me = founders[0].worker.clone();
        let mut leaver = Consensus::new(me, timing, Arc::new(first), Duration::ZERO);
        leaver.leave(Duration::MAX);
        leaver.stay.leavers = Some(3);
        leaver.offer(Arc::new(next), Duration::ZERO);
        leaver.is_needed()
    }

    #[test]
    fn a_count_of_leavers_holds_for_as_long_as_the_members_are_the_same() {
        assert!(is_needed_among(5), "two would stay");
        assert!(!is_needed_among(4), "the one that went may have been a leaver");
    }
}

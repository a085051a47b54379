//! A worker that leaves: it asks for a flush, relays until its residual is zero, and steps out.
//!
//! Meanwhile the driver hands in no gradient to each round, at once, so nobody waits for it. If the
//! driver loses patience and closes, or the process dies, the residual is written off as any other.

use std::time::Duration;

use super::{Consensus, Phase};
use crate::decide::Proposal;
use crate::message::Body;
use crate::reports::Reports;
use crate::view::Reason;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum Leaving {
    #[default]
    No,
    AwaitsFlush,
    /// Its residual is zero, and it has asked to be let go.
    Flushed,
}

const TELL_EVERY: Duration = Duration::from_millis(100);

/// A view that lets us go has taken effect by our acknowledgement, which the others may lack.
#[derive(Clone, Copy, Debug)]
pub(super) struct Farewell {
    until: Duration,
    due: Duration,
    told: usize,
}

impl Consensus {
    /// Our caller has no more gradients. This cannot be taken back.
    pub fn leave(&mut self, stays_until: Duration) {
        if self.leaving == Leaving::No {
            (self.leaving, self.stay.until) = (Leaving::AwaitsFlush, Some(stays_until));
            self.skipping.participation.is_leaving = true;
            self.stay.leavers.iter_mut().for_each(|leavers| *leavers += 1);
        }
    }

    pub fn is_leaving(&self) -> bool {
        self.leaving != Leaving::No
    }

    /// Whether we are leaving, and may close without losing a residual.
    pub fn is_flushed(&self) -> bool {
        self.leaving == Leaving::Flushed
    }

    /// Whether the ring needs us no longer. A store that has forgotten would need our
    /// acknowledgement of the next view, so we stay for that, unless nobody else does.
    pub fn has_left(&self) -> bool {
        let stays = |reports: &Reports, rank| {
            reports.excused.get(&rank) != Some(&Reason::Left) && !reports.dead().contains(rank)
        };
        self.is_flushed()
            && match &self.phase {
                Phase::Stopped(change) => {
                    !(0..self.view.members.len()).any(|rank| stays(&change.reports, rank))
                }
                Phase::Stepping(_) => false,
                Phase::Outside => self.farewell.is_none(),
            }
    }

    /// Whether we need the step after this one to be a flush.
    pub(super) fn needs_flush_to_leave(&self) -> bool {
        let may_go = self.stay.was_spare || !self.is_needed();
        self.leaving == Leaving::AwaitsFlush && !self.position.is_flush() && may_go
    }

    /// We have entered a view that needed a quorum's acknowledgements. If it lets us go, we stay
    /// until one of its members shows that it has entered too.
    pub(super) fn begin_farewell(&mut self, now: Duration) {
        let (until, due) = (now + self.timing.heartbeat_timeout, now + TELL_EVERY);
        self.farewell = (self.is_flushed() && self.rank().is_none()).then_some(Farewell {
            until,
            due,
            told: 2,
        });
    }

    fn tick_farewell(&mut self, now: Duration) {
        self.farewell.take_if(|farewell| now >= farewell.until);
        if let Some(farewell) = self.farewell.as_mut().filter(|farewell| now >= farewell.due) {
            let rank = farewell.told % self.view.members.len();
            (farewell.due, farewell.told) = (now + TELL_EVERY, farewell.told + 1);
            self.send(rank, Body::View(self.view.clone()));
        }
    }

    /// This comes before any further attempt, in which to relay would give us a residual again.
    pub(super) fn tick_leaving(&mut self, now: Duration) {
        self.tick_farewell(now);
        self.stay.until.take_if(|until| now >= *until);
        self.cast_withheld_vote(now);
        if self.is_needed() || self.may_be_the_last() {
            return;
        }
        // A view may have been written before its writer heard that we were flushed.
        if self.leaving == Leaving::No || (self.is_flushed() && self.is_stopped()) {
            return;
        }
        // We hear of damage only once the commit has been carried out.
        if self.outputs.iter().any(|output| matches!(output, super::Output::Commit(_))) {
            return;
        }
        let latest = self.position.max(self.view.start);
        let listed = self.view.find(&self.me.name);
        let version = match (self.rank(), listed) {
            (Some(rank), _) => Some(self.view.version_at(rank, latest)),
            // An earlier life of ours may count yet.
            (None, Some(_)) if self.view.absentee(&self.me.name).is_none() => return,
            (None, listed) => listed.map(|(_, version)| version),
        };
        if version.is_none_or(|version| version.is_zero(latest.epoch)) && !self.in_doubt() {
            // Nobody else may know what we have dropped, so a view must say so before we go.
            let is_our_loss =
                |it: &_| matches!(it, Proposal::Damaged { worker, .. } if *worker == self.me.name);
            if self.proposals.iter().any(is_our_loss) {
                self.stop(now);
                return;
            }
            if !self.is_flushed() {
                (self.stay.left_behind, self.stay.until) = (self.stayers(), None);
            }
            self.leaving = Leaving::Flushed;
            self.excuse(Reason::Left, now);
            self.handed_in.get_or_insert(now);
        }
    }
}

//! A worker that leaves: it relays a round, steps out, and waits while members inherit its residual.
//!
//! The round's vote counts those that leave together. If too few would stay to take a step, the
//! leaver instead asks for a flush, and relays until its residual is zero. While it is a member,
//! the driver hands in no gradient to each round, at once, so nobody waits for it. If the driver
//! loses patience and closes, what is left of the residual is written off.
//!
//! A view lets an evicted leaver go from outside. Where that will not do, it comes back in as any
//! worker would, and drops the model's part of a copy.

use std::time::Duration;

use super::detecting::STORE_SEEN_FOR;
use super::staying::WayOut;
use super::{Consensus, Phase};
use crate::blocked::Blocked;
use crate::decide::Proposal;
use crate::message::Body;
use crate::view::{Reason, ResidualVersion, View};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum Leaving {
    #[default]
    No,
    Relays,
    /// It has asked to be let go, and still has some of its residual.
    HandsOver,
    /// It has asked to be let go, and owes the job nothing.
    Clear,
    /// A view has written off what it had yet to hand over.
    WrittenOff,
}

/// So many members are told that a leaver gives up.
const TOLD_OF_GIVING_UP: usize = 2;
const TELL_EVERY: Duration = Duration::from_millis(100);
/// A silent store must not hold the others up for longer.
const FIRST_TEST_WITHIN: Duration = Duration::from_secs(1);
const ASK_STORE_EVERY: Duration = Duration::from_millis(500);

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
            (self.leaving, self.stay.until) = (Leaving::Relays, Some(stays_until));
            self.stay.hurry_at = stays_until;
            self.skipping.participation.is_leaving = true;
            self.stay.leavers.iter_mut().for_each(|leavers| *leavers += 1);
        }
    }

    pub fn is_leaving(&self) -> bool {
        self.leaving != Leaving::No
    }

    /// Whether we are leaving, and may close without losing a residual.
    pub fn is_clear(&self) -> bool {
        self.leaving == Leaving::Clear
    }

    /// Whether we are leaving, and hold some residual that no view has written off.
    pub fn leaves_with_a_debt(&self) -> bool {
        matches!(self.leaving, Leaving::Relays | Leaving::HandsOver)
    }

    /// Whether we have asked to be let go, and so need no more of the ring's rounds.
    pub fn has_stepped_out(&self) -> bool {
        !matches!(self.leaving, Leaving::No | Leaving::Relays)
    }

    pub fn leaves_by_a_flush(&self) -> bool {
        self.leaving == Leaving::Relays && self.stay.way_out == Some(WayOut::Flush)
    }

    /// Whether we could be let go with no further round. It takes a member that has caught up to
    /// announce damage, to flush, or to make up a quorum.
    pub fn can_leave_from_behind(&self) -> bool {
        let is_spared = match self.rank() {
            Some(_) => self.do_enough_stay(),
            None => self.view.absentee(&self.me.name).is_some() && !self.view.is_short(),
        };
        self.leaving == Leaving::Relays && is_spared && self.unannounced_damage().is_empty()
    }

    /// We cannot catch up. If we were admitted before we knew that, we step out at once.
    pub fn leave_from_behind(&mut self, now: Duration) {
        if self.can_leave_from_behind() && self.rank().is_some() {
            self.step_out(Leaving::HandsOver, now);
        }
    }

    /// The ring that has let us go cannot step, and so cannot inherit. It may with us.
    pub fn come_back_to_leave(&mut self) {
        if self.leaving == Leaving::HandsOver && self.rank().is_none() {
            (self.leaving, self.stay.way_out) = (Leaving::Relays, None);
        }
    }

    fn step_out(&mut self, leaving: Leaving, now: Duration) {
        if !self.has_stepped_out() {
            (self.stay.left_behind, self.stay.until) = (self.stayers(), None);
        }
        self.leaving = leaving;
        self.excuse(Reason::Left, now);
        self.handed_in.get_or_insert(now);
    }

    /// The version of our residual that heirs may fetch.
    pub fn version_to_hand_over(&self) -> Option<ResidualVersion> {
        self.view.leavers().find(|it| it.worker == self.me).map(|it| it.version)
    }

    /// Whether heirs should fetch even while their ring needs the wire.
    pub fn is_in_a_hurry(&self, now: Duration) -> bool {
        now >= self.stay.hurry_at
    }

    pub fn note_damage_in_hand_over(&mut self) {
        self.stay.is_damaged = true;
    }

    pub fn cannot_hand_over(&self) -> bool {
        self.stay.is_damaged && self.leaves_with_a_debt()
    }

    /// An heir has seen a commit take the last part of this version.
    pub fn note_inherited(&mut self, version: ResidualVersion) {
        if self.leaving == Leaving::HandsOver && self.version_to_hand_over() == Some(version) {
            self.leaving = Leaving::Clear;
        }
    }

    /// Reads what a new view says of our hand-over.
    pub(super) fn follow_hand_over(&mut self, last: &View) {
        let was_absent = self.leaving == Leaving::Relays && last.absentee(&self.me.name).is_some();
        let is_struck_off =
            self.view.find(&self.me.name).is_none() && self.unannounced_damage().is_empty();
        let is_let_go = is_struck_off || self.version_to_hand_over().is_some();
        if self.leaving != Leaving::HandsOver && !(was_absent && is_let_go) {
            return;
        }
        let mut news = self.view.write_offs.iter().filter(|lost| lost.ring > last.ring.number);
        self.leaving = match self.view.absentee(&self.me.name) {
            // Its writer had not heard why we went, so we must come back to leave.
            Some(us) if us.reason != Reason::Left => Leaving::Relays,
            _ if self.view.find(&self.me.name).is_some() => Leaving::HandsOver,
            _ if news.any(|lost| lost.worker == self.me.name) => Leaving::WrittenOff,
            _ => Leaving::Clear,
        };
    }

    /// Otherwise the members would keep our place for a restart, until `write_off_after`.
    pub(super) fn give_up_handing_over(&mut self) {
        if self.leaving == Leaving::HandsOver {
            let others = (0..self.view.members.len()).filter(|&rank| Some(rank) != self.rank());
            for rank in Vec::from_iter(others.take(TOLD_OF_GIVING_UP)) {
                self.send(rank, Body::GivesUp);
            }
        }
    }

    /// Whether the ring needs us no longer. A store that has forgotten would need our
    /// acknowledgement of the next view, so we stay for that, unless nobody else does.
    pub fn has_left(&self) -> bool {
        self.has_stepped_out()
            && match &self.phase {
                Phase::Stopped(_) => {
                    self.is_deserted() && (self.stay.is_job_over || !self.leaves_with_a_debt())
                }
                Phase::Stepping(_) => false,
                Phase::Outside => self.farewell.is_none() && !self.leaves_with_a_debt(),
            }
    }

    /// Whether every member of our stopped ring has left or died.
    fn is_deserted(&self) -> bool {
        let Phase::Stopped(change) = &self.phase else { return false };
        let (excused, dead) = (&change.reports.excused, change.reports.dead());
        (0..self.view.members.len())
            .all(|rank| excused.get(&rank) == Some(&Reason::Left) || dead.contains(rank))
    }

    /// Whether our ring is blocked for want of members that are silent, or have gone on without us.
    pub fn is_cut_off(&self) -> bool {
        let Phase::Stopped(change) = &self.phase else { return false };
        let (reporters, dead) = (change.reports.reporters(), change.reports.dead());
        let is_silent = |rank| !reporters.contains(rank) && !dead.contains(rank);
        change.blocked == Some(Blocked::Evicted) || (0..self.view.members.len()).any(is_silent)
    }

    /// Those members may have gone only after later rings, which we have missed, had replaced them.
    /// So the store must say that there is no heir, in a read that begins after they have gone.
    fn ask_whether_job_is_over(&mut self, now: Duration) {
        if !(self.leaving == Leaving::HandsOver && self.is_deserted()) {
            (self.stay.deserted_at, self.stay.is_job_over) = (None, false);
            return;
        }
        let since = *self.stay.deserted_at.get_or_insert(now);
        if self.store_watched < since || now >= self.store_watched + ASK_STORE_EVERY {
            self.read_store(now);
        }
    }

    /// Our last read of the store has found our own view there.
    pub(super) fn note_no_later_view(&mut self) {
        self.stay.is_job_over = self.stay.deserted_at.is_some_and(|at| at <= self.store_watched);
    }

    /// Whether we need the step after this one to be a flush.
    pub(super) fn needs_flush_to_leave(&self) -> bool {
        let has_no_heirs = self.leaves_by_a_flush() || !(self.is_needed() || self.do_enough_stay());
        self.leaving == Leaving::Relays && !self.position.is_flush() && has_no_heirs
    }

    /// We have entered a view that needed a quorum's acknowledgements. If it lets us go, we stay
    /// until one of its members shows that it has entered too.
    pub(super) fn begin_farewell(&mut self, now: Duration) {
        let (until, due) = (now + self.timing.heartbeat_timeout, now + TELL_EVERY);
        self.farewell = (self.has_stepped_out() && self.rank().is_none()).then_some(Farewell {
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

    /// Whether others are stepping who could not go on, if we stepped out while the store is down.
    fn needs_store(&self) -> bool {
        self.leaving == Leaving::Relays && !self.is_stopped() && self.do_enough_stay()
    }

    pub fn awaits_store(&self, now: Duration) -> bool {
        self.needs_store() && self.stay.store_seen.is_none_or(|at| now >= at + STORE_SEEN_FOR)
    }

    /// Whether our next attempt is to wait. We may be able to go with no further round.
    pub fn awaits_first_test(&self, now: Duration) -> bool {
        let is_early =
            self.stay.since.is_none_or(|at| now < at + FIRST_TEST_WITHIN * self.stretch());
        self.needs_store() && !self.stay.has_tested_store && is_early
    }

    /// So that we know how it is when our time to step out comes. Only we may be cut off from it.
    fn watch_store_to_leave(&mut self, now: Duration) {
        if self.is_leaving() {
            self.stay.since.get_or_insert(now);
        }
        if self.awaits_store(now + STORE_SEEN_FOR / 2) {
            self.check_store_is_up(now);
        }
        let has_failed = self.stay.has_tested_store && self.awaits_store(now);
        if has_failed && now >= self.stay.asked_after_store + ASK_STORE_EVERY {
            self.stay.asked_after_store = now;
            self.gossip(&Body::IsStoreUp);
        }
    }

    /// This comes before any further attempt, in which to relay would give us a residual again.
    pub(super) fn tick_leaving(&mut self, now: Duration) {
        self.tick_farewell(now);
        self.ask_whether_job_is_over(now);
        self.end_stay(now);
        self.cast_withheld_vote(now);
        self.watch_store_to_leave(now);
        if self.is_needed() || self.must_be_counted() || self.awaits_store(now) {
            return;
        }
        // A view may have been written before its writer heard that we step out.
        let is_stepping = matches!(self.phase, Phase::Stepping(_));
        if self.leaving == Leaving::No || (self.has_stepped_out() && !is_stepping) {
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
        let is_zero = version.is_none_or(|version| version.is_zero(latest.epoch));
        // A flush that is due anyway leaves nothing to hand over.
        let has_heirs = self.stay.way_out == Some(WayOut::HandOver)
            && self.do_enough_stay()
            && !latest.is_flush();
        // A residual that has been written off cannot count, whatever came of our last attempt.
        if (is_zero || has_heirs) && (!self.in_doubt() || version.is_none()) {
            // Nobody else may know what we have dropped, so a view must say so before we go.
            let is_our_loss =
                |it: &_| matches!(it, Proposal::Damaged { worker, .. } if *worker == self.me.name);
            if self.proposals.iter().any(is_our_loss) {
                self.stop(now);
                return;
            }
            self.step_out(if is_zero { Leaving::Clear } else { Leaving::HandsOver }, now);
        } else {
            self.leaving = Leaving::Relays;
        }
    }
}

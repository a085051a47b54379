//! A member of a run in lockstep: finding a loss, agreeing on it, spreading it, and closing.

use std::time::Duration;

use super::{Consensus, Output, Phase};
use crate::lockstep::{Awaited, Cause, Finding, LEAST_PAUSE, Limits, Loss, Verdict, Vigil};
use crate::message::Body;
use crate::reports::Reports;
use crate::set::MemberSet;
use crate::view::{Incarnation, Reason};

/// A neighbour that has not heard of the loss by then finds it in the store.
const SPREAD_FOR: Duration = Duration::from_millis(250);
/// After a link has broken, it takes less than this to find out that its peer has died.
const REDIAL: Duration = Duration::from_millis(200);
/// How often a member that outlives the others looks whether a new run has taken their place.
const WATCH_STORE_EVERY: Duration = Duration::from_secs(2);

impl Consensus {
    /// How long a fault is waited out, if the run is in lockstep.
    pub fn lockstep_patience(&self) -> Option<Duration> {
        self.view.is_lockstep.then_some(self.lockstep.patience)
    }

    pub fn set_lockstep_patience(&mut self, patience: Duration) {
        self.lockstep.patience = patience;
    }

    /// Our caller waits in the collective of this index, or in none.
    pub fn await_collective(&mut self, index: Option<u64>, now: Duration) {
        // One whose answer is held up on the way is not idle, though the others have gone on.
        if std::mem::replace(&mut self.lockstep.collective, index).is_some() {
            self.note_loading(now);
        }
    }

    /// The round whose outcome our caller needs.
    pub fn awaited_round(&self) -> Option<u64> {
        (self.handed_in.is_some() || self.in_doubt()).then_some(self.position.round)
    }

    /// Our own pause counts against the patience, and not against our caller or our links.
    pub(super) fn wake_in_lockstep(&mut self, pause: Duration, now: Duration) {
        let slow_since = self.lateness.as_mut().map(|lateness| &mut lateness.since);
        if slow_since.is_none() {
            self.kept_waiting = self.kept_waiting.saturating_sub(pause);
        }
        for since in slow_since.into_iter().chain(&mut self.lockstep.spoilt_since) {
            *since = now.min(*since + pause);
        }
        // A moment may have been too short for us to connect again, and so to be heard.
        let (earlier, woke) = self.lockstep.slept;
        let slept = if now < woke + pause + LEAST_PAUSE { earlier + pause } else { pause };
        self.lockstep.slept = (slept, now);
        if pause >= self.lockstep.patience {
            self.lockstep.has_overslept = true;
            self.stop(now);
        }
    }

    pub(super) fn tick_lockstep(&mut self, now: Duration) {
        match &self.lockstep.verdict {
            Verdict::None => self.keep_vigil(now),
            Verdict::Spreading(loss, until)
                if now >= *until || self.are_informed(&loss.workers) =>
            {
                self.outputs.push_back(Output::Lost(loss.clone()));
                self.lockstep.verdict = Verdict::Given;
            }
            _ => {}
        }
    }

    fn keep_vigil(&mut self, now: Duration) {
        let Phase::Stopped(change) = &self.phase else {
            // A round that waits for a gradient is not being held up by its links.
            if self.lockstep.spoilt_since.is_some() && !self.awaited().is_empty() {
                self.lockstep.spoilt_since = None;
            }
            return;
        };
        let (reports, members) = (&change.reports, self.view.members.len());
        if reports.has_closed(self.rank) {
            return;
        }
        let collective = self.lockstep.collective;
        let awaited = Awaited { step: self.awaited_round().is_some(), collective };
        let patience = self.lockstep.patience;
        let limits = Limits { patience, store: self.timing.step_timeout.max(patience) };
        let silence = self.heartbeat_timeout();
        let (slept, woke) = self.lockstep.slept;
        self.lockstep.has_overslept |= slept > patience && change.stopped_at < woke + silence;
        let vigil = &mut self.lockstep.vigil;
        let vigil = vigil.get_or_insert_with(|| Vigil::new(self.rank, members, limits, now));
        for rank in self.lockstep.found_silent.drain(..).filter_map(|it| self.view.rank_of(it)) {
            vigil.note_silence(rank, silence);
        }
        if let Some(Finding { cause, culprits }) = vigil.look(reports, awaited, now) {
            // A few that reach neither the rest nor the store are themselves the ones cut off.
            let is_outnumbered = cause == Cause::Silent && 2 * culprits.len() > members;
            let otherwise = if is_outnumbered { reports.reporters() } else { culprits.clone() };
            self.propose_loss(self.loss(cause, &culprits), self.loss(cause, &otherwise));
        } else if change.is_winding_down()
            && now >= self.store_watched.max(change.stopped_at) + WATCH_STORE_EVERY
        {
            self.read_store(now);
        }
    }

    fn loss(&self, cause: Cause, culprits: &MemberSet) -> Loss {
        match self.lockstep.has_overslept {
            // Whatever we find, the others went because of us.
            true => Loss::new(Cause::Silent, [self.me.name.as_str()]),
            false => Loss::new(cause, self.names(culprits)),
        }
    }

    fn propose_loss(&mut self, loss: Loss, without_store: Loss) {
        if !self.knows_of_a_loss() && !self.has_closed() {
            self.lockstep.verdict = Verdict::Proposed(without_store);
            self.outputs.push_back(Output::NoteLoss(loss));
        }
    }

    /// The loss that stands in the run's note, unless the store has not answered.
    pub fn loss_noted(&mut self, noted: Option<Loss>, now: Duration) {
        if let Verdict::Proposed(ours) = &self.lockstep.verdict {
            self.lose(noted.unwrap_or_else(|| ours.clone()), now);
        }
    }

    pub(super) fn hear_loss(&mut self, from: Incarnation, loss: Loss, now: Duration) {
        if self.view.is_lockstep {
            self.lockstep.informed.merge(&self.view.rank_of(from).into_iter().collect());
            self.lose(loss, now);
        }
    }

    /// The store holds another run. A loss that we are about to hear of has come first.
    pub fn lose_place(&mut self, now: Duration) {
        if !self.knows_of_a_loss() {
            self.lose(self.loss(Cause::Replaced, &MemberSet::default()), now);
        }
    }

    fn lose(&mut self, loss: Loss, now: Duration) {
        if matches!(self.lockstep.verdict, Verdict::None | Verdict::Proposed(_)) {
            self.gossip(&Body::Lost(loss.clone()));
            self.lockstep.verdict = match self.has_closed() {
                true => Verdict::Given,
                false => Verdict::Spreading(loss, now + SPREAD_FOR),
            };
        }
    }

    /// We are entering a view. Only a member that computed other bits is ever left out of one.
    pub(super) fn enter_in_lockstep(&mut self) {
        (self.lockstep.vigil, self.lockstep.has_overslept) = (None, false);
        self.lockstep.slept = Default::default();
        self.lockstep.found_silent.clear();
        let view = self.view.clone();
        if let Some(first) = view.absent.first() {
            let names = view.absent.iter().map(|absentee| absentee.worker.name.as_str());
            let loss = Loss::new(first.reason.into(), names);
            self.propose_loss(loss.clone(), loss);
        }
    }

    /// Our link to `peer` has spoilt an attempt. One that does so in ring after ring is a loss,
    /// though it carries the reports each time.
    pub(super) fn note_spoilt_attempt(&mut self, peer: Incarnation, now: Duration) {
        let keeps_breaking = self.breaks.note(peer, self.view.ring, now);
        if keeps_breaking
            && now - *self.lockstep.spoilt_since.get_or_insert(now) >= self.lockstep.patience
        {
            let culprit = if self.breaks.are_ours() { self.me.incarnation } else { peer };
            self.give_up_on(culprit);
        }
    }

    /// This member answers on its link, but has failed at its work for the whole patience.
    pub fn give_up_on(&mut self, member: Incarnation) {
        let loss = self.loss(Cause::Partitioned, &self.view.rank_of(member).into_iter().collect());
        self.propose_loss(loss.clone(), loss);
    }

    /// Whether a loss is about to be declared. A script that is ending because of it should wait, or
    /// it would be named too.
    pub fn awaits_verdict(&self, now: Duration) -> bool {
        match (&self.lockstep.verdict, &self.phase) {
            (Verdict::Proposed(_) | Verdict::Spreading(..), _) => true,
            (Verdict::None, Phase::Stopped(change)) if self.view.is_lockstep => {
                change.reports.answered.is_none()
                    && (change.reports.gone.len() > 0 || now < change.stopped_at + REDIAL)
            }
            _ => false,
        }
    }

    /// Tells the ring that we are going for good, with the answers to so many collectives.
    pub fn close(&mut self, answered: u64, now: Duration) {
        if self.view.is_lockstep {
            self.lockstep.closed_with = Some(answered);
            self.stop(now).into_iter().for_each(|it| _ = it.reports.note_answered(answered));
        }
        self.give_up_handing_over();
        self.excuse(Reason::Closed, now);
    }

    /// What the reports say of members that have closed in lockstep.
    pub(super) fn closures(&self) -> Option<Reports> {
        let Phase::Stopped(change) = &self.phase else { return None };
        let (answered, excused) = (change.reports.answered, change.reports.excused.clone());
        answered.map(|_| Reports { answered, excused, ..Reports::default() })
    }

    /// A view may have been written just before they closed. In its ring they would pass for dead.
    pub(super) fn recall_closures(&mut self, closures: Option<Reports>, now: Duration) {
        if let Some(closures) = closures
            && let Some(change) = self.stop(now)
        {
            change.reports.merge(&closures);
        }
    }

    fn has_closed(&self) -> bool {
        self.lockstep.closed_with.is_some()
    }

    /// Whether our neighbours know that we have closed, and so will not take our end for a death.
    pub fn has_said_goodbye(&self) -> bool {
        self.are_informed(&[])
    }

    pub fn knows_of_a_loss(&self) -> bool {
        !matches!(self.lockstep.verdict, Verdict::None)
    }

    fn are_informed(&self, but_for: &[String]) -> bool {
        let dead = self.dead();
        self.neighbours.iter().all(|&rank| {
            self.lockstep.informed.contains(rank)
                || dead.contains(rank)
                || but_for.iter().any(|name| name == self.view.name(rank))
        })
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
    use crate::reports::Fault;
    use crate::skipping::StragglerWait;
    use crate::view::View;

    fn first_of_three() -> Consensus {
        let second = Duration::from_secs(1);
        let founders = [("a", 0), ("b", 1), ("c", 2)];
        let founders = founders.map(|(name, id)| candidate(name, id, &[]).worker.into());
        let view = bootstrap(&founders, Quorum::at_least(3, 3), 0);
        let timing = Timing {
            heartbeat_timeout: 3 * second,
            step_timeout: 600 * second,
            straggler_wait: StragglerWait::Forever,
        };
        let view = Arc::new(View { is_lockstep: true, ..view });
        let mut a = Consensus::new(founders[0].worker.clone(), timing, view, Duration::ZERO);
        a.set_lockstep_patience(15 * second);
        a
    }

    /// Whom `a` names if it stands still twice for 8 s, and then finds that the others have gone.
    fn named_after_two_pauses(between: Duration) -> Vec<String> {
        let (mut a, second) = (first_of_three(), Duration::from_secs(1));
        let woke = 16 * second + between;
        a.wake(8 * second, 8 * second);
        a.wake(8 * second, woke);
        for other in &a.view.clone().members[1..] {
            a.suspect(other.worker.incarnation, Fault::Gone, woke);
        }
        (0..30).for_each(|tick| a.tick(woke + tick * second / 10));
        let named = std::iter::from_fn(|| a.poll()).find_map(|output| match output {
            Output::NoteLoss(loss) => Some(loss.workers),
            _ => None,
        });
        named.expect("it finds a loss")
    }

    #[test]
    fn a_worker_whose_close_pauses_outlast_the_patience_does_not_blame_those_that_went() {
        assert_eq!(named_after_two_pauses(Duration::from_millis(10)), ["a"]);
        assert_eq!(named_after_two_pauses(Duration::from_secs(2)), ["b", "c"]);
    }

    /// It may have been heard between them, and a ring that has stopped needs the store.
    #[test]
    fn close_pauses_alone_do_not_stop_the_ring() {
        let mut a = first_of_three();
        (1..60).for_each(|at| a.wake(Duration::from_millis(750), Duration::from_secs(at)));
        assert!(!a.is_stopped());
    }
}

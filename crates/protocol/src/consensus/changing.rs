//! A member whose ring is ending: stopping, reporting, acknowledging the next view, and entering
//! it.

use std::sync::Arc;
use std::time::Duration;

use super::{Consensus, Output, Phase};
use crate::blocked::Blocked;
use crate::commit_tree::{CommitTree, Votes};
use crate::decide::Proposal;
use crate::message::Body;
use crate::rendezvous::{LastCommit, RunNote};
use crate::reports::{Fault, Progress, Report, Reports};
use crate::set::MemberSet;
use crate::skipping::Role;
use crate::succession::{Standing, Successor, check_acks};
use crate::suspicions::Suspicion;
use crate::view::{Incarnation, Position, Reason, RingId, Split, View};
use crate::view_change::ViewChange;
use crate::view_delta::ViewDelta;

/// How long we wait for a view that we asked for, before we ask someone else.
const ASK_AGAIN: Duration = Duration::from_millis(500);

impl Consensus {
    /// Our link to `peer` has failed.
    pub fn suspect(&mut self, peer: Incarnation, fault: Fault, now: Duration) {
        let (Some(suspect), observer) = (self.view.rank_of(peer), self.rank) else { return };
        let is_neighbour = self.neighbours.contains(&suspect);
        let has_spoilt_attempt = fault == Fault::Broken && is_neighbour && self.handed_in.is_some();
        if self.view.is_lockstep {
            if is_neighbour && fault != Fault::Gone && self.handed_in.is_some() {
                self.note_spoilt_attempt(peer, now);
            }
        } else if has_spoilt_attempt && self.breaks.note(peer, self.view.ring, now) {
            match self.breaks.are_ours() {
                true => self.excuse(Reason::Partitioned, now),
                false => self.accuse(peer, now),
            }
        }
        let Some(change) = self.stop(now) else { return };
        change.gossip.forget(suspect);
        let reports = &mut change.reports;
        let may_be_a_partition =
            is_neighbour && reports.acks.is_empty() && reports.reporters().contains(suspect);
        match fault {
            // The driver dials again, and so finds out whether the peer is gone.
            Fault::Broken => {
                let reports = Body::Stopped(reports.clone().into());
                self.send(suspect, reports);
            }
            Fault::Gone => {
                if reports.denials.contains_key(&suspect) && !reports.gone.contains(suspect) {
                    change.gossip.has_news |=
                        reports.suspicions.raise(Suspicion { suspect, observer });
                }
                if change.believes_refusal(suspect, now) {
                    change.gossip.has_news |= change.reports.gone.insert(suspect);
                }
            }
            // In a partition, each link across it and each probe would otherwise be news.
            Fault::Silent if reports.suspects().contains(suspect) && !may_be_a_partition => {}
            Fault::Silent => {
                change.gossip.has_news |= reports.suspicions.raise(Suspicion { suspect, observer });
            }
        }
    }

    /// Our connections to `peer` carry small messages, but fail at their work. Its answer proves
    /// nothing, then, and one of us must go.
    pub fn accuse(&mut self, peer: Incarnation, now: Duration) {
        let (Some(suspect), observer) = (self.view.rank_of(peer), self.rank) else { return };
        let Some(change) = self.stop(now) else { return };
        change.accused.insert(suspect);
        change.gossip.has_news |= change.reports.suspicions.raise(Suspicion { suspect, observer });
    }

    /// A member has sent a frame that does not fit our attempt. Its link is not to blame.
    pub fn reject_frame(&mut self, now: Duration) {
        self.stop(now);
    }

    /// Whether our ring is blocked, and each of its members is dead or has yet to catch up.
    pub fn has_lost_its_last_round(&self) -> bool {
        let Phase::Stopped(change) = &self.phase else { return false };
        let (reports, start) = (&change.reports, self.view.start.round);
        let caught_up = reports.reporters_where(|report| report.position.round >= start);
        let (dead, reporters) = (reports.dead(), reports.reporters());
        let lacks_it = |rank| reporters.contains(rank) && !caught_up.contains(rank);
        matches!(change.blocked, Some(Blocked::NobodyCaughtUp | Blocked::TooFew { .. }))
            && (0..self.view.members.len()).all(|rank| dead.contains(rank) || lacks_it(rank))
    }

    /// A member can take a snapshot only from the start of its ring. If this ring has gone beyond
    /// that, or may yet without our caller, ends it and returns false.
    pub fn make_way_for_snapshot(&mut self, now: Duration) -> bool {
        let has_way = self.has_way_for_snapshot();
        if !has_way {
            self.stop(now);
        }
        has_way
    }

    pub(crate) fn has_way_for_snapshot(&self) -> bool {
        let has_moved =
            self.position.round > self.view.start.round || self.role() == Role::Abstains;
        self.rank().is_none() || (!has_moved && self.progress == Progress::Partial)
    }

    /// Asks to be evicted from the next ring.
    pub fn excuse(&mut self, reason: Reason, now: Duration) {
        let me = self.rank;
        self.stop(now);
        // A ring that cannot do without us is given a whole `step_timeout` before we ask again.
        self.kept_waiting = Duration::ZERO;
        self.report_norms([me]);
        let Some(change) = self.stop(now) else { return };
        if change.reports.excused.insert(me, reason) == Some(reason) {
            return;
        }
        // At once, since a member that is closing will not tick again.
        let reports = Body::Stopped(change.reports.clone().into());
        self.gossip(&reports);
        if matches!(reason, Reason::Idle | Reason::Late) {
            self.outputs.push_back(Output::Hung);
        }
    }

    /// Takes on a proposal, to be put in the next view if we are the one to write it.
    pub fn propose(&mut self, proposal: Proposal) {
        // Nobody else may know of damage, so word of it waits for our return.
        if (self.rank().is_none() && !matches!(proposal, Proposal::Damaged { .. }))
            || !self.is_current(&proposal)
            || self.proposals.contains(&proposal)
        {
            return;
        }
        self.store_is_up &= !self.proposals.is_empty();
        self.proposals.push(proposal);
    }

    /// Has a view announce that we have dropped part of our residual in `ring`, unless one has.
    pub fn report_damage(&mut self, ring: u32) {
        // The number comes from a file, and no view could answer one that damage has made too high.
        let ring = self.rank().map_or(ring, |_| ring.min(self.view.ring.number));
        let is_it = |it: &Proposal| match it {
            Proposal::Damaged { worker, ring: of, .. } => *worker == self.me.name && *of == ring,
            _ => false,
        };
        if !self.proposals.iter().any(is_it) {
            self.propose(Proposal::Damaged { worker: self.me.name.clone(), ring, step: None });
        }
    }

    /// The workers whose damage we know of, and no view has announced.
    pub fn unannounced_damage(&self) -> Vec<String> {
        let worker = |proposal: &Proposal| match proposal {
            Proposal::Damaged { worker, .. } => Some(worker.clone()),
            _ => None,
        };
        self.proposals.iter().filter_map(worker).collect()
    }

    pub(super) fn is_current(&self, proposal: &Proposal) -> bool {
        match *proposal {
            Proposal::Admit { ring, .. } => ring == self.view.ring && !self.view.is_lockstep,
            Proposal::Gone { ring, .. } => ring == self.view.ring,
            Proposal::Damaged { ref worker, ring, .. } => {
                !self.view.write_offs.iter().any(|lost| lost.worker == *worker && lost.ring > ring)
            }
            Proposal::Recovered { of } => {
                self.view.rank_of(of).is_some_and(|rank| self.view.members[rank].slow)
            }
            Proposal::WriteOff { of } => {
                self.view.absent.iter().any(|a| a.worker.incarnation == of)
            }
            Proposal::Closed { of } => {
                let is_missed = |reason| matches!(reason, Reason::Died | Reason::Silent);
                let mut absent = self.view.absent.iter().filter(|it| is_missed(it.reason));
                self.view.rank_of(of).is_some() || absent.any(|it| it.worker.incarnation == of)
            }
            Proposal::GaveUp { of } => {
                self.view.rank_of(of).is_some() || self.is_current(&Proposal::WriteOff { of })
            }
        }
    }

    /// Stops for good in this ring, and reports where we stand. `None` if we are outside it.
    pub(super) fn stop(&mut self, now: Duration) -> Option<&mut ViewChange> {
        if let Phase::Stepping(_) = self.phase {
            let mut change = ViewChange::new(self.rank, self.tree.clone(), now);
            let report = Report { position: self.position, progress: self.progress };
            change.reports.reports.entry(report).or_default().insert(self.rank);
            if !self.proposals.is_empty() {
                change.reports.proposers.insert(self.rank);
            }
            if let Some(epoch) = self.epoch.filter(|_| self.handed_in.is_some()) {
                let round = self.position.round;
                change.reports.epochs.entry((round, epoch)).or_default().insert(self.rank);
            }
            if self.handed_in.is_none() || self.role() == Role::Abstains {
                change.reports.without_gradient.insert(self.rank);
            }
            self.kept_waiting = self.waited_for_us(now);
            if self.is_leaving() {
                change.reports.leaving.insert(self.rank);
            }
            if self.position.round > 0 && !self.skipping.pace.has_committed() {
                change.reports.newborn.insert(self.rank);
            }
            self.phase = Phase::Stopped(Box::new(change));
            self.lateness = None;
            self.detector.note_stop();
            self.report_lapse(now);
        }
        match &mut self.phase {
            Phase::Stopped(change) => Some(change),
            _ => None,
        }
    }

    pub(super) fn hear_reports(&mut self, sender: usize, reports: &Reports, now: Duration) {
        if !reports.fits(self.view.members.len()) {
            return;
        }
        // We have kept the round waiting just as long, and must not cost it a second
        // `step_timeout`.
        if reports.excused.values().any(|&reason| reason == Reason::Idle) && self.is_idle_too(now) {
            self.excuse(Reason::Idle, now);
        }
        let round = self.position.round;
        let ours = match self.progress {
            Progress::Ready(ours) => Some(ours.epoch),
            _ => self.epoch.filter(|_| self.handed_in.is_some()),
        };
        if ours.is_some() && reports.latest_epoch(round) > ours {
            if round == 0 {
                return self.outputs.push_back(Output::MissedCheckpoint);
            }
            // A restarted worker is new too, though its earlier life was in the last sum.
            self.has_stale_copy =
                self.view.is_new(self.rank, self.position) || !self.skipping.pace.has_committed();
        }
        if reports.has_closed(self.rank) {
            self.lockstep.informed.insert(sender);
        }
        let stranger = !self.neighbours.contains(&sender);
        let theirs = Suspicion { suspect: self.rank, observer: sender };
        let Some(change) = self.stop(now) else { return };
        change.gossip.has_news |= change.reports.merge(reports);
        change.gossip.has_news |= change.reports.deny_being_gone(theirs.suspect);
        let is_suspected = change.reports.suspicions.stands(theirs);

        // A probe may be the only way across a gap, so its sender becomes a neighbour.
        if stranger {
            change.gossip.has_news = true;
            self.neighbours.insert(sender);
        }
        if is_suspected {
            self.send(sender, Body::Refute);
        }
        if let Some(latest) = reports.latest() {
            self.commit_if_passed(latest, now);
        }
        if self.successor().is_none() && reports.acknowledged_a_successor(sender) {
            self.ask_for_view(self.view.members[sender].worker.incarnation, now);
        }
        self.enter_if_acknowledged(now);
    }

    pub(super) fn hear_refutation(&mut self, suspect: usize) {
        if let Phase::Stopped(change) = &mut self.phase
            && !change.accused.contains(suspect)
        {
            let ours = Suspicion { suspect, observer: self.rank };
            change.gossip.has_news |= change.reports.suspicions.withdraw(ours);
        }
    }

    /// For the run's note, when we close.
    pub fn last_commit(&self) -> LastCommit {
        LastCommit { ring: self.view.ring, position: self.position }
    }

    /// Whether we are ready with an attempt whose fate no view is about to tell. All who know it may
    /// have closed, so the driver should [`read_note`](Self::read_note) after each read of the store.
    pub fn may_have_missed_a_commit(&self) -> bool {
        self.blocked().is_some() && matches!(self.progress, Progress::Ready(_))
    }

    /// A member's note is as good as its report.
    pub fn read_note(&mut self, note: &RunNote, now: Duration) {
        if let Some(LastCommit { ring, position }) = note.last_commit
            && (note.run, ring) == (self.view.run, self.view.ring)
            && self.is_stopped()
        {
            self.commit_if_passed(position, now);
        }
    }

    /// If someone is one round past the attempt that we are ready with, that attempt has committed.
    fn commit_if_passed(&mut self, position: Position, now: Duration) {
        if let Progress::Ready(result) = self.progress
            && position == self.position.after(self.view.ring, result)
        {
            self.commit(result, None, now);
        }
    }

    /// Adds what we know of these members' residuals to the reports, in case they are evicted.
    pub(super) fn report_norms(&mut self, ranks: impl IntoIterator<Item = usize>) {
        let Phase::Stopped(change) = &mut self.phase else { return };
        for rank in ranks {
            for norm in self.norms.known(self.view.members[rank].worker.incarnation) {
                let known = change.reports.norms.insert((rank, norm.round), norm.value);
                change.gossip.has_news |= known.is_none();
            }
        }
    }

    pub(super) fn tick_stopped(&mut self, now: Duration) {
        if !self.stop(now).is_some_and(|change| change.is_due(now)) {
            return;
        }
        self.report_lapse(now);
        self.report_deaths();
        let Phase::Stopped(change) = &self.phase else { return };
        // Either end of a partition may be the one to go.
        let is_observer = change.reports.suspicions.standing().any(|s| s.observer == self.rank);
        let mut suspects = change.reports.suspects();
        suspects.merge(&change.reports.overdue);
        self.report_norms(suspects.iter().chain(is_observer.then_some(self.rank)));

        let (stretch, heartbeat_timeout) = (self.stretch(), self.heartbeat_timeout());
        let Phase::Stopped(change) = &mut self.phase else { return };
        (change.stretch, change.gossip.stretch) = (stretch, stretch.isqrt());
        if !self.proposals.is_empty() {
            change.note_proposal(now);
        }
        let reports = &mut change.reports;
        let round = self.handed_in.map(|_| self.position.max(self.view.start).round);
        let wanted = if self.proposals.is_empty() { round } else { Some(u64::MAX) };
        change.gossip.has_news |= reports.want(wanted);
        // A suspicion can be withdrawn only if we try its suspect again.
        let reporters = reports.reporters();
        let ours = reports.suspicions.standing().filter(|s| s.observer == self.rank);
        self.neighbours.extend(ours.map(|s| s.suspect).filter(|&rank| reporters.contains(rank)));
        if reports.partitions(|rank| reporters.contains(rank)).flatten().any(|r| r == self.rank) {
            change.gossip.has_news |= reports.hearing.insert(self.rank);
        }
        let linked = self.detector.linked().filter_map(|peer| self.view.rank_of(peer));
        change.vouch_for(linked.filter(|it| self.neighbours.contains(it)), now, heartbeat_timeout);
        change.observe(&self.view, now, heartbeat_timeout);

        let active = !change.is_winding_down() && !change.is_spreading(now);
        let mut told = change.gossip.recipients(&self.neighbours, &change.reports, now);
        // Only its neighbours are sure to know that a member has closed. Others would find it dead.
        let searches = active && change.reports.answered.is_none();
        told.extend(change.probe(now).filter(|_| searches));
        if searches {
            told.extend(change.call_the_missing());
        }
        let try_store = active && self.store_call.is_none() && change.try_store(now);
        if !told.is_empty() {
            let reports = Arc::new(change.reports.clone());
            let news = told.into_iter().map(|rank| (rank, change.gossip.tell(rank, &reports, now)));
            for (rank, news) in Vec::from_iter(news) {
                self.send(rank, Body::Stopped(news));
            }
        }
        if try_store {
            self.read_store(now);
        }
        if active {
            self.judge_by_hearsay(now);
        }
        self.enter_if_acknowledged(now);
    }

    pub(super) fn ask_for_view(&mut self, holder: Incarnation, now: Duration) {
        if self.asked_for_view.is_none_or(|at| now >= at + ASK_AGAIN) {
            self.asked_for_view = Some(now);
            self.reply(holder, Body::WantView);
        }
    }

    /// The view that we acknowledge.
    pub fn successor(&self) -> Option<&Arc<View>> {
        let Phase::Stopped(change) = &self.phase else { return None };
        change.successor.as_ref().map(|successor| &successor.view)
    }

    pub(super) fn delta(&self, from: RingId, to: RingId) -> Option<Arc<ViewDelta>> {
        self.deltas.iter().find(|delta| (delta.from, delta.to()) == (from, to)).cloned()
    }

    pub(super) fn hear_successor(
        &mut self,
        delta: Arc<ViewDelta>,
        standing: Standing,
        now: Duration,
    ) {
        if let Some(view) = delta.apply(&self.view).map(Arc::new) {
            self.deltas.extend(self.successor().is_none().then_some(delta));
            self.acknowledge(Successor { view, standing }, now);
        }
    }

    /// Acknowledges a successor, unless we acknowledge another.
    pub(super) fn acknowledge(&mut self, Successor { view, standing }: Successor, now: Duration) {
        let (me, ring) = (self.rank, view.ring);
        let follows = ring.number.checked_sub(1) == Some(self.view.ring.number);
        if view.run != self.view.run || !follows {
            return;
        }
        if self.successor().is_none() && self.delta(self.view.ring, ring).is_none() {
            self.deltas.push(Arc::new(ViewDelta::between(&self.view, &view)));
        }
        // Others count a member that has closed among the dead.
        let Some(change) = self.stop(now).filter(|change| !change.reports.has_closed(me)) else {
            return;
        };
        let successor = Successor { view, standing: Standing::MaybeRolledBack };
        let ours = change.successor.get_or_insert(successor);
        if ours.view.ring == ring {
            ours.standing.merge(standing);
            change.gossip.has_news |= change.reports.acks.entry(ring).or_default().insert(me);
            self.asked_for_view = None;
            self.enter_if_acknowledged(now);
        }
    }

    fn enter_if_acknowledged(&mut self, now: Duration) {
        let Phase::Stopped(change) = &mut self.phase else { return };
        let Some(Successor { view, standing }) = &change.successor else { return };
        let (view, acks) = (view.clone(), &change.reports.acks[&view.ring]);
        match check_acks(&self.view, standing, acks) {
            Ok(()) if matches!(standing, Standing::MaybeRolledBack) => {
                self.enter(view, now);
                self.begin_farewell(now);
            }
            Ok(()) => self.enter(view, now),
            // A busy machine can make it late, which is no cause for alarm.
            Err(_)
                if change.is_spreading(now.saturating_sub(self.timing.heartbeat_timeout / 2)) => {}
            Err(why) if view.rank_of(self.me.incarnation).is_some() => self.block(why),
            Err(_) => self.block(Blocked::Evicted),
        }
    }

    /// These reports are of our last ring. Our view may have been written just before a member
    /// closed, which would then pass for dead, and have its residual awaited.
    pub(super) fn give_up_on_the_closed(&mut self, reports: &Reports) {
        let last = self.last_view.clone();
        for member in reports.closed().filter_map(|rank| last.members.get(rank)) {
            let of = member.worker.incarnation;
            if !last.is_lockstep && self.view.rank_of(of).is_some() {
                self.propose(Proposal::Closed { of });
            }
        }
    }

    /// Another worker has shown us the view of its ring.
    pub fn offer(&mut self, view: Arc<View>, now: Duration) {
        if view.run == self.view.run && view.ring.number > self.view.ring.number {
            self.enter(view, now);
        }
    }

    pub(super) fn enter(&mut self, view: Arc<View>, now: Duration) {
        // However many rings have passed, none committed a round with us in it, so our entry still
        // says where our last one ended.
        let rank = view.rank_of(self.me.incarnation);
        let absentee = view.absentee(&self.me.name).filter(|a| a.worker == self.me);
        let ended = rank.map(|_| view.start).or(absentee.map(|a| a.ended));
        // Our last result may be the wrong one, and the caller must not have it.
        if let Some(ended) = ended.filter(|_| view.split != Split::Deadlocked) {
            self.commit_if_passed(ended, now);
        }

        self.learn_fate(&view);
        // A view that keeps us was written after we had reported.
        if let Phase::Stopped(change) = &self.phase {
            self.lease.renew(change.stopped_at);
            self.alibi.note_view_in_store(change.stopped_at);
        }
        self.unsettled = self.in_doubt() && self.position.round < view.start.round;
        let told = Vec::from_iter(self.neighbours().map(|peer| peer.incarnation));
        self.neighbours.clear();
        let last = std::mem::replace(&mut self.view, view.clone());
        (self.tree, self.last_view) = (CommitTree::of(&view), last.clone());
        (self.progress, self.ended) = (Progress::Partial, MemberSet::default());
        self.recount_leavers(&last);
        self.inherited = Default::default();
        self.follow_hand_over(&last);
        self.deltas.retain(|delta| delta.to() == view.ring);
        self.backoff.enter_ring(rank.is_some(), now);
        (self.lateness, self.store_forgot, self.asked_for_view) = (None, None, None);
        // Some may be waiting for our acknowledgement, and we may be about to leave.
        for peer in told {
            self.reply(peer, Body::Announce);
        }
        let me = self.me.incarnation;
        self.norms.enter_view(|worker| worker == me || view.rank_of(worker).is_some());
        self.drop_lagging_links(self.rank().map(|_| &*last));
        self.outputs.push_back(Output::Ring(view.clone()));
        if std::mem::take(&mut self.has_stale_copy) {
            self.outputs.push_back(Output::StaleCopy);
        }

        let closures = self.closures();
        if let Phase::Stopped(change) = &self.phase {
            let excused = change.reports.excused.clone();
            self.give_up_on_the_closed(&Reports { excused, ..Reports::default() });
        }
        if view.is_lockstep {
            self.enter_in_lockstep();
        }
        let proposals = std::mem::take(&mut self.proposals);
        let Some(rank) = rank else {
            (self.phase, self.kept_waiting) = (Phase::Outside, Duration::ZERO);
            self.detector.enter_view(None, now);
            proposals.into_iter().for_each(|proposal| self.propose(proposal));
            // We may be the only one to know, if we wrote this view ourselves.
            // A worker that has left will not be there to be asked for it.
            let news =
                if self.has_stepped_out() { Body::View(view.clone()) } else { Body::Announce };
            for rank in 0..view.members.len().min(2) {
                self.send(rank, news.clone());
            }
            return;
        };
        let was_outside = self.rank().is_none();
        if was_outside {
            self.detector.overload.expect_from(view.members.len());
        }
        (self.rank, self.phase) = (rank, Phase::Stepping(Votes::default()));
        self.begin_attendance(was_outside, now);
        self.meet(self.tree.neighbours(rank));
        self.join_watch_group(now);
        if self.residual_norm() != 0.0 {
            self.tell_norm();
        }
        for proposal in proposals {
            self.propose(proposal);
        }
        self.recall_closures(closures, now);
        // A short ring waits for more workers.
        if view.is_short() {
            self.stop(now);
        }
    }
}

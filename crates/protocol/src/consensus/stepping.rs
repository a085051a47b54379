//! A member of a healthy ring: handing in, voting, committing, and waiting for the late.

use std::time::Duration;

use super::{Commit, Consensus, Output, Phase};
use crate::commit_tree::{Count, Summary, Vote, Votes};
use crate::decide::Proposal;
use crate::lateness::{Lateness, Notice};
use crate::message::Body;
use crate::norms::Norm;
use crate::reports::Progress;
use crate::roll::Roll;
use crate::skipping::Role;
use crate::view::{Absentee, Reason, ResultDigest};

/// How many members look at the store while all is well, and how often, in case it has forgotten.
const STORE_WATCHERS: usize = 2;
const WATCH_STORE_EVERY: Duration = Duration::from_secs(2);
/// How often a member that wants a view change checks that the store is there for it.
const TRY_STORE_EVERY: Duration = Duration::from_millis(100);

impl Consensus {
    /// Our caller has handed in its whole gradient, and waits.
    pub fn hand_in(&mut self, now: Duration) {
        self.skipping.participation.note_gradient(self.position.round);
        self.hand_in_nothing(now);
        self.caller_abstains = false;
    }

    /// Our caller has no gradient for this round, and waits.
    pub fn hand_in_nothing(&mut self, now: Duration) {
        self.caller_abstains = true;
        self.handed_in.get_or_insert(now);
        self.kept_waiting = Duration::ZERO;
        self.skipping.participation.hand_in(now);
    }

    /// An attempt has begun to read our caller's gradient, which is of this epoch.
    pub fn note_epoch(&mut self, epoch: u64) {
        self.epoch = Some(epoch);
    }

    /// Our caller has taken its gradient back. If part of it was `sent`, the attempt starts over.
    ///
    /// If all of it was, others may be ready, so it stands in this attempt, and in no later one. The
    /// driver then goes on to decode and vote, for which it needs nothing of the caller.
    pub fn withdraw(&mut self, sent: bool, now: Duration) {
        let handed_in = self.handed_in.take();
        self.epoch = None;
        self.skipping.participation.withdraw();
        if !sent || self.role() != Role::Contributes {
            return;
        }
        match (self.progress, self.generation().after_withdrawal()) {
            (Progress::Partial, Some(next)) => self.restart(next),
            (Progress::Partial, None) => _ = self.stop(now),
            _ => self.left_standing = self.left_standing.or(handed_in),
        }
    }

    /// Since when the round has had all that it needs from our caller.
    fn waiting_since(&self) -> Option<Duration> {
        self.left_standing.filter(|_| self.progress != Progress::Partial).or(self.handed_in)
    }

    /// Our whole residual is staged, and the last piece of our contribution is about to leave.
    pub fn contributed(&mut self) {
        assert!(self.attempt().is_some() && self.progress == Progress::Partial);
        (self.progress, self.left_standing) = (Progress::Sent, None);
        if self.role() == Role::Contributes {
            self.sent = Some((self.current_attempt(), None));
            self.sent_nothing = self.caller_abstains;
        }
    }

    /// Our entry in the attempt's roll. Take it once our caller has finished, or we abstain.
    pub fn roll(&self, has_gradient: bool) -> Roll {
        let us_if = |is_so: bool| is_so.then_some(self.rank).into_iter().collect();
        let is_late = self.role() == Role::Abstains;
        Roll {
            late: us_if(is_late),
            abstained: us_if(is_late || !has_gradient),
            wishes: self.wishes.for_roll(self.position),
            lacks_heirs: self.needs_flush_to_leave(),
            feeds_optimizer: self.feeds_optimizer,
            has_stayer: !self.is_leaving(),
            ..Roll::default()
        }
    }

    /// We hold all the result's bytes, and `roll` is among them. The summary is of this member alone.
    pub fn ready(&mut self, vote: Vote, roll: &Roll, now: Duration) {
        assert!(self.attempt().is_some() && self.progress == Progress::Sent);
        if self.withhold_for_heirs(vote, roll) {
            return;
        }
        self.vote_to_inherit(&roll.inherited);
        self.wishes.adopt(&roll.wishes);
        self.stay.is_counted = self.is_leaving();
        self.skipping.attendance.close(roll.late.clone());
        let gradients = self.view.members.len().saturating_sub(roll.abstained.len());
        self.skipping.voted = (vote.summary.shortest_wait_s, gradients);
        self.progress = Progress::Ready(vote.result);
        self.non_finite.is_ours = vote.summary.non_finite > 0;
        if !vote.result.refused {
            let norm = Norm::after(self.position.round, vote.summary.residual_energy.sqrt());
            self.norms.stage(self.me.incarnation, norm);
        }
        let mut summary = Summary { last_in: self.rank, ..vote.summary };
        summary.gradients.rank = self.rank;
        summary.leavers = self.is_leaving().into();
        self.count(self.rank, Vote { summary, ..vote }, now);
    }

    pub(super) fn count(&mut self, voter: usize, vote: Vote, now: Duration) {
        let Phase::Stepping(votes) = &mut self.phase else { return };
        let expected = 1 + self.tree.children(self.rank).len();
        match (votes.cast(voter, vote, expected), self.tree.parent(self.rank)) {
            (Count::Waiting, _) => {}
            (Count::Split, _) => {
                self.stop(now);
                // Some of us are about to be evicted, although nobody suspects them.
                let children = self.tree.children(self.rank).to_vec().into_iter();
                self.report_norms(children.chain([self.rank]));
            }
            (Count::Unanimous(vote), None) => self.announce(vote, now),
            (Count::Unanimous(vote), Some(parent)) => {
                let (round, norm) = (self.position.round, self.norms.latest(self.me.incarnation));
                self.send(parent, Body::Vote { round, vote, norm });
            }
        }
    }

    /// All members are ready with this vote's result digest. That stays true even if we have
    /// stopped.
    pub(super) fn announce(&mut self, vote: Vote, now: Duration) {
        if self.progress != Progress::Ready(vote.result) {
            return;
        }
        let (round, norm) = (self.position.round, self.norms.latest(self.me.incarnation));
        for child in self.tree.children(self.rank).to_vec() {
            self.send(child, Body::Commit { round, vote, norm });
        }
        self.commit(vote.result, Some(vote.summary), now);
        self.alibi.note_unanimous();

        // Every member voted after we saw the store empty, so none had stopped before: there is no
        // later view that it could have lost, and ours can simply be put back.
        if let Some((version, seen_at)) = self.store_forgot
            && round > seen_at
            && self.store_call.is_none()
        {
            self.put_view_back(version);
        }
        self.stop_for_proposals(now);
    }

    /// Between two rounds, a view change wastes no work.
    fn stop_for_proposals(&mut self, now: Duration) {
        // A leaver's slow round may be held by a later leaver, which waits for this very admission.
        let admits = || self.proposals.iter().any(|it| matches!(it, Proposal::Admit { .. }));
        let is_held = self.is_leaving() && self.lateness.is_some() && admits();
        let is_between = self.handed_in.is_none() || self.awaits_heirs() || is_held;
        if !self.proposals.is_empty() && is_between && self.store_is_up {
            self.stop(now);
        }
    }

    pub(super) fn commit(&mut self, result: ResultDigest, summary: Option<Summary>, now: Duration) {
        // One that seems dead may be behind a firewall that refuses.
        let may_replay = |it: &Absentee| it.reason.may_return() || it.reason == Reason::Died;
        let keep_history = summary.is_none_or(|summary| summary.keep_history)
            || self.view.absent.iter().any(may_replay);
        let members = self.view.members.len();
        let can_be_spared = members > self.view.quorum.min_workers;
        let non_finite = summary.map_or(members, |summary| summary.non_finite);
        self.non_finite.commit(result.refused && can_be_spared, non_finite, members);
        let uncounted = usize::from(self.is_leaving() && !self.stay.is_counted);
        let leavers = summary.map(|it| it.leavers.saturating_add(uncounted).min(members));
        self.stay.leavers = leavers.or(self.stay.leavers);
        self.choose_way_out();
        let attempt = self.current_attempt();
        if let Some((sent, fate @ None)) = &mut self.sent {
            *fate = Some(*sent == attempt && !result.refused);
        }
        let skipped = self.close_attendance(summary.as_ref(), now).iter().collect();
        let commit = Commit { attempt, is_refusal: result.refused, skipped, summary, keep_history };
        self.outputs.push_back(Output::Commit(commit));

        if !self.is_stopped() {
            self.detector.note_commit();
        }
        self.position = self.position.after(self.view.ring, result);
        self.wishes.forget_answered(self.position);
        self.commit_inherited(result);
        self.norms.commit();
        self.progress = Progress::Partial;
        (self.handed_in, self.epoch, self.kept_waiting) = (None, None, Duration::ZERO);
        self.lockstep.spoilt_since = None;
        self.lockstep.slept = Default::default();
        self.breaks.note_commit();
        self.lateness.take_if(|lateness| lateness.round < self.position.round);
        if let Phase::Stepping(votes) = &mut self.phase {
            *votes = Votes::default();
        }
    }

    pub fn residual_norm(&self) -> f64 {
        self.norms.counting(self.me.incarnation).value
    }

    /// Our residual has been read from its file.
    pub fn set_residual_norm(&mut self, value: f64) {
        let known = self.norms.counting(self.me.incarnation);
        if value != known.value {
            let round = self.position.max(self.view.start).round.max(known.round);
            self.norms.set(self.me.incarnation, Norm { round, value });
            self.tell_norm();
        }
    }

    /// To those that would hear it with our next vote.
    pub(super) fn tell_norm(&mut self) {
        let Some(rank) = self.rank() else { return };
        let norm = self.norms.counting(self.me.incarnation);
        for neighbour in self.tree.neighbours(rank) {
            self.send(neighbour, Body::Norm(norm));
        }
    }

    pub(super) fn hear_notice(&mut self, sender: usize, notice: Notice, now: Duration) {
        let current = self.lateness.as_ref().map_or(self.position.round, |late| late.round);
        if notice.round >= current && notice.fits(self.view.members.len()) {
            self.lateness.take_if(|lateness| lateness.round < notice.round);
            self.lateness_of(notice.round, now).hear(sender, notice, now);
        }
    }

    fn lateness_of(&mut self, round: u64, now: Duration) -> &mut Lateness {
        let neighbours = || self.tree.neighbours(self.rank);
        self.lateness.get_or_insert_with(|| Lateness::new(round, neighbours(), now))
    }

    /// Whether our caller has stayed away for most of a `step_timeout` that the round has waited.
    /// That we abstain is no excuse, since the next view may be unable to skip us.
    pub(super) fn is_idle_too(&self, now: Duration) -> bool {
        let is_long =
            |late: &Lateness| now + self.kept_waiting >= late.since + self.timing.step_timeout / 2;
        let is_away = self.is_awaited() || self.waiting_since().is_none();
        is_away && self.lateness.as_ref().is_some_and(is_long)
    }

    /// Our caller was still making progress with loading the model `at` this time, and so not idle.
    pub fn note_loading(&mut self, at: Duration) {
        if at > std::mem::replace(&mut self.loading_moved, at) {
            self.kept_waiting = Duration::ZERO;
        }
    }

    /// For how long this round has been slow for want of our caller. A view change only pauses that.
    pub(super) fn waited_for_us(&self, now: Duration) -> Duration {
        let since = |late: &Lateness| late.since.max(self.loading_moved + self.slow_after());
        let since = self.lateness.as_ref().filter(|_| self.is_awaited()).map(since);
        self.kept_waiting + since.map_or(Duration::ZERO, |since| now.saturating_sub(since))
    }

    fn slow_after(&self) -> Duration {
        (self.timing.step_timeout / 4).min(Duration::from_secs(2))
    }

    /// Whether a slow round is waiting for our caller.
    pub(super) fn is_awaited(&self) -> bool {
        let is_in = self.waiting_since().is_some() || self.role() == Role::Abstains;
        let lacks_ours = |round| !is_in || round != self.position.round;
        !self.is_stopped() && self.lateness.as_ref().is_some_and(|late| lacks_ours(late.round))
    }

    /// Whether our gradients have been non-finite for so long that we must refuse the next round
    /// and say so. We then ask to be evicted.
    pub fn is_faulty(&self) -> bool {
        self.non_finite.has_reached_limit()
    }

    /// Whether we are one of the few members that keep reading the store while all is well.
    fn watches_store(&self) -> bool {
        self.rank().is_some_and(|rank| rank < STORE_WATCHERS || self.lease.is_needed)
    }

    pub(crate) fn check_store_is_up(&mut self, now: Duration) {
        if now >= self.store_watched + TRY_STORE_EVERY {
            self.call_store(true, now);
        }
    }

    pub(super) fn tick_stepping(&mut self, now: Duration) {
        if self.non_finite.take_eviction() && !self.view.is_lockstep {
            return self.excuse(Reason::NonFinite, now);
        }
        if self.progress == Progress::Partial {
            self.alibi.note_incomplete(now);
        }
        self.tick_skipping(now);
        let every = WATCH_STORE_EVERY.min(self.lease.term() / 4);
        if self.watches_store() && now >= self.store_watched + every {
            self.read_store(now);
        } else if !(self.proposals.is_empty() && self.store_askers.is_empty()) {
            self.check_store_is_up(now);
        }
        self.stop_for_proposals(now);
        self.watch_lateness(now);
    }

    fn watch_lateness(&mut self, now: Duration) {
        let slow_after = self.slow_after();
        // A caller that first waited in vain for the round to go on without it has waited that too.
        let sat_out = self.skipping.participation.sat_out();
        let waited = self.waiting_since().map(|at| now - at + sat_out);
        if self.attempt().is_some()
            && let Some(age) = waited.and_then(|waited| waited.checked_sub(slow_after))
        {
            self.lateness_of(self.position.round, now).backdate(age.min(sat_out), now);
        }
        let (is_awaited, waited_for_us) = (self.is_awaited(), self.waited_for_us(now));
        let Some(lateness) = &mut self.lateness else { return };
        lateness.own.late = is_awaited.then_some(self.rank).into_iter().collect();
        if is_awaited && slow_after + waited_for_us >= self.timing.step_timeout {
            return self.excuse(Reason::Idle, now);
        }
        for (neighbour, notice) in lateness.notices(now, slow_after) {
            self.send(neighbour, Body::Waiting(notice));
        }
    }
}

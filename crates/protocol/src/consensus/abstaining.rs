//! A member's part in skipping: it joins the ring's attendance to its own participation.

use std::time::Duration;

use super::{Consensus, Phase};
use crate::commit_tree::Summary;
use crate::message::Body;
use crate::reports::Progress;
use crate::roll::Roll;
use crate::set::MemberSet;
use crate::skipping::{
    Attendance, Count, Cutoff, Generation, LAST_STALL, Pace, Participation, Role, StragglerWait,
    Waiting,
};
use crate::view::Reason;
use crate::worth::Stakes;

/// A caller waits for a round that has yet to start for two usual rounds, and this much more.
const SLACK: Duration = Duration::from_secs(1);
/// Release 0.1.0 promised that a smaller ring waits by default, so its scripts may be unable to
/// catch up. They still get that.
const FEWEST_THAT_NEED_NO_CONSENT: usize = 34;
/// A newcomer must fetch the last round before it can compute, and so is late by about a sixth of
/// a round. The others gain by that wait only if newcomers are over one in this many.
const MEMBERS_A_NEWCOMER: usize = 7;

/// How a large ring treats those that its view has admitted, in its first round.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Welcome {
    /// They relay, and so begin the next round together with everyone.
    SitOut,
    Await,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Skipping {
    pub participation: Participation,
    pub attendance: Attendance,
    pub pace: Pace,
    /// The next round's cutoff, if it has overtaken this round's commit.
    early: Option<(Generation, Cutoff)>,
    /// The last round skipped some members, so they may be abstaining from this one already.
    some_may_rest: bool,
    welcome: Option<Welcome>,
    /// A gradient has waited in this round for longer than our caller's loader takes to start.
    is_long_awaited: bool,
    /// Our caller has asked for the rounds that it missed, and so can get back in step.
    catches_up: bool,
    /// And it can load a model, so that no absence is too long for it.
    can_always_return: bool,
    /// Of the attempt that we are ready with: how long our gradient has waited, and how many it has.
    pub voted: (f32, usize),
}

impl Consensus {
    /// Whether this view's rounds may close without some of its members.
    pub fn may_skip(&self) -> bool {
        self.most_skipped() > 0
    }

    fn most_skipped(&self) -> usize {
        let spare = self.view.members.len().saturating_sub(self.view.quorum.min_workers);
        if self.timing.straggler_wait == StragglerWait::Forever { 0 } else { spare }
    }

    /// Whether a frozen member may be evicted before `heartbeat_timeout`.
    pub(super) fn may_bypass(&self) -> bool {
        self.may_skip() && (self.skipping.can_always_return || !self.needs_consent())
    }

    pub(crate) fn needs_consent(&self) -> bool {
        self.timing.straggler_wait == StragglerWait::Auto
            && self.view.members.len() < FEWEST_THAT_NEED_NO_CONSENT
    }

    /// Our caller has asked for the rounds that it missed, if any.
    pub fn note_catching_up(&mut self, shares_model: bool, now: Duration) {
        let could_bypass = self.may_bypass();
        (self.skipping.catches_up, self.skipping.can_always_return) = (true, shares_model);
        if self.may_bypass() && !could_bypass && self.rank().is_some() {
            self.join_watch_group(now);
        }
    }

    pub(crate) fn stakes(&self) -> Stakes {
        Stakes { members: self.view.members.len(), period: self.skipping.pace.period() }
    }

    /// Our caller computes a batch again if it is skipped.
    pub fn set_repeats_work(&mut self) {
        self.skipping.participation.slowness.repeats_work = true;
    }

    /// Our caller's rounds must go on without the late even if nobody has a gradient.
    pub fn set_needs_empty_rounds(&mut self) {
        self.skipping.participation.needs_empty_rounds = true;
    }

    /// Our caller has finished a gradient for `round`, which may be over.
    pub fn note_gradient(&mut self, round: u64, now: Duration) {
        let stakes = self.stakes();
        self.skipping.participation.slowness.note_gradient(round, stakes, now);
    }

    /// If our trainer is slow: how late it is, and in how many rounds the ring will wait for it.
    pub fn slowness(&self) -> Option<(Duration, u64)> {
        let slowness = &self.skipping.participation.slowness;
        slowness.delay().zip(slowness.turn().map(|it| it.saturating_sub(self.position.round)))
    }

    /// The driver starts an attempt only once this is decided: with the caller's gradient, or with
    /// none.
    pub fn role(&self) -> Role {
        self.attempt().map_or(Role::Undecided, |_| self.skipping.participation.role)
    }

    pub(super) fn generation(&self) -> Generation {
        self.skipping.attendance.generation
    }

    /// Says whether the driver could run an attempt without the caller, and keep its result.
    pub fn set_can_abstain(&mut self, can_abstain: bool) {
        // A small ring skips only in a run of steps, and not while its loaders start.
        let participation = &self.skipping.participation;
        let consents = participation.is_weighed
            || participation.is_resting()
            || self.skipping.is_long_awaited
            || !self.needs_consent();
        self.skipping.participation.can_abstain = can_abstain && consents;
    }

    /// The driver can keep no more skipped rounds, and could be sent a copy of the model instead. If
    /// our caller shows no sign of coming for them, we ask to be evicted rather than waited for.
    pub fn run_out_of_room(&mut self, now: Duration) {
        let is_undecided = self.attempt().is_some() && self.role() == Role::Undecided;
        if is_undecided && self.may_skip() && self.skipping.participation.step_aside() {
            self.excuse(Reason::Idle, now);
        }
    }

    /// Our caller has handed in `done` of its `total` tensors for `round`, which may be over.
    pub fn supply(&mut self, round: u64, done: usize, total: usize, now: Duration) {
        self.skipping.participation.supply(round, self.position.round, done, total, now);
    }

    /// Our caller has been given the oldest of the rounds that we abstained from.
    pub fn take_skipped(&mut self, now: Duration) {
        self.skipping.participation.take_skipped(self.position.round, now);
    }

    /// Whether a round is going on without our caller, which should wait for it and not compute.
    pub fn is_sitting_out(&self, now: Duration) -> bool {
        let Skipping { participation, attendance, pace, .. } = &self.skipping;
        let has_started = attendance.cutoff.skipped.is_some();
        let limit = 2 * pace.period() + SLACK;
        self.role() == Role::Abstains && (has_started || now < participation.began_at() + limit)
    }

    /// Our caller has taken every earlier round, and waits for the one that we are sitting out.
    /// Call it again and again while it does.
    pub fn await_commit(&mut self, now: Duration) {
        self.skipping.participation.await_commit(self.handed_in.unwrap_or(now));
        // Nobody else may be waiting, if all the contributors hang part way.
        if self.skipping.attendance.cutoff.skipped.is_some() {
            self.handed_in.get_or_insert(now);
        }
    }

    /// Makes this round wait for every member's caller, as it must if they are all to change the
    /// state that decoding depends on. An attempt that someone may have abstained from starts over.
    ///
    /// One that has all our part may yet commit, so only another member can restart it. If we abstain
    /// the others are about to, and we wait a while `since` the call began. Otherwise we stop.
    pub fn forbid_skipping(&mut self, since: Duration, now: Duration) {
        self.skipping.participation.forbid_skipping();
        let (abstains, has_sent) =
            (self.role() == Role::Abstains, self.progress != Progress::Partial);
        let may_restart = self.attempt().is_some() && self.generation().stalls() < LAST_STALL;
        let awaits_restart = may_restart && abstains && now < since + self.timing.heartbeat_timeout;
        if may_restart && !has_sent && (abstains || self.skipping.some_may_rest) {
            self.restart(self.generation().after_stalls(LAST_STALL));
        } else if (abstains || has_sent) && !awaits_restart {
            self.stop(now);
        }
    }

    /// Whether the ring has to wait for our caller, because it has been skipped too often.
    pub fn insists(&self) -> bool {
        self.skipping.participation.insists()
    }

    /// When to [`tick`](Self::tick) next, if that is to be more exact than the usual interval.
    pub fn deadline(&self) -> Option<Duration> {
        match &self.phase {
            Phase::Stepping(_) => {}
            Phase::Stopped(change) => return change.deadline(),
            Phase::Outside => return None,
        }
        let Skipping { participation, attendance, .. } = &self.skipping;
        let deadlines =
            [attendance.deadline(self.waiting()), participation.abstain_at(), self.give_up_at()];
        deadlines.into_iter().flatten().min()
    }

    fn waiting(&self) -> Waiting {
        Waiting {
            setting: self.timing.straggler_wait,
            stakes: self.stakes(),
            step_timeout: self.timing.step_timeout,
        }
    }

    pub(super) fn tick_skipping(&mut self, now: Duration) {
        let round = self.skipping.attendance.generation.round;
        if let Some((generation, cutoff)) = self.skipping.early.take_if(|(at, _)| at.round <= round)
        {
            self.hear_cutoff(generation, cutoff);
        }
        self.skipping.is_long_awaited |= self.skipping.catches_up
            && self.skipping.attendance.cutoff.has_gradient
            && self.waited_for_us(now) >= self.timing.step_timeout / 10;
        let idle_for = self.skipping.participation.idle_for();
        if self.role() == Role::Abstains && idle_for >= self.timing.step_timeout {
            return self.excuse(Reason::Idle, now);
        }
        // Until nothing follows, since the root may be late itself, and must hear its own cutoff.
        loop {
            if self.give_up_at().is_some_and(|at| at <= now) {
                self.skipping.participation.give_up();
                self.restart(self.generation().after_stalls(self.generation().stalls() + 1));
            } else if self.is_in_the_way(now) {
                self.restart(self.generation().after_stalls(LAST_STALL));
            }
            let (rank, waiting, attempt) = (self.rank, self.waiting(), self.attempt());
            let may_be_empty = self.may_be_empty();
            let welcome = self.skipping.welcome;
            let is_cheap = || {
                waiting.setting != StragglerWait::Auto
                    || (waiting.stakes.patience(1) <= waiting.stakes.noise()
                        && welcome != Some(Welcome::Await))
            };
            let Skipping { participation, attendance, .. } = &mut self.skipping;
            if attempt.is_some() {
                participation.decide(&attendance.cutoff, now);
            }
            attendance.hear_own(&participation.count(rank, round, may_be_empty, is_cheap), now);
            if !attendance.announce(waiting, now) {
                break;
            }
            self.send_cutoff(self.tree.children(rank).to_vec());
        }
        if self.skipping.attendance.report(now) {
            self.send_count();
        }
    }

    fn give_up_at(&self) -> Option<Duration> {
        let Skipping { participation, attendance, .. } = &self.skipping;
        let may_restart =
            self.progress == Progress::Partial && self.generation().stalls() + 1 < LAST_STALL;
        participation.give_up_at(&attendance.cutoff).filter(|_| may_restart)
    }

    /// Whether our caller has stalled and long holds the round up, though the round might skip us
    /// if those that abstain were to take part after all.
    fn is_in_the_way(&self, now: Duration) -> bool {
        let Skipping { participation, attendance, some_may_rest, .. } = &self.skipping;
        let some_abstain = attendance.cutoff.skipped.as_ref().map(|set| set.len() > 0);
        (some_abstain.unwrap_or(*some_may_rest) || self.generation().stalls() > 0)
            && self.generation().stalls() < LAST_STALL
            && self.progress == Progress::Partial
            && self.attempt().is_some()
            && self.is_awaited()
            && participation.stalled_at(self.waiting().duration(1, 0)).is_some_and(|at| at <= now)
    }

    /// Whether this round has a use even if no member has a gradient. All members say the same.
    fn may_be_empty(&self) -> bool {
        self.skipping.participation.needs_empty_rounds || self.position.is_owed_round()
    }

    /// Starts the attempt over if its result is a step with no gradient that some member was late
    /// for, and returns whether it did. All that get this result do so, in place of becoming ready.
    pub fn restart_if_empty(&mut self, roll: &Roll) -> bool {
        let is_empty = roll.abstained.len() == self.view.members.len() && !self.may_be_empty();
        let restarts = is_empty && roll.late.len() > 0 && self.generation().stalls() < LAST_STALL;
        if restarts {
            self.restart(self.generation().after_stalls(LAST_STALL));
        }
        restarts
    }

    /// Starts the attempt over. Unless it is empty, only a member that has yet to send all its part
    /// sets this off. So nobody can have been ready, and there is nothing for a view change or the store to settle.
    pub(super) fn restart(&mut self, generation: Generation) {
        self.progress = Progress::Partial;
        self.skipping.participation.restart();
        let is_last_stall =
            generation.stalls() == LAST_STALL && self.generation().stalls() < LAST_STALL;
        if is_last_stall && !self.skipping.participation.decide_afresh() {
            self.handed_in = None;
        }
        self.open_attendance(generation);
        self.send_count();
        self.send_cutoff(self.tree.children(self.rank).to_vec());
    }

    fn send_count(&mut self) {
        let attendance = &self.skipping.attendance;
        let (generation, count) = (attendance.generation, attendance.reported.clone());
        if let Some(parent) = self.tree.parent(self.rank) {
            self.send(parent, Body::Count { generation, count });
        }
    }

    fn send_cutoff(&mut self, children: impl IntoIterator<Item = usize>) {
        for child in children {
            let Attendance { generation, cutoff, .. } = &self.skipping.attendance;
            self.send(child, Body::Cutoff { generation: *generation, cutoff: cutoff.clone() });
        }
    }

    /// `sender` has entered our view, and has dropped whatever we sent it before.
    pub(super) fn repeat_attendance(&mut self, sender: usize) {
        if !(self.may_skip() || self.generation().restarts > 0) || self.is_stopped() {
            return;
        }
        if self.tree.parent(self.rank) == Some(sender) {
            self.send_count();
        } else if self.tree.parent(sender) == Some(self.rank) {
            self.send_cutoff(sender..sender + 1);
        }
    }

    /// Follows any restart that `generation` shows, and returns whether it is now ours.
    fn join_generation(&mut self, generation: Generation) -> bool {
        let (ours, is_open) = (self.generation(), !self.is_stopped());
        let is_ready = matches!(self.progress, Progress::Ready(_));
        if is_open
            && !is_ready
            && generation.round == ours.round
            && generation.restarts > ours.restarts
        {
            self.restart(generation);
        }
        is_open && generation == self.skipping.attendance.generation
    }

    pub(super) fn hear_count(
        &mut self,
        sender: usize,
        generation: Generation,
        count: &Count,
        now: Duration,
    ) {
        let is_child = self.tree.parent(sender) == Some(self.rank);
        if is_child
            && count.abstained.fits(self.view.members.len())
            && self.join_generation(generation)
        {
            self.skipping.attendance.hear(sender, count, now);
        }
    }

    pub(super) fn hear_cutoff(&mut self, generation: Generation, cutoff: Cutoff) {
        if !cutoff.fits(self.view.members.len()) {
            return;
        }
        if self.join_generation(generation) {
            self.skipping.attendance.cutoff.merge(cutoff);
        } else if generation.round > self.skipping.attendance.generation.round {
            match &mut self.skipping.early {
                Some((known, _)) if *known > generation => {}
                Some((known, early)) if *known == generation => early.merge(cutoff),
                early => *early = Some((generation, cutoff)),
            }
        }
    }

    /// Ends the count of the round that has committed, and returns who abstained from it.
    pub(super) fn close_attendance(
        &mut self,
        summary: Option<&Summary>,
        now: Duration,
    ) -> MemberSet {
        self.skipping.is_long_awaited = false;
        summary.inspect(|summary| self.weigh_our_trainer(summary, now));
        let Skipping { participation, attendance, pace, some_may_rest, voted, .. } =
            &mut self.skipping;
        let skipped = attendance.cutoff.skipped.take().expect("we were ready");
        let round = attendance.generation.round;
        participation.commit(round, voted.1, now);
        pace.note_commit(now);
        *some_may_rest = skipped.len() > 0;
        self.open_attendance(Generation { round: round + 1, restarts: 0 });
        let spread_s = summary.map_or(0.0, |it| it.longest_wait_s - it.shortest_wait_s);
        if !self.skipping.some_may_rest && spread_s < self.stakes().noise().as_secs_f32() {
            self.skipping.attendance.hold_off = self.waiting().hold_off();
        }
        skipped
    }

    fn weigh_our_trainer(&mut self, summary: &Summary, now: Duration) {
        let (stakes, round) = (self.stakes(), self.generation().round);
        let Skipping { participation, catches_up, voted, .. } = &mut self.skipping;
        let (wait_s, gradients) = *voted;
        participation.is_weighed = self.timing.straggler_wait == StragglerWait::Auto
            && *catches_up
            && self.view.members.len() > self.view.quorum.min_workers
            && 2 * gradients >= stakes.members;
        match participation.role {
            _ if !participation.is_weighed => {}
            Role::Abstains if !participation.is_resting() => {
                participation.slowness.note_skipped(round, summary, stakes, now);
            }
            Role::Contributes if wait_s.is_finite() => {
                participation.slowness.note_counted(round, summary, *voted, stakes);
            }
            _ => {}
        }
    }

    pub(super) fn begin_attendance(&mut self, was_outside: bool, now: Duration) {
        self.open_attendance(Generation { round: self.view.start.round, restarts: 0 });
        let (welcome, is_new) = (self.welcome(), self.view.is_new(self.rank, self.view.start));
        let (skipping, sits_out) = (&mut self.skipping, welcome == Some(Welcome::SitOut));
        skipping.participation.enter_view(was_outside, now);
        if sits_out && was_outside && is_new && skipping.catches_up {
            skipping.participation.rest_from(self.view.start.round);
        }
        (skipping.early, skipping.some_may_rest, skipping.welcome) = (None, sits_out, welcome);
    }

    /// The same on every member, since it follows from the view.
    fn welcome(&self) -> Option<Welcome> {
        let (view, members) = (&self.view, self.view.members.len());
        if self.timing.straggler_wait != StragglerWait::Auto || self.needs_consent() {
            return None;
        }
        match (0..members).filter(|&rank| view.is_new(rank, view.start)).count() {
            0 => None,
            few if few <= self.most_skipped().min(members / MEMBERS_A_NEWCOMER) => {
                Some(Welcome::SitOut)
            }
            _ => Some(Welcome::Await),
        }
    }

    pub(crate) fn hear_period(&mut self, period: Duration) {
        self.skipping.pace.hear(period);
    }

    fn open_attendance(&mut self, generation: Generation) {
        self.skipping.attendance =
            Attendance::new(generation, self.rank, &self.tree, self.most_skipped());
    }
}

//! Whether this member contributes to a round or abstains, and how it gets back in step.
//!
//! A trainer that is still busy when the round that skipped it commits would start its next gradient
//! late, and so be skipped for ever. So the member *rests*: it abstains from the next round unasked,
//! which keeps nobody waiting, until its caller has taken all the skipped rounds and is waiting for a
//! commit. Only members that the last round skipped may rest, or a view's few newcomers in its first
//! round, so they are never too many.
//!
//! A member that keeps being skipped *insists*: it ignores the cutoff, and the ring waits for it.
//! One whose `slowness` has been weighed does so only at its turns.
//! That lasts while its caller is about as slow as it has been, so that a hang still costs little.
//! A ring's first round does not wait for a caller that is rounds behind, which would slow recovery.
//!
//! Callers with no gradient hand in at once, and could make step after step while the only gradient
//! is computed. So nobody rests after an empty round, and a caller with none has nobody skipped.

use std::time::Duration;

use super::attendance::{Count, Cutoff, STAGES};
use super::slowness::Slowness;

/// After this many of its gradients in a row have been skipped, a member insists.
const MOST_SKIPPED_IN_A_ROW: u32 = 2;
/// A member insists until its caller has been away for twice its longest absence, and this much more.
const INSIST_SLACK: Duration = Duration::from_secs(1);
/// A caller that has begun to take its skipped rounds gets twice their number of rounds to catch
/// up in, and this many more.
const SPARE_ROUNDS: u64 = 4;

/// What a member does in one attempt. Only a restart can change it, once it is decided.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Role {
    #[default]
    Undecided,
    Contributes,
    Abstains,
}

#[derive(Clone, Debug, Default)]
pub struct Participation {
    pub role: Role,
    /// The driver could run an attempt without the caller, and keep its result.
    pub can_abstain: bool,
    pub slowness: Slowness,
    /// Most members had gradients in the last round, and the wait is `auto`. Other work has no known
    /// worth, so the ring may be getting nowhere without us.
    pub is_weighed: bool,
    /// Our caller is given no more steps.
    pub is_leaving: bool,
    /// Our caller's rounds have work besides their sums, and are no steps if they have no gradient.
    pub needs_empty_rounds: bool,
    /// The round of our caller's latest gradient.
    last_gradient: Option<u64>,
    round: ThisRound,
    /// We may abstain from this attempt without a cutoff.
    rests: bool,
    /// When we heard of this attempt's cutoff.
    cut_off_at: Option<Duration>,
    /// Skipped rounds that the caller has yet to take.
    backlog: u64,
    rest: Option<Rest>,
    skipped_in_a_row: u32,
    next_round: u64,
    /// The caller is not getting back in step by itself.
    is_overdue: bool,
    /// When the caller last handed in or took anything, or was given a round that it waited for.
    active_at: Duration,
    /// The longest time between two such moments, since its gradient last counted.
    longest_absence: Duration,
}

/// What outlives a view change, but not a commit.
#[derive(Clone, Debug, Default)]
struct ThisRound {
    began_at: Duration,
    /// How many stages the caller's gradient has reached.
    stages: usize,
    caller_waits: bool,
    /// From when to when it has waited with no gradient.
    sat_out: Option<(Duration, Duration)>,
    /// The caller stopped part way, and we gave the attempt up. That happens once a round at most.
    gave_up: bool,
    is_stalled: bool,
    /// We were admitted just now, so our caller has had no time to compute.
    is_first: bool,
    /// A view has begun in it.
    opens_view: bool,
    needs_all: bool,
    /// How long after the others our caller was given the last round, since it had to be decoded.
    grace: Duration,
}

#[derive(Clone, Copy, Debug)]
struct Rest {
    first_round: u64,
    /// Set once the caller has begun to take its skipped rounds.
    last_round: Option<u64>,
    stepped_aside: bool,
}

impl Participation {
    pub fn enter_view(&mut self, was_outside: bool, now: Duration) {
        (self.role, self.rests, self.cut_off_at) = (Role::Undecided, false, None);
        self.round.opens_view = true;
        if was_outside {
            (self.round.is_first, self.round.began_at, self.active_at) = (true, now, now);
            (self.rest, self.is_overdue) = (None, false);
        }
    }

    /// We have just been admitted, and leave `round` to the others.
    pub fn rest_from(&mut self, round: u64) {
        self.rest = Some(Rest { first_round: round, last_round: None, stepped_aside: false });
        self.rests = true;
    }

    /// The round that we were in has ended without us.
    pub fn catch_up(&mut self) {
        let ThisRound { began_at, is_first, opens_view, needs_all, .. } = self.round;
        self.round =
            ThisRound { began_at, is_first, opens_view, needs_all, ..ThisRound::default() };
        self.backlog = 0;
    }

    /// An abstainer stays one, so that the attempt never has more than the last cutoff allowed.
    pub fn restart(&mut self) {
        self.cut_off_at = None;
        if self.role == Role::Contributes {
            self.role = Role::Undecided;
        }
    }

    /// After the last restart, nobody abstains without a new cutoff, and an unfinished gradient
    /// begins again only with its next tensor. Returns whether our caller's is whole.
    pub fn decide_afresh(&mut self) -> bool {
        (self.role, self.rests) = (Role::Undecided, false);
        self.round.is_stalled = (1..STAGES).contains(&self.round.stages);
        self.round.stages == STAGES
    }

    pub fn forbid_skipping(&mut self) {
        self.round.needs_all = true;
    }

    /// The caller has handed in `done` of its `total` tensors for `round`, while we are at `current`.
    pub fn supply(&mut self, round: u64, current: u64, done: usize, total: usize, now: Duration) {
        self.note_activity(now);
        self.note_gradient(round);
        // It computed a gradient for a round that it could have known we would sit out. A slow
        // one is known to catch up, and does that only if a view change has ended its wait.
        let is_slow = self.is_weighed && self.slowness.delay().is_some();
        self.is_overdue |= !is_slow && self.rest.is_some_and(|rest| round >= rest.first_round);
        if round == current {
            let stages = (1 + (STAGES - 1) * done / total.max(1)).min(STAGES - 1);
            (self.round.stages, self.round.is_stalled) = (self.round.stages.max(stages), false);
        }
    }

    pub fn note_gradient(&mut self, round: u64) {
        self.last_gradient = Some(round);
    }

    pub fn hand_in(&mut self, now: Duration) {
        (self.round.stages, self.round.is_stalled) = (STAGES, false);
        self.round.caller_waits = true;
        self.note_activity(now);
    }

    fn note_activity(&mut self, now: Duration) {
        self.longest_absence = self.longest_absence.max(now - self.active_at);
        self.active_at = now;
    }

    pub fn withdraw(&mut self) {
        (self.round.stages, self.round.caller_waits) = (0, false);
    }

    /// When the last round committed.
    pub fn began_at(&self) -> Duration {
        self.round.began_at
    }

    pub fn sat_out(&self) -> Duration {
        self.round.sat_out.map_or(Duration::ZERO, |(from, to)| to - from)
    }

    pub fn await_commit(&mut self, now: Duration) {
        self.round.caller_waits = true;
        self.round.sat_out.get_or_insert((now, now)).1 = now;
    }

    /// The caller has been given the oldest skipped round, while we are at `current`.
    pub fn take_skipped(&mut self, current: u64, now: Duration) {
        match &mut self.rest {
            Some(rest) => {
                rest.last_round.get_or_insert(current + 2 * self.backlog + SPARE_ROUNDS);
            }
            None => self.round.grace = now - self.round.began_at,
        }
        self.backlog = self.backlog.saturating_sub(1);
        self.note_activity(now);
    }

    pub fn commit(&mut self, round: u64, gradients: usize, now: Duration) {
        if self.role == Role::Abstains {
            self.skipped_in_a_row += u32::from(self.rest.is_none());
            self.backlog += 1;
            let fresh = Rest { first_round: round + 1, last_round: None, stepped_aside: false };
            let rest = self.rest.unwrap_or(fresh);
            self.rest = (!self.round.caller_waits).then_some(rest);
            self.is_overdue |= self.rest.is_some() && rest.last_round.is_some_and(|at| round >= at);
            if self.rest.is_none() && self.is_weighed && self.slowness.would_miss_turn(round + 1) {
                self.rest = Some(fresh);
            }
        } else {
            (self.rest, self.skipped_in_a_row, self.is_overdue) = (None, 0, false);
            if self.slowness.delay().is_none() {
                self.longest_absence = Duration::ZERO;
            }
        }
        if self.round.caller_waits {
            self.active_at = now;
        }
        let rests = self.rest.is_some() && (gradients > 0 || self.needs_empty_rounds);
        (self.role, self.rests, self.cut_off_at) = (Role::Undecided, rests, None);
        self.round = ThisRound { began_at: now, ..ThisRound::default() };
        self.next_round = round + 1;
    }

    /// Whether we sit this round out since our caller was late for an earlier one.
    pub fn is_resting(&self) -> bool {
        self.rest.is_some()
    }

    /// Whether the ring must wait for us in this round, since we have been skipped too often.
    pub fn insists(&self) -> bool {
        let is_due = match self.slowness.turn().filter(|_| self.is_weighed) {
            Some(turn) => self.next_round >= turn,
            None => self.skipped_in_a_row >= MOST_SKIPPED_IN_A_ROW,
        };
        let is_starved = self.rest.is_none() && is_due;
        let would_delay_recovery = self.round.opens_view && self.backlog > 0;
        is_starved || (self.is_overdue && !would_delay_recovery)
    }

    /// When we may abstain, if all else says that we should `at` this time.
    fn allowed(&self, at: Duration) -> Option<Duration> {
        let insist_until = self.active_at + 2 * self.longest_absence + INSIST_SLACK;
        let at = if self.insists() { at.max(insist_until) } else { at };
        (self.can_abstain && !self.round.needs_all).then_some(at)
    }

    /// Settles our role in the attempt, if it is time.
    pub fn decide(&mut self, cutoff: &Cutoff, now: Duration) {
        if self.role != Role::Undecided {
            return;
        }
        if cutoff.stages > 0 {
            self.cut_off_at.get_or_insert(now);
        }
        if self.round.stages > 0 && !self.round.is_stalled {
            self.role = Role::Contributes;
        } else if self.abstain_at().is_some_and(|at| at <= now) {
            (self.role, self.is_overdue) = (Role::Abstains, false);
        }
    }

    pub fn abstain_at(&self) -> Option<Duration> {
        let cut_off_at = self.cut_off_at.map(|at| at + self.round.grace);
        let at = if self.rests { Some(Duration::ZERO) } else { cut_off_at };
        self.allowed(at.filter(|_| self.role == Role::Undecided)?)
    }

    /// When to give up an attempt that has part of our gradient. A caller that is slow but moving
    /// is waited for, since all that has been sent would have to be sent again.
    pub fn give_up_at(&self, cutoff: &Cutoff) -> Option<Duration> {
        let is_behind = self.role == Role::Contributes && self.round.stages < cutoff.stages;
        self.stalled_at(cutoff.wait).filter(|_| is_behind && !self.round.gave_up)
    }

    /// When our unfinished gradient will have stood still for long enough to be given up.
    pub fn stalled_at(&self, wait: Duration) -> Option<Duration> {
        let is_unfinished = self.role != Role::Abstains && self.round.stages < STAGES;
        self.allowed(self.active_at.saturating_add(wait)).filter(|_| is_unfinished)
    }

    pub fn give_up(&mut self) {
        (self.round.gave_up, self.round.is_stalled) = (true, true);
    }

    /// Whether our caller is still away. It says so once, since the next view may have to keep us.
    pub fn step_aside(&mut self) -> bool {
        let away = self.rest.as_mut().filter(|rest| rest.last_round.is_none());
        away.is_some_and(|rest| !std::mem::replace(&mut rest.stepped_aside, true))
    }

    /// For how long the ring has gone on without a sign from our caller.
    pub fn idle_for(&self) -> Duration {
        self.rest.map_or(Duration::ZERO, |_| self.round.began_at.saturating_sub(self.active_at))
    }

    /// Our own part of the attendance. `is_cheap`: one gradient is worth no noticeable wait.
    pub fn count(
        &self,
        rank: usize,
        round: u64,
        may_be_empty: bool,
        is_cheap: impl FnOnce() -> bool,
    ) -> Count {
        let reached = match self.role {
            Role::Undecided => 0,
            Role::Contributes => self.round.stages.max(1),
            Role::Abstains => STAGES,
        };
        let is_away =
            self.rest.is_some() || self.round.is_stalled || (self.round.is_first && is_cheap());
        let delay = self.slowness.delay().filter(|_| self.is_weighed && reached == 0 && !is_away);
        let has_begun = self.role == Role::Contributes && !self.is_leaving;
        let has_work = may_be_empty || self.last_gradient == Some(round);
        Count {
            pending: std::array::from_fn(|stage| u32::from(stage >= reached)),
            awaited: u32::from(reached == 0 && !is_away && delay.is_none()),
            least_delay_ms: delay.map(|it| it.as_millis().try_into().unwrap_or(u32::MAX)),
            abstained: (self.role == Role::Abstains).then_some(rank).into_iter().collect(),
            needs_all: self.round.needs_all,
            is_judged: has_begun && has_work && !self.round.is_first,
            has_gradient: has_begun && self.last_gradient == Some(round),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::commit_tree::Summary;
    use crate::worth::Stakes;

    #[test]
    fn a_view_change_does_not_make_the_ring_wait_for_a_trainer_that_is_known_to_be_slow() {
        let (second, mut ours) = (Duration::from_secs(1), Participation::default());
        let stakes = Stakes { members: 48, period: 2 * second };
        for round in 0..2 {
            ours.slowness.note_skipped(round, &Summary::default(), stakes, second);
            ours.slowness.note_gradient(round, stakes, 7 * second);
        }
        (ours.is_weighed, ours.role) = (true, Role::Abstains);
        ours.commit(2, 47, 8 * second);
        ours.take_skipped(3, 8 * second);
        ours.enter_view(false, 9 * second);
        ours.supply(3, 3, 1, 1, 16 * second);
        assert!(!ours.insists());
    }
}

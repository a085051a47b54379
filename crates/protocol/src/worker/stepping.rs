//! A member of a healthy ring: handing in, voting, committing, and waiting for the late.

use std::time::Duration;

use super::{Commit, Output, Phase, Worker};
use crate::commit_tree::{self, Count, Summary, Vote, Votes};
use crate::lateness::{Lateness, Roll};
use crate::message::Body;
use crate::reports::Progress;
use crate::view::{Reason, ResultDigest};

/// How many members look at the store while all is well, and how often, in case it has forgotten.
const STORE_WATCHERS: usize = 2;
const WATCH_STORE_EVERY: Duration = Duration::from_secs(2);
/// How often a member that holds proposals checks that the store is there to take them.
const TRY_STORE_EVERY: Duration = Duration::from_millis(100);

impl Worker {
    /// Our caller has handed in its whole gradient, and waits.
    pub fn hand_in(&mut self, now: Duration) {
        self.handed_in.get_or_insert(now);
    }

    /// Our caller has taken its gradient back. What was `sent` of it cannot be, so the ring stops.
    pub fn withdraw(&mut self, sent: bool, now: Duration) {
        self.handed_in = None;
        if sent {
            self.stop(now);
        }
    }

    /// Our whole residual is staged, and the last piece of our contribution is about to leave.
    pub fn contributed(&mut self) {
        assert!(self.attempt().is_some() && self.progress == Progress::Partial);
        self.progress = Progress::Sent;
    }

    /// We hold all the result's bytes. The summary is of this member alone.
    pub fn ready(&mut self, vote: Vote, now: Duration) {
        assert!(self.attempt().is_some() && self.progress == Progress::Sent);
        self.progress = Progress::Ready(vote.result);
        if !vote.result.refused {
            self.norms.insert(self.me.incarnation, vote.summary.residual_energy.sqrt());
        }
        let summary = Summary { last_in: self.rank, ..vote.summary };
        self.count(self.rank, Vote { summary, ..vote }, now);
    }

    pub(super) fn count(&mut self, voter: usize, vote: Vote, now: Duration) {
        let Phase::Stepping(votes) = &mut self.phase else { return };
        let expected = 1 + commit_tree::children(self.rank, self.view.members.len()).len();
        match (votes.cast(voter, vote, expected), commit_tree::parent(self.rank)) {
            (Count::Waiting, _) => {}
            (Count::Split, _) => _ = self.stop(now),
            (Count::Unanimous(vote), None) => self.announce(vote, now),
            (Count::Unanimous(vote), Some(parent)) => {
                let (round, norm) = (self.position.round, self.own_norm());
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
        let (round, norm) = (self.position.round, self.own_norm());
        for child in commit_tree::children(self.rank, self.view.members.len()) {
            self.send(child, Body::Commit { round, vote, norm });
        }
        self.commit(vote.result, Some(vote.summary));

        // Every member voted after we saw the store empty, so none had stopped before: there is no
        // later view that it could have lost, and ours can simply be put back.
        if let Some((version, seen_at)) = self.store_forgot
            && round > seen_at
            && self.store_call.is_none()
        {
            self.store_forgot = None;
            self.swap_store(version, self.view.clone());
        }
        self.stop_for_proposals(now);
    }

    /// Between two rounds, a view change wastes no work.
    fn stop_for_proposals(&mut self, now: Duration) {
        if !self.proposals.is_empty() && self.handed_in.is_none() && self.store_is_up {
            self.stop(now);
        }
    }

    pub(super) fn commit(&mut self, result: ResultDigest, summary: Option<Summary>) {
        let keep_history = summary.is_none_or(|summary| summary.keep_history)
            || self.view.absent.iter().any(|absentee| absentee.reason.may_return());
        let attempt = self.position.attempt(self.view.ring);
        self.outputs.push_back(Output::Commit(Commit { attempt, summary, keep_history }));

        self.position = self.position.after(self.view.ring, result);
        self.progress = Progress::Partial;
        self.handed_in = None;
        self.lateness.take_if(|lateness| lateness.roll.round < self.position.round);
        if let Phase::Stepping(votes) = &mut self.phase {
            *votes = Votes::default();
        }
    }

    pub(super) fn own_norm(&self) -> f64 {
        self.norms.get(&self.me.incarnation).copied().unwrap_or(0.0)
    }

    pub(super) fn hear_roll(&mut self, roll: &Roll, now: Duration) {
        let current = self.lateness.as_ref().map_or(self.position.round, |l| l.roll.round);
        if roll.round < current || !roll.fits(self.view.members.len()) {
            return;
        }
        self.lateness.take_if(|lateness| lateness.roll.round < roll.round);
        self.lateness.get_or_insert_with(|| Lateness::new(roll.round, now)).merge(roll);
    }

    pub(super) fn is_awaited(&self) -> bool {
        let mut awaited = self.lateness.iter().flat_map(Lateness::awaited);
        !self.is_stopped() && self.handed_in.is_none() && awaited.any(|rank| rank == self.rank)
    }

    pub(super) fn tick_stepping(&mut self, now: Duration) {
        let watches = self.rank < STORE_WATCHERS && now >= self.store_watched + WATCH_STORE_EVERY;
        if watches || (!self.proposals.is_empty() && now >= self.store_watched + TRY_STORE_EVERY) {
            self.read_store(now);
        }
        self.stop_for_proposals(now);

        let caught_up = self.attempt().is_some();
        let roll_after = (self.timing.step_timeout / 4).min(Duration::from_secs(2));
        if caught_up && self.handed_in.is_some_and(|since| now >= since + roll_after) {
            self.lateness.get_or_insert_with(|| Lateness::new(self.position.round, now));
        }
        let Some(lateness) = &mut self.lateness else { return };
        let handed_in = self.handed_in.is_some() && lateness.roll.round == self.position.round;
        lateness.answer(self.rank, handed_in);
        if !handed_in && now + roll_after >= lateness.since + self.timing.step_timeout {
            self.excuse(Reason::Idle, now);
        } else if lateness.gossip(now, roll_after) {
            let roll = Body::Waiting(lateness.roll.clone());
            self.gossip(&roll);
        }
    }
}

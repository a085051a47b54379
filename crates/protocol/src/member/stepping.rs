//! A member of a healthy ring: handing in, voting, committing, and waiting for the late.

use std::time::Duration;

use super::{Commit, Member, Output, Phase};
use crate::ballot::{self, Ballot, Count, Summary, Vote};
use crate::lateness::{Lateness, Roll};
use crate::message::Body;
use crate::record::{Reason, Verdict};
use crate::tally::Progress;

/// How many members look at the store while all is well, and how often, in case it has forgotten.
const STORE_WATCHERS: usize = 2;
const WATCH_STORE_EVERY: Duration = Duration::from_secs(2);
/// How often a member that holds requests checks that the store is there to take them.
const TRY_STORE_EVERY: Duration = Duration::from_millis(100);

impl Member {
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
        self.progress = Progress::Ready(vote.verdict);
        if !vote.verdict.refused {
            self.norms.insert(self.me.incarnation, vote.summary.residual_energy.sqrt());
        }
        let summary = Summary { last_in: self.place, ..vote.summary };
        self.count(self.place, Vote { summary, ..vote }, now);
    }

    pub(super) fn count(&mut self, voter: usize, vote: Vote, now: Duration) {
        let Phase::Stepping(ballot) = &mut self.phase else { return };
        let expected = 1 + ballot::children(self.place, self.record.members.len()).len();
        match (ballot.cast(voter, vote, expected), ballot::parent(self.place)) {
            (Count::Waiting, _) => {}
            (Count::Split, _) => _ = self.stop(now),
            (Count::Unanimous(vote), None) => self.announce(vote, now),
            (Count::Unanimous(vote), Some(parent)) => {
                let (turn, norm) = (self.position.turn, self.own_norm());
                self.send(parent, Body::Vote { turn, vote, norm });
            }
        }
    }

    /// All members are ready with this vote's verdict. That stays true even if we have stopped.
    pub(super) fn announce(&mut self, vote: Vote, now: Duration) {
        if self.progress != Progress::Ready(vote.verdict) {
            return;
        }
        let (turn, norm) = (self.position.turn, self.own_norm());
        for child in ballot::children(self.place, self.record.members.len()) {
            self.send(child, Body::Commit { turn, vote, norm });
        }
        self.commit(vote.verdict, Some(vote.summary));

        // Every member voted after we saw the store empty, so none had stopped before: there is no
        // later record that it could have lost, and ours can simply be put back.
        if let Some((version, seen_at)) = self.store_forgot
            && turn > seen_at
            && self.store_call.is_none()
        {
            self.store_forgot = None;
            self.swap_store(version, self.record.clone());
        }
        self.stop_for_requests(now);
    }

    /// Between two turns, a change of ring wastes no work.
    fn stop_for_requests(&mut self, now: Duration) {
        if !self.requests.is_empty() && self.handed_in.is_none() && self.store_is_up {
            self.stop(now);
        }
    }

    pub(super) fn commit(&mut self, verdict: Verdict, summary: Option<Summary>) {
        let keep_history = summary.is_none_or(|summary| summary.keep_history)
            || self.record.absent.iter().any(|absentee| absentee.reason.may_return());
        let attempt = self.position.attempt(self.record.ring);
        self.outputs.push_back(Output::Commit(Commit { attempt, summary, keep_history }));

        self.position = self.position.after(self.record.ring, verdict);
        self.progress = Progress::Partial;
        self.handed_in = None;
        self.lateness.take_if(|lateness| lateness.roll.turn < self.position.turn);
        if let Phase::Stepping(ballot) = &mut self.phase {
            *ballot = Ballot::default();
        }
    }

    pub(super) fn own_norm(&self) -> f64 {
        self.norms.get(&self.me.incarnation).copied().unwrap_or(0.0)
    }

    pub(super) fn hear_roll(&mut self, roll: &Roll, now: Duration) {
        let current = self.lateness.as_ref().map_or(self.position.turn, |l| l.roll.turn);
        if roll.turn < current || !roll.fits(self.record.members.len()) {
            return;
        }
        self.lateness.take_if(|lateness| lateness.roll.turn < roll.turn);
        self.lateness.get_or_insert_with(|| Lateness::new(roll.turn, now)).merge(roll);
    }

    pub(super) fn is_awaited(&self) -> bool {
        let mut awaited = self.lateness.iter().flat_map(Lateness::awaited);
        !self.is_stopped() && self.handed_in.is_none() && awaited.any(|place| place == self.place)
    }

    pub(super) fn tick_stepping(&mut self, now: Duration) {
        let watches = self.place < STORE_WATCHERS && now >= self.store_watched + WATCH_STORE_EVERY;
        if watches || (!self.requests.is_empty() && now >= self.store_watched + TRY_STORE_EVERY) {
            self.read_store(now);
        }
        self.stop_for_requests(now);

        let level = self.attempt().is_some();
        let roll_after = (self.timing.step_timeout / 4).min(Duration::from_secs(2));
        if level && self.handed_in.is_some_and(|since| now >= since + roll_after) {
            self.lateness.get_or_insert_with(|| Lateness::new(self.position.turn, now));
        }
        let Some(lateness) = &mut self.lateness else { return };
        let handed_in = self.handed_in.is_some() && lateness.roll.turn == self.position.turn;
        lateness.answer(self.place, handed_in);
        if !handed_in && now + roll_after >= lateness.since + self.timing.step_timeout {
            self.excuse(Reason::Idle, now);
        } else if lateness.gossip(now, roll_after) {
            let roll = Body::Waiting(lateness.roll.clone());
            self.gossip(&roll);
        }
    }
}

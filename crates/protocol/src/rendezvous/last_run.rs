//! Whether the run that the store holds has ended, so that a new one may take its place.
//!
//! Silence is not death, and a new process under an old name proves nothing about the old one.
//! Nor does a refusal, which a firewall gives too.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::lockstep::Loss;
use crate::names::some_of;
use crate::view::{Incarnation, Launch, Peer, Position, RingId, View, fingerprint};

/// Refusals that last this long come from no firewall that is being reloaded.
pub const REFUSED_FOR: Duration = Duration::from_secs(5);
/// By default, a run of which nobody has been heard for this long has ended.
pub const SILENT_FOR: Duration = Duration::from_secs(600);
/// A longer gap between two rounds of calls was our own pause, and says nothing of the members.
const LONGEST_ROUND: Duration = Duration::from_secs(30);
const LONGEST_ROUND_OF_REFUSALS: Duration = Duration::from_secs(2);
/// How many members a worker calls in one round, unless it is to find that all of them refuse.
const MEMBERS_TRIED: usize = 16;

/// What a run's members leave in the store beside its view. It is written as well as they can, so
/// it may say too little.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RunNote {
    pub run: u64,
    /// The run has come at least this far.
    pub round: u64,
    /// The members that closed at `round`.
    pub closed: Vec<Incarnation>,
    /// The members that closed at `round` on their way to an error.
    pub failed: Vec<Incarnation>,
    /// The furthest that a member had come when it closed. Others may have missed that commit.
    pub last_commit: Option<LastCommit>,
    /// What has ended it, if it was in lockstep.
    pub loss: Option<Loss>,
    /// The [`Orders::start`] of a member that finished at `round`, and was not just leaving.
    pub finished_by: Option<u64>,
}

/// Where a member of `ring` stood when it closed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LastCommit {
    pub ring: RingId,
    pub position: Position,
}

impl RunNote {
    /// Returns the loss that stands, which is the first.
    pub fn lose(&mut self, loss: &Loss) -> &Loss {
        self.loss.get_or_insert_with(|| loss.clone())
    }

    pub fn add_commit(&mut self, commit: LastCommit) {
        if self.last_commit.is_none_or(|last| last.position.round < commit.position.round) {
            self.last_commit = Some(commit);
        }
    }

    /// Whatever closed before this round, the run has gone on without it.
    pub fn reach(&mut self, round: u64) {
        if round > self.round {
            (self.round, self.closed, self.failed) = (round, Vec::new(), Vec::new());
            self.finished_by = None;
        }
    }

    pub fn close(&mut self, member: Incarnation, round: u64) {
        self.reach(round);
        if round == self.round && !self.closed.contains(&member) {
            self.closed.push(member);
        }
    }

    pub fn fail(&mut self, member: Incarnation, round: u64) {
        self.reach(round);
        if round == self.round && !self.failed.contains(&member) {
            self.failed.push(member);
        }
    }

    /// Call it after [`close`](Self::close).
    pub fn finish(&mut self, start: u64, round: u64) {
        if round == self.round {
            self.finished_by = Some(start);
        }
    }

    pub fn has_finished_without(&self, view: &View, name: &str) -> bool {
        let closer = view.find(name).filter(|(it, _)| self.closed.contains(&it.incarnation));
        self.is_closing(view) && closer.is_none()
    }

    /// Whether the last that is known of this run is that it was being closed.
    pub fn is_closing(&self, view: &View) -> bool {
        self.run == view.run && !self.closed.is_empty()
    }

    /// The members that are not known to have closed.
    pub fn open<'a>(&self, view: &'a View) -> impl Iterator<Item = &'a Peer> {
        let members = view.members.iter().map(|member| &member.worker);
        members.filter(|member| self.run != view.run || !self.closed.contains(&member.incarnation))
    }
}

/// What a newcomer knows, without the store, of a worker that was in its job before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Predecessor {
    #[default]
    Unknown,
    /// Its launcher saw it end. Its ring may live, but commits nothing more without the store.
    Ended,
    /// Its launcher could not reach it, or it still runs on the newcomer's machine.
    MayLive,
}

/// What the operator and the launcher have told a worker about earlier runs.
#[derive(Clone, Copy, Debug)]
pub struct Orders {
    pub launch: Launch,
    /// A run that this worker begins is in lockstep.
    pub is_lockstep: bool,
    /// Of silence, before a run is taken for ended.
    pub replace_after: Duration,
    pub predecessor: Predecessor,
    /// Names this start of the worker, which finishes a job only once. `None` if it may rejoin.
    pub start: Option<u64>,
    /// The [`Launch::id`] of another launch, which our launcher has seen end.
    pub follows: Option<u64>,
    /// Its launcher has started it to join a ring that was running.
    pub is_latecomer: bool,
    /// Once nobody has arrived for so long, a fixed `min_workers` lets most founders begin the job.
    pub starts_short_after: Duration,
}

impl Default for Orders {
    fn default() -> Self {
        Self {
            launch: Launch::default(),
            is_lockstep: false,
            replace_after: SILENT_FOR,
            predecessor: Predecessor::Unknown,
            start: None,
            follows: None,
            is_latecomer: false,
            starts_short_after: Duration::MAX,
        }
    }
}

/// What came of one round of calls to the members.
#[derive(Clone, Copy, PartialEq)]
pub enum Heard {
    /// From one that lives, in a run that we have closed, or that is in lockstep.
    Closing,
    Refusals,
    /// That they have ended for certain.
    Ended,
    Nothing,
}

pub struct LastRun {
    pub view: Arc<View>,
    pub note: RunNote,
    /// A newcomer on that member's machine has made sure.
    pub has_lost_a_member: bool,
    last_round: Option<(Duration, Heard)>,
    rounds: u64,
    asked_all: bool,
    silent_for: Duration,
    /// `None` unless all refused in the last round.
    refused_for: Option<Duration>,
    /// The one that stands in the store, when we first saw it, and when we last did.
    challenge: Option<(u64, Range<Duration>)>,
    /// An earlier one was taken away.
    has_answered: bool,
}

impl LastRun {
    pub fn new(view: Arc<View>) -> Self {
        let (note, last_round, rounds, asked_all, silent_for, refused_for) = Default::default();
        let (has_lost_a_member, challenge, has_answered) = Default::default();
        Self {
            view,
            note,
            has_lost_a_member,
            last_round,
            rounds,
            asked_all,
            silent_for,
            refused_for,
            challenge,
            has_answered,
        }
    }

    /// Whom to call in the next round. Each worker tries its own few, and the host then the rest.
    pub fn next_round(&mut self, me: Incarnation, is_hosting: bool) -> Vec<Peer> {
        let mut members = Vec::from_iter(self.note.open(&self.view).cloned());
        members.sort_by_cached_key(|member| fingerprint([me.0, member.incarnation.0, self.rounds]));
        let asks_all =
            is_hosting && matches!(self.last_round, Some((_, Heard::Refusals | Heard::Ended)));
        (self.asked_all, self.rounds) =
            (asks_all || members.len() <= MEMBERS_TRIED, self.rounds + 1);
        if !self.asked_all {
            members.truncate(MEMBERS_TRIED);
        }
        members
    }

    pub fn hear(&mut self, heard: Heard, now: Duration) {
        let last = self.last_round.replace((now, heard));
        let gap = last.map_or(Duration::ZERO, |(at, _)| now - at);
        self.silent_for = match heard {
            Heard::Closing => Duration::ZERO,
            _ => self.silent_for + gap.min(LONGEST_ROUND),
        };
        let longer = |so_far| so_far + gap.min(LONGEST_ROUND_OF_REFUSALS);
        self.refused_for = match heard {
            _ if !self.asked_all => None,
            Heard::Refusals => Some(self.refused_for.map_or(Duration::ZERO, longer)),
            Heard::Ended => Some(REFUSED_FOR),
            Heard::Closing | Heard::Nothing => None,
        };
    }

    /// This challenge stands in the store now.
    pub fn note_challenge(&mut self, challenge: u64, now: Duration) {
        match &mut self.challenge {
            Some((known, seen)) if *known == challenge => seen.end = now,
            other => self.has_answered = other.replace((challenge, now..now)).is_some(),
        }
    }

    /// Whether a member that we cannot reach has lately been to the store.
    pub fn reaches_the_store(&self) -> bool {
        self.has_answered && self.unanswered_for() < 2 * REFUSED_FOR
    }

    /// Whether this very process was in the run, and so will host no other rendezvous.
    pub fn lists(&self, peer: &Peer) -> bool {
        self.view.find(&peer.name).is_some_and(|(listed, _)| listed == peer)
    }

    pub fn was_silent_within(&self, time: Duration, now: Duration) -> bool {
        matches!(self.last_round, Some((at, Heard::Nothing)) if now < at + time)
    }

    pub fn is_heard(&self) -> bool {
        matches!(self.last_round, Some((_, Heard::Closing)))
    }

    /// Whether it has ended, whatever its members may say.
    pub fn is_over(&self, orders: &Orders) -> bool {
        orders.launch.follows(self.view.launch)
            || orders.follows == Some(self.view.launch.id)
            || self.note.loss.is_some()
    }

    /// Whether it has ended, with no need to wait.
    pub fn has_ended(&self, orders: &Orders) -> bool {
        let open = self.note.open(&self.view).count();
        let is_closed = open < self.view.members.len()
            || (self.view.is_lockstep && !self.note.failed.is_empty());
        self.is_over(orders)
            || open == 0
            || self.refused_for.is_some() && (is_closed || self.has_ended_here())
    }

    /// Whether it has ended, and it was our own start that finished it.
    pub fn has_spent_the_name(&self, orders: &Orders) -> bool {
        orders.start.is_some() && self.note.finished_by == orders.start && self.has_ended(orders)
    }

    /// Whether it has finished the job that we were started to join. Latecomers may be enough for a
    /// run of their own, which would train from the start.
    pub fn has_finished_before_us(&self, orders: &Orders) -> bool {
        let has_finished = self.was_closed_by(orders.launch) && self.note.finished_by.is_some();
        orders.is_latecomer && orders.start.is_some() && has_finished
    }

    /// Whether a member has ended for certain. Its ring can then commit nothing more without the
    /// store, whatever its lease.
    fn is_broken(&self) -> bool {
        self.has_lost_a_member || self.note.failed.iter().any(|&it| self.view.rank_of(it).is_some())
    }

    /// Whether it refuses connections, and yet must be waited out as if it were silent.
    pub fn may_be_walled(&self) -> bool {
        matches!(self.last_round, Some((_, Heard::Refusals))) && !self.is_broken()
    }

    fn has_ended_here(&self) -> bool {
        matches!(self.last_round, Some((_, Heard::Ended)))
    }

    /// Ask just after [`LastRun::note_challenge`].
    pub fn is_given_up(&self, orders: &Orders) -> bool {
        let is_silent = !self.is_heard() && self.silent_for >= orders.replace_after;
        let refuses = self.is_broken() && self.refused_for.is_some_and(|time| time >= REFUSED_FOR);
        (is_silent && self.challenge_lacks(orders.replace_after).is_zero())
            || (refuses && self.challenge_lacks(REFUSED_FOR).is_zero())
    }

    fn unanswered_for(&self) -> Duration {
        self.challenge.as_ref().map_or(Duration::ZERO, |(_, seen)| seen.end - seen.start)
    }

    /// It must stand for seven eighths of a wait, which is more than the ring's lease.
    fn challenge_lacks(&self, wait: Duration) -> Duration {
        (wait - wait / 8).saturating_sub(self.unanswered_for())
    }

    /// Whether workers of this launch have closed it. Others may then be restarts that come too late.
    pub fn was_closed_by(&self, launch: Launch) -> bool {
        let theirs = self.view.launch;
        self.note.is_closing(&self.view)
            && (theirs.id, theirs.generation) == (launch.id, launch.generation)
    }

    pub fn has_finished_without(&self, name: &str) -> bool {
        self.note.has_finished_without(&self.view, name)
    }

    /// Why it has not ended.
    pub fn doubt(&self, orders: &Orders) -> String {
        let names = Vec::from_iter(self.note.open(&self.view).map(|member| &member.name));
        let (names, left) = (some_of(&names), orders.replace_after.saturating_sub(self.silent_for));
        let left = left.max(self.challenge_lacks(orders.replace_after));
        match self.last_round {
            Some((_, Heard::Closing)) if self.view.is_lockstep => format!(
                "the job's last run ({names}) is alive and in lockstep, and so admits nobody; start \
                 all its workers again, or give a job that is to run beside it a name of its own"
            ),
            Some((_, Heard::Closing)) => format!(
                "this process has closed the job's last run, which some of {names} have yet to; \
                 give a job that is to run beside it a name of its own"
            ),
            _ if self.reaches_the_store() => format!(
                "the job's last run ({names}) reaches the store, but cannot be reached from here; \
                 mend the network, end that run, or give this job a name of its own"
            ),
            Some((_, Heard::Refusals)) if self.is_broken() => {
                "the job's last run refuses connections, and is replaced if that lasts".to_owned()
            }
            Some((_, Heard::Refusals)) => format!(
                "the job's last run ({names}) refuses connections, but so would a firewall, and no \
                 new worker is on one of its machines. A new run replaces it in {} s; if it is gone \
                 for good, RINGSUM_REPLACE_AFTER=0 says so",
                left.as_secs()
            ),
            _ => format!(
                "the job's last run ({names}) is silent, and may only be paused or cut off. A new \
                 run replaces it in {} s; if it is gone for good, RINGSUM_REPLACE_AFTER=0 says so",
                left.as_secs()
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::tests::ring;

    #[test]
    fn a_large_run_has_ended_only_once_all_its_members_have_been_tried() {
        let mut run = LastRun::new(Arc::new(ring(MEMBERS_TRIED + 1)));
        let rounds = [MEMBERS_TRIED, MEMBERS_TRIED + 1].map(|tried| {
            assert_eq!(run.next_round(Incarnation(99), true).len(), tried);
            run.hear(Heard::Ended, Duration::ZERO);
            run.has_ended(&Orders::default())
        });
        assert_eq!(rounds, [false, true]);
    }
}

//! Catch-up: how a worker that is new, or was evicted, reaches the ring's position and is admitted.
//!
//! - `tracker` polls a member for the view and the position, and counts their `refusals`.
//! - `replay` fetches the missed rounds from the members' [`History`].
//! - `gap` decides when we are close enough, and `admission` then asks to be admitted.
//! - `followers` is the members' side.
//!
//! Rounds are only fetched here. The driver applies them on the caller's thread, one to a call,
//! since the caller must see every round. So a worker is admitted only once its caller has caught
//! up too. If rounds cannot be replayed, [`CatchUp::snapshot_wanted`] says so.
//!
//! The driver calls [`CatchUp::tick`] after each event and at [`CatchUp::deadline`], and carries
//! out the [`Action`]s.

mod admission;
mod calls;
mod followers;
mod gap;
mod messages;
mod refusals;
mod replay;
mod tracker;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use self::admission::Admission;
use self::calls::Outbox;
use self::followers::{Followers, siblings_of};
use self::gap::Gap;
pub use self::messages::{
    Action, CallError, CallId, Failure, Offer, Query, Reply, RingState, Unreplayable,
};
use self::replay::{Obstacle, Replay, Sources, turn};
use self::tracker::Tracker;
use crate::blocked::Blocked;
use crate::consensus::Consensus;
use crate::decide::Candidate;
use crate::history::{History, Kept, Part, fill_reply};
use crate::rendezvous::REFUSED_FOR;
use crate::reports::Fault;
use crate::view::{Incarnation, Peer, Position, ResidualVersion, View};

/// A caller that waits in a call shows itself ten times as often.
const CALLER_PRESENT_FOR: Duration = Duration::from_secs(1);
/// After this many, the ring waits for the next one.
const MOST_OUTRUN_SNAPSHOTS: u32 = 2;
/// A member is alive if its ring has moved on with it this often. Less may have been under way.
const SIGNS_OF_LIFE: usize = 5;

/// What only the driver knows of this worker.
pub trait Local {
    /// Whether its link has been found slow.
    fn is_slow(&self) -> bool;
    /// The versions of its residual in `run`, or `None` while they cannot be looked at.
    fn holds(&self, run: u64) -> Option<Vec<ResidualVersion>>;
}

/// Whether we can go on from our position by replay.
#[derive(Clone, Copy, PartialEq)]
enum Base {
    /// We were a member at it.
    Own,
    Snapshot,
    /// No, so we need a snapshot.
    Lacking,
}

/// Another worker that the view lists under our name.
enum Namesake {
    Unchecked,
    Pinged(CallId, Peer),
    /// It is dead or silent, and so an earlier life of ours, unless the ring goes on with it.
    Cleared {
        of: Incarnation,
        /// The views and rounds at which it has since been a member.
        seen_at: BTreeSet<(u32, u64)>,
    },
}

pub struct CatchUp<S> {
    pub history: History<S>,
    me: Peer,
    /// The caller can load a model, and so can use a snapshot from any round.
    shares_model: bool,
    /// The caller has neither that nor a way to do without, and we have yet to enter the job.
    pub(crate) needs_step_zero: bool,
    /// Snapshots in a row whose following steps were gone by the time that they had been loaded.
    outrun_snapshots: u32,
    base: Base,
    /// A snapshot from before this round would only lead us to one that we cannot replay.
    useless_before: u64,
    /// The furthest that we know the ring to have come.
    target: Position,
    /// The last answer to a poll in this view.
    ring: Option<RingState>,
    /// How many have been answered since we were last caught up.
    polls: u32,
    /// No member has answered since we last asked all that we know of.
    is_alone: bool,
    caller_seen: Option<Duration>,
    /// When we last sent [`Query::Returning`].
    announced: Option<Duration>,
    was_ever_member: bool,
    /// The last view that we entered listed us, as a member or as absent.
    is_listed: bool,
    /// In that view, an earlier life of ours was a member.
    follows_member: bool,
    namesake: Namesake,
    tracker: Tracker,
    replay: Replay<S>,
    gap: Gap,
    admission: Admission,
    followers: Followers,
    outbox: Outbox,
}

impl<S: Kept> CatchUp<S> {
    /// For a worker that has just started. If it is not a member, it needs a snapshot.
    pub fn new(worker: &Consensus, shares_model: bool, history: History<S>) -> Self {
        // A view forgets an earlier life that it has written off, which ended before it began.
        let is_unlisted = worker.view().find(&worker.me().name).is_none();
        Self {
            me: worker.me().clone(),
            shares_model,
            needs_step_zero: false,
            outrun_snapshots: 0,
            base: if worker.rank().is_some() { Base::Own } else { Base::Lacking },
            useless_before: if is_unlisted && shares_model { worker.view().start.round } else { 0 },
            target: Position::default(),
            ring: None,
            polls: 0,
            is_alone: false,
            caller_seen: None,
            announced: None,
            was_ever_member: false,
            is_listed: false,
            follows_member: false,
            namesake: Namesake::Unchecked,
            tracker: Tracker::new(),
            replay: Replay::new(history.sharding()),
            gap: Gap::default(),
            admission: Admission::new(),
            followers: Followers::default(),
            outbox: Outbox::default(),
            history,
        }
    }

    pub fn poll(&mut self) -> Option<Action> {
        self.outbox.actions.pop_front()
    }

    /// Makes a call for another part of the worker, so that no two have the same id.
    pub(crate) fn call(&mut self, to: Peer, query: Query) -> CallId {
        self.outbox.call(to, query)
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.outbox.deadline
    }

    /// Whether we are a member, and have all that the ring has committed.
    pub fn is_caught_up(&self, worker: &Consensus) -> bool {
        let has_all = worker.position().round >= worker.view().start.round;
        worker.rank().is_some() && has_all && !self.needs_snapshot()
    }

    pub fn target(&self) -> Position {
        self.target
    }

    /// Whether no member has answered since we last asked all that we know of.
    pub fn is_alone(&self) -> bool {
        self.is_alone
    }

    /// The same, though some of them may be alive.
    pub fn is_cut_off(&self) -> bool {
        self.is_alone && !self.tracker.refusals.have_lasted(Duration::ZERO)
    }

    /// Why we are getting no further, if we know.
    pub fn trouble(&self) -> Option<String> {
        let partition =
            self.admission.partitioned_from.as_ref().map(|member| {
                format!("this worker has been evicted, and still cannot reach {member}")
            });
        let alone = self.is_alone.then(|| Blocked::Evicted.to_string());
        alone.or_else(|| self.ring.as_ref()?.blocked.clone()).or(partition)
    }

    /// Whether our next vote should ask the ring to keep history.
    pub fn has_joiner(&self, now: Duration) -> bool {
        self.followers.has_joiner(now)
    }

    /// Whether we hold a request for admission that the worker has yet to be given.
    pub fn has_applicants(&self) -> bool {
        self.followers.has_applicants()
    }

    /// The caller is waiting in a call, and wants to go on.
    pub fn caller_is_here(&mut self, now: Duration) {
        self.caller_seen = Some(now);
    }

    pub fn caller_seen(&self) -> Option<Duration> {
        self.caller_seen
    }

    /// For as long as our caller works at coming back, tells the member that writes absentees off.
    pub fn announce_return(&mut self, view: &View, every: Duration, now: Duration) {
        let is_due = self.announced.is_none_or(|at| now - at >= every);
        if is_due && self.caller_seen > self.announced && view.absentee(&self.me.name).is_some() {
            self.announced = Some(now);
            self.outbox.call(view.members[0].worker.clone(), Query::Returning);
        }
    }

    /// Our link to a member has failed.
    pub fn lost_touch(&mut self, peer: Incarnation, fault: Fault) {
        if fault != Fault::Broken {
            self.admission.unreachable.insert(peer);
        }
    }

    pub fn needs_snapshot(&self) -> bool {
        self.base == Base::Lacking
    }

    /// The earliest round as of which a snapshot would do, if one is to be fetched now.
    pub fn snapshot_wanted(&self, worker: &Consensus) -> Option<u64> {
        let is_of_use = !self.is_admitted_first() || worker.rank().is_some();
        let is_named = || self.unchecked_namesake(worker.view()).is_none();
        let is_needed = !(worker.has_stepped_out() || self.leaves_from_behind(worker));
        let is_due = self.needs_snapshot() && is_needed && is_of_use;
        (is_due && is_named() && worker.has_way_for_snapshot())
            .then(|| self.useless_before.max(worker.position().round))
    }

    /// Whether we ask to be let go as we are. A ring that is blocked writes no view without us.
    fn leaves_from_behind(&self, worker: &Consensus) -> bool {
        worker.can_leave_from_behind() && !self.is_ring_blocked()
    }

    fn is_ring_blocked(&self) -> bool {
        self.ring.as_ref().is_some_and(|ring| ring.blocked.is_some())
    }

    /// Whether the ring is to admit us, and wait while we fetch a snapshot of its very first round.
    /// Without a model that is only the codec's state. With one, it is the last resort.
    fn is_admitted_first(&self) -> bool {
        !self.shares_model || self.outrun_snapshots >= MOST_OUTRUN_SNAPSHOTS
    }

    /// Gives up replaying, for a snapshot as of `round` or later.
    pub fn want_snapshot(&mut self, round: u64) {
        (self.base, self.useless_before) = (Base::Lacking, self.useless_before.max(round));
        self.replay = Replay::new(self.history.sharding());
    }

    /// The caller has loaded a snapshot, which may have become too old since it was asked for.
    pub fn snapshot_loaded(&mut self, position: Position) {
        self.needs_step_zero = false;
        let is_recent = position.round >= self.useless_before;
        self.base = if is_recent { Base::Snapshot } else { Base::Lacking };
        (self.replay, self.gap) = (Replay::new(self.history.sharding()), Gap::default());
        self.tracker.poll_at_once();
    }

    /// The shards of the round at the worker's position, once all have come.
    pub fn next_missed(&self) -> Option<&[S]> {
        self.replay.front()
    }

    /// The driver has applied [`CatchUp::next_missed`], and moved the worker past it.
    pub fn replayed(&mut self, worker: &Consensus, had_gradient: bool) {
        self.gap.note_replayed(worker.position().round..self.target.round, had_gradient);
        let shards = self.replay.pop().into_iter().flatten();
        let has_siblings = self.ring.as_ref().is_some_and(|ring| !ring.siblings.is_empty());
        if has_siblings || self.may_gain_siblings(worker.view()) {
            shards.enumerate().for_each(|(number, shard)| self.history.cache(number, shard));
        }
        if worker.position().round >= self.target.round {
            self.tracker.poll_at_once();
        }
    }

    /// The round at the worker's position cannot be replayed.
    pub fn cannot_replay(&mut self, worker: &Consensus, why: Unreplayable) {
        let Position { round, step, .. } = worker.position();
        if worker.is_leaving() {
            self.want_snapshot(round + 1);
        } else if self.shares_model {
            self.outbox.warn(format!("fetching a copy of the model, since {why} its next step"));
            self.outrun_snapshots += u32::from(self.base == Base::Snapshot);
            if self.outrun_snapshots == MOST_OUTRUN_SNAPSHOTS {
                let line = "the members keep fewer steps than pass while the model is fetched, so \
                            the ring will wait for this copy; a larger history would spare it that";
                self.outbox.warn(line.to_owned());
            }
            self.want_snapshot(round + 1);
        } else {
            self.replay = Replay::new(self.history.sharding());
            self.fail(Failure::TooFarBehind { step, why });
        }
    }

    /// Call it for each [`Output::StaleCopy`](crate::Output::StaleCopy).
    pub fn missed_rollback(&mut self, worker: &Consensus) {
        if self.shares_model {
            let line = "fetching a copy of the model, since the job has just loaded a checkpoint";
            self.outbox.warn(line.to_owned());
            self.want_snapshot(worker.position().round);
        } else {
            self.fail(Failure::MissedCheckpoint);
        }
    }

    fn fail(&mut self, failure: Failure) {
        self.outbox.actions.push_back(Action::Fail(failure));
    }

    /// Call it for each [`Output::Ring`](crate::Output::Ring). Returns whether the view before
    /// this one listed us.
    pub fn enter_view(&mut self, worker: &Consensus, view: &View) -> bool {
        self.target = self.target.max(view.start);
        (self.ring, self.is_alone) = (None, false);
        if view.rank_of(self.me.incarnation).is_some() {
            self.was_ever_member = true;
            self.admission.unreachable.clear();
        }
        self.tracker.enter_view();
        self.replay.enter_view(view);
        self.admission.enter_view();
        self.followers.enter_view(view);
        // A restarted worker that replayed a step which had counted its earlier life would take
        // the name in that step for its own. So its snapshot must be from after that life.
        let listed = view.find(&self.me.name);
        let is_listed = listed.is_some_and(|(peer, _)| *peer == self.me);
        let earlier_life_ended = match (view.absentee(&self.me.name), listed) {
            (Some(earlier), _) if !is_listed => earlier.ended.round,
            // It was a member until we took its place, and its last round may be decided only now.
            _ if is_listed && self.follows_member => view.start.round,
            _ => 0,
        };
        if self.shares_model && worker.position().round < earlier_life_ended {
            self.want_snapshot(earlier_life_ended);
        }
        self.follows_member =
            listed.is_some_and(|(peer, _)| !is_listed && view.rank_of(peer.incarnation).is_some());
        std::mem::replace(&mut self.is_listed, is_listed)
    }

    /// Call it for each [`Output::Seek`](crate::Output::Seek).
    pub fn seek(&mut self, worker: &Consensus, stored: &View) {
        let ours = worker.view();
        // Restarts may yet prove the deaths that let us enter it, and then we could take it over.
        let may_be_filled = stored.is_short() && stored.ring.number == ours.ring.number + 1;
        let is_left_out = worker.rank().is_some() && stored.rank_of(self.me.incarnation).is_none();
        self.tracker.seek(stored, &self.me, self.poll_query(ours), is_left_out && !may_be_filled);
    }

    /// What the store held, if it could be read.
    pub fn looked_up(&mut self, worker: &Consensus, stored: Option<&View>) {
        let ours = worker.view();
        if let Some(later) = stored.filter(|s| s.run == ours.run && s.ring > ours.ring) {
            self.seek(worker, later);
        }
        self.tracker.looked_up();
    }

    /// Whether a look-up should challenge the members, since we are about to take them for dead.
    pub fn is_challenge_due(&self, worker: &Consensus, now: Duration) -> bool {
        if self.could_fill_short_ring(worker) {
            return self.tracker.refusals.is_challenge_due(worker.timing().heartbeat_timeout, now);
        }
        let may_fail = worker.rank().is_none() && (self.was_ever_member || !self.needs_snapshot());
        (may_fail && self.tracker.refusals.is_challenge_due(REFUSED_FOR, now))
            || self.tracker.later_refusals.is_challenge_due(REFUSED_FOR, now)
    }

    /// Before [`CatchUp::looked_up`]: the challenge that stands, if the store could be read.
    pub fn challenged(&mut self, standing: Option<u64>, now: Duration) {
        self.tracker.refusals.note_challenge(standing, now);
        self.tracker.later_refusals.note_challenge(standing, now);
    }

    fn poll_query(&self, view: &View) -> Query {
        let is_joiner = match self.base {
            Base::Own => !self.is_listed,
            Base::Snapshot => true,
            Base::Lacking => self.shares_model,
        };
        Query::Poll { known: view.ring, is_joiner }
    }

    pub fn tick(&mut self, worker: &mut Consensus, local: &impl Local, now: Duration) {
        (self.outbox.now, self.outbox.deadline) = (now, None);
        self.followers.advance(worker, now);
        self.tracker.advance_search(&mut self.outbox);
        // Nobody is left to show us that view, so we would wait as a member of ours for ever.
        if self.tracker.later_refusals.are_confirmed(REFUSED_FOR) {
            return self.fail(Failure::MembersDead);
        }
        if self.is_caught_up(worker) {
            (self.base, self.gap, self.ring) = (Base::Own, Gap::default(), None);
            (self.outrun_snapshots, self.polls) = (0, 0);
            return;
        }
        // An admission would raise the job's size, and its quorum, for a worker that must then go.
        // But a ring that cannot go on may be about to die, and leave the job to us.
        let goes_on = self.ring.as_ref().is_some_and(|it| it.blocked.is_none() && !it.stalled);
        if self.needs_step_zero && self.target.step > 0 && (goes_on || worker.rank().is_some()) {
            return self.fail(Failure::HasStepped(self.target.step));
        }
        let view = worker.view().clone();
        if self.is_checking_name(&view) {
            return;
        }
        self.tracker.is_unhurried = self.needs_snapshot() || worker.has_stepped_out();
        if self.tracker.advance(&view, &self.me, self.poll_query(&view), &mut self.outbox) {
            // A worker that was never a member has nothing to lose, and the rest may be starting
            // the job anew.
            if !self.was_ever_member && self.needs_snapshot() {
                return self.fail(Failure::JobGone);
            }
            (self.ring, self.is_alone) = (None, true);
            if self.could_fill_short_ring(worker) {
                self.take_over(worker, local);
            } else if worker.rank().is_none() && self.are_members_dead() {
                return self.fail(Failure::MembersDead);
            }
        }
        if self.is_ring_blocked() {
            worker.come_back_to_leave();
        }
        // A leaver that has been let go follows only the views.
        if worker.has_stepped_out() {
            return;
        }
        if !self.needs_snapshot() {
            self.fetch_rounds(worker);
        }
        if worker.rank().is_none() {
            self.ask_for_admission(worker, local);
        }
    }

    /// One that has been a member may hold a residual, and so also waits for its challenge to stand.
    fn are_members_dead(&self) -> bool {
        self.tracker.refusals.have_lasted(REFUSED_FOR)
            && (!self.was_ever_member || self.tracker.refusals.has_challenged())
    }

    /// Whether we are outside a ring that is too short to step, and lack nothing that it has.
    fn could_fill_short_ring(&self, worker: &Consensus) -> bool {
        let view = worker.view();
        let has_all = worker.position().round == view.start.round && !self.needs_snapshot();
        view.is_short() && has_all && worker.rank().is_none() && !worker.is_leaving()
    }

    /// Not while a firewall may only be reloading. Nor unless our caller waits to step.
    fn take_over(&self, worker: &mut Consensus, local: &impl Local) {
        if self.tracker.refusals.have_lasted(worker.timing().heartbeat_timeout)
            && self.is_caller_present(self.outbox.now)
            && let Some(holds) = local.holds(worker.view().run)
        {
            worker.take_over(worker.candidate(holds));
        }
    }

    fn unchecked_namesake<'a>(&self, view: &'a View) -> Option<&'a Peer> {
        let (bearer, _) = view.find(&self.me.name).filter(|(bearer, _)| **bearer != self.me)?;
        let is_cleared =
            matches!(self.namesake, Namesake::Cleared { of, .. } if of == bearer.incarnation);
        (!is_cleared).then_some(bearer)
    }

    fn is_checking_name(&mut self, view: &View) -> bool {
        let Some(bearer) = self.unchecked_namesake(view) else { return false };
        if !matches!(self.namesake, Namesake::Pinged(..)) {
            let call = self.outbox.call(bearer.clone(), Query::Ping);
            self.namesake = Namesake::Pinged(call, bearer.clone());
        }
        true
    }

    /// A ping may go unanswered though its callee is alive, and then we would never be admitted.
    fn watch_namesake(&mut self, view: &View, ring: &RingState) {
        if let Namesake::Cleared { of, seen_at } = &mut self.namesake
            && let Some(rank) = view.rank_of(*of).filter(|_| ring.ring == view.ring)
            && seen_at.insert((view.ring.number, ring.position.round))
            && seen_at.len() == SIGNS_OF_LIFE
        {
            self.fail(Failure::NameTaken(view.members[rank].worker.clone()));
        }
    }

    fn fetch_rounds(&mut self, worker: &Consensus) {
        let (view, round) = (worker.view(), worker.position().round);
        // A ring cannot have gone on without a member.
        let end = if worker.rank().is_some() { view.start.round } else { self.target.round };
        let siblings = self.ring.as_ref().map_or(&[][..], |ring| &ring.siblings);
        // Only a poll tells of siblings, who must not all fetch what a new view says they lack.
        // The first tells only of those that came back before us.
        let knows_siblings = match self.ring {
            Some(_) => self.polls > 1 || !self.may_gain_siblings(view),
            None => !self.shares_machine(view) && !self.may_gain_siblings(view),
        };
        if knows_siblings || self.is_alone {
            let sources = Sources { view, me: &self.me, siblings };
            self.replay.advance(round..end, &sources, &mut self.outbox);
        }
        // A ring that is blocked will not evict the holders that are silent.
        // With no model to load that would end us, but our caller may come only to leave.
        let is_patient = !self.shares_model
            && worker.rank().is_none()
            && !self.is_caller_present(self.outbox.now);
        match self.replay.obstacle() {
            Some(Obstacle::Lost(_)) if is_patient => {}
            Some(Obstacle::Lost(why)) if self.ring.is_some() => self.cannot_replay(worker, why),
            Some(Obstacle::Silence) if self.is_ring_blocked() && self.shares_model => {
                self.cannot_replay(worker, Unreplayable::Forgotten);
            }
            Some(Obstacle::Disputed) => self.fail(Failure::Disputed { round }),
            _ => {}
        }
    }

    /// Whether the view lists another worker of our machine, which may want what we fetch.
    fn shares_machine(&self, view: &View) -> bool {
        let members = view.members.iter().map(|member| &member.worker);
        let mut listed = members.chain(view.absent.iter().map(|absentee| &absentee.worker));
        listed.any(|peer| peer.name != self.me.name && peer.address.ip() == self.me.address.ip())
    }

    fn is_caller_present(&self, now: Duration) -> bool {
        self.caller_seen.is_some_and(|seen| now < seen + CALLER_PRESENT_FOR)
    }

    fn ask_for_admission(&mut self, worker: &Consensus, local: &impl Local) {
        let Some(ring) = &self.ring else { return };
        let (view, round, now) = (worker.view(), worker.position().round, self.outbox.now);
        let unfetched = self.target.round.saturating_sub(round + self.replay.rounds_ready());
        // Whoever told us of a later round may have died. The rest then commit it only in the next
        // view, which may need us.
        let has_all_there_is = ring.blocked.is_some()
            && (ring.position.round.max(view.start.round)..self.target.round).contains(&round);
        let is_close = match self.base {
            Base::Lacking => self.is_admitted_first(),
            _ if has_all_there_is || self.gap.is_outrun() => true,
            _ => self.gap.is_narrow(round, unfetched, self.history.sharding()),
        };
        // A ring that cannot go on needs us, however we have behaved.
        let is_rested = ring.stalled || worker.is_rested(now);
        let is_fit = ring.blocked.is_some() || !local.is_slow();
        let is_present = self.is_caller_present(now);
        let checker = self.tracker.contact.as_ref().filter(|_| !(ring.stalled && is_present));
        // A short ring may die before our caller's next step, so we do not wait for that.
        let is_needed =
            self.could_fill_short_ring(worker) && worker.is_rested(now) && checker.is_some();
        let leaves = self.leaves_from_behind(worker);
        if leaves || (is_close && is_rested && is_fit && (is_present || is_needed)) {
            self.admission.apply(view, checker, &mut self.outbox);
        }
        let candidate = || Some(Candidate { leaves, ..worker.candidate(local.holds(view.run)?) });
        self.admission.advance(view, checker, candidate, &mut self.outbox);
    }

    /// The outcome of an [`Action::Call`].
    pub fn reply(
        &mut self,
        worker: &mut Consensus,
        id: CallId,
        reply: Result<Reply<S>, CallError>,
        now: Duration,
    ) {
        self.outbox.now = now;
        if let Namesake::Pinged(call, bearer) = &self.namesake
            && *call == id
        {
            return match reply {
                Ok(_) => self.fail(Failure::NameTaken(bearer.clone())),
                Err(_) => {
                    self.namesake =
                        Namesake::Cleared { of: bearer.incarnation, seen_at: BTreeSet::new() }
                }
            };
        }
        self.admission.reply(id, &reply, &self.me, &mut self.outbox);
        let state = match &reply {
            Ok(Reply::Ring(state)) => Some(state),
            _ => None,
        };
        if let Some(later) = state.and_then(|state| state.view.clone()) {
            worker.offer(later, now);
        }
        if self.tracker.reply(id, &reply, worker.view(), &mut self.outbox)
            && let Some(state) = state
        {
            worker.backoff.hear_ring(now);
            worker.hear_period(state.period);
            return self.hear_ring(worker, RingState { view: None, ..state.clone() });
        }
        self.replay.reply(id, reply, &mut self.outbox);
    }

    /// Whether another worker of our machine or rack is absent, and may come to catch up behind us.
    fn may_gain_siblings(&self, view: &View) -> bool {
        let is_sibling = siblings_of(&self.me, view);
        let mut returning = view.absent.iter().filter(|absentee| absentee.reason.may_return());
        returning.any(|absentee| is_sibling(&absentee.worker))
    }

    fn hear_ring(&mut self, worker: &Consensus, ring: RingState) {
        self.watch_namesake(worker.view(), &ring);
        let round = worker.position().round;
        // Until the ring evicts our earlier life, `join` does not return and nothing is replayed.
        // If the ring cannot do that without us, only a fresher snapshot can bring us up to date.
        let members = &worker.view().members;
        let is_joining =
            members.iter().any(|m| m.worker.name == self.me.name && m.worker != self.me);
        if is_joining && ring.blocked.is_some() {
            // Whoever told us of a later round may have died with the only model of it.
            self.useless_before = self.useless_before.min(ring.position.round);
            if round < ring.position.round {
                self.want_snapshot(ring.position.round);
            }
        }
        self.target = self.target.max(ring.position);
        self.gap.observe(round + self.replay.rounds_ready()..self.target.round, self.outbox.now);
        (self.ring, self.is_alone, self.polls) = (Some(ring), false, self.polls + 1);
    }

    /// Answers another worker's query.
    pub fn answer(
        &mut self,
        worker: &Consensus,
        from: &Peer,
        query: Query,
        now: Duration,
    ) -> Reply<S> {
        let view = worker.view();
        let position = worker.position().max(view.start);
        match query {
            Query::Poll { known, is_joiner } => Reply::Ring(RingState {
                ring: view.ring,
                view: (view.ring.number > known.number).then(|| Arc::clone(view)),
                position,
                period: worker.stakes().period,
                stalled: worker.is_stalled(now),
                blocked: worker.blocked().map(ToString::to_string),
                siblings: self.followers.poll(from, is_joiner, view, now),
            }),
            Query::History(parts) => {
                let will_fetch = self.will_fetch(worker, now);
                let offer = |(shards, Part { rounds, shard }): (Vec<S>, &Part)| {
                    let turn = |peer| turn(self.history.sharding(), peer, rounds.start, *shard);
                    let is_coming = shards.is_empty()
                        && will_fetch.contains(&rounds.start)
                        && turn(&self.me) < turn(from);
                    if is_coming { Offer::Coming } else { Offer::Shards(shards) }
                };
                let find = |round, shard| {
                    self.history.find(round, shard).or_else(|| self.replay.find(round, shard))
                };
                let offers = fill_reply(&parts, find).into_iter().zip(&parts).map(offer);
                Reply::History { offers: offers.collect(), next_round: position.round }
            }
            Query::Admit { candidate, ring } if worker.rank().is_some() => {
                if ring == view.ring {
                    self.followers.hold(candidate, ring);
                }
                Reply::Done
            }
            Query::Admit { .. } | Query::Parts { .. } => Reply::Refused,
            Query::Ping | Query::DialBack | Query::Returning | Query::Inherited(_) => Reply::Done,
        }
    }

    /// The rounds that a sibling should wait for us to fetch.
    fn will_fetch(&self, worker: &Consensus, now: Duration) -> Range<u64> {
        let (next, window) = (worker.position().round, self.replay.window());
        // Our window moves on only while our caller replays.
        let reach = if self.is_caller_present(now) { 4 * window } else { window / 2 };
        let missed_until = worker.rank().map_or(u64::MAX, |_| worker.view().start.round);
        let is_fetching = self.ring.is_some()
            && !(self.needs_snapshot() || self.replay.is_stuck() || worker.has_stepped_out());
        let unfetched = next + self.replay.rounds_ready()..missed_until.min(next + reach);
        if is_fetching { unfetched } else { 0..0 }
    }
}

#[cfg(test)]
mod tests;

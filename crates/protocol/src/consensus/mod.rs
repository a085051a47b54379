//! One worker's side of the commit and of the view change.
//!
//! Whoever drives a [`Consensus`] feeds it events, calls [`Consensus::tick`] after each batch of them and
//! at least every [`Consensus::tick_interval`] and at any [`Consensus::deadline`], and carries out its
//! [`Output`]s in order. It also calls [`Consensus::look`] at each [`Consensus::next_look`].
//!
//! Messages may be delayed, reordered or duplicated. If one is lost, or a piece of a gradient is, its sender
//! must come to `suspect` the recipient, who may still be in an earlier ring and so not care.

mod abstaining;
mod alibi;
mod burying;
mod changing;
mod detecting;
mod inheriting;
mod lease;
mod leaving;
mod losing;
mod staying;
mod stepping;
mod storing;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use self::abstaining::Skipping;
use self::alibi::Alibi;
pub use self::inheriting::Inherited;
use self::lease::Lease;
use self::leaving::{Farewell, Leaving};
use self::staying::Stay;
use crate::backoff::Backoff;
use crate::blocked::Blocked;
use crate::breaks::Breaks;
use crate::commit_tree::{CommitTree, Summary, Votes};
use crate::crawl::Symptom;
use crate::decide::{Candidate, Proposal};
use crate::detector::Detector;
use crate::lateness::Lateness;
use crate::lockstep::{DEFAULT_PATIENCE, Lockstep, Loss};
use crate::message::{Body, Message};
use crate::non_finite::NonFinite;
use crate::norms::{Norm, Norms};
use crate::reports::{Progress, Report};
use crate::set::MemberSet;
use crate::skipping::StragglerWait;
use crate::view::{Attempt, Incarnation, Peer, Position, RingId, View};
use crate::view_change::ViewChange;
use crate::view_delta::ViewDelta;
use crate::wishes::Wishes;

#[derive(Clone, Copy, Debug)]
pub struct Timing {
    pub heartbeat_timeout: Duration,
    pub step_timeout: Duration,
    /// The same on every member.
    pub straggler_wait: StragglerWait,
}

/// The attempt that we were ready with has committed.
#[derive(Clone, Debug)]
pub struct Commit {
    pub attempt: Attempt,
    pub is_refusal: bool,
    /// The ranks of the members that were late, in order.
    pub skipped: Vec<usize>,
    /// Over all members. `None` if we learnt of the commit other than from the vote.
    pub summary: Option<Summary>,
    /// Some worker may come to ask for this round, or for those kept before it.
    pub keep_history: bool,
}

/// What the store held.
#[derive(Clone, Debug)]
pub struct Stored {
    pub version: u64,
    pub view: Option<Arc<View>>,
    /// The store has restarted since `view` was written, and may have lost a later one.
    pub may_be_rolled_back: bool,
    /// The store has held no view since it started, which was this long ago.
    pub empty_for: Option<Duration>,
}

#[derive(Clone, Debug)]
pub enum Output {
    Send {
        to: Incarnation,
        message: Message,
    },
    Commit(Commit),
    /// There is a new view. Any attempt of an earlier ring that has not committed is void.
    Ring(Arc<View>),
    /// Ping each open link that has sent nothing for this long, and close those no longer needed.
    Ping {
        idle_for: Duration,
    },
    /// Close the connections to this peer, and report [`Fault::Silent`](crate::Fault::Silent).
    Silent(Incarnation),
    /// Close the connections to this peer, and report nothing.
    Disconnect(Incarnation),
    /// Answer with [`Consensus::store_read`]. One call to the store is outstanding at a time. The
    /// read must take away any challenge, unless the store holds a view without us.
    ReadStore {
        /// Our ring may choose to stop, and only a write could undo that. So also write to
        /// some other key, and if that fails, first call [`Consensus::store_refused_test`].
        tests: bool,
    },
    /// Answer with [`Consensus::store_swapped`].
    SwapStore {
        version: u64,
        view: Arc<View>,
    },
    /// The store holds this later view, which may not have taken effect. Ask its members for
    /// theirs, and [`offer`](Member::offer) that.
    Seek(Arc<View>),
    /// The store has lost the view, so newcomers cannot find the ring through it.
    StoreForgot,
    /// Our caller has kept the ring waiting for too long.
    Hung,
    /// The store holds another run of this job. This worker must end.
    Replaced,
    /// Other members began the job from a checkpoint, and we did not. This worker must end.
    MissedCheckpoint,
    /// The members loaded a checkpoint just as we were admitted. Take back the caller's gradient,
    /// and call [`CatchUp::missed_rollback`](crate::CatchUp::missed_rollback).
    StaleCopy,
    /// What this member sent us has held a round up.
    HeldUp {
        sender: usize,
        round: u64,
        delay: Duration,
    },
    /// The flow of the member at this rank crawls on its way to us, in the round under way.
    Crawls(usize, Symptom),
    /// Leave this in the run's note, unless that has one. Answer with [`Consensus::loss_noted`].
    NoteLoss(Loss),
    /// The run is over, and our neighbours have been told. This worker must end.
    Lost(Loss),
}

#[derive(Clone, Debug)]
enum Phase {
    Stepping(Votes),
    /// We have reported, and will never again vote or send a gradient in this ring.
    Stopped(Box<ViewChange>),
    /// We are not a member of this ring.
    Outside,
}

#[derive(Clone, Debug)]
enum StoreCall {
    /// `surely_dead` are the members that we knew to be dead when we called.
    Read {
        asked_in: RingId,
        held_proposals: bool,
        /// Its answer may have our ring stop.
        is_a_test: bool,
        is_refused: bool,
        surely_dead: MemberSet,
    },
    /// From outside a short ring, all of whose members we knew to be dead when we called.
    ReadToTakeOver {
        asked_in: RingId,
        candidate: Candidate,
    },
    Swap,
}

#[derive(Clone, Debug)]
pub struct Consensus {
    me: Peer,
    timing: Timing,
    view: Arc<View>,
    /// The one that we were in before.
    last_view: Arc<View>,
    tree: CommitTree,
    /// What led to our view, and what leads to its successor, as far as we have acknowledged those.
    deltas: Vec<Arc<ViewDelta>>,
    /// Our rank in `view.members`, unless we are outside.
    rank: usize,
    /// Those that we gossip with: our neighbours in the schedule and in the tree of votes.
    neighbours: BTreeSet<usize>,
    phase: Phase,
    position: Position,
    progress: Progress,
    /// Our last attempt's round has ended without us, and only its replay tells whether we counted.
    unsettled: bool,
    /// The last attempt that had our caller's whole gradient, and whether that became a step, once
    /// we know.
    sent: Option<(Attempt, Option<bool>)>,
    /// Our caller abstained from that attempt.
    sent_nothing: bool,
    /// Our caller had no gradient when it last handed in.
    caller_abstains: bool,
    /// Since when our caller has been waiting for this round.
    handed_in: Option<Duration>,
    /// When it had begun to, if it has since taken back a gradient that had all left.
    left_standing: Option<Duration>,
    /// The epoch of our caller's gradient for this round, once an attempt has read it.
    epoch: Option<u64>,
    lateness: Option<Lateness>,
    /// For how long earlier rings have waited for our caller's gradient for this round.
    kept_waiting: Duration,
    /// When it last came further with loading the model, which it needs for a gradient.
    loading_moved: Duration,
    breaks: Breaks,
    detector: Detector,
    pleads_slow: bool,
    /// When the store last answered.
    store_seen: Duration,
    /// The members that want to know how our next read of it goes.
    store_askers: BTreeSet<Incarnation>,
    skipping: Skipping,
    pub(crate) backoff: Backoff,
    non_finite: NonFinite,
    proposals: Vec<Proposal>,
    /// The members of our view whose end we have proved.
    ended: MemberSet,
    /// Our caller's, and those that rolls have told us of.
    pub(crate) wishes: Wishes,
    pub(crate) feeds_optimizer: bool,
    leaving: Leaving,
    stay: Stay,
    inherited: Inherited,
    lockstep: Lockstep,
    farewell: Option<Farewell>,
    /// [`Output::StaleCopy`] is due, once this ring has ended. Meanwhile we speak for no copy, or
    /// the joiners that a blocked ring needs might find no majority.
    pub(crate) has_stale_copy: bool,
    norms: Norms,
    store_call: Option<StoreCall>,
    /// When we last asked to read it.
    store_watched: Duration,
    lease: Lease,
    alibi: Alibi,
    /// The store has passed a test since we took on our first proposal, so a change would not stall.
    store_is_up: bool,
    /// The version at which the store was found to have lost our view, and our round at the time.
    store_forgot: Option<(u64, u64)>,
    asked_for_view: Option<Duration>,
    outputs: VecDeque<Output>,
}

impl Consensus {
    /// A worker that has just started. If `view` does not admit it, it is outside until one does,
    /// and must have had `view` from another worker: that in the store may never take effect.
    pub fn new(me: Peer, timing: Timing, view: Arc<View>, now: Duration) -> Self {
        let mut worker = Self {
            me,
            timing,
            view: view.clone(),
            last_view: view.clone(),
            tree: CommitTree::of(&view),
            deltas: Vec::new(),
            rank: 0,
            neighbours: BTreeSet::new(),
            phase: Phase::Outside,
            position: Position::default(),
            progress: Progress::Partial,
            unsettled: false,
            sent: None,
            sent_nothing: false,
            caller_abstains: false,
            handed_in: None,
            left_standing: None,
            epoch: None,
            lateness: None,
            kept_waiting: Duration::ZERO,
            loading_moved: Duration::ZERO,
            breaks: Breaks::default(),
            detector: Detector::new(timing.heartbeat_timeout, now),
            pleads_slow: false,
            store_seen: Duration::ZERO,
            store_askers: BTreeSet::new(),
            skipping: Skipping::default(),
            backoff: Backoff::default(),
            non_finite: NonFinite::default(),
            proposals: Vec::new(),
            ended: MemberSet::default(),
            wishes: Wishes::default(),
            feeds_optimizer: false,
            leaving: Leaving::No,
            stay: Stay::default(),
            inherited: Inherited::default(),
            lockstep: Lockstep { patience: DEFAULT_PATIENCE, ..Lockstep::default() },
            farewell: None,
            has_stale_copy: false,
            norms: Norms::default(),
            store_call: None,
            store_watched: now,
            lease: Lease::new(now),
            alibi: Alibi::new(now),
            store_is_up: false,
            store_forgot: None,
            asked_for_view: None,
            outputs: VecDeque::new(),
        };
        worker.enter(view, now);
        // A job's first members may still be loading its model, or a checkpoint.
        if worker.rank().is_some() {
            worker.forbid_skipping(now, now);
        }
        worker
    }

    pub fn poll(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn me(&self) -> &Peer {
        &self.me
    }

    pub fn view(&self) -> &Arc<View> {
        &self.view
    }

    pub fn timing(&self) -> Timing {
        self.timing
    }

    pub fn position(&self) -> Position {
        self.position
    }

    pub fn rank(&self) -> Option<usize> {
        (!matches!(self.phase, Phase::Outside)).then_some(self.rank)
    }

    /// The rounds that the run has made, and any that our caller waits in.
    pub fn rounds_begun(&self) -> u64 {
        let waits = self.handed_in.is_some() && !self.is_leaving();
        (self.position.round + u64::from(waits)).max(self.view.start.round)
    }

    pub fn is_stopped(&self) -> bool {
        matches!(self.phase, Phase::Stopped(_))
    }

    /// Whether our ring has stopped, and the next is overdue. It then needs every absent worker.
    pub fn is_stalled(&self, now: Duration) -> bool {
        matches!(&self.phase, Phase::Stopped(change) if change.is_stalled(now))
    }

    /// Whether we have stayed away for long enough to ask a ring that is not stalled for admission.
    pub fn is_rested(&self, now: Duration) -> bool {
        self.backoff.is_over(self.view.members.len(), now)
    }

    /// The attempt that we may send gradients for. The driver must send none while this is `None`.
    pub fn attempt(&self) -> Option<Attempt> {
        let caught_up = self.position.round >= self.view.start.round;
        (matches!(self.phase, Phase::Stepping(_)) && caught_up).then(|| self.current_attempt())
    }

    fn current_attempt(&self) -> Attempt {
        Attempt { restarts: self.generation().restarts, ..self.position.attempt(self.view.ring) }
    }

    /// Whether our next round may commit, or have committed, with what we have already sent.
    pub fn in_doubt(&self) -> bool {
        match &self.phase {
            _ if self.unsettled => true,
            Phase::Stopped(change) if change.reports.dooms(self.position.round) => false,
            _ => self.progress != Progress::Partial,
        }
    }

    /// Whether the gradient that our caller gave for `round`, which is over, is in its sum.
    pub fn gradient_has_counted(&self, round: u64) -> Option<bool> {
        if self.sent_nothing { Some(false) } else { self.has_counted(round) }
    }

    /// The same of whatever our caller gave, which may be only a note.
    pub fn has_counted(&self, round: u64) -> Option<bool> {
        self.sent.filter(|(attempt, _)| attempt.round == round).map_or(Some(false), |sent| sent.1)
    }

    /// Even if its fate is unknown, a gradient is in no sum of another ring than it was sent in.
    pub fn may_have_counted(&self, round: u64, ring: RingId) -> bool {
        let was_sent_there = self.sent.is_some_and(|(attempt, _)| attempt.ring == ring);
        was_sent_there && self.has_counted(round) != Some(false)
    }

    /// `view` is the first that we enter after our last attempt's ring.
    fn learn_fate(&mut self, view: &View) {
        let Some((attempt, fate @ None)) = &mut self.sent else { return };
        let listed = view.find(&self.me.name).filter(|(peer, _)| **peer == self.me);
        if view.start.round <= attempt.round {
            *fate = Some(false);
        } else if attempt.ring == self.view.ring {
            *fate = listed.map(|(_, version)| version.counted == Some(*attempt));
        }
    }

    pub fn blocked(&self) -> Option<&Blocked> {
        match &self.phase {
            Phase::Stopped(change) => change.blocked.as_ref(),
            _ => None,
        }
    }

    /// The members that a slow round is known to be waiting for.
    pub fn awaited(&self) -> Vec<&str> {
        self.lateness.as_ref().map_or(Vec::new(), |lateness| self.names(&lateness.laggards().late))
    }

    /// The members that a slow round has not heard from, though `heartbeat_timeout` has not yet run
    /// out.
    pub fn silent(&self) -> Vec<&str> {
        self.lateness.as_ref().map_or(Vec::new(), |late| self.names(&late.laggards().silent))
    }

    /// Those, and the members that a ring which has stopped has found dead.
    pub fn missing(&self) -> Vec<&str> {
        [self.silent(), self.names(&self.dead())].concat()
    }

    fn names(&self, ranks: &MemberSet) -> Vec<&str> {
        ranks.iter().map(|rank| self.view.name(rank)).collect()
    }

    /// Adds the members that we exchange gradients with to those that we watch and gossip with.
    /// Call it after each [`Output::Ring`].
    pub fn meet(&mut self, ranks: impl IntoIterator<Item = usize>) {
        for rank in ranks {
            if rank != self.rank && self.neighbours.insert(rank) {
                self.send(rank, Body::Announce);
            }
        }
    }

    /// The driver must keep a connection to each, and [`suspect`](Self::suspect) those that fail.
    pub fn neighbours(&self) -> impl Iterator<Item = &Peer> {
        self.neighbours.iter().map(|&rank| &self.view.members[rank].worker)
    }

    /// We have caught up to `position`, by replay or from a copy of the model.
    pub fn caught_up(&mut self, position: Position) {
        assert!(self.progress == Progress::Partial, "caught up in the middle of an attempt");
        assert!(
            self.rank().is_none() || position.round <= self.view.start.round,
            "a ring cannot have committed a round without one of its members"
        );
        (self.position, self.handed_in, self.unsettled) = (position, None, false);
        (self.epoch, self.kept_waiting) = (None, Duration::ZERO);
        self.skipping.participation.catch_up();
        // The next ring needs a member that is caught up, and we may since have become the only
        // one.
        if let Phase::Stopped(change) = &mut self.phase {
            let report = Report { position, progress: Progress::Partial };
            change.gossip.has_news |=
                change.reports.reports.entry(report).or_default().insert(self.rank);
        }
    }

    pub fn receive(&mut self, from: Incarnation, message: Message, now: Duration) {
        let Message { run, ring, body } = message;
        if run != self.view.run {
            return;
        }
        // Whoever is in a ring knows that its view has taken effect.
        if let Some(view) = self.successor().filter(|view| view.ring == ring) {
            self.enter(view.clone(), now);
        }
        let (theirs, ours) = (ring.number, self.view.ring.number);
        let sender = (ring == self.view.ring).then(|| self.rank_of(from)).flatten();
        self.farewell.take_if(|_| sender.is_some() || theirs > ours);
        if let Body::Stopped(reports) = &body
            && (ring == self.last_view.ring && theirs < ours)
        {
            self.give_up_on_the_closed(reports);
        }
        match (body, sender) {
            (Body::View(view), _) => {
                self.offer(view, now);
                if self.view.rank_of(from).is_none() {
                    self.reply(from, Body::Announce);
                }
            }
            (Body::NextView(delta), _) => {
                if let Some(view) = delta.apply(&self.view) {
                    self.deltas.push(delta);
                    self.offer(Arc::new(view), now);
                }
            }
            (Body::Lost(loss), _) => self.hear_loss(from, loss, now),
            (Body::GivesUp, _) => self.propose(Proposal::GaveUp { of: from }),
            (Body::Norm(norm), _) => self.norms.set(from, norm),
            (Body::WantView, _) if theirs < ours => {
                let delta = self.delta(ring, self.view.ring);
                self.reply(from, delta.map_or(Body::View(self.view.clone()), Body::NextView));
            }
            _ if theirs < ours => self.reply(from, Body::Announce),
            _ if theirs > ours => self.ask_for_view(from, now),
            (_, None) => {}
            _ if self.rank().is_none() => {}
            (Body::Announce, Some(sender)) => self.repeat_attendance(sender),
            (Body::Count { generation, count }, Some(sender)) => {
                self.hear_count(sender, generation, &count, now);
            }
            (Body::Cutoff { generation, cutoff }, Some(_)) => self.hear_cutoff(generation, cutoff),
            (Body::Vote { round, vote, norm }, Some(sender)) => {
                if round == self.position.round && self.tree.parent(sender) == Some(self.rank) {
                    self.norms.stage(from, Norm::after(round, norm));
                    self.count(sender, vote, now);
                }
            }
            (Body::Commit { round, vote, norm }, Some(_)) => {
                self.norms.set(from, Norm::after(round, norm));
                if round == self.position.round {
                    self.announce(vote, now);
                }
            }
            (Body::WantView, Some(_)) => {
                if let Phase::Stopped(change) = &self.phase
                    && let Some(successor) = &change.successor
                    && let Some(delta) = self.delta(ring, successor.view.ring)
                {
                    self.reply(from, Body::Successor(delta, successor.standing.clone()));
                }
            }
            (Body::Successor(delta, standing), Some(_)) => {
                self.hear_successor(delta, standing, now)
            }
            (Body::Waiting(notice), Some(sender)) => self.hear_notice(sender, notice, now),
            (Body::Heartbeat(heartbeat), Some(sender)) => {
                self.detector.hear_heartbeat(sender, heartbeat);
            }
            (Body::HeldUp { round, delay }, Some(sender)) => {
                let is_recent = round.abs_diff(self.position.round) <= 1;
                self.outputs.extend(is_recent.then_some(Output::HeldUp { sender, round, delay }));
            }
            (Body::Crawls { round, symptom }, Some(sender)) => {
                let is_current = round == self.position.round;
                self.outputs.extend(is_current.then_some(Output::Crawls(sender, symptom)));
            }
            (Body::IsStoreUp, Some(sender)) => {
                self.store_askers.insert(self.view.members[sender].worker.incarnation);
                self.call_store(true, now);
            }
            (Body::StoreIsUp, Some(_)) => self.note_store_is_up(now),
            (Body::Refute, Some(sender)) => self.hear_refutation(sender),
            (Body::Stopped(reports), Some(sender)) => self.hear_reports(sender, &reports, now),
        }
    }

    pub fn tick(&mut self, now: Duration) {
        self.tick_leaving(now);
        match self.phase {
            Phase::Stepping(_) => self.tick_stepping(now),
            Phase::Stopped(_) => self.tick_stopped(now),
            Phase::Outside => {}
        }
        if self.view.is_lockstep {
            self.tick_lockstep(now);
        }
    }

    pub fn tick_interval(&self) -> Duration {
        match &self.phase {
            Phase::Stopped(change) if change.gossip.is_idle() => {
                Duration::from_millis(50) * change.stretch.min(5)
            }
            Phase::Stopped(change) => change.pause().max(Duration::from_millis(10)),
            _ => Duration::from_millis(250),
        }
    }

    /// Nearly all who speak to us are neighbours, and those are few.
    fn rank_of(&self, peer: Incarnation) -> Option<usize> {
        let is_it = |&rank: &usize| self.view.members[rank].worker.incarnation == peer;
        self.neighbours.iter().copied().find(is_it).or_else(|| self.view.rank_of(peer))
    }

    pub(crate) fn send(&mut self, rank: usize, body: Body) {
        self.reply(self.view.members[rank].worker.incarnation, body);
    }

    fn reply(&mut self, to: Incarnation, body: Body) {
        let message = Message { run: self.view.run, ring: self.view.ring, body };
        self.outputs.push_back(Output::Send { to, message });
    }

    fn gossip(&mut self, body: &Body) {
        for rank in self.neighbours.clone() {
            self.send(rank, body.clone());
        }
    }
}

//! One worker's side of the protocol.
//!
//! Whoever drives a [`Member`] feeds it events, calls [`Member::tick`] after each batch of them and
//! at least every [`Member::tick_interval`], and carries out its [`Output`]s in order. Messages may
//! be delayed, reordered or duplicated. If one is lost, or a piece of a gradient is, its sender
//! must come to `suspect` the recipient, who may still be in an earlier ring and so not care.

mod changing;
mod stepping;
mod storing;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use crate::backoff::Backoff;
use crate::ballot::{self, Ballot, Summary};
use crate::blocked::Blocked;
use crate::change::Change;
use crate::decide::Request;
use crate::lateness::Lateness;
use crate::message::{Body, Message};
use crate::record::{Attempt, Incarnation, Position, Record, RingId, Worker};
use crate::set::MemberSet;
use crate::tally::{Progress, Report};

#[derive(Clone, Copy, Debug)]
pub struct Timing {
    pub patience: Duration,
    pub step_timeout: Duration,
}

/// The attempt that we were ready with has committed.
#[derive(Clone, Debug)]
pub struct Commit {
    pub attempt: Attempt,
    /// Over all members. `None` if we learnt of the commit other than from the vote.
    pub summary: Option<Summary>,
    /// Some worker may come to ask for this turn, or for those kept before it.
    pub keep_history: bool,
}

/// What the store held.
#[derive(Clone, Debug)]
pub struct Stored {
    pub version: u64,
    pub record: Option<Arc<Record>>,
    /// The store has restarted since `record` was written, and may have lost a later one.
    pub is_doubtful: bool,
}

#[derive(Clone, Debug)]
pub enum Output {
    Send {
        to: Incarnation,
        message: Message,
    },
    Commit(Commit),
    /// There is a new record. Any attempt of an earlier ring that has not committed is void.
    Ring(Arc<Record>),
    /// Answer with [`Member::store_read`]. One call to the store is outstanding at a time.
    ReadStore,
    /// Answer with [`Member::store_swapped`].
    SwapStore {
        version: u64,
        record: Arc<Record>,
    },
    /// The store holds this later record, which may not have taken effect. Ask its members for
    /// theirs, and [`offer`](Member::offer) that.
    Seek(Arc<Record>),
    /// The store has lost the record, so newcomers cannot find the ring through it.
    StoreForgot,
    /// The store holds another run of this job. This one can never change its ring again.
    Replaced,
}

#[derive(Clone, Debug)]
enum Phase {
    Stepping(Ballot),
    /// We have reported, and will never again vote or send a gradient in this ring.
    Stopped(Box<Change>),
    /// We have no seat in this ring.
    Outside,
}

#[derive(Clone, Debug)]
enum StoreCall {
    /// `dead` are the members that we knew to be dead when we called.
    Read {
        asked_in: RingId,
        held_requests: bool,
        dead: MemberSet,
    },
    Swap,
}

#[derive(Clone, Debug)]
pub struct Member {
    me: Worker,
    timing: Timing,
    record: Arc<Record>,
    /// Our place in `record.members`, unless we are outside.
    place: usize,
    /// Those that we gossip with: our neighbours in the schedule and in the tree of votes.
    neighbours: BTreeSet<usize>,
    phase: Phase,
    position: Position,
    progress: Progress,
    /// Our last attempt's turn has ended without us, and only its replay tells whether we counted.
    unsettled: bool,
    /// Since when our caller has been waiting for this turn.
    handed_in: Option<Duration>,
    lateness: Option<Lateness>,
    backoff: Backoff,
    requests: Vec<Request>,
    /// The residual norms that we have heard, ours among them.
    norms: BTreeMap<Incarnation, f64>,
    store_call: Option<StoreCall>,
    store_watched: Duration,
    /// The store has answered since we took on our first request, so a change would not stall.
    store_is_up: bool,
    /// The version at which the store was found to have lost our record, and our turn at the time.
    store_forgot: Option<(u64, u64)>,
    asked_for_record: Option<Duration>,
    outputs: VecDeque<Output>,
}

impl Member {
    /// A worker that has just started. If `record` does not seat it, it is outside until one does,
    /// and must have had `record` from another worker: that in the store may never take effect.
    pub fn new(me: Worker, timing: Timing, record: Arc<Record>, now: Duration) -> Self {
        let mut member = Self {
            me,
            timing,
            record: record.clone(),
            place: 0,
            neighbours: BTreeSet::new(),
            phase: Phase::Outside,
            position: Position::default(),
            progress: Progress::Partial,
            unsettled: false,
            handed_in: None,
            lateness: None,
            backoff: Backoff::default(),
            requests: Vec::new(),
            norms: BTreeMap::new(),
            store_call: None,
            store_watched: now,
            store_is_up: false,
            store_forgot: None,
            asked_for_record: None,
            outputs: VecDeque::new(),
        };
        member.enter(record, now);
        member
    }

    pub fn poll(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn record(&self) -> &Arc<Record> {
        &self.record
    }

    pub fn position(&self) -> Position {
        self.position
    }

    pub fn place(&self) -> Option<usize> {
        (!matches!(self.phase, Phase::Outside)).then_some(self.place)
    }

    pub fn is_stopped(&self) -> bool {
        matches!(self.phase, Phase::Stopped(_))
    }

    /// Whether our ring has stopped, and the next is overdue. It then needs every absent worker.
    pub fn is_stalled(&self, now: Duration) -> bool {
        matches!(&self.phase, Phase::Stopped(change) if change.is_stalled(now))
    }

    /// Whether we have stayed away for long enough to ask a ring that is not stalled for a seat.
    pub fn is_rested(&self, now: Duration) -> bool {
        self.backoff.is_over(now)
    }

    /// The attempt that we may send gradients for. The driver must send none while this is `None`.
    pub fn attempt(&self) -> Option<Attempt> {
        let level = self.position.turn >= self.record.start.turn;
        (matches!(self.phase, Phase::Stepping(_)) && level)
            .then(|| self.position.attempt(self.record.ring))
    }

    /// Whether our next turn may commit, or have committed, with what we have already sent.
    pub fn in_doubt(&self) -> bool {
        match &self.phase {
            _ if self.unsettled => true,
            Phase::Stopped(change) if change.tally.dooms(self.position.turn) => false,
            _ => self.progress != Progress::Partial,
        }
    }

    pub fn blocked(&self) -> Option<&Blocked> {
        match &self.phase {
            Phase::Stopped(change) => change.blocked.as_ref(),
            _ => None,
        }
    }

    /// The members that a slow turn is known to be waiting for.
    pub fn awaited(&self) -> Vec<&str> {
        let places = self.lateness.iter().flat_map(Lateness::awaited);
        places.map(|place| self.record.name(place)).collect()
    }

    /// The members that a slow turn has not heard from, though `patience` has not yet run out.
    pub fn silent(&self) -> Vec<&str> {
        let places = self.lateness.iter().flat_map(Lateness::silent);
        places.map(|place| self.record.name(place)).collect()
    }

    /// `peer` has been quiet for a while. This only names it, in case a slow turn wonders why.
    pub fn miss(&mut self, peer: Incarnation) {
        if let Some((lateness, place)) = self.lateness.as_mut().zip(self.record.place_of(peer)) {
            lateness.miss(place);
        }
    }

    /// Adds the members that we exchange gradients with to those that we watch and gossip with.
    /// Call it after each [`Output::Ring`].
    pub fn meet(&mut self, places: impl IntoIterator<Item = usize>) {
        for place in places {
            if place != self.place && self.neighbours.insert(place) {
                self.send(place, Body::Announce);
            }
        }
    }

    /// The driver must keep a connection to each, and [`suspect`](Self::suspect) those that fail.
    pub fn neighbours(&self) -> impl Iterator<Item = &Worker> {
        self.neighbours.iter().map(|&place| &self.record.members[place].worker)
    }

    /// We have caught up to `position`, by replay or from a copy of the model.
    pub fn caught_up(&mut self, position: Position) {
        assert!(self.progress == Progress::Partial, "caught up in the middle of an attempt");
        assert!(
            self.place().is_none() || position.turn <= self.record.start.turn,
            "a ring cannot have committed a turn without one of its members"
        );
        (self.position, self.handed_in, self.unsettled) = (position, None, false);
        // The next ring needs a level member, and we may since have become the only one.
        if let Phase::Stopped(change) = &mut self.phase {
            let report = Report { position, progress: Progress::Partial };
            change.gossip.has_news |=
                change.tally.reports.entry(report).or_default().insert(self.place);
        }
    }

    pub fn receive(&mut self, from: Incarnation, message: Message, now: Duration) {
        let Message { run, ring, body } = message;
        if run != self.record.run {
            return;
        }
        // Whoever is in a ring knows that its record has taken effect.
        if let Some(record) = self.successor().filter(|record| record.ring == ring) {
            self.enter(record.clone(), now);
        }
        let (theirs, ours) = (ring.number, self.record.ring.number);
        let sender = self.record.place_of(from).filter(|_| ring == self.record.ring);
        match (body, sender) {
            (Body::Record(record), _) => self.offer(record, now),
            (Body::WantRecord, _) if theirs < ours => {
                self.reply(from, Body::Record(self.record.clone()));
            }
            _ if theirs < ours => self.reply(from, Body::Announce),
            _ if theirs > ours => self.ask_for_record(from, now),
            (_, None) | (Body::Announce, _) => {}
            _ if self.place().is_none() => {}
            (Body::Vote { turn, vote, norm }, Some(sender)) => {
                self.norms.insert(from, norm);
                if turn == self.position.turn && ballot::parent(sender) == Some(self.place) {
                    self.count(sender, vote, now);
                }
            }
            (Body::Commit { turn, vote, norm }, Some(_)) => {
                self.norms.insert(from, norm);
                if turn == self.position.turn {
                    self.announce(vote, now);
                }
            }
            (Body::WantRecord, Some(_)) => {
                if let Phase::Stopped(change) = &self.phase
                    && let Some(successor) = change.successor.clone()
                {
                    self.reply(from, Body::Successor(successor));
                }
            }
            (Body::Successor(successor), Some(_)) => self.back(successor, now),
            (Body::Waiting(roll), Some(_)) => self.hear_roll(&roll, now),
            (Body::Stopped(tally), Some(sender)) => self.hear_tally(sender, &tally, now),
        }
    }

    pub fn tick(&mut self, now: Duration) {
        match self.phase {
            Phase::Stepping(_) => self.tick_stepping(now),
            Phase::Stopped(_) => self.tick_stopped(now),
            Phase::Outside => {}
        }
    }

    pub fn tick_interval(&self) -> Duration {
        Duration::from_millis(if self.is_stopped() { 10 } else { 250 })
    }

    fn send(&mut self, place: usize, body: Body) {
        self.reply(self.record.members[place].worker.incarnation, body);
    }

    fn reply(&mut self, to: Incarnation, body: Body) {
        let message = Message { run: self.record.run, ring: self.record.ring, body };
        self.outputs.push_back(Output::Send { to, message });
    }

    fn gossip(&mut self, body: &Body) {
        for place in self.neighbours.clone() {
            self.send(place, body.clone());
        }
    }
}

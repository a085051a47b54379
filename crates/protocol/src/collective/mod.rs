//! Small collectives between steps: every caller is given the same list of contributions.
//!
//! Sums, broadcasts and barriers are all computed from that list. A collective is named by a
//! [`Key`], so a worker that replays old steps asks for the very answers that the others got.
//!
//! Each is one instance of Paxos over the commit tree, whose quorum is every member not known to be
//! dead. Offers go up, the root's proposal comes down, acceptances go up, and the decision comes
//! down. When the view changes or a member is found dead, the [`Term`] changes and the instance
//! starts over. Leaving out the dead needs no view change, so a ring that is below `min_workers`
//! still gets through its collectives to the next step, where it can give a joiner its model.
//!
//! A member's thread speaks for its caller. It waits for a contribution only while one is to be
//! expected: see [`Collectives::awaits_caller`].

mod instance;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use self::instance::{Body, Instance, Offer, Tree};
use crate::view::{Incarnation, Peer, View};

/// Messages may be lost, so those that are unanswered for this long are sent again.
const RESEND_AFTER: Duration = Duration::from_millis(200);
/// What an answer takes to keep, besides its contributions.
const BYTES_PER_ENTRY: usize = 64;

/// The collective that is the `index`th after the round before `round`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    pub round: u64,
    pub index: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Contribution {
    pub worker: String,
    pub bytes: Arc<ByteBuf>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    Gathered(Arc<Vec<Contribution>>),
    /// Others may have been given an answer, but no member can say which.
    Forgotten,
}

impl Answer {
    fn bytes(&self) -> usize {
        let Self::Gathered(all) = self else { return BYTES_PER_ENTRY };
        BYTES_PER_ENTRY + all.iter().map(|one| BYTES_PER_ENTRY + one.bytes.len()).sum::<usize>()
    }
}

/// Who must agree: the members of a view, less those known to be dead. Within a view `dead` only
/// grows, and a proposal needs offers from all under the same set, so proposals are ordered.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Term {
    view: u32,
    dead: BTreeSet<Incarnation>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    term: Term,
    key: Key,
    body: Body,
}

impl Message {
    /// Equal for a message and its retransmissions.
    pub fn id(&self) -> (Key, u32, usize, u8) {
        (self.key, self.term.view, self.term.dead.len(), self.body.kind())
    }
}

/// What this worker's caller is doing.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Progress {
    /// It has been given every round before this one, and has not begun to hand in a gradient.
    Before(u64),
    HandingIn,
    /// It has handed in its gradient for this round, and waits for the outcome.
    Awaiting(u64),
}

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// How long a member waits for its own caller, before it says that there is no contribution.
    pub caller_timeout: Duration,
    /// Of the answers that are kept for workers that replay.
    pub kept_bytes: usize,
}

pub struct Collectives {
    me: Peer,
    limits: Limits,
    view: Arc<View>,
    term: Term,
    /// `None` while we are not a member.
    tree: Option<Tree>,
    /// Of any answer to this key or a later one, we hold the proposal.
    vouches_from: Key,
    /// The round whose collectives the caller is making, in step with the others' callers.
    caller_round: Option<u64>,
    /// The caller took part in the round before, and has not kept the others waiting too long.
    caller_is_expected: bool,
    undecided: BTreeMap<Key, Instance>,
    answers: BTreeMap<Key, Answer>,
    answer_bytes: usize,
    /// Answers to earlier keys have been dropped, to stay within [`Limits::kept_bytes`].
    kept_from: Key,
    outbox: Vec<(Peer, Message)>,
}

impl Collectives {
    /// Only the workers that start a job are members of the first view that they see.
    pub fn new(me: Peer, view: Arc<View>, limits: Limits) -> Self {
        let term = Term { view: view.ring.number, dead: BTreeSet::new() };
        let tree = Tree::new(&view, &term.dead, me.incarnation);
        let round = view.start.round;
        Self {
            vouches_from: Key { round, index: 0 },
            caller_round: tree.as_ref().map(|_| round),
            caller_is_expected: tree.is_some(),
            me,
            limits,
            view,
            term,
            tree,
            undecided: BTreeMap::new(),
            answers: BTreeMap::new(),
            answer_bytes: 0,
            kept_from: Key { round: 0, index: 0 },
            outbox: Vec::new(),
        }
    }

    /// Every view that takes effect must be given, whether or not we are in it.
    pub fn enter(&mut self, view: Arc<View>) {
        if view.ring.number <= self.term.view {
            return;
        }
        if self.tree.is_none() || view.ring.number != self.term.view + 1 {
            // Answers may have been decided without us, up to the round that this view starts at.
            self.vouches_from = Key { round: view.start.round + 1, index: 0 };
        }
        self.term.view = view.ring.number;
        self.term.dead.retain(|&dead| view.rank_of(dead).is_some());
        self.view = view;
        self.start_over();
    }

    /// Its host refuses connections. `stored` is the store's view, as read after that was found.
    ///
    /// Before it died it may have evicted us, and decided with others, of whom we know nothing.
    pub fn note_dead(&mut self, peer: Incarnation, stored: &View) {
        let is_current = stored.run == self.view.run && stored.ring.number >= self.term.view;
        if is_current && stored.rank_of(self.me.incarnation).is_some() {
            self.leave_out(peer);
        }
    }

    fn leave_out(&mut self, peer: Incarnation) {
        let is_other_member = peer != self.me.incarnation && self.view.rank_of(peer).is_some();
        if is_other_member && self.term.dead.insert(peer) {
            self.start_over();
        }
    }

    /// The caller has been given `round`. `counted` is `None` for a refusal, which lists nobody.
    pub fn note_delivered(&mut self, round: u64, counted: Option<bool>) {
        self.caller_round = Some(round + 1);
        self.caller_is_expected = counted.unwrap_or(self.caller_is_expected);
    }

    /// The round for the caller's next key. `None` from when it is given a copy of the model until
    /// its next step, since it cannot know how many collectives the others have made meanwhile.
    pub fn caller_round(&self, next_round: u64) -> Option<u64> {
        self.caller_round.filter(|&round| round == next_round)
    }

    /// The caller's contribution. It counts unless we have already said that there is none.
    pub fn contribute(&mut self, key: Key, bytes: Vec<u8>, now: Duration) {
        let own = Contribution { worker: self.me.name.clone(), bytes: Arc::new(bytes.into()) };
        if let Some(instance) = self.open(key, now) {
            instance.own.get_or_insert(own);
        }
    }

    pub fn answer(&self, key: Key) -> Option<&Answer> {
        let is_dropped = key < self.kept_from && !self.undecided.contains_key(&key);
        self.answers.get(&key).or(is_dropped.then_some(&Answer::Forgotten))
    }

    /// A worker outside the ring asks. If there is no answer yet, we see to it that there will be.
    pub fn query(&mut self, key: Key, now: Duration) -> Option<Answer> {
        if self.tree.is_some() {
            self.open(key, now);
        }
        self.answer(key).cloned()
    }

    /// The keys that we must [`query`](Self::query) a member for, since we are not one.
    pub fn to_query(&self) -> Vec<Key> {
        let wanted = self.undecided.iter().filter(|(_, instance)| instance.own.is_some());
        wanted.map(|(&key, _)| key).filter(|_| self.tree.is_none()).collect()
    }

    /// What another worker knows to have been decided.
    pub fn learn(&mut self, key: Key, answer: Answer) {
        self.decide(key, answer, None);
    }

    pub fn receive(&mut self, from: Incarnation, message: Message, now: Duration) {
        let Message { term, key, body } = message;
        if let Body::Decided(answer) = body {
            return self.decide(key, answer, Some(from));
        }
        if let Some(answer) = self.answer(key) {
            return self.send(from, key, Body::Decided(answer.clone()));
        }
        if term.view != self.term.view || self.tree.is_none() {
            return;
        }
        term.dead.iter().for_each(|&dead| self.leave_out(dead));
        self.open(key, now);
        if term != self.term {
            return self.send(from, key, Body::Open);
        }
        if let (Some(instance), Some(tree)) = (self.undecided.get_mut(&key), &self.tree) {
            instance.receive(from, body, tree, (term.view, term.dead.len()));
        }
    }

    /// Whether [`poll`](Self::poll) must be called even though nothing happens.
    pub fn is_active(&self) -> bool {
        match self.tree {
            Some(_) => !self.undecided.is_empty(),
            None => !self.to_query().is_empty(),
        }
    }

    /// Does what has become possible, and returns the messages to send. Call it after any event.
    pub fn poll(&mut self, progress: Progress, now: Duration) -> Vec<(Peer, Message)> {
        for key in Vec::from_iter(self.undecided.keys().copied()) {
            let Some(tree) = self.tree.clone() else { break };
            let offer = self.own_offer(key, progress, now);
            let ballot = (self.term.view, self.term.dead.len());
            let Some(instance) = self.undecided.get_mut(&key) else { continue };
            let (sends, decided) = instance.advance(offer, &tree, ballot, now);
            sends.into_iter().for_each(|(to, body)| self.send(to, key, body));
            if let Some(answer) = decided {
                self.decide(key, answer, None);
            }
        }
        std::mem::take(&mut self.outbox)
    }

    /// `None` while our caller may yet contribute.
    fn own_offer(&mut self, key: Key, progress: Progress, now: Duration) -> Option<Offer> {
        let instance = self.undecided.get(&key)?;
        if instance.own.is_none() && self.awaits_caller(key, progress) {
            if now < instance.opened + self.limits.caller_timeout {
                return None;
            }
            self.caller_is_expected = false;
        }
        Some(instance.offer(key >= self.vouches_from))
    }

    /// Only a caller that took part in the last step is waited for, and only until it begins the
    /// next. So nobody waits for one that replays, was skipped, has just joined, or makes no call.
    fn awaits_caller(&self, key: Key, progress: Progress) -> bool {
        match progress {
            Progress::Before(round) => {
                self.caller_is_expected && self.caller_round(round) == Some(key.round)
            }
            Progress::HandingIn => false,
            Progress::Awaiting(round) => key.round == round + 1,
        }
    }

    fn open(&mut self, key: Key, now: Duration) -> Option<&mut Instance> {
        let is_undecided = self.answer(key).is_none();
        is_undecided.then(|| self.undecided.entry(key).or_insert_with(|| Instance::new(now)))
    }

    fn start_over(&mut self) {
        self.tree = Tree::new(&self.view, &self.term.dead, self.me.incarnation);
        self.undecided.values_mut().for_each(Instance::start_over);
    }

    fn decide(&mut self, key: Key, answer: Answer, from: Option<Incarnation>) {
        // Unless we are waiting for it, it is an echo of one that we have, or have dropped.
        if self.undecided.remove(&key).is_none() {
            return;
        }
        let neighbours = self.tree.iter().flat_map(Tree::neighbours);
        for to in Vec::from_iter(neighbours.filter(|&to| Some(to) != from)) {
            self.send(to, key, Body::Decided(answer.clone()));
        }
        // First, so that the newest answer stays until the caller has read it, however large.
        while self.answer_bytes + answer.bytes() > self.limits.kept_bytes
            && let Some((old, dropped)) = self.answers.pop_first()
        {
            self.answer_bytes -= dropped.bytes();
            self.kept_from = self.kept_from.max(Key { index: old.index + 1, ..old });
        }
        self.answer_bytes += answer.bytes();
        self.answers.insert(key, answer);
    }

    fn send(&mut self, to: Incarnation, key: Key, body: Body) {
        if let Some(rank) = self.view.rank_of(to) {
            let message = Message { term: self.term.clone(), key, body };
            self.outbox.push((self.view.members[rank].worker.clone(), message));
        }
    }
}

//! Small collectives between steps: every caller is given the same list of contributions.
//!
//! Sums, broadcasts and barriers are all computed from that list. A collective is named by a
//! [`Key`], so a worker that replays old steps asks for the very answers that the others got.
//!
//! Each is one instance of Paxos over the commit tree, whose quorum is every member of the view.
//! Offers go up, the root's proposal comes down, acceptances go up, and the decision comes down.
//! When the view changes, the instance starts over.
//!
//! Only a view can leave a member out, since a firewall can make the living look dead, and only one
//! side of a cut gets its view. A ring that is below `min_workers` is given a short one, and so
//! still gets through its collectives to the next step, where it can give a joiner its model.
//!
//! A member's thread speaks for its caller (`caller`), and the root for the evicted (`absentees`).
//! Each offers a contribution, or the [`Absence`] that explains why there is none. So all callers
//! also agree on who is missing, and on whether the call has timed out. A new answer needs a member
//! that can vouch that there is no other (`witness`).

mod absentees;
mod caller;
mod instance;
mod witness;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use self::absentees::Absentees;
use self::caller::{Caller, Standing};
pub use self::caller::{Place, Progress};
use self::instance::{Body, Instance, Offer, Tree};
use self::witness::Witness;
use crate::view::{Incarnation, Peer, View};

/// Messages may be lost, so those that are unanswered for this long are sent again.
const RESEND_AFTER: Duration = Duration::from_millis(200);
/// What an answer takes to keep, besides its contributions.
const BYTES_PER_ENTRY: usize = 64;
/// Of the later answers that go with one that a worker has asked for.
const READ_AHEAD_BYTES: usize = 64 << 10;

/// The collective that is the `index`th after the round before `round`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    pub round: u64,
    pub index: u64,
}

impl Key {
    /// Where callers meet when their scripts end before `round`, whatever calls each has made.
    pub fn last_of(round: u64) -> Self {
        Self { round, index: u64::MAX }
    }
}

/// For whom a collective waits, and how long. It always waits for those that counted in the last
/// step, and never for one that is gone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Wait {
    /// For a worker that was skipped or evicted too, while it is heard from and can replay.
    pub for_behind: bool,
    pub timeout: Duration,
    /// The caller's step of this round has been refused. [`Collectives::contribute`] sets it.
    pub follows_abort: bool,
}

impl Wait {
    pub fn new(for_behind: bool, timeout: Duration) -> Self {
        Self { for_behind, timeout, follows_abort: false }
    }
}

/// Why a worker has made no contribution.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Absence {
    /// It had been given the step before, and did not come in time.
    Late,
    /// It had not, or was evicted, or the collective did not wait for it.
    Behind,
    /// Its caller went on without making this call.
    Passed,
    /// It will never make this call. The dead are not listed at all.
    Gone,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Contribution {
    pub worker: String,
    pub bytes: Result<Arc<ByteBuf>, Absence>,
}

impl Contribution {
    fn absent(worker: &Peer, why: Absence) -> Self {
        Self { worker: worker.name.clone(), bytes: Err(why) }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    Gathered(Arc<Vec<Contribution>>),
    /// Others may have been given an answer, but no member can say which.
    Forgotten,
}

impl Answer {
    fn is_deserted(&self) -> bool {
        matches!(self, Self::Gathered(all) if all.iter().all(|one| one.bytes == Err(Absence::Gone)))
    }

    fn bytes(&self) -> usize {
        let Self::Gathered(all) = self else { return BYTES_PER_ENTRY };
        let given = all.iter().flat_map(|one| &one.bytes).map(|bytes| bytes.len());
        BYTES_PER_ENTRY * (1 + all.len()) + given.sum::<usize>()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    /// The number of the sender's view.
    view: u32,
    key: Key,
    wait: Wait,
    body: Body,
}

impl Message {
    /// Equal for a message and its retransmissions.
    pub fn id(&self) -> (Key, u32, u8) {
        (self.key, self.view, self.body.kind())
    }

    /// Whether no answer depends on the message of this `id`.
    pub fn is_aside((.., kind): (Key, u32, u8)) -> bool {
        kind >= Body::FIRST_ASIDE
    }

    pub fn is_decision(&self) -> bool {
        matches!(self.body, Body::Decided(_))
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The longest wait of a collective that does not wait for those that are behind.
    pub step_timeout: Duration,
    /// An evicted worker that has answered no call for this long is gone.
    pub heartbeat_timeout: Duration,
    /// Of the answers that are kept for workers that replay.
    pub kept_bytes: usize,
    /// The same of the latest round alone. A call in pieces is made again from its first.
    pub round_bytes: usize,
}

pub struct Collectives {
    me: Peer,
    limits: Limits,
    view: Arc<View>,
    /// `None` while we are not a member.
    tree: Option<Tree>,
    witness: Witness,
    caller: Caller,
    absentees: Absentees,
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
        let tree = Tree::new(&view, me.incarnation);
        let round = view.start.round;
        Self {
            witness: Witness::new(Key { round, index: 0 }, false),
            caller: Caller::new(round, tree.is_some()),
            absentees: Absentees::default(),
            me,
            limits,
            view,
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
        if view.ring.number <= self.view.ring.number {
            return;
        }
        let tree = Tree::new(&view, self.me.incarnation);
        if self.tree.is_none() || tree.is_none() || view.ring.number != self.view.ring.number + 1 {
            // Answers may have been decided without us, up to the round that this view starts at.
            let asks = tree.is_some() && view.members.len() > 1;
            self.witness = Witness::new(Key { round: view.start.round + 1, index: 0 }, asks);
        }
        self.witness.ask_at_once();
        self.tree = tree;
        self.absentees.enter(&view, self.tree.as_ref().is_some_and(Tree::is_root));
        self.undecided.values_mut().for_each(Instance::start_over);
        self.view = view;
    }

    /// The caller has been given `round`, whose `roll` is those that may lead and those that abstained.
    /// It may have taken part with no gradient. A refusal says nothing of that.
    pub fn note_delivered(&mut self, round: u64, roll: [&[String]; 2], took_part: Option<bool>) {
        self.caller.note_delivered(round, roll, took_part);
    }

    /// The caller has been given a copy of the model, as it was before `round`.
    pub fn note_copied(&mut self, round: u64) {
        self.caller.note_copied(round);
    }

    /// The caller's step has been refused, and it is still before the same round.
    pub fn note_aborted(&mut self) {
        self.caller.aborted_in = Some(self.caller.place.round);
    }

    pub fn place(&self) -> &Place {
        &self.caller.place
    }

    /// The caller's contribution. It counts unless we have already said that there is none, or the
    /// caller has lost its place, and so only listens. It does that until a call has only listeners.
    pub fn contribute(&mut self, key: Key, bytes: Vec<u8>, wait: Wait, now: Duration) {
        let last = key.index.checked_sub(1).and_then(|index| self.answer(Key { index, ..key }));
        if last.is_some_and(Answer::is_deserted) {
            self.caller.stop_listening(key.round);
        }
        let wait = Wait { follows_abort: self.caller.aborted_in == Some(key.round), ..wait };
        let may_count = self.caller.note_call(key);
        let bytes = may_count.then(|| Arc::new(bytes.into())).ok_or(Absence::Gone);
        let own = Contribution { worker: self.me.name.clone(), bytes };
        if let Some(instance) = self.open(key, wait, now) {
            instance.own.get_or_insert(own);
            instance.due.get_or_insert(now.saturating_add(wait.timeout));
        }
    }

    /// Whether the timeout that our caller gave has run out, and there is no answer.
    pub fn is_overdue(&self, key: Key, now: Duration) -> bool {
        self.undecided.get(&key).and_then(|instance| instance.due).is_some_and(|due| now >= due)
    }

    pub fn answer(&self, key: Key) -> Option<&Answer> {
        let is_dropped = key < self.kept_from && !self.undecided.contains_key(&key);
        self.answers.get(&key).or(is_dropped.then_some(&Answer::Forgotten))
    }

    /// A worker outside the ring asks. If there is no answer yet, we see to it that there will be.
    pub fn query(&mut self, key: Key, wait: Wait, now: Duration) -> Option<Answer> {
        if self.tree.is_some() {
            self.open(key, wait, now);
        }
        self.answer(key).cloned()
    }

    /// The answers that follow `key`, for a worker that replays. With a round trip for each, it
    /// might never gain on the ring.
    pub fn answers_after(&self, key: Key) -> Vec<(Key, Answer)> {
        let later = self.answers.range((Bound::Excluded(key), Bound::Unbounded));
        let mut bytes = 0;
        let fitting = later.take_while(|(_, answer)| {
            bytes += answer.bytes();
            bytes <= READ_AHEAD_BYTES
        });
        fitting.map(|(&key, answer)| (key, answer.clone())).collect()
    }

    /// Keeps those for our caller. The next answer that it waits for makes room for them.
    pub fn learn_ahead(&mut self, answers: Vec<(Key, Answer)>) {
        for (key, answer) in answers {
            if self.answer(key).is_none() && !self.undecided.contains_key(&key) {
                self.answer_bytes += answer.bytes();
                self.answers.insert(key, answer);
            }
        }
    }

    /// The keys that we must [`query`](Self::query) a member for, since we are not one.
    pub fn to_query(&self) -> Vec<(Key, Wait)> {
        let wanted = self.undecided.iter().filter(|(_, instance)| instance.own.is_some());
        wanted
            .map(|(&key, instance)| (key, instance.wait))
            .filter(|_| self.tree.is_none())
            .collect()
    }

    /// What another worker knows to have been decided.
    pub fn learn(&mut self, key: Key, answer: Answer) {
        self.decide(key, answer, None);
    }

    /// The evicted workers that we must keep calling for their [`report`](Self::report).
    pub fn absentees(&self) -> impl Iterator<Item = &Peer> {
        self.absentees.to_call()
    }

    /// Whether this evicted worker's host refused our last call.
    pub fn has_refused(&self, peer: Incarnation) -> bool {
        self.absentees.has_refused(peer)
    }

    /// The collectives that still wait for this evicted worker.
    pub fn awaited_of(&self, peer: Incarnation) -> Vec<Key> {
        let awaits = |i: &Instance| i.wait.for_behind && !i.of_absentees.contains_key(&peer);
        self.undecided.iter().filter(|(_, instance)| awaits(instance)).map(|(&k, _)| k).collect()
    }

    /// Our part in each of these, except those that our caller has yet to come to.
    pub fn report(&self, keys: &[Key], progress: Progress) -> Vec<(Key, Contribution)> {
        let part = |key| match self.undecided.get(&key).and_then(|i| i.own.clone()) {
            Some(own) => Some(own),
            None => match self.caller.standing(key, progress) {
                Standing::Level | Standing::Behind => None,
                Standing::Passed => Some(Contribution::absent(&self.me, Absence::Passed)),
                Standing::Gone => Some(Contribution::absent(&self.me, Absence::Gone)),
            },
        };
        keys.iter().filter_map(|&key| Some((key, part(key)?))).collect()
    }

    pub fn hear_report(&mut self, from: Incarnation, report: Vec<(Key, Contribution)>) {
        self.absentees.note_heard(from);
        for (key, part) in report {
            if let Some(instance) = self.undecided.get_mut(&key) {
                instance.of_absentees.insert(from, part);
            }
        }
    }

    /// A call for a report, made over this time, has had no answer.
    pub fn miss_report(&mut self, from: Incarnation, call: Range<Duration>, is_dead: bool) {
        match is_dead {
            true => self.absentees.note_dead(from),
            false => self.absentees.note_unanswered(from, call, self.limits.heartbeat_timeout),
        }
    }

    pub fn receive(&mut self, from: Incarnation, message: Message, now: Duration) {
        let Message { view, key, wait, body } = message;
        if let Body::Decided(answer) = body {
            return self.decide(key, answer, Some(from));
        }
        let is_ours = view == self.view.ring.number && self.tree.is_some();
        match (body, self.answer(key)) {
            (Body::Enquire, _) if is_ours => self.testify(from, key),
            (Body::Testimony { listed, is_final }, _) if is_ours => {
                for key in self.witness.hear(key, listed, is_final) {
                    // Whoever has its answer replies with that.
                    if self.open(key, Wait::default(), now).is_none() {
                        self.witness.note_held(key);
                    }
                }
            }
            (Body::Enquire | Body::Testimony { .. }, _) => {}
            (_, Some(answer)) => self.send(from, key, Body::Decided(answer.clone())),
            (body, None) if is_ours => {
                self.open(key, wait, now);
                if let (Some(instance), Some(tree)) = (self.undecided.get_mut(&key), &self.tree) {
                    instance.receive(from, body, tree, view, now);
                }
            }
            _ => {}
        }
    }

    fn testify(&mut self, to: Incarnation, wanted: Key) {
        let accepted = self.undecided.iter().filter(|(_, instance)| instance.has_accepted());
        let held = self.answers.range(wanted..).map(|(&key, _)| key);
        let held = held.chain(accepted.map(|(&key, _)| key));
        let (from, listed) = self.witness.testify(wanted.max(self.kept_from), held);
        self.send(to, from, Body::Testimony { listed, is_final: !self.witness.is_asking() });
    }

    /// Whether we have just been admitted, and should soon hear what has been answered without us.
    pub fn awaits_testimony(&self, now: Duration) -> bool {
        self.witness.has_asked_for_under(self.limits.heartbeat_timeout, now)
    }

    /// Some of the workers that a slow collective is known to be waiting for.
    pub fn awaited(&self, now: Duration) -> Vec<String> {
        let slow = self.undecided.values().flat_map(|instance| instance.awaited(None, now));
        Vec::from_iter(BTreeSet::from_iter(slow))
    }

    /// Whether a collective waits for every member, so that a ring which has stopped needs a successor.
    ///
    /// Members close as soon as they have the job's last answer, which is then on its way to the rest.
    pub fn needs_every_member(&self, now: Duration) -> bool {
        self.tree.is_some() && self.undecided.values().any(|it| !it.is_about_to_end(now))
    }

    /// Whether [`poll`](Self::poll) must be called even though nothing happens.
    pub fn is_active(&self) -> bool {
        match self.tree {
            Some(_) => !self.undecided.is_empty() || self.witness.is_asking(),
            None => !self.to_query().is_empty(),
        }
    }

    /// Does what has become possible, and returns the messages to send. Call it after any event.
    pub fn poll(&mut self, progress: Progress, now: Duration) -> Vec<(Peer, Message)> {
        let wanted = Key { round: self.caller.place.round, index: 0 };
        if self.witness.asks(wanted, now) {
            for neighbour in Vec::from_iter(self.tree.iter().flat_map(Tree::neighbours)) {
                self.send(neighbour, wanted, Body::Enquire);
            }
        }
        for key in Vec::from_iter(self.undecided.keys().copied()) {
            let Some(tree) = self.tree.clone() else { break };
            let Some(offer) = self.own_offer(key, progress, now) else { continue };
            let ballot = self.view.ring.number;
            let Some(instance) = self.undecided.get_mut(&key) else { continue };
            let (sends, decided) = instance.advance(offer, &tree, ballot, now);
            if instance.has_proposal() {
                self.witness.note_held(key);
            }
            sends.into_iter().for_each(|(to, body)| self.send(to, key, body));
            if let Some(answer) = decided {
                self.decide(key, answer, None);
            }
        }
        std::mem::take(&mut self.outbox)
    }

    /// Or else whom the collective waits for: our caller or, if we are the root, an evicted worker.
    fn own_offer(
        &mut self,
        key: Key,
        progress: Progress,
        now: Duration,
    ) -> Option<Result<Offer, String>> {
        let instance = self.undecided.get(&key)?;
        let Wait { for_behind, timeout, follows_abort } = instance.wait;
        let timeout = if for_behind { timeout } else { timeout.min(self.limits.step_timeout) };
        let is_over = now >= instance.opened.saturating_add(timeout);

        if self.awaits_testimony(now) {
            return Some(Err(self.me.name.clone()));
        }

        // A short ring refuses each caller's step in its own time, so ours may yet make this call.
        let is_refused = follows_abort && self.view.is_short();
        let progress = match progress {
            Progress::Awaiting(round) if is_refused && round == key.round => {
                Progress::HandingIn(round)
            }
            _ => progress,
        };
        let absent = |why| Contribution::absent(&self.me, why);
        let mut parts = vec![match (&instance.own, self.caller.standing(key, progress)) {
            (Some(own), _) => own.clone(),
            (None, Standing::Passed) => absent(Absence::Passed),
            (None, Standing::Gone) => absent(Absence::Gone),
            (None, Standing::Behind) if !for_behind => absent(Absence::Behind),
            _ if !is_over => return Some(Err(self.me.name.clone())),
            _ if self.caller.place.round < key.round => absent(Absence::Behind),
            _ => absent(Absence::Late),
        }];
        for (peer, is_gone) in self.absentees.all().filter(|_| for_behind) {
            parts.push(match instance.of_absentees.get(&peer.incarnation) {
                Some(part) => part.clone(),
                None if is_gone => Contribution::absent(peer, Absence::Gone),
                None if is_over => Contribution::absent(peer, Absence::Behind),
                None => return Some(Err(peer.name.clone())),
            });
        }
        if parts[0].bytes == Err(Absence::Late) {
            self.caller.give_up_on();
        }
        Some(Ok(instance.offer(parts, self.witness.vouches_for(key))))
    }

    fn open(&mut self, key: Key, wait: Wait, now: Duration) -> Option<&mut Instance> {
        let is_undecided = self.answer(key).is_none();
        is_undecided.then(|| self.undecided.entry(key).or_insert_with(|| Instance::new(wait, now)))
    }

    fn decide(&mut self, key: Key, answer: Answer, from: Option<Incarnation>) {
        // Unless we are waiting for it, it is an echo of one that we have, or have dropped.
        let Some(instance) = self.undecided.remove(&key) else { return };
        self.witness.note_held(key);
        // The evicted would ask for it, but after the job's last there is nobody to ask.
        let neighbours = self.tree.iter().flat_map(Tree::neighbours);
        let waiting = neighbours.chain(instance.of_absentees.into_keys());
        for to in Vec::from_iter(waiting.filter(|&to| Some(to) != from)) {
            self.send(to, key, Body::Decided(answer.clone()));
        }
        // First, so that the newest answer stays until the caller has read it, however large.
        let Limits { kept_bytes, round_bytes, .. } = self.limits;
        let limit = |old: &Key| if old.round == key.round { round_bytes } else { kept_bytes };
        while let Some(limit) = self.answers.keys().next().map(limit)
            && self.answer_bytes + answer.bytes() > limit
            && let Some((old, dropped)) = self.answers.pop_first()
        {
            self.answer_bytes -= dropped.bytes();
            self.kept_from = self.kept_from.max(Key { index: old.index.saturating_add(1), ..old });
        }
        self.answer_bytes += answer.bytes();
        self.answers.insert(key, answer);
    }

    fn send(&mut self, to: Incarnation, key: Key, body: Body) {
        let members = self.view.members.iter().map(|member| &member.worker);
        let mut listed = members.chain(self.view.absent.iter().map(|absentee| &absentee.worker));
        if let Some(peer) = listed.find(|peer| peer.incarnation == to) {
            let wait = self.undecided.get(&key).map(|instance| instance.wait).unwrap_or_default();
            let view = self.view.ring.number;
            self.outbox.push((peer.clone(), Message { view, key, wait, body }));
        }
    }
}

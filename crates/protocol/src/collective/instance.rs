//! One member's part in one collective, until that is decided.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Answer, Contribution, Key, RESEND_AFTER, Wait};
use crate::commit_tree::{children, parent};
use crate::view::{Incarnation, View};

/// A decision takes less than this to follow its proposal, unless a member has failed.
const DECISION_COMES_WITHIN: Duration = Duration::from_secs(1);

/// Once a collective has waited this long, its members tell one another for whom.
const SLOW_AFTER: Duration = Duration::from_secs(2);
/// What a neighbour said of that holds for so long, unless it says it again.
const AWAITED_FOR: Duration = Duration::from_secs(1);
const MOST_AWAITED: usize = 32;

/// Orders proposals. It is the view's number.
pub type Ballot = u32;

/// Our neighbours in the commit tree. These are links of the ring, so a cut between two of them
/// leads to a view change.
#[derive(Clone)]
pub struct Tree {
    parent: Option<Incarnation>,
    children: Vec<Incarnation>,
}

impl Tree {
    pub fn new(view: &View, me: Incarnation) -> Option<Self> {
        let (rank, at) = (view.rank_of(me)?, |rank: usize| view.members[rank].worker.incarnation);
        let children = children(rank, view.members.len()).map(at).collect();
        Some(Self { parent: parent(rank).map(at), children })
    }

    pub fn is_root(&self) -> bool {
        self.parent.is_none()
    }

    pub fn neighbours(&self) -> impl Iterator<Item = Incarnation> {
        self.parent.iter().chain(&self.children).copied()
    }
}

/// All that a subtree knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    contributions: Vec<Contribution>,
    /// The latest proposal that any of it accepted. Someone may have been given that answer.
    accepted: Option<(Ballot, Answer)>,
    /// One of it would know, if an answer had been decided.
    vouched: bool,
}

impl Offer {
    fn merge(mut self, other: &Self) -> Self {
        self.contributions.extend_from_slice(&other.contributions);
        self.vouched |= other.vouched;
        let ballot = |offer: &Self| offer.accepted.as_ref().map(|&(ballot, _)| ballot);
        if ballot(other) > ballot(&self) {
            self.accepted.clone_from(&other.accepted);
        }
        self
    }

    fn into_proposal(self) -> Answer {
        match self.accepted {
            _ if !self.vouched => Answer::Forgotten,
            Some((_, answer)) => answer,
            None => Answer::Gathered(Arc::new(self.contributions)),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    /// This collective is under way, and the sender waits.
    Open,
    Offer(Offer),
    Propose(Answer),
    /// By the sender's whole subtree.
    Accepted,
    Decided(Answer),
    /// On the sender's side of the tree, it waits for these.
    Awaiting(Vec<String>),
    /// Which collectives from this one on may have been answered in earlier views?
    Enquire,
    /// Of those from this one on, only the `listed`. `is_final`: the sender will learn no more.
    Testimony {
        listed: Vec<Key>,
        is_final: bool,
    },
}

impl Body {
    pub const FIRST_ASIDE: u8 = 5;

    pub fn kind(&self) -> u8 {
        match self {
            Self::Open => 0,
            Self::Offer(_) => 1,
            Self::Propose(_) => 2,
            Self::Accepted => 3,
            Self::Decided(_) => 4,
            Self::Awaiting(_) => Self::FIRST_ASIDE,
            Self::Enquire => 6,
            Self::Testimony { .. } => 7,
        }
    }
}

pub struct Instance {
    pub own: Option<Contribution>,
    /// At the root, what evicted workers have reported.
    pub of_absentees: BTreeMap<Incarnation, Contribution>,
    /// As the first caller that we heard of asked.
    pub wait: Wait,
    pub opened: Duration,
    /// When our own caller's timeout runs out.
    pub due: Option<Duration>,
    accepted: Option<(Ballot, Answer)>,
    attempt: Attempt,
}

/// What holds only within one view.
#[derive(Default)]
struct Attempt {
    offers: BTreeMap<Incarnation, Offer>,
    has_proposal: bool,
    proposed_at: Option<Duration>,
    acceptances: BTreeSet<Incarnation>,
    /// The parent has been sent our latest word, and has not asked again.
    told_parent: bool,
    resend_at: Option<Duration>,
    /// Whom our own offer waits for.
    awaited_here: Option<String>,
    /// And whom each neighbour has named, and when.
    awaited_beyond: BTreeMap<Incarnation, (Vec<String>, Duration)>,
}

impl Instance {
    pub fn new(wait: Wait, opened: Duration) -> Self {
        let (of_absentees, attempt) = Default::default();
        Self { own: None, of_absentees, wait, opened, due: None, accepted: None, attempt }
    }

    pub fn start_over(&mut self) {
        self.attempt = Attempt::default();
    }

    pub fn is_about_to_end(&self, now: Duration) -> bool {
        let Attempt { has_proposal, proposed_at, .. } = self.attempt;
        has_proposal && proposed_at.is_none_or(|at| now < at + DECISION_COMES_WITHIN)
    }

    pub fn has_accepted(&self) -> bool {
        self.accepted.is_some()
    }

    /// In this view.
    pub fn has_proposal(&self) -> bool {
        self.attempt.has_proposal
    }

    /// If it is slow, whom it waits for, but for those that we know of from `except`.
    pub fn awaited(&self, except: Option<Incarnation>, now: Duration) -> Vec<String> {
        if self.attempt.has_proposal || now < self.opened + SLOW_AFTER {
            return Vec::new();
        }
        let beyond = self.attempt.awaited_beyond.iter();
        let beyond = beyond.filter(|&(&by, &(_, at))| Some(by) != except && now < at + AWAITED_FOR);
        let all = self.attempt.awaited_here.iter().chain(beyond.flat_map(|(_, (names, _))| names));
        all.take(MOST_AWAITED).cloned().collect()
    }

    pub fn offer(&self, contributions: Vec<Contribution>, vouched: bool) -> Offer {
        Offer { contributions, accepted: self.accepted.clone(), vouched }
    }

    /// A message of the current view.
    pub fn receive(
        &mut self,
        from: Incarnation,
        body: Body,
        tree: &Tree,
        ballot: Ballot,
        now: Duration,
    ) {
        let (is_parent, is_child) = (tree.parent == Some(from), tree.children.contains(&from));
        match body {
            Body::Open if is_parent => self.attempt.told_parent = false,
            Body::Offer(offer) if is_child => _ = self.attempt.offers.insert(from, offer),
            Body::Propose(answer) if is_parent => self.accept(ballot, answer),
            Body::Accepted if is_child => _ = self.attempt.acceptances.insert(from),
            Body::Awaiting(names) => _ = self.attempt.awaited_beyond.insert(from, (names, now)),
            _ => {}
        }
    }

    fn accept(&mut self, ballot: Ballot, answer: Answer) {
        self.attempt.told_parent = false;
        if !std::mem::replace(&mut self.attempt.has_proposal, true) {
            self.accepted = Some((ballot, answer));
            self.attempt.resend_at = None;
        }
    }

    /// Returns what to send, and at the root the answer once every member has accepted it.
    pub fn advance(
        &mut self,
        own: Result<Offer, String>,
        tree: &Tree,
        ballot: Ballot,
        now: Duration,
    ) -> (Vec<(Incarnation, Body)>, Option<Answer>) {
        let mut upwards = None;
        self.attempt.awaited_here = own.as_ref().err().cloned();
        let attempt = &self.attempt;
        if let Ok(own) = own
            && !attempt.has_proposal
            && !attempt.told_parent
            && attempt.offers.len() == tree.children.len()
        {
            let offer = attempt.offers.values().fold(own, Offer::merge);
            match tree.parent {
                Some(_) => upwards = Some(Body::Offer(offer)),
                None => self.accept(ballot, offer.into_proposal()),
            }
        }

        let attempt = &mut self.attempt;
        attempt.proposed_at = attempt.proposed_at.or(attempt.has_proposal.then_some(now));
        let proposal = self.accepted.as_ref().filter(|_| attempt.has_proposal).map(|(_, a)| a);
        if proposal.is_some() && attempt.acceptances.len() == tree.children.len() {
            if tree.parent.is_none() {
                return (Vec::new(), proposal.cloned());
            }
            upwards = (!attempt.told_parent).then_some(Body::Accepted);
        }
        attempt.told_parent |= upwards.is_some();

        let mut sends = Vec::new();
        if attempt.resend_at.is_none_or(|at| now >= at) {
            attempt.resend_at = Some(now + RESEND_AFTER);
            upwards.get_or_insert(Body::Open);
            sends.extend(tree.children.iter().filter_map(|&child| match proposal {
                Some(_) if attempt.acceptances.contains(&child) => None,
                Some(answer) => Some((child, Body::Propose(answer.clone()))),
                None => (!attempt.offers.contains_key(&child)).then_some((child, Body::Open)),
            }));
            let awaited = tree.neighbours().map(|to| (to, self.awaited(Some(to), now)));
            let awaited = awaited.filter(|(_, names)| !names.is_empty());
            sends.extend(awaited.map(|(to, names)| (to, Body::Awaiting(names))));
        }
        sends.extend(tree.parent.zip(upwards));
        (sends, None)
    }
}

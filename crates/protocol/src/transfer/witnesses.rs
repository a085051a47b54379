//! Before a snapshot is fetched, the members are asked for the digests of its chunks.
//!
//! Usually only a chunk's holder and its spare can speak for it, and they must agree. If any two
//! differ, or one is missing, the next snapshot is a *census*: every member hashes all of its state,
//! and the majority decides. One member's word is taken only if no other has a state to compare.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::message::{Effort, Manifest, Request, Response, Unreachable};
use super::sources::Sources;
use super::{Context, Outbox};
use crate::view::{Incarnation, Peer};

const ASKED_AT_ONCE: usize = 16;
/// A census of a large ring ends once every chunk's digest leads by this many members.
const ENOUGH_LEAD: usize = 8;
/// How long further witnesses are waited for, since the last one spoke: when two or more have
/// agreed and none has ever differed, when they are needed, and when no census could do better.
const WAIT_IF_UNANIMOUS: Duration = Duration::from_millis(250);
const WAIT_IF_NEEDED: Duration = Duration::from_secs(5);
const LONGEST_WAIT: Duration = Duration::from_secs(30);

#[derive(Debug, PartialEq)]
pub enum Verdict {
    /// Each chunk must have this digest.
    Agreed(Vec<u64>),
    /// A census, or another sponsor, may settle it.
    Unproven,
    /// All have spoken, and the header or some chunk has no majority.
    Tied,
}

/// What a joiner has learnt of the members' states, from one snapshot to the next.
#[derive(Clone, Default)]
pub struct Doubts {
    pub is_disputed: bool,
    pub outvoted: BTreeSet<Incarnation>,
    /// How many of each sponsor's snapshots lacked witnesses, or a holder of the right bytes.
    pub failures: BTreeMap<Incarnation, u32>,
}

impl Doubts {
    /// The least doubted member is asked first. None is ruled out, since it may alone be up to date.
    pub fn about(&self, member: Incarnation) -> u32 {
        self.failures.get(&member).unwrap_or(&0) + 2 * u32::from(self.outvoted.contains(&member))
    }
}

/// Who has given each digest of one thing.
#[derive(Clone, Default)]
struct Votes(BTreeMap<u64, Vec<Incarnation>>);

impl Votes {
    fn cast(&mut self, digest: u64, member: Incarnation) {
        self.0.entry(digest).or_default().push(member);
    }

    /// The digest that most have given, how many they are, and by how many it leads.
    fn leader(&self) -> (u64, usize, usize) {
        let counts = || self.0.iter().map(|(&digest, members)| (members.len(), digest));
        let (most, digest) = counts().max().unwrap_or_default();
        let (next, _) = counts().filter(|&(_, other)| other != digest).max().unwrap_or_default();
        (digest, most, most - next)
    }

    fn outvoted(&self) -> impl Iterator<Item = Incarnation> {
        let (winner, _, lead) = self.leader();
        let losers = self.0.iter().filter(move |&(&digest, _)| digest != winner && lead > 0);
        losers.flat_map(|(_, members)| members).copied()
    }
}

/// Where the least settled of the chunks and the outline stands.
#[derive(Default)]
struct Standing {
    votes: usize,
    lead: usize,
}

pub struct Witnesses {
    id: u64,
    round: u64,
    effort: Effort,
    /// Those that have yet to speak, and are not being asked just now.
    queue: VecDeque<Peer>,
    asked: BTreeSet<u64>,
    sources: Sources,
    outlines: Votes,
    /// Of those that have spoken.
    epochs: BTreeSet<Option<u64>>,
    chunks: Vec<Votes>,
    standing: Standing,
    /// How many have spoken for every chunk.
    thorough: usize,
    /// Some member has a state, but cannot speak for this snapshot.
    is_incomplete: bool,
    /// Two members have differed, over this snapshot or an earlier one.
    pub is_disputed: bool,
    heard: Duration,
}

impl Witnesses {
    /// `members` are asked in this order.
    pub fn new(
        manifest: &Manifest,
        members: VecDeque<Peer>,
        effort: Effort,
        is_disputed: bool,
        now: Duration,
    ) -> Self {
        Self {
            id: manifest.id,
            round: manifest.round(),
            effort,
            queue: members,
            asked: BTreeSet::new(),
            sources: Sources::default(),
            outlines: Votes::default(),
            epochs: BTreeSet::new(),
            chunks: vec![Votes::default(); manifest.outline.chunks().count()],
            standing: Standing::default(),
            thorough: 0,
            is_incomplete: false,
            is_disputed,
            heard: now,
        }
    }

    /// Asks further members, until there is a verdict.
    pub fn tick(&mut self, context: &Context, outbox: &mut Outbox) -> Option<Verdict> {
        let Context { view, now, .. } = *context;
        self.queue.retain(|peer| !self.sources.is_lost(peer.incarnation, view, now));
        let verdict = self.verdict(now);
        while verdict.is_none() && self.asked.len() < ASKED_AT_ONCE {
            let is_awake = |peer: &Peer| !self.sources.is_resting(peer.incarnation, now);
            let peer = self.queue.remove(self.queue.iter().position(is_awake)?)?;
            let (round, is_census) = (self.round, self.effort >= Effort::Census);
            self.asked.insert(outbox.ask(&peer, Request::Digests { round, is_census }));
        }
        verdict
    }

    pub fn answered(
        &mut self,
        from: &Peer,
        ticket: u64,
        answer: Result<Response, Unreachable>,
        now: Duration,
    ) {
        if !self.asked.remove(&ticket) {
            return;
        }
        self.sources.note_answer(from.incarnation, &answer, now);
        match answer {
            Ok(Response::Digests { id, digests, epoch }) => {
                self.epochs.insert(epoch);
                self.heard = now;
                self.count(from.incarnation, id, &digests);
            }
            Ok(Response::NotYet | Response::Away) | Err(_) => self.queue.push_back(from.clone()),
            Ok(Response::Lacking) => {}
            Ok(_) => self.is_incomplete = true,
        }
    }

    fn count(&mut self, member: Incarnation, id: u64, digests: &BTreeMap<usize, u64>) {
        self.outlines.cast(id, member);
        if id == self.id {
            let is_thorough = digests.len() == self.chunks.len();
            self.thorough += usize::from(is_thorough);
            self.is_incomplete |= !is_thorough && self.effort == Effort::Slices;
            for (&index, &digest) in digests.range(..self.chunks.len()) {
                self.chunks[index].cast(digest, member);
            }
        }
        self.standing = Standing { votes: usize::MAX, lead: usize::MAX };
        for thing in self.chunks.iter().chain([&self.outlines]) {
            let (_, votes, lead) = thing.leader();
            self.standing.votes = self.standing.votes.min(votes);
            self.standing.lead = self.standing.lead.min(lead);
            self.is_disputed |= thing.0.len() > 1;
        }
    }

    fn verdict(&self, now: Duration) -> Option<Verdict> {
        let (Standing { votes, lead }, quiet) = (&self.standing, now - self.heard);
        let unheard = self.queue.len() + self.asked.len();
        let (is_census, is_final) = (self.thorough > 0, unheard == 0 && !self.is_incomplete);
        let (outline, _, outline_lead) = self.outlines.leader();

        let has_majority = outline == self.id && *votes >= 2 && *lead > 0;
        let wait = if self.is_disputed { WAIT_IF_NEEDED } else { WAIT_IF_UNANIMOUS };
        let is_decided = *lead > unheard || *lead >= ENOUGH_LEAD;
        // Once some differ, it is worth a moment to learn who else does.
        let has_heard_all = !self.is_disputed || unheard == 0 || quiet >= WAIT_IF_UNANIMOUS;
        let is_settled = match is_census {
            true => (is_decided && has_heard_all) || quiet >= wait,
            false => !self.is_disputed,
        };
        let is_alone = is_final && self.thorough == 1 && outline == self.id && *lead > 0;
        if (has_majority && is_settled) || is_alone {
            return Some(Verdict::Agreed(self.chunks.iter().map(|it| it.leader().0).collect()));
        }
        // Some have loaded a checkpoint, and the rest are about to, or to fetch another copy.
        let is_in_a_rollback = self.epochs.len() > 1 || self.epochs.contains(&None);
        if is_final && is_census && !is_in_a_rollback && (outline_lead == 0 || outline == self.id) {
            return Some(Verdict::Tied);
        }
        let wait =
            if is_census || self.outlines.0.is_empty() { LONGEST_WAIT } else { WAIT_IF_NEEDED };
        (unheard == 0 || quiet >= wait).then_some(Verdict::Unproven)
    }

    pub fn spoken(&self) -> BTreeSet<Incarnation> {
        self.outlines.0.values().flatten().copied().collect()
    }

    /// Each chunk, with each member that has other bytes for it.
    pub fn wrong_chunks(&self) -> impl Iterator<Item = (usize, Incarnation)> {
        let chunks = self.chunks.iter().enumerate();
        chunks.flat_map(|(index, votes)| votes.outvoted().map(move |member| (index, member)))
    }

    /// The members whose states differ from the majority's.
    pub fn outvoted(&self) -> BTreeSet<Incarnation> {
        self.chunks.iter().chain([&self.outlines]).flat_map(Votes::outvoted).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use bytes::Bytes;

    use super::super::{Holders, Outline, Output};
    use super::*;
    use crate::history::tests::ring;
    use crate::view::Position;

    /// The verdict on a state of two chunks, whose members answer in order with these digests.
    fn verdict(answers: &[&[(usize, u64)]]) -> Option<Verdict> {
        verdict_in_epochs(answers, |_| 0)
    }

    fn verdict_in_epochs(answers: &[&[(usize, u64)]], epoch: fn(u64) -> u64) -> Option<Verdict> {
        let (view, now) = (Arc::new(ring(answers.len())), Duration::ZERO);
        let outline = Outline::new(Position::default(), Bytes::new(), Bytes::new(), 40_000, true);
        let manifest =
            Manifest { id: 1, outline: Arc::new(outline), holders: Holders::members_of(&view) };
        let members = view.members.iter().map(|member| member.worker.clone()).collect();
        let context = Context {
            me: &view.members[0].worker,
            view: &view,
            position: Position::default(),
            is_caught_up: false,
            wanted: Some(0),
            has_voted: false,
            is_exchanging: false,
            is_blocked: false,
            epoch: Some(0),
            is_leaving: false,
            now,
        };
        let mut witnesses = Witnesses::new(&manifest, members, Effort::Slices, false, now);
        let mut outbox = Outbox::default();
        witnesses.tick(&context, &mut outbox);
        outbox.outputs.into_iter().zip(answers).find_map(|(output, digests)| {
            let Output::Ask { to, ticket, .. } = output else { unreachable!() };
            let digests = digests.iter().copied().collect();
            let answer = Response::Digests { id: 1, digests, epoch: Some(epoch(ticket)) };
            witnesses.answered(&to, ticket, Ok(answer), now);
            witnesses.verdict(now)
        })
    }

    const RIGHT: &[(usize, u64)] = &[(0, 7), (1, 8)];
    const WRONG: &[(usize, u64)] = &[(0, 7), (1, 9)];

    #[test]
    fn a_minority_that_speaks_first_and_with_one_voice_is_outvoted_in_a_census() {
        let agreed = Some(Verdict::Agreed(vec![7, 8]));
        assert_eq!(verdict(&[WRONG, WRONG, RIGHT, RIGHT, RIGHT]), agreed);
    }

    #[test]
    fn a_slice_that_only_one_of_several_members_speaks_for_does_not_count() {
        assert_eq!(verdict(&[&[(0, 7)], &[(0, 7)], &[(1, 8)]]), Some(Verdict::Unproven));
        assert_eq!(verdict(&[RIGHT, &[]]), Some(Verdict::Unproven));
    }

    #[test]
    fn members_on_either_side_of_a_load_are_no_tie() {
        assert_eq!(verdict_in_epochs(&[RIGHT, WRONG], |ticket| ticket), Some(Verdict::Unproven));
    }

    #[test]
    fn two_halves_that_differ_are_a_tie_and_a_lone_member_is_believed() {
        assert_eq!(verdict(&[RIGHT, RIGHT, WRONG, WRONG]), Some(Verdict::Tied));
        assert_eq!(verdict(&[RIGHT]), Some(Verdict::Agreed(vec![7, 8])));
    }
}

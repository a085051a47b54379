//! The collective of a run in lockstep: every caller gives a part, and all are given one answer.
//!
//! Shares are merged up the commit tree, and the root's comes down. Equal parts travel once, and
//! arrays are reduced on the way, in a fixed order. So a barrier, a broadcast or a sum costs a member
//! 17 messages of one part's size at most, in any ring.
//!
//! The members and the tree never change, and an answer needs them all, so there can be no rival
//! answers, and a view change is nothing to a collective. A call that is slow is announced along the
//! tree. A member whose own caller does not come then names itself, which ends the run.

mod fold;
mod post;
mod share;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

pub use self::fold::Fold;
pub use self::post::Message;
use self::post::{Body, Post};
pub use self::share::{MOST_BYTES, Share};
use crate::commit_tree::CommitTree;
use crate::set::MemberSet;
use crate::view::Reason;

const SLOW_AFTER: Duration = Duration::from_secs(1);

/// One caller's side of a collective.
pub struct Contribution {
    /// How many collectives came before it in this run.
    pub index: u64,
    pub part: Vec<u8>,
    pub values: Option<(Fold, Vec<u8>)>,
    /// To wait for a caller that is alive.
    pub timeout: Duration,
}

/// A caller that waits: the round that it is before, and when its timeout runs out.
#[derive(Clone, Copy)]
struct Wait {
    round: u64,
    until: Duration,
    /// When we heard of it.
    since: Duration,
}

/// The collective that has no answer yet.
#[derive(Default)]
struct Open {
    has_called: bool,
    /// Until it has been offered.
    own: Option<Share>,
    /// Our caller's wait, and when to announce it.
    unannounced: Option<(Wait, Duration)>,
    offers: BTreeMap<usize, Arc<Share>>,
    /// Whom each neighbour has said that it waits for, and whom we have told it of.
    awaited_beyond: BTreeMap<usize, MemberSet>,
    told: BTreeMap<usize, MemberSet>,
}

pub struct Gatherer {
    rank: usize,
    members: usize,
    tree: CommitTree,
    /// How many collectives have an answer here, and the last one's.
    answered: u64,
    answer: Arc<Share>,
    open: Open,
    /// By index, since word of the next collective may overtake the answer to this one.
    slow: BTreeMap<u64, Wait>,
    /// When our caller last waited for something that comes before the open collective.
    held_until: Duration,
    post: Post,
}

impl Gatherer {
    pub(crate) fn new(rank: usize, tree: CommitTree) -> Self {
        let (answered, answer, open, slow, held_until, post) = Default::default();
        Self { rank, members: tree.members(), tree, answered, answer, open, slow, held_until, post }
    }

    /// The caller is before `round`. A call that is made again keeps its first contribution.
    pub(crate) fn contribute(&mut self, given: Contribution, round: u64, now: Duration) {
        if given.index == self.answered && !std::mem::replace(&mut self.open.has_called, true) {
            let wait = Wait { round, since: now, until: now.saturating_add(given.timeout) };
            self.open.unannounced = Some((wait, now + SLOW_AFTER.min(given.timeout)));
            self.open.own = Some(Share::of(self.rank, given.part, given.values));
            self.offer_if_complete();
        }
    }

    pub(crate) fn receive(&mut self, from: usize, message: Message, now: Duration) {
        let Message { index, body } = message;
        match body {
            Body::Slow { round, time_left } if index.wrapping_sub(self.answered) <= 1 => {
                self.announce(
                    index,
                    Wait { round, since: now, until: now.saturating_add(time_left) },
                    from,
                    now,
                );
            }
            _ if index != self.answered => {}
            Body::Offer(share)
                if self.tree.parent(from) == Some(self.rank) && share.fits(self.members) =>
            {
                self.open.offers.insert(from, share);
                self.offer_if_complete();
            }
            Body::Answer(share)
                if self.tree.parent(self.rank) == Some(from) && share.fits(self.members) =>
            {
                self.held_until = now;
                self.pass_down(share);
            }
            Body::Awaiting(ranks) if ranks.fits(self.members) => {
                self.open.awaited_beyond.insert(from, ranks);
            }
            _ => {}
        }
    }

    fn offer_if_complete(&mut self) {
        let is_complete = self.open.offers.len() == self.tree.children(self.rank).len();
        let Some(own) = self.open.own.take_if(|_| is_complete) else { return };
        let offers = std::mem::take(&mut self.open.offers);
        let share = Arc::new(offers.values().map(Arc::as_ref).fold(own, Share::merge));
        match self.tree.parent(self.rank) {
            Some(parent) => self.post.put(parent, self.answered, Body::Offer(share)),
            None => self.pass_down(share),
        }
    }

    fn pass_down(&mut self, answer: Arc<Share>) {
        self.post.clear();
        for &child in self.tree.children(self.rank) {
            self.post.put(child, self.answered, Body::Answer(answer.clone()));
        }
        self.slow.remove(&self.answered);
        (self.answered, self.answer, self.open) = (self.answered + 1, answer, Open::default());
    }

    /// Passes a wait on, unless one that ends about as soon is known.
    fn announce(&mut self, index: u64, wait: Wait, from: usize, now: Duration) {
        let ends_sooner = |known: &Wait| wait.until.saturating_add(SLOW_AFTER) < known.until;
        if self.slow.get(&index).is_none_or(ends_sooner) {
            self.slow.insert(index, wait);
            let (round, time_left) = (wait.round, wait.until.saturating_sub(now));
            for to in self.neighbours().filter(|&to| to != from) {
                self.post.put(to, index, Body::Slow { round, time_left });
            }
        }
    }

    fn neighbours(&self) -> impl Iterator<Item = usize> + use<> {
        self.tree.neighbours(self.rank).into_iter()
    }

    /// The messages to send now, each with its recipient and its id for [`sent`](Self::sent).
    pub(crate) fn poll(&mut self, now: Duration) -> impl Iterator<Item = (usize, u64, Message)> {
        if let Some((wait, _)) = self.open.unannounced.take_if(|(_, at)| *at <= now) {
            self.announce(self.answered, wait, self.rank, now);
        }
        if self.slow.contains_key(&self.answered) {
            for to in self.neighbours() {
                let awaited = self.awaited_apart_from(Some(to));
                if self.open.told.insert(to, awaited.clone()).unwrap_or_default() != awaited {
                    self.post.put(to, self.answered, Body::Awaiting(awaited));
                }
            }
        }
        self.post.take_due(now)
    }

    pub(crate) fn sent(&mut self, id: u64, was_delivered: bool, now: Duration) {
        self.post.sent(id, was_delivered, now);
    }

    /// This process has stood still, which is the fault of no caller and no link.
    pub(crate) fn postpone(&mut self, pause: Duration) {
        let own = self.open.unannounced.iter_mut().map(|(wait, _)| wait);
        for wait in self.slow.values_mut().chain(own) {
            wait.until = wait.until.saturating_add(pause);
        }
        self.post.forgive();
    }

    pub(crate) fn deadline(&self) -> Option<Duration> {
        self.post.deadline().into_iter().chain(self.open.unannounced.map(|(_, at)| at)).min()
    }

    /// Why our own caller ends the run, if it does. It waits for the outcome of `awaited_round`.
    ///
    /// A caller is not late for the time that an earlier answer or outcome took to reach it.
    pub(crate) fn own_fault(
        &mut self,
        awaited_round: Option<u64>,
        now: Duration,
    ) -> Option<Reason> {
        if awaited_round.is_some() {
            self.held_until = now;
        }
        let wait = self.slow.get(&self.answered).filter(|_| !self.open.has_called)?;
        let has_passed = awaited_round >= Some(wait.round);
        let least = if self.held_until > wait.since { SLOW_AFTER } else { Duration::ZERO };
        let allowed = (wait.until - wait.since).max(least);
        let is_late = now.saturating_sub(wait.since.max(self.held_until)) >= allowed;
        has_passed.then_some(Reason::Passed).or(is_late.then_some(Reason::Late))
    }

    /// A member that none of our messages has reached since before `time`. While the ring is
    /// stopped, its own vigil covers that.
    pub(crate) fn unreachable_since(&mut self, time: Duration, is_stopped: bool) -> Option<usize> {
        if is_stopped {
            self.post.forgive();
        }
        self.post.unreachable_since(time)
    }

    /// The members that have yet to be given a message of ours.
    pub fn recipients(&self) -> impl Iterator<Item = usize> {
        self.post.recipients()
    }

    pub fn answered(&self) -> u64 {
        self.answered
    }

    /// The collective that our caller waits in.
    pub fn pending(&self) -> Option<u64> {
        self.open.has_called.then_some(self.answered)
    }

    /// Only the last answer is kept.
    pub fn answer(&self, index: u64) -> Option<&Arc<Share>> {
        (self.answered.checked_sub(1) == Some(index)).then_some(&self.answer)
    }

    /// The ranks of the members that a slow collective is known to be waiting for.
    pub fn awaited(&self) -> Vec<usize> {
        self.awaited_apart_from(None).iter().collect()
    }

    fn awaited_apart_from(&self, side: Option<usize>) -> MemberSet {
        let is_us = self.slow.contains_key(&self.answered) && !self.open.has_called;
        let beyond = self.open.awaited_beyond.iter().filter(|&(&from, _)| Some(from) != side);
        beyond.flat_map(|(_, ranks)| ranks.iter()).chain(is_us.then_some(self.rank)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// The second of two members, which at 1 s hears that a collective has 2 s left.
    fn told_of(index: u64) -> Gatherer {
        let mut second = Gatherer::new(1, CommitTree::without_halls(2));
        let body = Body::Slow { round: 1, time_left: 2 * SECOND };
        second.receive(0, Message { index, body }, SECOND);
        second
    }

    fn late_from(gatherer: &mut Gatherer, now: u32) -> Option<u32> {
        (now..60).find(|&at| gatherer.own_fault(None, at * SECOND) == Some(Reason::Late))
    }

    #[test]
    fn a_caller_is_not_late_for_the_time_that_its_last_answer_was_held_up() {
        assert_eq!(late_from(&mut told_of(0), 1), Some(3));

        let (mut second, share) = (told_of(1), |rank| Share::of(rank, Vec::new(), None));
        let given = Contribution { index: 0, part: Vec::new(), values: None, timeout: 9 * SECOND };
        second.contribute(given, 1, SECOND);
        let body = Body::Answer(Arc::new(share(0).merge(&share(1))));
        second.receive(0, Message { index: 0, body }, 5 * SECOND);
        assert_eq!(late_from(&mut second, 5), Some(7));
    }

    #[test]
    fn nor_for_the_time_that_its_last_step_was() {
        let mut second = told_of(0);
        assert_eq!(second.own_fault(Some(0), 5 * SECOND), None);
        assert_eq!(late_from(&mut second, 5), Some(7));
    }
}

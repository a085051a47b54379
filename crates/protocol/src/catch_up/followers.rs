//! What a member knows of the workers that are catching up with it, and when it proposes them.
//!
//! A view change costs least just after a commit. Nothing is in flight then, and the worker that
//! is admitted fetches its last missed round while the others compute. So a request for admission
//! is held until the next commit, which also lets one view change admit a whole rack.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::consensus::Consensus;
use crate::decide::{Candidate, Proposal};
use crate::view::{Incarnation, Peer, Reason, RingId, View};

/// A follower polls ten times a second. Its siblings stop waiting for one that is this late.
const SIBLING_KEPT_FOR: Duration = Duration::from_secs(2);
/// History is kept for a joiner until it has not polled for this long.
const JOINER_KEPT_FOR: Duration = Duration::from_secs(20);
const MOST_SIBLINGS: usize = 16;
/// A view change this soon after a commit is as good as one at the commit.
const JUST_COMMITTED: Duration = Duration::from_millis(50);
/// The shortest of their periods is taken for the ring's, since a fault may have stretched some.
const COMMITS_KEPT: usize = 4;
/// A ring that has not committed for this many periods is taken to be idle.
const IDLE_AFTER_PERIODS: u32 = 4;

struct Follower {
    peer: Peer,
    polled: Duration,
    is_joiner: bool,
}

/// Tells whether a worker reaches some members through the same link or uplink as `me`. One whose
/// link is slow would hold up all its rack.
pub fn siblings_of<'a>(me: &'a Peer, view: &'a View) -> impl Fn(&Peer) -> bool + 'a {
    let members = || view.members.iter().map(|member| &member.worker);
    let leaves_machine = members().any(|member| member.address.ip() != me.address.ip());
    let leaves_rack = members().any(|member| member.rack != me.rack);
    let is_slow = |peer: &Peer| view.absentee(&peer.name).is_some_and(|a| a.reason == Reason::Slow);
    move |peer| {
        peer.name != me.name
            && ((leaves_machine && peer.address.ip() == me.address.ip())
                || (leaves_rack && peer.rack == me.rack && !is_slow(peer)))
    }
}

#[derive(Default)]
pub struct Followers {
    followers: BTreeMap<Incarnation, Follower>,
    applicants: BTreeMap<Incarnation, (Candidate, RingId)>,
    /// When we saw the latest rounds commit, the last of them first.
    commits: VecDeque<Duration>,
    next_round: u64,
    /// When the view began, unless a round has committed since.
    entered_view: Option<Duration>,
    ring: Option<RingId>,
}

impl Followers {
    /// Notes a poll, and returns the poller's siblings.
    pub fn poll(&mut self, from: &Peer, is_joiner: bool, view: &View, now: Duration) -> Vec<Peer> {
        // A leaver fetches no rounds.
        if view.leavers().any(|leaver| leaver.worker.incarnation == from.incarnation) {
            return Vec::new();
        }
        self.followers.retain(|_, follower| now < follower.polled + JOINER_KEPT_FOR);
        // The ring commits nothing without a member, so it need keep nothing more for one.
        let is_joiner = is_joiner && view.rank_of(from.incarnation).is_none();
        let follower = Follower { peer: from.clone(), polled: now, is_joiner };
        self.followers.insert(from.incarnation, follower);

        let is_sibling = siblings_of(from, view);
        let recent = self.followers.values().filter(|f| now < f.polled + SIBLING_KEPT_FOR);
        let mut siblings = Vec::from_iter(recent.map(|f| &f.peer).filter(|peer| is_sibling(peer)));
        // If they are too many, each is told of those just before it, which loads them all alike.
        siblings.sort_by_key(|peer| {
            let distance = from.incarnation.0.wrapping_sub(peer.incarnation.0);
            (peer.address.ip() != from.address.ip(), distance)
        });
        siblings.into_iter().take(MOST_SIBLINGS).cloned().collect()
    }

    pub fn has_joiner(&self, now: Duration) -> bool {
        self.followers.values().any(|f| f.is_joiner && now < f.polled + JOINER_KEPT_FOR)
    }

    pub fn enter_view(&mut self, view: &View) {
        for (&incarnation, follower) in &mut self.followers {
            follower.is_joiner &= view.rank_of(incarnation).is_none();
        }
    }

    pub fn hold(&mut self, candidate: Candidate, ring: RingId) {
        self.applicants.insert(candidate.worker.incarnation, (candidate, ring));
    }

    /// Whether any request for admission has yet to be proposed.
    pub fn has_applicants(&self) -> bool {
        !self.applicants.is_empty()
    }

    /// Proposes the applicants, if it is time to.
    pub fn advance(&mut self, worker: &mut Consensus, now: Duration) {
        let round = worker.position().round;
        if std::mem::replace(&mut self.next_round, round) != round {
            self.commits.truncate(COMMITS_KEPT - 1);
            self.commits.push_front(now);
            self.entered_view = None;
        }
        // The pace of a replay is not the ring's.
        if worker.rank().is_none() {
            self.commits.clear();
        }
        let ring = worker.view().ring;
        if self.ring.replace(ring) != Some(ring) {
            self.entered_view = Some(now);
        }
        if self.has_applicants() && (worker.is_stopped() || !self.expects_commit(now)) {
            for (candidate, ring) in std::mem::take(&mut self.applicants).into_values() {
                worker.propose(Proposal::Admit { candidate, ring });
            }
        }
    }

    /// Whether the ring is in the middle of a round that should end within its usual period.
    fn expects_commit(&self, now: Duration) -> bool {
        let commits = &self.commits;
        let period = commits.iter().zip(commits.iter().skip(1)).map(|(&b, &a)| b - a).min();
        let Some(period) = period.filter(|_| commits.len() == COMMITS_KEPT) else { return false };
        let idle_after = IDLE_AFTER_PERIODS * period;
        match self.entered_view {
            // Workers that come one after another must not keep a round from ever ending.
            Some(entered) => now < entered + idle_after,
            None => (JUST_COMMITTED..idle_after).contains(&(now - commits[0])),
        }
    }
}

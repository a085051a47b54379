//! A worker's use of its failure detector: looking at links, sending heartbeats, and bypassing a
//! member that is overdue.

use std::time::Duration;

use super::{Consensus, Output, Phase};
use crate::decide::{Candidate, Proposal};
use crate::detector::{Group, LinkSample};
use crate::message::Body;
use crate::set::MemberSet;
use crate::skipping::StragglerWait;
use crate::view::{Peer, Reason, ResidualVersion, View};

/// Outlasts a probe. After one, a slow link's queues would hold a call to the store up for seconds.
pub(super) const STORE_SEEN_FOR: Duration = Duration::from_secs(2);

const ALWAYS_LOOKED_AT: usize = 64;

impl Consensus {
    /// When the driver must next call [`look`](Self::look).
    pub fn next_look(&self) -> Duration {
        self.detector.next_look()
    }

    /// By how much this machine's overload stretches timeouts.
    pub fn stretch(&self) -> u32 {
        self.detector.overload.stretch()
    }

    pub(super) fn heartbeat_timeout(&self) -> Duration {
        self.timing.heartbeat_timeout * self.stretch()
    }

    /// Takes a sample for each peer that the driver has an open connection to.
    pub fn look(&mut self, samples: &[LinkSample], now: Duration) {
        if self.timing.straggler_wait == StragglerWait::Auto {
            self.detector.patience = self.stakes().patience_with_silence();
            self.detector.rack_patience = self.patience_with_racks(samples);
        }
        self.detector.lockstep_patience = self.lockstep_patience();
        let findings = self.detector.look(samples, now);
        if findings.was_paused {
            self.backoff.note_pause(now);
        }
        self.outputs.push_back(Output::Ping { idle_for: findings.ping_if_idle_for });
        if self.view.is_lockstep {
            self.lockstep.found_silent.extend(&findings.silent);
        }
        self.outputs.extend(findings.silent.into_iter().map(Output::Silent));
        // This only names them, in case a slow round wonders why.
        if let Some(lateness) = &mut self.lateness {
            let quiet = self.detector.quiet();
            lateness.own.silent = quiet.filter_map(|peer| self.view.rank_of(peer)).collect();
        }
        self.send_heartbeats();

        if self.is_stopped() {
            self.bypass_the_overdue(now);
        } else if self.confirmed_overdue().len() > 0 {
            // Stopping for a mere pause while the store is down would stall us until it is back.
            self.check_store_is_up(now);
        }
    }

    /// `has_ended` must be sure, and so cannot go by a refusal. A member asks only of those that
    /// have refused someone, which a worker outside the ring is not told. That one asks of a large
    /// ring's members only if it `is_troubled`.
    pub fn look_for_deaths(&mut self, has_ended: impl Fn(&Peer) -> bool, is_troubled: bool) {
        let doubted = match &self.phase {
            Phase::Stepping(_) => return,
            Phase::Stopped(change) => change.reports.gone.clone(),
            Phase::Outside if self.view.members.len() > ALWAYS_LOOKED_AT && !is_troubled => return,
            Phase::Outside => (0..self.view.members.len()).collect(),
        };
        for rank in doubted.iter() {
            if !self.ended.contains(rank) && has_ended(&self.view.members[rank].worker) {
                self.ended.insert(rank);
            }
        }
    }

    /// Our request for admission to the ring of our view.
    pub fn candidate(&self, holds: Vec<ResidualVersion>) -> Candidate {
        Candidate { worker: self.me.clone(), holds, ended: self.ended.clone(), leaves: false }
    }

    /// A stopped ring that needs `asker` waits longer for it, since it has to fetch a copy first.
    pub fn note_copying(&mut self, asker: &Peer) {
        if let Phase::Stopped(change) = &mut self.phase
            && self.view.absentee(&asker.name).is_some_and(|absent| absent.reason.may_return())
        {
            change.was_asked_for_copy = true;
            change.note_copying();
        }
    }

    /// Whether we know, if only from another member, that the ring waits for such a copy.
    pub fn awaits_copy(&self) -> bool {
        matches!(&self.phase, Phase::Stopped(change) if change.reports.aid_is_copying)
    }

    /// Tells the ring of the deaths that we, or those who have asked us for admission, have proved.
    pub(super) fn report_deaths(&mut self) {
        let Phase::Stopped(change) = &mut self.phase else { return };
        let theirs = self.proposals.iter().filter_map(|proposal| match proposal {
            Proposal::Admit { candidate, .. } => Some(&candidate.ended),
            _ => None,
        });
        for ended in theirs.chain([&self.ended]).filter(|it| it.fits(self.view.members.len())) {
            change.gossip.has_news |= change.reports.ended.merge(ended);
        }
    }

    fn send_heartbeats(&mut self) {
        let Some(heartbeat) = self.detector.heartbeat() else { return };
        let Some(group) = self.detector.group() else { return };
        let dead = self.dead();
        for rank in Vec::from_iter(group.ranks().filter(|&rank| !dead.contains(rank))) {
            self.send(rank, Body::Heartbeat(heartbeat.clone()));
        }
    }

    /// A sudden queue on an uplink silences a whole rack before TCP has measured it. Its sign is that
    /// another member of a watched one's rack does not acknowledge either.
    fn patience_with_racks(&self, samples: &[LinkSample]) -> Duration {
        let rack_of = |rank: usize| &self.view.members[rank].worker.rack;
        let watched = || self.detector.group().into_iter().flat_map(Group::ranks);
        let is_sign = |&rank: &usize| {
            self.rank().is_some_and(|ours| rack_of(ours) != rack_of(rank))
                && watched().any(|other| other != rank && rack_of(other) == rack_of(rank))
        };
        let unanswered = samples.iter().filter(|sample| sample.awaits_ack);
        let signs = unanswered.filter_map(|sample| self.view.rank_of(sample.peer)).filter(is_sign);
        let size =
            |rank| self.view.members.iter().filter(|it| it.worker.rack == *rack_of(rank)).count();
        signs.map(size).max().map_or(Duration::ZERO, |size| self.stakes().patience_with_rack(size))
    }

    fn confirmed_overdue(&self) -> MemberSet {
        let overdue = self.detector.overdue();
        self.detector.group().map(|group| group.confirm(&overdue)).unwrap_or_default()
    }

    /// Stops the ring. A member that reports after all stays, and has cost it only a retry.
    pub(super) fn bypass_the_overdue(&mut self, now: Duration) {
        let overdue = self.confirmed_overdue();
        if overdue.len() > 0
            && let Some(change) = self.stop(now)
        {
            change.gossip.has_news |= change.reports.overdue.merge(&overdue);
        }
    }

    /// While our link `is_slow`, we ask to be evicted. A ring that stopped with the store down would
    /// be slower still, so we first see that it is up.
    pub fn plead_slow(&mut self, is_slow: bool, now: Duration) {
        self.pleads_slow = is_slow;
        match self.phase {
            Phase::Stepping(_) if is_slow && now >= self.store_seen + STORE_SEEN_FOR => {
                self.ask_after_store(now)
            }
            _ => self.leave_if_slow(now),
        }
    }

    /// A call to the store crosses our sick link several times, and a word with the watch group once.
    pub(crate) fn ask_after_store(&mut self, now: Duration) {
        self.check_store_is_up(now);
        for rank in Vec::from_iter(self.detector.group().into_iter().flat_map(Group::ranks)) {
            self.send(rank, Body::IsStoreUp);
        }
    }

    pub(super) fn vouch_for_store(&mut self, is_up: bool) {
        for asker in std::mem::take(&mut self.store_askers).into_iter().filter(|_| is_up) {
            self.reply(asker, Body::StoreIsUp);
        }
    }

    pub(super) fn note_store_is_up(&mut self, now: Duration) {
        self.store_seen = now;
        self.stay.store_seen = self.is_leaving().then_some(now);
        self.leave_if_slow(now);
    }

    fn leave_if_slow(&mut self, now: Duration) {
        if std::mem::take(&mut self.pleads_slow) {
            self.excuse(Reason::Slow, now);
        }
    }

    /// Tells the ring if we know that we were out of touch, so that no neighbour goes in our place.
    pub(super) fn report_lapse(&mut self, now: Duration) {
        let lapse = self.detector.last_lapse(self.neighbours().map(|p| p.incarnation), now);
        if let (Some(at), Phase::Stopped(change)) = (lapse, &mut self.phase) {
            change.lapsed_until = at;
            change.gossip.has_news |= change.reports.lapsed.insert(self.rank);
        }
    }

    /// After a partition has healed, TCP may take seconds to try a link again, and that silence
    /// would be held against a healthy member. So a link that outlived an eviction is dialled anew.
    pub(super) fn drop_lagging_links(&mut self, last: Option<&View>) {
        let was_away = |&peer: &_| last.is_none_or(|last| last.rank_of(peer).is_none());
        self.outputs.extend(self.detector.lagging().filter(was_away).map(Output::Disconnect));
    }

    pub(super) fn join_watch_group(&mut self, now: Duration) {
        let members = Vec::from_iter(self.view.members.iter().map(|m| m.worker.incarnation));
        let group = self.may_bypass().then(|| Group::new(self.rank, &members));
        self.meet(Vec::from_iter(group.iter().flat_map(Group::ranks)));
        self.detector.enter_view(group, now);
    }
}

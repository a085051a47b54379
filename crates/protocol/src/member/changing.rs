//! A member whose ring is ending: stopping, reporting, backing the next record, and entering it.

use std::sync::Arc;
use std::time::Duration;

use super::{Member, Output, Phase};
use crate::ballot::{self, Ballot};
use crate::blocked::Blocked;
use crate::change::Change;
use crate::decide::{Request, account_of};
use crate::message::Body;
use crate::record::{Incarnation, Position, Reason, Record};
use crate::succession::{Standing, Successor, check_backing};
use crate::tally::{Accusation, Fault, Progress, Report, Tally};

/// How long we wait for a record that we asked for, before we ask someone else.
const ASK_AGAIN: Duration = Duration::from_millis(500);

impl Member {
    /// Our link to `peer` has failed.
    pub fn suspect(&mut self, peer: Incarnation, fault: Fault, now: Duration) {
        let (Some(accused), accuser) = (self.record.place_of(peer), self.place) else { return };
        let is_neighbour = self.neighbours.contains(&accused);
        let Some(change) = self.stop(now) else { return };
        let tally = &mut change.tally;
        let may_be_a_cut =
            is_neighbour && tally.backers.is_empty() && tally.reporters().contains(accused);
        match fault {
            // The driver dials again, and so finds out whether the peer is gone.
            Fault::Broken => {
                let tally = Body::Stopped(tally.clone().into());
                self.send(accused, tally);
            }
            Fault::Gone => change.gossip.has_news |= tally.gone.insert(accused),
            // In a split, each link across it and each probe would otherwise be news.
            Fault::Silent if tally.accused().contains(accused) && !may_be_a_cut => {}
            Fault::Silent => {
                change.gossip.has_news |= tally.accusations.insert(Accusation { accused, accuser });
            }
        }
    }

    /// Asks to be left out of the next ring.
    pub fn excuse(&mut self, reason: Reason, now: Duration) {
        let (me, norm) = (self.place, self.own_norm());
        let Some(change) = self.stop(now) else { return };
        change.tally.excused.insert(me, reason);
        change.tally.norms.insert(me, norm);
        // At once, since a member that is closing will not tick again.
        let tally = Body::Stopped(change.tally.clone().into());
        self.gossip(&tally);
    }

    /// Whether we have lost touch with a member that lives, so that one of the two must go.
    pub fn is_at_a_cut(&self) -> bool {
        let Phase::Stopped(change) = &self.phase else { return false };
        let (tally, reporters) = (&change.tally, change.tally.reporters());
        let would_stay = |m| reporters.contains(m) && !tally.excused.contains_key(&m);
        tally.cuts(would_stay).any(|ends| ends.contains(&self.place))
    }

    /// Takes on a request, to be put in the next record if we are the one to write it.
    pub fn request(&mut self, request: Request, now: Duration) {
        if self.place().is_none() || !self.is_current(&request) || self.requests.contains(&request)
        {
            return;
        }
        self.store_is_up &= !self.requests.is_empty();
        self.requests.push(request);
        // A leaving member hands in nothing, so there may be no end of turn to wait for.
        if self.awaits_hand_over() {
            self.stop(now);
        }
    }

    /// Whether we still hold a request to take over a leaving worker's residual.
    pub fn awaits_hand_over(&self) -> bool {
        self.requests.iter().any(|request| matches!(request, Request::HandOver { .. }))
    }

    fn is_current(&self, request: &Request) -> bool {
        match *request {
            Request::Admit { ring, .. } => ring == self.record.ring,
            Request::HandOver { from, account } => {
                let position = self.position.max(self.record.start);
                from != self.me.incarnation
                    && account_of(&self.record, from, position) == Some(account)
            }
            Request::Recovered { of } => {
                self.record.place_of(of).is_some_and(|place| self.record.members[place].slow)
            }
            Request::WriteOff { of } => {
                self.record.absent.iter().any(|a| a.worker.incarnation == of)
            }
        }
    }

    /// Stops for good in this ring, and reports where we stand. `None` if we are outside it.
    pub(super) fn stop(&mut self, now: Duration) -> Option<&mut Change> {
        if let Phase::Stepping(_) = self.phase {
            let members = self.record.members.len();
            let mut change = Change::new(self.place, members, now, self.timing.patience);
            let report = Report { position: self.position, progress: self.progress };
            change.tally.reports.entry(report).or_default().insert(self.place);
            if !self.requests.is_empty() {
                change.tally.sponsors.insert(self.place);
            }
            self.phase = Phase::Stopped(Box::new(change));
            self.lateness = None;
        }
        match &mut self.phase {
            Phase::Stopped(change) => Some(change),
            _ => None,
        }
    }

    pub(super) fn hear_tally(&mut self, sender: usize, tally: &Tally, now: Duration) {
        if !tally.fits(self.record.members.len()) {
            return;
        }
        // We have kept the turn waiting just as long, and must not cost it a second `step_timeout`.
        if tally.excused.values().any(|&reason| reason == Reason::Idle) && self.is_awaited() {
            self.excuse(Reason::Idle, now);
        }
        let stranger = !self.neighbours.contains(&sender);
        let Some(change) = self.stop(now) else { return };
        change.gossip.has_news |= change.tally.merge(tally);

        // A probe may be the only way across a gap, so its sender becomes a neighbour.
        if stranger {
            change.gossip.has_news = true;
            self.neighbours.insert(sender);
        }
        if let Some(latest) = tally.latest() {
            self.commit_if_passed(latest);
        }
        if self.successor().is_none() && tally.backs_a_successor(sender) {
            self.ask_for_record(self.record.members[sender].worker.incarnation, now);
        }
        self.enter_if_backed(now);
    }

    /// If someone is one turn past the attempt that we are ready with, that attempt has committed.
    fn commit_if_passed(&mut self, position: Position) {
        if let Progress::Ready(verdict) = self.progress
            && position == self.position.after(self.record.ring, verdict)
        {
            self.commit(verdict, None);
        }
    }

    pub(super) fn tick_stopped(&mut self, now: Duration) {
        let Phase::Stopped(change) = &mut self.phase else { return };
        let tally = &mut change.tally;
        if !self.requests.is_empty() {
            change.gossip.has_news |= tally.sponsors.insert(self.place);
        }
        if !tally.wanted && (self.handed_in.is_some() || !self.requests.is_empty()) {
            (tally.wanted, change.gossip.has_news) = (true, true);
        }
        for accused in tally.accused().iter() {
            if let Some(&norm) = self.norms.get(&self.record.members[accused].worker.incarnation) {
                tally.norms.entry(accused).or_insert_with(|| {
                    change.gossip.has_news = true;
                    norm
                });
            }
        }
        change.observe(now, self.timing.patience);

        let active = !change.is_winding_down() && !change.is_spreading(now);
        let mut told = change.gossip.round(&self.neighbours, now);
        told.extend(change.probe(now).filter(|_| active));
        let try_store = active && self.store_call.is_none() && change.try_store(now);
        if !told.is_empty() {
            let tally = Body::Stopped(change.tally.clone().into());
            told.into_iter().for_each(|place| self.send(place, tally.clone()));
        }
        if try_store {
            self.read_store(now);
        }
        self.enter_if_backed(now);
    }

    pub(super) fn ask_for_record(&mut self, holder: Incarnation, now: Duration) {
        if self.asked_for_record.is_none_or(|at| now >= at + ASK_AGAIN) {
            self.asked_for_record = Some(now);
            self.reply(holder, Body::WantRecord);
        }
    }

    /// The record that we back.
    pub fn successor(&self) -> Option<&Arc<Record>> {
        let Phase::Stopped(change) = &self.phase else { return None };
        change.successor.as_ref().map(|successor| &successor.record)
    }

    /// Backs a successor, unless we back another.
    pub(super) fn back(&mut self, Successor { record, standing }: Successor, now: Duration) {
        let (me, ring) = (self.place, record.ring);
        let follows = ring.number.checked_sub(1) == Some(self.record.ring.number);
        if record.run != self.record.run || !follows {
            return;
        }
        // Others count a member that has closed among the dead.
        let Some(change) = self.stop(now).filter(|change| !change.tally.has_closed(me)) else {
            return;
        };
        let successor = Successor { record, standing: Standing::Doubtful };
        let ours = change.successor.get_or_insert(successor);
        if ours.record.ring == ring {
            ours.standing.merge(standing);
            change.gossip.has_news |= change.tally.backers.entry(ring).or_default().insert(me);
            self.asked_for_record = None;
            self.enter_if_backed(now);
        }
    }

    fn enter_if_backed(&mut self, now: Duration) {
        let Phase::Stopped(change) = &mut self.phase else { return };
        let Some(Successor { record, standing }) = &change.successor else { return };
        let (record, backers) = (record.clone(), &change.tally.backers[&record.ring]);
        match check_backing(&self.record, standing, backers) {
            Ok(()) => self.enter(record, now),
            // A busy machine can make it late, which is no cause for alarm.
            Err(_) if change.is_spreading(now.saturating_sub(self.timing.patience / 2)) => {}
            Err(why) if record.place_of(self.me.incarnation).is_some() => self.block(why),
            Err(_) => self.block(Blocked::LeftOut),
        }
    }

    /// Another worker has shown us the record of its ring.
    pub fn offer(&mut self, record: Arc<Record>, now: Duration) {
        if record.run == self.record.run && record.ring.number > self.record.ring.number {
            self.enter(record, now);
        }
    }

    pub(super) fn enter(&mut self, record: Arc<Record>, now: Duration) {
        // However many rings have passed, none committed a turn with us in it, so our entry still
        // says where our last one ended.
        let place = record.place_of(self.me.incarnation);
        let absentee = record.absentee(&self.me.name).filter(|a| a.worker == self.me);
        if let Some(ended) = place.map(|_| record.start).or(absentee.map(|a| a.ended)) {
            self.commit_if_passed(ended);
        }

        // A hand-over must not take effect twice, though the leaver be back under the same account.
        let gifts = |record: &Record| record.find(&self.me.name).map(|(_, account)| account.gifts);
        if gifts(&record) != gifts(&self.record) {
            self.requests.retain(|request| !matches!(request, Request::HandOver { .. }));
        }
        self.unsettled = self.in_doubt() && self.position.turn < record.start.turn;
        let told = Vec::from_iter(self.neighbours().map(|peer| peer.incarnation));
        self.neighbours.clear();
        self.record = record.clone();
        self.progress = Progress::Partial;
        self.backoff.enter_ring(place.is_some(), now);
        (self.lateness, self.store_forgot, self.asked_for_record) = (None, None, None);
        // Some may be waiting for our backing, and we may be about to leave.
        for peer in told {
            self.reply(peer, Body::Announce);
        }
        self.norms.retain(|&worker, _| {
            worker == self.me.incarnation || record.place_of(worker).is_some()
        });
        self.outputs.push_back(Output::Ring(record.clone()));

        let requests = std::mem::take(&mut self.requests);
        let Some(place) = place else {
            self.phase = Phase::Outside;
            // We may be the only one to know, if we wrote this record ourselves.
            for place in 0..record.members.len().min(2) {
                self.send(place, Body::Announce);
            }
            return;
        };
        (self.place, self.phase) = (place, Phase::Stepping(Ballot::default()));
        self.meet(ballot::children(place, record.members.len()).chain(ballot::parent(place)));
        for request in requests {
            self.request(request, now);
        }
        // Only a hand-over leaves a ring short. It waits for more workers.
        if record.members.len() < record.quorum.min_workers {
            self.stop(now);
        }
    }
}

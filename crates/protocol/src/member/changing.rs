//! A member whose ring is ending: stopping, reporting, writing the next record, and entering it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use super::{Member, Output, Phase, StoreCall, Stored};
use crate::ballot::{self, Ballot};
use crate::change::Change;
use crate::decide::{Blocked, Decision, Request, account_of};
use crate::message::Body;
use crate::record::{Incarnation, Position, Reason, Record};
use crate::tally::{Accusation, Fault, Progress, Report, Tally};

/// How long we wait for a record that we asked for, before we ask someone else.
const ASK_AGAIN: Duration = Duration::from_millis(500);

impl Member {
    /// Our link to `peer` has failed.
    pub fn suspect(&mut self, peer: Incarnation, fault: Fault, now: Duration) {
        let (Some(accused), accuser) = (self.record.place_of(peer), self.place) else { return };
        let Some(change) = self.stop(now) else { return };
        if fault == Fault::Broken {
            // The driver dials again, and so finds out whether the peer is gone.
            let tally = Body::Stopped(change.tally.clone());
            self.send(accused, tally);
        } else {
            change.unsent |=
                change.tally.accusations.insert(Accusation { accused, accuser, fault });
        }
    }

    /// Asks to be left out of the next ring.
    pub fn excuse(&mut self, reason: Reason, now: Duration) {
        let (me, norm) = (self.place, self.own_norm());
        let Some(change) = self.stop(now) else { return };
        change.tally.excused.insert(me, reason);
        change.tally.norms.insert(me, norm);
        // At once, since a member that is closing will not tick again.
        let tally = Body::Stopped(change.tally.clone());
        self.gossip(&tally);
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
        let known = &change.tally.witnesses;
        change.check_store |= tally.witnesses.keys().any(|version| !known.contains_key(version));
        change.unsent |= change.tally.merge(tally);

        // A probe may be the only way across a gap, so its sender becomes a neighbour.
        if stranger {
            change.unsent = true;
            self.neighbours.insert(sender);
        }
        if let Some(latest) = tally.latest() {
            self.commit_if_passed(latest);
        }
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
            change.unsent |= tally.sponsors.insert(self.place);
        }
        if !tally.wanted && (self.handed_in.is_some() || !self.requests.is_empty()) {
            (tally.wanted, change.unsent) = (true, true);
        }
        for accused in tally.accusations.iter().map(|accusation| accusation.accused) {
            if let Some(&norm) = self.norms.get(&self.record.members[accused].worker.incarnation) {
                tally.norms.entry(accused).or_insert_with(|| {
                    change.unsent = true;
                    norm
                });
            }
        }
        change.observe(now, self.timing.patience);

        let active = !change.is_winding_down();
        let (gossip, probe) = (change.gossip(now), change.probe(now).filter(|_| active));
        let try_store = active && self.store_call.is_none() && change.try_store(now);
        if gossip || probe.is_some() {
            let tally = Body::Stopped(change.tally.clone());
            if let Some(place) = probe {
                self.send(place, tally.clone());
            }
            if gossip {
                self.gossip(&tally);
            }
        }
        if try_store {
            self.read_store(now);
        }
    }

    pub(super) fn read_store(&mut self, now: Duration) {
        if self.store_call.is_none() {
            let (asked_in, held_requests) = (self.record.ring, !self.requests.is_empty());
            self.store_call = Some(StoreCall::Read { asked_in, held_requests });
            self.store_watched = now;
            self.outputs.push_back(Output::ReadStore);
        }
    }

    pub(super) fn swap_store(&mut self, version: u64, record: Arc<Record>) {
        self.store_call = Some(StoreCall::Swap(record.clone()));
        self.outputs.push_back(Output::SwapStore { version, record });
    }

    pub fn store_read(&mut self, result: Result<Stored, String>, now: Duration) {
        let Some(StoreCall::Read { asked_in, held_requests }) = self.store_call.take() else {
            return;
        };
        self.store_is_up = held_requests && result.is_ok();
        let Stored { version, record } = match result {
            Ok(stored) => stored,
            Err(error) => return self.block(Blocked::StoreUnreachable(error)),
        };
        let ours = self.record.ring;
        match record {
            Some(record) if record.run != self.record.run => {
                if self.is_stopped() {
                    self.outputs.push_back(Output::Replaced);
                }
            }
            Some(record) if record.ring.number > ours.number => self.enter(record, now),
            // The answer may be older than the record that reached us meanwhile.
            _ if asked_in != ours => {}
            Some(record) if record.ring == ours => {
                self.store_forgot = None;
                self.write_next_record(version, false);
            }
            // Ours was written to a store that then lost it, and has been done over.
            Some(record) if record.ring.number == ours.number => self.enter(record, now),
            _ => self.witness(version, now),
        }
    }

    pub fn store_swapped(&mut self, result: Result<bool, String>, now: Duration) {
        let Some(StoreCall::Swap(record)) = self.store_call.take() else { return };
        match result {
            Ok(true) if record.ring.number > self.record.ring.number => self.enter(record, now),
            Ok(true) => {}
            Ok(false) => self.read_store(now),
            Err(error) => self.block(Blocked::StoreUnreachable(error)),
        }
    }

    /// We have seen for ourselves that the store, at this version, has lost our record.
    fn witness(&mut self, version: u64, now: Duration) {
        if self.store_forgot.is_none_or(|(seen, _)| seen != version) {
            self.store_forgot = Some((version, self.position.turn));
        }
        let Phase::Stopped(change) = &mut self.phase else { return };
        self.outputs.push_back(Output::StoreForgot);
        if change.witness(version, now) {
            self.write_next_record(version, true);
        }
    }

    fn write_next_record(&mut self, version: u64, restoring: bool) {
        let Phase::Stopped(change) = &self.phase else { return };
        if !change.is_complete() {
            return;
        }
        let decision = Decision {
            record: &self.record,
            tally: &change.tally,
            requests: &self.requests,
            writer: self.place,
            version,
            restoring,
            typical_norm: self.own_norm(),
        };
        match decision.next_record() {
            Ok(record) => self.swap_store(version, Arc::new(record)),
            Err(blocked) => self.block(blocked),
        }
    }

    fn block(&mut self, why: Blocked) {
        let Phase::Stopped(change) = &mut self.phase else { return };
        // A worker that is cut off from everyone should blame the cut, and not the store.
        let present = change.tally.reporters();
        let too_few = (present.len() < self.record.quorum.min_workers).then(|| {
            let missing = (0..self.record.members.len()).filter(|&place| !present.contains(place));
            Blocked::too_few(&self.record, present.len(), missing)
        });
        change.blocked = Some(match why {
            Blocked::StoreUnreachable(_) => too_few.unwrap_or(why),
            _ => why,
        });
    }

    /// `from` is in a ring that we do not know.
    pub(super) fn heard_of_ring(&mut self, from: Incarnation, number: u32, now: Duration) {
        if number == self.record.ring.number || self.is_witness() {
            self.check_store(now);
        } else if self.asked_for_record.is_none_or(|at| now >= at + ASK_AGAIN) {
            self.asked_for_record = Some(now);
            self.reply(from, Body::WantRecord);
        }
    }

    /// Another worker has shown us a record.
    pub fn offer(&mut self, record: Arc<Record>, now: Duration) {
        let ours = self.record.ring;
        if record.run != self.record.run || record.ring == ours || record.ring.number < ours.number
        {
            return;
        }
        if record.ring.number == ours.number || self.is_witness() {
            self.check_store(now);
        } else {
            self.enter(record, now);
        }
    }

    fn is_witness(&self) -> bool {
        let Phase::Stopped(change) = &self.phase else { return false };
        change.tally.witnesses.values().any(|witnesses| witnesses.contains(self.place))
    }

    fn check_store(&mut self, now: Duration) {
        match &mut self.phase {
            Phase::Stopped(change) => change.check_store = true,
            _ => self.read_store(now),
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
        self.record = record.clone();
        self.progress = Progress::Partial;
        (self.lateness, self.store_forgot, self.asked_for_record) = (None, None, None);
        self.neighbours = BTreeSet::new();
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

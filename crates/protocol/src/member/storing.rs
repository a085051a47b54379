//! A member's calls to the store: reading it, and writing the next record to it.

use std::sync::Arc;
use std::time::Duration;

use super::{Member, Output, Phase, StoreCall, Stored};
use crate::blocked::Blocked;
use crate::decide::{Decision, Memory};
use crate::record::{Record, fingerprint};
use crate::set::MemberSet;
use crate::succession::{Standing, Successor};

impl Member {
    pub(super) fn read_store(&mut self, now: Duration) {
        if self.store_call.is_none() {
            let (asked_in, held_requests) = (self.record.ring, !self.requests.is_empty());
            self.store_call = Some(StoreCall::Read { asked_in, held_requests, dead: self.dead() });
            self.store_watched = now;
            self.outputs.push_back(Output::ReadStore);
        }
    }

    pub(super) fn swap_store(&mut self, version: u64, record: Arc<Record>) {
        self.store_call = Some(StoreCall::Swap);
        self.outputs.push_back(Output::SwapStore { version, record });
    }

    fn dead(&self) -> MemberSet {
        match &self.phase {
            Phase::Stopped(change) => change.tally.dead(),
            _ => MemberSet::default(),
        }
    }

    pub fn store_read(&mut self, result: Result<Stored, String>, now: Duration) {
        let Some(StoreCall::Read { asked_in, held_requests, dead }) = self.store_call.take() else {
            return;
        };
        self.store_is_up = held_requests && result.is_ok();
        let Stored { version, record, is_doubtful } = match result {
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
            // The answer may be older than the record that reached us meanwhile.
            _ if asked_in != ours => {}
            Some(record) if record.ring.number > ours.number => {
                let is_first = !record.restored && !is_doubtful;
                let standing =
                    if is_first { Standing::First { buried: dead } } else { Standing::Doubtful };
                self.follow(Successor { record, standing }, now);
            }
            Some(record) if record.ring == ours && !is_doubtful => {
                self.store_forgot = None;
                self.write_next_record(version, Memory::Sure, now);
            }
            Some(record) if record.ring == ours => self.restore(version, Memory::Doubtful, now),
            _ => self.restore(version, Memory::Lost, now),
        }
    }

    /// Won or lost, we read what came of it. The store may have come back old since our last read.
    pub fn store_swapped(&mut self, result: Result<(), String>, now: Duration) {
        let Some(StoreCall::Swap) = self.store_call.take() else { return };
        match result {
            Ok(()) if self.is_stopped() => self.read_store(now),
            Ok(()) => {}
            Err(error) => self.block(Blocked::StoreUnreachable(error)),
        }
    }

    /// The store holds a later record than ours.
    fn follow(&mut self, later: Successor, now: Duration) {
        self.stop(now);
        let is_next = later.record.ring.number - 1 == self.record.ring.number;
        // It may have taken effect among workers that we have never met.
        if !is_next || self.successor().is_some() {
            self.outputs.push_back(Output::Seek(later.record.clone()));
        }
        if is_next { self.back(later, now) } else { self.block(Blocked::LeftOut) }
    }

    /// The store, at this version, has lost our record, or cannot vouch that it is the latest.
    fn restore(&mut self, version: u64, memory: Memory, now: Duration) {
        if self.store_forgot.is_none_or(|(seen, _)| seen != version) {
            self.store_forgot = Some((version, self.position.turn));
        }
        if self.is_stopped() {
            self.outputs.push_back(Output::StoreForgot);
            self.write_next_record(version, memory, now);
        }
    }

    fn write_next_record(&mut self, version: u64, memory: Memory, now: Duration) {
        let Phase::Stopped(change) = &self.phase else { return };
        if !change.may_write() {
            return;
        }
        let decision = Decision {
            record: &self.record,
            tally: &change.tally,
            requests: &self.requests,
            writer: self.place,
            nonce: fingerprint([self.me.incarnation.0, now.as_nanos() as u64]),
            memory,
            absent_had_time: change.absent_had_time(now),
            typical_norm: self.own_norm(),
        };
        match decision.next_record() {
            Ok(record) => self.swap_store(version, Arc::new(record)),
            Err(blocked) => self.block(blocked),
        }
    }

    pub(super) fn block(&mut self, why: Blocked) {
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
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::decide::found;
    use crate::decide::tests::candidate;
    use crate::member::Timing;
    use crate::record::Quorum;
    use crate::tally::Fault;

    /// A swap that is delayed until the store is restored can meet the version that a rival met.
    #[test]
    fn rivals_for_one_version_of_the_store_have_different_names() {
        let founders = [candidate("a", 0, &[]), candidate("b", 1, &[])];
        let record = Arc::new(found(&founders, None, Quorum { workers: 2, min_workers: 1 }, 0));
        let timing = Timing { patience: Duration::ZERO, step_timeout: Duration::MAX };

        let [first, second] = [0, 1].map(|place| {
            let me = founders[place].worker.clone();
            let mut member = Member::new(me, timing, record.clone(), Duration::ZERO);
            member.suspect(founders[1 - place].worker.incarnation, Fault::Silent, Duration::ZERO);
            (0..2).for_each(|second| member.tick(Duration::from_secs(second)));
            let stored = Stored { version: 7, record: Some(record.clone()), is_doubtful: false };
            member.store_read(Ok(stored), Duration::from_secs(1));
            std::iter::from_fn(|| member.poll()).find_map(|output| match output {
                Output::SwapStore { record, .. } => Some(record.ring),
                _ => None,
            })
        });
        assert_ne!(first.unwrap(), second.unwrap());
    }
}

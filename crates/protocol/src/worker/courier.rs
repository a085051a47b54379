//! Says when the messages of [`Collectives`] are sent, and when the evicted and the ring are asked.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use super::output::{Outbox, Output};
use crate::collective::{Collectives, Contribution, Key, Message, Progress};
use crate::transfer::Unreachable;
use crate::view::Incarnation;

/// How often we look at what the caller is doing, while a collective is under way.
const POLL_EVERY: Duration = Duration::from_millis(20);
/// How often the root calls an evicted worker, while no collective waits for it.
const CALL_ABSENTEE_EVERY: Duration = Duration::from_millis(200);
/// And one whose host refuses the call.
const CALL_THE_DEAD_EVERY: Duration = Duration::from_secs(1);
/// A member is out of reach once so many calls in a row have timed out, one after the other.
const MOST_UNDELIVERED: u32 = 3;

/// As [`Message::id`] gives it.
pub type MessageId = (Key, u32, u8);

#[derive(Clone, Copy)]
enum Calling {
    At(Duration),
    /// The next call follows this one's answer after a pause.
    Since(Duration, Duration),
}

/// The calls to one member that have timed out, one after the other.
struct Undelivered {
    about: (Key, u32),
    count: u32,
    last_failed: Duration,
}

pub(super) struct Courier {
    pub machine: Collectives,
    /// So that retransmissions do not pile up behind a slow link or a frozen worker. With each,
    /// whether it is a decision, and when it was sent.
    in_flight: BTreeMap<(Incarnation, MessageId), (bool, Duration)>,
    undelivered: BTreeMap<Incarnation, Undelivered>,
    absentees: BTreeMap<Incarnation, Calling>,
    /// What we last asked the members about, and when we may ask that again: not while we are asking.
    asked: (Vec<Key>, Option<Duration>),
    pub deadline: Option<Duration>,
}

impl Courier {
    pub fn new(machine: Collectives) -> Self {
        let (in_flight, undelivered, absentees) = Default::default();
        Self {
            machine,
            in_flight,
            undelivered,
            absentees,
            asked: (Vec::new(), Some(Duration::ZERO)),
            deadline: None,
        }
    }

    /// For a change that may have consequences.
    pub fn stir(&mut self) -> &mut Collectives {
        self.deadline = Some(Duration::ZERO);
        &mut self.machine
    }

    pub fn is_passing_on_a_decision(&self) -> bool {
        self.in_flight.values().any(|&(is_decision, _)| is_decision)
    }

    pub fn advance(&mut self, progress: Progress, outbox: &mut Outbox, now: Duration) {
        for (to, message) in self.machine.poll(progress, now) {
            let id = (to.incarnation, message.id());
            if let Entry::Vacant(call) = self.in_flight.entry(id) {
                call.insert((message.is_decision(), now));
                outbox.push(Output::SendCollective { to, message });
            }
        }
        let keys = self.machine.to_query();
        let is_new = keys.iter().any(|(key, _)| !self.asked.0.contains(key));
        if !keys.is_empty() && self.asked.1.take_if(|at| is_new || *at <= now).is_some() {
            self.asked.0 = keys.iter().map(|&(key, _)| key).collect();
            outbox.push(Output::QueryCollectives(keys));
        }
        self.deadline = self.machine.is_active().then_some(now + POLL_EVERY);

        let mut last = std::mem::take(&mut self.absentees);
        for peer in self.machine.absentees() {
            let mut calling = last.remove(&peer.incarnation).unwrap_or(Calling::At(now));
            match calling {
                Calling::At(at) if at <= now => {
                    let keys = self.machine.awaited_of(peer.incarnation);
                    let pause = match keys.is_empty() {
                        _ if self.machine.has_refused(peer.incarnation) => CALL_THE_DEAD_EVERY,
                        true => CALL_ABSENTEE_EVERY,
                        false => POLL_EVERY,
                    };
                    calling = Calling::Since(now, pause);
                    outbox.push(Output::CallAbsentee { to: peer.clone(), keys });
                }
                Calling::At(at) => self.deadline = Some(self.deadline.map_or(at, |d| d.min(at))),
                Calling::Since(..) => {}
            }
            self.absentees.insert(peer.incarnation, calling);
        }
        last.retain(|_, calling| matches!(calling, Calling::Since(..)));
        self.absentees.append(&mut last);
    }

    /// Returns whether `to` has turned out to be out of reach. Its link in the ring may be open all the
    /// same, as when one of us can open no more connections.
    pub fn sent(
        &mut self,
        to: Incarnation,
        id: MessageId,
        has_timed_out: bool,
        now: Duration,
    ) -> bool {
        let Some((is_decision, began)) = self.in_flight.remove(&(to, id)) else { return false };
        if is_decision {
            self.stir();
            return false;
        }
        if Message::is_aside(id) {
            return false;
        }
        let about = (id.0, id.1);
        let earlier = self.undelivered.remove(&to).filter(|failed| failed.about == about);
        if has_timed_out {
            let mut failed = earlier.unwrap_or(Undelivered { about, count: 0, last_failed: began });
            // Messages of several kinds may be out at once, and fail together.
            if began >= failed.last_failed {
                (failed.count, failed.last_failed) = (failed.count + 1, now);
            }
            if failed.count == MOST_UNDELIVERED {
                return true;
            }
            self.undelivered.insert(to, failed);
        }
        false
    }

    pub fn reported(
        &mut self,
        from: Incarnation,
        report: Result<Vec<(Key, Contribution)>, Unreachable>,
        now: Duration,
    ) {
        let Some(&Calling::Since(began, pause)) = self.absentees.get(&from) else { return };
        self.absentees.insert(from, Calling::At(now + pause));
        match report {
            Ok(report) => self.stir().hear_report(from, report),
            Err(why) => self.stir().miss_report(from, began..now, matches!(why, Unreachable::Gone)),
        }
    }

    pub fn queried(&mut self, now: Duration) {
        self.asked.1 = Some(now + POLL_EVERY);
        self.stir();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::collective::{Answer, Limits};
    use crate::decide::bootstrap;
    use crate::decide::tests::candidate;
    use crate::view::Quorum;

    #[test]
    fn a_worker_that_replays_asks_for_each_answer_at_once_and_for_the_same_one_after_a_pause() {
        let (now, quorum) = (Duration::ZERO, Quorum { workers: 2, min_workers: 1 });
        let view = bootstrap(&[candidate("a", 0, &[]).worker.into()], quorum, 0).into();
        let limits = Limits {
            step_timeout: now,
            heartbeat_timeout: now,
            kept_bytes: 1 << 20,
            round_bytes: 1 << 20,
        };
        let mut courier =
            Courier::new(Collectives::new(candidate("b", 1, &[]).worker, view, limits));
        let asks = |courier: &mut Courier| {
            let mut outbox = Outbox::default();
            courier.advance(Progress::Before(0), &mut outbox, now);
            courier.queried(now);
            matches!(outbox.pop(), Some(Output::QueryCollectives(_)))
        };
        for key in (0..3).map(|index| Key { round: 0, index }) {
            courier.stir().contribute(key, Vec::new(), Default::default(), now);
            assert_eq!([asks(&mut courier), asks(&mut courier)], [true, false]);
            courier.stir().learn(key, Answer::Forgotten);
        }
    }

    #[test]
    fn calls_that_were_out_together_count_as_one_when_they_time_out() {
        let (second, quorum) = (Duration::from_secs(1), Quorum { workers: 2, min_workers: 1 });
        let (me, peer) = (candidate("a", 0, &[]).worker, Incarnation(1));
        let view = bootstrap(&[me.clone().into()], quorum, 0).into();
        let limits = Limits {
            step_timeout: second,
            heartbeat_timeout: second,
            kept_bytes: 0,
            round_bytes: 0,
        };
        let mut courier = Courier::new(Collectives::new(me, view, limits));
        let mut accuses_after = |kinds: &[u8], sent: u32| {
            let ids = kinds.iter().map(|&kind| (Key { round: 0, index: 0 }, 1, kind));
            courier.in_flight.extend(ids.clone().map(|id| ((peer, id), (false, sent * second))));
            ids.filter(|&id| courier.sent(peer, id, true, (sent + 1) * second)).count() > 0
        };
        assert!(!accuses_after(&[0, 1, 3], 0) && !accuses_after(&[0, 1, 3], 1));
        assert!(accuses_after(&[0], 2));
    }
}

//! Calls and timers without sockets or a clock, and hedged requests built on them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use super::messages::{Action, CallError, CallId, Query};
use crate::view::Peer;

/// How long a hedged request waits for one worker, before it also asks the next.
const HEAD_START: Duration = Duration::from_millis(200);
/// It gives up after this many. The dead refuse at once, and do not count.
const MOST_ASKED: usize = 8;

/// A ring may have as many workers returning as it has members, and whatever each does when the ring
/// is slow makes it slower. So their waits grow with its size, by this factor.
pub fn crowding(members: usize) -> u32 {
    (members / 128).clamp(1, 8) as u32
}

/// Collects what the driver is to do, and when it is to tick next.
#[derive(Default)]
pub struct Outbox {
    pub now: Duration,
    pub deadline: Option<Duration>,
    pub actions: VecDeque<Action>,
    calls: u64,
}

impl Outbox {
    pub fn call(&mut self, to: Peer, query: Query) -> CallId {
        self.calls += 1;
        let id = CallId(self.calls);
        self.actions.push_back(Action::Call { id, to: Box::new(to), query });
        id
    }

    pub fn warn(&mut self, line: String) {
        self.actions.push_back(Action::Warn(line));
    }

    /// Whether `time` has come. If not, there will be a tick when it does.
    pub fn is_time(&mut self, time: Duration) -> bool {
        if self.now < time {
            self.deadline = Some(self.deadline.map_or(time, |deadline| deadline.min(time)));
        }
        self.now >= time
    }
}

/// A query that any of several workers could answer. The next is asked whenever the last fails or
/// is slow.
pub struct Hedge {
    query: Query,
    first: Option<Peer>,
    peers: Arc<[Peer]>,
    next: usize,
    open: Vec<(CallId, Peer)>,
    asked: usize,
    next_at: Duration,
}

impl Hedge {
    pub fn new(query: Query, peers: Arc<[Peer]>) -> Self {
        Self {
            query,
            first: None,
            peers,
            next: 0,
            open: Vec::new(),
            asked: 0,
            next_at: Duration::ZERO,
        }
    }

    pub fn after(self, first: Option<Peer>) -> Self {
        Self { first, ..self }
    }

    fn has_unasked(&self) -> bool {
        self.first.is_some() || self.next < self.peers.len()
    }

    /// Returns whether a reply may yet come.
    pub fn advance(&mut self, outbox: &mut Outbox) -> bool {
        while self.has_unasked() && self.asked < MOST_ASKED && outbox.is_time(self.next_at) {
            let peer = self.first.take().unwrap_or_else(|| {
                self.next += 1;
                self.peers[self.next - 1].clone()
            });
            self.open.push((outbox.call(peer.clone(), self.query.clone()), peer));
            let head_start = HEAD_START * crowding(self.peers.len());
            (self.asked, self.next_at) = (self.asked + 1, outbox.now + head_start);
        }
        !self.open.is_empty()
    }

    /// Whether every one of the workers has refused.
    pub fn were_all_gone(&self) -> bool {
        self.asked == 0 && !self.has_unasked()
    }

    /// Ends a call, and returns whom it went to, if it is one of ours.
    pub fn close(&mut self, id: CallId, error: Option<&CallError>) -> Option<Peer> {
        let index = self.open.iter().position(|(open, _)| *open == id)?;
        self.asked -= usize::from(error == Some(&CallError::Gone));
        self.next_at = Duration::ZERO;
        Some(self.open.remove(index).1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::decide::tests::candidate;

    #[test]
    fn a_hedged_request_goes_on_past_any_number_of_dead_workers() {
        let asked_when_all_fail_with = |error| {
            let peers = (0..20).map(|id| candidate("w", id, &[]).worker);
            let (mut hedge, mut outbox) =
                (Hedge::new(Query::Ping, peers.collect()), Outbox::default());
            while hedge.advance(&mut outbox) {
                hedge.close(CallId(outbox.calls), Some(&error));
            }
            outbox.actions.len()
        };
        assert_eq!(asked_when_all_fail_with(CallError::Gone), 20);
        assert_eq!(asked_when_all_fail_with(CallError::Silent), MOST_ASKED);
    }
}

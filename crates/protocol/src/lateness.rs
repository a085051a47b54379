//! Finds out who a slow round is waiting for.
//!
//! A member that has waited a while starts a roll call, which spreads by gossip. A hung trainer's
//! native threads still answer it, so the culprit names itself, and in the end excuses itself. A
//! paused process cannot, so its neighbours name it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::set::MemberSet;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roll {
    pub round: u64,
    /// Members that had not handed in their gradient when they heard the call.
    late: MemberSet,
    /// Those of them that have since.
    arrived: MemberSet,
    /// Members that a neighbour has not heard from for a while.
    silent: MemberSet,
    /// Those of them that have spoken since.
    woken: MemberSet,
}

impl Roll {
    pub fn fits(&self, members: usize) -> bool {
        [&self.late, &self.arrived, &self.silent, &self.woken].iter().all(|set| set.fits(members))
    }
}

#[derive(Clone, Debug)]
pub struct Lateness {
    pub roll: Roll,
    pub since: Duration,
    /// The roll has news for our neighbours.
    unsent: bool,
    gossiped: Duration,
}

impl Lateness {
    pub fn new(round: u64, now: Duration) -> Self {
        Self { roll: Roll { round, ..Roll::default() }, since: now, unsent: true, gossiped: now }
    }

    pub fn merge(&mut self, other: &Roll) {
        self.unsent |= self.roll.late.merge(&other.late) | self.roll.arrived.merge(&other.arrived);
        self.unsent |= self.roll.silent.merge(&other.silent) | self.roll.woken.merge(&other.woken);
    }

    pub fn miss(&mut self, member: usize) {
        self.unsent |= self.roll.silent.insert(member);
    }

    pub fn answer(&mut self, me: usize, handed_in: bool) {
        if self.roll.silent.contains(me) {
            self.unsent |= self.roll.woken.insert(me);
        }
        if !handed_in {
            self.unsent |= self.roll.late.insert(me);
        } else if self.roll.late.contains(me) {
            self.unsent |= self.roll.arrived.insert(me);
        }
    }

    /// Whether to send the roll to our neighbours now. It is repeated even without news, since they
    /// may have gone on to another ring, and would no longer care that their answer was lost.
    pub fn gossip(&mut self, now: Duration, repeat: Duration) -> bool {
        let due = self.unsent || now >= self.gossiped + repeat;
        if due {
            (self.gossiped, self.unsent) = (now, false);
        }
        due
    }

    pub fn silent(&self) -> impl Iterator<Item = usize> + '_ {
        self.roll.silent.iter().filter(|&member| !self.roll.woken.contains(member))
    }

    pub fn awaited(&self) -> impl Iterator<Item = usize> + '_ {
        self.roll.late.iter().filter(|&member| !self.roll.arrived.contains(member))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_roll_is_repeated_even_without_news() {
        let mut lateness = Lateness::new(0, Duration::ZERO);
        let (second, repeat) = (Duration::from_secs(1), Duration::from_secs(2));
        assert_eq!([0, 1, 2].map(|n| lateness.gossip(n * second, repeat)), [true, false, true]);
    }
}

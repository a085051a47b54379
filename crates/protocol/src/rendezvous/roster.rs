//! What the host of a rendezvous knows of those that wait with it.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Doubt, Predecessor, Reply};
use crate::decide::Founder;
use crate::view::{Incarnation, Peer};

/// A worker that has failed to enrol again this many times has gone.
const ENROLMENTS_MISSED: u32 = 5;
/// Once a worker has been refused the job is likely to stay one short, so the rest give up too,
/// when nobody has arrived for this long.
const AFTER_CONFLICT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Roster {
    /// By name, with the time at which each last enrolled.
    participants: BTreeMap<String, (Founder, Duration)>,
    /// Why a worker was last refused.
    pub conflict: Option<String>,
    /// That worker's name.
    refused: String,
    /// It was refused for the sake of a namesake that has not enrolled since, and so may be dead.
    may_be_a_restart: bool,
    pub last_run: Option<Doubt>,
    /// The highest [`Launch::restarts`](crate::Launch::restarts) of any that has come.
    pub restarts: u64,
    /// What each last said, by name.
    pub predecessors: BTreeMap<String, Predecessor>,
    /// When a worker last came, or was refused.
    arrival: Duration,
}

impl Roster {
    pub fn enrol(&mut self, new: Founder, replaces: Option<Incarnation>, now: Duration) -> Reply {
        let name = new.worker.name.clone();
        match self.participants.get(&name).map(|(founder, _)| founder.worker.clone()) {
            Some(bearer) if bearer == new.worker => self.may_be_a_restart &= name != self.refused,
            Some(bearer) if Some(bearer.incarnation) != replaces => {
                self.refuse(&name, format!("two workers are named {name}"), now);
                self.may_be_a_restart = true;
                return Reply::NameTaken(bearer);
            }
            Some(_) => (self.arrival, self.conflict) = (now, None),
            // Its earlier process may have been dropped since it was refused.
            None if name == self.refused => (self.arrival, self.conflict) = (now, None),
            None => self.arrival = now,
        }
        self.participants.insert(name, (new, now));
        self.progress(now)
    }

    pub fn progress(&self, now: Duration) -> Reply {
        let (conflict, given_up) = (self.conflict.clone(), self.has_given_up(now));
        Reply::Enrolled { present: self.len(), conflict, given_up, last_run: self.last_run.clone() }
    }

    pub fn refuse(&mut self, name: &str, why: String, now: Duration) {
        (self.refused, self.conflict, self.arrival) = (name.to_owned(), Some(why), now);
        self.may_be_a_restart = false;
    }

    pub fn has_given_up(&self, now: Duration) -> bool {
        self.conflict.is_some() && !self.may_be_a_restart && now >= self.arrival + AFTER_CONFLICT
    }

    pub fn quiet_for(&self, now: Duration) -> Duration {
        now - self.arrival
    }

    /// Forgets those that have stopped enrolling, and any earlier bearer of the host's own name.
    pub fn drop_the_gone(&mut self, host: &Peer, enrol_every: Duration, now: Duration) {
        self.participants.retain(|name, (founder, enrolled)| {
            now < *enrolled + ENROLMENTS_MISSED * enrol_every
                && (*name != host.name || founder.worker == *host)
        });
        self.predecessors.retain(|name, _| self.participants.contains_key(name));
    }

    pub fn len(&self) -> usize {
        self.participants.len()
    }

    pub fn names(&self) -> Vec<String> {
        self.participants.keys().cloned().collect()
    }

    pub fn founders(&self) -> Vec<Founder> {
        self.participants.values().map(|(founder, _)| founder.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn founder(name: &str, incarnation: u64) -> Founder {
        let (name, address) = (name.to_owned(), ([127, 0, 0, 1], 1).into());
        Peer {
            name,
            host: String::new(),
            machine: 0,
            number: None,
            rack: String::new(),
            address,
            incarnation: Incarnation(incarnation),
        }
        .into()
    }

    #[test]
    fn a_restart_takes_the_place_of_its_first_process_at_once() {
        let mut roster = Roster::default();
        roster.enrol(founder("w1", 1), None, Duration::ZERO);
        roster.enrol(founder("w1", 2), Some(Incarnation(1)), Duration::ZERO);
        assert_eq!(roster.founders()[0].worker.incarnation, Incarnation(2));
    }

    #[test]
    fn a_restart_settles_its_conflict_though_its_first_process_has_been_dropped() {
        let (mut roster, every) = (Roster::default(), Duration::from_secs(2));
        let now = ENROLMENTS_MISSED * every;
        roster.enrol(founder("w1", 1), None, Duration::ZERO);
        let refusal = roster.enrol(founder("w1", 2), None, Duration::ZERO);
        assert!(matches!(refusal, Reply::NameTaken(_)));
        assert!(!roster.has_given_up(now + AFTER_CONFLICT), "the first may be dead");
        roster.enrol(founder("w1", 1), None, Duration::ZERO);
        roster.drop_the_gone(&founder("w0", 0).worker, every, now);
        roster.enrol(founder("w2", 3), None, now);
        assert!(roster.has_given_up(now + AFTER_CONFLICT), "another's arrival settles nothing");
        roster.enrol(founder("w1", 2), Some(Incarnation(1)), now);
        assert!(!roster.has_given_up(now + AFTER_CONFLICT));
    }
}

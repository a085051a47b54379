//! What a worker knows of its own caller: which collectives it may yet make, and who leads.

use super::Key;

/// What the caller is doing.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Progress {
    /// It has been given every round before this one, and has not begun to hand in a gradient.
    Before(u64),
    HandingIn(u64),
    /// It has handed in its gradient for this round, and waits for the outcome.
    Awaiting(u64),
    /// It is leaving, or cannot replay and will jump ahead with a copy of the model.
    Away,
}

/// Where the caller is, as seen from a collective that it has not made.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Standing {
    /// It counted in the step before.
    Level,
    /// It did not, but will come to the call.
    Behind,
    Passed,
    Gone,
}

/// Where the caller's next collective belongs.
#[derive(Clone, Debug, PartialEq)]
pub struct Place {
    pub round: u64,
    /// The round of its latest copy of the model. It cannot know how many collectives the others
    /// had made in that round.
    pub copied_at: Option<u64>,
    /// The first worker of its last round's roll, or else of those that abstained. w2 comes before
    /// w10.
    pub leader: Option<String>,
}

pub(super) struct Caller {
    pub place: Place,
    /// The last round whose step was refused.
    pub aborted_in: Option<u64>,
    /// It contributes to no collective of an earlier round.
    first_round: u64,
    is_level: bool,
    last_call: Option<Key>,
}

impl Caller {
    pub fn new(round: u64, is_founder: bool) -> Self {
        Self {
            place: Place { round, copied_at: (!is_founder).then_some(round), leader: None },
            aborted_in: None,
            first_round: if is_founder { round } else { u64::MAX },
            is_level: is_founder,
            last_call: None,
        }
    }

    /// The leader owes nothing to earlier rounds, which a restarted worker has not seen.
    pub fn note_delivered(&mut self, round: u64, roll: [&[String]; 2], took_part: Option<bool>) {
        self.place.round = round + 1;
        self.first_round = self.first_round.min(round + 1);
        self.is_level = took_part.unwrap_or(self.is_level);
        let first = |names: &[String]| names.iter().min_by_key(|name| (name.len(), *name)).cloned();
        self.place.leader = roll.into_iter().find_map(first);
    }

    /// A copy as of the round that the caller is at moves it nowhere.
    pub fn note_copied(&mut self, round: u64) {
        if self.place.round != round || self.first_round > round {
            self.place = Place { round, copied_at: Some(round), leader: None };
            (self.first_round, self.is_level) = (round + 1, false);
        }
    }

    /// Nobody is left to listen to in this round.
    pub fn stop_listening(&mut self, round: u64) {
        if round == self.place.round {
            self.first_round = self.first_round.min(round);
        }
    }

    /// Returns whether its contribution may count.
    pub fn note_call(&mut self, key: Key) -> bool {
        let may_count = key.round >= self.first_round;
        self.last_call = self.last_call.max(may_count.then_some(key));
        may_count
    }

    /// It has kept the others waiting for too long, and is behind until its next step.
    pub fn give_up_on(&mut self) {
        self.is_level = false;
    }

    /// A backward pass may itself make calls, or be abandoned. So only its end shows that the caller
    /// has passed one, unless that is the last of the job.
    pub fn standing(&self, key: Key, progress: Progress) -> Standing {
        use Progress::{Awaiting, Away, Before, HandingIn};
        match progress {
            Away => Standing::Gone,
            _ if key.round < self.first_round => Standing::Gone,
            _ if self.last_call > Some(key) => Standing::Passed,
            Before(round) | HandingIn(round) if round > key.round => Standing::Passed,
            HandingIn(round) if Key::last_of(round) == key => Standing::Passed,
            Awaiting(round) if round >= key.round => Standing::Passed,
            Awaiting(round) if round + 1 == key.round => Standing::Level,
            _ if self.is_level && self.place.round == key.round => Standing::Level,
            _ => Standing::Behind,
        }
    }
}

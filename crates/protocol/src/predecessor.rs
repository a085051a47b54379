//! Keeps an old ring from being restored behind the back of a later one.
//!
//! When the store forgets, enough members of a ring may restore it. They cannot see a later ring
//! that the store has lost, so it is that ring which must leave too few of them behind.
//! `min_workers` alone does not ensure this, since newcomers and restarted workers count towards it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::decide::Blocked;
use crate::record::{Incarnation, Record};

/// How many of a ring's members it takes to restore it: a majority, and so many that, as long as no
/// new workers come, any ring of `min_workers` has superseded it.
pub fn witnesses_needed(record: &Record) -> usize {
    let members = record.members.len();
    let known = record.quorum.workers.max(members + record.absent.len());
    (known + 1).saturating_sub(record.quorum.min_workers).max(members / 2 + 1).min(members)
}

/// What a ring remembers of the one before it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Predecessor {
    /// Its members, less those known to be dead.
    living: Vec<Incarnation>,
    witnesses_needed: usize,
}

impl Predecessor {
    pub fn new(record: &Record, is_dead: impl Fn(usize) -> bool) -> Self {
        let living = record.members.iter().enumerate().filter(|&(place, _)| !is_dead(place));
        let living = living.map(|(_, seat)| seat.worker.incarnation).collect();
        Self { living, witnesses_needed: witnesses_needed(record) }
    }

    /// Succeeds if those who have not `moved_on` are too few to restore it.
    pub fn check_superseded(
        &self,
        moved_on: impl Iterator<Item = Incarnation>,
    ) -> Result<(), Blocked> {
        let moved_on = BTreeSet::from_iter(moved_on);
        let silent = self.living.iter().filter(|worker| !moved_on.contains(worker)).count();
        if silent < self.witnesses_needed { Ok(()) } else { Err(Blocked::TooManySilent { silent }) }
    }
}

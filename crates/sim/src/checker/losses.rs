//! Holds each loss that a run in lockstep declares against what has really befallen its workers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ringsum_protocol::lockstep::{Cause, Loss};

use super::promise;
use crate::scenario::Scenario;
use crate::tokens::Name;

#[derive(Default)]
pub struct Losses {
    /// What each worker was told as it ended.
    pub told: BTreeMap<Name, Loss>,
    /// The workers that ended with no word of a loss.
    pub died: BTreeSet<Name>,
    pub closed: BTreeSet<Name>,
    pub hung: BTreeSet<Name>,
    pub diverged: BTreeSet<Name>,
    /// All this run's pauses, cuts and outages, laid end to end.
    pub disturbed_for: Duration,
}

impl Losses {
    pub fn disturb(&mut self, time: Duration) {
        self.disturbed_for = self.disturbed_for.saturating_add(time);
    }

    pub fn ended(&mut self, worker: Name, was_closing: bool) {
        if !self.told.contains_key(&worker) && (was_closing || !self.closed.contains(&worker)) {
            self.died.insert(worker);
        }
    }

    pub fn tell(&mut self, worker: Name, loss: &Loss, scenario: &Scenario) {
        let patience = scenario.patience.expect("only a run in lockstep has losses");
        let named = BTreeSet::from_iter(loss.workers.iter().map(|name| Name::parse(name)));
        let are_all = |culprits| !named.is_empty() && named.is_subset(culprits);
        let is_disturbed = !self.disturbed_for.is_zero();
        // One that is cut off as the others go, from the store too, can only say what it finds.
        let some_have_gone = self.told.len() + self.died.len() + self.closed.len() > 0;
        let has_missed_the_end = is_disturbed && some_have_gone;
        // The goodbye of one that has closed may die with the worker that was to pass it on.
        let ended = BTreeSet::from_iter(self.died.union(&self.closed).copied());
        let are_dead = are_all(&ended) && !named.is_disjoint(&self.died);
        let is_true = match loss.cause {
            Cause::Died => {
                are_dead || has_missed_the_end || (is_disturbed && scenario.ever_refuses)
            }
            Cause::Silent | Cause::Partitioned | Cause::NoStore => self.disturbed_for >= patience,
            Cause::Idle | Cause::Late => {
                are_all(&self.hung) || self.disturbed_for >= patience || has_missed_the_end
            }
            Cause::Closed => are_all(&self.closed),
            Cause::Diverged => are_all(&self.diverged) || self.diverged.len() > 1,
            Cause::Slow | Cause::Passed | Cause::Replaced => false,
        };
        let disturbed_for = self.disturbed_for;
        promise!("true loss", is_true, "{worker:?} was told {loss:?}, after {disturbed_for:?}");
        self.told.insert(worker, loss.clone());
    }
}

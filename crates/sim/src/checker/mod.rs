//! Holds what callers hand in and get back against the promises. It knows nothing of votes,
//! tallies or accounts, and reads a record only for what it announces: members and write-offs.

mod ledger;
mod lineage;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use ringsum_protocol::{Attempt, Incarnation, Position, Record, RingId};

use crate::tokens::{Contribution, Gradient, Name, Outcome, Token};
use ledger::{Holder, Ledger};
use lineage::Lineage;

/// Ends the run, if a promise is broken. The promise's name comes first.
macro_rules! promise {
    ($name:literal, $kept:expr, $($how:tt)*) => {
        assert!($kept, "{}: {}", $name, format_args!($($how)*))
    };
}
pub(crate) use promise;

#[derive(Default)]
pub struct Checker {
    records: BTreeMap<RingId, Arc<Record>>,
    newest: Option<Arc<Record>>,
    contributions: BTreeMap<Attempt, BTreeMap<Name, Contribution>>,
    /// The first sight that any caller had of each turn.
    turns: BTreeMap<u64, Rc<Outcome>>,
    /// The next turn and step that each caller must see.
    expected: BTreeMap<Incarnation, (u64, u64)>,
    /// The ledger after each sum, the latest last.
    ledgers: Vec<(Attempt, Ledger)>,
    disowned: BTreeMap<Attempt, Name>,
    withdrawn: BTreeSet<u64>,
    /// Workers that may be unable to produce their residual, and the attempts begun before that.
    forfeited: BTreeMap<Name, BTreeSet<Attempt>>,
    /// Names that two hosts have borne at once. Either may turn up without the other's residual.
    doubled: BTreeSet<Name>,
    /// The last sum that each worker's file shows as committed.
    recorded: BTreeMap<Name, Attempt>,
    pub lineage: Lineage,
}

impl Checker {
    pub fn newest_record(&self) -> &Arc<Record> {
        self.newest.as_ref().expect("the job has been founded")
    }

    /// The last sum that any caller saw, and the record of its ring.
    pub fn last_sum(&self) -> Option<(Attempt, &Record)> {
        self.ledgers.last().map(|(attempt, _)| (*attempt, &*self.records[&attempt.ring]))
    }

    pub fn turn_count(&self) -> u64 {
        self.turns.len() as u64
    }

    pub fn contributed(&mut self, worker: Name, attempt: Attempt, contribution: Contribution) {
        let earlier = self.contributions.entry(attempt).or_default().insert(worker, contribution);
        promise!("exactly once", earlier.is_none(), "{worker:?} contributed twice to {attempt:?}");
    }

    /// The worker was told that its contribution does not count.
    pub fn disowned(&mut self, worker: Name, attempt: Attempt) {
        self.disowned.insert(attempt, worker);
        if self.turns.get(&attempt.turn).is_some_and(|outcome| outcome.attempt == attempt) {
            self.check_not_disowned(attempt);
        }
    }

    pub fn withdrawn(&mut self, gradient: Gradient) {
        self.withdrawn.insert(gradient.id);
    }

    /// The worker's residual was destroyed or given up, so a write-off would be honest.
    pub fn forfeits(&mut self, worker: Name) {
        self.forfeited.insert(worker, self.contributions.keys().copied().collect());
        self.recorded.remove(&worker);
    }

    pub fn doubles(&mut self, worker: Name) {
        self.doubled.insert(worker);
    }

    pub fn may_inherit(&mut self, heir: Name, ring: RingId, tokens: &[Token]) {
        for (_, ledger) in &mut self.ledgers {
            ledger.may_inherit(Holder { name: heir, since_ring: ring.number }, tokens);
        }
    }

    pub fn recorded_commit(&mut self, worker: Name, attempt: Attempt) {
        self.recorded.insert(worker, attempt);
    }

    pub fn loaded(&mut self, caller: Incarnation, position: Position) {
        self.expected.insert(caller, (position.turn, position.step));
    }

    pub fn delivered(&mut self, caller: Incarnation, outcome: &Rc<Outcome>) {
        let Attempt { turn, step, .. } = outcome.attempt;
        let next = (turn + 1, step + u64::from(outcome.sum.is_some()));
        let expected = self.expected.insert(caller, next).unwrap_or_default();
        promise!("no gaps", expected == (turn, step), "{caller:?} saw {turn} for {expected:?}");

        if let Some(first) = self.turns.get(&turn) {
            promise!("agreement", first == outcome, "{caller:?} saw {outcome:?}, not {first:?}");
            return;
        }
        self.turns.insert(turn, outcome.clone());
        self.check_not_disowned(outcome.attempt);
        self.check_contributions(outcome);
        if outcome.sum.is_some() {
            self.settle(outcome.attempt, outcome.sum.as_deref());
        }
    }

    fn check_not_disowned(&self, attempt: Attempt) {
        let told = self.disowned.get(&attempt);
        promise!("abort", told.is_none(), "{told:?} was told that {attempt:?} did not count");
    }

    fn check_contributions(&self, Outcome { attempt, sum, .. }: &Outcome) {
        let (record, given) = (&self.records[&attempt.ring], &self.contributions[attempt]);
        let members =
            BTreeSet::from_iter(record.members.iter().map(|s| Name::parse(&s.worker.name)));
        let enough = members.len() >= record.quorum.min_workers;
        promise!("one side", enough, "only {members:?} committed {attempt:?}");
        let all = members.len() == record.members.len() && given.keys().eq(&members);
        promise!("exactly once", all, "{attempt:?} sums {:?} for {members:?}", given.keys());

        for (worker, Contribution { gradient, .. }) in given {
            let fresh = gradient.turn == attempt.turn;
            promise!("exactly once", fresh, "{worker:?}'s stale {gradient:?} is in {attempt:?}");
            let withdrawn = self.withdrawn.contains(&gradient.id);
            promise!("abort", !withdrawn, "{worker:?} took back {gradient:?}");
        }
        let bad = given.values().any(|contribution| contribution.gradient.bad);
        promise!("refusal", bad == sum.is_none(), "{attempt:?} had bad input: {bad}");
    }

    fn settle(&mut self, attempt: Attempt, sum: Option<&[Token]>) {
        let (last, mut ledger) = match self.ledgers.last() {
            Some((last, ledger)) => (Some(last.step), ledger.clone()),
            None => (None, Ledger::default()),
        };
        let follows = attempt.step == last.map_or(0, |last| last + 1);
        promise!("no gaps", follows, "{attempt:?} follows step {last:?}");
        let contributions = &self.contributions[&attempt];
        ledger.settle(&self.records[&attempt.ring], contributions, sum);
        self.ledgers.push((attempt, ledger));
        self.forfeited.retain(|worker, begun_before| {
            begun_before.contains(&attempt) || !contributions.contains_key(worker)
        });
    }

    /// A worker acts on a record.
    pub fn entered(&mut self, record: &Arc<Record>) {
        let (ring, newest) = (record.ring, self.newest_record().ring);
        if let Some(known) = self.records.get(&ring) {
            promise!(
                "one side",
                known == record || Arc::ptr_eq(known, record),
                "two records are called {ring:?}"
            );
        } else {
            promise!("one side", ring.number == newest.number + 1, "{ring:?} follows {newest:?}");
            self.announced(record);
        }
    }

    /// All workers have restarted, and go on from `record`. The store held `previous`.
    pub fn founded(&mut self, record: &Arc<Record>, previous: Option<&Record>) {
        if self.newest.as_ref().is_none_or(|newest| newest.run != record.run) {
            *self = Self::default();
        }
        let start = record.start;
        let undoes_records =
            previous.zip(self.newest.as_ref()).is_some_and(|(previous, newest)| {
                let is_old = self.lineage.was_brought_back(previous.ring)
                    || self.lineage.is_clouded(previous.ring);
                // It may have a higher number, if an earlier restart went on from a lower one.
                is_old && previous.ring != newest.ring
            });
        for (worker, sum) in self.recorded.iter().filter(|(w, _)| !self.doubled.contains(w)) {
            let remembered = sum.turn < start.turn || undoes_records;
            promise!("agreement", remembered, "the restart undid {sum:?}, which {worker:?} holds");
        }
        self.turns.split_off(&start.turn);
        let undoes_sums =
            self.ledgers.extract_if(.., |(sum, _)| sum.turn >= start.turn).count() > 0;
        if undoes_sums || undoes_records {
            self.forfeit_all();
        }
        // The workers may all have died between committing a sum and handing it to their callers.
        if let Some(sum) = start.last_sum.filter(|&sum| self.last_sum().unzip().0 != Some(sum)) {
            self.settle(sum, None);
        }
        self.announced(record);
    }

    fn forfeit_all(&mut self) {
        let workers = self.contributions.values().flat_map(BTreeMap::keys).copied();
        let seats = self.records.values().flat_map(|record| &record.members);
        let seated = seats.map(|seat| Name::parse(&seat.worker.name));
        BTreeSet::from_iter(workers.chain(seated)).into_iter().for_each(|w| self.forfeits(w));
    }

    fn announced(&mut self, record: &Arc<Record>) {
        for lost in record.write_offs.iter().filter(|lost| lost.ring == record.ring.number) {
            let worker = Name::parse(&lost.worker);
            let honest = self.forfeited.contains_key(&worker) || self.doubled.contains(&worker);
            promise!("conservation", honest, "{worker:?} was written off, but has its residual");
        }
        self.records.insert(record.ring, record.clone());
        self.newest = Some(record.clone());
    }
}

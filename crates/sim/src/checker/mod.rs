//! Holds what callers hand in and get back against the promises. It knows nothing of votes,
//! reports or versions, and reads a view only for what it announces: members and write-offs.

mod ledger;
mod lineage;
mod losses;
mod quorum;
mod requests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use ringsum_protocol::encoding::encode;
use ringsum_protocol::{
    Attempt, Founder, Incarnation, Owed, Position, Reason, RingId, View, WriteOff,
};

use crate::tokens::{Contribution, Gradient, Name, Outcome, Token};
use ledger::Ledger;
use lineage::Lineage;
use losses::Losses;
use quorum::Words;
use requests::Requests;

/// Ends the run, if a promise is broken. The promise's name comes first.
macro_rules! promise {
    ($name:literal, $kept:expr, $($how:tt)*) => {
        assert!($kept, "{}: {}", $name, format_args!($($how)*))
    };
}
pub(crate) use promise;

#[derive(Default)]
pub struct Checker {
    views: BTreeMap<RingId, Arc<View>>,
    pub newest: Option<Arc<View>>,
    contributions: BTreeMap<Attempt, BTreeMap<Name, Contribution>>,
    /// The first sight that any caller had of each round.
    rounds: BTreeMap<u64, Rc<Outcome>>,
    /// Rounds that a worker has committed, and that may have to be checked though no caller sees them.
    passed_over: BTreeMap<u64, Rc<Outcome>>,
    /// The next round and step that each caller must see.
    expected: BTreeMap<Incarnation, (u64, u64)>,
    last_sum: Option<Attempt>,
    /// The last step that had each worker's gradient in it.
    last_counted: BTreeMap<Name, u64>,
    ledger: Ledger,
    disowned: BTreeMap<Attempt, Name>,
    withdrawn: BTreeSet<u64>,
    /// Workers that may be unable to produce their residual, and the attempts begun before that.
    forfeited: BTreeMap<Name, BTreeSet<Attempt>>,
    /// Names that two hosts have borne at once. Either may turn up without the other's residual.
    doubled: BTreeSet<Name>,
    /// When each absent worker's present absence began.
    absent_since: BTreeMap<Name, Duration>,
    /// Workers that have been told to leave, and so may hand in nothing.
    leavers: BTreeSet<Name>,
    /// Those that have been told that they may go without losing anything.
    pub cleared: BTreeSet<Incarnation>,
    /// Those that have dropped a damaged residual, which no view has announced yet.
    pub unannounced: BTreeSet<Incarnation>,
    /// Those that ever handed in a part without theirs.
    damaged: BTreeSet<Name>,
    /// The job has owed rounds, and checkpoints with an owed sum.
    pub has_owed_sums: bool,
    /// By round.
    pub owed_after: BTreeMap<u64, Owed>,
    pub lineage: Lineage,
    pub losses: Losses,
    pub words: Words,
    pub requests: Requests,
}

impl Checker {
    pub fn newest_view(&self) -> &Arc<View> {
        self.newest.as_ref().expect("the job has been bootstrapped")
    }

    /// The view of a ring that some worker has entered.
    pub fn view(&self, ring: RingId) -> Option<&View> {
        self.views.get(&ring).map(Arc::as_ref)
    }

    /// The last sum that any caller saw, and the view of its ring.
    pub fn last_sum(&self) -> Option<(Attempt, &View)> {
        self.last_sum.map(|attempt| (attempt, &*self.views[&attempt.ring]))
    }

    pub fn founders(&self) -> impl Iterator<Item = Incarnation> {
        let first = self.views.values().take(1);
        first.flat_map(|view| &view.members).map(|member| member.worker.incarnation)
    }

    pub fn tokens_inherited(&self) -> u64 {
        self.ledger.inherited
    }

    pub fn round_count(&self) -> u64 {
        self.rounds.len() as u64
    }

    /// Whether any of these rounds was a step that had a gradient.
    pub fn has_gradients(&self, rounds: Range<u64>) -> bool {
        let outcomes = rounds.filter_map(|it| self.rounds.get(&it).or(self.passed_over.get(&it)));
        let mut tokens = outcomes.flat_map(|outcome| outcome.sum.iter().flat_map(|it| it.iter()));
        tokens.any(|token| matches!(token, Token::Bulk(_)))
    }

    pub fn has_counted_since(&self, worker: Name, step: u64) -> bool {
        self.last_counted.get(&worker).is_some_and(|&last| last >= step)
    }

    pub fn contributed(&mut self, worker: Name, attempt: Attempt, contribution: Contribution) {
        self.requests.carry(attempt, &contribution.requests);
        self.damaged.extend(contribution.drops_residual.then_some(worker));
        let earlier = self.contributions.entry(attempt).or_default().insert(worker, contribution);
        promise!("exactly once", earlier.is_none(), "{worker:?} contributed twice to {attempt:?}");
    }

    /// The worker was told that its contribution does not count.
    pub fn disowned(&mut self, worker: Name, attempt: Attempt) {
        self.disowned.insert(attempt, worker);
        if self.rounds.get(&attempt.round).is_some_and(|outcome| outcome.attempt == attempt) {
            self.check_not_disowned(attempt);
        }
    }

    /// A member says that these ranks were late. Only a leaver may lack a gradient and not be, but
    /// an owed round takes nobody's.
    pub fn skipped(&self, &Outcome { attempt, is_owed, .. }: &Outcome, late: &[usize]) {
        let Some(view) = self.view(attempt.ring) else { return };
        let enough = view.members.len() - late.len() >= view.quorum.min_workers;
        promise!("one side", enough, "{attempt:?} skipped {late:?}");
        let late = BTreeSet::from_iter(late.iter().map(|&rank| Name::parse(view.name(rank))));
        for (worker, Contribution { gradient, .. }) in
            self.contributions.get(&attempt).into_iter().flatten()
        {
            let is_true = match late.contains(worker) || is_owed {
                true => gradient.is_none(),
                false => gradient.is_some() || self.leavers.contains(worker),
            };
            promise!(
                "exactly once",
                is_true,
                "{worker:?} gave {gradient:?}, and {late:?} were late"
            );
        }
    }

    pub fn leaves(&mut self, worker: Name) {
        self.leavers.insert(worker);
    }

    /// Whether some of the newest ring mean to go on, and are too few for that.
    pub fn needs_its_leavers(&self) -> bool {
        let view = self.newest_view();
        let names = view.members.iter().map(|member| Name::parse(&member.worker.name));
        (1..view.quorum.floor()).contains(&names.filter(|it| !self.leavers.contains(it)).count())
    }

    pub fn withdrawn(&mut self, gradient: Gradient) {
        self.withdrawn.insert(gradient.id);
    }

    /// A caller that has been given a later model was told this of its gradient.
    pub fn told_of(&self, gradient: Gradient, given_up: &[Gradient], counted: bool) {
        let outcome = self.rounds.get(&gradient.round).or(self.passed_over.get(&gradient.round));
        let sum = outcome.and_then(|outcome| outcome.sum.as_ref());
        let is_in = |it: &Gradient| sum.is_some_and(|sum| sum.contains(&Token::Bulk(it.id)));
        let is_in = is_in(&gradient) || given_up.iter().any(is_in);
        promise!("exactly once", is_in == counted, "{gradient:?} counted: {is_in}, not {counted}");
    }

    /// The worker's residual was destroyed or given up, so a write-off would be honest.
    pub fn forfeits(&mut self, worker: Name) {
        self.forfeited.insert(worker, self.contributions.keys().copied().collect());
    }

    pub fn doubles(&mut self, worker: Name) {
        self.doubled.insert(worker);
    }

    pub fn is_doubled(&self, worker: Name) -> bool {
        self.doubled.contains(&worker)
    }

    pub fn loaded(&mut self, caller: Incarnation, position: Position) {
        self.expected.insert(caller, (position.round, position.step));
    }

    /// No caller may ever see it: one that leaves does not, and in a job that shares no model a
    /// newcomer may start after it.
    pub fn committed(&mut self, outcome: &Rc<Outcome>) {
        let rival = self.passed_over.insert(outcome.attempt.round, outcome.clone());
        promise!(
            "agreement",
            rival.as_ref().is_none_or(|it| it == outcome),
            "{outcome:?} or {rival:?}"
        );
    }

    pub fn delivered(&mut self, caller: Incarnation, outcome: &Rc<Outcome>) {
        let Attempt { round, step, .. } = outcome.attempt;
        let next = (round + 1, step + u64::from(outcome.sum.is_some()));
        let expected = self.expected.insert(caller, next).unwrap_or_default();
        promise!("no gaps", expected == (round, step), "{caller:?} saw {round} for {expected:?}");

        let later = self.passed_over.split_off(&round);
        for earlier in std::mem::replace(&mut self.passed_over, later).values() {
            self.check_round(caller, earlier);
        }
        self.check_round(caller, outcome);
    }

    fn check_round(&mut self, caller: Incarnation, outcome: &Rc<Outcome>) {
        let round = outcome.attempt.round;
        if let Some(first) = self.rounds.get(&round) {
            promise!("agreement", first == outcome, "{caller:?} saw {outcome:?}, not {first:?}");
            return;
        }
        self.rounds.insert(round, outcome.clone());
        self.check_not_disowned(outcome.attempt);
        self.check_contributions(outcome);
        let mut epochs = self.contributions[&outcome.attempt].values().map(|given| given.epoch);
        let epoch = epochs.next().expect("a ring has members");
        promise!("agreement", epochs.all(|each| each == epoch), "round {round} mixes two models");
        self.ledger.enter_epoch(epoch, self.has_owed_sums);
        if let Some(sum) = &outcome.sum {
            self.settle(outcome.attempt, (sum, outcome));
            self.owed_after.extend(self.ledger.owed.as_deref().map(|it| (round, Token::owe(it))));
        }
        let is_whole = self.views[&outcome.attempt.ring].absent.is_empty();
        let must_be_exact = outcome.sum.is_some() && outcome.result.flushed && is_whole;
        self.ledger.check_exact(outcome.after.is_exact(epoch), must_be_exact);
    }

    fn check_not_disowned(&self, attempt: Attempt) {
        let told = self.disowned.get(&attempt);
        promise!("abort", told.is_none(), "{told:?} was told that {attempt:?} did not count");
    }

    fn check_contributions(&self, outcome: &Outcome) {
        let Outcome { attempt, skipped, notes, sum, is_owed, .. } = outcome;
        let (view, given) = (&self.views[&attempt.ring], &self.contributions[attempt]);
        let members = BTreeSet::from_iter(view.members.iter().map(|s| Name::parse(&s.worker.name)));
        let enough = members.len() >= view.quorum.min_workers;
        promise!("one side", enough, "only {members:?} committed {attempt:?}");
        let is_whole = (skipped.is_empty() || *is_owed)
            && self.founders().all(|it| view.rank_of(it).is_some());
        promise!("lockstep", is_whole || !view.is_lockstep, "{attempt:?} lacks a worker");
        let all = members.len() == view.members.len() && given.keys().eq(&members);
        promise!("exactly once", all, "{attempt:?} sums {:?} for {members:?}", given.keys());

        for (worker, Contribution { gradient, .. }) in given {
            let as_announced = gradient.is_none() == skipped.contains(worker);
            promise!("exactly once", as_announced, "{worker:?} gave {gradient:?} to {attempt:?}");
            let (note, told) = (gradient.and_then(Gradient::note), notes.get(worker));
            promise!("notes", note.as_ref() == told, "{worker:?} noted {note:?}, and not {told:?}");
            let Some(gradient) = gradient else { continue };
            let fresh = gradient.round == attempt.round;
            promise!("exactly once", fresh, "{worker:?}'s stale {gradient:?} is in {attempt:?}");
            let withdrawn = self.withdrawn.contains(&gradient.id);
            promise!("abort", !withdrawn, "{worker:?} took back {gradient:?}");
        }
        let bad = given.values().any(|contribution| {
            contribution.overflows || contribution.gradient.is_some_and(|g| g.bad)
        });
        promise!("refusal", bad == sum.is_none(), "{attempt:?} had bad input: {bad}");
    }

    fn settle(&mut self, attempt: Attempt, sum: (&[Token], &Outcome)) {
        let last = self.last_sum.replace(attempt).map(|last| last.step);
        let follows = attempt.step == last.map_or(0, |last| last + 1);
        promise!("no gaps", follows, "{attempt:?} follows step {last:?}");
        let contributions = &self.contributions[&attempt];
        self.ledger.settle(&self.views[&attempt.ring], contributions, sum);
        for member in &self.views[&attempt.ring].members {
            let is_told = |lost: &WriteOff| {
                lost.worker == member.worker.name && lost.ring > attempt.ring.number
            };
            if contributions[&Name::parse(&member.worker.name)].drops_residual
                && !self.newest_view().write_offs.iter().any(is_told)
            {
                self.unannounced.insert(member.worker.incarnation);
            }
        }
        let counted = contributions.iter().filter(|(_, given)| given.gradient.is_some());
        self.last_counted.extend(counted.map(|(&worker, _)| (worker, attempt.step)));
        self.forfeited.retain(|worker, begun_before| {
            begun_before.contains(&attempt) || !contributions.contains_key(worker)
        });
    }

    /// A worker acts on a view.
    pub fn entered(&mut self, view: &Arc<View>, now: Duration, write_off_after: Duration) {
        let (ring, newest) = (view.ring, self.newest_view().ring);
        if let Some(known) = self.views.get(&ring) {
            promise!(
                "one side",
                Arc::ptr_eq(known, view) || encode(&**known) == encode(&**view),
                "two views are called {ring:?}"
            );
        } else {
            promise!("one side", ring.number == newest.number + 1, "{ring:?} follows {newest:?}");
            self.words.check(self.newest_view(), view, &self.leavers);
            let since = std::mem::take(&mut self.absent_since);
            self.announced(view, |worker| {
                since.get(&worker).is_some_and(|&at| now - at >= write_off_after)
            });
            for worker in view.absent.iter().map(|absentee| Name::parse(&absentee.worker.name)) {
                self.absent_since.insert(worker, since.get(&worker).copied().unwrap_or(now));
            }
        }
    }

    /// A new run begins, and is owed nothing by the last.
    pub fn bootstrapped(&mut self, view: &Arc<View>, founders: &[Founder]) {
        *self = Self { has_owed_sums: self.has_owed_sums, ..Self::default() };
        for Founder { worker, .. } in founders.iter().filter(|founder| founder.leftover != 0.0) {
            let told = view.write_offs.iter().any(|lost| lost.worker == worker.name);
            promise!("conservation", told, "{} lost the last run's residual silently", worker.name);
            self.forfeits(Name::parse(&worker.name));
        }
        self.announced(view, |_| false);
        self.forfeited.clear();
    }

    fn announced(&mut self, view: &Arc<View>, is_long_absent: impl Fn(Name) -> bool) {
        for lost in view.write_offs.iter().filter(|lost| lost.ring == view.ring.number) {
            let worker = Name::parse(&lost.worker);
            let bearers = self.views.values().filter_map(|it| it.find(&lost.worker));
            bearers.for_each(|(peer, _)| _ = self.unannounced.remove(&peer.incarnation));
            let last = self.newest.as_ref().and_then(|last| last.find(&lost.worker));
            let was_cleared =
                last.is_some_and(|(peer, _)| self.cleared.contains(&peer.incarnation));
            let is_lost = self.forfeited.contains_key(&worker) || is_long_absent(worker);
            let honest = (is_lost && !was_cleared)
                || self.is_doubled(worker)
                || self.damaged.contains(&worker);
            promise!("conservation", honest, "{worker:?} was written off, but has its residual");
            // A whole residual is written off only as its worker closes, is struck off, or is admitted.
            let has_closed =
                view.absentee(&lost.worker).is_some_and(|it| it.reason == Reason::Closed);
            let is_member = |view: &View, it| view.rank_of(it).is_some();
            let stays = view.find(&lost.worker).is_some_and(|(peer, _)| {
                !is_member(view, peer.incarnation)
                    || self.newest.as_ref().is_some_and(|last| is_member(last, peer.incarnation))
            });
            if stays && !has_closed && lost.norm.is_nan() && self.damaged.contains(&worker) {
                self.ledger.of_damage.insert((lost.ring, worker));
            }
        }
        self.views.insert(view.ring, view.clone());
        self.newest = Some(view.clone());
    }
}

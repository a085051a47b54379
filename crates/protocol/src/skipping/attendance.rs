//! Counts, up the commit tree, the members that have yet to reach each stage of their gradient.
//!
//! Counts only fall, so messages may be reordered or repeated. A member reports a count only once it
//! is low enough to matter, and a high one only when it has fallen by a quarter. So a leaf sends one
//! message for each stage, and an inner member a few dozen at most, however the arrivals are spread.

use std::array::from_fn;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Waiting;
use crate::commit_tree::CommitTree;
use crate::set::MemberSet;

/// The first tensor, a third of them, two thirds, and the whole gradient. The middle two let a stall
/// be noticed while the others still compute, which hides most of the cost of starting over.
pub const STAGES: usize = 4;
/// Every fall of a count is reported from here down.
const EXACT_UP_TO: u32 = 24;
/// Arrivals within this time go into one report.
const BATCH: Duration = Duration::from_millis(20);

/// Each restart costs the ring all that it had sent, so stalls set off no more than this many.
/// After this one, even the members that abstain decide afresh.
pub const LAST_STALL: u16 = 3;
/// The low bits of `restarts` count the gradients taken back since the last stall, and the high
/// bits the stalls. So of two restarts that are set off at once, every member follows the greater.
const WITHDRAWAL_BITS: u32 = 14;

/// One count: of a round, after so many restarts of its attempt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation {
    pub round: u64,
    pub restarts: u16,
}

impl Generation {
    pub fn stalls(self) -> u16 {
        self.restarts >> WITHDRAWAL_BITS
    }

    pub fn after_stalls(self, stalls: u16) -> Self {
        Self { restarts: stalls << WITHDRAWAL_BITS, ..self }
    }

    /// `None` once the count has run out.
    pub fn after_withdrawal(self) -> Option<Self> {
        let next = Self { restarts: self.restarts.checked_add(1)?, ..self };
        (next.stalls() == self.stalls()).then_some(next)
    }
}

/// Of one member, or of all those below it too.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Count {
    /// The members that have neither reached each stage nor abstained.
    pub pending: [u32; STAGES],
    /// Those yet to begin, less those that already know that they will be late.
    pub awaited: u32,
    /// How late the soonest of the others expects to be, in milliseconds, if any can tell.
    pub least_delay_ms: Option<u32>,
    pub abstained: MemberSet,
    /// Some member forbids skipping in this round.
    pub needs_all: bool,
    /// A caller that was given the last step has begun this one. No round is cut off before that,
    /// since only such a caller can say that the last step was thrown away. One that has no gradient
    /// does not count.
    pub is_judged: bool,
    /// Some member has begun with a gradient.
    pub has_gradient: bool,
}

impl Count {
    fn of_unheard(members: usize) -> Self {
        Self { pending: [members as u32; STAGES], awaited: members as u32, ..Self::default() }
    }

    fn update(&mut self, later: &Self) {
        if later.pending[0] <= self.pending[0] && later.awaited <= self.awaited {
            self.least_delay_ms = later.least_delay_ms;
        }
        self.pending = from_fn(|stage| self.pending[stage].min(later.pending[stage]));
        self.awaited = self.awaited.min(later.awaited);
        self.abstained.merge(&later.abstained);
        self.needs_all |= later.needs_all;
        self.is_judged |= later.is_judged;
        self.has_gradient |= later.has_gradient;
    }

    fn add(&mut self, other: &Self) {
        self.pending = from_fn(|stage| self.pending[stage] + other.pending[stage]);
        self.awaited += other.awaited;
        self.least_delay_ms = self.least_delay_ms.into_iter().chain(other.least_delay_ms).min();
        self.abstained.merge(&other.abstained);
        self.needs_all |= other.needs_all;
        self.is_judged |= other.is_judged;
        self.has_gradient |= other.has_gradient;
    }

    /// For each stage, the members that the round would still wait for, and then `awaited`.
    fn levels(&self) -> impl Iterator<Item = u32> {
        self.pending.into_iter().chain([self.awaited])
    }
}

/// What the root has decided so far.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cutoff {
    /// The round need not wait for a member that has reached fewer stages than this.
    pub stages: usize,
    /// How long the root waited before it said so.
    pub wait: Duration,
    /// Those that abstained, once all the others have begun.
    pub skipped: Option<MemberSet>,
    /// The round has been cut off, and the late keep some member's gradient waiting.
    pub has_gradient: bool,
}

impl Cutoff {
    pub fn merge(&mut self, other: Self) {
        if other.stages > self.stages {
            (self.stages, self.wait) = (other.stages, other.wait);
        }
        self.skipped = self.skipped.take().or(other.skipped);
        self.has_gradient |= other.has_gradient;
    }

    pub fn fits(&self, members: usize) -> bool {
        self.skipped.as_ref().is_none_or(|skipped| skipped.fits(members))
    }
}

/// One member's part in the count of one attempt.
#[derive(Clone, Debug, Default)]
pub struct Attendance {
    pub generation: Generation,
    pub cutoff: Cutoff,
    /// The count that our parent has been sent.
    pub reported: Count,
    /// How long we keep our own first news to ourselves, unless there is a cutoff.
    pub hold_off: Duration,
    /// When that ends, while it lasts.
    speak_at: Option<Duration>,
    rank: usize,
    children: Vec<usize>,
    most_skipped: usize,
    /// Each child's, and then our own.
    parts: Vec<Count>,
    total: Count,
    /// When each of `total.pending` last fell.
    fell_at: [Duration; STAGES],
    report_at: Option<Duration>,
    announced: Cutoff,
}

impl Attendance {
    pub fn new(
        generation: Generation,
        rank: usize,
        tree: &CommitTree,
        most_skipped: usize,
    ) -> Self {
        if most_skipped == 0 {
            return Self::closed(generation, MemberSet::default());
        }
        let children = tree.children(rank);
        let sizes = children.iter().map(|&child| tree.subtree_size(child));
        let total = Count::of_unheard(tree.subtree_size(rank));
        Self {
            generation,
            rank,
            children: children.to_vec(),
            most_skipped,
            parts: sizes.chain([1]).map(Count::of_unheard).collect(),
            reported: total.clone(),
            total,
            ..Self::default()
        }
    }

    /// The result has shown who was `skipped`, so there is nothing more to count or to say.
    pub fn close(&mut self, skipped: MemberSet) {
        *self = Self::closed(self.generation, skipped);
    }

    fn closed(generation: Generation, skipped: MemberSet) -> Self {
        let cutoff = Cutoff { skipped: Some(skipped), ..Cutoff::default() };
        Self { generation, announced: cutoff.clone(), cutoff, ..Self::default() }
    }

    pub fn hear_own(&mut self, count: &Count, now: Duration) {
        let Some(own) = self.parts.last() else { return };
        if count.pending[0] < own.pending[0] && self.cutoff.stages == 0 {
            let speak_at = *self.speak_at.get_or_insert(now + self.hold_off);
            if now < speak_at {
                return;
            }
        }
        self.speak_at = None;
        self.hear(self.rank, count, now);
    }

    /// Takes a child's count, or our own.
    pub fn hear(&mut self, from: usize, count: &Count, now: Duration) {
        let Some((own, children)) = self.parts.split_last_mut() else { return };
        let child = self.children.binary_search(&from).ok().map(|place| &mut children[place]);
        let Some(part) = (if from == self.rank { Some(own) } else { child }) else { return };
        if part == count {
            return;
        }
        part.update(count);
        let mut total = Count::default();
        self.parts.iter().for_each(|part| total.add(part));
        for stage in (0..STAGES).filter(|&s| total.pending[s] < self.total.pending[s]) {
            self.fell_at[stage] = now;
        }
        self.total = total;
    }

    /// Returns whether `reported` has changed, and so must be sent.
    pub fn report(&mut self, now: Duration) -> bool {
        let fallen = self.total.levels().zip(self.reported.levels()).filter(|&(is, was)| {
            let is_news = is < was && (is <= EXACT_UP_TO || is <= was - was / 4);
            is_news && is as usize <= self.most_skipped
        });
        let is_due = match fallen.map(|(is, _)| is).min().filter(|_| self.rank > 0) {
            None => false,
            Some(0) => true,
            Some(_) => now >= *self.report_at.get_or_insert(now + BATCH),
        };
        if is_due {
            (self.reported, self.report_at) = (self.total.clone(), None);
        }
        is_due
    }

    /// Returns whether `cutoff` has changed, and so must be passed down. The root decides it here.
    pub fn announce(&mut self, waiting: Waiting, now: Duration) -> bool {
        if self.rank == 0 && self.most_skipped > 0 {
            let is_due =
                |&stage: &usize| self.cutoff_at(stage, waiting).is_some_and(|at| at <= now);
            let stages = (0..STAGES).rfind(is_due).map_or(0, |stage| stage + 1);
            let skipped = (self.total.pending[0] == 0).then(|| self.total.abstained.clone());
            let late = self.total.pending[stages.saturating_sub(1)] as usize;
            let wait = match stages > self.cutoff.stages {
                true => waiting.duration(late, self.total.abstained.len()),
                false => self.cutoff.wait,
            };
            let has_gradient = self.total.has_gradient && stages.max(self.cutoff.stages) > 0;
            self.cutoff.merge(Cutoff { stages, wait, skipped, has_gradient });
        }
        let is_news = self.cutoff != self.announced;
        if is_news {
            self.announced = self.cutoff.clone();
        }
        is_news
    }

    /// When to stop waiting for those that have yet to reach `stage`, unless more of them do.
    fn cutoff_at(&self, stage: usize, waiting: Waiting) -> Option<Duration> {
        let Count { pending, awaited, least_delay_ms, abstained, needs_all, is_judged, .. } =
            &self.total;
        let short_of_earlier = stage.checked_sub(1).map_or(0, |earlier| pending[earlier]);
        let is_few = pending[stage] as usize + abstained.len() <= self.most_skipped;
        let matters = stage >= self.cutoff.stages && pending[stage] > short_of_earlier;
        let is_wanted =
            is_few && matters && !needs_all && (*is_judged || self.generation.round == 0);
        let (late, abstained) = is_wanted.then(|| (pending[stage] as usize, abstained.len()))?;
        let delay = least_delay_ms.map_or(Duration::MAX, |it| Duration::from_millis(it.into()));
        let wait = waiting.duration(late, abstained);
        let wait = match stage {
            0 if *awaited == 0 && waiting.is_in_vain(late, abstained, delay) => Duration::ZERO,
            // Those that are away will add no gradient however long we wait.
            0 if least_delay_ms.is_none() => {
                let (awaited, away) = (*awaited as usize, late.saturating_sub(*awaited as usize));
                waiting.duration(awaited, abstained + away).saturating_sub(self.hold_off)
            }
            0 => wait.saturating_sub(self.hold_off),
            _ => wait,
        };
        Some(self.fell_at[stage].saturating_add(wait))
    }

    /// When `report` or `announce` will next have something, if nothing is heard meanwhile.
    pub fn deadline(&self, waiting: Waiting) -> Option<Duration> {
        let decide_at = match self.rank {
            0 => (0..STAGES).filter_map(|stage| self.cutoff_at(stage, waiting)).min(),
            _ => self.report_at,
        };
        decide_at.into_iter().chain(self.speak_at).min()
    }
}

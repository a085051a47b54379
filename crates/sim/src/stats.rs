//! What runs have exercised, so that a quiet result can be told from an empty one.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::harm::{Cause, Harm, Ordeal, Stuck};

/// What one worker has sent besides its steps, and how often its timer has woken it.
/// A call or its reply is a message, but its bytes are left out.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Spent {
    pub messages: usize,
    pub bytes: usize,
    pub wake_ups: usize,
}

impl Spent {
    fn with(self, other: Self, join: fn(usize, usize) -> usize) -> Self {
        Self {
            messages: join(self.messages, other.messages),
            bytes: join(self.bytes, other.bytes),
            wake_ups: join(self.wake_ups, other.wake_ups),
        }
    }

    pub fn is_within(self, budget: Self) -> bool {
        self.messages <= budget.messages
            && self.bytes <= budget.bytes
            && self.wake_ups <= budget.wake_ups
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Stats {
    pub schedules: u64,
    pub largest_ring: usize,
    pub events: u64,
    pub faults: BTreeMap<Harm, u64>,
    /// The runs of a script that ended at each of its marks, having failed to reach it.
    pub missed_marks: BTreeMap<String, u64>,
    /// Workers that ended themselves.
    pub failures: BTreeMap<Cause, u64>,
    /// Work that never ended, and work that ended late.
    pub stuck: BTreeMap<Stuck, u64>,
    pub late_work: u64,
    pub ordeals: BTreeMap<Ordeal, u64>,
    /// Of a job in lockstep, once all its workers had ended.
    pub relaunches: u64,
    /// Counted once for each worker that enters the ring.
    pub rings_beyond_workers: u64,
    pub rounds: u64,
    pub views: u64,
    /// Counted once for each worker that sees the round in this way.
    pub commits_after_stopping: u64,
    pub replays: u64,
    /// Rounds that a member abstained from, and those of them that it had first sent a part for.
    pub abstentions: u64,
    pub abstentions_part_way: u64,
    /// Links that were found slow, and rounds that counted a trainer which had been.
    pub slow_links: u64,
    pub turns: u64,
    /// Requests for history that waited for another worker of the machine to fetch it.
    pub waits_for_siblings: u64,
    /// Workers that left with no residual.
    pub leaves: u64,
    /// Tokens that have passed from leavers to members.
    pub inherited: u64,
    /// Counted once for each member of the flush, and each worker that loads the checkpoint.
    pub flushes: u64,
    /// Counted once for each caller that is given one.
    pub owed_rounds: u64,
    /// Likewise, flushes that have left one owed.
    pub owed_sums_kept: u64,
    pub copies_with_an_owed_sum: u64,
    pub loads: u64,
    /// By workers with no model that had only just joined.
    pub ignored_loads: u64,
    /// Members that had a copy from just before a rollback.
    pub stale_copies: u64,
    /// Calls that ended with `StaleGradient`, though their gradient had counted.
    pub counted_before_a_copy: u64,
    /// Those of them that ended before their worker was level and a member.
    pub told_while_behind: u64,
    pub write_offs: u64,
    /// Calls that ended with `StepAborted` or `OutcomeUnknown`.
    pub refused_calls: u64,
    /// Calls that found the attempt paused, with part of an interrupted call's gradient.
    pub resumable_calls: u64,
    /// Counted once for each caller that is given the answer, or is told that nobody has it.
    pub collectives: u64,
    /// Writes to a store that had lost the view, or could not vouch for it.
    pub restorations: u64,
    /// Restarts of the job, since every member that held the latest step was dead.
    pub dead_ends: u64,
    /// Restarts of the job, since the survivors could not restore an empty store.
    pub refused_restorations: u64,
    /// The operator's words on the dead that the store took, and those that were refused.
    pub words: u64,
    pub refused_words: u64,
    /// Schedules with a restart of either kind: a permitted refusal.
    pub refused_schedules: u64,
    /// Schedules whose recovery was within its bound only by the term for stale gradients.
    pub waits_for_stale_gradients: u64,
    /// From the end of the last fault to a step of all workers.
    pub slowest_healing: Duration,
    /// From a fault that lasts to the next step of those that it spares.
    pub slowest_recovery: Duration,
    /// At a script's budgets: by any one worker, and by all.
    pub most_spent: Spent,
    pub all_spent: Spent,
}

fn add_counts<K: Ord>(counts: &mut BTreeMap<K, u64>, more: BTreeMap<K, u64>) {
    for (key, count) in more {
        *counts.entry(key).or_default() += count;
    }
}

impl Stats {
    pub fn note_spent(&mut self, spent: Spent) {
        self.add(Self { most_spent: spent, all_spent: spent, ..Self::default() });
    }

    pub fn add(&mut self, other: Self) {
        self.most_spent = self.most_spent.with(other.most_spent, usize::max);
        self.all_spent = self.all_spent.with(other.all_spent, usize::saturating_add);
        self.schedules += other.schedules;
        self.largest_ring = self.largest_ring.max(other.largest_ring);
        self.events += other.events;
        add_counts(&mut self.faults, other.faults);
        add_counts(&mut self.missed_marks, other.missed_marks);
        add_counts(&mut self.failures, other.failures);
        add_counts(&mut self.stuck, other.stuck);
        add_counts(&mut self.ordeals, other.ordeals);
        self.relaunches += other.relaunches;
        self.late_work += other.late_work;
        self.rings_beyond_workers += other.rings_beyond_workers;
        self.rounds += other.rounds;
        self.views += other.views;
        self.commits_after_stopping += other.commits_after_stopping;
        self.waits_for_siblings += other.waits_for_siblings;
        self.replays += other.replays;
        self.flushes += other.flushes;
        self.owed_rounds += other.owed_rounds;
        self.owed_sums_kept += other.owed_sums_kept;
        self.copies_with_an_owed_sum += other.copies_with_an_owed_sum;
        self.loads += other.loads;
        self.ignored_loads += other.ignored_loads;
        self.stale_copies += other.stale_copies;
        self.counted_before_a_copy += other.counted_before_a_copy;
        self.told_while_behind += other.told_while_behind;
        self.slow_links += other.slow_links;
        self.turns += other.turns;
        self.leaves += other.leaves;
        self.inherited += other.inherited;
        self.abstentions += other.abstentions;
        self.abstentions_part_way += other.abstentions_part_way;
        self.refused_calls += other.refused_calls;
        self.resumable_calls += other.resumable_calls;
        self.collectives += other.collectives;
        self.write_offs += other.write_offs;
        self.restorations += other.restorations;
        self.dead_ends += other.dead_ends;
        self.refused_restorations += other.refused_restorations;
        self.words += other.words;
        self.refused_words += other.refused_words;
        self.refused_schedules += other.refused_schedules;
        self.waits_for_stale_gradients += other.waits_for_stale_gradients;
        self.slowest_healing = self.slowest_healing.max(other.slowest_healing);
        self.slowest_recovery = self.slowest_recovery.max(other.slowest_recovery);
    }
}

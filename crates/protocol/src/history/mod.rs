//! Recent rounds, kept for workers that have missed them, within a bound in bytes.
//!
//! Every member ends a round holding its whole result, so spare copies cost no traffic. They do
//! cost memory, and so are the first to go: the oldest rounds are held once in the whole ring.

pub(crate) mod shard;
mod sharding;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use self::sharding::LARGEST_SHARD_BYTES;
pub use self::sharding::Sharding;
use crate::consensus::Commit;
use crate::view::{ResultDigest, View};

/// A tiny model's steps are quick, and a few seconds away may be thousands of them.
const SMALLEST_BUDGET_BYTES: usize = 11 << 20;
/// Beyond both of these, a snapshot is far less to fetch than the rounds.
const USEFUL_ROUNDS: u64 = 128;
const USEFUL_BYTES: usize = 128 << 20;
/// How much is freed at each commit, once nobody is absent.
const RELEASED_BYTES: usize = 32 << 20;
/// A joiner is vouched for by one member's vote. If that member dies, it has this long to find
/// another.
const JOINER_GRACE: Duration = Duration::from_secs(10);

/// What history must know of one shard of one round's result.
pub trait Kept: Clone {
    fn round(&self) -> u64;
    /// Of the whole round.
    fn result(&self) -> ResultDigest;
    /// The memory that it holds.
    fn bytes(&self) -> usize;
}

/// One shard of each of these rounds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    pub rounds: Range<u64>,
    pub shard: usize,
}

/// How much history a worker keeps.
#[derive(Clone, Copy, Debug)]
pub struct Retention {
    pub budget_bytes: usize,
    /// This many steps are kept whatever their size. `Some(0)` keeps none, except for a joiner.
    pub rounds: Option<u64>,
}

impl Retention {
    /// At most one gradient's size, with a quarter of that left to the allocator.
    pub fn new(gradient_bytes: usize, rounds: Option<u64>) -> Self {
        Self { budget_bytes: (gradient_bytes / 4 * 3).max(SMALLEST_BUDGET_BYTES), rounds }
    }
}

/// Shards by round and number.
struct Tier<S> {
    shards: BTreeMap<(u64, usize), S>,
    bytes: usize,
}

impl<S: Kept> Tier<S> {
    fn new() -> Self {
        Self { shards: BTreeMap::new(), bytes: 0 }
    }

    fn insert(&mut self, number: usize, shard: S) {
        self.bytes += shard.bytes();
        let replaced = self.shards.insert((shard.round(), number), shard);
        self.bytes -= replaced.map_or(0, |shard| shard.bytes());
    }

    fn oldest_round(&self) -> Option<u64> {
        self.shards.first_key_value().map(|((round, _), _)| *round)
    }

    fn drop_oldest(&mut self) {
        self.bytes -= self.shards.pop_first().map_or(0, |(_, shard)| shard.bytes());
    }
}

pub struct History<S> {
    sharding: Sharding,
    retention: Retention,
    /// Those that no other member may hold.
    primary: Tier<S>,
    spare: Tier<S>,
    joiner_seen: Option<Duration>,
    /// The steps that we have promised to keep, each with its first round. Refusals may precede it.
    promised: BTreeMap<u64, u64>,
}

impl<S: Kept> History<S> {
    pub fn new(sharding: Sharding, retention: Retention) -> Self {
        let (primary, spare) = (Tier::new(), Tier::new());
        Self { sharding, retention, primary, spare, joiner_seen: None, promised: BTreeMap::new() }
    }

    pub fn sharding(&self) -> Sharding {
        self.sharding
    }

    pub fn bytes(&self) -> usize {
        self.primary.bytes + self.spare.bytes
    }

    /// Keeps our shards of a round that `view` has committed, if anyone may come to ask for them.
    /// We are its member at `rank`, and `cut` makes the shard of a given number.
    pub fn commit(
        &mut self,
        commit: &Commit,
        (view, rank): (&View, usize),
        cut: impl Fn(usize) -> S,
        now: Duration,
    ) {
        if commit.summary.is_some_and(|summary| summary.keep_history) {
            self.joiner_seen = Some(now);
        }
        self.joiner_seen.take_if(|seen| now >= *seen + JOINER_GRACE);
        // Without the votes, we cannot tell whether one of them spoke for a joiner.
        let may_have_joiner = self.joiner_seen.is_some() || commit.summary.is_none();
        let has_absentee = commit.keep_history && self.retention.rounds != Some(0);
        if !may_have_joiner && !has_absentee {
            return self.release();
        }
        let (round, copies) = (commit.attempt.round, self.sharding.copies(view));
        for (number, before_us) in self.sharding.precedence(view, rank, round).iter().enumerate() {
            // Its usual holders may have committed it by vote, when nobody was absent.
            if *before_us == 0 || commit.summary.is_none() {
                self.primary.insert(number, cut(number));
            } else if *before_us < copies {
                self.spare.insert(number, cut(number));
            }
        }
        let (step, steps) = (commit.attempt.step, self.retention.rounds.unwrap_or(0));
        self.promised.entry(step).or_insert(round);
        let next_step = step + u64::from(!commit.is_refusal);
        self.promised = self.promised.split_off(&next_step.saturating_sub(steps));
        let first = self.promised.values().next().filter(|_| steps > 0);
        self.trim_to(round + 1, first.map_or(0, |first| round + 1 - first));
    }

    /// Keeps a shard that we have replayed, for the other workers of our machine or rack.
    pub(crate) fn cache(&mut self, number: usize, shard: S) {
        let next_round = shard.round() + 1;
        self.spare.insert(number, shard);
        // These are whole results, which no promise of so many rounds had in mind.
        self.trim_to(next_round, 0);
    }

    fn trim_to(&mut self, next_round: u64, promised_rounds: u64) {
        let budget = self.retention.budget_bytes;
        let promised_from = next_round.saturating_sub(promised_rounds);
        loop {
            let [primary, spare] = [&self.primary, &self.spare]
                .map(|tier| tier.oldest_round().filter(|&round| round < promised_from));
            let Some(oldest) = primary.into_iter().chain(spare).min() else { return };
            let drops_spare = if self.bytes() > budget {
                // The latest rounds keep their spare copies, since they are the most asked for.
                primary.is_none() || (spare.is_some() && self.spare.bytes > budget / 4)
            } else if self.bytes() > USEFUL_BYTES && oldest + USEFUL_ROUNDS < next_round {
                spare == Some(oldest)
            } else {
                return;
            };
            if drops_spare { self.spare.drop_oldest() } else { self.primary.drop_oldest() }
        }
    }

    /// Lets go of some of what nobody needs any more. To free gigabytes at once would hold up the
    /// commit, and the heartbeats behind it.
    fn release(&mut self) {
        let goal = self.bytes().saturating_sub(RELEASED_BYTES.max(self.sharding.round_bytes()));
        while self.bytes() > goal {
            if self.spare.bytes > 0 { self.spare.drop_oldest() } else { self.primary.drop_oldest() }
        }
    }

    pub fn clear(&mut self) {
        (self.primary, self.spare) = (Tier::new(), Tier::new());
    }

    pub(crate) fn find(&self, round: u64, number: usize) -> Option<&S> {
        [&self.primary, &self.spare].iter().find_map(|tier| tier.shards.get(&(round, number)))
    }
}

/// For the first of `parts`, as many as one reply has room for: the shards that `find` has, up to
/// the first that it lacks.
pub(crate) fn fill_reply<'a, S: Kept + 'a>(
    parts: &[Part],
    find: impl Fn(u64, usize) -> Option<&'a S>,
) -> Vec<Vec<S>> {
    let (mut reply, mut bytes) = (Vec::new(), 0);
    for part in parts {
        let mut shards = Vec::new();
        for shard in part.rounds.clone().map_while(|round| find(round, part.shard)) {
            if bytes > 0 && bytes + shard.bytes() > LARGEST_SHARD_BYTES {
                reply.extend(Some(shards).filter(|shards| !shards.is_empty()));
                return reply;
            }
            bytes += shard.bytes();
            shards.push(shard.clone());
        }
        reply.push(shards);
    }
    reply
}

#[cfg(test)]
pub(crate) mod tests;

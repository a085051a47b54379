//! How a round's result is cut into shards, and which members hold each.
//!
//! Holders are chosen by rendezvous hashing on their names. Whoever needs a shard orders the
//! members the same way, which works however the view has changed since.

use std::ops::Range;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::view::View;

const FEWEST_COPIES: usize = 3;
/// A smaller shard would cost more in requests than in bytes.
const SMALLEST_SHARD_BYTES: usize = 32 << 10;
/// So much of each round is little for a member to hold, so a small round has many copies.
const SMALLEST_HOLDING_BYTES: usize = 256 << 10;
/// A larger one would keep its holder's link from the ring for too long.
pub(crate) const LARGEST_SHARD_BYTES: usize = 2 << 20;
/// Enough shards that no one member's link feels a replay.
const ENOUGH_SHARDS: usize = 16;
/// What a round costs to keep and to send, besides its result.
const ROUND_OVERHEAD_BYTES: usize = 512;

#[derive(Clone, Copy, Debug)]
pub struct Sharding {
    pub count: usize,
    /// Of an ordinary round. A rare one may be wider, and then has larger shards.
    round_bytes: usize,
}

impl Sharding {
    pub fn new(result_bytes: usize) -> Self {
        let wanted = (result_bytes / SMALLEST_SHARD_BYTES).clamp(1, ENOUGH_SHARDS);
        let count = wanted.max(result_bytes.div_ceil(LARGEST_SHARD_BYTES));
        Self { count, round_bytes: result_bytes + ROUND_OVERHEAD_BYTES }
    }

    pub fn round_bytes(self) -> usize {
        self.round_bytes
    }

    /// Which of a round's `chunks` make up a shard.
    pub fn chunks(self, shard: usize, chunks: usize) -> Range<usize> {
        chunks * shard / self.count..chunks * (shard + 1) / self.count
    }

    /// How many ordinary rounds fit in `bytes`.
    pub(crate) fn rounds_in(self, bytes: usize) -> u64 {
        (bytes / self.round_bytes) as u64
    }

    /// Rounds that are smaller than a shard have the same holders for this many in a row. Any more
    /// would load members unevenly, and history reaches only as far as the fullest one's.
    pub(crate) fn span(self) -> u64 {
        self.rounds_in(SMALLEST_SHARD_BYTES).max(1)
    }

    /// How many spans of a shard one reply has room for.
    pub(crate) fn parts_in_a_reply(self) -> usize {
        (LARGEST_SHARD_BYTES * self.count / (self.round_bytes * self.span() as usize)).max(1)
    }

    /// How many members hold each shard. In a large ring everyone holds about one, so that many
    /// workers who return at once load all its links alike.
    pub(crate) fn copies(self, view: &View) -> usize {
        let members = view.members.len();
        let holdings = (self.round_bytes / SMALLEST_HOLDING_BYTES).clamp(1, self.count);
        members.div_ceil(holdings).max(FEWEST_COPIES).min(members)
    }

    /// The ranks of all members: the primary holder of this shard, its other holders, and the rest.
    pub(crate) fn holders(self, view: &View, round: u64, shard: usize) -> Vec<usize> {
        let mut ranks = Vec::from_iter(0..view.members.len());
        ranks.sort_by_cached_key(|&rank| self.score(hash_name(view, rank), round, shard));
        ranks
    }

    /// For each shard, where the member at `rank` comes in [`Sharding::holders`].
    pub(crate) fn precedence(self, view: &View, rank: usize, round: u64) -> Vec<usize> {
        let names = Vec::from_iter((0..view.members.len()).map(|rank| hash_name(view, rank)));
        let of_shard = |shard| {
            let ours = self.score(names[rank], round, shard);
            names.iter().filter(|&&name| self.score(name, round, shard) < ours).count()
        };
        (0..self.count).map(of_shard).collect()
    }

    fn score(self, name: u64, round: u64, shard: usize) -> u64 {
        let seed = round / self.span() * self.count as u64 + shard as u64;
        xxh3_64_with_seed(&seed.to_le_bytes(), name)
    }
}

fn hash_name(view: &View, rank: usize) -> u64 {
    xxh3_64(view.name(rank).as_bytes())
}

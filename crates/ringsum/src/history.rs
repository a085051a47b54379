//! Recent rounds, kept for workers that have missed them.
//!
//! Every member ends a round holding its whole result, so spare copies cost no traffic. The result
//! is cut into shards, and each is kept by the members whose names hash highest with it. Whoever
//! needs a shard ranks the members the same way, which works however the ring has changed since.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use ringsum_protocol::{ResultDigest, RingId, View};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::engine::{Refusal, Routing};
use crate::net::{BULK_BYTES, Frame};

const FEWEST_COPIES: usize = 3;
/// A smaller result is kept whole by every member.
const SMALLEST_SHARD_BYTES: usize = 256 << 10;
/// Enough shards that no one member's link feels a replay.
const ENOUGH_SHARDS: usize = 16;
/// The same members keep a shard for this many rounds in a row, so that one call fetches several.
const SPAN_ROUNDS: u64 = 8;
/// Rounds beyond the promised number are kept while they fit in this. Small steps are quick, so a
/// few seconds away may be thousands of them.
const SPARE_BYTES: usize = 128 << 20;

/// A model with its optimizer takes as long to send as about 30 steps, and as long again to make
/// up.
const NEWCOMER_ROUNDS: usize = 128;

/// How a round ended, apart from its result's bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Round {
    pub number: u64,
    pub ring: RingId,
    pub result: ResultDigest,
    pub members: Arc<Vec<String>>,
    pub refusal: Option<Refusal>,
    /// Of the shared state that the result must be decoded with.
    pub state_digest: u64,
}

/// A round, with one shard of its result or the whole. A refusal has no bytes.
#[derive(Debug, Serialize, Deserialize)]
pub struct Piece {
    pub round: Round,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

/// How a job's results are cut into shards.
#[derive(Clone, Copy)]
pub struct Shards {
    pub count: usize,
    pub result_bytes: usize,
}

impl Shards {
    pub fn new(result_bytes: usize) -> Self {
        let wanted = (result_bytes / SMALLEST_SHARD_BYTES).clamp(1, ENOUGH_SHARDS);
        Self { count: wanted.max(result_bytes.div_ceil(BULK_BYTES)), result_bytes }
    }

    fn bytes(self, shard: usize) -> Range<usize> {
        self.result_bytes * shard / self.count..self.result_bytes * (shard + 1) / self.count
    }

    /// Cuts `rounds` into runs that each have one set of holders, and fit in one answer.
    pub fn batches(self, rounds: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let fitting = |bytes: usize| (bytes / self.bytes(0).len().max(1)).max(1) as u64;
        let len = match self.count {
            // Every member keeps all. Several are asked at once, since the ring fills their links,
            // and any one could spare little more than the ring's own pace.
            1 => fitting(SMALLEST_SHARD_BYTES),
            _ => SPAN_ROUNDS.min(1 << fitting(BULK_BYTES).ilog2()),
        };
        let batch =
            move |index: u64| rounds.start.max(index * len)..rounds.end.min((index + 1) * len);
        (rounds.start / len..rounds.end.div_ceil(len)).map(batch)
    }

    /// How many members keep each shard. In a large ring everyone keeps about one, which is no more
    /// than in a small ring, so that many workers who return at once load all its links alike.
    fn copies(self, view: &View) -> usize {
        let members = view.members.len();
        members.div_ceil(self.count).max(FEWEST_COPIES).min(members)
    }

    /// The ranks of all members, those most likely to hold this shard first.
    fn holders(self, view: &View, round: u64, shard: usize) -> Vec<usize> {
        let seed = round / SPAN_ROUNDS * self.count as u64 + shard as u64;
        let mut ranks = Vec::from_iter(0..view.members.len());
        ranks.sort_by_cached_key(|&rank| xxh3_64_with_seed(view.name(rank).as_bytes(), seed));
        ranks
    }

    /// As [`Shards::holders`], with those that keep it in a random order. A whole rack that returns
    /// wants the same shards at the same time, and one member's link would hold up the ring.
    pub fn sources(self, view: &View, round: u64, shard: usize) -> Vec<usize> {
        let mut ranks = self.holders(view, round, shard);
        fastrand::Rng::with_seed(ringsum_secure::random()).shuffle(&mut ranks[..self.copies(view)]);
        ranks
    }
}

/// A shard is parts of the very frames that carried the result, so keeping it copies nothing.
type Shard = Vec<(Frame, Range<usize>)>;

struct Kept {
    round: Round,
    shards: Vec<(usize, Shard)>,
    bytes: usize,
}

pub struct History {
    pub shards: Shards,
    promised_rounds: usize,
    kept: VecDeque<Kept>,
    bytes: usize,
}

impl History {
    pub fn new(result_bytes: usize, promised_rounds: usize) -> Self {
        Self { shards: Shards::new(result_bytes), promised_rounds, kept: VecDeque::new(), bytes: 0 }
    }

    /// `for_newcomer`: someone is fetching a copy of the model, and needs all the rounds after it.
    /// `whole`: the round committed without a vote, so its usual holders may not hold it.
    pub fn keep(
        &mut self,
        round: Round,
        results: &[Frame],
        routing: &Routing,
        for_newcomer: bool,
        whole: bool,
    ) {
        let (view, copies) = (&routing.view, self.shards.copies(&routing.view));
        let ours = |&shard: &usize| {
            let holders = || self.shards.holders(view, round.number, shard);
            whole || copies == view.members.len() || holders()[..copies].contains(&routing.rank)
        };
        let cut = |shard| {
            let wanted = if round.refusal.is_some() { 0..0 } else { self.shards.bytes(shard) };
            let parts = routing.chunks.iter().zip(results).filter_map(|(chunk, frame)| {
                let Range { start, end } = chunk.result_bytes;
                let (from, to) = (wanted.start.max(start), wanted.end.min(end));
                (from < to).then(|| (frame.clone(), from - start..to - start))
            });
            (shard, parts.collect::<Shard>())
        };
        let shards = Vec::from_iter((0..self.shards.count).filter(ours).map(cut));
        let frames = shards.iter().flat_map(|(_, parts)| parts).map(|(frame, _)| frame.footprint());
        let bytes = size_of::<Kept>() + frames.sum::<usize>();

        self.bytes += bytes;
        self.kept.push_back(Kept { round, shards, bytes });
        let rounds = self.promised_rounds.max(if for_newcomer { NEWCOMER_ROUNDS } else { 0 });
        while self.kept.len() > rounds && (self.bytes > SPARE_BYTES || rounds == 0) {
            self.bytes -= self.kept.pop_front().map_or(0, |oldest| oldest.bytes);
        }
    }

    pub fn clear(&mut self) {
        self.kept.clear();
        self.bytes = 0;
    }

    /// One shard of as many consecutive `rounds` as we hold and one answer has room for.
    pub fn pieces(&self, rounds: Range<u64>, shard: usize) -> Vec<Piece> {
        let first = self.kept.partition_point(|kept| kept.round.number < rounds.start);
        let (mut pieces, mut room) = (Vec::new(), BULK_BYTES);
        for (number, kept) in rounds.zip(self.kept.range(first..)) {
            let held = kept.shards.iter().find(|(held, _)| *held == shard);
            let Some((_, parts)) = held.filter(|_| kept.round.number == number) else { break };
            let names: usize = kept.round.members.iter().map(String::len).sum();
            match room.checked_sub(self.shards.bytes(shard).len() + names + size_of::<Round>()) {
                None if !pieces.is_empty() => break,
                left => room = left.unwrap_or(0),
            }
            let parts =
                Vec::from_iter(parts.iter().map(|(frame, part)| &frame.payload()[part.clone()]));
            pieces.push(Piece { round: kept.round.clone(), bytes: parts.concat() });
        }
        pieces
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use ringsum_protocol::{Founder, Incarnation, Peer, Quorum, bootstrap};

    use super::*;

    fn ring(workers: usize) -> View {
        let founders = Vec::from_iter((0..workers).map(|index| Founder {
            worker: Peer {
                name: format!("w{index}"),
                rack: String::new(),
                address: ([127, 0, 0, 1], 1).into(),
                incarnation: Incarnation(index as u64),
            },
            leftover: 0.0,
        }));
        bootstrap(&founders, Quorum { workers, min_workers: 1 }, 0)
    }

    #[test]
    fn a_rack_that_wants_one_shard_asks_many_members_that_all_keep_it() {
        let (view, shards) = (ring(960), Shards::new(750_000));
        let holders = &shards.holders(&view, 0, 0)[..shards.copies(&view)];
        let mut asked = HashMap::<usize, usize>::new();
        for _ in 0..64 {
            *asked.entry(shards.sources(&view, 0, 0)[0]).or_default() += 1;
        }
        assert!(asked.iter().all(|(rank, &times)| holders.contains(rank) && times <= 8));
    }
}

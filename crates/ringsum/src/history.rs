//! Recent turns, kept for workers that have missed them.
//!
//! Every member ends a turn holding its whole result, so spare copies cost no traffic. The result is
//! cut into shares, and each is kept by the members whose names hash highest with it. Whoever
//! needs a share ranks the members the same way, which works however the ring has changed since.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use ringsum_protocol::{Record, RingId, Verdict};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::engine::{Refusal, Routing};
use crate::net::{BULK_BYTES, Frame};

const FEWEST_COPIES: usize = 3;
/// A smaller result is kept whole by every member.
const SMALLEST_SHARE_BYTES: usize = 256 << 10;
/// Enough shares that no one member's link feels a replay.
const ENOUGH_SHARES: usize = 16;
/// The same members keep a share for this many turns in a row, so that one call fetches several.
const SPAN_TURNS: u64 = 8;
/// Turns beyond the promised number are kept while they fit in this. Small steps are quick, so a
/// few seconds away may be thousands of them.
const SPARE_BYTES: usize = 128 << 20;

/// A model with its optimizer takes as long to send as about 30 steps, and as long again to make up.
const NEWCOMER_TURNS: usize = 128;

/// How a turn ended, apart from its result's bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Turn {
    pub number: u64,
    pub ring: RingId,
    pub verdict: Verdict,
    pub members: Arc<Vec<String>>,
    pub refusal: Option<Refusal>,
    /// Of the shared state that the result must be decoded with.
    pub state_digest: u64,
}

/// A turn, with one share of its result or the whole. A refusal has no bytes.
#[derive(Debug, Serialize, Deserialize)]
pub struct Piece {
    pub turn: Turn,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

/// How a job's results are cut into shares.
#[derive(Clone, Copy)]
pub struct Shares {
    pub count: usize,
    pub result_bytes: usize,
}

impl Shares {
    pub fn new(result_bytes: usize) -> Self {
        let wanted = (result_bytes / SMALLEST_SHARE_BYTES).clamp(1, ENOUGH_SHARES);
        Self { count: wanted.max(result_bytes.div_ceil(BULK_BYTES)), result_bytes }
    }

    fn bytes(self, share: usize) -> Range<usize> {
        self.result_bytes * share / self.count..self.result_bytes * (share + 1) / self.count
    }

    /// Cuts `turns` into runs that each have one set of keepers, and fit in one answer.
    pub fn batches(self, turns: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let fitting = |bytes: usize| (bytes / self.bytes(0).len().max(1)).max(1) as u64;
        let len = match self.count {
            // Every member keeps all. Several are asked at once, since the ring fills their links,
            // and any one could spare little more than the ring's own pace.
            1 => fitting(SMALLEST_SHARE_BYTES),
            _ => SPAN_TURNS.min(1 << fitting(BULK_BYTES).ilog2()),
        };
        let batch =
            move |index: u64| turns.start.max(index * len)..turns.end.min((index + 1) * len);
        (turns.start / len..turns.end.div_ceil(len)).map(batch)
    }

    /// How many members keep each share. In a large ring everyone keeps about one, which is no more
    /// than in a small ring, so that many workers who return at once load all its links alike.
    fn copies(self, record: &Record) -> usize {
        let members = record.members.len();
        members.div_ceil(self.count).max(FEWEST_COPIES).min(members)
    }

    /// The places of all members, those most likely to hold this share first.
    fn keepers(self, record: &Record, turn: u64, share: usize) -> Vec<usize> {
        let seed = turn / SPAN_TURNS * self.count as u64 + share as u64;
        let mut places = Vec::from_iter(0..record.members.len());
        places.sort_by_cached_key(|&place| xxh3_64_with_seed(record.name(place).as_bytes(), seed));
        places
    }

    /// As [`Shares::keepers`], with those that keep it in a random order. A whole rack that returns
    /// wants the same shares at the same time, and one member's link would hold up the ring.
    pub fn sources(self, record: &Record, turn: u64, share: usize) -> Vec<usize> {
        let mut places = self.keepers(record, turn, share);
        fastrand::Rng::with_seed(ringsum_secure::random())
            .shuffle(&mut places[..self.copies(record)]);
        places
    }
}

/// A share is parts of the very frames that carried the result, so keeping it copies nothing.
type Share = Vec<(Frame, Range<usize>)>;

struct Kept {
    turn: Turn,
    shares: Vec<(usize, Share)>,
    bytes: usize,
}

pub struct History {
    pub shares: Shares,
    promised_turns: usize,
    kept: VecDeque<Kept>,
    bytes: usize,
}

impl History {
    pub fn new(result_bytes: usize, promised_turns: usize) -> Self {
        Self { shares: Shares::new(result_bytes), promised_turns, kept: VecDeque::new(), bytes: 0 }
    }

    /// `for_newcomer`: someone is fetching a copy of the model, and needs all the turns after it.
    /// `whole`: the turn committed without a vote, so its usual keepers may not hold it.
    pub fn keep(
        &mut self,
        turn: Turn,
        results: &[Frame],
        routing: &Routing,
        for_newcomer: bool,
        whole: bool,
    ) {
        let (record, copies) = (&routing.record, self.shares.copies(&routing.record));
        let ours = |&share: &usize| {
            let keepers = || self.shares.keepers(record, turn.number, share);
            whole || copies == record.members.len() || keepers()[..copies].contains(&routing.place)
        };
        let cut = |share| {
            let wanted = if turn.refusal.is_some() { 0..0 } else { self.shares.bytes(share) };
            let parts = routing.chunks.iter().zip(results).filter_map(|(chunk, frame)| {
                let Range { start, end } = chunk.result_bytes;
                let (from, to) = (wanted.start.max(start), wanted.end.min(end));
                (from < to).then(|| (frame.clone(), from - start..to - start))
            });
            (share, parts.collect::<Share>())
        };
        let shares = Vec::from_iter((0..self.shares.count).filter(ours).map(cut));
        let frames = shares.iter().flat_map(|(_, parts)| parts).map(|(frame, _)| frame.footprint());
        let bytes = size_of::<Kept>() + frames.sum::<usize>();

        self.bytes += bytes;
        self.kept.push_back(Kept { turn, shares, bytes });
        let turns = self.promised_turns.max(if for_newcomer { NEWCOMER_TURNS } else { 0 });
        while self.kept.len() > turns && (self.bytes > SPARE_BYTES || turns == 0) {
            self.bytes -= self.kept.pop_front().map_or(0, |oldest| oldest.bytes);
        }
    }

    pub fn clear(&mut self) {
        self.kept.clear();
        self.bytes = 0;
    }

    /// One share of as many consecutive `turns` as we hold and one answer has room for.
    pub fn pieces(&self, turns: Range<u64>, share: usize) -> Vec<Piece> {
        let first = self.kept.partition_point(|kept| kept.turn.number < turns.start);
        let (mut pieces, mut room) = (Vec::new(), BULK_BYTES);
        for (number, kept) in turns.zip(self.kept.range(first..)) {
            let held = kept.shares.iter().find(|(held, _)| *held == share);
            let Some((_, parts)) = held.filter(|_| kept.turn.number == number) else { break };
            let names: usize = kept.turn.members.iter().map(String::len).sum();
            match room.checked_sub(self.shares.bytes(share).len() + names + size_of::<Turn>()) {
                None if !pieces.is_empty() => break,
                left => room = left.unwrap_or(0),
            }
            let parts =
                Vec::from_iter(parts.iter().map(|(frame, part)| &frame.payload()[part.clone()]));
            pieces.push(Piece { turn: kept.turn.clone(), bytes: parts.concat() });
        }
        pieces
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use ringsum_protocol::{Candidate, Incarnation, Quorum, Worker, found};

    use super::*;

    fn ring(workers: usize) -> Record {
        let candidates = Vec::from_iter((0..workers).map(|index| Candidate {
            worker: Worker {
                name: format!("w{index}"),
                rack: String::new(),
                address: ([127, 0, 0, 1], 1).into(),
                incarnation: Incarnation(index as u64),
            },
            holds: Vec::new(),
        }));
        found(&candidates, None, Quorum { workers, min_workers: 1 }, 0)
    }

    #[test]
    fn a_rack_that_wants_one_share_asks_many_members_that_all_keep_it() {
        let (record, shares) = (ring(960), Shares::new(750_000));
        let keepers = &shares.keepers(&record, 0, 0)[..shares.copies(&record)];
        let mut asked = HashMap::<usize, usize>::new();
        for _ in 0..64 {
            *asked.entry(shares.sources(&record, 0, 0)[0]).or_default() += 1;
        }
        assert!(asked.iter().all(|(place, &times)| keepers.contains(place) && times <= 8));
    }
}

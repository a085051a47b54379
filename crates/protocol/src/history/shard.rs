//! The bytes of history: shards as they are kept and as they travel, and the checks that they are
//! the very bytes that the ring committed. [`History`](super::History) decides which are kept.

use std::sync::Arc;

use ringsum_engine::{HELD_CHUNK, Pass};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::Sharding;
use crate::encoding::digest;
use crate::frame::{Frame, Label, Pool};
use crate::refusal::Refusal;
use crate::view::{ResultDigest, RingId};

/// How a round ended, apart from its result's bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Round {
    pub number: u64,
    pub ring: RingId,
    pub result: ResultDigest,
    /// Those whose gradients it holds.
    pub members: Arc<Vec<String>>,
    /// The ring's other members, which abstained.
    pub skipped: Vec<String>,
    pub refusal: Option<Refusal>,
    /// Of the shared state that the result must be decoded with.
    pub state_digest: u64,
    /// Of all chunks but the held one. A refusal keeps only that one, for its notes.
    pub rest_digest: u64,
}

impl Round {
    /// Moves the members of these ranks, which are in order, to `skipped`.
    pub fn skip(&mut self, ranks: &[usize]) {
        let take = |&rank: &usize| Arc::make_mut(&mut self.members).remove(rank);
        self.skipped = ranks.iter().rev().map(take).collect();
        self.skipped.reverse();
    }
}

/// The digest that members vote on.
pub fn result_digest(held_digest: u64, rest_digest: u64, state_digest: u64) -> u64 {
    digest(&(held_digest, rest_digest, state_digest))
}

/// The digest of several chunks.
pub fn sum_of(digests: impl Iterator<Item = u64>) -> u64 {
    digests.fold(0, u64::wrapping_add)
}

/// A run of a round's chunks. They are the very frames that carried the result, so keeping them
/// copies nothing. A refusal has only the held chunk.
#[derive(Clone, Debug)]
pub struct Shard {
    pub round: Round,
    frames: Arc<[Frame]>,
    /// Of the round and the frames. It is made from the digests that went into the vote, so it
    /// shows any damage that they have taken since.
    checksum: u64,
}

#[derive(Serialize, Deserialize)]
pub struct WireShard {
    round: Round,
    first_chunk: usize,
    /// Each with its [`Label::refused`] and [`Label::droppers`].
    payloads: Vec<(bool, u16, ByteBuf)>,
    checksum: u64,
}

impl Shard {
    /// `digests` are those of the `results`, as they went into the vote.
    pub(crate) fn cut(
        round: &Round,
        (results, digests): (&[Frame], &[u64]),
        sharding: Sharding,
        number: usize,
    ) -> Self {
        let count = if round.refusal.is_some() { HELD_CHUNK + 1 } else { results.len() };
        let chunks = sharding.chunks(number, count);
        let checksum = checksum(round, digests[chunks.clone()].iter().copied());
        Self { round: round.clone(), frames: results[chunks].into(), checksum }
    }

    pub fn to_wire(&self) -> WireShard {
        WireShard {
            round: self.round.clone(),
            first_chunk: self.frames.first().map_or(0, |frame| frame.label.chunk),
            payloads: self
                .frames
                .iter()
                .map(|it| (it.label.refused, it.label.droppers, ByteBuf::from(it.payload())))
                .collect(),
            checksum: self.checksum,
        }
    }

    /// `None` if it does not match its checksum.
    pub fn from_wire(wire: WireShard, pool: &Arc<Pool>) -> Option<Self> {
        let WireShard { round, first_chunk, payloads, checksum: claimed } = wire;
        let frame = |(index, (refused, droppers, payload)): (usize, (_, _, ByteBuf))| {
            let (ring, chunk) = (round.ring, first_chunk.wrapping_add(index));
            let label = Label {
                ring,
                round: round.number,
                chunk,
                pass: Pass::Gather,
                refused,
                droppers,
                restarts: round.result.restarts,
            };
            let mut frame = pool.frame(label, payload.len());
            frame.payload_mut().copy_from_slice(&payload);
            frame
        };
        let frames: Arc<[Frame]> = payloads.into_iter().enumerate().map(frame).collect();
        let is_intact = checksum(&round, frames.iter().map(Frame::digest)) == claimed;
        is_intact.then_some(Self { round, frames, checksum: claimed })
    }
}

fn checksum(round: &Round, chunk_digests: impl Iterator<Item = u64>) -> u64 {
    digest(&(round, sum_of(chunk_digests)))
}

/// A round's whole result, unless it is not the one whose digest the ring committed.
pub fn verified_result(shards: &[Shard]) -> Option<Vec<Frame>> {
    let round = &shards.first()?.round;
    let frames = Vec::from_iter(shards.iter().flat_map(|shard| shard.frames.iter().cloned()));
    let is_in_order = frames.iter().enumerate().all(|(index, frame)| frame.label.chunk == index);
    let (held, rest) = frames.split_first()?;
    let rest_digest = match round.refusal {
        Some(_) => round.rest_digest,
        None => sum_of(rest.iter().map(Frame::digest)),
    };
    let digest = result_digest(held.digest(), rest_digest, round.state_digest);
    (is_in_order && digest == round.result.digest).then_some(frames)
}

impl super::Kept for Shard {
    fn round(&self) -> u64 {
        self.round.number
    }

    fn result(&self) -> ResultDigest {
        self.round.result
    }

    /// As if the names were its own, which they are once it has travelled.
    fn bytes(&self) -> usize {
        let frames = self.frames.iter().map(|frame| size_of::<Frame>() + frame.footprint());
        let names = self.round.members.iter().map(String::len);
        2 * size_of::<Self>() + frames.chain(names).sum::<usize>()
    }
}

//! What workers say to one another about state.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::layout::{Chunks, MOST_HALLS, Slices, large_halls};
use crate::owed::Owed;
use crate::view::{Incarnation, Peer, Position, RingId, View};

/// Nothing is allocated on the word of a larger size.
const LARGEST_STATE_BYTES: u64 = 1 << 42;

pub(super) fn hash<const N: usize>(words: [u64; N]) -> u64 {
    xxh3_64(words.map(u64::to_le_bytes).as_flattened())
}

fn id_of(owed: &Owed, position: Position) -> u64 {
    hash([position.round, position.digest, owed.digest])
}

/// A worker's state between two rounds, apart from the bytes of its buffers.
#[derive(Debug, Serialize, Deserialize)]
pub struct Outline {
    pub position: Position,
    /// The caller's description of its buffers.
    pub header: Bytes,
    pub codec: Bytes,
    pub total_bytes: u64,
    /// The buffers are the model's own memory. If not, they are a serialized copy, which may differ
    /// between equal models, and so must all come from one donor.
    pub is_in_place: bool,
    digest: u64,
}

impl Outline {
    pub fn new(
        position: Position,
        header: Bytes,
        codec: Bytes,
        total_bytes: u64,
        is_in_place: bool,
    ) -> Self {
        let outline = Self { position, header, codec, total_bytes, is_in_place, digest: 0 };
        Self { digest: outline.compute_digest(), ..outline }
    }

    fn compute_digest(&self) -> u64 {
        let Position { round, step, digest, .. } = self.position;
        let (header, codec) = (xxh3_64(&self.header), xxh3_64(&self.codec));
        hash([round, step, digest, header, codec, self.total_bytes, self.is_in_place.into()])
    }

    pub(super) fn digest(&self) -> u64 {
        self.digest
    }

    pub fn chunks(&self) -> Chunks {
        Chunks { total_bytes: self.total_bytes }
    }
}

/// Says what a snapshot is, and who has its chunks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// Chunks of one id belong together, whoever sends them.
    pub id: u64,
    pub outline: Arc<Outline>,
    pub holders: Holders,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Holders {
    /// The member that offers it has it all.
    Sponsor,
    /// Each of these, in the order of their ranks, has its slice and the spare of another. If there
    /// are `halls`, which are ranges of ranks, the members of each have a whole copy between them.
    Members { members: Arc<[Incarnation]>, halls: Vec<Range<usize>> },
    /// It is the first model, which the job's first members pass on to one another.
    Founders,
}

impl Holders {
    pub(super) fn members_of(view: &View) -> Self {
        let workers = || view.members.iter().map(|member| &member.worker);
        let halls = large_halls(&Vec::from_iter(workers().map(|it| it.rack.as_str())));
        Self::Members { members: workers().map(|it| it.incarnation).collect(), halls }
    }

    fn is_sound(&self) -> bool {
        let Self::Members { members, halls } = self else { return true };
        let fits = |hall: &Range<usize>| !hall.is_empty() && hall.end <= members.len();
        !members.is_empty() && halls.len() <= MOST_HALLS && halls.iter().all(fits)
    }
}

impl Manifest {
    /// A snapshot of a job that shares no model: the codec's state, with any owed sum for chunks.
    pub fn without_model(position: Position, codec: Bytes, owed: Option<&Owed>) -> Self {
        let (header, bytes) = (Owed::header(owed), owed.map_or(0, |it| it.values.len() as u64));
        let outline = Arc::new(Outline::new(position, header.into(), codec, bytes, false));
        let id = owed.map_or(outline.digest, |owed| id_of(owed, position));
        Self { id, outline, holders: Holders::Sponsor }
    }

    pub(super) fn is_intact(&self) -> bool {
        let Self { outline, holders, .. } = self;
        outline.digest == outline.compute_digest()
            && outline.total_bytes <= LARGEST_STATE_BYTES
            && holders.is_sound()
    }

    /// `None` unless the members hold it in slices.
    pub(super) fn slices(&self) -> Option<Slices<'_>> {
        let Holders::Members { members, halls } = &self.holders else { return None };
        Some(Slices::new(self.outline.chunks(), members.len(), halls, self.round()))
    }

    pub(super) fn round(&self) -> u64 {
        self.outline.position.round
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chunk {
    pub bytes: Bytes,
    /// Made when the bytes left the donor's model. Relays pass it on unchanged.
    pub digest: u64,
}

impl Chunk {
    pub fn new(id: u64, index: usize, bytes: Bytes) -> Self {
        Self { digest: Self::digest(id, index, &bytes), bytes }
    }

    /// Of [`Manifest::without_model`], unless a step or a load has since replaced that `id`'s sum.
    pub fn of_owed(owed: &Owed, position: Position, id: u64, index: usize) -> Option<Self> {
        let chunks = Chunks { total_bytes: owed.values.len() as u64 };
        (id == id_of(owed, position) && index < chunks.count()).then(|| {
            let Range { start, end } = chunks.bytes(index);
            Self::new(id, index, owed.values.slice(start as usize..end as usize))
        })
    }

    /// It also covers where the bytes belong.
    pub fn digest(id: u64, index: usize, bytes: &[u8]) -> u64 {
        xxh3_64_with_seed(bytes, Self::seed(id, index))
    }

    /// For an XXH3 of the bytes, piece by piece.
    pub fn seed(id: u64, index: usize) -> u64 {
        hash([id, index as u64])
    }

    pub fn is_intact(&self, id: u64, index: usize) -> bool {
        self.digest == Self::digest(id, index, &self.bytes)
    }
}

/// What a snapshot asks of the members. Each is for when those before it have not worked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Effort {
    /// Each keeps its slice, and the spare of another.
    #[default]
    Slices,
    /// Each also hashes all of its state.
    Census,
    /// The sponsor also keeps all of its state.
    Whole,
    /// Only the sponsor does anything, since its state cannot be cut into slices.
    Alone,
}

/// Which snapshots would do for a joiner.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Wish {
    pub not_before: u64,
    pub effort: Effort,
    /// The id of a snapshot that has lost a chunk.
    pub avoid: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub done_bytes: u64,
    pub total_bytes: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Request {
    /// With `if_stuck`, only a member whose caller is waiting idly need bother.
    Offer { wish: Wish, if_stuck: bool },
    Chunk {
        id: u64,
        round: u64,
        index: usize,
        /// The worker is asked to pass on what it fetches, and not as one that keeps the chunk.
        as_relay: bool,
    },
    /// For those of a member's own state at this round: in a census all, if it can give them.
    Digests { round: u64, is_census: bool },
    /// Renews the joiner's lease on the snapshot.
    Progress { id: u64, progress: Progress },
    /// Ends the lease on this snapshot.
    Release { id: u64 },
    /// For the manifest of the first model.
    FirstManifest,
    /// Whether the worker, and all below it in this tree, have the first model.
    Subtree { tree: usize },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    Offer {
        manifest: Manifest,
        /// The donor's current view.
        ring: RingId,
        /// An earlier joiner, which passes on what it gets.
        relay: Option<Peer>,
    },
    Chunk(Chunk),
    /// Of the member's outline, and by index, of the chunks that it can speak for.
    Digests {
        id: u64,
        digests: BTreeMap<usize, u64>,
        /// As in [`Context::epoch`](super::Context::epoch).
        epoch: Option<u64>,
    },
    /// It is on its way, so ask again.
    NotYet,
    /// Not until this worker's caller makes its next call.
    Away,
    /// It has a model, but cannot offer it now.
    Unready,
    Lacking,
    /// Its state at that round has another outline.
    Differs,
    Failed(String),
    /// Answers [`Request::Progress`].
    Noted {
        /// Our ring is stuck, so the members at these ranks, round the ring, are to be told too.
        tell: Range<usize>,
    },
    Done,
    /// Its caller has been at one task for `step_timeout`, so many times over.
    Overdue {
        times: u32,
    },
    /// Its caller has called `leave()`, and its model has stood still since.
    Leaving,
}

/// Why a request got no response.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Unreachable {
    Gone,
    Silent,
}

/// To describe its state costs each member under this share of a step.
const MEMBERS_FOR_A_JOINER: u32 = 32;
/// So many joiners are worth that in any ring.
const ENOUGH_TO_HURRY: u32 = 8;
/// To copy this much twice, to pages that are not yet mapped, takes about as long as a step.
const MIB_FOR_A_JOINER: u32 = 768;

/// What members add up about snapshots as they vote. A commit thus gives them a common instant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Demand {
    /// Every member is to copy its slice before its caller sees the next round.
    pub take: bool,
    /// How many joiners wait for that.
    pub waiting: u32,
    /// It is also to hash all of its state.
    pub census: bool,
    /// Some member has no room for that, so nobody does. A new sponsor cannot tell from its own.
    pub is_full: bool,
    /// A joiner is reading the models of this round in place. Every member is to copy its slice of
    /// those instead, before its caller sees this round.
    pub read_in_place: Option<u64>,
    /// About how large the state is, so that memory for a slice can be made ready meanwhile.
    pub state_mib: u32,
    /// The round of the oldest snapshot that is still in use.
    pub keep_from: Option<u64>,
}

impl Demand {
    /// Whether to copy at the caller's next call, and not while it waits for its next step. Every
    /// member then loses the time of its copy, and every joiner gains about a step.
    pub(super) fn is_urgent(self, members: usize) -> bool {
        let fewest = (members as u32).div_ceil(MEMBERS_FOR_A_JOINER).min(ENOUGH_TO_HURRY);
        self.waiting >= fewest.max(self.state_mib.div_ceil(MIB_FOR_A_JOINER))
    }

    pub fn merge(self, other: Self) -> Self {
        let keep_from = self.keep_from.into_iter().chain(other.keep_from).min();
        let state_mib = self.state_mib.max(other.state_mib);
        let read_in_place = self.read_in_place.max(other.read_in_place);
        let (take, is_full) = (self.take || other.take, self.is_full || other.is_full);
        Self {
            take,
            waiting: self.waiting.saturating_add(other.waiting),
            census: self.census || other.census,
            is_full,
            read_in_place,
            state_mib,
            keep_from,
        }
    }
}

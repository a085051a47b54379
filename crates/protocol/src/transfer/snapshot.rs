//! What one member keeps of a snapshot: some of its chunks, and the digests that it speaks for.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::Task;
use super::layout::Slices;
use super::message::{Chunk, Effort, Manifest, Wish};

/// A state of up to this size is kept whole by every member, and is not worth relaying.
pub const SMALL_STATE_BYTES: u64 = 1 << 20;
/// An older snapshot would leave a new joiner too much to replay.
const SHARED_FOR: Duration = Duration::from_secs(30);
/// With fewer donors than this, a joiner takes enough of each one's link to slow a step.
const YIELD_BELOW_DONORS: usize = 12;

pub struct Snapshot {
    pub manifest: Manifest,
    effort: Effort,
    pub chunks: BTreeMap<usize, Chunk>,
    pub digests: BTreeMap<usize, u64>,
    /// These come first, since they need no memory.
    to_hash: Vec<usize>,
    /// Each of these is copied in one task, so that a lack of memory costs the spare first.
    to_copy: VecDeque<Vec<usize>>,
    spare: Vec<usize>,
    taken: Duration,
    pub used: Duration,
}

impl Snapshot {
    pub fn new(
        manifest: Manifest,
        effort: Effort,
        [own, spare]: [Vec<usize>; 2],
        to_hash: Vec<usize>,
        now: Duration,
    ) -> Self {
        let to_copy = [own, spare.clone()].into_iter().filter(|part| !part.is_empty()).collect();
        let (chunks, digests) = Default::default();
        Self { manifest, effort, chunks, digests, to_hash, to_copy, spare, taken: now, used: now }
    }

    /// Whether it is ours alone, and no other member knows of it.
    pub fn is_whole(&self) -> bool {
        self.effort == Effort::Alone
    }

    pub fn is_a_slice(&self) -> bool {
        self.effort < Effort::Whole
    }

    pub fn has_all_digests(&self) -> bool {
        self.digests.len() == self.manifest.outline.chunks().count()
    }

    pub fn suits(&self, wish: &Wish, now: Duration) -> bool {
        self.manifest.round() >= wish.not_before
            && self.effort >= wish.effort
            && wish.avoid != Some(self.manifest.id)
            && now < self.taken + SHARED_FOR
    }

    pub fn has_few_donors(&self) -> bool {
        let donors = self.manifest.slices().map_or(1, Slices::count);
        donors < YIELD_BELOW_DONORS && self.manifest.outline.total_bytes > SMALL_STATE_BYTES
    }

    pub fn held_bytes(&self) -> u64 {
        let chunks = self.manifest.outline.chunks();
        self.chunks.keys().map(|&index| chunks.len(index)).sum()
    }

    /// We still speak for it.
    pub fn drop_spare(&mut self) {
        self.spare.drain(..).for_each(|index| _ = self.chunks.remove(&index));
    }

    pub fn is_done(&self) -> bool {
        self.to_hash.is_empty() && self.to_copy.is_empty()
    }

    pub fn next_task(&self) -> Option<Task> {
        let (id, chunks) = (self.manifest.id, self.manifest.outline.chunks());
        if !self.to_hash.is_empty() {
            return Some(Task::Digest { id, chunks, indices: self.to_hash.clone() });
        }
        Some(Task::Copy { id, chunks, indices: self.to_copy.front()?.clone() })
    }

    pub fn digested(&mut self, digests: Vec<u64>) {
        self.digests.extend(self.to_hash.drain(..).zip(digests));
    }

    pub fn copied(&mut self, chunks: Vec<Chunk>) {
        for (index, chunk) in self.to_copy.pop_front().into_iter().flatten().zip(chunks) {
            self.digests.insert(index, chunk.digest);
            self.chunks.insert(index, chunk);
        }
    }

    /// The state has gone, so what we have is all that we shall have.
    pub fn cut_short(&mut self) {
        self.to_hash.clear();
        self.to_copy.clear();
    }
}

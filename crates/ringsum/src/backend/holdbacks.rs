//! The holdbacks of the chunks that we own, one after another.
//!
//! They decide a step's bits, so a new ring that leaves us our residual and our chunks keeps them.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use ringsum_codec::Holdback;
use ringsum_engine::Chunk;

use crate::floats::Floats;

struct Place {
    start: usize,
    end_block: usize,
    /// The buffer in which it is held. It is staged in the other.
    buffer: usize,
    is_staged: AtomicBool,
}

pub struct Holdbacks {
    /// By its chunk's first block.
    places: BTreeMap<usize, Place>,
    buffers: [Floats; 2],
    is_forgotten: bool,
}

impl Holdbacks {
    /// All zero. If they are `shared`, other processes can map them.
    pub fn new(chunks: &[Chunk], shared: bool) -> Self {
        let (mut places, mut len) = (BTreeMap::new(), 0);
        for chunk in owned(chunks) {
            let end_block = chunk.blocks.end;
            let place = Place { start: len, end_block, buffer: 0, is_staged: false.into() };
            places.insert(chunk.blocks.start, place);
            len += chunk.values;
        }
        let allocate = |len| match shared {
            true => Floats::shareable(len),
            false => Floats::on_demand(len),
        };
        let zeros = || allocate(len).expect("there is address space for the holdback");
        Self { places, buffers: [zeros(), zeros()], is_forgotten: false }
    }

    pub fn buffers(&self) -> &[Floats] {
        &self.buffers
    }

    /// The residual that they are part of has been replaced. It takes effect with the next attempt.
    pub fn forget(&mut self) {
        self.is_forgotten = true;
    }

    pub fn begin(&mut self, chunks: &[Chunk], shared: bool) {
        let blocks = self.places.iter().map(|(&first, place)| first..place.end_block);
        if self.is_forgotten || blocks.ne(owned(chunks).map(|chunk| chunk.blocks.clone())) {
            *self = Self::new(chunks, shared);
        }
        self.places.values_mut().for_each(|place| place.is_staged = false.into());
    }

    /// A chunk whose holdback is not asked for keeps it.
    ///
    /// # Safety
    /// Nobody else may have this chunk's.
    pub unsafe fn stage(&self, chunk: &Chunk) -> Option<Holdback<'_>> {
        let place = self.places.get(&chunk.blocks.start);
        let Place { start, buffer, is_staged, .. } = place.filter(|_| !chunk.blocks.is_empty())?;
        is_staged.store(true, Relaxed);
        let (held, staged) = (&self.buffers[*buffer], &self.buffers[1 - buffer]);
        let part = || *start..start + chunk.values;
        // SAFETY: the parts are disjoint, and only `commit` changes which buffer is written.
        Some(unsafe { Holdback { held: held.slice(part()), staged: staged.slice_mut(part()) } })
    }

    pub fn commit(&mut self) {
        for place in self.places.values_mut() {
            place.buffer ^= usize::from(std::mem::take(place.is_staged.get_mut()));
        }
    }
}

/// A member that is alone has too little error to make up for.
fn owned(chunks: &[Chunk]) -> impl Iterator<Item = &Chunk> {
    let is_ours = |it: &&Chunk| it.route.parent.is_none() && !it.route.children.is_empty();
    chunks.iter().filter(is_ours).filter(|chunk| !chunk.blocks.is_empty())
}

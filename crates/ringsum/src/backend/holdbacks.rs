//! The holdbacks of the chunks that we own, one after another.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use ringsum_codec::Holdback;
use ringsum_engine::Chunk;

use crate::floats::Floats;

struct Place {
    start: usize,
    /// The buffer in which it is held. It is staged in the other.
    buffer: usize,
    is_staged: AtomicBool,
}

pub struct Holdbacks {
    /// By its chunk's first block.
    places: BTreeMap<usize, Place>,
    buffers: [Floats; 2],
}

impl Holdbacks {
    /// All zero. If they are `shared`, other processes can map them.
    pub fn new(chunks: &[Chunk], shared: bool) -> Self {
        let (mut places, mut len) = (BTreeMap::new(), 0);
        // A member that is alone has too little error to make up for.
        for chunk in
            chunks.iter().filter(|it| it.route.parent.is_none() && !it.route.children.is_empty())
        {
            let place = Place { start: len, buffer: 0, is_staged: false.into() };
            places.insert(chunk.blocks.start, place);
            len += chunk.values;
        }
        let allocate = |len| match shared {
            true => Floats::shareable(len),
            false => Floats::on_demand(len),
        };
        let zeros = || allocate(len).expect("there is address space for the holdback");
        Self { places, buffers: [zeros(), zeros()] }
    }

    pub fn buffers(&self) -> &[Floats] {
        &self.buffers
    }

    pub fn begin(&mut self) {
        self.places.values_mut().for_each(|place| place.is_staged = false.into());
    }

    /// A chunk whose holdback is not asked for keeps it.
    ///
    /// # Safety
    /// Nobody else may have this chunk's.
    pub unsafe fn stage(&self, chunk: &Chunk) -> Option<Holdback<'_>> {
        let Place { start, buffer, is_staged } = self.places.get(&chunk.blocks.start)?;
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

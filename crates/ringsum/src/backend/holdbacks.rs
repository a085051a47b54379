//! The holdbacks of the chunks that we own, one after another.

use std::collections::BTreeMap;

use ringsum_codec::Holdback;
use ringsum_engine::Chunk;

use crate::floats::Floats;

pub struct Holdbacks {
    /// Where each starts, by its chunk's first block.
    starts: BTreeMap<usize, usize>,
    held: Floats,
    staged: Floats,
}

impl Holdbacks {
    /// All zero.
    pub fn new(chunks: &[Chunk]) -> Self {
        let (mut starts, mut len) = (BTreeMap::new(), 0);
        // A member that is alone has too little error to make up for.
        for chunk in
            chunks.iter().filter(|it| it.route.parent.is_none() && !it.route.children.is_empty())
        {
            starts.insert(chunk.blocks.start, len);
            len += chunk.values;
        }
        let zeros = || Floats::on_demand(len).expect("there is address space for the holdback");
        Self { starts, held: zeros(), staged: zeros() }
    }

    /// # Safety
    /// Nobody else may have this chunk's.
    pub unsafe fn of(&self, chunk: &Chunk) -> Option<Holdback<'_>> {
        let start = *self.starts.get(&chunk.blocks.start)?;
        let part = || start..start + chunk.values;
        // SAFETY: the parts are disjoint, and only `commit` changes which buffer is written.
        Some(unsafe {
            Holdback { held: self.held.slice(part()), staged: self.staged.slice_mut(part()) }
        })
    }

    pub fn commit(&mut self) {
        std::mem::swap(&mut self.held, &mut self.staged);
    }
}

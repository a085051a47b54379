//! A copy of the residual on the device, which saves its way up the bus.
//!
//! The host's files still get every version, and alone say which counts. So this needs no word of
//! commits, aborts or loads. It guesses that a span is current if the host now reads it from where it
//! was last sent. The kernel takes the checksum of what it reads, and a job whose guess was wrong is
//! done again from the files.

use std::collections::HashMap;
use std::ops::Range;

use parking_lot::Mutex;

use crate::device::Address;
use crate::gpu::Buffer;
use crate::tensor::Shard;

/// By a tensor's number, and a shard's first value. `None` if the device had no room for that one.
#[derive(Default)]
pub struct Cache(Mutex<HashMap<(usize, usize), Option<Copy>>>);

struct Copy {
    buffer: Buffer,
    /// For each span that the device staged in full, where on the host that went.
    mirrors: HashMap<Range<usize>, usize>,
}

impl Cache {
    /// Where a span is to be staged, if it is cached, and whether that seems to hold `residual`.
    pub fn take(
        &self,
        (tensor, shard): (usize, &Shard),
        values: &Range<usize>,
        residual: &[f32],
    ) -> Option<(Address, bool)> {
        let mut copies = shard.gpu.options.caches_residual.then(|| self.0.lock())?;
        let copy = copies.entry((tensor, shard.values.start)).or_insert_with(|| {
            let buffer = shard.gpu.bus.allocate(size_of::<f32>() * shard.values.len()).ok()?;
            Some(Copy { buffer, mirrors: HashMap::new() })
        });
        let Copy { buffer, mirrors } = copy.as_mut()?;
        let offset = size_of::<f32>() * (values.start - shard.values.start);
        let is_current = mirrors.remove(values) == Some(residual.as_ptr().addr());
        Some((buffer.address + offset as Address, is_current))
    }

    pub fn note(&self, (tensor, shard): (usize, &Shard), values: Range<usize>, staged: &[f32]) {
        if let Some(Some(copy)) = self.0.lock().get_mut(&(tensor, shard.values.start)) {
            copy.mirrors.insert(values, staged.as_ptr().addr());
        }
    }
}

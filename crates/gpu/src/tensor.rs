//! A tensor in the memory of one GPU, or cut into a shard for each of several.

use std::any::Any;
use std::ops::Range;
use std::sync::Arc;

use ringsum_codec::offload::Resident;
use ringsum_codec::{BLOCK_LEN, Dtype};

use crate::device::{Address, Fault};
use crate::gpu::Gpu;
use crate::span;

/// Adjacent values of a tensor.
pub struct Shard {
    pub gpu: Arc<Gpu>,
    pub address: Address,
    pub values: Range<usize>,
}

pub struct Tensor {
    pub dtype: Dtype,
    shards: Vec<Shard>,
    _owner: Box<dyn Any + Send + Sync>,
}

/// A tensor, and what its values are multiplied by as they are read or written.
#[derive(Clone, Copy)]
pub struct Scaled<'a> {
    pub tensor: &'a Tensor,
    pub factor: f32,
}

impl Tensor {
    /// # Safety
    /// Each shard's memory must stay valid while `owner` lives. Nobody else may write it while the
    /// codec reads it, or use it while the codec writes it.
    pub unsafe fn new(dtype: Dtype, shards: Vec<Shard>, owner: impl Any + Send + Sync) -> Self {
        let starts = [0].into_iter().chain(shards.iter().map(|shard| shard.values.end));
        assert!(shards.iter().zip(starts).all(|(shard, start)| shard.values.start == start));
        Self { dtype, shards, _owner: Box::new(owner) }
    }

    pub fn value_count(&self) -> usize {
        self.shards.last().map_or(0, |shard| shard.values.end)
    }

    pub(crate) fn shard(&self, value: usize) -> &Shard {
        &self.shards[self.shards.partition_point(|shard| shard.values.end <= value)]
    }

    pub(crate) fn address(&self, value: usize) -> Address {
        let shard = self.shard(value);
        shard.address + ((value - shard.values.start) * self.dtype.size()) as Address
    }

    /// Cuts values into pieces that each lie on one GPU, and fit a lane.
    pub(crate) fn pieces(
        &self,
        mut rest: Range<usize>,
    ) -> impl Iterator<Item = (&Gpu, Range<usize>)> {
        std::iter::from_fn(move || {
            let Shard { gpu, values, .. } = (!rest.is_empty()).then(|| self.shard(rest.start))?;
            let most = gpu.options.lane_bytes / self.dtype.size();
            let end = rest.end.min(values.end).min(rest.start + most);
            Some((&**gpu, std::mem::replace(&mut rest.start, end)..end))
        })
    }

    pub fn read(&self, values: Range<usize>) -> Result<Vec<u8>, Fault> {
        let mut bytes = vec![0; values.len() * self.dtype.size()];
        for (gpu, piece) in self.pieces(values.clone()) {
            let to = &mut bytes[self.bytes_of(&piece, values.start)];
            // SAFETY: the piece lies in its shard.
            gpu.in_lane(|mut batch| unsafe { batch.run_and_fetch(self.address(piece.start), to) })?;
        }
        Ok(bytes)
    }

    /// Zeros, if there are no `bytes`.
    pub(crate) fn write(&self, values: Range<usize>, bytes: Option<&[u8]>) -> Result<(), Fault> {
        self.pieces(values.clone()).try_for_each(|(gpu, piece)| {
            gpu.in_lane(|mut batch| {
                let (to, part) = (self.address(piece.start), self.bytes_of(&piece, values.start));
                match bytes {
                    Some(bytes) => batch.send(&bytes[part], to),
                    None => batch.clear(to, part.len()),
                }
                // SAFETY: the piece lies in its shard, and `bytes` outlive the call.
                unsafe { batch.run() }
            })
        })
    }

    fn bytes_of(&self, piece: &Range<usize>, origin: usize) -> Range<usize> {
        (piece.start - origin) * self.dtype.size()..(piece.end - origin) * self.dtype.size()
    }
}

impl Resident for Scaled<'_> {
    fn dtype(&self) -> Dtype {
        self.tensor.dtype
    }

    fn factor(&self) -> f32 {
        self.factor
    }

    fn reach(&self, start: usize, children: usize) -> usize {
        let Shard { gpu, values, .. } = self.tensor.shard(start);
        ((values.end - start) / BLOCK_LEN).min(span::most_blocks(gpu.options.lane_bytes, children))
    }
}

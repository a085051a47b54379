//! Where each block lies: in its tensor, in a model-shaped buffer and in a message.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::message;
use crate::settings::PLAIN_BITS;
use crate::simd::LANES;
use crate::widening::MOST_BITS;

/// Values in a block. Only the last block of a tensor may hold fewer.
pub const BLOCK_LEN: usize = 256;

/// Up to this many values cost little more as float32 than the shortest compressed block does.
const PLAIN_TAIL_LEN: usize = 8;
const SHORTEST_ROTATION: usize = 64;

/// The most bits that a hop may carry beyond the result's width.
pub const MOST_EXTRA_BITS: i8 = 4;
/// A first hop may carry a bit fewer than the result: see [`crate::Settings::narrow_first_hops`].
pub const LEAST_EXTRA_BITS: i8 = -1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TensorSpec {
    pub name: String,
    pub shape: Vec<usize>,
    /// Not a gradient, but a loss or a count: summed as float32, and left out of reports.
    pub exact: bool,
    /// Its own width, in place of the job's.
    pub bits: Option<u8>,
}

impl TensorSpec {
    /// A gradient at the job's width.
    pub fn new(name: impl Into<String>, shape: impl Into<Vec<usize>>) -> Self {
        Self { name: name.into(), shape: shape.into(), exact: false, bits: None }
    }

    pub fn value_count(&self) -> usize {
        self.shape.iter().product()
    }
}

/// What so many values are padded to, to be compressed.
#[inline(always)]
pub(crate) fn rotation_len(values: usize) -> usize {
    values.next_power_of_two().max(SHORTEST_ROTATION)
}

/// How a tensor travels in one step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Width {
    /// See `widening` for the bits beyond its usual ones.
    Ordinary {
        extra_bits: u8,
    },
    Flush {
        bits: u8,
    },
}

impl Width {
    const USUAL: Self = Self::Ordinary { extra_bits: 0 };
}

/// How a block travels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Form {
    Plain,
    /// Padded with zeros to this many vectors: 4, 8 or 16.
    Compressed {
        vectors: usize,
    },
}

/// Adjacent blocks of one tensor, all of one length.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Run {
    pub tensor: usize,
    /// The first block's number in the whole model.
    pub first_block: usize,
    pub blocks: usize,
    /// The first value's place in the tensor.
    pub start: usize,
    pub block_len: usize,
    pub form: Form,
    /// It is plain in every step, and not just in a flush.
    pub is_always_plain: bool,
    /// The length of each block in a buffer: a whole number of cache lines.
    pub padded_block_len: usize,
    /// The width of this step's result.
    pub bits: u8,
    /// No hop is narrower. It is `bits` in a flush, and for a tensor with a width of its own.
    pub least_bits: u8,
    pub is_flush: bool,
}

impl Run {
    /// Where it lies in its tensor.
    pub fn values(&self) -> Range<usize> {
        self.start..self.start + self.blocks * self.block_len
    }

    /// The width of a compressed block on its way to the owner.
    #[inline(always)]
    pub fn hop_bits(&self, extra_bits: i8) -> u8 {
        self.bits.saturating_add_signed(extra_bits).max(self.least_bits).min(8)
    }

    pub fn block_message_len(&self, extra_bits: i8) -> usize {
        match self.form {
            Form::Plain => self.block_len * size_of::<f32>(),
            Form::Compressed { vectors } => message::block_len(vectors, self.hop_bits(extra_bits)),
        }
    }
}

/// The place of a block, counted from some earlier one.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Offset {
    blocks: usize,
    values: usize,
    /// For each number of extra bits, from the least.
    bytes: [usize; (MOST_EXTRA_BITS - LEAST_EXTRA_BITS + 1) as usize],
}

impl Offset {
    /// In a message with this many extra bits.
    #[inline(always)]
    pub fn bytes(&self, extra_bits: i8) -> usize {
        self.bytes[(extra_bits - LEAST_EXTRA_BITS) as usize]
    }

    /// Where `run` lies in a message, if it starts here.
    pub fn bytes_of(&self, run: &Run, extra_bits: i8) -> Range<usize> {
        let start = self.bytes(extra_bits);
        start..start + run.blocks * run.block_message_len(extra_bits)
    }

    /// Where `run` lies in a buffer, if it starts here.
    pub fn values_of(&self, run: &Run) -> Range<usize> {
        self.values..self.values + run.blocks * run.padded_block_len
    }

    pub fn after(self, run: Run) -> Self {
        Self {
            blocks: self.blocks + run.blocks,
            values: self.values_of(&run).end,
            bytes: std::array::from_fn(|i| self.bytes_of(&run, LEAST_EXTRA_BITS + i as i8).end),
        }
    }
}

/// Blocks are numbered through the tensors in order. Nothing here depends on the ring.
///
/// Blocks and buffers are the same in every step. Messages are longer in one that flushes or widens
/// a tensor.
#[derive(Clone, Debug)]
pub struct Layout {
    tensors: Arc<[TensorSpec]>,
    job_bits: u8,
    /// By tensor, in this step.
    widths: Vec<Width>,
    /// Where each tensor starts, and then where the last one ends.
    offsets: Vec<Offset>,
}

impl Layout {
    /// Of an ordinary step.
    pub fn new(tensors: Vec<TensorSpec>, job_bits: u8) -> Self {
        let (widths, offsets) = (vec![Width::USUAL; tensors.len()], vec![Offset::default()]);
        let mut layout = Self { tensors: tensors.into(), job_bits, widths, offsets };
        layout.place_tensors();
        layout
    }

    pub(crate) fn set_widths(&mut self, widths: impl Iterator<Item = Width> + Clone) {
        if !widths.clone().eq(self.widths.iter().copied()) {
            self.widths = widths.collect();
            self.place_tensors();
        }
    }

    fn place_tensors(&mut self) {
        self.offsets.truncate(1);
        for tensor in 0..self.tensors.len() {
            let blocks = self.tensors[tensor].value_count().div_ceil(BLOCK_LEN);
            let end = self.tensor_runs(tensor, 0..blocks).fold(self.offsets[tensor], Offset::after);
            self.offsets.push(end);
        }
    }

    /// Whether this step's messages have their usual lengths.
    pub fn is_usual(&self) -> bool {
        self.widths.iter().all(|&width| width == Width::USUAL)
    }

    /// Whether this step flushes any tensor.
    pub fn is_flush(&self) -> bool {
        (0..self.tensors.len()).any(|tensor| self.flush_bits(tensor).is_some())
    }

    pub fn flush_bits(&self, tensor: usize) -> Option<u8> {
        match self.widths[tensor] {
            Width::Flush { bits } => Some(bits),
            Width::Ordinary { .. } => None,
        }
    }

    /// The width of a tensor's result in this step.
    pub fn bits(&self, tensor: usize) -> u8 {
        let usual = self.usual_bits(tensor);
        usual.max(match self.widths[tensor] {
            Width::Flush { bits } => bits,
            Width::Ordinary { extra_bits } => (usual + extra_bits).min(MOST_BITS),
        })
    }

    /// The width of a tensor's result in an ordinary step.
    pub fn usual_bits(&self, tensor: usize) -> u8 {
        let spec = &self.tensors[tensor];
        if spec.exact { PLAIN_BITS } else { spec.bits.unwrap_or(self.job_bits) }
    }

    /// The least of all tensors' usual widths.
    pub fn least_bits(&self) -> u8 {
        (0..self.tensors.len()).map(|tensor| self.usual_bits(tensor)).min().unwrap_or(PLAIN_BITS)
    }

    pub fn tensors(&self) -> &[TensorSpec] {
        &self.tensors
    }

    pub fn block_count(&self) -> usize {
        self.offsets[self.tensors.len()].blocks
    }

    /// Floats in a model-shaped buffer, with the padding between tensors, which stays zero.
    pub fn buffer_len(&self) -> usize {
        self.offsets[self.tensors.len()].values
    }

    /// Where a tensor lies in such a buffer, in C order.
    pub fn tensor_values(&self, tensor: usize) -> Range<usize> {
        let start = self.offsets[tensor].values;
        start..start + self.tensors[tensor].value_count()
    }

    pub fn tensor_blocks(&self, tensor: usize) -> Range<usize> {
        self.offsets[tensor].blocks..self.offsets[tensor + 1].blocks
    }

    /// From the tensor of the first block to that of the last, with any empty ones between.
    pub fn tensors_in(&self, blocks: Range<usize>) -> Range<usize> {
        if blocks.is_empty() {
            return 0..0;
        }
        self.tensor_of(blocks.start)..self.tensor_of(blocks.end - 1) + 1
    }

    /// Where the blocks lie in a buffer. Adjacent blocks give adjacent ranges.
    pub fn values(&self, blocks: Range<usize>) -> Range<usize> {
        self.offset(blocks.start).values..self.offset(blocks.end).values
    }

    /// Bytes in the blocks' result. The results of adjacent ranges concatenate.
    pub fn result_len(&self, blocks: Range<usize>) -> usize {
        self.partial_sum_len(blocks, 0)
    }

    /// Where the blocks from `start` end, whose result has `len` bytes.
    pub fn end_of_result(&self, start: usize, len: usize) -> usize {
        let mut ends = start..self.block_count();
        while !ends.is_empty() {
            let middle = ends.start.midpoint(ends.end);
            ends = match self.result_len(start..middle) < len {
                true => middle + 1..ends.end,
                false => ends.start..middle,
            };
        }
        ends.end
    }

    /// Bytes in the blocks' message on a hop towards their owner.
    pub fn partial_sum_len(&self, blocks: Range<usize>, extra_bits: i8) -> usize {
        self.offset(blocks.end).bytes(extra_bits) - self.offset(blocks.start).bytes(extra_bits)
    }

    pub(crate) fn runs(&self, blocks: Range<usize>) -> impl Iterator<Item = Run> {
        self.tensors_in(blocks.clone()).flat_map(move |tensor| {
            let own = self.tensor_blocks(tensor);
            let (start, end) = (blocks.start.max(own.start), blocks.end.min(own.end));
            self.tensor_runs(tensor, start - own.start..end - own.start)
        })
    }

    /// The full blocks and then the short one, if any, among `indices` of a tensor's blocks.
    fn tensor_runs(&self, tensor: usize, indices: Range<usize>) -> impl Iterator<Item = Run> {
        let spec = &self.tensors[tensor];
        let (full_blocks, tail_len) =
            (spec.value_count() / BLOCK_LEN, spec.value_count() % BLOCK_LEN);
        let (usual_bits, flush) = (self.usual_bits(tensor), self.flush_bits(tensor));
        let bits = self.bits(tensor);
        let may_narrow = spec.bits.is_none() && flush.is_none() && bits > 1;
        let run = |indices: Range<usize>, block_len: usize| {
            let is_always_plain = usual_bits == PLAIN_BITS || block_len <= PLAIN_TAIL_LEN;
            let padded_block_len = if is_always_plain {
                block_len.next_multiple_of(LANES)
            } else {
                rotation_len(block_len)
            };
            Run {
                tensor,
                first_block: self.offsets[tensor].blocks + indices.start,
                blocks: indices.len(),
                start: indices.start * BLOCK_LEN,
                block_len,
                form: if is_always_plain || bits == PLAIN_BITS {
                    Form::Plain
                } else {
                    Form::Compressed { vectors: padded_block_len / LANES }
                },
                is_always_plain,
                padded_block_len,
                bits,
                least_bits: bits - u8::from(may_narrow),
                is_flush: flush.is_some(),
            }
        };
        let full = run(indices.start..indices.end.min(full_blocks), BLOCK_LEN);
        let tail = run(indices.start.max(full_blocks)..indices.end, tail_len);
        [full, tail].into_iter().filter(|run| run.blocks > 0)
    }

    /// The tensor that holds `block`, or the number of tensors for the block after the last.
    fn tensor_of(&self, block: usize) -> usize {
        assert!(block <= self.block_count(), "block {block} is outside the model");
        self.offsets.partition_point(|offset| offset.blocks <= block) - 1
    }

    fn offset(&self, block: usize) -> Offset {
        let tensor = self.tensor_of(block);
        let start = self.offsets[tensor];
        if block == start.blocks {
            return start;
        }
        self.tensor_runs(tensor, 0..block - start.blocks).fold(start, Offset::after)
    }
}

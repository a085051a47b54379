//! Where each block lies: in its tensor, in a model-shaped buffer and in a message.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::message;
use crate::settings::PLAIN_BITS;
use crate::simd::LANES;

/// Values in a block. Only the last block of a tensor may hold fewer.
pub const BLOCK_LEN: usize = 256;

/// Up to this many values cost little more as float32 than the shortest compressed block does.
const PLAIN_TAIL_LEN: usize = 8;
const SHORTEST_ROTATION: usize = 64;

const WIDTHS: [u8; 9] = [1, 2, 3, 4, 5, 6, 7, 8, PLAIN_BITS];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TensorSpec {
    pub name: String,
    pub shape: Vec<usize>,
    /// Summed as float32, whatever the job's width.
    pub exact: bool,
}

impl TensorSpec {
    pub fn value_count(&self) -> usize {
        self.shape.iter().product()
    }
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
}

impl Run {
    /// Where it lies in its tensor.
    pub fn values(&self) -> Range<usize> {
        self.start..self.start + self.blocks * self.block_len
    }

    /// The length of each block in a buffer: a whole number of cache lines.
    pub fn padded_block_len(&self) -> usize {
        match self.form {
            Form::Plain => self.block_len.next_multiple_of(LANES),
            Form::Compressed { vectors } => vectors * LANES,
        }
    }

    pub fn block_message_len(&self, bits: u8) -> usize {
        match self.form {
            Form::Plain => self.block_len * size_of::<f32>(),
            Form::Compressed { vectors } => message::block_len(vectors, bits),
        }
    }
}

/// The place of a block, counted from some earlier one.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Offset {
    blocks: usize,
    values: usize,
    /// For each of `WIDTHS`.
    bytes: [usize; WIDTHS.len()],
}

impl Offset {
    /// In a message of this width.
    #[inline(always)]
    pub fn bytes(&self, bits: u8) -> usize {
        assert!(matches!(bits, 1..=8 | PLAIN_BITS), "a hop carries 1 to 8 bits a value, or 32");
        self.bytes[usize::from(bits).min(WIDTHS.len()) - 1]
    }

    /// Where `run` lies in a message, if it starts here.
    pub fn bytes_of(&self, run: &Run, bits: u8) -> Range<usize> {
        self.bytes(bits)..self.bytes(bits) + run.blocks * run.block_message_len(bits)
    }

    /// Where `run` lies in a buffer, if it starts here.
    pub fn values_of(&self, run: &Run) -> Range<usize> {
        self.values..self.values + run.blocks * run.padded_block_len()
    }

    pub fn after(self, run: Run) -> Self {
        Self {
            blocks: self.blocks + run.blocks,
            values: self.values_of(&run).end,
            bytes: WIDTHS.map(|bits| self.bytes_of(&run, bits).end),
        }
    }
}

/// Blocks are numbered through the tensors in order. Nothing here depends on the ring.
#[derive(Clone, Debug)]
pub struct Layout {
    tensors: Vec<TensorSpec>,
    bits: u8,
    /// Where each tensor starts, and then where the last one ends.
    offsets: Vec<Offset>,
}

impl Layout {
    pub(crate) fn new(tensors: Vec<TensorSpec>, bits: u8) -> Self {
        let mut layout = Self { tensors, bits, offsets: vec![Offset::default()] };
        for tensor in 0..layout.tensors.len() {
            let blocks = layout.tensors[tensor].value_count().div_ceil(BLOCK_LEN);
            let end =
                layout.tensor_runs(tensor, 0..blocks).fold(layout.offsets[tensor], Offset::after);
            layout.offsets.push(end);
        }
        layout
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

    /// Bytes in the blocks' message. The messages of adjacent ranges concatenate.
    pub fn message_len(&self, blocks: Range<usize>, bits: u8) -> usize {
        self.offset(blocks.end).bytes(bits) - self.offset(blocks.start).bytes(bits)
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
        let run = |indices: Range<usize>, block_len: usize| Run {
            tensor,
            first_block: self.offsets[tensor].blocks + indices.start,
            blocks: indices.len(),
            start: indices.start * BLOCK_LEN,
            block_len,
            form: if spec.exact || self.bits == PLAIN_BITS || block_len <= PLAIN_TAIL_LEN {
                Form::Plain
            } else {
                let padded_len = block_len.next_power_of_two().max(SHORTEST_ROTATION);
                Form::Compressed { vectors: padded_len / LANES }
            },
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

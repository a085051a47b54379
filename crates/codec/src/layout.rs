//! Where each block lies: in its tensor, in a model-shaped buffer and in a message.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::settings::PLAIN_BITS;
use crate::simd::LANES;
use crate::{grid, header};

/// Values in a block. Only the last block of a tensor may hold fewer.
pub const BLOCK_LEN: usize = 256;

/// Up to this many values cost little more as float32 than the shortest compressed block does.
const PLAIN_TAIL_LEN: usize = 8;
const SHORTEST_ROTATION: usize = 64;

pub(crate) const WIDTHS: [u8; 9] = [1, 2, 3, 4, 5, 6, 7, 8, PLAIN_BITS];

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

#[derive(Clone, Copy, Debug)]
pub(crate) struct Block {
    /// Its number in the whole model.
    pub number: usize,
    /// The place of its first value in its tensor.
    pub start: usize,
    pub len: usize,
    exact: bool,
}

impl Block {
    pub const FULL: Self = Self { number: 0, start: 0, len: BLOCK_LEN, exact: false };

    #[inline(always)]
    pub fn is_full(&self) -> bool {
        self.len == BLOCK_LEN && !self.exact
    }

    #[inline(always)]
    pub fn form(&self, bits: u8) -> Form {
        if self.exact || bits == PLAIN_BITS || self.len <= PLAIN_TAIL_LEN {
            return Form::Plain;
        }
        Form::Compressed { vectors: self.len.next_power_of_two().max(SHORTEST_ROTATION) / LANES }
    }

    #[inline(always)]
    pub fn message_len(&self, bits: u8) -> usize {
        match self.form(bits) {
            Form::Plain => self.len * size_of::<f32>(),
            Form::Compressed { vectors } => header::LEN + grid::packed_len(vectors, bits),
        }
    }

    /// Its length in a buffer, where every tensor starts on a cache line.
    #[inline(always)]
    pub fn padded_len(&self) -> usize {
        self.len.next_multiple_of(LANES)
    }
}

/// The blocks that a range has in one tensor.
#[derive(Clone, Debug)]
pub(crate) struct Run {
    pub tensor: usize,
    /// Counted from the tensor's first block.
    pub indices: Range<usize>,
    first_number: usize,
    tensor_len: usize,
    exact: bool,
}

impl Run {
    #[inline(always)]
    pub fn block(&self, index: usize) -> Block {
        let start = index * BLOCK_LEN;
        let len = (self.tensor_len - start).min(BLOCK_LEN);
        Block { number: self.first_number + index, start, len, exact: self.exact }
    }
}

/// Everything that lies before some block.
#[derive(Clone, Copy, Debug, Default)]
struct Offset {
    blocks: usize,
    values: usize,
    /// For each of `WIDTHS`.
    bytes: [usize; WIDTHS.len()],
}

impl Offset {
    fn advance(&mut self, block: Block, count: usize) {
        self.blocks += count;
        self.values += count * block.padded_len();
        for (bytes, bits) in self.bytes.iter_mut().zip(WIDTHS) {
            *bytes += count * block.message_len(bits);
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
            let run = layout.run(tensor, 0..0);
            let full_blocks = run.tensor_len / BLOCK_LEN;
            let mut end = layout.offsets[tensor];
            end.advance(run.block(0), full_blocks);
            end.advance(run.block(full_blocks), usize::from(run.block(full_blocks).len > 0));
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
        let width = WIDTHS.iter().position(|&width| width == bits);
        let width = width.expect("a hop carries 1 to 8 bits a value, or 32");
        self.offset(blocks.end).bytes[width] - self.offset(blocks.start).bytes[width]
    }

    /// One run for each of `tensors_in(blocks)`.
    pub(crate) fn runs(&self, blocks: Range<usize>) -> impl Iterator<Item = Run> {
        self.tensors_in(blocks.clone()).map(move |tensor| {
            let own = self.tensor_blocks(tensor);
            let (start, end) = (blocks.start.max(own.start), blocks.end.min(own.end));
            self.run(tensor, start - own.start..end - own.start)
        })
    }

    fn run(&self, tensor: usize, indices: Range<usize>) -> Run {
        let spec = &self.tensors[tensor];
        Run {
            tensor,
            indices,
            first_number: self.offsets[tensor].blocks,
            tensor_len: spec.value_count(),
            exact: spec.exact || self.bits == PLAIN_BITS,
        }
    }

    /// The tensor that holds `block`, or the number of tensors for the block after the last.
    fn tensor_of(&self, block: usize) -> usize {
        assert!(block <= self.block_count(), "block {block} is outside the model");
        self.offsets.partition_point(|offset| offset.blocks <= block) - 1
    }

    fn offset(&self, block: usize) -> Offset {
        let tensor = self.tensor_of(block);
        let mut offset = self.offsets[tensor];
        if block > offset.blocks {
            offset.advance(self.run(tensor, 0..0).block(0), block - offset.blocks);
        }
        offset
    }
}

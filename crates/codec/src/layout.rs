//! Where each block lies: in its tensor, in a model-shaped buffer and in a message.

use std::array::from_fn;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::grid::Grid;
use crate::mask::Mask;
use crate::random::Key;
use crate::settings::{HOP_WIDTHS, LEAST_EXTRA_BITS, PLAIN_BITS, Settings};
use crate::simd::LANES;
use crate::tile::{Format, TileCodec};
use crate::tiling::{Tiling, Window, Windows};

/// A tensor of up to this many values always travels as float32.
const MOST_PLAIN_VALUES: usize = 8;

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

    fn usual_bits(&self, job_bits: u8) -> u8 {
        if self.exact { PLAIN_BITS } else { self.bits.unwrap_or(job_bits) }
    }
}

/// Adjacent blocks of one tensor.
#[derive(Clone, Debug)]
pub(crate) struct Run {
    pub tensor: usize,
    /// Where it lies in its tensor.
    pub values: Range<usize>,
    /// Where it starts in a model-shaped buffer.
    pub start: usize,
    pub tiling: Tiling,
    /// It is float32 in every step, and so has no `recent`.
    pub is_always_plain: bool,
    /// By a hop's extra bits. `None` if it is float32 in this step.
    formats: Option<[Format; HOP_WIDTHS]>,
}

impl Run {
    pub fn format(&self, extra_bits: i8) -> Option<Format> {
        self.formats.map(|formats| formats[(extra_bits - LEAST_EXTRA_BITS) as usize])
    }

    /// Where it lies in a buffer that is cut to start at `origin`.
    pub fn in_buffer(&self, origin: usize) -> Range<usize> {
        self.start - origin..self.start - origin + self.values.len()
    }

    #[inline(always)]
    pub fn windows(&self) -> Windows {
        self.tiling.windows(self.values.len())
    }

    /// Where a tile starts in a model-shaped buffer, which tells it from all others.
    #[inline(always)]
    pub fn place_of(&self, window: &Window) -> usize {
        self.start + window.start
    }
}

/// The size of some blocks, or the place after them.
#[derive(Clone, Copy, Debug, Default)]
struct Extent {
    blocks: usize,
    /// In a buffer.
    values: usize,
    /// In a message, by a hop's extra bits.
    bytes: [usize; HOP_WIDTHS],
    /// In a flush.
    plain_bytes: usize,
}

impl Extent {
    /// Of one block with so many values.
    fn of_block(values: usize, tiling: Tiling, formats: Option<[Format; HOP_WIDTHS]>) -> Self {
        let (plain_bytes, mut full) = (values * size_of::<f32>(), Mask::EMPTY);
        let mut bytes = [if formats.is_some() { 0 } else { plain_bytes }; HOP_WIDTHS];
        for window in tiling.windows(values) {
            full.fill(&window);
            for (bytes, &format) in bytes.iter_mut().zip(formats.iter().flatten()) {
                *bytes += TileCodec::new(format, &full, &full, Key(0)).len();
            }
        }
        Self { blocks: usize::from(values > 0), values, bytes, plain_bytes }
    }

    fn plus(self, times: usize, other: &Self) -> Self {
        Self {
            blocks: self.blocks + times * other.blocks,
            values: self.values + times * other.values,
            bytes: from_fn(|i| self.bytes[i] + times * other.bytes[i]),
            plain_bytes: self.plain_bytes + times * other.plain_bytes,
        }
    }
}

/// How a tensor is cut and sent in an ordinary step.
#[derive(Debug)]
struct Cut {
    tiling: Tiling,
    formats: Option<[Format; HOP_WIDTHS]>,
    /// Of each block but the last.
    block: Extent,
}

impl Cut {
    fn new(spec: &TensorSpec, settings: &Settings, model_len: usize) -> Self {
        let bits = spec.usual_bits(settings.bits);
        let is_plain = bits == PLAIN_BITS || spec.value_count() <= MOST_PLAIN_VALUES;
        let tiling = if is_plain { Tiling::PLAIN } else { Tiling::of(&spec.shape, model_len) };
        let format = |index: usize| {
            // No hop narrows a tensor that has a width of its own.
            let own = |bits: u8| 1 << (bits + (index as i8 + LEAST_EXTRA_BITS).max(0) as u8).min(8);
            let grid = Grid::with_levels(spec.bits.map_or(settings.levels[index], own));
            let (has_scales, column_bits) = (settings.row_column_scales, tiling.column_bits);
            Format { grid: grid.expect("widths have been checked"), bits, has_scales, column_bits }
        };
        let formats = (!is_plain).then(|| from_fn(format));
        let len = tiling.block_len().min(spec.value_count());
        Self { tiling, formats, block: Extent::of_block(len, tiling, formats) }
    }
}

/// Blocks are numbered through the tensors in order. Nothing here depends on the ring.
///
/// Blocks and buffers are the same in every step. Messages are longer in a flush.
#[derive(Clone, Debug)]
pub struct Layout {
    tensors: Arc<[TensorSpec]>,
    cuts: Arc<[Cut]>,
    /// Where each tensor starts, and then where the last one ends.
    offsets: Arc<[Extent]>,
    job_bits: u8,
    pub(crate) is_flush: bool,
}

impl Layout {
    /// Of an ordinary step.
    pub fn new(tensors: Vec<TensorSpec>, settings: &Settings) -> Self {
        let compressed = tensors.iter().filter(|spec| spec.usual_bits(settings.bits) != PLAIN_BITS);
        let model_len = compressed.map(TensorSpec::value_count).sum();
        let cuts: Arc<[Cut]> =
            tensors.iter().map(|spec| Cut::new(spec, settings, model_len)).collect();
        let (mut end, mut offsets) = (Extent::default(), vec![Extent::default()]);
        for (spec, Cut { tiling, formats, block }) in tensors.iter().zip(&*cuts) {
            let whole = spec.value_count().checked_div(block.values).unwrap_or(0);
            let last = spec.value_count() - whole * block.values;
            end = end.plus(whole, block).plus(1, &Extent::of_block(last, *tiling, *formats));
            end.values = end.values.next_multiple_of(LANES);
            offsets.push(end);
        }
        let (tensors, offsets) = (tensors.into(), offsets.into());
        Self { tensors, cuts, offsets, job_bits: settings.bits, is_flush: false }
    }

    /// Whether this step's messages have their usual lengths.
    pub fn is_usual(&self) -> bool {
        !self.is_flush
    }

    /// Whether this step sends every tensor as float32, to deliver residuals.
    pub fn is_flush(&self) -> bool {
        self.is_flush
    }

    /// The width of a tensor's result in this step.
    pub fn bits(&self, tensor: usize) -> u8 {
        if self.is_flush { PLAIN_BITS } else { self.usual_bits(tensor) }
    }

    /// The width of a tensor's result in an ordinary step.
    pub fn usual_bits(&self, tensor: usize) -> u8 {
        self.tensors[tensor].usual_bits(self.job_bits)
    }

    /// The least of all tensors' usual widths.
    pub fn least_bits(&self) -> u8 {
        (0..self.tensors.len()).map(|tensor| self.usual_bits(tensor)).min().unwrap_or(PLAIN_BITS)
    }

    /// Whether any tensor is compressed.
    pub fn has_errors(&self) -> bool {
        let end = &self.offsets[self.tensors.len()];
        end.bytes != [end.plain_bytes; _]
    }

    /// Whether these blocks travel as float32 in every step.
    pub fn are_plain(&self, blocks: Range<usize>) -> bool {
        self.cuts[self.tensors_in(blocks)].iter().all(|cut| cut.formats.is_none())
    }

    pub fn tensors(&self) -> &[TensorSpec] {
        &self.tensors
    }

    pub fn block_count(&self) -> usize {
        self.offsets[self.tensors.len()].blocks
    }

    /// Values in a model-shaped buffer, with the padding between tensors, which is never written.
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
        let bytes_before = |block| match self.offset(block) {
            offset if self.is_flush => offset.plain_bytes,
            offset => offset.bytes[(extra_bits - LEAST_EXTRA_BITS) as usize],
        };
        bytes_before(blocks.end) - bytes_before(blocks.start)
    }

    /// One for each tensor that has any of the blocks.
    pub(crate) fn runs(&self, blocks: Range<usize>) -> impl Iterator<Item = Run> {
        let run = move |tensor: usize, blocks: &Range<usize>| {
            let (first, cut) = (&self.offsets[tensor], &self.cuts[tensor]);
            let [start, end] = [blocks.start, blocks.end].map(|block| {
                let values = block.saturating_sub(first.blocks) * cut.block.values;
                values.min(self.tensors[tensor].value_count())
            });
            Run {
                tensor,
                values: start..end,
                start: first.values + start,
                tiling: cut.tiling,
                is_always_plain: cut.formats.is_none(),
                formats: cut.formats.filter(|_| !self.is_flush),
            }
        };
        let runs = self.tensors_in(blocks.clone()).map(move |tensor| run(tensor, &blocks));
        runs.filter(|run| !run.values.is_empty())
    }

    /// The tensor that holds `block`, or the number of tensors for the block after the last.
    fn tensor_of(&self, block: usize) -> usize {
        assert!(block <= self.block_count(), "block {block} is outside the model");
        self.offsets.partition_point(|offset| offset.blocks <= block) - 1
    }

    fn offset(&self, block: usize) -> Extent {
        let tensor = self.tensor_of(block);
        let start = self.offsets[tensor];
        self.cuts.get(tensor).map_or(start, |cut| start.plus(block - start.blocks, &cut.block))
    }
}

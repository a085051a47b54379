//! What a kernel is given, and what it reports. `kernel/span.h` must have the same.

use bytemuck::{Pod, Zeroable};
use ringsum_codec::BLOCK_LEN;
use ringsum_codec::offload::{self, Rules, TallyRules};

use crate::device::{Address, Kernel};
use crate::lane::Batch;
use crate::tensor::Scaled;

/// What a lane needs however short its span is.
const FIXED_BYTES: usize = 8 << 10;
/// The most that it needs for a block: the residual and its way up and down, the holdback, two
/// weights for each value, and as much again for the message and all that is small.
const BYTES_PER_BLOCK: usize = 7 * 4 * BLOCK_LEN;
/// The same for each child: 8 bits a value, a header and a mask.
const BYTES_PER_CHILD: usize = BLOCK_LEN + 2 + BLOCK_LEN / 8;

/// The longest span that is sure to fit a lane.
pub fn most_blocks(lane_bytes: usize, children: usize) -> usize {
    let children = children * BYTES_PER_CHILD;
    lane_bytes.saturating_sub(FIXED_BYTES + children) / (BYTES_PER_BLOCK + children)
}

/// What became of a block that was to be summed. Any other is done, and has no zeros.
pub const MASKED: u8 = 2;
pub const LEFT: u8 = 3;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Child {
    pub message: Address,
    pub masks: Address,
    pub bits: u64,
}

/// Of one block. The floats are energies.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Report {
    pub checksum: u64,
    pub read_checksum: u64,
    pub gradient: f32,
    pub error: f32,
    pub residual: f32,
    pub waiting: f32,
    pub added: f64,
}

/// Each address is of the span's first block or row, and is null if there is no such thing.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Span {
    /// The gradient, or the sums.
    pub values: Address,
    pub tables: Address,
    /// See [`column_window`].
    pub column_weights: [Address; 2],
    pub row_weights: [Address; 2],
    pub message: Address,
    pub masks: Address,
    pub key: u64,
    pub first_block: u64,
    pub blocks: u32,
    pub bits: u32,
    pub dtype: u32,
    /// Zero if the tensor has no scales.
    pub columns: u32,
    pub first_column: u32,
    pub child_count: u32,
    pub factor: f32,
    pub least_row: f32,

    // To sum. The first two are staged in place.
    pub residual: Address,
    pub holdback: Address,
    pub children: Address,
    pub verdicts: Address,
    pub reports: Address,
    pub rules: Rules,

    // To deliver.
    pub patch_of: Address,
    pub patches: Address,
    pub shapes: Address,
    pub column_tally: Address,
    pub row_tally: Address,
    pub tally: TallyRules,

    pub largest: Address,
}

impl Span {
    /// Of these values alone.
    pub fn plain(tensor: Scaled<'_>, start: usize, blocks: usize) -> Self {
        Self {
            values: tensor.tensor.address(start),
            blocks: blocks as u32,
            dtype: tensor.tensor.dtype as u32,
            factor: tensor.factor,
            ..Self::zeroed()
        }
    }

    /// With what every member knows of it, which is put in the `batch`. The device keeps none of
    /// that, so it is never stale, and costs a few percent of a residual's bytes.
    pub fn known(
        tensor: Scaled<'_>,
        span: &offload::Span<'_>,
        kernel: Kernel,
        batch: &mut Batch<'_>,
    ) -> Self {
        let start = span.values.start;
        let known = Self {
            tables: batch.input(std::slice::from_ref(&tensor.tensor.shard(start).gpu.tables)),
            key: span.key,
            first_block: span.first_block as u64,
            ..Self::plain(tensor, start, span.blocks())
        };
        let Some(scales) = &span.scales else { return known };
        let (first, len) = column_window(span);
        let [sizes, inverses] = scales.columns;
        let needed =
            [(sizes, len), (inverses, if matches!(kernel, Kernel::Sum) { len } else { 0 })];
        let column_weights = needed.map(|(columns, len)| {
            let room = batch.room::<f32>(len);
            let mut rest = batch.host_mut::<f32>(&room);
            let mut from = &columns[first..];
            while let Some(to @ [_, ..]) = rest.split_off_mut(..from.len().min(rest.len())) {
                to.copy_from_slice(&std::mem::replace(&mut from, columns)[..to.len()]);
            }
            batch.address(&room)
        });
        Self {
            column_weights,
            row_weights: scales.rows.map(|rows| batch.input(rows)),
            columns: scales.columns[0].len() as u32,
            first_column: first as u32,
            least_row: scales.least_row,
            ..known
        }
    }
}

/// A kernel sees the columns from the span's first on, and round again, until each block's lie side
/// by side. This is that first, and how many there are.
pub fn column_window(span: &offload::Span<'_>) -> (usize, usize) {
    span.scales.as_ref().map_or((0, 0), |scales| {
        let columns = scales.columns[0].len();
        (span.values.start % columns, span.values.len().min(columns + BLOCK_LEN))
    })
}

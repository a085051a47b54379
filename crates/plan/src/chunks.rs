//! Cuts a step's blocks into chunks whose results are equal in bytes, but for a few short ones.
//!
//! The first blocks are sent last, so nothing hides their trip, and each hop of it waits for a whole
//! chunk. Short chunks get round sooner, and spread the last tensor over more owners.

use std::ops::Range;

/// Enough chunks to balance the load, and to make the time that fills the pipeline small.
const ENOUGH: usize = 256;
/// Above this, a chunk's floats no longer stay in a core's cache.
const LARGEST_BYTES: usize = 64 << 10;
/// So many bytes of float32 are still few floats, and take a quarter of the wake-ups.
const LARGEST_PLAIN_BYTES: usize = 256 << 10;
/// Rows may take 16 times a chunk's bytes, and a few such chunks must fit one reply from the history.
const LARGEST_SPARE_BYTES: usize = 512 << 10;
/// Below this, a chunk's system calls and wake-ups cost more than its arithmetic. That is worth it
/// only to give each member of the innermost ring a chunk.
const CHEAP_BYTES: usize = 8 << 10;
/// Below this, a chunk costs more in framing and system calls than it gains.
const SMALLEST_BYTES: usize = 2 << 10;
/// Each chunk has owners of its own, and a member needs a link to each.
pub(crate) const SMALL_STEPS_CHUNKS: usize = 4;
/// With fewer in a chunk, rounding its bounds would load some owners a few percent more.
const FEW_BLOCKS: usize = 7;
const SAMPLED_BLOCKS: usize = 16;
const SHORT_CHUNKS: usize = 16;
const SHORTER_BY: usize = 8;

/// Whether a result of this size travels as a single chunk.
pub(crate) fn is_tiny(result_bytes: usize) -> bool {
    result_bytes < 2 * SMALLEST_BYTES
}

/// Whether a result of this size is too short to give each member of a star a cheap chunk.
pub(crate) fn is_small(result_bytes: usize) -> bool {
    result_bytes < 16 * CHEAP_BYTES
}

/// The first block of each chunk, followed by `block_count`.
pub(crate) fn cut(
    block_count: usize,
    result_len: &dyn Fn(Range<usize>) -> usize,
    bits: u8,
    periods: &[usize],
    ends_short: bool,
    most: usize,
) -> Vec<usize> {
    let total_bytes = result_len(0..block_count);
    let block_bytes = typical_block_bytes(block_count, result_len);
    let largest_bytes = if bits == 32 { LARGEST_PLAIN_BYTES } else { LARGEST_BYTES };
    let usual =
        count(total_bytes, block_bytes, largest_bytes, periods).min(block_count).min(most).max(1);
    let short = if ends_short { short_count(usual, block_count, periods) } else { 0 };
    let short_bytes = (total_bytes / usual / SHORTER_BY).max(SMALLEST_BYTES).max(block_bytes);
    let usual_bytes = total_bytes - short * short_bytes;
    let (count, mut bounds) = (short + usual, vec![0]);
    // Chunks that lie a lap apart have one owner, which gets each from its whole star. So what a
    // bound is rounded by is made up in the next lap, and no owner has the longer chunks in all.
    let is_coarse = usual_bytes / usual < FEW_BLOCKS * block_bytes;
    let most_excess = if is_coarse { block_bytes.min(LARGEST_BYTES / 2) as isize } else { 0 };
    let lap = lap(periods);
    let mut excesses = vec![0; lap];
    for chunk in 1..count {
        let bytes_before =
            chunk.min(short) * short_bytes + chunk.saturating_sub(short) * usual_bytes / usual;
        let candidates = bounds[chunk - 1] + 1..block_count - (count - chunk);
        let excess = &mut excesses[chunk % lap];
        let over = |block| result_len(0..block) as isize - bytes_before as isize + *excess;
        bounds.push(first(candidates, |block| over(block) + over(block + 1) >= 0));
        *excess = over(bounds[chunk]).clamp(-most_excess, most_excess);
    }
    bounds.push(block_count);
    bounds
}

/// The end of each chunk of some spare blocks. They mostly travel empty, so the chunks are large.
///
/// Even empty frames weigh on a small step. Its spare chunks are larger still, if each member gets one.
pub(crate) fn cut_spare(
    blocks: Range<usize>,
    result_bytes: usize,
    is_beside_small_step: bool,
    members: usize,
) -> impl Iterator<Item = usize> {
    let few = members.max(result_bytes.div_ceil(LARGEST_SPARE_BYTES));
    let most = if is_beside_small_step { few } else { usize::MAX };
    let count = result_bytes.div_ceil(LARGEST_BYTES).min(most).min(blocks.len());
    (1..=count).map(move |chunk| blocks.start + blocks.len() * chunk / count)
}

/// The chunks that give one to each member of the innermost ring.
fn lap(periods: &[usize]) -> usize {
    periods.get(1).copied().unwrap_or(1)
}

/// How many short chunks come before `count` usual ones: whole laps of the innermost ring.
fn short_count(count: usize, block_count: usize, periods: &[usize]) -> usize {
    let short = SHORT_CHUNKS.next_multiple_of(lap(periods));
    if count >= 4 * short && count + short <= block_count { short } else { 0 }
}

/// The number of chunks: a multiple of the longest of `periods`, or as many laps as the step affords.
fn count(total_bytes: usize, block_bytes: usize, largest_bytes: usize, periods: &[usize]) -> usize {
    // A ring is idle in part unless it has a chunk for each member.
    let lap = lap(periods);
    let wanted = ENOUGH.max(lap).max(total_bytes.div_ceil(largest_bytes));
    let most = (total_bytes / CHEAP_BYTES).max(lap.min(total_bytes / SMALLEST_BYTES));
    // With more chunks than that, some would hold a large block and others next to nothing.
    let most = most.min(total_bytes / block_bytes);
    let period = periods.iter().copied().rfind(|&period| period <= most).unwrap_or(1);
    // An owner's star loads it far more than the levels above do, so any whole lap is worth having.
    wanted.next_multiple_of(period).min(most - most % period.min(lap))
}

/// The size of the block in which a byte of the result lies, on average over a sample of bytes.
fn typical_block_bytes(block_count: usize, result_len: &dyn Fn(Range<usize>) -> usize) -> usize {
    let total_bytes = result_len(0..block_count);
    let bytes_at = |sample: usize| {
        let byte = total_bytes * (2 * sample + 1) / (2 * SAMPLED_BLOCKS);
        let block = first(0..block_count, |block| result_len(0..block + 1) > byte);
        result_len(block..block_count.min(block + 1))
    };
    ((0..SAMPLED_BLOCKS).map(bytes_at).sum::<usize>() / SAMPLED_BLOCKS).max(1)
}

/// The first number in `range` that passes a test which all later ones pass too, or its end.
fn first(mut range: Range<usize>, passes: impl Fn(usize) -> bool) -> usize {
    while !range.is_empty() {
        let middle = range.start.midpoint(range.end);
        if passes(middle) {
            range.end = middle;
        } else {
            range.start = middle + 1;
        }
    }
    range.end
}

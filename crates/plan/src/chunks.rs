//! Cuts a step's blocks into chunks whose results are equal in bytes.

use std::ops::Range;

/// Enough chunks to balance the load, and to make the time that fills the pipeline small.
const ENOUGH: usize = 256;
/// Above this, a chunk's floats no longer stay in a core's cache.
const LARGEST_BYTES: usize = 64 << 10;
/// Below this, a chunk's system calls and wake-ups cost more than its arithmetic. That is worth it
/// only to give each member of the innermost ring a chunk.
const CHEAP_BYTES: usize = 8 << 10;
/// Below this, a chunk costs more in framing and system calls than it gains.
const SMALLEST_BYTES: usize = 2 << 10;

/// Whether a result of this size travels as a single chunk.
pub(crate) fn is_tiny(result_bytes: usize) -> bool {
    result_bytes < 2 * SMALLEST_BYTES
}

/// The first block of each chunk, followed by `block_count`.
pub(crate) fn cut(
    block_count: usize,
    result_len: &dyn Fn(Range<usize>) -> usize,
    periods: &[usize],
) -> Vec<usize> {
    let total_bytes = result_len(0..block_count);
    let count = count(total_bytes, periods).min(block_count).max(1);
    let (short, short_bytes) = tail(total_bytes, count, block_count, periods);
    let (usual, usual_bytes) = (count, total_bytes - short * short_bytes);
    let (count, mut bounds) = (short + usual, vec![0]);
    for chunk in 1..count {
        let bytes_before =
            chunk.min(short) * short_bytes + chunk.saturating_sub(short) * usual_bytes / usual;
        let candidates = bounds[chunk - 1] + 1..block_count - (count - chunk);
        bounds.push(first(candidates, |block| result_len(0..block) >= bytes_before));
    }
    bounds.push(block_count);
    bounds
}

/// How many short chunks come before `count` usual ones, and the bytes of each.
fn tail(total_bytes: usize, count: usize, blocks: usize, periods: &[usize]) -> (usize, usize) {
    let knob = |name, usual| std::env::var(name).map_or(usual, |text| text.parse().unwrap());
    let short = knob("TAIL_N", 16_usize).next_multiple_of(periods.get(1).copied().unwrap_or(1));
    let bytes = (total_bytes / count / 8).max(knob("TAIL_B", SMALLEST_BYTES));
    let is_worth_it = count >= 4 * short && count + short <= blocks;
    (if is_worth_it { short } else { 0 }, bytes)
}

/// The number of chunks: a multiple of the longest of `periods` that the step can afford.
fn count(total_bytes: usize, periods: &[usize]) -> usize {
    // A ring is idle in part unless it has a chunk for each member.
    let lap = periods.get(1).copied().unwrap_or(1);
    let wanted = ENOUGH.max(lap).max(total_bytes.div_ceil(LARGEST_BYTES));
    let most = (total_bytes / CHEAP_BYTES).max(lap.min(total_bytes / SMALLEST_BYTES));
    let period = periods.iter().copied().rfind(|&period| period <= most).unwrap_or(1);
    wanted.next_multiple_of(period).min(most / period * period)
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

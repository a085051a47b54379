//! What travels between workers: each block's header and packed levels, one block after another.

use crate::settings::PLAIN_BITS;
use crate::{grid, header};

/// The encoded form of a range of blocks.
#[derive(Clone, Copy, Debug)]
pub struct Message<'a> {
    /// 1 to 8, or 32.
    pub bits: u8,
    pub bytes: &'a [u8],
}

/// The bytes of one compressed block. At 32 bits, it is its padded values and has no header.
#[inline(always)]
pub(crate) fn block_len(vectors: usize, bits: u8) -> usize {
    grid::packed_len(vectors, bits) + if bits == PLAIN_BITS { 0 } else { header::LEN }
}

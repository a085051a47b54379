//! What travels between workers: each block's header and packed levels, one block after another.

use crate::{grid, header};

/// The encoded form of a range of blocks.
#[derive(Clone, Copy, Debug)]
pub struct Message<'a> {
    /// How many more bits a value than in the result.
    pub extra_bits: i8,
    pub bytes: &'a [u8],
}

/// The bytes of one compressed block.
#[inline(always)]
pub(crate) fn block_len(vectors: usize, bits: u8) -> usize {
    grid::packed_len(vectors, bits) + header::LEN
}

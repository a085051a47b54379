//! The checksums of a version's pieces, against which each is checked just before it is used.

use std::ops::Range;

use ringsum_codec::Codec;

/// A file that an earlier life has left is cut into pieces of this many blocks.
const BLOCKS_IN_A_PIECE: usize = 1024;

/// Ranges of blocks, and their checksums. The ring may have changed since they were staged, so they
/// need not be the chunks that are read.
#[derive(Default)]
pub struct Pieces(Vec<(Range<usize>, u64)>);

impl Pieces {
    pub fn of(codec: &Codec, values: &[f32]) -> Self {
        let count = codec.layout().block_count();
        let piece = |start: usize| {
            let blocks = start..count.min(start + BLOCKS_IN_A_PIECE);
            let values = &values[codec.layout().values(blocks.clone())];
            (blocks.clone(), codec.checksum_of(blocks, values))
        };
        Self((0..count).step_by(BLOCKS_IN_A_PIECE).map(piece).collect())
    }

    pub fn total(&self) -> u64 {
        self.0.iter().fold(0, |total, (_, checksum)| total.wrapping_add(*checksum))
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// In any order. [`Pieces::sort`] must follow the last.
    pub fn add(&mut self, blocks: Range<usize>, checksum: u64) {
        self.0.push((blocks, checksum));
    }

    pub fn sort(&mut self) {
        self.0.sort_unstable_by_key(|(blocks, _)| (blocks.start, blocks.end));
    }

    /// Those that have any of these blocks.
    pub fn overlapping(&self, blocks: Range<usize>) -> &[(Range<usize>, u64)] {
        let from = &self.0[self.0.partition_point(|(piece, _)| piece.end <= blocks.start)..];
        &from[..from.partition_point(|(piece, _)| piece.start < blocks.end)]
    }
}

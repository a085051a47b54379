//! A version's pieces: which file each lies in, and the checksum that it must have when it is used.

use std::ops::Range;

#[derive(Clone)]
pub struct Piece {
    pub blocks: Range<usize>,
    pub values: Range<usize>,
    pub checksum: u64,
    pub energy: f64,
    /// It lies in the other slot's file.
    pub is_borrowed: bool,
}

/// The ring may have changed since they were staged, so they need not be the chunks that are read.
#[derive(Default)]
pub struct Pieces(pub Vec<Piece>);

impl Pieces {
    pub fn checksum(&self) -> u64 {
        self.0.iter().fold(0, |total, piece| total.wrapping_add(piece.checksum))
    }

    pub fn norm(&self) -> f64 {
        self.0.iter().fold(0.0, |total, piece| total + piece.energy).sqrt()
    }

    /// They are added in any order, and this must follow the last.
    pub fn sort(&mut self) {
        self.0.sort_unstable_by_key(|piece| (piece.blocks.start, piece.blocks.end));
    }

    /// The blocks at which the version goes over to the other slot's file, or comes back.
    pub fn crossings(&self) -> impl Iterator<Item = usize> {
        let mut is_borrowed = false;
        let crosses = move |piece: &&Piece| {
            std::mem::replace(&mut is_borrowed, piece.is_borrowed) != piece.is_borrowed
        };
        self.0
            .iter()
            .filter(|piece| !piece.blocks.is_empty())
            .filter(crosses)
            .map(|piece| piece.blocks.start)
    }

    /// Those that have any of these values.
    pub fn overlapping(&self, values: Range<usize>) -> &[Piece] {
        let from = &self.0[self.0.partition_point(|piece| piece.values.end <= values.start)..];
        &from[..from.partition_point(|piece| piece.values.start < values.end)]
    }
}

//! Compresses one tile, and expands it again.
//!
//! A compressed tile is its `header`, the codes of its scales, and the packed levels of its live
//! values. Its length follows from its mask.

use bytemuck::Zeroable;

use crate::energy::{Factor, Squares};
use crate::grid::Grid;
use crate::header;
use crate::mask::Mask;
use crate::memory::{Ahead, Row};
use crate::random::Key;
use crate::rotation::rotate;
use crate::scales::{Codes, Scaled};
use crate::simd::{Vector, inlined};
use crate::tiling::Tile;

/// How the tiles of one tensor are compressed on one hop.
#[derive(Clone, Copy, Debug)]
pub struct Format {
    pub grid: &'static Grid,
    /// The width of the tensor's result.
    pub bits: u8,
    pub has_scales: bool,
    pub column_bits: usize,
}

/// Room to work on a tile.
#[derive(Zeroable)]
pub struct Work {
    pub tile: Tile,
    gathered: Tile,
}

/// What sender and receiver both know of one tile.
#[derive(Clone, Copy)]
pub struct TileCodec<'a> {
    pub mask: &'a Mask,
    grid: &'static Grid,
    scaled: Scaled,
    key: Key,
}

impl<'a> TileCodec<'a> {
    /// For a tile with this `mask`, which would be `full` without zeros.
    ///
    /// A rare row of a table may wait long for its next gradient, and so would its error. So a tile
    /// has 8 bits a value if its zeros let it do that in half the bytes of a full result.
    pub fn new(format: Format, mask: &'a Mask, full: &Mask, key: Key) -> Self {
        let is_sparse = 2 * 8 * mask.count <= usize::from(format.bits) * full.count
            && Grid::FINEST.packed_len(mask.vectors()) <= format.grid.packed_len(full.vectors());
        let grid = if is_sparse { Grid::FINEST } else { format.grid };
        let scaled = match format.has_scales {
            true => Scaled::new(mask, full, format.column_bits),
            false => Scaled::NONE,
        };
        Self { mask, grid, scaled, key }
    }

    /// The energy of the quantizer's error, relative to its input's.
    pub fn noise(&self) -> f64 {
        self.grid.noise
    }

    /// Over about how many values the noise of `bytes` is spread.
    #[inline(always)]
    pub fn spread(&self, bytes: &[u8]) -> f64 {
        Codes::read(self.scaled, &bytes[header::LEN..][..self.scaled.len()])
            .spread(self.mask)
            .into()
    }

    /// In bytes. Zeros never make a tile longer.
    pub fn len(&self) -> usize {
        header::LEN + self.scaled.len() + self.grid.packed_len(self.mask.vectors())
    }

    /// Writes `size` times `work.tile`, which must have about unit energy, and zeros outside the mask.
    #[inline(always)]
    pub fn compress<V: Vector, const N: usize>(
        &self,
        work: &mut Work,
        size: f64,
        bytes: &mut [u8],
        ahead: &mut Ahead<N>,
    ) {
        let (codes, energy) = Codes::divide::<V>(&mut work.tile, self.mask, self.scaled);
        let values = if self.mask.is_prefix {
            &mut work.tile
        } else {
            self.mask.gather::<V>(&work.tile, &mut work.gathered);
            &mut work.gathered
        };
        let vectors = self.mask.vectors();
        rotate::<V, false, N>(values, vectors, self.key, ahead);
        let (scales, packed) = bytes[header::LEN..].split_at_mut(self.scaled.len());
        codes.write(self.scaled, scales);
        let overlap = self.grid.quantize::<V>(&mut values[..vectors], energy, packed);
        // With this factor the result is right on average, and its error is only noise.
        header::write(size * f64::from(energy / overlap), self.key.draw(u64::MAX), bytes);
    }

    /// Leaves the levels of a tile in `work`, as [`TileCodec::compress`] does.
    #[inline(always)]
    pub fn unpack<V: Vector>(&self, bytes: &[u8], work: &mut Work) {
        let values = if self.mask.is_prefix { &mut work.tile } else { &mut work.gathered };
        let packed = &bytes[header::LEN + self.scaled.len()..];
        self.grid.unpack::<V>(packed, &mut values[..self.mask.vectors()]);
    }

    /// Gives `each` of the first `height` rows that `bytes` decode to, once `work` holds their levels.
    /// Returns their energy.
    #[inline(always)]
    pub fn expand<V: Vector, const N: usize>(
        &self,
        bytes: &[u8],
        height: usize,
        (work, ahead): (&mut Work, &mut Ahead<N>),
        mut each: impl FnMut(usize, Row<V>),
    ) -> f64 {
        let values = if self.mask.is_prefix { &mut work.tile } else { &mut work.gathered };
        let (scales, vectors) = (&bytes[header::LEN..][..self.scaled.len()], self.mask.vectors());
        rotate::<V, true, N>(values, vectors, self.key, ahead);
        if !self.mask.is_prefix {
            self.mask.scatter::<V>(&work.gathered, &mut work.tile);
        }
        let size = header::read(bytes);
        let (factor, mut squares) = (Factor::new(size), Squares::new());
        Codes::read(self.scaled, scales).multiply(
            &work.tile,
            (self.mask, height),
            inlined!(|row, shape| {
                squares.add(shape);
                each(row, factor.times(shape));
            }),
        );
        f64::from(squares.total()) * size * size
    }
}

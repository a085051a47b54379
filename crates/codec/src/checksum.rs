//! A checksum of a tile that is cheap enough to take while its rows are still in registers.
//!
//! It detects torn and misplaced writes. It is no defence against an attacker.

use crate::simd::{LANES, Vector};

const MIXER: u64 = 0x9e37_79b9_7f4a_7c15;

/// One cycle through all 16 bytes, no power of which carries a whole lane onto another.
const STIR: [u8; 16] = [5, 14, 8, 12, 15, 10, 11, 9, 13, 4, 3, 0, 1, 6, 7, 2];

/// Of rows of `N` vectors. Zero for a tile of zeros.
pub struct Checksum<V, const N: usize>(pub [V; N]);

impl<V: Vector, const N: usize> Checksum<V, N> {
    #[inline(always)]
    pub fn new() -> Self {
        Self([V::splat_bits(0); N])
    }

    /// Takes each vector of each row in turn.
    #[inline(always)]
    pub fn take(&mut self, i: usize, vector: V) {
        self.0[i] = self.0[i].shuffle_bytes(STIR).wrapping_add(vector).pinned();
    }

    /// `number` must tell the tile from all others.
    #[inline(always)]
    pub fn finish(self, number: usize) -> u64 {
        // Adds up the vectors, and halves the lanes twice. The shifts tell the parts apart, and
        // lose nothing.
        let mut lanes = V::splat_bits(0);
        for i in 0..N {
            lanes = lanes.xor(lanes.shift_right(5)).wrapping_add(self.0[i]);
        }
        for (half, shift) in [(8, 7), (4, 13)] {
            lanes = lanes.xor(lanes.shift_right(shift)).wrapping_add(lanes.exchange(half));
        }
        let [low, high, ..]: [u64; LANES / 2] = bytemuck::cast(lanes.to_array());
        let sum = fold(fold(low, MIXER) ^ high, MIXER);
        fold(sum, MIXER.wrapping_mul(2 * number as u64 + 1))
    }
}

#[inline(always)]
fn fold(a: u64, b: u64) -> u64 {
    let product = u128::from(a) * u128::from(b);
    product as u64 ^ (product >> 64) as u64
}

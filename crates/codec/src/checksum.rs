//! A checksum of residuals that is cheap enough to take while they are still in registers.
//!
//! It detects torn and misplaced writes. It is no defence against an attacker.

use std::ops::Range;

use crate::layout::Layout;
use crate::simd::{Kernel, LANES, Vector};
use crate::vectors::padded;

const MIXER: u64 = 0x9e37_79b9_7f4a_7c15;

/// One cycle through all 16 bytes, no power of which carries a whole lane onto another.
pub const STIR: [u8; 16] = [5, 14, 8, 12, 15, 10, 11, 9, 13, 4, 3, 0, 1, 6, 7, 2];

/// Of one block. Zero for a block of zeros.
pub struct Checksum<V>(V);

impl<V: Vector> Checksum<V> {
    #[inline(always)]
    pub fn new() -> Self {
        Self(V::splat_bits(0))
    }

    /// Takes the block's next vector.
    #[inline(always)]
    pub fn add(&mut self, vector: V) {
        self.0 = self.0.shuffle_bytes(STIR).wrapping_add(vector).pin();
    }

    #[inline(always)]
    pub fn finish(self, block_number: usize) -> u64 {
        // Halves the lanes twice. The shifts tell the halves apart, and lose nothing.
        let mut lanes = self.0;
        for (half, shift) in [(8, 7), (4, 13)] {
            lanes = lanes.xor(lanes.shift_right(shift)).wrapping_add(lanes.exchange(half));
        }
        let [low, high, ..]: [u64; LANES / 2] = bytemuck::cast(lanes.to_array());
        let sum = fold(fold(low, MIXER) ^ high, MIXER);
        fold(sum, MIXER.wrapping_mul(2 * block_number as u64 + 1))
    }
}

#[inline(always)]
fn fold(a: u64, b: u64) -> u64 {
    let product = u128::from(a) * u128::from(b);
    product as u64 ^ (product >> 64) as u64
}

#[inline(always)]
pub fn of_block<V: Vector>(block: &[[f32; LANES]], number: usize) -> u64 {
    let mut checksum = Checksum::new();
    for vector in block {
        checksum.add(V::load(vector));
    }
    checksum.finish(number)
}

pub struct OfBuffer<'a> {
    pub layout: &'a Layout,
    pub blocks: Range<usize>,
    /// Cut to those blocks.
    pub buffer: &'a [f32],
}

impl Kernel for OfBuffer<'_> {
    type Output = u64;

    #[inline(always)]
    fn run<V: Vector>(self) -> u64 {
        let mut sum = 0_u64;
        let origin = self.layout.values(self.blocks.clone()).start;
        for run in self.layout.runs(self.blocks) {
            let start = self.layout.tensor_values(run.tensor).start + run.values().start - origin;
            let values = &self.buffer[start..][..run.values().len()];
            for (values, number) in values.chunks(run.block_len).zip(run.first_block..) {
                let block = &padded::<LANES>(values)[..run.padded_block_len / LANES];
                sum = sum.wrapping_add(of_block::<V>(block, number));
            }
        }
        sum
    }
}

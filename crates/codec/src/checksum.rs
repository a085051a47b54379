//! A checksum of residuals that is cheap enough to take while they are still in registers.
//!
//! It detects torn and misplaced writes. It is no defence against an attacker.

use crate::layout::Layout;
use crate::random::Key;
use crate::simd::{Kernel, LANES, Vector};
use crate::vectors::{load, padded};

const KEY: Key = Key(0x7265_7369_6475_616c);

/// Zero for a block of zeros, and unchanged by vectors of zeros at the end of a block.
#[inline(always)]
pub fn of_block<V: Vector, const N: usize>(block: &[V; N], number: usize) -> u64 {
    let mut lanes = block[N - 1];
    for i in (0..N - 1).rev() {
        lanes = lanes.shift_left(7).or(lanes.shift_right(25)).wrapping_add(block[i]);
    }
    let words: [u64; LANES / 2] = bytemuck::cast(lanes.to_array());
    let mut sum = 0_u64;
    for (i, word) in words.into_iter().enumerate() {
        let product = u128::from(word) * u128::from(KEY.draw(i as u64) | 1);
        sum = sum.wrapping_add(product as u64 ^ (product >> 64) as u64);
    }
    sum.wrapping_mul(KEY.draw(number as u64) | 1)
}

pub struct OfBuffer<'a> {
    pub layout: &'a Layout,
    pub buffer: &'a [f32],
}

impl Kernel for OfBuffer<'_> {
    type Output = u64;

    #[inline(always)]
    fn run<V: Vector>(self) -> u64 {
        let mut sum = 0_u64;
        for run in self.layout.runs(0..self.layout.block_count()) {
            let values = &self.buffer[self.layout.tensor_values(run.tensor)][run.values()];
            for (values, number) in values.chunks(run.block_len).zip(run.first_block..) {
                sum = sum.wrapping_add(of_block(&load::<V, LANES>(&padded(values)), number));
            }
        }
        sum
    }
}

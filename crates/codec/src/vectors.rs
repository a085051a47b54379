//! Arithmetic on a block of `N` vectors, over the whole range of float32.
//!
//! Blocks of extreme size are rare, and leave the registers for a plain path through float64.

use std::ops::Range;

use crate::simd::{LANES, Vector, rarely};

/// Energies that float32 adds up accurately, with room for weights and a rotation's gain.
pub const ORDINARY_ENERGY: Range<f64> = power_of_two(-80)..power_of_two(60);
const ORDINARY_FACTOR: Range<f64> = power_of_two(-120)..power_of_two(120);

/// A block in memory.
pub type Values<const N: usize> = [[f32; LANES]; N];

pub const fn power_of_two(exponent: i64) -> f64 {
    f64::from_bits(((1023 + exponent) as u64) << 52)
}

#[inline(always)]
pub fn blocks<const N: usize>(values: &[f32]) -> &[Values<N>] {
    values.as_chunks().0.as_chunks().0
}

#[inline(always)]
pub fn blocks_mut<const N: usize>(values: &mut [f32]) -> &mut [Values<N>] {
    values.as_chunks_mut().0.as_chunks_mut().0
}

#[inline(always)]
pub fn zeros<V: Vector, const N: usize>() -> [V; N] {
    [V::splat(0.0); N]
}

#[inline(always)]
pub fn load<V: Vector, const N: usize>(values: &Values<N>) -> [V; N] {
    let mut block = zeros();
    for i in 0..N {
        block[i] = V::load(&values[i]);
    }
    block
}

/// Fills up with zeros.
#[inline(always)]
pub fn padded<const N: usize>(values: &[f32]) -> Values<N> {
    let mut padded = [[0.0; LANES]; N];
    padded.as_flattened_mut()[..values.len()].copy_from_slice(values);
    padded
}

#[inline(always)]
pub fn store<V: Vector, const N: usize>(block: &[V; N]) -> Values<N> {
    let mut values = [[0.0; LANES]; N];
    for i in 0..N {
        values[i] = block[i].to_array();
    }
    values
}

macro_rules! lane_by_lane {
    ($($operation:ident),+) => {$(
        #[inline(always)]
        pub fn $operation<V: Vector, const N: usize>(mut a: [V; N], b: &[V; N]) -> [V; N] {
            for i in 0..N {
                a[i] = a[i].$operation(b[i]);
            }
            a
        }
    )+};
}
lane_by_lane!(add, sub, mul);

/// Multiplies by a positive `factor` that may lie outside the range of float32.
#[inline(always)]
pub fn scale<V: Vector, const N: usize>(block: [V; N], factor: f64) -> [V; N] {
    if ORDINARY_FACTOR.contains(&factor) {
        return mul(block, &[V::splat(factor as f32); N]);
    }
    let mut values = store(&block);
    scale_extreme(values.as_flattened_mut(), factor);
    load(&values)
}

#[cold]
fn scale_extreme(values: &mut [f32], factor: f64) {
    values.iter_mut().for_each(|value| *value = (f64::from(*value) * factor) as f32);
}

/// The dot product of each lane.
#[inline(always)]
pub fn lane_dots<V: Vector, const N: usize>(a: &[V; N], b: &[V; N]) -> V {
    let mut sums = [a[0].mul(b[0]), a[1].mul(b[1]), a[2].mul(b[2]), a[3].mul(b[3])];
    for i in 4..N {
        sums[i % 4] = a[i].mul_add(b[i], sums[i % 4]);
    }
    sums[0].add(sums[1]).add(sums[2].add(sums[3]))
}

#[inline(always)]
pub fn dot<V: Vector, const N: usize>(a: &[V; N], b: &[V; N]) -> f32 {
    lane_dots(a, b).sum()
}

/// The sum of squares. It is finite if every value is, and zero only if every value is.
#[inline(always)]
pub fn energy<V: Vector, const N: usize>(block: &[V; N]) -> f64 {
    let energy = f64::from(dot(block, block));
    if ORDINARY_ENERGY.contains(&energy) {
        return energy;
    }
    rarely();
    let mut bits = block[0];
    for i in 1..N {
        bits = bits.or(block[i]);
    }
    if bits.to_array().iter().fold(0, |all, lane| all | lane.to_bits()) << 1 == 0 {
        return 0.0;
    }
    energy_extreme(store(block).as_flattened())
}

#[cold]
fn energy_extreme(values: &[f32]) -> f64 {
    values.iter().map(|&value| f64::from(value) * f64::from(value)).sum()
}

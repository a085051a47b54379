//! Arithmetic on a block of `N` vectors, over the whole range of float32.

use std::ops::Range;

use crate::simd::{LANES, Vector};

/// Energies that float32 adds up accurately, with room for weights and a rotation's gain.
const ORDINARY_ENERGY: Range<f64> = power_of_two(-100)..power_of_two(60);
const ORDINARY_FACTOR: Range<f64> = power_of_two(-120)..power_of_two(120);

pub const fn power_of_two(exponent: i64) -> f64 {
    f64::from_bits(((1023 + exponent) as u64) << 52)
}

#[inline(always)]
pub fn zeros<V: Vector, const N: usize>() -> [V; N] {
    [V::splat(0.0); N]
}

/// Fills up with zeros if `values` is short.
#[inline(always)]
pub fn load<V: Vector, const N: usize>(values: &[f32]) -> [V; N] {
    let mut padded;
    let rows: &[[f32; LANES]; N] = match values.as_chunks().0.first_chunk() {
        Some(rows) => rows,
        None => {
            padded = [[0.0; LANES]; N];
            padded.as_flattened_mut()[..values.len()].copy_from_slice(values);
            &padded
        }
    };
    let mut block = zeros();
    for i in 0..N {
        block[i] = V::load(&rows[i]);
    }
    block
}

#[inline(always)]
pub fn to_arrays<V: Vector, const N: usize>(block: &[V; N]) -> [[f32; LANES]; N] {
    let mut rows = [[0.0; LANES]; N];
    for i in 0..N {
        rows[i] = block[i].to_array();
    }
    rows
}

/// Writes as many vectors as `to` holds, past the cache.
#[inline(always)]
pub fn stream<V: Vector, const N: usize>(block: &[V; N], to: &mut [f32]) {
    let rows = to.as_chunks_mut().0;
    for i in 0..N {
        if let Some(row) = rows.get_mut(i) {
            block[i].stream(row);
        }
    }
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
pub fn scale<V: Vector, const N: usize>(mut block: [V; N], mut factor: f64) -> [V; N] {
    if !ORDINARY_FACTOR.contains(&factor) {
        let last = if factor < 1.0 { power_of_two(-100) } else { power_of_two(100) };
        block = mul(block, &[V::splat((factor / last) as f32); N]);
        factor = last;
    }
    mul(block, &[V::splat(factor as f32); N])
}

#[inline(always)]
pub fn dot<V: Vector, const N: usize>(a: &[V; N], b: &[V; N]) -> f32 {
    let mut sums = [a[0].mul(b[0]), a[1].mul(b[1])];
    for i in 2..N {
        sums[i % 2] = a[i].mul_add(b[i], sums[i % 2]);
    }
    sums[0].add(sums[1]).sum()
}

/// The power of two that makes a block of this energy safe to square, if it needs one.
#[inline(always)]
pub fn zoom(energy: f64) -> Option<f64> {
    if ORDINARY_ENERGY.contains(&energy) {
        return None;
    }
    Some(if energy < 1.0 { power_of_two(95) } else { power_of_two(-90) })
}

/// The sum of squares. It is finite if every value is, and zero only if every value is.
#[inline(always)]
pub fn energy<V: Vector, const N: usize>(block: &[V; N]) -> f64 {
    let energy = f64::from(dot(block, block));
    let Some(zoom) = zoom(energy) else { return energy };
    let zoomed = scale(*block, zoom);
    f64::from(dot(&zoomed, &zoomed)) / (zoom * zoom)
}

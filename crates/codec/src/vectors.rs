//! Arithmetic on a block of `N` vectors, over the whole range of float32.
//!
//! Blocks of extreme size are rare, and leave the registers for a plain path through float64.

use std::ops::Range;

use crate::simd::{LANES, Line, PREFETCH_BLOCKS, Vector, fence, inlined, prefetch, rarely};

/// Energies that float32 adds up accurately, with room for weights and a rotation's gain.
pub const ORDINARY_ENERGY: Range<f64> = power_of_two(-80)..power_of_two(60);
/// Factors that float32 holds.
pub const ORDINARY_FACTOR: Range<f64> = power_of_two(-120)..power_of_two(120);

/// A block in memory.
pub type Values<const N: usize> = [[f32; LANES]; N];

/// A block in memory that loads at full speed.
#[repr(align(64))]
pub struct Aligned<T>(pub T);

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

/// Asks for the same vector of a later block. A core tracks few misses at a time, so these are
/// spread through the arithmetic.
#[inline(always)]
pub fn prefetch_ahead<const N: usize>(block: &Values<N>, i: usize) {
    prefetch(block.as_ptr().wrapping_add(PREFETCH_BLOCKS * N + i));
}

/// Gives `write` lines to stream to, which it must fill: `to` itself, unless that is misaligned.
#[inline(always)]
pub fn with_lines<const N: usize>(to: &mut Values<N>, write: impl FnOnce(&mut [Line; N])) {
    let mut spare = None;
    write(match bytemuck::try_cast_mut(to) {
        Ok(lines) => lines,
        Err(_) => {
            rarely();
            spare.insert([Line([0.0; LANES]); N])
        }
    });
    if let Some(spare) = &spare {
        fence();
        *to = *bytemuck::cast_ref(spare);
    }
}

#[inline(always)]
pub fn stream<V: Vector, const N: usize>(block: &[V; N], to: &mut Values<N>) {
    let Ok(lines) = bytemuck::try_cast_mut::<_, [Line; N]>(to) else { return *to = store(block) };
    for i in 0..N {
        block[i].stream(&mut lines[i]);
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

/// A sum of products, in two parts so that each addition need not wait for the last.
pub struct Dot<V>([V; 2]);

impl<V: Vector> Dot<V> {
    #[inline(always)]
    pub fn new() -> Self {
        Self([V::splat(0.0); 2])
    }

    #[inline(always)]
    pub fn add(&mut self, a: V, b: V) {
        self.0 = [self.0[1], a.mul_add(b, self.0[0])];
    }

    /// As [`Dot::add`], in a loop whose other work would have the compiler put this off.
    #[inline(always)]
    pub fn add_now(&mut self, a: V, b: V) {
        self.0 = [self.0[1], a.mul_add(b, self.0[0]).pin()];
    }

    #[inline(always)]
    pub fn total(&self) -> f32 {
        self.0[0].add(self.0[1]).sum()
    }

    /// The [`energy`] of `values`, whose squares have been added in order.
    #[inline(always)]
    pub fn energy_of<const N: usize>(&self, values: &Values<N>) -> f64 {
        let energy = f64::from(self.total());
        if ORDINARY_ENERGY.contains(&energy) {
            return energy;
        }
        rarely();
        V::call(inlined!(|| if are_zeros::<V>(values) { 0.0 } else { energy_extreme(values) }))
    }
}

/// The sum of squares. It is finite if every value is, and zero only if every value is.
#[inline(always)]
pub fn energy<V: Vector, const N: usize>(values: &Values<N>) -> f64 {
    let mut squares = Dot::new();
    for i in 0..N {
        squares.add(V::load(&values[i]), V::load(&values[i]));
    }
    squares.energy_of(values)
}

#[inline(always)]
fn are_zeros<V: Vector>(values: &[[f32; LANES]]) -> bool {
    let mut bits = V::splat(0.0);
    for vector in values {
        bits = bits.or(V::load(vector));
    }
    bits.zero_lanes() == u16::MAX
}

/// In as many running sums as there are lanes, which the compiler can make vectors of.
#[inline(always)]
fn energy_extreme(values: &[[f32; LANES]]) -> f64 {
    let mut sums = [0.0; LANES];
    for vector in values {
        for lane in 0..LANES {
            sums[lane] += f64::from(vector[lane]) * f64::from(vector[lane]);
        }
    }
    sums.iter().sum()
}

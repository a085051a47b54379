//! Sums of squares and factors, over the whole range of float32.

use std::ops::Range;

use crate::memory::Row;
use crate::simd::{LANES, Line, Vector, inlined, rarely, unrolled};
use crate::tiling::ACROSS;

/// Energies that float32 adds up accurately.
const ORDINARY: Range<f64> = power_of_two(-80)..power_of_two(127);

pub const fn power_of_two(exponent: i64) -> f64 {
    f64::from_bits(((1023 + exponent) as u64) << 52)
}

/// A running sum of squares, by column.
#[derive(Clone, Copy)]
pub struct Squares<V>(pub Row<V>);

impl<V: Vector> Squares<V> {
    #[inline(always)]
    pub fn new() -> Self {
        Self([V::splat(0.0); ACROSS])
    }

    #[inline(always)]
    pub fn add(&mut self, row: Row<V>) {
        unrolled!(|i| self.0[i] = row[i].mul_add(row[i], self.0[i]));
    }

    /// For values that are known to be of ordinary size.
    #[inline(always)]
    pub fn total(self) -> f32 {
        let [a, b, c, d] = self.0;
        a.add(b).add(c.add(d)).sum()
    }

    /// For values of any size, which are also in `lines`. It is finite if every value is, and zero
    /// only if every value is.
    #[inline(always)]
    pub fn energy_of(self, lines: &[Line]) -> f64 {
        let energy = f64::from(self.total());
        if ORDINARY.contains(&energy) {
            return energy;
        }
        rarely();
        V::call(inlined!(|| if are_zeros::<V>(lines) { 0.0 } else { in_float64(lines) }))
    }
}

/// See [`Squares::energy_of`].
#[inline(always)]
pub fn energy<V: Vector>(lines: &[Line]) -> f64 {
    let mut squares = Squares::<V>::new();
    for row in 0..lines.len() / ACROSS {
        squares.add(crate::memory::get(lines, row));
    }
    squares.energy_of(lines)
}

#[inline(always)]
fn are_zeros<V: Vector>(lines: &[Line]) -> bool {
    let mut bits = V::splat(0.0);
    for line in lines {
        bits = bits.or(V::load(&line.0));
    }
    bits.zero_lanes() == u16::MAX
}

/// In as many running sums as there are lanes, which the compiler can make vectors of.
#[inline(always)]
fn in_float64(lines: &[Line]) -> f64 {
    let mut sums = [0.0; LANES];
    for Line(values) in lines {
        for lane in 0..LANES {
            sums[lane] += f64::from(values[lane]) * f64::from(values[lane]);
        }
    }
    sums.iter().sum()
}

/// A factor that may lie outside the range of float32, as two that do not. The second is a power
/// of two.
#[derive(Clone, Copy)]
pub struct Factor(f32, f32);

impl Factor {
    #[inline(always)]
    pub fn new(factor: f64) -> Self {
        let half = (((factor.to_bits() >> 52) as i64 - 1023) / 2).clamp(-126, 126);
        Self((factor * power_of_two(-half)) as f32, power_of_two(half) as f32)
    }

    #[inline(always)]
    pub fn times<V: Vector>(self, mut row: Row<V>) -> Row<V> {
        unrolled!(|i| row[i] = row[i].mul(V::splat(self.0)).mul(V::splat(self.1)));
        row
    }
}

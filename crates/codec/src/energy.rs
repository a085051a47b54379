//! Sums of squares and factors, over the whole range of float32.

use std::ops::Range;

use crate::memory::{Row, times, to_floats};
use crate::simd::{LANES, Vector, fence, inlined, rarely, unrolled};
use crate::tiling::ACROSS;

/// Energies that float32 adds up accurately.
pub const ORDINARY: Range<f64> = power_of_two(-80)..power_of_two(127);

pub const fn power_of_two(exponent: i64) -> f64 {
    f64::from_bits(((1023 + exponent) as u64) << 52)
}

/// A running sum of squares, or of other products.
#[derive(Clone, Copy)]
pub struct Total<V> {
    rows: V,
    /// Of a row that comes a vector at a time.
    row: V,
}

impl<V: Vector> Total<V> {
    #[inline(always)]
    pub fn new() -> Self {
        Self { rows: V::splat(0.0), row: V::splat(0.0) }
    }

    #[inline(always)]
    pub fn add(&mut self, row: Row<V>) {
        self.add_products(row, row);
    }

    #[inline(always)]
    pub fn add_products(&mut self, row: Row<V>, other: Row<V>) {
        self.rows = self.rows.add(products(row, other));
    }

    /// Takes each vector of a row in turn, to the same effect as [`Total::add`].
    #[inline(always)]
    pub fn take(&mut self, i: usize, vector: V) {
        self.take_times(i, vector, 1.0);
    }

    /// The same, with a `weight` for the row's squares.
    #[inline(always)]
    pub fn take_times(&mut self, i: usize, vector: V, weight: f32) {
        self.row = if i == 0 { vector.mul(vector) } else { vector.mul_add(vector, self.row) };
        self.row = self.row.pinned();
        if i + 1 == ACROSS {
            self.rows = self.row.mul_add(V::splat(weight), self.rows).pinned();
        }
    }

    #[inline(always)]
    pub fn add_times(&mut self, row: Row<V>, weight: f32) {
        unrolled!(|i| self.take_times(i, row[i], weight));
    }

    /// For values that are known to be of ordinary size.
    #[inline(always)]
    pub fn get(self) -> f32 {
        self.rows.sum()
    }

    /// For the squares of values of any size, whose `rows` can be had again. It is finite if every
    /// value is, and zero only if every value is.
    #[inline(always)]
    pub fn energy_of(self, height: usize, rows: impl Fn(usize) -> Row<V>) -> f64 {
        let energy = f64::from(self.get());
        if ORDINARY.contains(&energy) {
            return energy;
        }
        rarely();
        // The rows may just have been streamed out.
        fence();
        V::call(inlined!(move || if are_zeros(height, &rows) {
            0.0
        } else {
            in_float64(height, &rows)
        }))
    }
}

/// Of two rows, added up lane by lane.
#[inline(always)]
pub fn products<V: Vector>(a: Row<V>, b: Row<V>) -> V {
    a[3].mul_add(b[3], a[2].mul_add(b[2], a[1].mul_add(b[1], a[0].mul(b[0]))))
}

/// See [`Total::energy_of`].
#[inline(always)]
pub fn energy<V: Vector>(height: usize, rows: impl Fn(usize) -> Row<V>) -> f64 {
    let mut squares = Total::<V>::new();
    for row in 0..height {
        squares.add(rows(row));
    }
    squares.energy_of(height, rows)
}

#[inline(always)]
fn are_zeros<V: Vector>(height: usize, rows: &impl Fn(usize) -> Row<V>) -> bool {
    let mut bits = V::splat(0.0);
    for row in 0..height {
        let [a, b, c, d] = (*rows)(row);
        bits = bits.or(a.or(b).or(c.or(d)));
    }
    bits.zero_lanes() == u16::MAX
}

/// In as many running sums as there are lanes, which the compiler can make vectors of.
#[inline(always)]
fn in_float64<V: Vector>(height: usize, rows: &impl Fn(usize) -> Row<V>) -> f64 {
    let mut sums = [0.0; LANES];
    for row in 0..height {
        for values in to_floats((*rows)(row)).as_chunks::<LANES>().0 {
            for lane in 0..LANES {
                sums[lane] += f64::from(values[lane]) * f64::from(values[lane]);
            }
        }
    }
    sums.iter().sum()
}

/// A factor that may lie outside the range of float32, as a power of two and the rest. The power is
/// 1 unless the factor is extreme.
#[derive(Clone, Copy)]
pub struct Factor {
    power: f32,
    pub rest: f32,
}

impl Factor {
    #[inline(always)]
    pub fn new(factor: f64) -> Self {
        let exponent = (factor.to_bits() >> 52) as i64 - 1023;
        let half =
            if exponent.abs() < 100 || factor == 0.0 { 0 } else { (exponent / 2).clamp(-126, 126) };
        Self { power: power_of_two(half) as f32, rest: (factor * power_of_two(-half)) as f32 }
    }

    #[inline(always)]
    pub fn is_ordinary(&self) -> bool {
        self.power.to_bits() == 1_f32.to_bits()
    }

    /// Multiplies by the power of two.
    #[inline(always)]
    pub fn shift<V: Vector>(self, vector: V) -> V {
        vector.mul(V::splat(self.power))
    }

    #[inline(always)]
    pub fn times<V: Vector>(self, row: Row<V>) -> Row<V> {
        times(if self.is_ordinary() { row } else { times(row, self.power) }, self.rest)
    }
}

//! The vector as a plain array, for other processors. It defines what the others must compute.

use std::array::from_fn;

use super::{Kernel, LANES, Vector};

pub fn run<K: Kernel>(kernel: K) -> K::Output {
    kernel.run::<Portable>()
}

#[derive(Clone, Copy)]
struct Portable([f32; LANES]);

impl Portable {
    #[inline]
    fn bits(self, lane: usize) -> u32 {
        self.0[lane].to_bits()
    }

    #[inline]
    fn from_bits(bits: impl Fn(usize) -> u32) -> Self {
        Self(from_fn(|i| f32::from_bits(bits(i))))
    }
}

impl Vector for Portable {
    #[inline(never)]
    fn call(work: impl FnOnce()) {
        work()
    }

    #[inline]
    fn splat(value: f32) -> Self {
        Self([value; LANES])
    }

    #[inline]
    fn load(values: &[f32; LANES]) -> Self {
        Self(*values)
    }

    #[inline]
    fn to_array(self) -> [f32; LANES] {
        self.0
    }

    #[inline]
    fn stream<const N: usize>(block: &[Self; N], to: &mut [[f32; LANES]; N]) {
        *to = block.map(Self::to_array);
    }

    #[inline]
    fn add(self, other: Self) -> Self {
        Self(from_fn(|i| self.0[i] + other.0[i]))
    }

    #[inline]
    fn sub(self, other: Self) -> Self {
        Self(from_fn(|i| self.0[i] - other.0[i]))
    }

    #[inline]
    fn mul(self, other: Self) -> Self {
        Self(from_fn(|i| self.0[i] * other.0[i]))
    }

    #[inline]
    fn mul_add(self, factor: Self, term: Self) -> Self {
        Self(from_fn(|i| self.0[i].mul_add(factor.0[i], term.0[i])))
    }

    #[inline]
    fn mul_sub(self, factor: Self, term: Self) -> Self {
        Self(from_fn(|i| self.0[i].mul_add(factor.0[i], -term.0[i])))
    }

    #[inline]
    fn clamp(self, least: Self, most: Self) -> Self {
        Self(from_fn(|i| self.0[i].max(least.0[i]).min(most.0[i])))
    }

    #[inline]
    fn sum(self) -> f32 {
        [8, 4, 2, 1].into_iter().fold(self, |sums, half| sums.add(sums.exchange(half))).0[0]
    }

    #[inline]
    fn exchange(self, distance: usize) -> Self {
        Self(from_fn(|i| self.0[i ^ distance]))
    }

    #[inline]
    fn splat_bits(bits: u32) -> Self {
        Self::from_bits(|_| bits)
    }

    #[inline]
    fn and(self, other: Self) -> Self {
        Self::from_bits(|i| self.bits(i) & other.bits(i))
    }

    #[inline]
    fn or(self, other: Self) -> Self {
        Self::from_bits(|i| self.bits(i) | other.bits(i))
    }

    #[inline]
    fn wrapping_add(self, other: Self) -> Self {
        Self::from_bits(|i| self.bits(i).wrapping_add(other.bits(i)))
    }

    #[inline]
    fn shift_left(self, count: u32) -> Self {
        Self::from_bits(|i| self.bits(i) << count)
    }

    #[inline]
    fn shift_right(self, count: u32) -> Self {
        Self::from_bits(|i| self.bits(i) >> count)
    }

    #[inline]
    fn from_bytes(bytes: &[u8; LANES]) -> Self {
        Self::from_bits(|i| bytes[i].into())
    }

    #[inline]
    fn to_bytes(self) -> [u8; LANES] {
        from_fn(|i| self.bits(i) as u8)
    }
}

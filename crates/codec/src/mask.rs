//! Which values of a block are exactly zero.
//!
//! A rotation spreads a block's error over all its values. So a block that has zeros travels with a
//! mask of them, and decodes to zero there. Whatever the residual holds in those places waits.

use std::array::from_fn;

use crate::bits::{Bits, ones};
use crate::simd::{LANES, Vector, rarely};
use crate::vectors::Values;

/// A bit for each value, which is set if that is zero. The others are *live*.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(transparent)]
pub struct Mask([u64; 4]);

impl Mask {
    pub const NONE: Self = Self([0; 4]);

    /// The first `len` values.
    #[inline(always)]
    pub fn first(len: usize) -> Self {
        Self(from_fn(|word| ones(len.saturating_sub(64 * word).min(64))))
    }

    #[inline(always)]
    pub fn of_places(has: impl Fn(usize) -> bool) -> Self {
        Self(from_fn(|word| {
            (0..64).fold(0, |all, bit| all | u64::from(has(64 * word + bit)) << bit)
        }))
    }

    /// The zeros among the first `len` values, if there are any.
    #[inline(always)]
    pub fn of<V: Vector, const N: usize>(values: &Values<N>, len: usize) -> Option<Self> {
        if !V::may_have_zero(values) {
            return None;
        }
        rarely();
        let (values, mut vectors) = (std::hint::black_box(values), [0_u16; LANES]);
        for i in 0..N {
            vectors[i] = V::load(&values[i]).zero_lanes();
        }
        Self(bytemuck::cast(vectors)).part(0, len).unless_none()
    }

    #[inline(always)]
    pub fn unless_none(self) -> Option<Self> {
        (self != Self::NONE).then_some(self)
    }

    /// The block's vector `i`, with zeros in our places.
    #[inline(always)]
    pub fn clear<V: Vector>(&self, i: usize, vector: V) -> V {
        vector.clear_lanes(bytemuck::cast_ref::<_, [u16; LANES]>(&self.0)[i])
    }

    #[inline(always)]
    pub fn count(self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    #[inline(always)]
    pub fn xor(self, other: Self) -> Self {
        Self(from_fn(|word| self.0[word] ^ other.0[word]))
    }

    pub fn flip(&mut self, place: u8) {
        self.0[usize::from(place / 64)] ^= 1 << (place % 64);
    }

    /// In order.
    #[inline(always)]
    pub fn for_each_place(self, mut visit: impl FnMut(usize)) {
        for (index, mut word) in self.0.into_iter().enumerate() {
            while word != 0 {
                visit(64 * index + word.trailing_zeros() as usize);
                word &= word - 1;
            }
        }
    }

    /// Of `len` values from `start`, as if they came first.
    #[inline(always)]
    pub fn part(self, start: usize, len: usize) -> Self {
        let word = |index: usize| u128::from(self.0.get(start / 64 + index).copied().unwrap_or(0));
        let kept = Self::first(len);
        Self(from_fn(|i| ((word(i) | word(i + 1) << 64) >> (start % 64)) as u64 & kept.0[i]))
    }

    /// Undoes [`Mask::part`].
    pub fn moved_to(self, start: usize) -> Self {
        let word = |index: usize, back: usize| {
            index.checked_sub(start / 64 + back).map_or(0, |index| u128::from(self.0[index]))
        };
        Self(from_fn(|i| ((word(i, 0) << 64 | word(i, 1)) >> (64 - start % 64)) as u64))
    }

    /// One bit for each of `len` values.
    pub fn write(self, len: usize, bits: &mut Bits) {
        for word in 0..len.div_ceil(64) {
            bits.push(self.0[word], (len - 64 * word).min(64));
        }
    }

    pub fn read(len: usize, bits: &mut Bits) -> Self {
        Self(from_fn(|word| bits.take(len.saturating_sub(64 * word).min(64))))
    }
}

/// The masks of a run's blocks. It takes no memory until one of them has a zero.
#[derive(Clone, Debug, Default)]
pub struct Masks(Vec<Mask>);

impl Masks {
    pub const NONE: Self = Self(Vec::new());

    #[inline(always)]
    pub fn get(&self, index: usize) -> Option<&Mask> {
        self.0.get(index).filter(|&mask| *mask != Mask::NONE)
    }

    /// In order.
    pub fn push(&mut self, index: usize, mask: Mask) {
        self.0.resize(index, Mask::NONE);
        self.0.push(mask);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

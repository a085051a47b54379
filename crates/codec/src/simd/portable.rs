//! The vector as a plain array, for other processors. It defines what the others must compute.
//!
//! On x86 it is slow whatever we do, since only processors with no fused multiply-add need it. Not
//! inlining it there saves most of the crate's build time.

use std::array::from_fn;

use half::f16;

use super::{Kernel, LANES, Line, SHORTS, Shorts, Vector};
use crate::bits::places;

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

    #[inline]
    fn shorts(&self) -> &[i16; SHORTS] {
        bytemuck::cast_ref(&self.0)
    }

    #[inline]
    fn of_shorts(short: impl Fn(usize) -> i16) -> Self {
        Self(bytemuck::cast::<[i16; SHORTS], _>(from_fn(short)))
    }

    #[inline]
    fn zip_shorts(self, other: Self, each: impl Fn(i16, i16) -> i16) -> Self {
        Self::of_shorts(|i| each(self.shorts()[i], other.shorts()[i]))
    }
}

impl Shorts for Portable {
    const PARTS: usize = 1;

    #[inline(always)]
    fn load_part(line: &Line, _: usize) -> Self {
        Self::load(&line.0)
    }

    #[inline(always)]
    fn store_part(self, line: &mut Line, _: usize) {
        line.0 = self.to_array();
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn short_add(self, other: Self) -> Self {
        self.zip_shorts(other, i16::wrapping_add)
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn short_sub(self, other: Self) -> Self {
        self.zip_shorts(other, i16::wrapping_sub)
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn short_scale(self, other: Self) -> Self {
        self.zip_shorts(other, |a, b| ((i32::from(a) * i32::from(b) + (1 << 14)) >> 15) as i16)
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn short_exchange(self, distance: usize) -> Self {
        Self::of_shorts(|i| self.shorts()[i ^ distance])
    }
}

impl Vector for Portable {
    type Register = Self;

    #[inline(never)]
    fn call<T>(work: impl FnOnce() -> T) -> T {
        work()
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn splat(value: f32) -> Self {
        Self([value; LANES])
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn load(values: &[f32; LANES]) -> Self {
        Self(*values)
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn to_array(self) -> [f32; LANES] {
        self.0
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn stream(self, to: &mut Line) {
        to.0 = self.0;
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn pinned(self) -> Self {
        self
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn add(self, other: Self) -> Self {
        Self(from_fn(|i| self.0[i] + other.0[i]))
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn sub(self, other: Self) -> Self {
        Self(from_fn(|i| self.0[i] - other.0[i]))
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn mul(self, other: Self) -> Self {
        Self(from_fn(|i| self.0[i] * other.0[i]))
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn mul_add(self, factor: Self, term: Self) -> Self {
        Self(from_fn(|i| self.0[i].mul_add(factor.0[i], term.0[i])))
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn sum(self) -> f32 {
        [8, 4, 2, 1].into_iter().fold(self, |sums, half| sums.add(sums.exchange(half))).0[0]
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn exchange(self, distance: usize) -> Self {
        Self(from_fn(|i| self.0[i ^ distance]))
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn zero_lanes(self) -> u16 {
        (0..LANES).map(|i| u16::from(self.0[i] == 0.0) << i).sum()
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn signs(self) -> u16 {
        (0..LANES).map(|i| u16::from(self.0[i].is_sign_negative()) << i).sum()
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn clear_lanes(self, lanes: u16) -> Self {
        Self(from_fn(|i| if lanes >> i & 1 == 0 { self.0[i] } else { 0.0 }))
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn compress(shorts: &[i16; LANES], lanes: u16, to: &mut [i16; LANES]) {
        to.iter_mut().zip(places(lanes.into())).for_each(|(to, lane)| *to = shorts[lane]);
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn expand(shorts: &[i16; LANES], lanes: u16) -> [i16; LANES] {
        let mut to = [0; LANES];
        shorts.iter().zip(places(lanes.into())).for_each(|(&short, lane)| to[lane] = short);
        to
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn splat_bits(bits: u32) -> Self {
        Self::from_bits(|_| bits)
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn and(self, other: Self) -> Self {
        Self::from_bits(|i| self.bits(i) & other.bits(i))
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn or(self, other: Self) -> Self {
        Self::from_bits(|i| self.bits(i) | other.bits(i))
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn xor(self, other: Self) -> Self {
        Self::from_bits(|i| self.bits(i) ^ other.bits(i))
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn wrapping_add(self, other: Self) -> Self {
        Self::from_bits(|i| self.bits(i).wrapping_add(other.bits(i)))
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn shift_left(self, count: u32) -> Self {
        Self::from_bits(|i| self.bits(i) << count)
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn shift_right(self, count: u32) -> Self {
        Self::from_bits(|i| self.bits(i) >> count)
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn shuffle_bytes(self, order: [u8; 16]) -> Self {
        let runs: [[u8; 16]; 4] = bytemuck::cast(self.0);
        Self(bytemuck::cast(runs.map(|run| order.map(|from| run[usize::from(from)]))))
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn from_halves(bytes: &[u8; 2 * LANES]) -> Self {
        let halves: [u16; LANES] = bytemuck::cast(*bytes);
        Self::from_bits(|i| halves[i].into())
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn pack_halves(self, next: Self) -> Self {
        Self(bytemuck::cast([self.0, next.0].map(|lanes| lanes.map(|lane| lane.to_bits() as u16))))
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn from_float16(bytes: &[u8; 2 * LANES]) -> Self {
        let halves: [u16; LANES] = bytemuck::cast(*bytes);
        Self(halves.map(|half| f16::from_bits(half).to_f32()))
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn pack_float16(self, next: Self) -> Self {
        let narrow = |lane| f16::from_f32(lane).to_bits();
        Self(bytemuck::cast([self.0, next.0].map(|lanes| lanes.map(narrow))))
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn least_size(self, others: [Self; 4]) -> Self {
        Self(from_fn(|i| others.iter().fold(self.0[i], |least, other| least.min(other.0[i].abs()))))
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn cycle(self) -> Self {
        Self(from_fn(|i| self.0[i / 8 * 8 + (i + 1) % 8]))
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn look_up(table: &[f32; 8], places: &[u8; LANES]) -> Self {
        Self(places.map(|place| table[usize::from(place) % table.len()]))
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn round_to_shorts(self, next: Self) -> Self {
        Self(bytemuck::cast(
            [self.0, next.0].map(|lanes| lanes.map(|lane| lane.round_ties_even() as i16)),
        ))
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn from_shorts(shorts: &[i16; LANES]) -> Self {
        Self(shorts.map(f32::from))
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn from_signed_bytes(bytes: &[u8; SHORTS]) -> Self {
        Self::of_shorts(|i| (bytes[i] as i8).into())
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn pack_bytes(self, next: Self) -> Self {
        Self(bytemuck::cast(
            [self, next].map(|it| it.shorts().map(|short| short.clamp(-128, 127) as u8)),
        ))
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn short_mul(self, other: Self) -> Self {
        self.zip_shorts(other, i16::wrapping_mul)
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn short_mul_high(self, other: Self) -> Self {
        self.zip_shorts(other, |a, b| ((i32::from(a) * i32::from(b)) >> 16) as i16)
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn short_min(self, other: Self) -> Self {
        self.zip_shorts(other, i16::min)
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn short_max(self, other: Self) -> Self {
        self.zip_shorts(other, i16::max)
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn short_dot(self, other: Self) -> Self {
        let product =
            |i: usize| (i32::from(self.shorts()[i]) * i32::from(other.shorts()[i])) as u32;
        Self::from_bits(|i| product(2 * i).wrapping_add(product(2 * i + 1)))
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn short_shift_left(self, count: u32) -> Self {
        Self::of_shorts(|i| self.shorts()[i] << count)
    }

    #[cfg_attr(target_arch = "x86_64", inline(never))]
    fn short_shift_right(self, count: u32) -> Self {
        Self::of_shorts(|i| (self.shorts()[i] as u16 >> count) as i16)
    }
}

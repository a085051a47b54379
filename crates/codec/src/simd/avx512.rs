//! The vector as one AVX-512 register.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::{Kernel, LANES, Line, Vector, avx2};

pub fn is_available() -> bool {
    avx2::is_available()
        && is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512dq")
        && is_x86_feature_detected!("avx512bw")
}

#[target_feature(enable = "avx512f,avx512dq,avx512bw,popcnt")]
pub fn run<K: Kernel>(kernel: K) -> K::Output {
    let output = kernel.run::<Avx512>();
    _mm_sfence();
    output
}

#[derive(Clone, Copy)]
struct Avx512(__m512);

/// Calls intrinsics that touch no memory.
macro_rules! avx512 {
    ($call:expr) => {
        // SAFETY: `Avx512` is only named by `run`, whose caller has checked the processor.
        unsafe { $call }
    };
}

impl Vector for Avx512 {
    const HOLDS_GROUP: bool = true;

    #[inline(always)]
    fn call<T>(work: impl FnOnce() -> T) -> T {
        #[inline(never)]
        #[target_feature(enable = "avx512f,avx512dq,avx512bw,popcnt")]
        fn call<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        avx512!(call(work))
    }

    #[inline(always)]
    fn splat(value: f32) -> Self {
        Self(avx512!(_mm512_set1_ps(value)))
    }

    #[inline(always)]
    fn load(values: &[f32; LANES]) -> Self {
        Self(cast(*values))
    }

    #[inline(always)]
    fn to_array(self) -> [f32; LANES] {
        cast(self.0)
    }

    #[inline(always)]
    fn stream(self, to: &mut Line) {
        // SAFETY: `to` is one aligned vector, and `run` has the instruction and fences it.
        unsafe { _mm512_stream_ps(to.0.as_mut_ptr(), self.0) }
    }

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(avx512!(_mm512_add_ps(self.0, other.0)))
    }

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self(avx512!(_mm512_sub_ps(self.0, other.0)))
    }

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        Self(avx512!(_mm512_mul_ps(self.0, other.0)))
    }

    #[inline(always)]
    fn mul_add(self, factor: Self, term: Self) -> Self {
        Self(avx512!(_mm512_fmadd_ps(self.0, factor.0, term.0)))
    }

    #[inline(always)]
    fn mul_sub(self, factor: Self, term: Self) -> Self {
        Self(avx512!(_mm512_fmsub_ps(self.0, factor.0, term.0)))
    }

    #[inline(always)]
    fn neg_mul_add(self, factor: Self, term: Self) -> Self {
        Self(avx512!(_mm512_fnmadd_ps(self.0, factor.0, term.0)))
    }

    #[inline(always)]
    fn clamp(self, least: Self, most: Self) -> Self {
        Self(avx512!(_mm512_min_ps(_mm512_max_ps(self.0, least.0), most.0)))
    }

    #[inline(always)]
    fn sum(self) -> f32 {
        let [low, high]: [__m256; 2] = cast(self.0);
        avx512!(avx2::sum_halves(low, high))
    }

    #[inline(always)]
    fn exchange(self, distance: usize) -> Self {
        let lanes: __m512i = cast([0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15_i32]);
        let sources = avx512!(_mm512_xor_si512(lanes, _mm512_set1_epi32(distance as i32)));
        Self(avx512!(_mm512_permutexvar_ps(sources, self.0)))
    }

    #[inline(always)]
    fn zero_lanes(self) -> u16 {
        avx512!(_mm512_cmpeq_ps_mask(self.0, _mm512_setzero_ps()))
    }

    #[inline(always)]
    fn clear_lanes(self, lanes: u16) -> Self {
        Self(avx512!(_mm512_maskz_mov_ps(!lanes, self.0)))
    }

    #[inline(always)]
    fn compress(self, lanes: u16) -> Self {
        Self(avx512!(_mm512_mask_compress_ps(self.0, lanes, self.0)))
    }

    #[inline(always)]
    fn expand(self, lanes: u16) -> Self {
        Self(avx512!(_mm512_mask_expand_ps(self.0, lanes, self.0)))
    }

    #[inline(always)]
    fn splat_bits(bits: u32) -> Self {
        Self::splat(f32::from_bits(bits))
    }

    #[inline(always)]
    fn and(self, other: Self) -> Self {
        Self(avx512!(_mm512_and_ps(self.0, other.0)))
    }

    #[inline(always)]
    fn or(self, other: Self) -> Self {
        Self(avx512!(_mm512_or_ps(self.0, other.0)))
    }

    #[inline(always)]
    fn xor(self, other: Self) -> Self {
        Self(avx512!(_mm512_xor_ps(self.0, other.0)))
    }

    #[inline(always)]
    fn wrapping_add(self, other: Self) -> Self {
        Self(cast(avx512!(_mm512_add_epi32(cast(self.0), cast(other.0)))))
    }

    #[inline(always)]
    fn shift_left(self, count: u32) -> Self {
        Self(cast(avx512!(_mm512_sllv_epi32(cast(self.0), _mm512_set1_epi32(count as i32)))))
    }

    #[inline(always)]
    fn shift_right(self, count: u32) -> Self {
        Self(cast(avx512!(_mm512_srlv_epi32(cast(self.0), _mm512_set1_epi32(count as i32)))))
    }

    #[inline(always)]
    fn shuffle_bytes(self, order: [u8; 16]) -> Self {
        Self(cast(avx512!(_mm512_shuffle_epi8(cast(self.0), cast([order; 4])))))
    }

    #[inline(always)]
    fn from_halves(bytes: &[u8; 2 * LANES]) -> Self {
        Self(cast(avx512!(_mm512_cvtepu16_epi32(cast(*bytes)))))
    }

    #[inline(always)]
    fn pack_halves(self, next: Self) -> Self {
        let interleaved = avx512!(_mm512_packus_epi32(cast(self.0), cast(next.0)));
        let order: __m512i = cast([0, 2, 4, 6, 1, 3, 5, 7_u64]);
        Self(cast(avx512!(_mm512_permutexvar_epi64(order, interleaved))))
    }

    #[inline(always)]
    fn from_float16(bytes: &[u8; 2 * LANES]) -> Self {
        Self(avx512!(_mm512_cvtph_ps(cast(*bytes))))
    }

    #[inline(always)]
    fn pack_float16(self, next: Self) -> Self {
        Self(avx512!({
            let low = _mm512_cvtps_ph::<_MM_FROUND_TO_NEAREST_INT>(self.0);
            let high = _mm512_cvtps_ph::<_MM_FROUND_TO_NEAREST_INT>(next.0);
            cast(_mm512_inserti64x4::<1>(_mm512_castsi256_si512(low), high))
        }))
    }
}

//! The vector as one AVX-512 register.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::{Kernel, LANES, Line, SHORTS, Shorts, Vector, avx2};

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

/// Parts the two vectors that a packing instruction has interleaved.
#[inline(always)]
fn in_order(interleaved: __m512i) -> Avx512 {
    let order: __m512i = cast([0, 2, 4, 6, 1, 3, 5, 7_u64]);
    Avx512(cast(avx512!(_mm512_permutexvar_epi64(order, interleaved))))
}

/// A bit for each of a vector's first bytes.
#[inline(always)]
fn first(bytes: usize) -> u64 {
    if bytes < 64 { (1 << bytes) - 1 } else { u64::MAX }
}

impl Shorts for Avx512 {
    const PARTS: usize = 1;

    #[inline(always)]
    fn load_part(line: &Line, _: usize) -> Self {
        Self::load(&line.0)
    }

    #[inline(always)]
    fn store_part(self, line: &mut Line, _: usize) {
        line.0 = self.to_array();
    }

    #[inline(always)]
    fn short_add(self, other: Self) -> Self {
        Self(cast(avx512!(_mm512_add_epi16(cast(self.0), cast(other.0)))))
    }

    #[inline(always)]
    fn short_sub(self, other: Self) -> Self {
        Self(cast(avx512!(_mm512_sub_epi16(cast(self.0), cast(other.0)))))
    }

    #[inline(always)]
    fn short_scale(self, other: Self) -> Self {
        Self(cast(avx512!(_mm512_mulhrs_epi16(cast(self.0), cast(other.0)))))
    }

    #[inline(always)]
    fn short_exchange(self, distance: usize) -> Self {
        let near = if distance % 2 == 1 { distance % 8 } else { 0 };
        self.shuffle_bytes(avx2::exchanged_shorts(near)).exchange((distance - near) / 2)
    }
}

impl Vector for Avx512 {
    type Register = Self;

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
    fn pinned(self) -> Self {
        #[inline]
        #[target_feature(enable = "avx512f")]
        fn pinned(mut lanes: __m512) -> __m512 {
            // SAFETY: there is no instruction.
            unsafe {
                std::arch::asm!("/* {0} */", inout(zmm_reg) lanes, options(nomem, nostack, preserves_flags));
            }
            lanes
        }
        Self(avx512!(pinned(self.0)))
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
    fn signs(self) -> u16 {
        avx512!(_mm512_movepi32_mask(cast(self.0)))
    }

    #[inline(always)]
    fn clear_lanes(self, lanes: u16) -> Self {
        Self(avx512!(_mm512_maskz_mov_ps(!lanes, self.0)))
    }

    #[inline(always)]
    fn compress(shorts: &[i16; LANES], lanes: u16, to: &mut [i16; LANES]) {
        let wide = avx512!(_mm512_cvtepi16_epi32(cast(*shorts)));
        *to = cast(avx512!(_mm512_cvtepi32_epi16(_mm512_mask_compress_epi32(wide, lanes, wide))));
    }

    #[inline(always)]
    fn expand(shorts: &[i16; LANES], lanes: u16) -> [i16; LANES] {
        let wide = avx512!(_mm512_cvtepi16_epi32(cast(*shorts)));
        cast(avx512!(_mm512_cvtepi32_epi16(_mm512_mask_expand_epi32(wide, lanes, wide))))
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
        in_order(avx512!(_mm512_packus_epi32(cast(self.0), cast(next.0))))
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

    #[inline(always)]
    fn least_size(self, [a, b, c, d]: [Self; 4]) -> Self {
        const LEAST: i32 = 0b1010;
        Self(avx512!({
            let (first, second) =
                (_mm512_range_ps::<LEAST>(a.0, b.0), _mm512_range_ps::<LEAST>(c.0, d.0));
            _mm512_min_ps(self.0, _mm512_min_ps(first, second))
        }))
    }

    #[inline(always)]
    fn cycle(self) -> Self {
        let sources = cast([1, 2, 3, 4, 5, 6, 7, 0, 9, 10, 11, 12, 13, 14, 15, 8_i32]);
        Self(avx512!(_mm512_permutexvar_ps(sources, self.0)))
    }

    #[inline(always)]
    fn look_up(table: &[f32; 8], places: &[u8; LANES]) -> Self {
        Self(avx512!(_mm512_permutexvar_ps(_mm512_cvtepu8_epi32(cast(*places)), cast([*table; 2]))))
    }

    #[inline(always)]
    fn round_to_shorts(self, next: Self) -> Self {
        in_order(avx512!(_mm512_packs_epi32(
            _mm512_cvtps_epi32(self.0),
            _mm512_cvtps_epi32(next.0)
        )))
    }

    #[inline(always)]
    fn from_shorts(shorts: &[i16; LANES]) -> Self {
        Self(avx512!(_mm512_cvtepi32_ps(_mm512_cvtepi16_epi32(cast(*shorts)))))
    }

    #[inline(always)]
    fn from_signed_bytes(bytes: &[u8; SHORTS]) -> Self {
        Self(cast(avx512!(_mm512_cvtepi8_epi16(cast(*bytes)))))
    }

    #[inline(always)]
    fn pack_bytes(self, next: Self) -> Self {
        in_order(avx512!(_mm512_packs_epi16(cast(self.0), cast(next.0))))
    }

    #[inline(always)]
    fn short_mul(self, other: Self) -> Self {
        Self(cast(avx512!(_mm512_mullo_epi16(cast(self.0), cast(other.0)))))
    }

    #[inline(always)]
    fn short_mul_high(self, other: Self) -> Self {
        Self(cast(avx512!(_mm512_mulhi_epi16(cast(self.0), cast(other.0)))))
    }

    #[inline(always)]
    fn short_min(self, other: Self) -> Self {
        Self(cast(avx512!(_mm512_min_epi16(cast(self.0), cast(other.0)))))
    }

    #[inline(always)]
    fn short_max(self, other: Self) -> Self {
        Self(cast(avx512!(_mm512_max_epi16(cast(self.0), cast(other.0)))))
    }

    #[inline(always)]
    fn short_dot(self, other: Self) -> Self {
        Self(cast(avx512!(_mm512_madd_epi16(cast(self.0), cast(other.0)))))
    }

    #[inline(always)]
    fn short_shift_left(self, count: u32) -> Self {
        Self(cast(avx512!(_mm512_sllv_epi16(cast(self.0), _mm512_set1_epi16(count as i16)))))
    }

    #[inline(always)]
    fn short_shift_right(self, count: u32) -> Self {
        Self(cast(avx512!(_mm512_srlv_epi16(cast(self.0), _mm512_set1_epi16(count as i16)))))
    }

    #[inline(always)]
    fn from_first_bytes(bytes: &[u8]) -> Self {
        // SAFETY: `run` has the instruction, and it touches only the slice's bytes.
        Self(cast(unsafe { _mm512_maskz_loadu_epi8(first(bytes.len()), bytes.as_ptr().cast()) }))
    }

    #[inline(always)]
    fn to_first_bytes(self, to: &mut [u8]) {
        // SAFETY: as above.
        unsafe { _mm512_mask_storeu_epi8(to.as_mut_ptr().cast(), first(to.len()), cast(self.0)) }
    }
}

//! The vector as two AVX2 registers.

use std::arch::x86_64::*;

use bytemuck::{cast, cast_mut, cast_ref};

use super::{Kernel, LANES, Line, SHORTS, Shorts, Vector, unrolled};

pub fn is_available() -> bool {
    is_x86_feature_detected!("avx2")
        && is_x86_feature_detected!("fma")
        && is_x86_feature_detected!("f16c")
        && is_x86_feature_detected!("popcnt")
}

#[target_feature(enable = "avx2,fma,f16c,popcnt")]
pub fn run<K: Kernel>(kernel: K) -> K::Output {
    let output = kernel.run::<Avx2>();
    _mm_sfence();
    output
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn sum_halves(low: __m256, high: __m256) -> f32 {
    let eight = _mm256_add_ps(low, high);
    let four = _mm_add_ps(_mm256_castps256_ps128(eight), _mm256_extractf128_ps::<1>(eight));
    let two = _mm_add_ps(four, _mm_movehl_ps(four, four));
    _mm_cvtss_f32(_mm_add_ss(two, _mm_movehdup_ps(two)))
}

#[derive(Clone, Copy)]
struct Avx2([__m256; 2]);

/// Calls intrinsics that touch no memory.
macro_rules! avx2 {
    ($call:expr) => {
        // SAFETY: `Avx2` is only named by `run`, whose caller has checked the processor.
        unsafe { $call }
    };
}

/// Applies one intrinsic to the lower halves of its arguments, and to the upper.
macro_rules! both {
    ($intrinsic:ident, $($vector:expr),+) => {
        Self(avx2!([$intrinsic($($vector.0[0]),+), $intrinsic($($vector.0[1]),+)]))
    };
}

/// The same for an intrinsic on integers.
macro_rules! both_as_integers {
    ($intrinsic:ident, $($vector:expr),+) => {
        Self(avx2!([
            _mm256_castsi256_ps($intrinsic($(_mm256_castps_si256($vector.0[0])),+)),
            _mm256_castsi256_ps($intrinsic($(_mm256_castps_si256($vector.0[1])),+)),
        ]))
    };
}

/// Lane `i` takes the value of lane `i ^ distance`. AMD's processors run these two shuffles faster
/// than one general one, which the compiler would make of them if it could see both.
#[inline]
#[target_feature(enable = "avx2")]
fn exchange(mut lanes: __m256, distance: usize) -> __m256 {
    if distance & 4 != 0 {
        // SAFETY: the instruction touches only these registers.
        unsafe {
            std::arch::asm!(
                "vperm2f128 {0}, {1}, {1}, 1",
                lateout(ymm_reg) lanes,
                in(ymm_reg) lanes,
                options(pure, nomem, nostack, preserves_flags),
            );
        }
    }
    match distance & 3 {
        0 => lanes,
        1 => _mm256_permute_ps::<0b10_11_00_01>(lanes),
        2 => _mm256_permute_ps::<0b01_00_11_10>(lanes),
        _ => _mm256_permute_ps::<0b00_01_10_11>(lanes),
    }
}

/// The order of 16 bytes in which short `i` takes the value of short `i ^ distance`.
#[inline(always)]
pub fn exchanged_shorts(distance: usize) -> [u8; 16] {
    let bytes = u128::from_le_bytes([0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15]);
    (bytes ^ u128::from_le_bytes([2 * distance as u8; 16])).to_le_bytes()
}

/// Parts the two registers that a packing instruction has interleaved.
#[inline(always)]
fn in_order([low, high]: [__m256i; 2]) -> Avx2 {
    const ORDER: i32 = 0b11_01_10_00;
    Avx2(cast(avx2!([
        _mm256_permute4x64_epi64::<ORDER>(low),
        _mm256_permute4x64_epi64::<ORDER>(high)
    ])))
}

/// Compresses eight shorts, by a bit for each of the `lanes`, or else expands them.
#[inline(always)]
fn moved(shorts: &[i16], lanes: u8, expands: usize) -> [i16; 8] {
    #[repr(align(16))]
    struct Orders([[[u8; 16]; 256]; 2]);
    static ORDERS: Orders = {
        let (mut table, mut i) = ([[[0; _]; _]; _], 0);
        while i < 256 * 16 {
            let (lanes, byte) = (i / 16, i % 16);
            let rank = 2 * (lanes & ((1_usize << (byte / 2)) - 1)).count_ones() as usize + byte % 2;
            (table[0][lanes][rank], table[1][lanes][byte]) = (byte as u8, rank as u8);
            i += 1;
        }
        Orders(table)
    };
    let shorts: [i16; 8] = *shorts.first_chunk().expect("eight shorts");
    cast(avx2!(_mm_shuffle_epi8(cast(shorts), cast(ORDERS.0[expands][usize::from(lanes)]))))
}

/// Half of a vector.
#[derive(Clone, Copy)]
struct Register(__m256i);

impl Shorts for Register {
    const PARTS: usize = 2;

    #[inline(always)]
    fn load_part(line: &Line, part: usize) -> Self {
        Self(cast_ref::<_, [__m256i; 2]>(line)[part])
    }

    #[inline(always)]
    fn store_part(self, line: &mut Line, part: usize) {
        cast_mut::<_, [__m256i; 2]>(line)[part] = self.0;
    }

    #[inline(always)]
    fn short_add(self, other: Self) -> Self {
        Self(avx2!(_mm256_add_epi16(self.0, other.0)))
    }

    #[inline(always)]
    fn short_sub(self, other: Self) -> Self {
        Self(avx2!(_mm256_sub_epi16(self.0, other.0)))
    }

    #[inline(always)]
    fn short_scale(self, other: Self) -> Self {
        Self(avx2!(_mm256_mulhrs_epi16(self.0, other.0)))
    }

    #[inline(always)]
    fn short_exchange(self, distance: usize) -> Self {
        let near = avx2!(_mm256_shuffle_epi8(self.0, cast([exchanged_shorts(distance % 8); 2])));
        Self(cast(avx2!(exchange(cast(near), distance / 8 * 4))))
    }
}

impl Shorts for Avx2 {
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
        both_as_integers!(_mm256_add_epi16, self, other)
    }

    #[inline(always)]
    fn short_sub(self, other: Self) -> Self {
        both_as_integers!(_mm256_sub_epi16, self, other)
    }

    #[inline(always)]
    fn short_scale(self, other: Self) -> Self {
        both_as_integers!(_mm256_mulhrs_epi16, self, other)
    }

    #[inline(always)]
    fn short_exchange(self, distance: usize) -> Self {
        self.shuffle_bytes(exchanged_shorts(distance % 8)).exchange(distance / 8 * 4)
    }
}

impl Vector for Avx2 {
    type Register = Register;

    #[inline(always)]
    fn call<T>(work: impl FnOnce() -> T) -> T {
        #[inline(never)]
        #[target_feature(enable = "avx2,fma,f16c,popcnt")]
        fn call<T>(work: impl FnOnce() -> T) -> T {
            // This aligns the frame. Otherwise spilled registers may straddle cache lines.
            std::hint::black_box(&mut std::mem::MaybeUninit::<Line>::uninit());
            work()
        }
        avx2!(call(work))
    }

    #[inline(always)]
    fn splat(value: f32) -> Self {
        Self([avx2!(_mm256_set1_ps(value)); 2])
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
        /// The intrinsic would take a register for each half's address.
        #[inline]
        #[target_feature(enable = "avx2")]
        fn stream([low, high]: [__m256; 2], to: &mut Line) {
            // SAFETY: `to` is two aligned registers, and `run` fences the stores.
            unsafe {
                std::arch::asm!(
                    "vmovntps [{0}], {1}",
                    "vmovntps [{0} + 32], {2}",
                    in(reg) to,
                    in(ymm_reg) low,
                    in(ymm_reg) high,
                    options(nostack, preserves_flags),
                );
            }
        }
        avx2!(stream(self.0, to))
    }

    #[inline(always)]
    fn pinned(self) -> Self {
        #[inline]
        #[target_feature(enable = "avx2")]
        fn pinned(mut lanes: __m256) -> __m256 {
            // SAFETY: there is no instruction.
            unsafe {
                std::arch::asm!("/* {0} */", inout(ymm_reg) lanes, options(nomem, nostack, preserves_flags));
            }
            lanes
        }
        both!(pinned, self)
    }

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        both!(_mm256_add_ps, self, other)
    }

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        both!(_mm256_sub_ps, self, other)
    }

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        both!(_mm256_mul_ps, self, other)
    }

    #[inline(always)]
    fn mul_add(self, factor: Self, term: Self) -> Self {
        both!(_mm256_fmadd_ps, self, factor, term)
    }

    #[inline(always)]
    fn sum(self) -> f32 {
        avx2!(sum_halves(self.0[0], self.0[1]))
    }

    #[inline(always)]
    fn exchange(self, distance: usize) -> Self {
        let [low, high] = avx2!([exchange(self.0[0], distance), exchange(self.0[1], distance)]);
        Self(if distance < LANES / 2 { [low, high] } else { [high, low] })
    }

    #[inline(always)]
    fn zero_lanes(self) -> u16 {
        let ([low, high], zero) = (self.0, Self::splat(0.0).0[0]);
        Self(avx2!([
            _mm256_cmp_ps::<_CMP_EQ_OQ>(low, zero),
            _mm256_cmp_ps::<_CMP_EQ_OQ>(high, zero)
        ]))
        .signs()
    }

    #[inline(always)]
    fn signs(self) -> u16 {
        avx2!(_mm256_movemask_ps(self.0[0]) | _mm256_movemask_ps(self.0[1]) << 8) as u16
    }

    #[inline(always)]
    fn clear_lanes(self, lanes: u16) -> Self {
        let own_bits = Self(cast(std::array::from_fn::<u32, LANES, _>(|i| 1 << i)));
        let (set, zero) = (Self::splat_bits(lanes.into()).and(own_bits), Self::splat_bits(0));
        self.and(both_as_integers!(_mm256_cmpeq_epi32, set, zero))
    }

    #[inline(always)]
    fn splat_bits(bits: u32) -> Self {
        Self::splat(f32::from_bits(bits))
    }

    #[inline(always)]
    fn and(self, other: Self) -> Self {
        both!(_mm256_and_ps, self, other)
    }

    #[inline(always)]
    fn or(self, other: Self) -> Self {
        both!(_mm256_or_ps, self, other)
    }

    #[inline(always)]
    fn xor(self, other: Self) -> Self {
        both!(_mm256_xor_ps, self, other)
    }

    #[inline(always)]
    fn wrapping_add(self, other: Self) -> Self {
        both_as_integers!(_mm256_add_epi32, self, other)
    }

    #[inline(always)]
    fn shift_left(self, count: u32) -> Self {
        let count = Self::splat_bits(count);
        both_as_integers!(_mm256_sllv_epi32, self, count)
    }

    #[inline(always)]
    fn shift_right(self, count: u32) -> Self {
        let count = Self::splat_bits(count);
        both_as_integers!(_mm256_srlv_epi32, self, count)
    }

    #[inline(always)]
    fn shuffle_bytes(self, order: [u8; 16]) -> Self {
        let order = Self(cast([order; 4]));
        both_as_integers!(_mm256_shuffle_epi8, self, order)
    }

    #[inline(always)]
    fn from_halves(bytes: &[u8; 2 * LANES]) -> Self {
        let [low, high]: [__m128i; 2] = cast(*bytes);
        Self(cast(avx2!([_mm256_cvtepu16_epi32(low), _mm256_cvtepu16_epi32(high)])))
    }

    #[inline(always)]
    fn pack_halves(self, next: Self) -> Self {
        let [a, b, c, d]: [__m256i; 4] = cast([self.0, next.0]);
        in_order(avx2!([_mm256_packus_epi32(a, b), _mm256_packus_epi32(c, d)]))
    }

    #[inline(always)]
    fn from_float16(bytes: &[u8; 2 * LANES]) -> Self {
        let [low, high]: [__m128i; 2] = cast(*bytes);
        Self(avx2!([_mm256_cvtph_ps(low), _mm256_cvtph_ps(high)]))
    }

    #[inline(always)]
    fn pack_float16(self, next: Self) -> Self {
        const NEAREST: i32 = _MM_FROUND_TO_NEAREST_INT;
        let ([a, b], [c, d]) = (self.0, next.0);
        Self(cast(avx2!([
            _mm256_set_m128i(_mm256_cvtps_ph::<NEAREST>(b), _mm256_cvtps_ph::<NEAREST>(a)),
            _mm256_set_m128i(_mm256_cvtps_ph::<NEAREST>(d), _mm256_cvtps_ph::<NEAREST>(c)),
        ])))
    }

    #[inline(always)]
    fn least_size(mut self, others: [Self; 4]) -> Self {
        unrolled!(|i| {
            let size = others[i].and(Self::splat_bits(u32::MAX >> 1));
            self = both_as_integers!(_mm256_min_epu32, self, size);
        });
        self
    }

    #[inline(always)]
    fn cycle(self) -> Self {
        let sources = Self(cast([[1, 2, 3, 4, 5, 6, 7, 0_i32]; 2]));
        both_as_integers!(_mm256_permutevar8x32_epi32, self, sources)
    }

    #[inline(always)]
    fn look_up(table: &[f32; 8], places: &[u8; LANES]) -> Self {
        let [low, high]: [i64; 2] = cast(*places);
        Self(avx2!([
            _mm256_permutevar8x32_ps(cast(*table), _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(low))),
            _mm256_permutevar8x32_ps(cast(*table), _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(high)))
        ]))
    }

    #[inline(always)]
    fn round_to_shorts(self, next: Self) -> Self {
        let ([a, b], [c, d]) = (self.0, next.0);
        in_order(avx2!([
            _mm256_packs_epi32(_mm256_cvtps_epi32(a), _mm256_cvtps_epi32(b)),
            _mm256_packs_epi32(_mm256_cvtps_epi32(c), _mm256_cvtps_epi32(d))
        ]))
    }

    #[inline(always)]
    fn from_shorts(shorts: &[i16; LANES]) -> Self {
        let [low, high]: [__m128i; 2] = cast(*shorts);
        Self(avx2!([
            _mm256_cvtepi32_ps(_mm256_cvtepi16_epi32(low)),
            _mm256_cvtepi32_ps(_mm256_cvtepi16_epi32(high))
        ]))
    }

    #[inline(always)]
    fn from_signed_bytes(bytes: &[u8; SHORTS]) -> Self {
        let [low, high]: [__m128i; 2] = cast(*bytes);
        Self(cast(avx2!([_mm256_cvtepi8_epi16(low), _mm256_cvtepi8_epi16(high)])))
    }

    #[inline(always)]
    fn pack_bytes(self, next: Self) -> Self {
        let [a, b, c, d]: [__m256i; 4] = cast([self.0, next.0]);
        in_order(avx2!([_mm256_packs_epi16(a, b), _mm256_packs_epi16(c, d)]))
    }

    #[inline(always)]
    fn short_mul(self, other: Self) -> Self {
        both_as_integers!(_mm256_mullo_epi16, self, other)
    }

    #[inline(always)]
    fn short_mul_high(self, other: Self) -> Self {
        both_as_integers!(_mm256_mulhi_epi16, self, other)
    }

    #[inline(always)]
    fn short_min(self, other: Self) -> Self {
        both_as_integers!(_mm256_min_epi16, self, other)
    }

    #[inline(always)]
    fn short_max(self, other: Self) -> Self {
        both_as_integers!(_mm256_max_epi16, self, other)
    }

    #[inline(always)]
    fn short_dot(self, other: Self) -> Self {
        both_as_integers!(_mm256_madd_epi16, self, other)
    }

    #[inline(always)]
    fn short_shift_left(self, count: u32) -> Self {
        let ([low, high], count): ([__m256i; 2], __m128i) = (cast(self.0), cast(u128::from(count)));
        Self(cast(avx2!([_mm256_sll_epi16(low, count), _mm256_sll_epi16(high, count)])))
    }

    #[inline(always)]
    fn short_shift_right(self, count: u32) -> Self {
        let ([low, high], count): ([__m256i; 2], __m128i) = (cast(self.0), cast(u128::from(count)));
        Self(cast(avx2!([_mm256_srl_epi16(low, count), _mm256_srl_epi16(high, count)])))
    }

    #[inline(always)]
    fn compress(shorts: &[i16; LANES], lanes: u16, to: &mut [i16; LANES]) {
        let [low, high] = lanes.to_le_bytes();
        to[..8].copy_from_slice(&moved(shorts, low, 0));
        to[low.count_ones() as usize..][..8].copy_from_slice(&moved(&shorts[8..], high, 0));
    }

    #[inline(always)]
    fn expand(shorts: &[i16; LANES], lanes: u16) -> [i16; LANES] {
        let [low, high] = lanes.to_le_bytes();
        cast([moved(shorts, low, 1), moved(&shorts[low.count_ones() as usize..], high, 1)])
    }
}

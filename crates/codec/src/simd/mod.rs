//! A vector of 16 floats, in three instruction sets that give the same bits.
//!
//! The backends' types are private, and reach the rest of the crate only as the type parameter
//! that [`run`] gives a [`Kernel`]. So no vector exists on a processor that cannot handle it,
//! which is what makes the backends' safe methods sound.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod float_mode;
mod portable;

use std::sync::LazyLock;

pub use float_mode::with_standard_floats;

pub const LANES: usize = 16;
/// A vector can also be seen as so many 16-bit integers.
pub const SHORTS: usize = 2 * LANES;

/// A vector in memory that is one whole cache line, and so loads at twice the speed.
#[derive(Clone, Copy, Debug, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C, align(64))]
pub struct Line(pub [f32; LANES]);

/// What a rotation does to shorts, in a whole vector or in one register of it. Sums wrap.
pub trait Shorts: Copy {
    /// So many of these make a vector.
    const PARTS: usize;

    fn load_part(line: &Line, part: usize) -> Self;
    fn store_part(self, line: &mut Line, part: usize);
    fn short_add(self, other: Self) -> Self;
    fn short_sub(self, other: Self) -> Self;
    /// `self * other + (1 << 14) >> 15`
    fn short_scale(self, other: Self) -> Self;
    /// Short `i` takes the value of short `i ^ distance`, which must be one of ours.
    fn short_exchange(self, distance: usize) -> Self;
}

/// Every arithmetic method rounds once, as IEEE 754 prescribes. Those from `splat_bits` to
/// `pack_halves` treat each lane as a `u32`.
pub trait Vector: Shorts {
    /// A vector is one of these, or two.
    type Register: Shorts;

    /// Runs `work`, which must be [`inlined!`], in a real call. That keeps rare work out of
    /// a kernel's loop, and lets a kernel share one copy of long work.
    fn call<T>(work: impl FnOnce() -> T) -> T;

    fn splat(value: f32) -> Self;
    fn load(values: &[f32; LANES]) -> Self;
    fn to_array(self) -> [f32; LANES];
    /// Stores past the cache. Nothing may touch `to` again before a [`fence`], which [`run`] ends with.
    fn stream(self, to: &mut Line);

    /// Has the vector computed here, and hides how. The compiler would put a running total off to
    /// its loop's end, and spill all the terms until then.
    fn pinned(self) -> Self;

    fn add(self, other: Self) -> Self;
    fn sub(self, other: Self) -> Self;
    fn mul(self, other: Self) -> Self;
    /// `self * factor + term`
    fn mul_add(self, factor: Self, term: Self) -> Self;
    /// The least of ourselves, which must not be negative, and the sizes of the `others`. It may be
    /// anything if any is NaN.
    fn least_size(self, others: [Self; 4]) -> Self;
    /// Only the lowest three bits of a place count.
    fn look_up(table: &[f32; 8], places: &[u8; LANES]) -> Self;
    /// Adds the upper half of the lanes to the lower until one is left.
    fn sum(self) -> f32;
    /// Lane `i` takes the value of lane `i ^ distance`.
    fn exchange(self, distance: usize) -> Self;
    /// In each run of eight lanes, every lane takes the value of the next, and the last of the first.
    fn cycle(self) -> Self;
    /// A bit for each lane that is zero, of either sign.
    fn zero_lanes(self) -> u16;
    /// Each lane's sign bit.
    fn signs(self) -> u16;
    /// Makes each lane zero whose bit is set.
    fn clear_lanes(self, lanes: u16) -> Self;

    fn splat_bits(bits: u32) -> Self;
    fn and(self, other: Self) -> Self;
    fn or(self, other: Self) -> Self;
    fn xor(self, other: Self) -> Self;
    fn wrapping_add(self, other: Self) -> Self;
    fn shift_left(self, count: u32) -> Self;
    fn shift_right(self, count: u32) -> Self;
    /// In each run of 16 bytes, byte `i` takes the value of byte `order[i]`.
    fn shuffle_bytes(self, order: [u8; 16]) -> Self;
    /// Each lane's value is two bytes.
    fn from_halves(bytes: &[u8; 2 * LANES]) -> Self;
    /// The lower halves of our lanes, and then of `next`'s. The upper halves must be zero.
    fn pack_halves(self, next: Self) -> Self;

    fn from_float16(bytes: &[u8; 2 * LANES]) -> Self;
    /// Our lanes as float16, and then `next`'s.
    fn pack_float16(self, next: Self) -> Self;

    /// Our lanes as the nearest shorts, and then `next`'s. They must fit.
    fn round_to_shorts(self, next: Self) -> Self;
    fn from_shorts(shorts: &[i16; LANES]) -> Self;
    /// Each byte becomes a short.
    fn from_signed_bytes(bytes: &[u8; SHORTS]) -> Self;
    /// Our shorts as the nearest signed bytes, and then `next`'s.
    fn pack_bytes(self, next: Self) -> Self;

    // These work on shorts, and wrap.
    fn short_mul(self, other: Self) -> Self;
    /// `self * other >> 16`
    fn short_mul_high(self, other: Self) -> Self;
    fn short_min(self, other: Self) -> Self;
    fn short_max(self, other: Self) -> Self;
    /// The products, added in pairs to 32 bits.
    fn short_dot(self, other: Self) -> Self;
    fn short_shift_left(self, count: u32) -> Self;
    /// Fills with zeros.
    fn short_shift_right(self, count: u32) -> Self;

    #[inline(always)]
    fn splat_short(value: i16) -> Self {
        Self::from_words(&bytemuck::cast([value; SHORTS]))
    }

    /// Up to a vector's worth, filled up with zeros.
    #[inline(always)]
    fn from_first_bytes(bytes: &[u8]) -> Self {
        let mut words = [0; 4 * LANES];
        words[..bytes.len()].copy_from_slice(bytes);
        Self::from_words(&words)
    }

    /// As many as there is room for, which is at most all.
    #[inline(always)]
    fn to_first_bytes(self, to: &mut [u8]) {
        match to.first_chunk_mut() {
            Some(whole) => *whole = self.to_words(),
            None => to.copy_from_slice(&self.to_words()[..to.len()]),
        }
    }

    /// Writes the shorts whose bits are set, and then anything.
    fn compress(shorts: &[i16; LANES], lanes: u16, to: &mut [i16; LANES]);
    /// Undoes that. The shorts whose bits are not set may be anything.
    fn expand(shorts: &[i16; LANES], lanes: u16) -> [i16; LANES];

    #[inline(always)]
    fn from_words(bytes: &[u8; 4 * LANES]) -> Self {
        Self::load(&bytemuck::cast(*bytes))
    }

    #[inline(always)]
    fn to_words(self) -> [u8; 4 * LANES] {
        bytemuck::cast(self.to_array())
    }
}

#[cfg(target_endian = "big")]
compile_error!("messages are little-endian, and are read and written in place");

/// Work that is written once for all backends. `run`, and whatever it calls with a vector, must be
/// `#[inline(always)]`, so that it is compiled for the instruction set of its caller.
pub trait Kernel {
    type Output;
    fn run<V: Vector>(self) -> Self::Output;
}

/// An instruction set that this processor has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Level(Backend);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Backend {
    #[cfg(target_arch = "x86_64")]
    Avx512,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    Portable,
}

impl Level {
    /// Fastest first.
    pub fn available() -> Vec<Self> {
        let backends = [
            #[cfg(target_arch = "x86_64")]
            avx512::is_available().then_some(Backend::Avx512),
            #[cfg(target_arch = "x86_64")]
            avx2::is_available().then_some(Backend::Avx2),
            Some(Backend::Portable),
        ];
        backends.into_iter().flatten().map(Self).collect()
    }

    pub fn chosen() -> Self {
        static CHOSEN: LazyLock<Level> = LazyLock::new(|| {
            let levels = Level::available();
            // Forces a backend, to compare its bits or time with another's. It gains no speed, and
            // is off since the first is the fastest: the portable one took some 200 memcpys, and
            // AVX2 seven. Set it only in tests and benchmarks. See journal/archive/codec-speed.md.
            let wanted = std::env::var("RINGSUM_SIMD").unwrap_or_default();
            *levels.iter().find(|level| level.name() == wanted).unwrap_or(&levels[0])
        });
        *CHOSEN
    }

    pub fn name(self) -> &'static str {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            Backend::Avx512 => "avx512",
            #[cfg(target_arch = "x86_64")]
            Backend::Avx2 => "avx2",
            Backend::Portable => "portable",
        }
    }
}

/// The instruction set in use: the one that `RINGSUM_SIMD` names (`avx512`, `avx2` or `portable`)
/// if this processor has it, and else the fastest that it has.
pub fn simd_level() -> &'static str {
    Level::chosen().name()
}

/// The caller must be inside [`with_standard_floats`].
pub fn run<K: Kernel>(level: Level, kernel: K) -> K::Output {
    match level.0 {
        // SAFETY: a `Level` is only ever made for a backend that is available.
        #[cfg(target_arch = "x86_64")]
        Backend::Avx512 => unsafe { avx512::run(kernel) },
        // SAFETY: as above.
        #[cfg(target_arch = "x86_64")]
        Backend::Avx2 => unsafe { avx2::run(kernel) },
        Backend::Portable => portable::run(kernel),
    }
}

/// Marks a branch as rare, so that the compiler neither computes it ahead nor keeps registers for it.
#[cold]
#[inline(always)]
pub fn rarely() {}

/// A closure that is sure to be inlined, and so keeps its caller's instruction set.
macro_rules! inlined {
    ($closure:expr) => {{
        #[inline(always)]
        $closure
    }};
}
pub(crate) use inlined;

/// A loop, by default over `0..4`, that is sure to be unrolled, so that its shuffles and shifts are
/// by constants.
macro_rules! unrolled {
    (|$index:ident| $body:expr) => {
        unrolled!(|$index in 0, 1, 2, 3| $body)
    };
    (|$index:ident in $($value:literal),+| $body:expr) => {{
        $({
            let $index: usize = $value;
            $body;
        })+
    }};
}
pub(crate) use unrolled;

/// Asks for the cache line of `address`, which need not be valid.
#[inline(always)]
pub fn prefetch<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch never faults, and every x86-64 processor has the instruction.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

/// Ends the streaming stores so far.
#[inline(always)]
pub fn fence() {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has the instruction.
    unsafe {
        std::arch::x86_64::_mm_sfence();
    }
}

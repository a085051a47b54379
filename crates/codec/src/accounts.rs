//! Reads and stages a worker's two accounts, a row at a time, and takes their checksums on the way.
//!
//! The residual is float32, in the order of its tensor. `recent` has a byte a value, tile after tile:
//! a sign, and the next seven bits of a float16 below 2. So its sizes reach from 2^-17 to 1.875, and
//! are rounded by about 3%.

use crate::checksum::Checksum;
use crate::dtype::Dtype::Float32;
use crate::energy::Total;
use crate::layout::Run;
use crate::memory::{Row, read_bytes, read_row, stream_bytes, stream_row};
use crate::simd::{Kernel, Vector, inlined, unrolled};
use crate::tiling::{ACROSS, Window};

/// The bits of a float16's fraction that `recent` lacks.
const DROPPED_BITS: u32 = 7;

/// The bytes of both, cut to one run. An account with no bytes is all zeros.
#[derive(Clone, Copy)]
pub struct Accounts<B> {
    pub residual: B,
    pub recent: B,
}

impl Accounts<&[u8]> {
    pub const ZEROS: Self = Self { residual: &[], recent: &[] };

    #[inline(always)]
    pub fn row<V: Vector>(self, window: Window, row: usize) -> Balance<V> {
        Balance {
            residual: read_row(Float32, self.residual, window.row(row)),
            recent: read_bytes(self.recent, window.packed().row(row)),
        }
    }

    /// Takes the checksum and the energy of a tile.
    #[inline(always)]
    pub fn survey<V: Vector>(self, run: &Run, window: Window) -> Reading {
        V::call(inlined!(move || {
            let mut totals = Totals::<V>::new();
            for row in 0..window.height {
                totals.add(self.row(window, row));
            }
            totals.finish(run, window, self.residual)
        }))
    }
}

impl Accounts<&mut [u8]> {
    pub fn reborrow(&mut self) -> Accounts<&mut [u8]> {
        Accounts { residual: self.residual, recent: self.recent }
    }

    #[inline(always)]
    pub fn write<V: Vector>(&mut self, window: Window, row: usize, balance: Balance<V>) {
        stream_row(Float32, self.residual, window.row(row), balance.residual);
        stream_bytes(self.recent, window.packed().row(row), balance.recent);
    }
}

/// One row of both accounts.
#[derive(Clone, Copy)]
pub struct Balance<V> {
    pub residual: Row<V>,
    recent: V,
}

impl<V: Vector> Balance<V> {
    /// Its checksum is zero too.
    #[inline(always)]
    pub fn zero() -> Self {
        Self { residual: [V::splat(0.0); ACROSS], recent: V::splat(0.0) }
    }

    /// Rounds `recent`.
    #[inline(always)]
    pub fn new(residual: Row<V>, [a, b, c, d]: Row<V>) -> Self {
        let narrow = inlined!(|halves: V| {
            let size = halves
                .and(V::splat_short(0x7fff))
                .short_add(V::splat_short(1 << (DROPPED_BITS - 1)));
            let size = size.short_shift_right(DROPPED_BITS).short_min(V::splat_short(0x7f));
            size.or(halves.short_shift_right(8).and(V::splat_short(0x80)))
        });
        Self { residual, recent: narrow(a.pack_float16(b)).pack_bytes(narrow(c.pack_float16(d))) }
    }

    #[inline(always)]
    pub fn recent(self) -> Row<V> {
        let (bytes, mut values): ([_; 2], _) =
            (bytemuck::cast(self.recent.to_words()), self.residual);
        unrolled!(|i in 0, 1| {
            // The sign has spread to the exponent's top bit too.
            let shifted = V::from_signed_bytes(&bytes[i]).short_shift_left(DROPPED_BITS);
            let [low, high] = bytemuck::cast(shifted.and(V::splat_short(!0x4000)).to_words());
            [values[2 * i], values[2 * i + 1]] = [V::from_float16(&low), V::from_float16(&high)];
        });
        values
    }
}

/// What a pass over one tile has found.
#[derive(Clone, Copy)]
pub struct Reading {
    pub checksum: u64,
    pub residual_energy: f64,
}

/// Of the rows of a tile so far.
pub struct Totals<V> {
    residual: Checksum<V, ACROSS>,
    recent: Checksum<V, 1>,
    squares: Total<V>,
}

impl<V: Vector> Totals<V> {
    #[inline(always)]
    pub fn new() -> Self {
        Self { residual: Checksum::new(), recent: Checksum::new(), squares: Total::new() }
    }

    #[inline(always)]
    pub fn add(&mut self, Balance { residual, recent }: Balance<V>) {
        self.residual.add(residual);
        self.recent.add([recent]);
        self.squares.add(residual);
    }

    /// The rows must lie in the run's `residual` too.
    #[inline(always)]
    pub fn finish(self, run: &Run, window: Window, residual: &[u8]) -> Reading {
        let number = 2 * run.place_of(&window);
        let row = inlined!(move |row| read_row(Float32, residual, window.row(row)));
        Reading {
            checksum: self.residual.finish(number).wrapping_add(self.recent.finish(number + 1)),
            residual_energy: self.squares.energy_of(window.height, row),
        }
    }
}

/// The checksum of one run's accounts.
pub struct ChecksumOf<'a>(pub &'a Run, pub Accounts<&'a [u8]>);

impl Kernel for ChecksumOf<'_> {
    type Output = u64;

    #[inline(always)]
    fn run<V: Vector>(self) -> u64 {
        let (Self(run, accounts), mut sum) = (self, 0_u64);
        for window in run.windows() {
            sum = sum.wrapping_add(accounts.survey::<V>(run, window).checksum);
        }
        sum
    }
}

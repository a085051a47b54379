//! Reads and stages a worker's two accounts, a row at a time, and takes their checksums on the way.
//!
//! The residual is float32, in the order of its tensor. `recent` has a byte a value, tile after tile:
//! a sign, and the next seven bits of a float16 below 2. So its sizes reach from 2^-17 to 1.875, and
//! are rounded by about 3%.

use bytemuck::Zeroable;

use crate::checksum::Checksum;
use crate::dtype::Dtype::{Float16, Float32};
use crate::energy::Total;
use crate::layout::Run;
use crate::memory::{Row, get, only, read_bytes, read_row, set, stream_bytes, stream_row};
use crate::simd::{Kernel, Line, Vector, inlined, unrolled};
use crate::tiling::{ACROSS, SIDE, Tile, Window};

/// The bits of a float16's fraction that `recent` lacks.
const DROPPED_BITS: u32 = 7;

/// The bytes of both, cut to one run. An account with no bytes is all zeros.
#[derive(Clone, Copy)]
pub struct Accounts<B> {
    pub residual: B,
    pub recent: B,
}

/// One tile of both.
#[derive(Zeroable)]
pub struct Balances {
    pub residual: Tile,
    /// As float16.
    recent: [[Line; 2]; SIDE],
}

impl Balances {
    #[inline(always)]
    pub fn recent<V: Vector>(&self, row: usize) -> Row<V> {
        let mut values = [V::splat(0.0); ACROSS];
        Float16.widen::<V, ACROSS>(
            bytemuck::cast_slice(&self.recent[row]),
            inlined!(|i: usize, vector| values[i] = vector),
        );
        values
    }
}

/// What a pass over one tile has found.
pub struct Reading {
    pub checksum: u64,
    pub residual_energy: f64,
    /// Only of accounts that were read.
    pub recent_energy: f32,
}

impl Accounts<&[u8]> {
    pub const ZEROS: Self = Self { residual: &[], recent: &[] };

    #[inline(always)]
    pub fn read<V: Vector>(self, run: &Run, window: Window, to: &mut Balances) -> Reading {
        V::call(inlined!(move || {
            let (mut totals, mut squares) = (Totals::<V>::new(), Total::<V>::new());
            for row in 0..window.height {
                let residual = read_row(Float32, self.residual, window.row(row));
                let bytes: V = read_bytes(self.recent, window.packed().row(row));
                totals.add(residual, bytes);
                set(&mut to.residual, row, residual);
                let halves: [_; 2] = bytemuck::cast(bytes.to_words());
                unrolled!(|i in 0, 1| {
                    // The sign has spread to the exponent's top bit too.
                    let shifted = V::from_signed_bytes(&halves[i]).short_shift_left(DROPPED_BITS);
                    to.recent[row][i].0 = shifted.and(V::splat_short(!0x4000)).to_array();
                });
                squares.add(to.recent(row));
            }
            Reading { recent_energy: squares.get(), ..totals.finish(run, window, to) }
        }))
    }
}

impl Accounts<&mut [u8]> {
    pub fn reborrow(&mut self) -> Accounts<&mut [u8]> {
        Accounts { residual: self.residual, recent: self.recent }
    }

    /// Makes both zero, whose checksum is zero too.
    #[inline(always)]
    pub fn clear<V: Vector>(&mut self, window: Window) {
        for row in 0..window.height {
            stream_row(Float32, self.residual, window.row(row), [V::splat(0.0); ACROSS]);
            stream_bytes(self.recent, window.packed().row(row), V::splat(0.0));
        }
    }

    /// Stages one row of a tile. The `balances` keep its residual, for [`Totals::finish`].
    #[inline(always)]
    pub fn write<V: Vector>(
        &mut self,
        (window, row): (Window, usize),
        [residual, recent]: [Row<V>; 2],
        balances: &mut Balances,
        totals: &mut Totals<V>,
    ) {
        let narrow = inlined!(|halves: V| {
            let size = halves
                .and(V::splat_short(0x7fff))
                .short_add(V::splat_short(1 << (DROPPED_BITS - 1)));
            let size = size.short_shift_right(DROPPED_BITS).short_min(V::splat_short(0x7f));
            size.or(halves.short_shift_right(8).and(V::splat_short(0x80)))
        });
        let [a, b, c, d] = recent;
        let bytes = narrow(a.pack_float16(b)).pack_bytes(narrow(c.pack_float16(d)));
        totals.add(residual, bytes);
        set(&mut balances.residual, row, residual);
        stream_row(Float32, self.residual, window.row(row), residual);
        stream_bytes(self.recent, window.packed().row(row), bytes);
    }

    /// Stages the `balances`, with `recent` only where `keeps` has a bit for the row.
    #[inline(always)]
    pub fn write_all<V: Vector>(
        &mut self,
        run: &Run,
        window: Window,
        balances: &mut Balances,
        keeps: &[u64; SIDE],
    ) -> Reading {
        V::call(inlined!(move || {
            let mut totals = Totals::<V>::new();
            for row in 0..window.height {
                let recent = only(balances.recent(row), keeps[row]);
                self.write(
                    (window, row),
                    [get(&balances.residual, row), recent],
                    balances,
                    &mut totals,
                );
            }
            totals.finish(run, window, balances)
        }))
    }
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
    fn add(&mut self, residual: Row<V>, recent: V) {
        self.residual.add(residual);
        self.recent.add([recent]);
        self.squares.add(residual);
    }

    #[inline(always)]
    pub fn finish(self, run: &Run, window: Window, balances: &Balances) -> Reading {
        let number = 2 * run.place_of(&window);
        Reading {
            checksum: self.residual.finish(number).wrapping_add(self.recent.finish(number + 1)),
            residual_energy: self.squares.energy_of(&balances.residual[..ACROSS * window.height]),
            recent_energy: 0.0,
        }
    }
}

/// The checksum of one run's accounts.
pub struct ChecksumOf<'a>(pub &'a Run, pub Accounts<&'a [u8]>, pub &'a mut Balances);

impl Kernel for ChecksumOf<'_> {
    type Output = u64;

    #[inline(always)]
    fn run<V: Vector>(self) -> u64 {
        let (Self(run, accounts, balances), mut sum) = (self, 0_u64);
        for window in run.windows() {
            sum = sum.wrapping_add(accounts.read::<V>(run, window, balances).checksum);
        }
        sum
    }
}

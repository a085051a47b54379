//! Reads and stages a worker's two accounts, a tile at a time, and takes their checksums on the way.
//!
//! The residual is float32, in the order of its tensor. `recent` is bfloat16, tile after tile.

use bytemuck::Zeroable;

use crate::checksum::Checksum;
use crate::dtype::Dtype::{Bfloat16, Float32};
use crate::dtype::round_to_bfloat16;
use crate::energy::Squares;
use crate::layout::Run;
use crate::memory::{Row, get, read_row, set, stream_row};
use crate::simd::{Kernel, Vector, inlined, unrolled};
use crate::tiling::{ACROSS, Tile, Window};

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
    pub recent: Tile,
}

/// What a pass over one tile has found.
pub struct Reading {
    pub checksum: u64,
    pub residual_energy: f64,
    pub recent_energy: f32,
}

impl Accounts<&[u8]> {
    pub const ZEROS: Self = Self { residual: &[], recent: &[] };

    #[inline(always)]
    pub fn read<V: Vector>(self, run: &Run, window: Window, to: &mut Balances) -> Reading {
        V::call(inlined!(move || {
            // One account at a time, so that the totals stay in registers.
            let (mut residual, mut recent) = (Totals::<V>::new(), Totals::<V>::new());
            for row in 0..window.height {
                set(
                    &mut to.residual,
                    row,
                    residual.add(read_row(Float32, self.residual, window.row(row))),
                );
            }
            for row in 0..if run.is_always_plain { 0 } else { window.height } {
                let values = read_row(Bfloat16, self.recent, window.packed().row(row));
                set(&mut to.recent, row, recent.add(values));
            }
            finish([residual, recent], run, window, to)
        }))
    }
}

impl Accounts<&mut [u8]> {
    /// Makes both zero, whose checksum is zero too.
    #[inline(always)]
    pub fn clear<V: Vector>(&mut self, window: Window) {
        let zeros = [V::splat(0.0); ACROSS];
        for row in 0..window.height {
            stream_row(Float32, self.residual, window.row(row), zeros);
            stream_row(Bfloat16, self.recent, window.packed().row(row), zeros);
        }
    }

    /// Rounds `from.recent` on the way.
    #[inline(always)]
    pub fn write<V: Vector>(&mut self, run: &Run, window: Window, from: &Balances) -> Reading {
        V::call(inlined!(move || {
            let (mut residual, mut recent) = (Totals::<V>::new(), Totals::<V>::new());
            for row in 0..window.height {
                let values = residual.add(get(&from.residual, row));
                stream_row(Float32, self.residual, window.row(row), values);
            }
            for row in 0..if run.is_always_plain { 0 } else { window.height } {
                let mut values = get(&from.recent, row);
                unrolled!(|i| values[i] = round_to_bfloat16::<V>(values[i]));
                stream_row(Bfloat16, self.recent, window.packed().row(row), recent.add(values));
            }
            finish([residual, recent], run, window, from)
        }))
    }
}

/// Of one account.
struct Totals<V>(Checksum<V>, Squares<V>);

impl<V: Vector> Totals<V> {
    #[inline(always)]
    fn new() -> Self {
        Self(Checksum::new(), Squares::new())
    }

    /// Returns the row.
    #[inline(always)]
    fn add(&mut self, row: Row<V>) -> Row<V> {
        self.0.add(row);
        self.1.add(row);
        row
    }
}

#[inline(always)]
fn finish<V: Vector>(
    [residual, recent]: [Totals<V>; 2],
    run: &Run,
    window: Window,
    balances: &Balances,
) -> Reading {
    let number = 2 * run.place_of(&window);
    Reading {
        checksum: residual.0.finish(number).wrapping_add(recent.0.finish(number + 1)),
        residual_energy: residual.1.energy_of(&balances.residual[..ACROSS * window.height]),
        recent_energy: recent.1.total(),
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

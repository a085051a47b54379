//! Reads and stages a worker's two accounts, a row at a time, and takes their checksums on the way.
//!
//! The residual is float32, in the order of its tensor. `recent` has a byte a value, tile after tile:
//! a sign, and the next seven bits of a float16 below 2. So its sizes reach from 2^-17 to 1.875, and
//! are rounded by about 3%.

use crate::checksum::Checksum;
use crate::dtype::{Dtype::Float32, Words};
use crate::energy::Total;
use crate::frame::Frame;
use crate::layout::Run;
use crate::memory::{Row, read_bytes, read_row, stream_bytes, stream_row};
use crate::simd::{Kernel, Vector, inlined, unrolled};
use crate::strided::Strided;
use crate::tiling::{ACROSS, SIDE, Window};

/// The bits of a float16's fraction that `recent` lacks.
const DROPPED_BITS: u32 = 7;

/// The bytes of both, cut to one run. An account with no bytes is all zeros.
#[derive(Clone, Copy)]
pub struct Accounts<B> {
    pub residual: B,
    pub recent: B,
}

impl<'a> Accounts<&'a [u8]> {
    pub const ZEROS: Self = Self { residual: &[], recent: &[] };

    #[inline(always)]
    pub fn row<V: Vector>(self, window: Window, row: usize) -> Balance<V> {
        Balance {
            residual: read_row(Float32, self.residual, window.row(row)),
            recent: read_bytes(self.recent, window.packed().row(row)),
        }
    }

    /// A usual frame must have accounts with bytes.
    #[inline(always)]
    pub fn reader(self, Frame { window, is_usual, .. }: Frame<'_>) -> Reader<'a> {
        match is_usual {
            true => Reader::Usual(
                Strided::new(self.residual, window),
                Strided::new(self.recent, window.packed()),
            ),
            false => Reader::Any(self, window),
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

    #[inline(always)]
    pub fn writer<V: Vector>(
        &mut self,
        Frame { window, is_usual, .. }: Frame<'_>,
    ) -> Writer<'_, V> {
        match is_usual {
            true => Writer::Usual(
                Strided::new_mut(self.residual, window),
                Strided::new_mut(self.recent, window.packed()),
            ),
            false => Writer::Any(self.reborrow(), window, Balance::zero()),
        }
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
        Self { residual, recent: narrow([a.pack_float16(b), c.pack_float16(d)]) }
    }

    #[inline(always)]
    pub fn recent(self) -> Row<V> {
        let (bytes, mut values) = (self.recent.to_words(), self.residual);
        unrolled!(|i| values[i] = widen(&bytes, i));
        values
    }
}

/// The bytes of a row of `recent` that has been rounded to float16.
#[inline(always)]
pub fn narrow<V: Vector>([first, second]: [V; 2]) -> V {
    let size = inlined!(|halves: V| {
        halves.and(V::splat_short(0x7fff)).short_scale(V::splat_short(1 << (15 - DROPPED_BITS)))
    });
    // Packing stops at the largest size, and keeps each sign.
    let signs = first.pack_bytes(second).and(V::splat_bits(0x8080_8080));
    size(first).pack_bytes(size(second)).or(signs)
}

/// One vector of a row of `recent`.
#[inline(always)]
fn widen<V: Vector>(row: &Words, i: usize) -> V {
    // The sign spreads to the exponent's top bit too.
    let shifted = V::from_signed_bytes(&row.as_chunks().0[i / 2]).short_shift_left(DROPPED_BITS);
    V::from_float16(&shifted.and(V::splat_short(!0x4000)).to_words().as_chunks().0[i % 2])
}

/// Of a tile's accounts.
pub enum Reader<'a> {
    Usual(Strided<&'a [u8], ACROSS>, Strided<&'a [u8], 1>),
    Any(Accounts<&'a [u8]>, Window),
}

impl<'a> Reader<'a> {
    #[inline(always)]
    pub fn row<V: Vector>(&self, row: usize) -> OldRow<'a, V> {
        match self {
            Self::Usual(residual, recent) => {
                OldRow::InPlace { residual: residual.row(row), recent: &recent.row(row)[0] }
            }
            Self::Any(accounts, window) => OldRow::Copied(accounts.row(*window, row)),
        }
    }
}

/// A row of both accounts that is read a vector at a time, since AVX2 has no room for all of it.
pub enum OldRow<'a, V> {
    InPlace { residual: &'a [Words; ACROSS], recent: &'a Words },
    Copied(Balance<V>),
}

impl<V: Vector> OldRow<'_, V> {
    #[inline(always)]
    pub fn residual(&self, i: usize) -> V {
        match self {
            Self::InPlace { residual, .. } => V::from_words(&residual[i]),
            Self::Copied(balance) => balance.residual[i],
        }
    }

    #[inline(always)]
    pub fn recent_bytes(&self) -> V {
        match self {
            Self::InPlace { recent, .. } => V::from_words(recent),
            Self::Copied(balance) => balance.recent,
        }
    }

    #[inline(always)]
    pub fn recent(&self, i: usize) -> V {
        match self {
            Self::InPlace { recent, .. } => widen(recent, i),
            Self::Copied(balance) => widen(&balance.recent.to_words(), i),
        }
    }
}

/// Stages a tile's accounts, a vector at a time.
pub enum Writer<'a, V> {
    Usual(Strided<&'a mut [u8], ACROSS>, Strided<&'a mut [u8], 1>),
    /// A row may be short, and so is kept until its end.
    Any(Accounts<&'a mut [u8]>, Window, Balance<V>),
}

impl<V: Vector> Writer<'_, V> {
    #[inline(always)]
    pub fn residual(&mut self, row: usize, i: usize, vector: V) {
        match self {
            Self::Usual(residual, _) => residual.stream(row, i, vector),
            Self::Any(.., kept) => kept.residual[i] = vector,
        }
    }

    /// Ends the row.
    #[inline(always)]
    pub fn recent(&mut self, row: usize, bytes: V) {
        match self {
            Self::Usual(_, recent) => recent.stream(row, 0, bytes),
            Self::Any(accounts, window, kept) => {
                accounts.write(*window, row, Balance { recent: bytes, ..*kept })
            }
        }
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
        unrolled!(|i| self.take_residual(i, residual[i]));
        self.take_recent(recent);
    }

    #[inline(always)]
    pub fn take_residual(&mut self, i: usize, vector: V) {
        self.residual.take(i, vector);
        self.squares.take(i, vector);
    }

    #[inline(always)]
    pub fn take_recent(&mut self, bytes: V) {
        self.recent.take(0, bytes);
    }

    /// The rows must lie in the run's `residual` too.
    #[inline(always)]
    pub fn finish(self, run: &Run, window: Window, residual: &[u8]) -> Reading {
        let row = inlined!(move |row| read_row(Float32, residual, window.row(row)));
        Reading {
            checksum: checksum(self.residual, self.recent, run.place_of(&window)),
            residual_energy: self.squares.energy_of(window.height, row),
        }
    }
}

/// Of both accounts of the tile at this `place`.
#[inline(always)]
fn checksum<V: Vector>(residual: Checksum<V, ACROSS>, recent: Checksum<V, 1>, place: usize) -> u64 {
    residual.finish(2 * place).wrapping_add(recent.finish(2 * place + 1))
}

/// The same, from the sums that a device has taken.
#[inline(always)]
pub fn checksum_from<V: Vector>(sums: &[Words; ACROSS + 1], place: usize) -> u64 {
    let residual = read_row(Float32, sums.as_flattened(), 0..SIDE);
    checksum(Checksum(residual), Checksum([V::from_words(&sums[ACROSS])]), place)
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

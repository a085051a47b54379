//! The row and column scales of a tile, which are taken from the tile itself and sent with it.
//!
//! A rotation spreads noise evenly, and Adam would magnify what lands on quiet values. So a tile is
//! first divided by its columns' norms, and then by its rows', each to the power 0.75. For any power
//! up to 1, that adds nothing to the noise's energy, by Chebyshev's sum inequality.

use bytemuck::Zeroable;

use crate::bits::places;
use crate::energy::Squares;
use crate::mask::Mask;
use crate::memory::{Row, get, only, set, times};
use crate::simd::{Line, Vector, inlined, unrolled};
use crate::tiling::{ACROSS, SIDE, Tile};

/// The scale of code `k` is `2^(-k²/28)`, so they lie closest near the largest.
const SCALES: [f32; 16] = [
    1.0, 0.97555, 0.90572, 0.80028, 0.67295, 0.53855, 0.41017, 0.2973, 0.20508, 0.13464, 0.084119,
    0.050017, 0.028304, 0.015243, 0.0078125, 0.0038107,
];
/// The energies, relative to the largest, below which the next code is nearer.
const LIMITS: [f32; 15] = [
    0.98363, 0.86197, 0.66194, 0.44545, 0.26269, 0.13575, 0.061477, 0.024397, 0.0084845, 0.0025857,
    6.9053e-4, 1.6161e-4, 3.3143e-5, 5.9563e-6, 9.3806e-7,
];
/// Rows or columns with fewer live values than this, on average, have no scales.
const LEAST_VALUES: usize = 8;
/// Scattered zeros escape the inequality. Scales that would multiply the noise by more are not used.
const MOST_GAIN: f32 = 1.1;

/// A bit for each column and each row whose scale is sent.
#[derive(Clone, Copy)]
pub struct Scaled {
    columns: u64,
    rows: u64,
}

impl Scaled {
    pub const NONE: Self = Self { columns: 0, rows: 0 };

    /// Of a tile with this `mask`, which would be `full` without zeros.
    pub fn new(mask: &Mask, full: &Mask, is_matrix: bool) -> Self {
        let sent = |of: fn(&Mask) -> u64| {
            let pays = |mask| {
                let scales = of(mask).count_ones() as usize;
                scales > 1 && mask.count >= LEAST_VALUES * scales
            };
            if pays(mask) && pays(full) { of(mask) } else { 0 }
        };
        let columns = if is_matrix { sent(|mask| mask.live_columns) } else { 0 };
        Self { columns, rows: sent(|mask| mask.live_rows) }
    }

    /// In bytes.
    pub fn len(self) -> usize {
        (self.columns.count_ones() + self.rows.count_ones()).div_ceil(2) as usize
    }

    /// Places in [`Codes`].
    #[inline(always)]
    fn places(self) -> impl Iterator<Item = usize> {
        places(self.columns).chain(places(self.rows).map(|row| SIDE + row))
    }
}

/// The columns' and then the rows'. A side that has no scales has codes of 0.
#[derive(Clone, Copy)]
pub struct Codes([u8; 2 * SIDE]);

impl Codes {
    const EVEN: Self = Self([0; _]);

    /// Divides a tile of about unit energy by its scales. Gives those, and the energy that it has then.
    #[inline(always)]
    pub fn divide<V: Vector>(tile: &mut Tile, mask: &Mask, scaled: Scaled) -> (Self, f32) {
        V::call(inlined!(move || {
            let (mut codes, mut columns) = (Self::EVEN, Squares::<V>::new());
            for row in 0..mask.height() {
                columns.add(get(tile, row));
            }
            let mut lines = [Line::zeroed(); ACROSS];
            set(&mut lines, 0, columns.0);
            choose(bytemuck::cast_ref(&lines), scaled.columns, &mut codes.0[..SIDE]);

            let (inverses, mut rows) = (codes.columns::<V>(&INVERSES), [0.0; SIDE]);
            for row in 0..mask.height() {
                let mut squares = Squares::new();
                squares.add(product(get(tile, row), inverses));
                rows[row] = squares.total();
            }
            choose(&rows, scaled.rows, &mut codes.0[SIDE..]);

            let mut energy = 0.0;
            for row in 0..mask.height() {
                energy += rows[row] * codes.row(row, &INVERSES) * codes.row(row, &INVERSES);
            }
            if mask.is_scattered()
                && energy * codes.mean_square::<V>(mask) > MOST_GAIN * columns.total()
            {
                return (Self::EVEN, columns.total());
            }
            for row in 0..mask.height() {
                let divided = times(product(get(tile, row), inverses), codes.row(row, &INVERSES));
                set(tile, row, divided);
            }
            (codes, energy)
        }))
    }

    /// Gives `each` of the first `height` rows of `tile` times its scales, with zeros outside `mask`.
    #[inline(always)]
    pub fn multiply<V: Vector>(
        &self,
        tile: &Tile,
        (mask, height): (&Mask, usize),
        mut each: impl FnMut(usize, Row<V>),
    ) {
        let columns = self.columns::<V>(&SCALES);
        for row in 0..height {
            let values = only(get(tile, row), mask.rows[row]);
            each(row, times(product(values, columns), self.row(row, &SCALES)));
        }
    }

    #[inline(always)]
    pub fn write(&self, scaled: Scaled, bytes: &mut [u8]) {
        let mut sent = self.0;
        if scaled.columns & scaled.rows != u64::MAX {
            sent = Self::EVEN.0;
            scaled.places().enumerate().for_each(|(index, place)| sent[index] = self.0[place]);
        }
        for (byte, [low, high]) in bytes[..scaled.len()].iter_mut().zip(sent.as_chunks().0) {
            *byte = low | high << 4;
        }
    }

    #[inline(always)]
    pub fn read(scaled: Scaled, bytes: &[u8]) -> Self {
        let mut sent = Self::EVEN;
        for (byte, pair) in bytes[..scaled.len()].iter().zip(sent.0.as_chunks_mut().0) {
            *pair = [byte & 15, byte >> 4];
        }
        if scaled.columns & scaled.rows == u64::MAX {
            return sent;
        }
        let mut codes = Self::EVEN;
        scaled.places().enumerate().for_each(|(index, place)| codes.0[place] = sent.0[index]);
        codes
    }

    #[inline(always)]
    fn columns<V: Vector>(&self, table: &[f32; 16]) -> Row<V> {
        let mut lines = [Line::zeroed(); ACROSS];
        let values: &mut [f32; SIDE] = bytemuck::cast_mut(&mut lines);
        for column in 0..SIDE {
            values[column] = table[usize::from(self.0[column] & 15)];
        }
        get(&lines, 0)
    }

    #[inline(always)]
    fn row(&self, row: usize, table: &[f32; 16]) -> f32 {
        table[usize::from(self.0[SIDE + row] & 15)]
    }

    /// Of the live values' scales: what they multiply evenly spread noise by.
    #[inline(always)]
    fn mean_square<V: Vector>(&self, mask: &Mask) -> f32 {
        let (columns, mut squares) = (self.columns::<V>(&SCALES), Squares::new());
        for row in 0..mask.height() {
            squares.add(times(only(columns, mask.rows[row]), self.row(row, &SCALES)));
        }
        squares.total() / mask.count as f32
    }
}

const INVERSES: [f32; 16] = {
    let (mut inverses, mut code) = (SCALES, 0);
    while code < inverses.len() {
        inverses[code] = 1.0 / SCALES[code];
        code += 1;
    }
    inverses
};

/// The codes of those `energies` that are `sent`.
#[inline(always)]
fn choose(energies: &[f32; SIDE], sent: u64, codes: &mut [u8]) {
    if sent == 0 {
        return;
    }
    let (mut most, mut counts) = (0, [0_u32; SIDE]);
    for energy in energies {
        most = energy.to_bits().max(most);
    }
    for limit in LIMITS {
        for i in 0..SIDE {
            counts[i] += u32::from(energies[i] < limit * f32::from_bits(most));
        }
    }
    for i in 0..SIDE {
        codes[i] = counts[i] as u8;
    }
}

#[inline(always)]
fn product<V: Vector>(mut a: Row<V>, b: Row<V>) -> Row<V> {
    unrolled!(|i| a[i] = a[i].mul(b[i]));
    a
}

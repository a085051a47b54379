//! A tile's row and column scales.

use crate::SIDE;
use crate::hop::{Format, column_squares, count, each, halves, products, squares};

/// The columns' scales, or the rows'.
#[derive(Clone)]
pub struct Side {
    ladder: usize,
    rungs: [usize; SIDE],
    /// Those that are sent, and the bits of each.
    sent: Vec<usize>,
    bits: usize,
}

fn halvings(ladder: usize, rung: f64) -> f64 {
    12.0 * (-((15 - ladder) as f64) / 2.0).exp2() * (rung / 7.0) * (1.0 + rung / 7.0) / 2.0
}

impl Side {
    /// `line` gives a value's row or column.
    fn even(live: &[bool], exists: &[bool], bits: usize, line: fn(usize) -> usize) -> Self {
        let lines = |flags: &[bool]| {
            let mut has_any = [false; SIDE];
            (0..flags.len()).for_each(|i| has_any[line(i)] |= flags[i]);
            Vec::from_iter((0..SIDE).filter(|&at| has_any[at]))
        };
        let least = if bits == 2 { 2 } else { 8 };
        let pays = |flags| lines(flags).len() > 1 && count(flags) >= least * lines(flags).len();
        let sent = if bits > 0 && pays(live) && pays(exists) { lines(live) } else { Vec::new() };
        Self { ladder: 0, rungs: [0; SIDE], sent, bits }
    }

    fn fitted(&self, energies: [f32; SIDE]) -> Self {
        if self.sent.is_empty() {
            return self.clone();
        }
        let most = energies.into_iter().fold(0.0, f32::max);
        let least = energies.into_iter().filter(|&it| it > 0.0).fold(most, f32::min).next_down();
        let energy =
            |down: f64| (-down.min(4.5) / 0.375 - 2.0 * (down - 4.5).max(0.0)).exp2() as f32;
        let falls_short = |&ladder: &usize| least < energy(1.2 * halvings(ladder, 7.0)) * most;
        let ladder = (0..15).filter(falls_short).count();
        let rungs = energies.map(|it| {
            let is_below = |&rung: &u8| it < energy(halvings(ladder, f64::from(rung) + 0.6)) * most;
            let rung = (0..7).filter(is_below).count();
            if self.bits == 2 { [0, 0, 0, 3, 3, 5, 5, 7][rung] } else { rung }
        });
        Self { ladder, rungs, ..self.clone() }
    }

    pub fn scale(&self, at: usize) -> f32 {
        (-halvings(self.ladder, self.rungs[at] as f64)).exp2() as f32
    }

    pub fn inverse(&self, at: usize) -> f32 {
        halvings(self.ladder, self.rungs[at] as f64).exp2() as f32
    }
}

pub struct Scales {
    pub columns: Side,
    pub rows: Side,
}

impl Scales {
    /// Also gives the energy of the divided tile.
    pub fn fit(tile: &[f32], live: &[bool], format: &Format) -> (Self, f32) {
        let side = |bits, line| Side::even(live, &format.exists, bits, line);
        let even =
            Self { columns: side(format.column_bits, |i| i % SIDE), rows: side(3, |i| i / SIDE) };
        let sums = column_squares(tile);
        let total = halves(
            (0..16).map(|i| (sums[i] + sums[i + 16]) + (sums[i + 32] + sums[i + 48])).collect(),
        );
        let fitted = even.columns.fitted(sums);
        for shorter in 0..if format.column_bits == 2 { 3 } else { 1 } {
            let columns = Side { ladder: fitted.ladder.saturating_sub(shorter), ..fitted.clone() };
            let across = each(|i| tile[i] * columns.inverse(i % SIDE));
            let energies: [f32; SIDE] =
                std::array::from_fn(|row| squares(&across[SIDE * row..][..SIDE]));
            let rows = even.rows.fitted(energies);
            let inverses: [f32; SIDE] = std::array::from_fn(|row| rows.inverse(row));
            let once: [f32; SIDE] = std::array::from_fn(|row| energies[row] * inverses[row]);
            let energy = halves((0..16).map(|lane| products(&once, &inverses, lane)).collect());
            let scales = Self { columns, rows };

            let live_rows = live.chunks(SIDE).filter(|row| row.contains(&true)).count();
            let live_columns =
                (0..SIDE).filter(|&at| live[at..].iter().step_by(SIDE).any(|&it| it));
            let is_scattered = count(live) != live_rows * live_columns.count();
            let gain = scales
                .squares(&each(|i| f32::from(live[i]) * scales.columns.scale(i % SIDE)))
                / count(live) as f32;
            if !(is_scattered || format.column_bits == 2) || energy * gain <= 1.1 * total {
                return (scales, energy);
            }
        }
        (even, total)
    }

    /// Of a tile that is yet to be multiplied by its rows' scales.
    pub fn squares(&self, tile: &[f32]) -> f32 {
        let lane = |lane| {
            let rows = tile.chunks(SIDE).enumerate();
            rows.fold(0.0, |sum, (at, row)| {
                products(row, row, lane).mul_add(self.rows.scale(at).powi(2), sum)
            })
        };
        halves((0..16).map(lane).collect())
    }

    pub fn bytes(&self) -> Vec<u8> {
        let (sides, mut bits) = ([&self.columns, &self.rows], Vec::new());
        if sides.iter().all(|side| side.sent.is_empty()) {
            return Vec::new();
        }
        let mut push =
            |value: usize, count: usize| bits.extend((0..count).map(|bit| value >> bit & 1));
        sides.iter().for_each(|side| push(side.ladder, 4));
        for side in sides {
            side.sent.iter().for_each(|&at| push(side.rungs[at] >> (3 - side.bits), side.bits));
        }
        bits.chunks(8)
            .map(|bits| bits.iter().rev().fold(0, |byte, &bit| byte << 1 | bit as u8))
            .collect()
    }
}

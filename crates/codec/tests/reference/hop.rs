//! One member's work on one tile. A tile is 4,096 values, row after row, with zeros where it has none.

use crate::scales::Scales;
use crate::{SIDE, draw, grid, rotation};

const LEN: usize = SIDE * SIDE;

pub struct Format {
    pub key: u64,
    pub levels: u16,
    pub column_bits: usize,
    pub exists: Vec<bool>,
}

#[derive(Clone)]
pub struct Tile {
    pub residual: Vec<f32>,
    recent: Vec<f32>,
    /// What the last message decodes to, and the energy of all errors in that.
    pub sent: Vec<f32>,
    error: f64,
}

impl Tile {
    pub fn new() -> Self {
        Self { residual: vec![0.0; LEN], recent: vec![0.0; LEN], sent: vec![0.0; LEN], error: 0.0 }
    }

    /// Gives the tile's bytes.
    pub fn hop(&mut self, format: &Format, mut input: Vec<f32>, child: Option<&Self>) -> Vec<u8> {
        if let Some(child) = child {
            input.iter_mut().zip(&child.sent).for_each(|(value, sent)| *value += sent);
        }
        let live = Vec::from_iter(input.iter().map(|&value| value != 0.0));
        let (count, exist) = (count(&live), count(&format.exists));
        (self.sent, self.error) = (vec![0.0; LEN], 0.0);
        if count == 0 {
            return Vec::new();
        }
        let only_live = |values: &[f32]| each(|i| if live[i] { values[i] } else { 0.0 });
        let (residual, recent) = (only_live(&self.residual), only_live(&self.recent));

        let (input_energy, noise) = (energy(&input), grid::noise(format.levels));
        let of_recent = f64::from(0.3_f32).min(noise / f64::from(squares(&recent))) as f32;
        let of_residual = f64::from(0.02_f32).min(noise / (energy(&self.residual) / input_energy));
        let size = input_energy.sqrt();
        let (of_input, of_residual) = (Factor::new(1.0 / size), Factor::new(of_residual / size));
        let paid = each(|i| {
            let own = (residual[i] * of_residual.power)
                .mul_add(of_residual.rest, of_input.times(input[i]));
            recent[i].mul_add(of_recent, own)
        });

        let is_sparse =
            8 * count <= exist && grid::len(256, count) <= grid::len(format.levels, exist);
        let levels = if is_sparse { 256 } else { finest_levels(&live, format) };
        let (scales, divided_energy) = Scales::fit(&paid, &live, format);
        let gain = (32_000 - 2 * (draw(format.key, u64::MAX) % 256)) as f32 / divided_energy.sqrt();
        let divided = |i: usize| {
            paid[i] * scales.columns.inverse(i % SIDE) * (scales.rows.inverse(i / SIDE) * gain)
        };
        let mut values = Vec::from_iter(
            (0..LEN).filter(|&i| live[i]).map(|i| divided(i).round_ties_even() as i16),
        );
        values.resize(count.next_multiple_of(32), 0);
        rotation::rotate(&mut values, format.key, false);
        let (packed, overlap) = grid::quantize(levels, &mut values);
        let factor = (size * f64::from(divided_energy * gain) / f64::from(overlap)).to_bits();
        let code = ((factor + (draw(format.key, u64::MAX) >> 19)) >> 45) - (767 << 7);
        let factor = f64::from_bits((code + (767 << 7)) << 45);

        rotation::rotate(&mut values, format.key, true);
        let mut values = values.into_iter().map(f32::from);
        let shape = each(|i| {
            let scale = scales.columns.scale(i % SIDE);
            if live[i] { values.next().unwrap().mul_add(scale, scale / 1024.0) } else { 0.0 }
        });
        let Factor { power, rest } = Factor::new(factor);
        self.sent = each(|i| shape[i] * power * (scales.rows.scale(i / SIDE) * rest));
        let errors = each(|i| input[i] - self.sent[i]);
        let relative = each(|i| Factor::new(1.0 / size).times(errors[i]));
        self.residual = each(|i| self.residual[i] + errors[i]);
        self.recent = each(|i| {
            if live[i] { in_a_byte(recent[i].mul_add(0.98, relative[i])) } else { self.recent[i] }
        });

        let error = child.map_or(0.0, |it| it.error) + f64::from(squares(&relative)) * size * size;
        let sent_energy = f64::from(scales.squares(&shape)) * factor * factor;
        let share = ((error / sent_energy).to_bits() + (1 << 47)) >> 48;
        let share = share.saturating_sub(1010 << 4).min(255);
        self.error = f64::from_bits((share + (1010 << 4)) << 48) * sent_energy;
        [&(code as u16).to_le_bytes()[..], &[share as u8], &scales.bytes(), &packed].concat()
    }
}

/// The most at which the live values, with the room that is kept for their mask, fit a full tile's bytes.
fn finest_levels(live: &[bool], format: &Format) -> u16 {
    let (count, exist) = (count(live), count(&format.exists));
    let rows = Vec::from_iter(live.chunks(SIDE).map(|row| row.contains(&true)));
    let columns = Vec::from_iter((0..SIDE).map(|at| live[at..].iter().step_by(SIDE).any(|&it| it)));
    let is_hole = |i: usize| format.exists[i] && rows[i / SIDE] && columns[i % SIDE] && !live[i];
    let edges = (0..LEN).filter(|&i| is_hole(i) != (i % SIDE > 0 && is_hole(i - 1))).count();
    let list = match count == self::count(&rows) * self::count(&columns) {
        true => 0,
        false => exist.min(64 + 7 * edges.min(count).min(exist - count)),
    };
    let fits = |&levels: &u16| {
        grid::len(levels, count) + (136 + list).div_ceil(8) <= grid::len(format.levels, exist)
    };
    let finer =
        [3, 4, 5, 6, 8, 11, 16, 32, 64, 128, 256].into_iter().filter(|&it| it > format.levels);
    finer.take_while(fits).last().unwrap_or(format.levels)
}

pub fn each(value: impl FnMut(usize) -> f32) -> Vec<f32> {
    (0..LEN).map(value).collect()
}

pub fn count(flags: &[bool]) -> usize {
    flags.iter().filter(|&&flag| flag).count()
}

/// Two factors that float32 can hold.
struct Factor {
    power: f32,
    rest: f32,
}

impl Factor {
    fn new(factor: f64) -> Self {
        let exponent = (factor.to_bits() >> 52) as i32 - 1023;
        let power =
            2_f64.powi(if exponent.abs() < 100 { 0 } else { (exponent / 2).clamp(-126, 126) });
        Self { power: power as f32, rest: (factor / power) as f32 }
    }

    fn times(&self, value: f32) -> f32 {
        value * self.power * self.rest
    }
}

fn in_a_byte(value: f32) -> f32 {
    let size = ((half::f16::from_f32(value.abs()).to_bits() + 64) / 128).min(127);
    half::f16::from_bits(size * 128).to_f32().copysign(value)
}

/// Down each column.
pub fn column_squares(tile: &[f32]) -> [f32; SIDE] {
    let mut sums = [0.0; SIDE];
    tile.iter()
        .enumerate()
        .for_each(|(i, value)| sums[i % SIDE] = value.mul_add(*value, sums[i % SIDE]));
    sums
}

/// Of two rows: the products at `lane`, and at each 16th place after it.
pub fn products(a: &[f32], b: &[f32], lane: usize) -> f32 {
    [16, 32, 48].into_iter().fold(a[lane] * b[lane], |sum, i| a[lane + i].mul_add(b[lane + i], sum))
}

pub fn squares(tile: &[f32]) -> f32 {
    halves(
        (0..16).map(|lane| tile.chunks(SIDE).map(|row| products(row, row, lane)).sum()).collect(),
    )
}

/// Adds the upper half to the lower until one is left.
pub fn halves(mut values: Vec<f32>) -> f32 {
    while values.len() > 1 {
        let upper = values.split_off(values.len() / 2);
        values.iter_mut().zip(upper).for_each(|(lower, upper)| *lower += upper);
    }
    values[0]
}

/// In float64 where float32 would not do.
fn energy(tile: &[f32]) -> f64 {
    let narrow = f64::from(squares(tile));
    if (2_f64.powi(-80)..2_f64.powi(127)).contains(&narrow) {
        return narrow;
    }
    let lane =
        |lane| tile.iter().skip(lane).step_by(16).map(|&it| f64::from(it).powi(2)).sum::<f64>();
    (0..16).map(lane).sum()
}

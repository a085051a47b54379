//! Takes compression's error out of an optimizer's running mean of squared gradients.
//!
//! A result says what share of a tensor's energy is error. That share of each tile's energy is spread
//! over the tile as its scales would spread it. The caller chooses the limits, and explains them:
//! see `python/ringsum/torch/moments.py`. The bits are the same on every processor, and with any
//! number of threads.

use std::thread;

use crate::dtype::Dtype;
use crate::energy::products;
use crate::ladder::squared_scale;
use crate::memory::{Row, product, read_row, sum, times, to_floats, write_row};
use crate::simd::{self, Kernel, LANES, Level, Vector, prefetch, unrolled, with_standard_floats};
use crate::tiling::{ACROSS, SIDE, Tiling, Window};

/// A thread is worth starting for so many values.
const THREAD_VALUES: usize = 1 << 20;

/// One tensor, or some of its blocks. All three lists have one type of value.
pub struct Correction<'a> {
    pub dtype: Dtype,
    pub tiling: Tiling,
    pub gradient: &'a [u8],
    /// Empty unless the optimizer adds them to the gradient.
    pub weights: &'a [u8],
    pub moment: &'a mut [u8],
    pub limits: Limits,
}

/// A value's moment loses the least of its error, `of_square * square + of_moment * moment`, and
/// `most * moment`. The square is that of `|gradient + decay * weight| - slack`, if that is positive.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Of a tile's energy, the part that is spread over the tile as its error.
    pub share: f32,
    pub of_square: f32,
    pub of_moment: f32,
    pub most: f32,
    pub decay: f32,
    pub slack: f32,
}

pub fn correct(tensors: Vec<Correction<'_>>, threads: usize) {
    correct_at(Level::chosen(), tensors, threads);
}

fn correct_at(level: Level, tensors: Vec<Correction<'_>>, threads: usize) {
    let values: usize = tensors.iter().map(Correction::len).sum();
    let most = values.div_ceil(threads.max(1)).max(THREAD_VALUES);
    let run = move |part: Vec<Correction<'_>>| {
        with_standard_floats(|| part.into_iter().for_each(|it| simd::run(level, it)));
    };
    thread::scope(|scope| {
        let (mut part, mut room) = (Vec::new(), most);
        for mut tensor in tensors {
            while tensor.len() > room {
                part.push(tensor.split_off(room.next_multiple_of(tensor.tiling.block_len())));
                let full = std::mem::take(&mut part);
                scope.spawn(move || run(full));
                room = most;
            }
            room -= tensor.len();
            part.push(tensor);
        }
        run(part);
    });
}

impl Correction<'_> {
    fn len(&self) -> usize {
        self.moment.len() / self.dtype.size()
    }

    /// Up to so many of the first values.
    fn split_off(&mut self, values: usize) -> Self {
        let bytes = ..values.min(self.len()) * self.dtype.size();
        Self {
            gradient: self.gradient.split_off(bytes).expect("it is as long as the moment"),
            weights: self.weights.split_off(bytes).unwrap_or_default(),
            moment: self.moment.split_off_mut(bytes).expect("that is within it"),
            ..*self
        }
    }

    /// The factors by column and by row whose products are the errors. `None` if there are none.
    #[inline(always)]
    fn errors<V: Vector>(&self, window: Window) -> Option<[[f32; SIDE]; 2]> {
        let (mut columns, mut rows) = ([V::splat(0.0); ACROSS], [0.0; SIDE]);
        for row in 0..window.height {
            let values = read_row::<V>(self.dtype, self.gradient, window.row(row));
            columns = sum(columns, product(values, values));
            rows[row] = products(values, values).sum();
            self.fetch(self.moment, window.row(row).start);
        }
        let mut columns = to_floats(columns);
        let error = self.limits.share * total::<V>(&columns);
        if !error.is_normal() {
            return None;
        }
        if self.tiling.column_bits == 0 {
            columns.iter_mut().for_each(|energy| *energy = f32::from(*energy > 0.0));
        }
        Some([spread::<V>(columns, error), spread::<V>(rows, 1.0)])
    }

    /// Asks for a tile's row that starts at this value.
    #[inline(always)]
    fn fetch(&self, bytes: &[u8], start: usize) {
        for line in 0..self.dtype.size() {
            prefetch(bytes.as_ptr().wrapping_add(start * self.dtype.size() + line * SIDE));
        }
    }
}

impl Kernel for Correction<'_> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector>(self) {
        let Limits { of_square, of_moment, most, decay, slack, .. } = self.limits;
        let (of_square, of_moment, most) =
            (V::splat(of_square), V::splat(of_moment), V::splat(most));
        let mut windows = self.tiling.windows(self.len());
        while let Some(window) = windows.next() {
            let Some([columns, rows]) = self.errors::<V>(window) else { continue };
            let (columns, next) = (load::<V>(&columns), windows.clone().next().unwrap_or(window));
            for row in 0..window.height {
                let gradient = read_row::<V>(self.dtype, self.gradient, window.row(row));
                let mut moment = read_row::<V>(self.dtype, self.moment, window.row(row));
                let (mut own, errors) = (gradient, times(columns, rows[row]));
                if !self.weights.is_empty() {
                    let weights = read_row(self.dtype, self.weights, window.row(row));
                    own = sum(gradient, times(weights, decay));
                    unrolled!(|i| {
                        let size = own[i].and(V::splat_bits(u32::MAX >> 1));
                        own[i] = size.sub(V::splat(slack).least_size([size; 4]));
                    });
                }
                unrolled!(|i| {
                    // A zero has come through as a zero, or else the script has masked it.
                    let error = errors[i].clear_lanes(gradient[i].zero_lanes());
                    let limit = own[i].mul(own[i]).mul_add(of_square, moment[i].mul(of_moment));
                    let most = moment[i].mul(most);
                    moment[i] = moment[i].sub(error.least_size([limit, most, limit, most]));
                });
                write_row(self.dtype, self.moment, window.row(row), moment);
                self.fetch(self.gradient, next.row(row).start);
            }
        }
    }
}

/// Deals a `whole` out among lines with these energies, by the squares of their scales.
#[inline(always)]
fn spread<V: Vector>(mut lines: [f32; SIDE], whole: f32) -> [f32; SIDE] {
    let largest = f32::from_bits(lines.iter().fold(0, |most, energy| energy.to_bits().max(most)));
    for i in 0..SIDE {
        lines[i] = squared_scale(lines[i] / largest);
    }
    let each = whole / total::<V>(&lines);
    for i in 0..SIDE {
        lines[i] *= each;
    }
    lines
}

#[inline(always)]
fn load<V: Vector>(values: &[f32; SIDE]) -> Row<V> {
    let mut row = [V::splat(0.0); ACROSS];
    unrolled!(|i| row[i] = V::load(&values.as_chunks::<LANES>().0[i]));
    row
}

#[inline(always)]
fn total<V: Vector>(values: &[f32; SIDE]) -> f32 {
    let [a, b, c, d] = load::<V>(values);
    a.add(b).add(c.add(d)).sum()
}

#[test]
fn every_processor_and_number_of_threads_gives_the_same_bits() {
    use crate::random::Key;

    let shapes: [&[usize]; 5] = [&[70, 100], &[1100, 2050], &[5000, 9], &[4099], &[3, 700]];
    let drawn = |key: u64, shape: &[usize]| {
        let value =
            |at: usize| (Key(key).draw(at as u64) % 64) as f32 / (1 + at % 37).pow(2) as f32;
        Vec::from_iter((0..shape.iter().product()).map(value))
    };
    let [gradients, weights, before] = [1, 2, 3].map(|key| shapes.map(|shape| drawn(key, shape)));
    let corrected = |level: Level, threads: usize| {
        let mut moments = before.clone();
        let limits = Limits {
            share: 0.01,
            of_square: 0.02,
            of_moment: 0.1,
            most: 0.7,
            decay: 0.1,
            slack: 0.1,
        };
        let tensors = moments.iter_mut().enumerate().map(|(at, moment)| Correction {
            dtype: Dtype::Float32,
            tiling: Tiling::of(shapes[at], 0),
            gradient: bytemuck::cast_slice(&gradients[at]),
            weights: if at % 2 == 1 { bytemuck::cast_slice(&weights[at]) } else { &[] },
            moment: bytemuck::cast_slice_mut(moment),
            limits,
        });
        correct_at(level, tensors.collect(), threads);
        moments
    };
    let expected = corrected(Level::chosen(), 1);
    assert!((0..shapes.len()).all(|at| expected[at] != before[at]));
    assert!(Level::available().into_iter().all(|level| corrected(level, 3) == expected));
}

//! A count sketch: a few sums with random signs, from which the energy of any values can be told.
//!
//! Sketches are linear. So all members' sketches of their gradients add up to one of the true sum,
//! which no member has. That tells a step's error where adding up the members' energies cannot:
//! if a few values hold most of it. See `journal/a-true-report.md`.

use serde::{Deserialize, Serialize};

use crate::memory::{get, product, to_floats};
use crate::random::Key;
use crate::simd::{LANES, Line, Vector, inlined, unrolled};
use crate::tiling::{ACROSS, SIDE};

/// The energy of a sketch is that of its values to within the root of 2 over this.
pub const BUCKETS: usize = 128;
/// The energies of errors that are spread over more values than this add up to within about 5%.
const FEW_VALUES: f64 = 1000.0;
const VECTORS: usize = BUCKETS / LANES;

/// A tile's rows take their signs from so many places in [`SIGNS`].
const PLACES: usize = 32;
pub static SIGNS: [Line; PLACES + ACROSS] = {
    let (mut signs, mut i) = ([Line([0.0; _]); _], 0);
    while i < signs.len() * LANES {
        signs[i / LANES].0[i % LANES] = [1.0, -1.0][Key(1).draw(i as u64) as usize % 2];
        i += 1;
    }
    signs
};

/// The buckets come in four parts, since serde stops at arrays of 32.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sketch([[f64; BUCKETS / 4]; 4]);

impl Sketch {
    pub fn buckets(&self) -> &[f64] {
        self.0.as_flattened()
    }

    pub(crate) fn add(&mut self, other: &Self) {
        let pairs = self.0.as_flattened_mut().iter_mut().zip(other.buckets());
        pairs.for_each(|(bucket, other)| *bucket += other);
    }

    /// Adds a tile's rows. All members must give the same `key` for it.
    #[inline(always)]
    pub(crate) fn add_tile<V: Vector>(&mut self, lines: &[Line], key: Key) {
        V::call(inlined!(move || {
            let (mut draw, mut halves) = (key.draw(0), [[0.0; SIDE]; 2]);
            let mut next_signs = inlined!(|| {
                draw = draw.wrapping_mul(0xd134_2543_de82_ef95).wrapping_add(1);
                get::<V>(&SIGNS[(draw >> (64 - PLACES.ilog2())) as usize..], 0)
            });
            // The even rows fill half of the buckets, and the odd rows the others.
            let rows = lines.as_chunks::<ACROSS>().0;
            for (parity, rows) in [rows, &rows[1..]].into_iter().enumerate() {
                let mut sums = [V::splat(0.0); ACROSS];
                // Each row finds the buckets with other signs and in other places, so that no two
                // values of a column share one.
                let mut add = inlined!(|row: &[Line; ACROSS]| {
                    let signs = next_signs();
                    unrolled!(|i| sums[i] = sums[i].mul_add(signs[i], V::load(&row[i].0)));
                    sums = [sums[3].cycle(), sums[0], sums[1], sums[2]];
                });
                let (eights, rest) = rows.as_chunks::<8>();
                for rows in eights {
                    unrolled!(|pair| add(&rows[2 * pair]));
                }
                for row in rest.iter().step_by(2) {
                    add(row);
                }
                halves[parity] = to_floats(product(sums, next_signs()));
            }
            self.add_sums(&halves, key);
        }))
    }

    /// Adds the sums of a tile's even rows and of its odd ones.
    #[inline(always)]
    pub(crate) fn add_sums(&mut self, halves: &[[f32; SIDE]; 2], key: Key) {
        let (first, buckets) = (key.draw(1) as usize, self.0.as_flattened_mut());
        for (i, sums) in halves.as_flattened().as_chunks::<LANES>().0.iter().enumerate() {
            let to = LANES * (first.wrapping_add(i) % VECTORS);
            for lane in 0..LANES {
                buckets[to + lane] += f64::from(sums[lane]);
            }
        }
    }
}

/// What one member adds to a step's sketches. They leave out the exact tensors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sketches {
    pub gradient: Sketch,
    /// Of the sums that it owns.
    pub delivered: Sketch,
    /// Of the result's tiles: the energy of the noise, and each value's share of that, squared.
    noise: f64,
    squared_noise: f64,
}

impl Sketches {
    pub(crate) fn add(&mut self, other: &Self) {
        self.gradient.add(&other.gradient);
        self.delivered.add(&other.delivered);
        self.noise += other.noise;
        self.squared_noise += other.squared_noise;
    }

    /// Notes a tile of the result, with noise of this `energy` that is spread over so many `values`.
    pub(crate) fn note_noise(&mut self, energy: f64, values: f64) {
        self.noise += energy;
        self.squared_noise += energy * energy / values;
    }

    /// Whether few values hold the result's noise. All members find that alike, but for rounding.
    pub fn are_needed(&self) -> bool {
        self.noise * self.noise < FEW_VALUES * self.squared_noise
    }
}

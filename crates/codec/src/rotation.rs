//! A random rotation of up to 256 vectors. It makes any values look Gaussian, so that one fixed
//! grid suits them all, and its inverse spreads the grid's noise evenly over them.
//!
//! It has three passes. Each takes the vectors in *groups* of 16, gives them random signs, and
//! applies a 256-point Hadamard matrix. The first and last passes group neighbours, and the middle
//! one takes a vector from each of those groups. If the count is no multiple of 16, a pass ends with
//! groups that overlap its others, so that nothing is padded.
//!
//! Adding two vectors is cheap and mixing lanes is not. So the outer passes make their matrix of a
//! transform down each lane, a *deal* that gives one of each lane's values to every lane, and
//! another transform. The middle pass does mix lanes: a deal would leave a lone value's energy
//! uneven between the groups of the last pass.

use std::f32::consts::FRAC_1_SQRT_2;

use crate::memory::Ahead;
use crate::random::Key;
use crate::simd::{LANES, Line, Vector, inlined, unrolled};
use crate::tiling::Tile;

const GROUP: usize = 16;
/// Fewer vectors than a group are turned in pairs, in so many rounds.
const SHORT_ROUNDS: usize = 4;
/// The cosine and sine of those turns.
const TURN: [f32; 2] = [0.8, 0.6];
/// Each stage of [`mix_lanes`] maps `(a, b)` to `(w a + b, a - w b)`. If every `w` were 1, results
/// would lie on a lattice: a lone value would be quantized with a bias, and some sums be zero by chance.
const LANE_WEIGHTS: [f32; 4] = [1.0, 0.8, 1.0, 1.199_593_4];

/// A key picks one of so many places in [`SIGNS`].
const PLACES: usize = 1024;
/// Random signs, times the 1/16 that keeps a group's energy.
static SIGNS: [f32; PLACES + GROUP * LANES] = {
    let (mut signs, mut i) = ([0.0625; _], 0);
    while i < signs.len() {
        if Key(0).draw(i as u64) & 1 == 1 {
            signs[i] = -0.0625;
        }
        i += 1;
    }
    signs
};

/// Rotates the first `len` vectors, or undoes that. Meanwhile it fetches what lies `ahead`.
#[inline(always)]
pub fn rotate<V: Vector, const UNDOES: bool, const N: usize>(
    tile: &mut Tile,
    len: usize,
    key: Key,
    ahead: &mut Ahead<N>,
) {
    if len < GROUP {
        return V::call(inlined!(move || rotate_short::<V, UNDOES>(&mut tile[..len], key)));
    }
    for pass in 0..3 {
        let pass = in_order::<UNDOES>(pass, 3);
        let (lines, key, ahead) = (&mut tile[..len], key.child(pass as u64), &mut *ahead);
        match (pass, len / GROUP) {
            (0 | 2, _) => V::call(inlined!(move || outer_pass::<V, UNDOES, N>(lines, key, ahead))),
            // A full tile has a copy of its own, whose addresses are constants.
            (_, GROUP) => {
                V::call(inlined!(move || middle_pass::<V, UNDOES, N>(lines, GROUP, key, ahead)))
            }
            (_, stride) => {
                V::call(inlined!(move || middle_pass::<V, UNDOES, N>(lines, stride, key, ahead)))
            }
        }
    }
}

#[inline(always)]
fn outer_pass<V: Vector, const UNDOES: bool, const N: usize>(
    lines: &mut [Line],
    key: Key,
    ahead: &mut Ahead<N>,
) {
    let groups = lines.len().div_ceil(GROUP);
    for group in 0..groups {
        let group = in_order::<UNDOES>(group, groups);
        let first = (group * GROUP).min(lines.len() - GROUP);
        transform::<V, UNDOES, true>(&mut lines[first..], 1, signs(key, group));
        ahead.fetch_row();
    }
}

/// The `stride` is the number of whole groups.
#[inline(always)]
fn middle_pass<V: Vector, const UNDOES: bool, const N: usize>(
    lines: &mut [Line],
    stride: usize,
    key: Key,
    ahead: &mut Ahead<N>,
) {
    let rest = lines.len() - stride * GROUP;
    if rest > 0 && !UNDOES {
        mirror::<V>(lines);
    }
    let groups = stride + rest.min(stride);
    for group in 0..groups {
        let group = in_order::<UNDOES>(group, groups);
        let first = if group < stride { group } else { group + rest - rest.min(stride) };
        transform::<V, UNDOES, false>(&mut lines[first..], stride, signs(key, group));
        ahead.fetch_row();
    }
    if rest > 0 && UNDOES {
        mirror::<V>(lines);
    }
}

/// Evens out the two ends, which groups that overlap hardly join. It is its own inverse.
#[inline(always)]
fn mirror<V: Vector>(lines: &mut [Line]) {
    for first in 0..lines.len() / 2 {
        turn::<V>(lines, [first, lines.len() - 1 - first], [FRAC_1_SQRT_2; 2]);
    }
}

/// Mixes two vectors. It is its own inverse.
#[inline(always)]
fn turn<V: Vector>(lines: &mut [Line], [first, second]: [usize; 2], [cosine, sine]: [f32; 2]) {
    let (a, b) = (V::load(&lines[first].0), V::load(&lines[second].0));
    let (cosine, sine) = (V::splat(cosine), V::splat(sine));
    lines[first].0 = a.mul_add(cosine, b.mul(sine)).to_array();
    lines[second].0 = a.mul_sub(sine, b.mul(cosine)).to_array();
}

/// Gives one group its signs and its matrix, which either `DEALS` or mixes lanes.
///
/// A transform down 16 vectors is one within each four of them, and one across those fours. Four
/// vectors fit in the registers of AVX2, and a group does not.
#[inline(always)]
fn transform<V: Vector, const UNDOES: bool, const DEALS: bool>(
    lines: &mut [Line],
    stride: usize,
    signs: &[[f32; LANES]],
) {
    let (lines, mut fours) = (&mut lines[..=(GROUP - 1) * stride], [[V::splat(0.0); 4]; 4]);
    unrolled!(|four| {
        let mut vectors = [V::splat(0.0); 4];
        unrolled!(|i| vectors[i] = V::load(&lines[(4 * four + i) * stride].0));
        if !UNDOES {
            unrolled!(|i| vectors[i] = vectors[i].mul(V::load(&signs[4 * four + i])));
        }
        fours[four] = hadamard(vectors);
    });
    let mut put = inlined!(|index: usize, vector: V| {
        let vector = if UNDOES { vector.mul(V::load(&signs[index])) } else { vector };
        lines[index * stride].0 = vector.to_array();
    });
    spill(&mut fours);
    unrolled!(|i| {
        let mut vectors = hadamard([fours[0][i], fours[1][i], fours[2][i], fours[3][i]]);
        if DEALS {
            unrolled!(|four| vectors[four] = vectors[four].exchange(4 * four + i));
            vectors = hadamard(vectors);
            unrolled!(|four| fours[four][i] = vectors[four]);
        } else {
            unrolled!(|four| put(4 * four + i, mix_lanes(vectors[four])));
        }
    });
    if DEALS {
        spill(&mut fours);
        unrolled!(|four| {
            let vectors = hadamard(fours[four]);
            unrolled!(|i| put(4 * four + i, vectors[i]));
        });
    }
}

#[inline(always)]
fn hadamard<V: Vector>([a, b, c, d]: [V; 4]) -> [V; 4] {
    let [a, b, c, d] = [a.add(b), a.sub(b), c.add(d), c.sub(d)];
    [a.add(c), b.add(d), a.sub(c), b.sub(d)]
}

/// Stores a group that does not fit in the registers. Left to itself, the compiler would mingle
/// the phases and spill several times as much.
#[inline(always)]
fn spill<V: Vector>(group: &mut [[V; 4]; 4]) {
    if !V::HOLDS_GROUP {
        std::hint::black_box(group);
    }
}

/// A round gives each vector signs and mixes its lanes, and then turns it with a later vector.
#[inline(always)]
fn rotate_short<V: Vector, const UNDOES: bool>(lines: &mut [Line], key: Key) {
    let len = lines.len();
    for half in 0..2 * SHORT_ROUNDS {
        let half = in_order::<UNDOES>(half, 2 * SHORT_ROUNDS);
        let round = half / 2;
        if half.is_multiple_of(2) {
            for (line, signs) in lines.iter_mut().zip(signs(key, round)) {
                let (vector, signs) = (V::load(&line.0), V::load(signs).mul(V::splat(4.0)));
                line.0 = match UNDOES {
                    false => mix_lanes(vector.mul(signs)),
                    true => mix_lanes(vector).mul(signs),
                }
                .to_array();
            }
        } else if len > 1 {
            let distance = ((1 << round) % len).max(1);
            for first in 0..len {
                let first = in_order::<UNDOES>(first, len);
                turn::<V>(lines, [first, (first + distance) % len], TURN);
            }
        }
    }
}

/// Multiplies the energy by 16, and is its own transpose.
#[inline(always)]
fn mix_lanes<V: Vector>(mut vector: V) -> V {
    unrolled!(|stage| {
        let upper = [0xaaaa, 0xcccc, 0xf0f0, 0xff00][stage];
        let weights = V::splat(LANE_WEIGHTS[stage]).xor(V::splat(-0.0).clear_lanes(!upper));
        vector = vector.mul_add(weights, vector.exchange(1 << stage));
    });
    vector
}

#[inline(always)]
fn signs(key: Key, draw: usize) -> &'static [[f32; LANES]] {
    SIGNS[key.draw(draw as u64) as usize % PLACES..][..GROUP * LANES].as_chunks().0
}

#[inline(always)]
fn in_order<const BACKWARDS: bool>(index: usize, count: usize) -> usize {
    if BACKWARDS { count - 1 - index } else { index }
}

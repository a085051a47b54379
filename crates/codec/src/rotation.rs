//! A random rotation of up to 256 vectors. It makes any values look Gaussian, so that one fixed
//! grid suits them all, and its inverse spreads the grid's noise evenly over them.
//!
//! It has three passes. Each takes the vectors in *groups* of 16, gives them random signs, and
//! applies a 256-point Hadamard matrix. The first and last passes group neighbours, and the middle
//! one takes a vector from each of those groups. If the count is no multiple of 16, the last group
//! of a pass wraps round and overlaps the first, so that nothing is padded.
//!
//! Adding two vectors is cheap and mixing lanes is not. So the outer passes make their matrix of a
//! transform down each lane, a *deal* that gives one of each lane's values to every lane, and
//! another transform. The middle pass does mix lanes: a deal would leave a lone value's energy
//! uneven between the groups of the last pass.

use crate::memory::Ahead;
use crate::random::Key;
use crate::simd::{LANES, Line, Vector, inlined, unrolled};
use crate::tiling::Tile;

const GROUP: usize = 16;
const PASSES: usize = 3;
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

/// Runs `$body` for each vector of a group.
macro_rules! each {
    (|$i:ident| $body:expr) => {
        unrolled!(|$i in 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15| $body)
    };
}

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
    V::call(inlined!(move || {
        let (tile, len, key, ahead, groups) = (tile, len, key, ahead, len.div_ceil(GROUP));
        let spread = (groups..).find(|&stride| gcd(stride, len) == 1).expect("there are primes");
        for pass in 0..PASSES {
            let pass = in_order::<UNDOES>(pass, PASSES);
            let stride = if pass == 1 { spread } else { 1 };
            let mut offsets = [0; GROUP];
            for i in 1..GROUP {
                offsets[i] = wrap(offsets[i - 1] + stride as u16, len);
            }
            for group in 0..groups {
                let group = in_order::<UNDOES>(group, groups);
                let (first, mut places) =
                    (((group * GROUP * stride) as u32 % len as u32) as u16, [0; GROUP]);
                for i in 0..GROUP {
                    places[i] = wrap(first + offsets[i], len) as u8;
                }
                // Left to itself, the compiler works out each place apart.
                let places = std::hint::black_box(&places);
                let signs = signs(key, pass * GROUP + group);
                let mut vectors = [V::splat(0.0); GROUP];
                each!(|i| vectors[i] = V::load(&tile[usize::from(places[i])].0));
                if !UNDOES {
                    each!(|i| vectors[i] = vectors[i].mul(V::load(&signs[i])));
                }
                hadamard(&mut vectors);
                if pass == 1 {
                    each!(|i| vectors[i] = mix_lanes(vectors[i]));
                } else {
                    each!(|i| vectors[i] = vectors[i].exchange(i));
                    hadamard(&mut vectors);
                }
                if UNDOES {
                    each!(|i| vectors[i] = vectors[i].mul(V::load(&signs[i])));
                }
                each!(|i| tile[usize::from(places[i])].0 = vectors[i].to_array());
                ahead.fetch_row();
            }
        }
    }));
}

#[inline(always)]
fn hadamard<V: Vector>(vectors: &mut [V; GROUP]) {
    unrolled!(|stage| each!(|i| if i >> stage & 1 == 0 {
        let (a, b) = (vectors[i], vectors[i | 1 << stage]);
        (vectors[i], vectors[i | 1 << stage]) = (a.add(b), a.sub(b));
    }));
}

/// A round gives each vector signs and mixes its lanes, and then turns it with a later vector.
#[inline(always)]
fn rotate_short<V: Vector, const UNDOES: bool>(lines: &mut [Line], key: Key) {
    let len = lines.len();
    for half in 0..2 * SHORT_ROUNDS {
        let half = in_order::<UNDOES>(half, 2 * SHORT_ROUNDS);
        let (round, [cosine, sine]) = (half / 2, TURN);
        if half % 2 == 0 {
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
                let second = (first + distance) % len;
                let (a, b) = (V::load(&lines[first].0), V::load(&lines[second].0));
                let (cosine, sine) = (V::splat(cosine), V::splat(sine));
                lines[first].0 = a.mul_add(cosine, b.mul(sine)).to_array();
                lines[second].0 = a.mul_sub(sine, b.mul(cosine)).to_array();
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

/// For a `place` below twice `len`.
#[inline(always)]
fn wrap(place: u16, len: usize) -> u16 {
    place.min(place.wrapping_sub(len as u16))
}

fn gcd(a: usize, b: usize) -> usize {
    if b == 0 { a } else { gcd(b, a % b) }
}

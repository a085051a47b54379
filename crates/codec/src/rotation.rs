//! A random rotation of up to 128 vectors of 32 shorts. It makes any values look Gaussian, so that
//! one fixed grid suits them all, and its inverse spreads the grid's noise evenly over them.
//!
//! It has two passes over *groups* of 16 vectors: first of neighbours, and then of vectors from all
//! over. A group gets random signs, a Hadamard transform down each lane, a *deal* that moves each
//! vector's lanes in another way, and signs and a transform again. If the count is no multiple of
//! 16, groups overlap, so that nothing is padded.
//!
//! The signs are quarters, so each transform keeps the norm, and no value can pass that. The
//! inverse has its signs last, and so works on values of a quarter the size.

use crate::memory::Ahead;
use crate::random::Key;
use crate::simd::{Line, SHORTS, Vector, inlined, unrolled};

/// The most vectors.
pub const MOST: usize = 128;
/// What the rotation's input should have. The rest of a short's range is room for rounding.
pub const NORM: f32 = 32_000.0;

const GROUP: usize = 16;
/// A draw picks one of so many places in a table.
const PLACES: usize = 32;

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Factors([i16; SHORTS]);

/// In units of 2^-15. Exact quarters would give ties, which all round up, and so a bias.
static QUARTERS: [Factors; PLACES + GROUP] = {
    let (mut table, mut i) = ([Factors([0; _]); _], 0);
    while i < table.len() * SHORTS {
        table[i / SHORTS].0[i % SHORTS] =
            [8191, 8193, -8191, -8193][Key(2).draw(i as u64) as usize % 4];
        i += 1;
    }
    table
};

/// The cosines and sines of random angles, over the root of 8. The second pass begins with these in
/// place of signs and a stage. With signs alone, a lone value would be rotated onto a lattice, and
/// be quantized with a bias.
static TURNS: [[Factors; 2]; PLACES + GROUP / 2] = {
    let (mut table, mut i) = ([[Factors([0; _]); 2]; _], 0);
    while i < table.len() * SHORTS {
        let draw = Key(3).draw(i as u64) as i64;
        // The tangent of half the angle, in 1,024ths.
        let (one, tangent) = (1024, draw & 1023);
        let (sides, whole) =
            ([one * one - tangent * tangent, 2 * one * tangent], one * one + tangent * tangent);
        let mut side = 0;
        while side < 2 {
            let size = ((11_585 * sides[side] + whole / 2) / whole) as i16;
            table[i / SHORTS][side].0[i % SHORTS] =
                if draw >> (10 + side) & 1 == 1 { -size } else { size };
            side += 1;
        }
        i += 1;
    }
    table
};

/// Rotates the first `len` vectors, or undoes that. Meanwhile it fetches what lies `ahead`.
#[inline(always)]
pub fn rotate<V: Vector, const UNDOES: bool>(
    lines: &mut [Line; MOST],
    len: usize,
    key: Key,
    ahead: &mut Ahead,
) {
    if len < GROUP {
        return V::call(inlined!(move || rotate_short::<V, UNDOES>(&mut lines[..len], key)));
    }
    // Groups that overlap much leave a lone value's energy uneven, which a third pass mends.
    let passes = if (1..=GROUP / 2).contains(&(len % GROUP)) { 3 } else { 2 };
    for pass in 0..passes {
        let pass = in_order::<UNDOES>(pass, passes);
        let (lines, key, ahead) = (&mut *lines, key.child(pass as u64), &mut *ahead);
        match (pass, len) {
            (0 | 2, _) => V::call(inlined!(move || near_pass::<V, UNDOES>(lines, len, key, ahead))),
            // A full tile has a copy of its own, whose addresses are constants.
            (_, MOST) => V::call(inlined!(move || far_pass::<V, UNDOES>(lines, MOST, key, ahead))),
            _ => V::call(inlined!(move || far_pass::<V, UNDOES>(lines, len, key, ahead))),
        }
    }
}

#[inline(always)]
fn near_pass<V: Vector, const UNDOES: bool>(
    lines: &mut [Line; MOST],
    len: usize,
    key: Key,
    ahead: &mut Ahead,
) {
    let groups = len.div_ceil(GROUP);
    for group in 0..groups {
        let group = in_order::<UNDOES>(group, groups);
        let lines = &mut lines[(group * GROUP).min(len - GROUP)..][..GROUP];
        transform::<V, UNDOES, false>(lines, inlined!(|k| k), key.draw(group as u64));
        ahead.fetch_row();
    }
}

#[inline(always)]
fn far_pass<V: Vector, const UNDOES: bool>(
    lines: &mut [Line; MOST],
    len: usize,
    key: Key,
    ahead: &mut Ahead,
) {
    let groups = len.div_ceil(GROUP).min(MOST / GROUP);
    // In 65,536ths of a vector. If it is less than one, evenly spaced vectors are in two groups.
    let pace = (len << 16).div_ceil(groups * GROUP);
    for group in 0..groups {
        let group = in_order::<UNDOES>(group, groups);
        let place = inlined!(|k: usize| (((group + k * groups) * pace) >> 16) % MOST);
        transform::<V, UNDOES, true>(lines, place, key.draw(group as u64));
        ahead.fetch_row();
    }
}

/// Rotates one group, whose vectors lie at these places.
///
/// A transform down 16 vectors is one within each four of them, and one across those fours. Four
/// vectors fit in the registers of AVX2, and a group does not.
#[inline(always)]
fn transform<V: Vector, const UNDOES: bool, const IS_FAR: bool>(
    lines: &mut [Line],
    place: impl Fn(usize) -> usize,
    draw: u64,
) {
    let [outer, inner] = [draw as usize % PLACES, (draw >> 8) as usize % PLACES];
    let (turns, outer, inner) =
        (&TURNS[outer..][..GROUP / 2], &QUARTERS[outer..][..GROUP], &QUARTERS[inner..][..GROUP]);
    let factors = inlined!(|factors: &Factors| V::from_words(bytemuck::cast_ref(&factors.0)));
    // The group's first step, or its last if it is undone.
    let end = inlined!(|mut vectors: [V; 4], four: usize| {
        if IS_FAR {
            unrolled!(|pair in 0, 1| {
                let [cosine, sine] = &turns[2 * four + pair];
                [vectors[2 * pair], vectors[2 * pair + 1]] =
                    turn([vectors[2 * pair], vectors[2 * pair + 1]], [factors(cosine), factors(sine)]);
            });
        } else {
            unrolled!(|i| vectors[i] = vectors[i].short_scale(factors(&outer[4 * four + i])));
        }
        vectors
    });
    let rest = inlined!(|vectors| if IS_FAR { upper_stage(vectors) } else { hadamard(vectors) });

    let mut fours = [[V::splat(0.0); 4]; 4];
    unrolled!(|four| {
        let mut vectors = [V::splat(0.0); 4];
        unrolled!(|i| vectors[i] = V::load(&lines[place(4 * four + i)].0));
        fours[four] = if UNDOES { hadamard(vectors) } else { rest(end(vectors, four)) };
    });
    spill(&mut fours);
    unrolled!(|i| {
        let mut vectors = hadamard([fours[0][i], fours[1][i], fours[2][i], fours[3][i]]);
        unrolled!(|four| {
            let k = 4 * four + i;
            // Between them, the two deals cross every bit of a lane's number.
            let (distance, signs) =
                (if IS_FAR { k % 8 + k / 8 * 16 } else { 2 * k }, factors(&inner[k]));
            vectors[four] = match UNDOES {
                false => vectors[four].short_exchange(distance).short_scale(signs),
                true => vectors[four].short_scale(signs).short_exchange(distance),
            };
        });
        vectors = hadamard(vectors);
        unrolled!(|four| fours[four][i] = vectors[four]);
    });
    spill(&mut fours);
    unrolled!(|four| {
        let vectors = if UNDOES { end(rest(fours[four]), four) } else { hadamard(fours[four]) };
        unrolled!(|i| lines[place(4 * four + i)].0 = vectors[i].to_array());
    });
}

#[inline(always)]
fn hadamard<V: Vector>([a, b, c, d]: [V; 4]) -> [V; 4] {
    upper_stage([a.short_add(b), a.short_sub(b), c.short_add(d), c.short_sub(d)])
}

#[inline(always)]
fn upper_stage<V: Vector>([a, b, c, d]: [V; 4]) -> [V; 4] {
    [a.short_add(c), b.short_add(d), a.short_sub(c), b.short_sub(d)]
}

/// Mixes two vectors. It is its own transpose.
#[inline(always)]
fn turn<V: Vector>([a, b]: [V; 2], [cosine, sine]: [V; 2]) -> [V; 2] {
    [
        a.short_scale(cosine).short_add(b.short_scale(sine)),
        a.short_scale(sine).short_sub(b.short_scale(cosine)),
    ]
}

/// Stores a group that does not fit in the registers. Left to itself, the compiler would mingle
/// the phases and spill several times as much.
#[inline(always)]
fn spill<V: Vector>(group: &mut [[V; 4]; 4]) {
    if !V::HOLDS_GROUP {
        std::hint::black_box(group);
    }
}

/// Fewer vectors than a group are turned in pairs, in so many rounds.
const SHORT_ROUNDS: usize = 4;
/// The cosine and sine of those turns.
const SHORT_TURN: [i16; 2] = [26_214, 19_661];
/// Those of each stage of [`mix_lanes`]. Two are uneven, so that results lie on no lattice.
const LANE_TURNS: [[i16; 2]; 5] =
    [[23_170, 23_171], [20_470, 25_587], [23_171, 23_170], [25_170, 20_981], [23_170, 23_171]];
const SIGN_PLACES: usize = 1024;
static SIGNS: [i16; SIGN_PLACES + GROUP * SHORTS] = {
    let (mut signs, mut i) = ([0; _], 0);
    while i < signs.len() {
        signs[i] = [1, -1][Key(0).draw(i as u64) as usize % 2];
        i += 1;
    }
    signs
};

/// A round gives each vector signs and mixes its lanes, and then turns it with a later vector.
#[inline(always)]
fn rotate_short<V: Vector, const UNDOES: bool>(lines: &mut [Line], key: Key) {
    let len = lines.len();
    for half in 0..2 * SHORT_ROUNDS {
        let half = in_order::<UNDOES>(half, 2 * SHORT_ROUNDS);
        let round = half / 2;
        if half.is_multiple_of(2) {
            let signs =
                SIGNS[key.draw(round as u64) as usize % SIGN_PLACES..].as_chunks::<SHORTS>().0;
            for (line, signs) in lines.iter_mut().zip(signs) {
                let (vector, signs) = (V::load(&line.0), V::from_words(bytemuck::cast_ref(signs)));
                line.0 = match UNDOES {
                    false => mix_lanes(vector.short_mul(signs)),
                    true => mix_lanes(vector).short_mul(signs),
                }
                .to_array();
            }
        } else if len > 1 {
            let distance = ((1 << round) % len).max(1);
            let angle = [V::splat_short(SHORT_TURN[0]), V::splat_short(SHORT_TURN[1])];
            for first in 0..len {
                let first = in_order::<UNDOES>(first, len);
                let second =
                    if first + distance < len { first + distance } else { first + distance - len };
                let [a, b] = turn([V::load(&lines[first].0), V::load(&lines[second].0)], angle);
                (lines[first].0, lines[second].0) = (a.to_array(), b.to_array());
            }
        }
    }
}

/// It is its own inverse.
#[inline(always)]
fn mix_lanes<V: Vector>(mut vector: V) -> V {
    static COSINES: [Factors; LANE_TURNS.len()] = {
        let (mut table, mut i) = ([Factors([0; _]); _], 0);
        while i < table.len() * SHORTS {
            let (stage, lane) = (i / SHORTS, i % SHORTS);
            table[stage].0[lane] = LANE_TURNS[stage][0] * [1, -1][lane >> stage & 1];
            i += 1;
        }
        table
    };
    unrolled!(|stage in 0, 1, 2, 3, 4| {
        let own = vector.short_scale(V::from_words(bytemuck::cast_ref(&COSINES[stage].0)));
        let sine = V::splat_short(LANE_TURNS[stage][1]);
        vector = own.short_add(vector.short_exchange(1 << stage).short_scale(sine));
    });
    vector
}

#[inline(always)]
fn in_order<const BACKWARDS: bool>(index: usize, count: usize) -> usize {
    if BACKWARDS { count - 1 - index } else { index }
}

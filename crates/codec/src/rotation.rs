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

use std::hint::black_box;

use bytemuck::{Pod, Zeroable, cast_ref};

use crate::memory::Ahead;
use crate::random::Key;
use crate::simd::{Line, SHORTS, Shorts, Vector, inlined, unrolled};

/// The most vectors.
pub const MOST: usize = 128;
/// What the rotation's input should have. The rest of a short's range is room for rounding.
pub const NORM: f32 = 32_000.0;

const GROUP: usize = 16;
/// A draw picks one of so many places in a table.
const PLACES: usize = 32;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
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

/// All the constants that a device's rotation needs.
pub fn tables() -> [&'static [u8]; 5] {
    use bytemuck::cast_slice as bytes;
    [bytes(&QUARTERS), bytes(&TURNS), bytes(&SIGNS), bytes(&LANE_TURNS), bytes(&SHORT_TURN)]
}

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
    let (groups, draws) = (len.div_ceil(GROUP), draws(key));
    for group in 0..groups {
        let group = in_order::<UNDOES>(group, groups);
        let lines = &mut lines[(group * GROUP).min(len - GROUP)..][..GROUP];
        transform::<V::Register, UNDOES, false>(lines, inlined!(|k| k), draws[group]);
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
    let (groups, draws) = (len.div_ceil(GROUP).min(MOST / GROUP), draws(key));
    // In 65,536ths of a vector. If it is less than one, evenly spaced vectors are in two groups.
    let pace = (len << 16).div_ceil(groups * GROUP);
    for group in 0..groups {
        let group = in_order::<UNDOES>(group, groups);
        let place = inlined!(|k: usize| (((group + k * groups) * pace) >> 16) % MOST);
        transform::<V::Register, UNDOES, true>(lines, place, draws[group]);
        ahead.fetch_row();
    }
}

/// For each group. They are drawn first, or each group would wait for its own.
#[inline(always)]
fn draws(key: Key) -> [u64; MOST / GROUP] {
    let mut draws = [0; _];
    unrolled!(|group in 0, 1, 2, 3, 4, 5, 6, 7| draws[group] = black_box(key.draw(group as u64)));
    draws
}

/// Rotates one group, whose vectors lie at these places.
///
/// Only the deal joins a vector's registers. So each side of it is done for one register of all 16
/// vectors at a time, which is as much as AVX2 can hold.
#[inline(always)]
fn transform<R: Shorts, const UNDOES: bool, const IS_FAR: bool>(
    lines: &mut [Line],
    place: impl Fn(usize) -> usize,
    draw: u64,
) {
    let [outer, inner] = [draw as usize % PLACES, (draw >> 8) as usize % PLACES];
    let (turns, outer, inner) =
        (&TURNS[outer..][..GROUP / 2], &QUARTERS[outer..][..GROUP], &QUARTERS[inner..][..GROUP]);
    let factors = inlined!(|factors: &Factors, part| R::load_part(cast_ref(factors), part));
    // The group's first stages, or its last if it is undone, within one four of its vectors.
    let end = inlined!(|mut vectors: [R; 4], four: usize, part: usize| {
        let rest = inlined!(|them| if IS_FAR { upper_stage(them) } else { hadamard(them) });
        vectors = if UNDOES { rest(vectors) } else { vectors };
        if IS_FAR {
            unrolled!(|pair in 0, 1| {
                let [cosine, sine] = &turns[2 * four + pair];
                let angle = [factors(cosine, part), factors(sine, part)];
                [vectors[2 * pair], vectors[2 * pair + 1]] =
                    turn([vectors[2 * pair], vectors[2 * pair + 1]], angle);
            });
        } else {
            unrolled!(|i| vectors[i] = vectors[i].short_scale(factors(&outer[4 * four + i], part)));
        }
        if UNDOES { vectors } else { rest(vectors) }
    });

    let blank = R::load_part(&Line::zeroed(), 0);
    let (width, mut dealt) = (SHORTS / R::PARTS, [[blank; GROUP]; 2]);
    unrolled!(|part in 0, 1| if part < R::PARTS {
        let mut fours = [[blank; 4]; 4];
        unrolled!(|four| {
            let mut vectors = [blank; 4];
            unrolled!(|i| vectors[i] = R::load_part(&lines[place(4 * four + i)], part));
            fours[four] = if UNDOES { hadamard(vectors) } else { end(vectors, four, part) };
        });
        unrolled!(|i| {
            let vectors = hadamard([fours[0][i], fours[1][i], fours[2][i], fours[3][i]]);
            unrolled!(|four| {
                // Between them, the two deals cross every bit of a lane's number.
                let k = 4 * four + i;
                let distance = if IS_FAR { k % 8 + k / 8 * 16 } else { 2 * k };
                let (to, distance) = (part ^ (distance / width), distance % width);
                dealt[to][k] = match UNDOES {
                    false => vectors[four].short_exchange(distance).short_scale(factors(&inner[k], to)),
                    true => vectors[four].short_scale(factors(&inner[k], part)).short_exchange(distance),
                };
            });
        });
    });
    unrolled!(|part in 0, 1| if part < R::PARTS {
        // The part that was dealt last is still in the registers.
        let part = R::PARTS - 1 - part;
        let (dealt, mut fours) = (dealt[part], [[blank; 4]; 4]);
        unrolled!(|i| fours[i] = hadamard([dealt[i], dealt[4 + i], dealt[8 + i], dealt[12 + i]]));
        unrolled!(|four| {
            let vectors = [fours[0][four], fours[1][four], fours[2][four], fours[3][four]];
            let vectors = if UNDOES { end(vectors, four, part) } else { hadamard(vectors) };
            unrolled!(|i| vectors[i].store_part(&mut lines[place(4 * four + i)], part));
        });
    });
}

#[inline(always)]
fn hadamard<R: Shorts>([a, b, c, d]: [R; 4]) -> [R; 4] {
    upper_stage([a.short_add(b), a.short_sub(b), c.short_add(d), c.short_sub(d)])
}

#[inline(always)]
fn upper_stage<R: Shorts>([a, b, c, d]: [R; 4]) -> [R; 4] {
    [a.short_add(c), b.short_add(d), a.short_sub(c), b.short_sub(d)]
}

/// Mixes two vectors. It is its own transpose.
#[inline(always)]
fn turn<R: Shorts>([a, b]: [R; 2], [cosine, sine]: [R; 2]) -> [R; 2] {
    [
        a.short_scale(cosine).short_add(b.short_scale(sine)),
        a.short_scale(sine).short_sub(b.short_scale(cosine)),
    ]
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
                let (vector, signs) = (V::load(&line.0), V::from_words(cast_ref(signs)));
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
        let own = vector.short_scale(V::from_words(cast_ref(&COSINES[stage].0)));
        let sine = V::splat_short(LANE_TURNS[stage][1]);
        vector = own.short_add(vector.short_exchange(1 << stage).short_scale(sine));
    });
    vector
}

#[inline(always)]
fn in_order<const BACKWARDS: bool>(index: usize, count: usize) -> usize {
    if BACKWARDS { count - 1 - index } else { index }
}

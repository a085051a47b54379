//! A random rotation that makes any block look Gaussian, so that one fixed grid suits them all.
//!
//! Picture the block as 16 vectors of 16 lanes. Adding two vectors is cheap and mixing lanes is
//! not, so all the arithmetic runs down the lanes, and a *deal* in between gives one of each lane's
//! values to every lane.
//!
//! 1. Random signs.
//! 2. A Hadamard transform down each lane, a deal, and another: a 256-point Hadamard matrix.
//! 3. A deal, and three *turns*, which map pairs `(a, b)` to `(a + t b, t a - b)` for `t = ±0.7` or
//!    so. Without them, a block with one large value comes out as two spikes instead of a bell,
//!    and its small values are biased.
//!
//! Each of these is its own transpose. Nothing is normalised: see [`Rotation::gain`].

use std::array::from_fn;

use crate::random::Key;
use crate::simd::{LANES, Line, Vector};

/// The size of `t` in each turn. They differ so that few sums of their products coincide.
const TURNS: [f32; 3] = [0.7, 0.8, 0.62];

/// For each of the two deals, the distance at which each vector exchanges its lanes. In the plain
/// order 0, 1, 2... some pairs of values stay proportional through all the turns, and are biased.
/// These came from a search for the least correlation between any two values.
const DEALS: [[usize; LANES]; 2] = [
    [0, 13, 12, 9, 8, 10, 6, 1, 3, 15, 4, 7, 5, 14, 2, 11],
    [0, 2, 14, 6, 8, 13, 5, 4, 15, 7, 11, 3, 12, 1, 9, 10],
];

/// A block's key picks a place in a table for each `GROUP` vectors of signs, and one for each turn.
const GROUP: usize = 4;
const SIGN_PLACE_BITS: usize = 10;
const TURN_PLACE_BITS: usize = 4;

type TurnTable = [Line; (1 << TURN_PLACE_BITS) + LANES / 2];

/// A job's random signs and values of `t`. They stay in the first-level cache.
#[derive(Debug)]
pub struct Tables {
    signs: [Line; (1 << SIGN_PLACE_BITS) / LANES + GROUP],
    turns: Option<[TurnTable; TURNS.len()]>,
}

impl Tables {
    pub fn new(key: Key, with_turns: bool) -> Box<Self> {
        fn table<const LEN: usize>(key: Key, size: f32) -> [Line; LEN] {
            let line =
                |bits: u64| Line(from_fn(|lane| if bits >> lane & 1 == 0 { size } else { -size }));
            from_fn(|index| line(key.draw(index as u64)))
        }
        let turns = from_fn(|turn| table(key.child(turn as u64 + 1), TURNS[turn]));
        Box::new(Self { signs: table(key.child(0), 1.0), turns: with_turns.then_some(turns) })
    }
}

/// The rotation of one block of `N` vectors at one step.
#[derive(Clone, Copy)]
pub struct Rotation<'a, const N: usize> {
    tables: &'a Tables,
    key: Key,
}

impl<'a, const N: usize> Rotation<'a, N> {
    /// A short block has room for fewer sums down a lane, so it is rotated twice.
    const IS_SHORT: bool = N < LANES;

    #[inline(always)]
    pub fn new(tables: &'a Tables, key: Key) -> Self {
        Self { tables, key }
    }

    /// The factor by which `apply` multiplies a block's energy, and so does `undo`.
    #[inline(always)]
    pub fn gain(self) -> f32 {
        let mut gain = (N * N) as f32;
        if self.tables.turns.is_some() {
            for t in TURNS.into_iter().take(N.ilog2() as usize) {
                gain *= 1.0 + t * t;
            }
        }
        if Self::IS_SHORT { gain * gain } else { gain }
    }

    #[inline(always)]
    pub fn apply<V: Vector>(self, block: &mut [V; N]) {
        self.forwards(block);
        if Self::IS_SHORT {
            self.second().forwards(block);
        }
    }

    #[inline(always)]
    pub fn undo<V: Vector>(self, block: &mut [V; N]) {
        V::call(
            #[inline(always)]
            || {
                if Self::IS_SHORT {
                    self.second().backwards(block);
                }
                self.backwards(block);
            },
        );
    }

    #[inline(always)]
    fn second(self) -> Self {
        Self::new(self.tables, self.key.child(0))
    }

    /// Does as much as it can to one group of vectors before the next, since a group fits in the
    /// registers of AVX2 and a block does not.
    #[inline(always)]
    fn forwards<V: Vector>(self, block: &mut [V; N]) {
        for group in 0..N / GROUP {
            self.flip(block, group);
            hadamard_within(block, group);
        }
        hadamard_deal_hadamard_across(block);
        for group in 0..N / GROUP {
            hadamard_within(block, group);
            deal_within(block, group);
            self.turn(block, 0, 2 * group);
            self.turn(block, 1, 2 * group);
        }
        for group in 0..N / GROUP {
            self.turn(block, 2, 2 * group);
        }
    }

    #[inline(always)]
    fn backwards<V: Vector>(self, block: &mut [V; N]) {
        for group in 0..N / GROUP {
            self.turn(block, 2, 2 * group);
        }
        for group in 0..N / GROUP {
            self.turn(block, 1, 2 * group);
            self.turn(block, 0, 2 * group);
            deal_within(block, group);
            hadamard_within(block, group);
        }
        hadamard_deal_hadamard_across(block);
        for group in 0..N / GROUP {
            hadamard_within(block, group);
            self.flip(block, group);
        }
    }

    #[inline(always)]
    fn flip<V: Vector>(self, block: &mut [V; N], group: usize) {
        let place = self.place(group * SIGN_PLACE_BITS, SIGN_PLACE_BITS);
        let signs = bytemuck::cast_slice::<_, f32>(&self.tables.signs)[place..].as_chunks().0;
        for i in 0..GROUP {
            block[group * GROUP + i] = block[group * GROUP + i].mul(V::load(&signs[i]));
        }
    }

    /// Turns two of the pairs whose vectors are `2^turn` apart.
    #[inline(always)]
    fn turn<V: Vector>(self, block: &mut [V; N], turn: usize, first_pair: usize) {
        let span = 1 << turn;
        let Some(turns) = self.tables.turns.as_ref().filter(|_| span < N) else { return };
        let first_bit = LANES / GROUP * SIGN_PLACE_BITS + turn * TURN_PLACE_BITS;
        let factors = &turns[turn][self.place(first_bit, TURN_PLACE_BITS)..];
        for pair in first_pair..first_pair + 2 {
            let i = pair / span * 2 * span + pair % span;
            let (a, b, t) = (block[i], block[i + span], V::load(&factors[pair].0));
            (block[i], block[i + span]) = (t.mul_add(b, a), t.mul_sub(a, b));
        }
    }

    #[inline(always)]
    fn place(self, first_bit: usize, bits: usize) -> usize {
        (self.key.0 >> first_bit) as usize % (1 << bits)
    }
}

#[inline(always)]
fn butterfly<V: Vector, const N: usize>(block: &mut [V; N], i: usize, j: usize) {
    if j < N {
        (block[i], block[j]) = (block[i].add(block[j]), block[i].sub(block[j]));
    }
}

/// A Hadamard transform of up to four vectors, `span` apart.
#[inline(always)]
fn hadamard<V: Vector, const N: usize>(block: &mut [V; N], first: usize, span: usize) {
    let [a, b, c, d] = [first, first + span, first + 2 * span, first + 3 * span];
    butterfly(block, a, b);
    butterfly(block, c, d);
    butterfly(block, a, c);
    butterfly(block, b, d);
}

/// Half of a transform down the lanes. The other half runs across the groups.
#[inline(always)]
fn hadamard_within<V: Vector, const N: usize>(block: &mut [V; N], group: usize) {
    hadamard(block, group * GROUP, 1);
}

#[inline(always)]
fn hadamard_deal_hadamard_across<V: Vector, const N: usize>(block: &mut [V; N]) {
    for first in 0..GROUP {
        hadamard(block, first, GROUP);
        for group in 0..N / GROUP {
            let i = group * GROUP + first;
            block[i] = block[i].exchange(DEALS[0][i]);
        }
        hadamard(block, first, GROUP);
    }
}

#[inline(always)]
fn deal_within<V: Vector, const N: usize>(block: &mut [V; N], group: usize) {
    for i in group * GROUP..(group + 1) * GROUP {
        block[i] = block[i].exchange(DEALS[1][i]);
    }
}

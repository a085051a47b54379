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

    #[inline(always)]
    fn forwards<V: Vector>(self, block: &mut [V; N]) {
        self.flip(block);
        hadamard(block);
        deal(block, 0);
        hadamard(block);
        deal(block, 1);
        if let Some(turns) = &self.tables.turns {
            turn::<V, N, 1>(block, self.factors(turns, 0));
            turn::<V, N, 2>(block, self.factors(turns, 1));
            turn::<V, N, 4>(block, self.factors(turns, 2));
        }
    }

    #[inline(always)]
    fn backwards<V: Vector>(self, block: &mut [V; N]) {
        if let Some(turns) = &self.tables.turns {
            turn::<V, N, 4>(block, self.factors(turns, 2));
            turn::<V, N, 2>(block, self.factors(turns, 1));
            turn::<V, N, 1>(block, self.factors(turns, 0));
        }
        deal(block, 1);
        hadamard(block);
        deal(block, 0);
        hadamard(block);
        self.flip(block);
    }

    #[inline(always)]
    fn flip<V: Vector>(self, block: &mut [V; N]) {
        let signs: &[f32] = bytemuck::cast_slice(&self.tables.signs);
        for i in 0..N {
            let place = self.place(i / GROUP * SIGN_PLACE_BITS, SIGN_PLACE_BITS);
            block[i] = block[i].mul(V::load(&signs[place..].as_chunks().0[i % GROUP]));
        }
    }

    #[inline(always)]
    fn factors(self, turns: &'a [TurnTable; 3], turn: usize) -> &'a [Line] {
        let first_bit = LANES / GROUP * SIGN_PLACE_BITS + turn * TURN_PLACE_BITS;
        &turns[turn][self.place(first_bit, TURN_PLACE_BITS)..]
    }

    #[inline(always)]
    fn place(self, first_bit: usize, bits: usize) -> usize {
        (self.key.0 >> first_bit) as usize % (1 << bits)
    }
}

/// The first vector of a pair whose vectors are `span` apart.
#[inline(always)]
fn first_of(pair: usize, span: usize) -> usize {
    pair / span * 2 * span + pair % span
}

#[inline(always)]
fn turn<V: Vector, const N: usize, const SPAN: usize>(block: &mut [V; N], factors: &[Line]) {
    if SPAN < N {
        for pair in 0..N / 2 {
            let i = first_of(pair, SPAN);
            let (a, b, t) = (block[i], block[i + SPAN], V::load(&factors[pair].0));
            (block[i], block[i + SPAN]) = (t.mul_add(b, a), t.mul_sub(a, b));
        }
    }
}

#[inline(always)]
fn butterflies<V: Vector, const N: usize, const SPAN: usize>(block: &mut [V; N]) {
    if SPAN < N {
        for pair in 0..N / 2 {
            let i = first_of(pair, SPAN);
            let (a, b) = (block[i], block[i + SPAN]);
            (block[i], block[i + SPAN]) = (a.add(b), a.sub(b));
        }
    }
}

#[inline(always)]
fn hadamard<V: Vector, const N: usize>(block: &mut [V; N]) {
    butterflies::<V, N, 1>(block);
    butterflies::<V, N, 2>(block);
    butterflies::<V, N, 4>(block);
    butterflies::<V, N, 8>(block);
}

#[inline(always)]
fn deal<V: Vector, const N: usize>(block: &mut [V; N], deal: usize) {
    for i in 1..N {
        block[i] = block[i].exchange(DEALS[deal][i]);
    }
}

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

/// Each byte of a block's key picks a place in a table: four for the signs, then one a turn.
const SIGN_PLACES: usize = 64;
const TURN_PLACES: usize = 16;

type TurnTable = [Line; TURN_PLACES + LANES / 2];

/// A job's random signs and values of `t`. They stay in the first-level cache.
#[derive(Debug)]
pub struct Tables {
    signs: [Line; SIGN_PLACES + 4],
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
        if Self::IS_SHORT {
            self.second().backwards(block);
        }
        self.backwards(block);
    }

    #[inline(always)]
    fn second(self) -> Self {
        Self::new(self.tables, self.key.child(0))
    }

    #[inline(always)]
    fn forwards<V: Vector>(self, block: &mut [V; N]) {
        self.flip(block);
        hadamard(block);
        deal(block, 1);
        hadamard(block);
        deal(block, LANES / N);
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
        deal(block, LANES / N);
        hadamard(block);
        deal(block, 1);
        hadamard(block);
        self.flip(block);
    }

    #[inline(always)]
    fn flip<V: Vector>(self, block: &mut [V; N]) {
        for i in 0..N {
            let signs = &self.tables.signs[self.place(i / 4, SIGN_PLACES) + i % 4];
            block[i] = block[i].mul(V::load(&signs.0));
        }
    }

    #[inline(always)]
    fn factors(self, turns: &'a [TurnTable; 3], turn: usize) -> &'a [Line] {
        &turns[turn][self.place(4 + turn, TURN_PLACES)..]
    }

    #[inline(always)]
    fn place(self, byte: usize, places: usize) -> usize {
        (self.key.0 >> (8 * byte)) as usize % places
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

/// Vector `i` exchanges lanes `i * stride` apart.
#[inline(always)]
fn deal<V: Vector, const N: usize>(block: &mut [V; N], stride: usize) {
    for i in 1..N {
        block[i] = block[i].exchange(i * stride);
    }
}

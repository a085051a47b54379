//! A random rotation that makes any block look Gaussian, so that one fixed grid suits them all.
//!
//! Picture the block as 16 vectors of 16 lanes. Adding two vectors is cheap and mixing lanes is
//! not, so all the arithmetic runs down the lanes, in *stages* that pair the vectors off and map
//! each pair `(a, b)` to `(a + t b, t a - b)`. Between stages, a *deal* gives one of each lane's
//! values to every lane.
//!
//! 1. Four stages with `t = ±1` at random: a Hadamard transform with random signs.
//! 2. A deal, and four stages with `t = 1`. Every value has now reached all 256 places.
//! 3. A deal, and three *turns*: stages with `t = ±0.7` or so. Without them, a block with one
//!    large value comes out as two spikes instead of a bell, and its small values are biased.
//!
//! Every stage and deal is its own transpose. Nothing is normalised: see [`Rotation::gain`].

use std::array::from_fn;

use crate::random::Key;
use crate::simd::{LANES, Line, Vector};

/// The size of `t` in each turn. They differ so that few sums of their products coincide.
const TURNS: [f32; 3] = [0.7, 0.8, 0.62];

/// The bits of a block's key that say where in a table one stage finds its `t`.
const SIGN_CHOICE_BITS: u32 = 6;
const TURN_CHOICE_BITS: u32 = 4;
const PAIRS: usize = LANES / 2;

/// A job's random values of `t`, from which each block picks, so that it need draw only one word.
#[derive(Debug)]
pub struct Tables {
    signs: [Line; (1 << SIGN_CHOICE_BITS) + PAIRS],
    turns: Option<[[Line; (1 << TURN_CHOICE_BITS) + PAIRS]; TURNS.len()]>,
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
    choices: u64,
}

impl<'a, const N: usize> Rotation<'a, N> {
    /// A short block has room for fewer stages, so it goes through them twice.
    const IS_SHORT: bool = N < LANES;

    #[inline(always)]
    pub fn new(tables: &'a Tables, key: Key) -> Self {
        Self { tables, choices: key.0 }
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
        Self::new(self.tables, Key(self.choices).child(0))
    }

    #[inline(always)]
    fn forwards<V: Vector>(self, block: &mut [V; N]) {
        self.flip(block);
        hadamard(block);
        deal(block, 1);
        hadamard(block);
        deal(block, LANES / N);
        if let Some(turns) = &self.tables.turns {
            stage::<V, N, 1>(block, self.turn(turns, 0));
            stage::<V, N, 2>(block, self.turn(turns, 1));
            stage::<V, N, 4>(block, self.turn(turns, 2));
        }
    }

    #[inline(always)]
    fn backwards<V: Vector>(self, block: &mut [V; N]) {
        if let Some(turns) = &self.tables.turns {
            stage::<V, N, 4>(block, self.turn(turns, 2));
            stage::<V, N, 2>(block, self.turn(turns, 1));
            stage::<V, N, 1>(block, self.turn(turns, 0));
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
            let signs = &self.tables.signs[self.choice(i / 4, SIGN_CHOICE_BITS) + i % 4];
            block[i] = block[i].mul(V::load(&signs.0));
        }
    }

    #[inline(always)]
    fn turn<const LEN: usize>(self, turns: &'a [[Line; LEN]; 3], turn: usize) -> &'a [Line] {
        &turns[turn][self.choice(4 + turn, TURN_CHOICE_BITS)..]
    }

    #[inline(always)]
    fn choice(self, byte: usize, bits: u32) -> usize {
        (self.choices >> (8 * byte)) as usize % (1 << bits)
    }
}

/// The first vector of a pair whose vectors are `span` apart.
#[inline(always)]
fn first_of(pair: usize, span: usize) -> usize {
    pair / span * 2 * span + pair % span
}

#[inline(always)]
fn stage<V: Vector, const N: usize, const SPAN: usize>(block: &mut [V; N], factors: &[Line]) {
    if SPAN < N {
        for pair in 0..N / 2 {
            let i = first_of(pair, SPAN);
            let (a, b, t) = (block[i], block[i + SPAN], V::load(&factors[pair].0));
            (block[i], block[i + SPAN]) = (t.mul_add(b, a), t.mul_sub(a, b));
        }
    }
}

#[inline(always)]
fn plain_stage<V: Vector, const N: usize, const SPAN: usize>(block: &mut [V; N]) {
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
    plain_stage::<V, N, 1>(block);
    plain_stage::<V, N, 2>(block);
    plain_stage::<V, N, 4>(block);
    plain_stage::<V, N, 8>(block);
}

#[inline(always)]
fn deal<V: Vector, const N: usize>(block: &mut [V; N], stride: usize) {
    for i in 1..N {
        block[i] = block[i].exchange(i * stride);
    }
}

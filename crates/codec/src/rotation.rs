//! A random rotation that makes any block look Gaussian, so that one fixed grid suits them all.
//!
//! Picture the block as 16 vectors of 16 lanes. Adding two vectors is cheap and mixing lanes is
//! not, so all the arithmetic runs down the lanes:
//!
//! 1. Random signs.
//! 2. A Hadamard transform down each lane.
//! 3. Vector `i` exchanges lanes `i` apart, which deals each lane's values out to all the lanes.
//! 4. A Hadamard transform down each lane. Steps 2 to 4 amount to a 256-point Hadamard matrix.
//! 5. One more, whose first stage turns each pair of values through a random angle. Without it, a
//!    block with one large value would come out as two spikes instead of a bell.
//!
//! Nothing is normalised: the block's energy grows by [`Rotation::gain`].

use crate::random::Key;
use crate::simd::{LANES, Vector};

/// The number of places in the table at which a block's angles may start.
const STARTS: usize = 32;

#[derive(Clone, Copy, Debug, Default)]
#[repr(align(64))]
struct Turn {
    cos: [f32; LANES],
    sin: [f32; LANES],
}

/// A job's table of random angles.
#[derive(Debug)]
pub struct Turns([Turn; STARTS + LANES / 2]);

impl Turns {
    /// Normalises points drawn from a disc, since `sin` and `cos` differ from system to system.
    pub fn new(key: Key) -> Box<Self> {
        let coordinate = |bits: u64| (f64::from(bits as i32) + 0.5) / f64::from(i32::MAX);
        let mut points = (0..)
            .map(|position| key.draw(position))
            .map(|bits| (coordinate(bits), coordinate(bits >> 32)))
            .map(|(x, y)| (x, y, (x * x + y * y).sqrt()))
            .filter(|&(.., radius)| radius < 1.0);
        let mut turns = Box::new(Self([Turn::default(); _]));
        for turn in &mut turns.0 {
            for (lane, (x, y, radius)) in (0..LANES).zip(&mut points) {
                (turn.cos[lane], turn.sin[lane]) = ((x / radius) as f32, (y / radius) as f32);
            }
        }
        turns
    }
}

/// The rotation of one block of `N` vectors at one step.
pub struct Rotation<'a, const N: usize> {
    rounds: [Round<'a, N>; 2],
}

#[derive(Clone, Copy)]
struct Round<'a, const N: usize> {
    signs: [u16; LANES],
    turns: Option<&'a [Turn]>,
    /// Vector `i` exchanges lanes `i * stride` apart.
    stride: usize,
}

impl<'a, const N: usize> Rotation<'a, N> {
    /// With fewer vectors than lanes, one round reaches only `N` of the lanes.
    const ROUNDS: usize = if N == LANES { 1 } else { 2 };

    #[inline(always)]
    pub fn new(key: Key, turns: Option<&'a Turns>) -> Self {
        Self { rounds: [Round::new(key, turns, 1), Round::new(key.child(5), turns, LANES / N)] }
    }

    #[inline(always)]
    pub fn gain(&self) -> f32 {
        let round = if self.rounds[0].turns.is_some() { N * N * N / 2 } else { N * N };
        round.pow(Self::ROUNDS as u32) as f32
    }

    #[inline(always)]
    pub fn apply<V: Vector>(&self, block: &mut [V; N]) {
        for round in 0..Self::ROUNDS {
            self.rounds[round].apply(block);
        }
    }

    /// The transpose, which undoes `apply` but for the gain.
    #[inline(always)]
    pub fn undo<V: Vector>(&self, block: &mut [V; N]) {
        for round in (0..Self::ROUNDS).rev() {
            self.rounds[round].undo(block);
        }
    }
}

impl<'a, const N: usize> Round<'a, N> {
    #[inline(always)]
    fn new(key: Key, turns: Option<&'a Turns>, stride: usize) -> Self {
        let signs = bytemuck::cast([key.draw(0), key.draw(1), key.draw(2), key.draw(3)]);
        let start = key.0 as usize % STARTS;
        Self { signs, turns: turns.map(|turns| &turns.0[start..start + N / 2]), stride }
    }

    #[inline(always)]
    fn apply<V: Vector>(&self, block: &mut [V; N]) {
        self.negate(block);
        self.hadamard(block);
        if let Some(turns) = self.turns {
            turn(block, turns);
            butterflies(block, N / 2);
        }
    }

    #[inline(always)]
    fn undo<V: Vector>(&self, block: &mut [V; N]) {
        if let Some(turns) = self.turns {
            butterflies(block, N / 2);
            turn(block, turns);
        }
        self.hadamard(block);
        self.negate(block);
    }

    #[inline(always)]
    fn negate<V: Vector>(&self, block: &mut [V; N]) {
        for i in 0..N {
            block[i] = block[i].negate(self.signs[i]);
        }
    }

    /// Steps 2 to 4, which are their own transpose.
    #[inline(always)]
    fn hadamard<V: Vector>(&self, block: &mut [V; N]) {
        butterflies(block, N);
        for i in 1..N {
            block[i] = block[i].exchange(i * self.stride);
        }
        butterflies(block, N);
    }
}

/// Mirrors each pair as it turns it, which makes this its own inverse.
#[inline(always)]
fn turn<V: Vector, const N: usize>(block: &mut [V; N], turns: &[Turn]) {
    for i in 0..N / 2 {
        let (cos, sin) = (V::load(&turns[i].cos), V::load(&turns[i].sin));
        let (a, b) = (block[i], block[i + N / 2]);
        block[i] = a.mul_add(cos, b.mul(sin));
        block[i + N / 2] = a.mul_sub(sin, b.mul(cos));
    }
}

/// A Hadamard transform down each lane, over each group of `size` vectors.
#[inline(always)]
fn butterflies<V: Vector, const N: usize>(block: &mut [V; N], size: usize) {
    stage::<V, N, 1>(block, size);
    stage::<V, N, 2>(block, size);
    stage::<V, N, 4>(block, size);
    stage::<V, N, 8>(block, size);
}

#[inline(always)]
fn stage<V: Vector, const N: usize, const SPAN: usize>(block: &mut [V; N], size: usize) {
    if SPAN < size {
        for pair in 0..N / 2 {
            let i = pair / SPAN * 2 * SPAN + pair % SPAN;
            (block[i], block[i + SPAN]) =
                (block[i].add(block[i + SPAN]), block[i].sub(block[i + SPAN]));
        }
    }
}

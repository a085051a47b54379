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
//! Each of these is its own transpose. Nothing is normalised: see [`Tables::gain`].
//!
//! The work is cut into three passes, each of which does all it can to a *group* of four vectors
//! before the next, since a group fits in the registers of AVX2 and a block does not. The first pass
//! draws its vectors from a `source` and its inverse hands them to a `sink`, so that the caller's
//! work needs no pass of its own. Both take a vector's index, and must be `inlined!`.

use std::array::from_fn;

use crate::random::Key;
use crate::simd::{LANES, Line, Vector, disguise, end_pass, inlined, unrolled};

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
    pub signs: [Line; (1 << SIGN_PLACE_BITS) / LANES + GROUP],
    /// Zero where turns are off, which only flips signs.
    pub turns: [TurnTable; TURNS.len()],
}

impl Tables {
    pub fn new(key: Key, with_turns: bool) -> Box<Self> {
        fn table<const LEN: usize>(key: Key, size: f32) -> [Line; LEN] {
            let line =
                |bits: u64| Line(from_fn(|lane| if bits >> lane & 1 == 0 { size } else { -size }));
            from_fn(|index| line(key.draw(index as u64)))
        }
        let sizes = if with_turns { TURNS } else { [0.0; _] };
        let turns = from_fn(|turn| table(key.child(turn as u64 + 1), sizes[turn]));
        Box::new(Self { signs: table(key.child(0), 1.0), turns })
    }

    /// The factor by which a rotation of `N` vectors multiplies their energy, in either direction.
    pub fn gain<const N: usize>(&self) -> f32 {
        let sizes = self.turns.iter().take(N.ilog2() as usize).map(|table| table[0].0[0]);
        let gain = sizes.fold((N * N) as f32, |gain, t| gain * (1.0 + t * t));
        if Rotation::<N>::IS_SHORT { gain * gain } else { gain }
    }
}

/// The rotation of one block of `N` vectors at one step.
#[derive(Clone, Copy)]
pub struct Rotation<'a, const N: usize> {
    tables: &'a Tables,
    pub key: Key,
}

impl<'a, const N: usize> Rotation<'a, N> {
    /// A short block has room for fewer sums down a lane, so it is rotated twice.
    const IS_SHORT: bool = N < LANES;

    #[inline(always)]
    pub fn new(tables: &'a Tables, key: Key) -> Self {
        Self { tables, key }
    }

    #[inline(always)]
    pub fn first_pass<V: Vector>(self, block: &mut [V; N], mut source: impl FnMut(usize) -> V) {
        each_group::<V, N>(inlined!(|group| {
            let signs = self.signs(group);
            let mut vectors = [V::splat(0.0); GROUP];
            unrolled!(|i| vectors[i] = source(group * GROUP + i).mul(V::load(&signs[i])));
            groups_mut(block)[group] = hadamard(vectors, GROUP);
        }));
        end_pass(block);
    }

    #[inline(always)]
    pub fn middle_pass<V: Vector>(self, block: &mut [V; N]) {
        across_groups(block);
        if Self::IS_SHORT {
            self.turns(block);
            let between = *block;
            self.last().first_pass(block, inlined!(|i| between[i]));
            across_groups(block);
        }
    }

    #[inline(always)]
    pub fn last_pass<V: Vector>(self, block: &mut [V; N]) {
        self.last().turns(block);
    }

    #[inline(always)]
    pub fn undo_last_pass<V: Vector>(self, block: &mut [V; N], source: impl FnMut(usize) -> V) {
        self.last().undo_turns(block, source);
    }

    #[inline(always)]
    pub fn undo_middle_pass<V: Vector>(self, block: &mut [V; N]) {
        if Self::IS_SHORT {
            across_groups(block);
            let mut between = *block;
            self.last().undo_first_pass(
                block,
                inlined!(|i, vector, signs| between[i] = vector.mul(signs)),
            );
            self.undo_turns(block, inlined!(|i| between[i]));
        }
        across_groups(block);
    }

    /// The sink gets a vector and the signs to multiply it by, which is free beside an addition.
    #[inline(always)]
    pub fn undo_first_pass<V: Vector>(self, block: &[V; N], mut sink: impl FnMut(usize, V, V)) {
        each_group::<V, N>(inlined!(|group| {
            let (vectors, signs) = (hadamard(groups(block)[group], GROUP), self.signs(group));
            unrolled!(|i| sink(group * GROUP + i, vectors[i], V::load(&signs[i])));
        }));
    }

    /// The second rotation of a short block, or else the only one.
    #[inline(always)]
    fn last(self) -> Self {
        if Self::IS_SHORT { Self::new(self.tables, self.key.child(0)) } else { self }
    }

    #[inline(always)]
    fn signs(self, group: usize) -> &'a [[f32; LANES]] {
        let place = self.place(group * SIGN_PLACE_BITS, SIGN_PLACE_BITS);
        bytemuck::cast_slice::<_, f32>(&self.tables.signs)[place..][..GROUP * LANES].as_chunks().0
    }

    /// The last turn joins each even group to the next, if there is one.
    #[inline(always)]
    fn turns<V: Vector>(self, block: &mut [V; N]) {
        if N == GROUP {
            return groups_mut(block)[0] = self.up_to_last_turn(block, 0);
        }
        unrolled!(|group in 0, 2| if group < N / GROUP {
            let even = self.up_to_last_turn(block, group);
            let odd = self.up_to_last_turn(block, group + 1);
            unrolled!(|i| {
                let [a, b] = self.turn([even[i], odd[i]], 2, group / 2 * GROUP + i);
                (groups_mut(block)[group][i], groups_mut(block)[group + 1][i]) = (a, b);
            });
        });
        end_pass(block);
    }

    #[inline(always)]
    fn undo_turns<V: Vector>(self, block: &mut [V; N], mut source: impl FnMut(usize) -> V) {
        let [mut even, mut odd] = [[V::splat(0.0); GROUP]; 2];
        if N == GROUP {
            unrolled!(|i| even[i] = source(i));
            return self.undo_up_to_last_turn(even, block, 0);
        }
        unrolled!(|group in 0, 2| if group < N / GROUP {
            unrolled!(|i| {
                let pair = [source(group * GROUP + i), source((group + 1) * GROUP + i)];
                [even[i], odd[i]] = self.turn(pair, 2, group / 2 * GROUP + i);
            });
            self.undo_up_to_last_turn(even, block, group);
            self.undo_up_to_last_turn(odd, block, group + 1);
        });
        end_pass(block);
    }

    #[inline(always)]
    fn up_to_last_turn<V: Vector>(self, block: &[V; N], group: usize) -> Group<V> {
        let vectors = deal_within(hadamard(groups(block)[group], GROUP), group);
        let [a, b, c, d] = self.turn_within(self.turn_within(vectors, 0, group), 1, group);
        [a.pin(), b.pin(), c.pin(), d.pin()]
    }

    #[inline(always)]
    fn undo_up_to_last_turn<V: Vector>(self, vectors: Group<V>, block: &mut [V; N], group: usize) {
        let vectors = self.turn_within(self.turn_within(vectors, 1, group), 0, group);
        groups_mut(block)[group] = hadamard(deal_within(vectors, group), GROUP);
    }

    /// Turn 0 pairs neighbours, and turn 1 vectors that are two apart.
    #[inline(always)]
    fn turn_within<V: Vector>(self, mut vectors: Group<V>, turn: usize, group: usize) -> Group<V> {
        let [a, b, c, d] = if turn == 0 { [0, 1, 2, 3] } else { [0, 2, 1, 3] };
        [vectors[a], vectors[b]] = self.turn([vectors[a], vectors[b]], turn, 2 * group);
        [vectors[c], vectors[d]] = self.turn([vectors[c], vectors[d]], turn, 2 * group + 1);
        vectors
    }

    #[inline(always)]
    fn turn<V: Vector>(self, [a, b]: [V; 2], turn: usize, pair: usize) -> [V; 2] {
        let first_bit = LANES / GROUP * SIGN_PLACE_BITS + turn * TURN_PLACE_BITS;
        let place = self.place(first_bit, TURN_PLACE_BITS) + pair;
        let t = V::load(&self.tables.turns[turn][place].0);
        // SAFETY: the address is that of our tables.
        let again = unsafe { &*disguise(self.tables) };
        // A second load is part of its multiplication, where a copy of `t` is one more instruction.
        let same = if V::HOLDS_BLOCK { t } else { V::load(&again.turns[turn][place].0) };
        [t.mul_add(b, a), same.mul_sub(a, b)]
    }

    #[inline(always)]
    fn place(self, first_bit: usize, bits: usize) -> usize {
        (self.key.0 >> first_bit) as usize % (1 << bits)
    }
}

type Group<V> = [V; GROUP];

/// Registers cannot be indexed, so they need the loop unrolled. Otherwise short code is better.
#[inline(always)]
fn each_group<V: Vector, const N: usize>(mut work: impl FnMut(usize)) {
    if V::HOLDS_BLOCK {
        unrolled!(|group| if group < N / GROUP {
            work(group)
        });
    } else {
        for group in 0..N / GROUP {
            work(group);
        }
    }
}

#[inline(always)]
fn groups<V>(block: &[V]) -> &[Group<V>] {
    block.as_chunks().0
}

#[inline(always)]
fn groups_mut<V>(block: &mut [V]) -> &mut [Group<V>] {
    block.as_chunks_mut().0
}

/// A Hadamard transform of the first `len` vectors. One within each group and one across the groups
/// make a transform down the lanes.
#[inline(always)]
fn hadamard<V: Vector>([a, b, c, d]: Group<V>, len: usize) -> Group<V> {
    match (len, [a.add(b), a.sub(b), c.add(d), c.sub(d)]) {
        (1, _) => [a, b, c, d],
        (2, pairs) => pairs,
        (_, [a, b, c, d]) => [a.add(c), b.add(d), a.sub(c), b.sub(d)],
    }
}

/// The second half of the first transform, the first deal, and the first half of the second.
#[inline(always)]
fn across_groups<V: Vector, const N: usize>(block: &mut [V; N]) {
    unrolled!(|i| {
        let mut vectors = [V::splat(0.0); GROUP];
        for group in 0..N / GROUP {
            vectors[group] = groups(block)[group][i];
        }
        vectors = hadamard(vectors, N / GROUP);
        unrolled!(|group| vectors[group] = vectors[group].exchange(DEALS[0][group * GROUP + i]));
        vectors = hadamard(vectors, N / GROUP);
        for group in 0..N / GROUP {
            groups_mut(block)[group][i] = vectors[group];
        }
    });
    end_pass(block);
}

#[inline(always)]
fn deal_within<V: Vector>(mut vectors: Group<V>, group: usize) -> Group<V> {
    unrolled!(|i| vectors[i] = vectors[i].exchange(DEALS[1][group * GROUP + i]));
    vectors
}

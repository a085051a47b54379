//! Trellis-coded quantization at 1 and 2 bits (Marcellin and Fischer, 1990).
//!
//! The grid has twice the levels, dealt out in turn to four subsets. A code's low bit, with those
//! of the two codes before it, picks the subset, and its high bit a level within that. Each lane is
//! a trellis of four states, and the Viterbi algorithm finds its best path.

use crate::grid::Codes;
use crate::simd::{Vector, unrolled};

/// The low bit of every code in a word.
const fn low_bits(bits: u32) -> u32 {
    if bits == 1 { u32::MAX } else { 0x5555_5555 }
}

/// Reads levels, in units of the plain grid's spacing, of which they are odd quarters.
pub struct Levels<V, const N: usize, const BITS: u32> {
    coarse: Codes<V, N, BITS>,
    fine: Codes<V, N, BITS>,
}

impl<V: Vector, const N: usize, const BITS: u32> Levels<V, N, BITS> {
    #[inline(always)]
    pub fn new(word: V) -> Self {
        let path = word.and(V::splat_bits(low_bits(BITS)));
        let coarse = Codes::from_word(word.xor(path.shift_left(2 * BITS)));
        Self { coarse, fine: Codes::from_word(path.shift_left(BITS)) }
    }

    #[inline(always)]
    pub fn get(&self, i: usize) -> V {
        let fine = self.fine.levels(i).add(V::splat(((1 << BITS) - 2) as f32 / 2.0));
        fine.mul_add(V::splat(0.5), self.coarse.levels(i))
    }
}

/// Each lane's codes, for `values` in units of the plain grid's spacing.
#[inline(always)]
pub fn search<V: Vector, const N: usize, const BITS: u32>(values: &[V; N]) -> V {
    let mut costs = [V::splat(1e9); 4];
    costs[0] = V::splat(0.0);
    let mut paths = [V::splat_bits(0); 4];
    for i in 0..N {
        let mut errors = [V::splat(0.0); 4];
        unrolled!(|subset| {
            let mut error = values[i].sub(V::splat(subset as f32 / 2.0 - 0.75));
            if BITS == 2 {
                error = error.and(V::splat_bits(u32::MAX >> 1)).sub(V::splat(1.0));
            }
            errors[subset] = error;
        });
        let (before, before_paths) = (costs, paths);
        unrolled!(|state| {
            let (from, bit) = (state / 2, state % 2);
            let [a, b] = [errors[2 * bit + from], errors[2 * (1 - bit) + from]];
            let (a, b) = (a.mul_add(a, before[from]), b.mul_add(b, before[from + 2]));
            let (cost, path) = cheaper((a, before_paths[from]), (b, before_paths[from + 2]));
            costs[state] = cost;
            paths[state] = path.or(V::splat_bits((bit as u32) << (i as u32 * BITS)));
        });
    }
    let low = cheaper((costs[0], paths[0]), (costs[1], paths[1]));
    let mut word = cheaper(low, cheaper((costs[2], paths[2]), (costs[3], paths[3]))).1;
    if BITS == 2 {
        let lower = Levels::<V, N, BITS>::new(word);
        for i in 0..N {
            let is_upper = lower.get(i).add(V::splat(1.0)).sub(values[i]).shift_right(31);
            word = word.or(is_upper.shift_left(2 * i as u32 + 1));
        }
    }
    word
}

/// Of two costs, each with its path.
#[inline(always)]
fn cheaper<V: Vector>((a, a_path): (V, V), (b, b_path): (V, V)) -> (V, V) {
    let takes_b = a.sub(b).shift_right(31).wrapping_add(V::splat_bits(u32::MAX));
    (a.clamp(V::splat(0.0), b), a_path.xor(a_path.xor(b_path).and(takes_b)))
}

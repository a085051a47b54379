//! Adds the children's messages to a block of the gradient.

use crate::block::BlockCodec;
use crate::context::Context;
use crate::header::{Content, Header};
use crate::layout::Run;
use crate::masked::Masked;
use crate::message;
use crate::simd::{Vector, inlined, rarely};
use crate::sparse::Part;
use crate::vectors::{Values, add, energy, load, store};

/// A block of the gradient plus the children's messages.
#[derive(Clone, Copy)]
pub struct Input<'a, const N: usize> {
    pub values: &'a Values<N>,
    pub energy: f64,
    /// Without the stale children.
    pub fresh_energy: f64,
    /// Some fresh child has sent it without weights.
    pub came_even: bool,
}

impl<'a, const N: usize> Input<'a, N> {
    /// Adds the fresh children to our `own` values, and then the stale ones. A child's old residual
    /// must not pass for a large input, or its parent would hold back its own.
    #[inline(always)]
    pub fn sum<V: Vector>(
        own: &'a Values<N>,
        [mut last, mut next]: [&'a mut Values<N>; 2],
        children: &[Part<'_>],
        (context, run): (&Context<'_>, &Run),
        index: usize,
        coder: BlockCodec<'_, N>,
        scratch: &mut [V; N],
    ) -> Self {
        let (mut fresh_energy, mut is_own, mut came_even) = (None, true, false);
        loop {
            let mut any_left = false;
            for Part { extra_bits, bytes, extras } in children {
                let bits = run.hop_bits(*extra_bits);
                let bytes = &bytes[index * message::block_len(N, bits)..];
                let stale = Header::read(bytes).content() != Content::Fresh;
                if stale != fresh_energy.is_some() {
                    any_left |= stale;
                    continue;
                }
                let (header, from) = (Header::read(bytes), if is_own { own } else { &*last });
                came_even |= header.is_even() && !stale;
                let coder = coder.as_sent(header, run.block_len);
                if let Some(mask) = extras.masks.get(index) {
                    rarely();
                    let masked = Masked { context, run, index, mask, bits };
                    let child = masked.values(coder.weights, bytes);
                    *next = store(&add(load::<V, N>(from), &child));
                } else if let Some(scale) = header.ordinary_scale() {
                    let add = inlined!(|i: usize, shape: V, signs| {
                        let sum = shape.mul(V::splat(scale)).mul_add(signs, V::load(&from[i]));
                        next[i] = sum.to_array();
                    });
                    coder.expand(bytes, bits, scratch, add);
                } else if header.is_zero() {
                    continue;
                } else {
                    rarely();
                    *next = store(&add(load::<V, N>(from), &coder.values(bytes, bits)));
                }
                (last, next, is_own) = (next, last, false);
            }
            let energy = energy::<V, N>(if is_own { own } else { last });
            let fresh_energy = *fresh_energy.get_or_insert(energy);
            if !any_left {
                let values = if is_own { own } else { last };
                return Self { values, energy, fresh_energy, came_even };
            }
        }
    }
}

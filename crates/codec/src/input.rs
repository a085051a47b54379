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
}

impl<'a, const N: usize> Input<'a, N> {
    /// Adds the fresh children to `values`, and then the stale ones. A child's old residual
    /// must not pass for a large input, or its parent would hold back its own.
    #[inline(always)]
    pub fn sum<V: Vector>(
        values: &'a mut Values<N>,
        children: &[Part<'_>],
        (context, run): (&Context<'_>, &Run),
        index: usize,
        coder: BlockCodec<'_, N>,
        scratch: &mut [V; N],
    ) -> Self {
        let mut fresh_energy = None;
        loop {
            let mut any_left = false;
            for Part { extra_bits, bytes, extras } in children {
                let bits = run.hop_bits(*extra_bits);
                let bytes = &bytes[index * message::block_len(N, bits)..];
                let stale = Header::read(bytes).content() != Content::Fresh;
                if stale != fresh_energy.is_some() {
                    any_left |= stale;
                } else if let Some(mask) = extras.masks.get(index) {
                    rarely();
                    let masked = Masked { context, run, index, mask, bits };
                    let child = masked.values(coder.weights, bytes);
                    *values = store(&add(load::<V, N>(values), &child));
                } else {
                    add_child(values, bytes, bits, coder, scratch);
                }
            }
            let energy = energy::<V, N>(values);
            let fresh_energy = *fresh_energy.get_or_insert(energy);
            if !any_left {
                return Self { values, energy, fresh_energy };
            }
        }
    }
}

#[inline(always)]
fn add_child<V: Vector, const N: usize>(
    values: &mut Values<N>,
    bytes: &[u8],
    bits: u8,
    coder: BlockCodec<'_, N>,
    scratch: &mut [V; N],
) {
    let header = Header::read(bytes);
    if let Some(scale) = header.ordinary_scale() {
        coder.expand(
            bytes,
            bits,
            scratch,
            inlined!(|i, shape, signs| {
                values[i] =
                    shape.mul(V::splat(scale)).mul_add(signs, V::load(&values[i])).to_array();
            }),
        );
    } else if !header.is_zero() {
        rarely();
        *values = store(&add(load::<V, N>(values), &coder.values(bytes, bits)));
    }
}

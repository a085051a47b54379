//! Adds the children's messages to a block of the gradient.

use crate::block::BlockCodec;
use crate::header::Header;
use crate::layout::Offset;
use crate::message::{self, Message};
use crate::plain;
use crate::settings::PLAIN_BITS;
use crate::simd::{Vector, inlined, rarely};
use crate::vectors::{Values, add, energy, load, store};

/// A block of the gradient plus the children's messages.
pub struct Input<'a, const N: usize> {
    pub values: &'a Values<N>,
    pub energy: f64,
    /// Without the stale children.
    pub fresh_energy: f64,
}

impl<'a, const N: usize> Input<'a, N> {
    #[inline(always)]
    pub fn alone<V: Vector>(values: &'a Values<N>) -> Self {
        let energy = energy::<V, N>(values);
        Self { values, energy, fresh_energy: energy }
    }

    /// Adds the fresh children to `values`, and then the stale ones. A child that is flushing its
    /// residual must not pass for a large input, or its parent would wait to flush its own.
    #[inline(always)]
    pub fn sum<V: Vector>(
        values: &'a mut Values<N>,
        children: &[Message<'_>],
        offset: &Offset,
        index: usize,
        coder: BlockCodec<'_, N>,
        scratch: &mut [V; N],
    ) -> Self {
        let mut fresh_energy = None;
        loop {
            let mut any_left = false;
            for &Message { bits, bytes } in children {
                let bytes = &bytes[offset.bytes(bits) + index * message::block_len(N, bits)..];
                let stale = bits != PLAIN_BITS && Header::read(bytes).is_stale();
                if stale == fresh_energy.is_some() {
                    add_child(values, Message { bits, bytes }, coder, scratch);
                } else {
                    any_left |= stale;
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
    Message { bits, bytes }: Message<'_>,
    coder: BlockCodec<'_, N>,
    scratch: &mut [V; N],
) {
    let header = Header::read(bytes);
    if bits == PLAIN_BITS {
        rarely();
        *values = store(&add(load::<V, N>(values), &plain::read(bytes)));
    } else if let Some(scale) = header.ordinary_scale() {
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

//! Compresses a block that has zeros, and expands it again.
//!
//! If its live values fit a shorter rotation, they travel as a shorter block, which pays for the mask.

use crate::block::{BlockCodec, Compressor, Outgoing, Weighing};
use crate::context::Context;
use crate::header::{Content, Header};
use crate::layout::{BLOCK_LEN, Run, rotation_len};
use crate::mask::Mask;
use crate::message;
use crate::simd::{LANES, Vector, inlined};
use crate::vectors::{self, Aligned, Values, blocks, zeros};
use crate::weights::Weights;

static ONES: [f32; BLOCK_LEN] = [1.0; BLOCK_LEN];

/// What every member knows of one such block at one step.
#[derive(Clone, Copy)]
pub struct Masked<'a> {
    pub context: &'a Context<'a>,
    pub run: &'a Run,
    /// The block's place in its run.
    pub index: usize,
    pub mask: &'a Mask,
    pub bits: u8,
}

/// The vectors that a block with this mask travels as.
#[inline(always)]
pub fn vectors(run: &Run, mask: Mask) -> usize {
    rotation_len(run.block_len - mask.count()) / LANES
}

pub fn message_len(run: &Run, mask: Mask, bits: u8) -> usize {
    message::block_len(vectors(run, mask), bits)
}

impl Masked<'_> {
    /// As [`BlockCodec::compress`]. `outgoing` must be zero in the mask's places.
    #[inline(always)]
    pub fn compress<V: Vector, const N: usize>(
        self,
        weights: Weights<'_, N>,
        outgoing: Outgoing<'_, N>,
        weighing: Weighing,
        message: &mut [u8],
    ) -> bool {
        let Outgoing { input, residual, fraction, rough_energy, content } = outgoing;
        let parts = [input, residual, weights.inverse].map(|part| part.as_flattened());
        self.compress_parts::<V>(parts, (fraction, rough_energy, content, weighing), message)
    }

    /// The block's shape, as in [`BlockCodec::expand`], with its signs.
    #[inline(always)]
    pub fn shape<V: Vector, const N: usize>(
        self,
        weights: Weights<'_, N>,
        message: &[u8],
    ) -> [V; N] {
        let mut unweighed = Aligned([[0.0; LANES]; LANES]);
        self.expand::<V>(message, &mut unweighed.0);
        let mut shape = zeros::<V, N>();
        for i in 0..N {
            let weighed = V::load(&unweighed.0[i]).mul(V::load(&weights.direct[i]));
            shape[i] = self.mask.clear(i, weighed);
        }
        shape
    }

    #[inline(always)]
    pub fn values<V: Vector, const N: usize>(
        self,
        weights: Weights<'_, N>,
        message: &[u8],
    ) -> [V; N] {
        V::call(inlined!(move || match Header::read(message) {
            header if header.is_zero() => zeros(),
            header => vectors::scale(self.shape::<V, N>(weights, message), header.scale()),
        }))
    }

    #[inline(always)]
    fn live(self) -> Mask {
        self.mask.xor(Mask::first(self.run.block_len))
    }

    #[inline(always)]
    fn coder<'b, const M: usize>(&'b self, weights: &'b [f32]) -> BlockCodec<'b, M> {
        let weights = &blocks(weights)[0];
        let key = self.context.key.child((self.run.first_block + self.index) as u64);
        BlockCodec::new(self.context.tables, key, Weights { direct: weights, inverse: weights })
    }

    /// `parts` are the input, the residual and the inverse weights.
    #[inline(always)]
    fn compress_parts<V: Vector>(
        self,
        parts: [&[f32]; 3],
        rest: (f32, f64, Content, Weighing),
        message: &mut [u8],
    ) -> bool {
        V::call(inlined!(move || {
            let vectors = vectors(self.run, *self.mask);
            if vectors == LANES {
                return self.compress_as::<V, LANES>(parts, rest, message);
            }
            let (Aligned(gathered), mut next) = (&mut Aligned([[0.0; BLOCK_LEN / 2]; 3]), 0);
            self.live().for_each_place(|place| {
                (0..3).for_each(|part| gathered[part][next] = parts[part][place]);
                next += 1;
            });
            let parts = gathered.each_ref().map(|part| &part[..]);
            match vectors {
                4 => self.compress_as::<V, 4>(parts, rest, message),
                _ => self.compress_as::<V, 8>(parts, rest, message),
            }
        }))
    }

    #[inline(always)]
    fn compress_as<V: Vector, const M: usize>(
        self,
        [input, residual, inverse]: [&[f32]; 3],
        (fraction, rough_energy, content, weighing): (f32, f64, Content, Weighing),
        message: &mut [u8],
    ) -> bool {
        let (input, residual) = (&blocks(input)[0], &blocks(residual)[0]);
        let outgoing = Outgoing { input, residual, fraction, rough_energy, content };
        let compressor = Compressor::new(*self.context, self.bits);
        self.coder::<M>(inverse).compress::<V>(
            &compressor,
            outgoing,
            weighing,
            message,
            &mut zeros(),
        )
    }

    /// Without the weights. What it leaves in the mask's places means nothing.
    #[inline(always)]
    fn expand<V: Vector>(self, message: &[u8], block: &mut Values<LANES>) {
        V::call(inlined!(move || {
            let (mut gathered, mut next) = (Aligned([[0.0; LANES]; LANES / 2]), 0);
            match vectors(self.run, *self.mask) {
                4 => self.expand_as::<V, 4>(message, &mut gathered.0),
                8 => self.expand_as::<V, 8>(message, &mut gathered.0),
                _ => return self.expand_as::<V, LANES>(message, block),
            }
            self.live().for_each_place(|place| {
                block.as_flattened_mut()[place] = gathered.0.as_flattened()[next];
                next += 1;
            });
        }));
    }

    #[inline(always)]
    fn expand_as<V: Vector, const M: usize>(self, message: &[u8], to: &mut [[f32; LANES]]) {
        let keep = inlined!(|i: usize, vector: V, signs| to[i] = vector.mul(signs).to_array());
        self.coder::<M>(&ONES).expand(message, self.bits, &mut zeros(), keep);
    }
}

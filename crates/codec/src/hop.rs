//! The one pass in which a worker sums, rounds and stages a run of blocks.

use crate::block::{self, BlockCodec, Compressor, Load};
use crate::checksum::{self, Checksum};
use crate::feedback::Feedback;
use crate::header::Header;
use crate::layout::{Offset, Run};
use crate::settings::PLAIN_BITS;
use crate::simd::{Kernel, LANES, Vector, prefetch, rarely};
use crate::vectors::{
    Aligned, ORDINARY_ENERGY, Values, add, blocks, blocks_mut, energy, load, padded, store, stream,
    sub, with_lines, zeros,
};
use crate::weights::Weigher;
use crate::{Codec, Measure, Message, plain};

/// A message is stale if it has this many times the energy of its fresh input.
const STALE_ABOVE: f64 = 4.0;
const PREFETCH_BLOCKS: usize = 2;

/// One worker's work on one run. All but `children` are cut to the run.
pub struct Hop<'a> {
    pub codec: &'a Codec,
    pub step: u64,
    pub run: Run,
    pub gradient: Option<&'a [f32]>,
    pub children: &'a [Message<'a>],
    /// Where the run starts in the children's messages.
    pub offset: Offset,
    pub residual: &'a [f32],
    pub staged: &'a mut [f32],
    pub bits: u8,
    pub message: &'a mut [u8],
}

#[derive(Default)]
pub struct Outcome {
    pub measure: Measure,
    pub checksum: u64,
}

/// A hop over compressed blocks of `N` vectors. It gives `None` if any value is not finite.
pub struct Compressed<'a, const N: usize>(pub Hop<'a>);

impl<const N: usize> Kernel for Compressed<'_, N> {
    type Output = Option<Outcome>;

    #[inline(always)]
    fn run<V: Vector>(self) -> Option<Outcome> {
        let Hop { codec, step, run, gradient, children, offset, residual, staged, bits, message } =
            self.0;
        let step_key = codec.step_key(step);
        let feedback = Feedback::new(&codec.settings, bits);
        let compressor = Compressor::new(codec, bits);
        let mut weigher = Weigher::new(codec.balance.matrix(run.tensor), run);
        let mut ledger = Ledger::<V>::new();
        let (mut scratch, mut sum) = (zeros::<V, N>(), Aligned([[0.0; LANES]; N]));

        // After the whole blocks come zeros if the gradient is missing, or else one short block.
        let gradient = gradient.unwrap_or_default();
        let gradients = blocks::<N>(gradient);
        let rest = padded::<N>(&gradient[gradients.len() * N * LANES..]);
        let messages = message.chunks_exact_mut(block::message_len(N, bits));
        let blocks = blocks::<N>(residual).iter().zip(blocks_mut::<N>(staged)).zip(messages);

        for (index, ((residual, staged), message)) in blocks.enumerate() {
            let number = run.first_block + index;
            let gradient = gradients.get(index).unwrap_or(&rest);
            let (_, weights) = weigher.next_block::<V, N>(true);
            let coder = BlockCodec::new(codec, step_key.child(number as u64), weights);

            prefetch_ahead(residual);
            let input = if children.is_empty() {
                Input::alone::<V>(gradient)
            } else {
                sum.0 = *gradient;
                Input::sum(&mut sum.0, children, &offset, index, coder, &mut scratch)
            };
            let residual_energy = energy::<V, N>(residual);
            // Loading the block again is cheaper than the copy that the compiler would keep.
            let residual = std::hint::black_box(residual);

            if bits == PLAIN_BITS {
                rarely();
                let sum = add(load::<V, N>(input.values), &load(residual));
                plain::write(&sum, message);
                stream(&zeros::<V, N>(), staged);
                ledger.outcome.measure.error_energy += residual_energy;
                if !energy::<V, N>(&store(&sum)).is_finite() {
                    return None;
                }
                continue;
            }
            if input.energy + residual_energy == 0.0 {
                prefetch_ahead(gradient);
                message.fill(0);
                stream(&zeros::<V, N>(), staged);
                continue;
            }

            let fraction = feedback.fraction(input.fresh_energy, residual_energy);
            let rough_energy = input.energy + f64::from(fraction * fraction) * residual_energy;
            let stale = rough_energy > STALE_ABOVE * input.fresh_energy;
            let load = Load { input: input.values, residual, fraction, rough_energy, stale };
            coder.compress(&compressor, load, message, &mut scratch);

            prefetch_ahead(gradient);
            let stage = Stage { input: input.values, residual, staged, number };
            match Header::read(message).ordinary_scale() {
                Some(scale) if ORDINARY_ENERGY.contains(&(input.energy + residual_energy)) => {
                    ledger.stage(
                        stage,
                        coder,
                        Message { bits, bytes: message },
                        scale,
                        &mut scratch,
                    );
                }
                _ => {
                    rarely();
                    ledger.stage_extreme(stage, &coder.values(message, bits));
                }
            }
        }
        ledger.close()
    }
}

/// `staged = residual + (input - sent)`, for one block.
struct Stage<'a, const N: usize> {
    input: &'a Values<N>,
    residual: &'a Values<N>,
    staged: &'a mut Values<N>,
    number: usize,
}

/// Stages a run's blocks, and keeps their checksum and measures.
struct Ledger<V> {
    outcome: Outcome,
    /// The energies of ordinary blocks, by lane.
    errors: V,
    residuals: V,
}

impl<V: Vector> Ledger<V> {
    #[inline(always)]
    fn new() -> Self {
        Self { outcome: Outcome::default(), errors: V::splat(0.0), residuals: V::splat(0.0) }
    }

    #[inline(always)]
    fn stage<const N: usize>(
        &mut self,
        Stage { input, residual, staged, number }: Stage<'_, N>,
        coder: BlockCodec<'_, N>,
        sent: Message<'_>,
        scale: f32,
        scratch: &mut [V; N],
    ) {
        let mut checksum = Checksum::new();
        let (mut errors, mut residuals) = (V::splat(0.0), V::splat(0.0));
        with_lines(
            staged,
            #[inline(always)]
            |staged| {
                coder.expand(
                    sent.bytes,
                    sent.bits,
                    scratch,
                    #[inline(always)]
                    |i, shape, signs| {
                        let error =
                            shape.mul(V::splat(scale)).neg_mul_add(signs, V::load(&input[i]));
                        let kept = error.add(V::load(&residual[i]));
                        kept.stream(&mut staged[i]);
                        checksum.add(kept);
                        errors = error.add_squares_to(errors);
                        residuals = kept.add_squares_to(residuals);
                    },
                )
            },
        );
        (self.errors, self.residuals) = (self.errors.add(errors), self.residuals.add(residuals));
        self.outcome.checksum = self.outcome.checksum.wrapping_add(checksum.finish(number));
    }

    /// For a block whose scale or energy float32 cannot hold.
    #[inline(always)]
    fn stage_extreme<const N: usize>(&mut self, stage: Stage<'_, N>, sent: &[V; N]) {
        let Outcome { measure, checksum } = &mut self.outcome;
        V::call(
            #[inline(always)]
            move || {
                let error = sub(load(stage.input), sent);
                let kept = add(error, &load(stage.residual));
                stream(&kept, stage.staged);
                measure.error_energy += energy::<V, N>(&store(&error));
                measure.residual_energy += energy::<V, N>(&store(&kept));
                *checksum =
                    checksum.wrapping_add(checksum::of_block::<V>(&store(&kept), stage.number));
            },
        );
    }

    #[inline(always)]
    fn close(self) -> Option<Outcome> {
        let Self { mut outcome, errors, residuals } = self;
        outcome.measure.error_energy += f64::from(errors.sum());
        outcome.measure.residual_energy += f64::from(residuals.sum());
        // Whatever was not finite, in the input or in what was sent, has ended up in the residual.
        outcome.measure.residual_energy.is_finite().then_some(outcome)
    }
}

/// A core tracks 16 misses at a time, so the two calls for a block are kept apart.
#[inline(always)]
fn prefetch_ahead<const N: usize>(block: &Values<N>) {
    for i in 0..N {
        prefetch(block.as_ptr().wrapping_add(PREFETCH_BLOCKS * N + i));
    }
}

/// A block of the gradient plus the children's messages.
struct Input<'a, const N: usize> {
    values: &'a Values<N>,
    energy: f64,
    /// Without the stale children.
    fresh_energy: f64,
}

impl<'a, const N: usize> Input<'a, N> {
    #[inline(always)]
    fn alone<V: Vector>(values: &'a Values<N>) -> Self {
        let energy = energy::<V, N>(values);
        Self { values, energy, fresh_energy: energy }
    }

    /// Adds the fresh children to `values`, and then the stale ones. A child that is flushing its
    /// residual must not pass for a large input, or its parent would wait to flush its own.
    #[inline(always)]
    fn sum<V: Vector>(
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
                let bytes = &bytes[offset.bytes(bits) + index * block::message_len(N, bits)..];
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
            #[inline(always)]
            |i, shape, signs| {
                values[i] =
                    shape.mul(V::splat(scale)).mul_add(signs, V::load(&values[i])).to_array();
            },
        );
    } else if !header.is_zero() {
        rarely();
        *values = store(&add(load::<V, N>(values), &coder.values(bytes, bits)));
    }
}

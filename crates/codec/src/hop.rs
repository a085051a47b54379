//! The one pass in which a worker sums, rounds and stages a run of blocks.

use crate::block::{self, BlockCodec};
use crate::feedback::Feedback;
use crate::header::Header;
use crate::layout::{Offset, Run};
use crate::settings::PLAIN_BITS;
use crate::simd::{Kernel, LANES, Vector, prefetch, rarely};
use crate::vectors::{
    ORDINARY_ENERGY, Values, add, blocks, blocks_mut, energy, lane_dots, load, padded, sub, zeros,
};
use crate::weights::Weigher;
use crate::{Codec, Measure, Message, checksum, plain};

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
        let mut weigher = Weigher::new(codec.balance.matrix(run.tensor), run);
        let mut outcome = Outcome::default();
        // The energies of ordinary blocks, by lane.
        let (mut errors, mut residuals) = (V::splat(0.0), V::splat(0.0));

        // After the whole blocks come zeros if the gradient is missing, or else one short block.
        let gradient = gradient.unwrap_or_default();
        let gradients = blocks::<N>(gradient);
        let rest = padded::<N>(&gradient[gradients.len() * N * LANES..]);
        let messages = message.chunks_exact_mut(block::message_len(N, bits));
        let blocks = blocks::<N>(residual).iter().zip(blocks_mut::<N>(staged)).zip(messages);

        for (index, ((residual, staged), message)) in blocks.enumerate() {
            let number = run.first_block + index;
            let gradient = gradients.get(index).unwrap_or(&rest);
            let weights = weigher.weights::<V, N>(index);
            let coder = BlockCodec::new(codec, step_key.child(number as u64), weights);

            let input = Input::<V, N>::sum(gradient, children, &offset, index, &coder);
            prefetch_ahead(residual);
            let residual_energy = energy(&load::<V, N>(residual));

            if bits == PLAIN_BITS {
                rarely();
                let sum = add(input.values, &load(residual));
                plain::write(&sum, message);
                V::stream(&zeros(), staged);
                outcome.measure.error_energy += residual_energy;
                if !energy(&sum).is_finite() {
                    return None;
                }
                continue;
            }

            let fraction = feedback.fraction(input.fresh_energy, residual_energy);
            let mut values = input.values;
            for i in 0..N {
                values[i] = V::load(&residual[i]).mul_add(V::splat(fraction), values[i]);
            }
            let rough_energy = input.energy + f64::from(fraction * fraction) * residual_energy;
            let stale = rough_energy > STALE_ABOVE * input.fresh_energy;
            let sent = match coder.compress(values, rough_energy, stale, bits, message) {
                Some(sent) => sent.values(),
                None => zeros(),
            };

            prefetch_ahead(gradient);
            let error = sub(input.values, &sent);
            let kept = add(error, &load(residual));
            V::stream(&kept, staged);
            if ORDINARY_ENERGY.contains(&(input.energy + residual_energy)) {
                errors = errors.add(lane_dots(&error, &error));
                residuals = residuals.add(lane_dots(&kept, &kept));
            } else {
                rarely();
                outcome.measure.error_energy += energy(&error);
                outcome.measure.residual_energy += energy(&kept);
            }
            outcome.checksum = outcome.checksum.wrapping_add(checksum::of_block(&kept, number));
        }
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
struct Input<V, const N: usize> {
    values: [V; N],
    energy: f64,
    /// Without the stale children.
    fresh_energy: f64,
}

impl<V: Vector, const N: usize> Input<V, N> {
    /// Adds the fresh children, and then the stale ones. A child that is flushing its residual
    /// must not pass for a large input, or its parent would wait to flush its own.
    #[inline(always)]
    fn sum(
        gradient: &Values<N>,
        children: &[Message<'_>],
        offset: &Offset,
        index: usize,
        coder: &BlockCodec<'_, N>,
    ) -> Self {
        let mut values = load(gradient);
        let mut fresh_energy = None;
        loop {
            let mut any_left = false;
            for &Message { bits, bytes } in children {
                let bytes = &bytes[offset.bytes(bits) + index * block::message_len(N, bits)..];
                let stale = bits != PLAIN_BITS && Header::read(bytes).is_stale();
                if stale != fresh_energy.is_some() {
                    any_left |= stale;
                } else if bits == PLAIN_BITS {
                    rarely();
                    values = add(values, &plain::read(bytes));
                } else if let Some(received) = coder.expand(bytes, bits) {
                    values = add(values, &received.values());
                }
            }
            let energy = energy(&values);
            let fresh_energy = *fresh_energy.get_or_insert(energy);
            if !any_left {
                return Self { values, energy, fresh_energy };
            }
        }
    }
}

//! The one pass in which a worker sums, rounds and stages a run of compressed blocks.

use crate::block::{BlockCodec, Compressor, Outgoing};
use crate::feedback::Feedback;
use crate::header::Header;
use crate::hop::{Hop, Outcome};
use crate::input::Input;
use crate::message::{self, Message};
use crate::plain;
use crate::settings::PLAIN_BITS;
use crate::simd::{Kernel, LANES, Vector, prefetch, rarely};
use crate::stage::{Ledger, Stage};
use crate::vectors::{
    Aligned, ORDINARY_ENERGY, Values, add, blocks, blocks_mut, energy, load, store, stream, zeros,
};
use crate::weights::Weigher;

/// A message is stale if it has this many times the energy of its fresh input.
const STALE_ABOVE: f64 = 4.0;
const PREFETCH_BLOCKS: usize = 2;

/// A hop over blocks of `N` vectors. It gives `None` if any value is not finite.
pub struct Sum<'a, const N: usize>(pub Hop<'a>);

impl<const N: usize> Kernel for Sum<'_, N> {
    type Output = Option<Outcome>;

    #[inline(always)]
    fn run<V: Vector>(self) -> Option<Outcome> {
        let Hop { context, run, gradient, children, offset, residual, staged, bits, message } =
            self.0;
        let feedback = Feedback::new(context.settings, bits);
        let compressor = Compressor::new(context, bits);
        let mut weigher = Weigher::new(context.balance.matrix(run.tensor), run);
        let mut ledger = Ledger::<V>::new();
        let (mut scratch, mut sum) = (zeros::<V, N>(), Aligned([[0.0; LANES]; N]));

        let messages = message.chunks_exact_mut(message::block_len(N, bits));
        let blocks = blocks::<N>(residual).iter().zip(blocks_mut::<N>(staged)).zip(messages);

        for (index, ((residual, staged), message)) in blocks.enumerate() {
            let number = run.first_block + index;
            let (_, weights) = weigher.next_block::<V, N>(true);
            let coder = BlockCodec::new(context.tables, context.key.child(number as u64), weights);

            prefetch_ahead(residual);
            let input = if children.is_empty() {
                Input::alone::<V>(gradient.block::<V, N>(index, &mut sum.0))
            } else {
                gradient.read::<V, N>(index, &mut sum.0);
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
                ledger.deliver(residual_energy);
                if !energy::<V, N>(&store(&sum)).is_finite() {
                    return None;
                }
                continue;
            }
            if input.energy + residual_energy == 0.0 {
                gradient.prefetch::<N>(index + PREFETCH_BLOCKS);
                message.fill(0);
                stream(&zeros::<V, N>(), staged);
                continue;
            }

            let fraction = feedback.fraction(input.fresh_energy, residual_energy);
            let rough_energy = input.energy + f64::from(fraction * fraction) * residual_energy;
            let stale = rough_energy > STALE_ABOVE * input.fresh_energy;
            let outgoing =
                Outgoing { input: input.values, residual, fraction, rough_energy, stale };
            coder.compress(&compressor, outgoing, message, &mut scratch);

            gradient.prefetch::<N>(index + PREFETCH_BLOCKS);
            let stage = Stage { input: input.values, residual, staged, number };
            match Header::read(message).ordinary_scale() {
                Some(scale) if ORDINARY_ENERGY.contains(&(input.energy + residual_energy)) => {
                    let sent = Message { bits, bytes: message };
                    ledger.stage(stage, coder, sent, scale, &mut scratch);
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

/// A core tracks 16 misses at a time, so the two calls for a block are kept apart.
#[inline(always)]
fn prefetch_ahead<const N: usize>(block: &Values<N>) {
    for i in 0..N {
        prefetch(block.as_ptr().wrapping_add(PREFETCH_BLOCKS * N + i));
    }
}

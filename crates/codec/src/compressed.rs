//! The one pass in which a worker sums, quantizes and stages a run of compressed blocks.

use crate::block::{BlockCodec, Compressor, Outgoing};
use crate::feedback::Feedback;
use crate::header::{Content, Header};
use crate::holdback::{Holdback, Pacing};
use crate::hop::{Hop, Outcome};
use crate::input::Input;
use crate::message;
use crate::simd::{Kernel, LANES, PREFETCH_BLOCKS, Vector, inlined, rarely};
use crate::stage::{Ledger, Stage};
use crate::vectors::{
    Aligned, ORDINARY_ENERGY, blocks, blocks_mut, energy, prefetch_ahead, stream, zeros,
};
use crate::weights::Weigher;

/// A message is stale if it has this many times the energy of its fresh input. A stale child's
/// gradients count as stale too, so at 2 one such leaf could mark all that lie above it.
const STALE_ABOVE: f64 = 3.0;

/// A hop over blocks of `N` vectors. It gives `None` if any value is not finite.
pub struct Sum<'a, const N: usize>(pub Hop<'a>);

impl<const N: usize> Kernel for Sum<'_, N> {
    type Output = Option<Outcome>;

    #[inline(always)]
    fn run<V: Vector>(self) -> Option<Outcome> {
        let Hop {
            context,
            run,
            gradient,
            children,
            offset,
            residual,
            staged,
            extra_bits,
            message,
            ..
        } = self.0;
        let bits = run.hop_bits(extra_bits);
        let (feedback, share) = match run.is_flush {
            true => (Feedback::ALL, 1.0),
            false => (Feedback::at_width(context.settings, bits), context.share),
        };
        let is_absent = (gradient.is_absent() || share == 0.0) && !run.is_flush;
        let compressor = Compressor::new(context, bits);
        let mut weigher = Weigher::new(context.state.matrix(run.tensor), run);
        let mut ledger = Ledger::<V>::new();
        let (mut scratch, mut sum) = (zeros::<V, N>(), Aligned([[0.0; LANES]; N]));

        let pacing = Pacing::new(context.settings, bits);
        let mut holdback = self.0.holdback.map(|Holdback { held, staged }| {
            (blocks::<N>(held), blocks_mut::<N>(staged), Aligned([[[0.0; LANES]; N]; 2]))
        });

        let messages = message.chunks_exact_mut(message::block_len(N, bits));
        let blocks = blocks::<N>(residual).iter().zip(blocks_mut::<N>(staged)).zip(messages);

        for (index, ((residual, staged), message)) in blocks.enumerate() {
            let number = run.first_block + index;
            let (_, weights) = weigher.next_block::<V, N>(true);
            let coder = BlockCodec::new(context.tables, context.key.child(number as u64), weights);

            prefetch_ahead(residual);
            let input = if children.is_empty() {
                let input = Input::alone::<V>(gradient.block::<V, N>(index, &mut sum.0));
                ledger.count_gradient(input.energy);
                input
            } else {
                gradient.read::<V, N>(index, &mut sum.0);
                ledger.count_gradient(energy::<V, N>(&sum.0));
                Input::sum(&mut sum.0, children, (&run, &offset), index, coder, &mut scratch)
            };
            let residual_energy = energy::<V, N>(residual);
            // Loading the block again is cheaper than the copy that the compiler would keep.
            let residual = std::hint::black_box(residual);

            let (mut sent, mut fed) = ((input.values, input.energy), (residual, residual_energy));
            if let Some((held, staged, Aligned(parts))) = &mut holdback {
                let share = if is_absent && input.energy == 0.0 { 0.0 } else { share };
                let holdback = (&held[index], &mut staged[index]);
                [sent, fed] = V::call(inlined!(move || {
                    pacing.apply::<V, N>(share, input, residual, holdback, parts)
                }));
            }

            if input.energy + residual_energy == 0.0 {
                gradient.prefetch::<N>(index + PREFETCH_BLOCKS);
                message.fill(0);
                stream(&zeros::<V, N>(), staged);
                continue;
            }

            let stage = Stage { input: input.values, residual, staged, number };
            // Nobody may have a gradient here, and then the caller has no place for a sum.
            if is_absent && input.energy == 0.0 {
                message.fill(0);
                ledger.stage_extreme(stage, &zeros());
                continue;
            }

            let fraction = feedback.fraction(share, input.fresh_energy, fed.1);
            let rough_energy = sent.1.max(input.energy) + f64::from(fraction * fraction) * fed.1;
            let content = match input.fresh_energy {
                0.0 => Content::Idle,
                fresh if rough_energy > STALE_ABOVE * fresh && !run.is_flush => Content::Drowned,
                _ => Content::Fresh,
            };
            let outgoing =
                Outgoing { input: sent.0, residual: fed.0, fraction, rough_energy, content };
            coder.compress(&compressor, outgoing, message, &mut scratch);

            gradient.prefetch::<N>(index + PREFETCH_BLOCKS);
            match Header::read(message).ordinary_scale() {
                Some(scale) if ORDINARY_ENERGY.contains(&(input.energy + residual_energy)) => {
                    ledger.stage(stage, coder, message, bits, scale, &mut scratch);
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

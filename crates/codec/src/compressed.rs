//! The one pass in which a worker sums, quantizes and stages a run of compressed blocks.

use crate::block::{BlockCodec, Compressor, Outgoing};
use crate::feedback::{Backlog, Feedback};
use crate::header::{Content, Header};
use crate::holdback::{self, Holdback, Pacing};
use crate::hop::{Hop, Outcome};
use crate::input::Input;
use crate::mask::Mask;
use crate::masked::Masked;
use crate::message;
use crate::simd::{Kernel, LANES, PREFETCH_BLOCKS, Vector, inlined, rarely};
use crate::stage::{Ledger, Stage};
use crate::vectors::{
    Aligned, ORDINARY_ENERGY, Values, blocks, blocks_mut, energy, prefetch_ahead, zeros,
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
            mut sieve,
            largest,
            residual,
            staged,
            extra_bits,
            message,
            extras,
            ..
        } = self.0;
        let bits = run.hop_bits(extra_bits);
        let (feedback, share) = match run.is_flush {
            true => (Feedback::ALL, 1.0),
            false => (Feedback::at_width(context.settings, bits), context.share),
        };
        let limit = context.backlog_limit(&run);
        let compressor = Compressor::new(context, bits);
        let mut weigher = Weigher::new(context.state.matrix(run.tensor), run);
        let mut ledger = Ledger::<V>::new();
        let (mut scratch, mut sums) = (zeros::<V, N>(), Aligned([[[0.0; LANES]; N]; 2]));
        let (mut converted, mut live) =
            (Aligned([[0.0; LANES]; N]), Aligned([[[0.0; LANES]; N]; 2]));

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
            let mut own = gradient.block::<V, N>(index, &mut converted.0);
            let mut own_energy = energy::<V, N>(own);
            ledger.count_gradient(own_energy);
            if own_energy > sieve.limit() {
                rarely();
                converted.0 = *own;
                let block = (index, converted.0.as_flattened_mut());
                sieve.take::<V>(block, own_energy, &mut extras.outliers);
                (own, own_energy) = (&converted.0, energy::<V, N>(&converted.0));
            }
            let input = if children.is_empty() {
                Input { values: own, energy: own_energy, fresh_energy: own_energy }
            } else {
                let sums = sums.0.each_mut();
                Input::sum(own, sums, children, (&context, &run), index, coder, &mut scratch)
            };
            let residual_energy = ledger.read(residual, number);
            // Loading the block again is cheaper than the copy that the compiler would keep.
            let residual = std::hint::black_box(residual);

            let stage = Stage { input: input.values, residual, staged, number };
            // The sum may be zero on all members, and must then stay so. The residual waits.
            if input.energy == 0.0 {
                gradient.prefetch::<N>(index + PREFETCH_BLOCKS);
                message.fill(0);
                extras.masks.push(index, Mask::first(run.block_len));
                ledger.stage_waiting(stage, residual_energy);
                if let Some((held, staged, _)) = &mut holdback {
                    holdback::wait::<V, N>(&held[index], &mut staged[index]);
                }
                continue;
            }

            let mut share = share;
            if residual_energy > limit * input.fresh_energy {
                rarely();
                let live = live_energy::<V, N>(input.values, residual, run.block_len);
                let carried = f64::from(share * share) * live;
                // A rare row's input is often tiny, and that is no fall.
                let most = limit * input.fresh_energy.max(f64::from(largest()).powi(2));
                if carried > most {
                    // What a flush feeds back would pass for input, and so raise our parent's limit.
                    share *= if run.is_flush { 0.0 } else { (most / carried) as f32 };
                    extras.marks.backlog = Backlog::of(carried).max(extras.marks.backlog);
                }
            }

            let (mut sent, mut fed) = ((input.values, input.energy), (residual, residual_energy));
            if let Some((held, staged, Aligned(parts))) = &mut holdback {
                let holdback = (&held[index], &mut staged[index]);
                [sent, fed] = V::call(inlined!(move || {
                    pacing.apply::<V, N>(share, input, residual, holdback, parts)
                }));
            }

            let mask = Mask::of::<V, N>(input.values, run.block_len);
            if let Some(mask) = &mask {
                rarely();
                extras.masks.push(index, *mask);
                let [live_sent, live_fed] = &mut live.0;
                for i in 0..N {
                    live_sent[i] = mask.clear(i, V::load(&sent.0[i])).to_array();
                    live_fed[i] = mask.clear(i, V::load(&fed.0[i])).to_array();
                }
                sent = (live_sent, energy::<V, N>(live_sent));
                let (whole, live) = (fed.1, energy::<V, N>(live_fed));
                // An owner's holdback is taken to lie as the rest of its residual does.
                ledger.count_waiting(residual_energy * (1.0 - live / whole).max(0.0));
                fed = (live_fed, live);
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
            if let Some(mask) = &mask {
                rarely();
                let masked = Masked { context: &context, run: &run, index, mask, bits };
                masked.compress::<V, N>(weights, outgoing, message);
                gradient.prefetch::<N>(index + PREFETCH_BLOCKS);
                ledger.stage_extreme(stage, &masked.values(weights, message));
                continue;
            }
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

/// Of a residual, without the values that wait because their input is zero.
#[inline(always)]
fn live_energy<V: Vector, const N: usize>(
    input: &Values<N>,
    residual: &Values<N>,
    len: usize,
) -> f64 {
    V::call(inlined!(move || {
        let (mask, mut live) = (Mask::of::<V, N>(input, len).unwrap_or_default(), *residual);
        for i in 0..N {
            live[i] = mask.clear(i, V::load(&live[i])).to_array();
        }
        energy::<V, N>(&live)
    }))
}

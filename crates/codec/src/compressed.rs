//! The one pass in which a worker sums, quantizes and stages a run of compressed blocks.
//!
//! A block's instructions do not all fit a core's cache of decoded ones. So each of those three
//! phases is done for a batch of blocks, before the next begins.

use bytemuck::Zeroable;

use crate::block::{BlockCodec, Compressor, Outgoing, Weighing};
use crate::delivery::Delivery;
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
use crate::vectors::{Aligned, ORDINARY_ENERGY, Values, blocks, blocks_mut, energy, zeros};
use crate::weights::{Spread, Weigher, Weights, most_added_error};

/// A message is stale if it has this many times the energy of its fresh input. A stale child's
/// gradients count as stale too, so at 2 one such leaf could mark all that lie above it.
pub const DROWNED_ABOVE: f64 = 3.0;

/// A batch, and the next one that is being fetched, fit the first-level cache.
const BATCH: usize = PREFETCH_BLOCKS;

/// What a block may need to keep between phases.
#[derive(Clone, Copy, Zeroable)]
#[repr(C)]
struct Room<const N: usize> {
    spread: Spread,
    converted: Values<N>,
    sieved: Values<N>,
    sums: [Values<N>; 2],
}

/// A block between phases.
struct Block<'a, const N: usize> {
    index: usize,
    coder: BlockCodec<'a, N>,
    input: Input<'a, N>,
    residual_energy: f64,
    is_staged: bool,
}

/// A hop over blocks of `N` vectors. It gives `None` if any value is not finite.
/// An owner of whole blocks may deliver its result too.
pub struct Sum<'a, 'b, const N: usize>(pub Hop<'a>, pub Option<&'a mut Delivery<'b>>);

impl<const N: usize> Kernel for Sum<'_, '_, N> {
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
        let (bits, mut delivery) = (run.hop_bits(extra_bits), self.1.filter(|_| N == LANES));
        let (feedback, share) = match run.is_flush {
            true => (Feedback::ALL, 1.0),
            false => (Feedback::at_width(context.settings, bits), context.share),
        };
        let limit = context.backlog_limit(&run);
        let compressor = Compressor::new(context, bits);
        let matrix = context.state.matrix(run.tensor);
        let mut weigher = Weigher::new(matrix, run);
        let mut ledger = Ledger::<V>::new();
        let (mut scratch, mut live) = (zeros::<V, N>(), Aligned([[[0.0; LANES]; N]; 2]));
        let mut rooms = [Room::<N>::zeroed(); BATCH];

        let pacing = Pacing::new(context.settings, bits);
        let mut holdback = self.0.holdback.map(|Holdback { held, staged }| {
            (blocks::<N>(held), blocks_mut::<N>(staged), Aligned([[[0.0; LANES]; N]; 2]))
        });

        let (residuals, staged) = (blocks::<N>(residual), blocks_mut::<N>(staged));
        let (in_place, message_len) = (gradient.in_place::<N>(), message::block_len(N, bits));

        for first in (0..run.blocks).step_by(BATCH) {
            let mut batch = [const { None }; BATCH];
            for ((index, room), block) in (first..run.blocks).zip(&mut rooms).zip(&mut batch) {
                let (number, Room { spread, converted, sieved, sums }) =
                    (run.first_block + index, room);
                let weights = weigher.next_block::<V>(true, spread);
                let key = context.key.child(number as u64);
                let coder = BlockCodec::new(context.tables, key, weights);

                let mut own = match in_place.get(index) {
                    Some(own) => own,
                    None => gradient.read::<V, N>(index, converted),
                };
                let mut own_energy = energy::<V, N>(own);
                ledger.count_gradient(own_energy);
                if own_energy > sieve.limit() {
                    rarely();
                    *sieved = *std::hint::black_box(own);
                    let block = (index, sieved.as_flattened_mut());
                    sieve.take::<V>(block, own_energy, &mut extras.outliers);
                    (own, own_energy) = (&*sieved, energy::<V, N>(sieved));
                }
                let input = if children.is_empty() {
                    Input {
                        values: own,
                        energy: own_energy,
                        fresh_energy: own_energy,
                        came_even: false,
                    }
                } else {
                    let sums = sums.each_mut();
                    Input::sum(own, sums, children, (&context, &run), index, coder, &mut scratch)
                };
                let residual_energy = ledger.read(&residuals[index], number);
                let is_staged = false;
                *block = Some(Block { index, coder, input, residual_energy, is_staged });
            }

            // An unusual block is staged at once.
            for block in batch.iter_mut().flatten() {
                let Block { index, coder, input, residual_energy, .. } = *block;
                let (residual, number) = (&residuals[index], run.first_block + index);
                let message = &mut message[index * message_len..][..message_len];
                let stage =
                    Stage { input: input.values, residual, staged: &mut staged[index], number };
                gradient.prefetch::<N>(index + PREFETCH_BLOCKS);

                // The sum may be zero on all members, and must then stay so. The residual waits.
                if input.energy == 0.0 {
                    message.fill(0);
                    extras.masks.push(index, Mask::first(run.block_len));
                    ledger.stage_waiting(stage, residual_energy);
                    if let Some((held, staged, _)) = &mut holdback {
                        holdback::wait::<V, N>(&held[index], &mut staged[index]);
                    }
                    block.is_staged = true;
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
                    }
                    if carried > most * context.reported_backlog(&run) {
                        extras.marks.backlog = Backlog::of(carried).max(extras.marks.backlog);
                    }
                }

                let (mut sent, mut fed) =
                    ((input.values, input.energy), (residual, residual_energy));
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
                let rough_energy =
                    sent.1.max(input.energy) + f64::from(fraction * fraction) * fed.1;
                let content = match input.fresh_energy {
                    0.0 => Content::Idle,
                    fresh if rough_energy > DROWNED_ABOVE * fresh && !run.is_flush => {
                        Content::Drowned
                    }
                    _ => Content::Fresh,
                };
                let outgoing =
                    Outgoing { input: sent.0, residual: fed.0, fraction, rough_energy, content };
                let (most, len) = (rough_energy + most_added_error(input), run.block_len);
                let mut weighing = match (content, matrix, &mask) {
                    (Content::Drowned | Content::Idle, ..) => Weighing::Even,
                    (_, None, _) => Weighing::Within(f64::INFINITY),
                    (_, _, None) => {
                        Weighing::Within(coder.weights.most_weighed::<V>(most, len, None))
                    }
                    (_, _, mask) => Weighing::Within(V::call(inlined!(move || {
                        coder.weights.most_weighed::<V>(most, len, mask.as_ref())
                    }))),
                };
                let masked = mask.as_ref().map(|mask| Masked {
                    context: &context,
                    run: &run,
                    index,
                    mask,
                    bits,
                });
                let coder = &mut block.coder;
                loop {
                    if weighing == Weighing::Even {
                        rarely();
                        coder.weights = Weights::even(len);
                    }
                    let is_written = if let Some(masked) = masked {
                        rarely();
                        masked.compress::<V, N>(coder.weights, outgoing, weighing, message)
                    } else {
                        coder.compress(&compressor, outgoing, weighing, message, &mut scratch)
                    };
                    if is_written {
                        break;
                    }
                    weighing = Weighing::Even;
                }
                if let Some(masked) = masked {
                    rarely();
                    ledger.stage_extreme(stage, &masked.values(coder.weights, message));
                    block.is_staged = true;
                }
            }

            for block in batch.iter().flatten() {
                let Block { index, coder, input, residual_energy, is_staged } = *block;
                let (residual, number) = (&residuals[index], run.first_block + index);
                let message = &message[index * message_len..][..message_len];
                let stage =
                    Stage { input: input.values, residual, staged: &mut staged[index], number };
                let header = Header::read(message);
                let is_usual = ORDINARY_ENERGY.contains(&(input.energy + residual_energy));
                if let (false, true, Some(scale)) = (is_staged, is_usual, header.ordinary_scale()) {
                    coder.unpack(message, bits, &mut scratch);
                    ledger.stage(stage, coder, scale, &scratch);
                    if let Some(delivery) = &mut delivery {
                        delivery.usual(index, coder, (header, scale), &scratch);
                    }
                    continue;
                }
                rarely();
                if !is_staged {
                    ledger.stage_extreme(stage, &coder.values(message, bits));
                }
                if let Some(delivery) = &mut delivery {
                    let (context, run, mask) = (&context, &run, extras.masks.get(index));
                    let masked = mask.map(|mask| Masked { context, run, index, mask, bits });
                    delivery.unusual::<V, N>(index, coder, (message, bits), masked, None);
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

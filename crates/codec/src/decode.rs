//! The one pass in which a worker turns a step's result into sums, and tallies them.

use std::ops::Range;

use bytemuck::Zeroable;

use crate::block::BlockCodec;
use crate::context::Context;
use crate::delivery::Delivery;
use crate::header::Header;
use crate::layout::{Form, Run};
use crate::masked::Masked;
use crate::measure::{Measure, Measures};
use crate::message::Message;
use crate::offload::{self, Target};
use crate::simd::{self, Kernel, Level, Vector, rarely};
use crate::sink::Sink;
use crate::sparse::{Extras, Part, Reader};
use crate::spikes::Energies;
use crate::tally::{MatrixTally, Sheet};
use crate::vectors::zeros;
use crate::weights::Weigher;
use crate::{message, plain};

pub struct Decode<'a> {
    pub blocks: Range<usize>,
    pub message: &'a [u8],
}

/// Some values of a tensor, whose sums are about to be decoded.
pub struct Place {
    pub tensor: usize,
    pub values: Range<usize>,
    /// No member added the tensor, and it is not flushed, so the sums are zero.
    pub is_absent: bool,
}

/// See [`crate::Codec::decode_into`] for `sinks`.
pub fn decode<'a>(
    level: Level,
    context: Context<'_>,
    measures: &Measures,
    sheet: &mut Sheet,
    job: Decode<'_>,
    mut sinks: impl FnMut(Place) -> Target<'a>,
) {
    let message = Message { extra_bits: 0, bytes: job.message };
    let mut reader = Reader::new(context.layout, job.blocks.clone(), message);
    for run in context.layout.runs(job.blocks) {
        let part = &reader.part(&run);
        let is_absent = part.extras.marks.is_absent && !context.delivers_all;
        let (tally, energies) =
            (sheet[run.tensor].as_mut(), &mut Energies::marked(part.extras.marks));
        let tallying = &mut Tallying { tally, energies };
        let sum_energy = match sinks(Place { tensor: run.tensor, values: run.values(), is_absent })
        {
            Target::Host(sink) => deliver_run((level, context), run, part, tallying, sink),
            Target::Resident(to) => offload::deliver((level, context), run, part, tallying, to),
        };
        measures.add_energies(run.tensor, energies);
        measures.add(run.tensor, Measure { sum_energy, ..Measure::default() });
    }
}

/// Where a tensor's sums are counted.
pub struct Tallying<'a> {
    pub tally: Option<&'a mut MatrixTally>,
    pub energies: &'a mut Energies,
}

/// Gives the energy of its sums.
pub fn deliver_run(
    (level, context): (Level, Context<'_>),
    run: Run,
    Part { bytes: message, extras, .. }: &Part<'_>,
    Tallying { tally, energies }: &mut Tallying<'_>,
    sink: Sink<'_>,
) -> f64 {
    assert!([0, run.values().len() * sink.dtype.size()].contains(&sink.bytes.len()));
    let tally = tally.as_deref_mut();
    match run.form {
        _ if extras.marks.is_empty => {
            sink.bytes.fill(0);
            0.0
        }
        Form::Plain => simd::run(level, plain::Deliver { run, message, sink }),
        Form::Compressed { vectors } => {
            let mut outlier_energy = 0.0;
            for (_, block) in extras.outliers.blocks() {
                energies.outliers += block.iter().filter(|&&value| value != 0.0).count();
                let energy = block.iter().map(|&value| f64::from(value).powi(2)).sum();
                energies.outlier_peak = energies.outlier_peak.max(energy);
                outlier_energy += energy;
            }
            let tally = tally.zip(context.state.matrix(run.tensor));
            let delivery = &mut Delivery::new(&run, sink, tally, energies);
            let blocks = Blocks { context, run, message, extras };
            match vectors {
                4 => simd::run(level, Compressed::<4>(blocks, delivery)),
                8 => simd::run(level, Compressed::<8>(blocks, delivery)),
                _ => simd::run(level, Compressed::<16>(blocks, delivery)),
            }
            outlier_energy + delivery.sum_energy
        }
    }
}

/// One run of the result.
struct Blocks<'a> {
    context: Context<'a>,
    run: Run,
    message: &'a [u8],
    extras: &'a Extras,
}

/// Delivers compressed blocks of `N` vectors.
struct Compressed<'a, 'b, const N: usize>(Blocks<'a>, &'a mut Delivery<'b>);

impl<const N: usize> Kernel for Compressed<'_, '_, N> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector>(self) {
        let Self(Blocks { context, run, message, extras }, delivery) = self;
        let bits = run.bits;
        let mut weigher = Weigher::new(context.state.matrix(run.tensor), run);
        let (mut scratch, mut spread) = (zeros::<V, N>(), Zeroable::zeroed());

        let messages = message.chunks_exact(message::block_len(N, bits));
        for (index, message) in messages.enumerate() {
            let key = context.key.child((run.first_block + index) as u64);
            let weights = weigher.next_block::<V>(false, &mut spread);
            let header = Header::read(message);
            let coder =
                BlockCodec::new(context.tables, key, weights).as_sent(header, run.block_len);
            match (header.ordinary_scale(), extras.masks.get(index), extras.outliers.get(index)) {
                (Some(scale), None, None) => {
                    coder.unpack(message, bits, &mut scratch);
                    delivery.usual(index, coder, (header, scale), &scratch);
                }
                (_, mask, outliers) => {
                    rarely();
                    let (context, run) = (&context, &run);
                    let masked = mask.map(|mask| Masked { context, run, index, mask, bits });
                    delivery.unusual::<V, N>(index, coder, (message, bits), masked, outliers);
                }
            }
        }
    }
}

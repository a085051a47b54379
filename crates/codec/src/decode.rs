//! The one pass in which a worker turns a step's result into sums, and tallies them.

use std::ops::Range;

use bytemuck::Zeroable;

use crate::block::BlockCodec;
use crate::context::Context;
use crate::header::Header;
use crate::layout::{Form, Run};
use crate::masked::{self, Masked};
use crate::measure::{Measure, Measures};
use crate::message::Message;
use crate::offload::{self, Target};
use crate::simd::{self, Kernel, LANES, Level, Vector, inlined, rarely};
use crate::sink::Sink;
use crate::sparse::{Extras, Part, Reader};
use crate::spikes::Energies;
use crate::tally::{MatrixTally, Shape, Sheet};
use crate::vectors::{self, Aligned, store, zeros};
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
            let delivery = Delivery { context, run, tally, energies, message, extras, sink };
            outlier_energy
                + match vectors {
                    4 => simd::run(level, Compressed::<4>(delivery)),
                    8 => simd::run(level, Compressed::<8>(delivery)),
                    _ => simd::run(level, Compressed::<16>(delivery)),
                }
        }
    }
}

/// One run of the result.
struct Delivery<'a, 'b> {
    context: Context<'a>,
    run: Run,
    tally: Option<&'a mut MatrixTally>,
    energies: &'a mut Energies,
    message: &'a [u8],
    extras: &'a Extras,
    sink: Sink<'b>,
}

/// Delivers compressed blocks of `N` vectors, and gives their energy.
struct Compressed<'a, 'b, const N: usize>(Delivery<'a, 'b>);

impl<const N: usize> Kernel for Compressed<'_, '_, N> {
    type Output = f64;

    #[inline(always)]
    fn run<V: Vector>(self) -> f64 {
        let Delivery { context, run, mut tally, energies, message, extras, mut sink } = self.0;
        let bits = run.bits;
        let matrix = context.state.matrix(run.tensor);
        let mut weigher = Weigher::new(matrix, run);
        let (mut sum_energy, mut spread) = (0.0, Zeroable::zeroed());
        let (mut scratch, mut squares) = (zeros::<V, N>(), Aligned([[0.0; LANES]; _]));
        let mut sums = Aligned([[0.0; LANES]; N]);

        let messages = message.chunks_exact(message::block_len(N, bits));
        for (index, message) in messages.enumerate() {
            let key = context.key.child((run.first_block + index) as u64);
            let (segments, weights) = weigher.next_block::<V, N>(false, &mut spread);
            let coder = BlockCodec::new(context.tables, key, weights);
            let header = Header::read(message);
            let outliers = extras.outliers.get(index);
            if header.is_zero() && outliers.is_none() {
                sink.write::<V, N>(index, inlined!(|_| V::splat(0.0)));
                continue;
            }

            let scale = header.ordinary_scale();
            let (factor, after) = (V::splat(scale.unwrap_or(0.0)), V::splat(sink.factor));
            let mut energy = V::splat(0.0);
            let mut decode = inlined!(|i: usize, shape: V, signs: V| {
                let square = shape.mul(shape);
                squares.0[i] = square.to_array();
                energy = energy.add(square);
                shape.mul(signs).mul(factor)
            });
            let mask = extras.masks.get(index);
            let is_usual = scale.is_some() && mask.is_none() && outliers.is_none();
            if let Some(lines) = sink.float32_lines::<N>(index).filter(|_| is_usual) {
                let write = inlined!(|i: usize, shape, signs| decode(i, shape, signs)
                    .mul(after)
                    .stream(&mut lines[i]));
                coder.expand(message, bits, &mut scratch, write);
            } else {
                if header.is_zero() {
                    sums.0 = [[0.0; LANES]; N];
                } else if let Some(mask) = mask {
                    rarely();
                    let masked = Masked { context: &context, run: &run, index, mask, bits };
                    let shape = masked.shape::<V, N>(weights, message);
                    for i in 0..N {
                        decode(i, shape[i], factor);
                    }
                    sums.0 = store(&vectors::scale(shape, header.scale()));
                } else {
                    let keep = inlined!(
                        |i: usize, shape, signs| sums.0[i] = decode(i, shape, signs).to_array()
                    );
                    coder.expand(message, bits, &mut scratch, keep);
                    // A block of extreme scale has come out as zeros, and is decoded again.
                    if scale.is_none() {
                        rarely();
                        sums.0 = store(&coder.values::<V>(message, bits));
                    }
                }
                if let Some(outliers) = outliers {
                    let sums = sums.0.as_flattened_mut().iter_mut();
                    sums.zip(outliers).for_each(|(sum, outlier)| *sum += outlier);
                }
                sink.write::<V, N>(index, inlined!(|i| V::load(&sums.0[i])));
            }

            let shape = Shape { squares: &squares.0, energy: energy.sum(), scale: header.scale() };
            energies.quantized += LANES * mask.map_or(N, |mask| masked::vectors(&run, *mask));
            sum_energy += shape.block_energy();
            energies.add(header.content(), shape.block_energy());
            if let (Some(tally), Some(matrix), Some(segments)) = (&mut tally, matrix, segments) {
                tally.add::<V>(matrix.peak_energy, segments, key, &shape);
            }
        }
        sum_energy
    }
}

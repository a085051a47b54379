//! The one pass in which a worker turns a step's result into sums, and tallies them.

use std::ops::Range;

use crate::block::BlockCodec;
use crate::context::Context;
use crate::header::Header;
use crate::layout::{Form, Offset, Run};
use crate::measure::{Measure, Measures};
use crate::simd::{self, Kernel, LANES, Level, Vector, inlined, rarely};
use crate::sink::Sink;
use crate::spikes::Energies;
use crate::tally::{MatrixTally, Shape, Sheet};
use crate::vectors::{Aligned, store, zeros};
use crate::weights::Weigher;
use crate::{message, plain};

pub struct Decode<'a> {
    pub blocks: Range<usize>,
    pub message: &'a [u8],
}

/// See [`crate::Codec::decode_into`] for `sinks`.
pub fn decode<'a>(
    level: Level,
    context: Context<'_>,
    measures: &Measures,
    sheet: &mut Sheet,
    job: Decode<'_>,
    mut sinks: impl FnMut(usize, Range<usize>) -> Sink<'a>,
) {
    let mut offset = Offset::default();
    for run in context.layout.runs(job.blocks) {
        let message = &job.message[offset.bytes_of(&run, 0)];
        let sink = sinks(run.tensor, run.values());
        assert!([0, run.values().len() * sink.dtype.size()].contains(&sink.bytes.len()));
        let tally = sheet[run.tensor].as_mut();
        let sum_energy = match run.form {
            Form::Plain => simd::run(level, plain::Deliver { run, message, sink }),
            Form::Compressed { vectors } => {
                let energies = &mut Energies::default();
                let delivery = Delivery { context, run, tally, energies, message, sink };
                let sum_energy = match vectors {
                    4 => simd::run(level, Compressed::<4>(delivery)),
                    8 => simd::run(level, Compressed::<8>(delivery)),
                    _ => simd::run(level, Compressed::<16>(delivery)),
                };
                measures.add_energies(run.tensor, energies);
                sum_energy
            }
        };
        measures.add(run.tensor, Measure { sum_energy, ..Measure::default() });
        offset = offset.after(run);
    }
}

/// One run of the result.
struct Delivery<'a, 'b> {
    context: Context<'a>,
    run: Run,
    tally: Option<&'a mut MatrixTally>,
    energies: &'a mut Energies,
    message: &'a [u8],
    sink: Sink<'b>,
}

/// Delivers compressed blocks of `N` vectors, and gives their energy.
struct Compressed<'a, 'b, const N: usize>(Delivery<'a, 'b>);

impl<const N: usize> Kernel for Compressed<'_, '_, N> {
    type Output = f64;

    #[inline(always)]
    fn run<V: Vector>(self) -> f64 {
        let Delivery { context, run, mut tally, energies, message, mut sink } = self.0;
        let bits = run.bits;
        let matrix = context.state.matrix(run.tensor);
        let mut weigher = Weigher::new(matrix, run);
        let mut sum_energy = 0.0;
        let (mut scratch, mut squares) = (zeros::<V, N>(), Aligned([[0.0; LANES]; _]));
        let mut sums = Aligned([[0.0; LANES]; N]);

        let messages = message.chunks_exact(message::block_len(N, bits));
        for (index, message) in messages.enumerate() {
            let key = context.key.child((run.first_block + index) as u64);
            let (segments, weights) = weigher.next_block::<V, N>(false);
            let coder = BlockCodec::new(context.tables, key, weights);
            let header = Header::read(message);
            if header.is_zero() {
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
            if let Some(lines) = scale.and(sink.float32_lines::<N>(index)) {
                let write = inlined!(|i: usize, shape, signs| decode(i, shape, signs)
                    .mul(after)
                    .stream(&mut lines[i]));
                coder.expand(message, bits, &mut scratch, write);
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
                sink.write::<V, N>(index, inlined!(|i| V::load(&sums.0[i])));
            }

            let shape = Shape { squares: &squares.0, energy: energy.sum(), scale: header.scale() };
            sum_energy += shape.block_energy();
            energies.add(header.content(), shape.block_energy());
            if let (Some(tally), Some(matrix), Some(segments)) = (&mut tally, matrix, segments) {
                tally.add::<V>(matrix.peak_energy, segments, key, &shape);
            }
        }
        sum_energy
    }
}

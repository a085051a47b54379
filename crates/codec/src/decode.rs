//! The one pass in which a worker turns a step's result into sums, and tallies them.

use std::ops::Range;

use crate::block::BlockCodec;
use crate::context::Context;
use crate::header::Header;
use crate::layout::{Form, Offset, Run};
use crate::measure::{Measure, Measures};
use crate::simd::{self, Kernel, LANES, Level, Vector, inlined, rarely};
use crate::tally::{MatrixTally, Shape, Sheet};
use crate::vectors::{Aligned, blocks_mut, stream, with_lines, zeros};
use crate::weights::Weigher;
use crate::{message, plain};

pub struct Decode<'a> {
    pub blocks: Range<usize>,
    pub message: &'a [u8],
    pub sums: &'a mut [f32],
}

pub fn decode(
    level: Level,
    context: Context<'_>,
    measures: &Measures,
    sheet: &mut Sheet,
    job: Decode<'_>,
) {
    let mut offset = Offset::default();
    for run in context.layout.runs(job.blocks) {
        let message = &job.message[offset.bytes_of(&run, context.settings.bits)];
        let sums = &mut job.sums[offset.values_of(&run)];
        let tally = sheet[run.tensor].as_mut();
        let sum_energy = match run.form {
            Form::Plain => simd::run(level, plain::Deliver { run, message, sums }),
            Form::Compressed { vectors } => {
                let delivery = Delivery { context, run, tally, message, sums };
                match vectors {
                    4 => simd::run(level, Compressed::<4>(delivery)),
                    8 => simd::run(level, Compressed::<8>(delivery)),
                    _ => simd::run(level, Compressed::<16>(delivery)),
                }
            }
        };
        measures.add(run.tensor, Measure { sum_energy, ..Measure::default() });
        offset = offset.after(run);
    }
}

/// One run of the result.
struct Delivery<'a> {
    context: Context<'a>,
    run: Run,
    tally: Option<&'a mut MatrixTally>,
    message: &'a [u8],
    sums: &'a mut [f32],
}

/// Delivers compressed blocks of `N` vectors, and gives their energy.
struct Compressed<'a, const N: usize>(Delivery<'a>);

impl<const N: usize> Kernel for Compressed<'_, N> {
    type Output = f64;

    #[inline(always)]
    fn run<V: Vector>(self) -> f64 {
        let Delivery { context, run, mut tally, message, sums } = self.0;
        let bits = context.settings.bits;
        let matrix = context.balance.matrix(run.tensor);
        let mut weigher = Weigher::new(matrix, run);
        let mut sum_energy = 0.0;
        let (mut scratch, mut squares) = (zeros::<V, N>(), Aligned([[0.0; LANES]; _]));

        let messages = message.chunks_exact(message::block_len(N, bits));
        for (index, (message, sums)) in messages.zip(blocks_mut::<N>(sums)).enumerate() {
            let key = context.key.child((run.first_block + index) as u64);
            let (segments, weights) = weigher.next_block::<V, N>(false);
            let coder = BlockCodec::new(context.tables, key, weights);
            let header = Header::read(message);
            if header.is_zero() {
                stream(&zeros::<V, N>(), sums);
                continue;
            }

            // A block of extreme scale is written as zeros at first, and then again.
            let scale = header.ordinary_scale();
            let factor = V::splat(scale.unwrap_or(0.0));
            let mut energy = V::splat(0.0);
            with_lines(
                sums,
                inlined!(|sums| {
                    coder.expand(
                        message,
                        bits,
                        &mut scratch,
                        inlined!(|i, shape, signs| {
                            shape.mul(signs).mul(factor).stream(&mut sums[i]);
                            let square = shape.mul(shape);
                            squares.0[i] = square.to_array();
                            energy = energy.add(square);
                        }),
                    )
                }),
            );
            if scale.is_none() {
                rarely();
                simd::fence();
                stream(&coder.values::<V>(message, bits), sums);
            }

            let shape = Shape { squares: &squares.0, energy: energy.sum(), scale: header.scale() };
            sum_energy += shape.block_energy();
            if let (Some(tally), Some(matrix), Some(segments)) = (&mut tally, matrix, segments) {
                tally.add::<V>(matrix.peak_energy, segments, key, &shape);
            }
        }
        sum_energy
    }
}

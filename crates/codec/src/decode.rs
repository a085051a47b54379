//! The one pass in which a worker turns a step's result into sums, and tallies them.

use std::ops::Range;

use crate::block::{self, BlockCodec};
use crate::layout::{Form, Offset, Run};
use crate::simd::{self, Kernel, Vector};
use crate::tally::MatrixTally;
use crate::vectors::{blocks_mut, dot, zeros};
use crate::weights::Weigher;
use crate::{Codec, Measure, plain};

pub fn decode(codec: &Codec, step: u64, blocks: Range<usize>, message: &[u8], sums: &mut [f32]) {
    let mut sheet = codec.tallies.sheet();
    let mut offset = Offset::default();
    for run in codec.layout.runs(blocks) {
        let message = &message[offset.bytes_of(&run, codec.settings.bits)];
        let sums = &mut sums[offset.values_of(&run)];
        let tally = sheet[run.tensor].as_mut();
        let level = codec.level;
        let sum_energy = match run.form {
            Form::Plain => simd::run(level, plain::Deliver { run, message, sums }),
            Form::Compressed { vectors } => {
                let delivery = Delivery { codec, step, run, tally, message, sums };
                match vectors {
                    4 => simd::run(level, Compressed::<4>(delivery)),
                    8 => simd::run(level, Compressed::<8>(delivery)),
                    _ => simd::run(level, Compressed::<16>(delivery)),
                }
            }
        };
        codec.record(run.tensor, Measure { sum_energy, ..Measure::default() });
        offset = offset.after(run);
    }
}

/// One run of the result.
struct Delivery<'a> {
    codec: &'a Codec,
    step: u64,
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
        let Delivery { codec, step, run, mut tally, message, sums } = self.0;
        let bits = codec.settings.bits;
        let step_key = codec.step_key(step);
        let matrix = codec.balance.matrix(run.tensor);
        let mut weigher = Weigher::new(matrix, run);
        let mut sum_energy = 0.0;

        let messages = message.chunks_exact(block::message_len(N, bits));
        for (index, (message, sums)) in messages.zip(blocks_mut::<N>(sums)).enumerate() {
            let key = step_key.child((run.first_block + index) as u64);
            let coder = BlockCodec::new(codec, key, weigher.weights::<V, N>(index));
            let Some(block) = coder.expand::<V>(message, bits) else {
                V::stream(&zeros(), sums);
                continue;
            };
            V::stream(&block.values(), sums);

            let shape_energy = dot(&block.shape, &block.shape);
            sum_energy += f64::from(shape_energy) * block.scale * block.scale;
            if let (Some(tally), Some(matrix)) = (&mut tally, matrix) {
                let segments = matrix.dimensions.segments(&run, index);
                tally.add(matrix, segments, key, &block, shape_energy);
            }
        }
        sum_energy
    }
}

//! The one pass in which a worker turns a step's result into sums, and tallies them.

use std::ops::Range;

use crate::balance::{self, Matrix, WeightsBuffer};
use crate::block::{BlockCodec, read_plain};
use crate::layout::{Block, Form};
use crate::random::Key;
use crate::simd::{Kernel, LANES, Vector};
use crate::tally::MatrixTally;
use crate::vectors::{dot, energy, stream, zeros};
use crate::{Codec, Measure};

pub struct Decoder<'a> {
    pub codec: &'a Codec,
    pub step: u64,
    pub blocks: Range<usize>,
    pub message: &'a [u8],
    pub sums: &'a mut [f32],
}

impl Kernel for Decoder<'_> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector>(self) {
        let Self { codec, step, blocks, mut message, mut sums } = self;
        let bits = codec.settings.bits;
        let step_key = codec.step_key(step);
        let mut buffer = WeightsBuffer::default();
        let mut sheet = codec.tallies.sheet();

        for run in codec.layout.runs(blocks) {
            let matrix = codec.balance.matrix(run.tensor);
            let mut sum_energy = 0.0;
            for index in run.indices.clone() {
                let block = run.block(index);
                let (block_message, block_sums);
                (block_message, message) = message.split_at(block.message_len(bits));
                (block_sums, sums) = sums.split_at_mut(block.padded_len());
                let delivery = Delivery {
                    codec,
                    block,
                    key: step_key.child(block.number as u64),
                    matrix,
                    tally: sheet[run.tensor].as_mut(),
                    buffer: &mut buffer,
                    message: block_message,
                    sums: block_sums,
                };
                sum_energy += match block.form(bits) {
                    Form::Plain => delivery.copy::<V>(),
                    Form::Compressed { vectors: 4 } => delivery.expand::<V, 4>(),
                    Form::Compressed { vectors: 8 } => delivery.expand::<V, 8>(),
                    Form::Compressed { .. } => delivery.expand::<V, 16>(),
                };
            }
            codec.record(run.tensor, Measure { sum_energy, ..Measure::default() });
        }
    }
}

/// One block of the result. Both ways to deliver it return the energy of its sums.
struct Delivery<'a> {
    codec: &'a Codec,
    block: Block,
    key: Key,
    matrix: Option<&'a Matrix>,
    tally: Option<&'a mut MatrixTally>,
    buffer: &'a mut WeightsBuffer,
    message: &'a [u8],
    sums: &'a mut [f32],
}

impl Delivery<'_> {
    #[inline(always)]
    fn copy<V: Vector>(self) -> f64 {
        let sums = read_plain::<V, LANES>(self.message);
        stream(&sums, self.sums);
        energy(&sums)
    }

    #[inline(always)]
    fn expand<V: Vector, const N: usize>(self) -> f64 {
        let weights = balance::weights::<V>(self.matrix, &self.block, self.buffer);
        let coder = BlockCodec::<N>::new(self.codec, self.key, weights);
        let Some(sums) = coder.expand::<V>(self.message, self.codec.settings.bits) else {
            stream(&zeros::<V, N>(), self.sums);
            return 0.0;
        };
        stream(&sums.values(), self.sums);
        let shape_energy = dot(&sums.shape, &sums.shape);
        if let (Some(tally), Some(matrix)) = (self.tally, self.matrix) {
            tally.add(matrix, &self.block, &sums, shape_energy);
        }
        f64::from(shape_energy) * sums.scale * sums.scale
    }
}

//! The one pass in which a worker sums, rounds and stages a range of blocks.

use std::ops::Range;

use crate::balance::{self, WeightsBuffer};
use crate::block::{BlockCodec, read_plain, write_plain};
use crate::feedback::Feedback;
use crate::header::Header;
use crate::layout::{BLOCK_LEN, Block, Form};
use crate::random::Key;
use crate::simd::{Kernel, LANES, Vector, prefetch};
use crate::vectors::{add, energy, load, stream, sub, zeros};
use crate::{Codec, Measure, checksum};

/// The encoded form of a range of blocks.
#[derive(Clone, Copy, Debug)]
pub struct Message<'a> {
    /// 1 to 8, or 32.
    pub bits: u8,
    pub bytes: &'a [u8],
}

#[derive(Debug)]
pub struct Encode<'a> {
    pub step: u64,
    pub blocks: Range<usize>,
    /// One whole tensor for each of `tensors_in(blocks)`. `None` stands for zeros.
    pub gradients: &'a [Option<&'a [f32]>],
    /// The same children in the same order give the same bits.
    pub children: &'a [Message<'a>],
    /// Cut to `values(blocks)`, as is `staged`.
    pub residual: &'a [f32],
    /// The residual to keep if the step commits. Written in full, and fenced.
    pub staged: &'a mut [f32],
    pub bits: u8,
    /// `message_len(blocks, bits)` long.
    pub message: &'a mut [u8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BadValue {
    pub tensor: usize,
    pub cause: Cause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// Our own gradient holds a NaN or an infinity.
    NotFinite,
    /// The sum so far, with its rounding noise, does not fit in float32.
    Overflow,
}

/// A message is stale if it has this many times the energy of its fresh input.
const STALE_ABOVE: f64 = 4.0;
const PREFETCH_DISTANCE: usize = 4 * BLOCK_LEN;

static ZEROS: [f32; BLOCK_LEN] = [0.0; _];

pub(crate) struct Encoder<'a> {
    pub codec: &'a Codec,
    pub job: Encode<'a>,
}

impl Kernel for Encoder<'_> {
    type Output = Result<u64, BadValue>;

    #[inline(always)]
    fn run<V: Vector>(self) -> Self::Output {
        let Self { codec, job } = self;
        let step_key = codec.step_key(job.step);
        let feedback = Feedback::new(&codec.settings, job.bits);
        let mut buffer = WeightsBuffer::default();
        let mut checksum = 0_u64;
        let mut offset = 0;
        // By width, the bytes of a message that come before the block at hand.
        let mut read = Cursors::default();

        for (run, gradient) in codec.layout.runs(job.blocks).zip(job.gradients) {
            let tensor = run.tensor;
            let matrix = codec.balance.matrix(tensor);
            let mut measure = Measure::default();
            for index in run.indices.clone() {
                let block = run.block(index);
                let gradient = gradient.map_or(&ZEROS[..], |tensor| &tensor[block.start..]);
                let hop = Hop {
                    codec,
                    block,
                    key: step_key.child(block.number as u64),
                    weights: balance::weights::<V>(matrix, &block, &mut buffer),
                    feedback,
                    gradient: &gradient[..block.len],
                    children: job.children,
                    read: &read,
                    residual: &job.residual[offset..][..block.len],
                    staged: &mut job.staged[offset..][..block.padded_len()],
                    bits: job.bits,
                    message: &mut job.message[read.range(&block, job.bits)],
                };
                let outcome = match block.form(codec.settings.bits) {
                    Form::Compressed { vectors: 4 } => hop.encode::<V, 4>(),
                    Form::Compressed { vectors: 8 } => hop.encode::<V, 8>(),
                    _ => hop.encode::<V, 16>(),
                };
                if !outcome.residual_energy.is_finite() {
                    let finite = gradient[..block.len].iter().all(|value| value.is_finite());
                    let cause = if finite { Cause::Overflow } else { Cause::NotFinite };
                    return Err(BadValue { tensor, cause });
                }
                measure.error_energy += outcome.error_energy;
                measure.residual_energy += outcome.residual_energy;
                checksum = checksum.wrapping_add(outcome.checksum);
                offset += block.padded_len();
                read.advance(&block);
            }
            codec.record(tensor, measure);
        }
        Ok(checksum)
    }
}

/// The blocks that have been passed, by kind, from which follows the place in a message of any
/// width.
#[derive(Default)]
struct Cursors {
    full_blocks: usize,
    /// Bytes of all the other blocks, at 1 to 8 bits and at 32.
    other_bytes: [usize; 9],
}

impl Cursors {
    #[inline(always)]
    fn range(&self, block: &Block, bits: u8) -> Range<usize> {
        let start = self.full_blocks * Block::FULL.message_len(bits)
            + self.other_bytes[usize::from(bits.min(9)) - 1];
        start..start + block.message_len(bits)
    }

    #[inline(always)]
    fn advance(&mut self, block: &Block) {
        if block.is_full() {
            self.full_blocks += 1;
        } else {
            for (bytes, bits) in self.other_bytes.iter_mut().zip(crate::layout::WIDTHS) {
                *bytes += block.message_len(bits);
            }
        }
    }
}

/// One worker's work on one block.
struct Hop<'a> {
    codec: &'a Codec,
    block: Block,
    key: Key,
    weights: balance::Weights<'a>,
    feedback: Feedback,
    gradient: &'a [f32],
    children: &'a [Message<'a>],
    read: &'a Cursors,
    residual: &'a [f32],
    staged: &'a mut [f32],
    bits: u8,
    message: &'a mut [u8],
}

struct Outcome {
    error_energy: f64,
    /// Not finite if anything in the block was not.
    residual_energy: f64,
    checksum: u64,
}

impl Hop<'_> {
    #[inline(always)]
    fn encode<V: Vector, const N: usize>(self) -> Outcome {
        for line in (0..BLOCK_LEN).step_by(LANES) {
            prefetch(self.gradient.as_ptr().wrapping_add(PREFETCH_DISTANCE + line));
            prefetch(self.residual.as_ptr().wrapping_add(PREFETCH_DISTANCE + line));
        }
        let coder = BlockCodec::<N>::new(self.codec, self.key, self.weights);
        let Input { values: input, fresh_energy, total_energy } = self.input::<V, N>(&coder);
        let residual = load::<V, N>(self.residual);
        let residual_energy = energy(&residual);

        if self.block.form(self.bits) == Form::Plain {
            let sum = add(input, &residual);
            write_plain(&sum, self.message);
            stream(&zeros::<V, N>(), self.staged);
            let left = if energy(&sum).is_finite() { 0.0 } else { f64::NAN };
            return Outcome { error_energy: residual_energy, residual_energy: left, checksum: 0 };
        }

        let fraction = self.feedback.fraction(fresh_energy, residual_energy);
        let mut values = input;
        for i in 0..N {
            values[i] = residual[i].mul_add(V::splat(fraction), input[i]);
        }
        let rough_energy = total_energy + f64::from(fraction * fraction) * residual_energy;
        let stale = rough_energy > STALE_ABOVE * fresh_energy;
        let error = match coder.compress(values, rough_energy, stale, self.bits, self.message) {
            Some(sent) => sub(input, &sent.values()),
            None => input,
        };
        let staged = add(residual, &error);
        stream(&staged, self.staged);
        Outcome {
            error_energy: energy(&error),
            residual_energy: energy(&staged),
            checksum: checksum::of_block(&staged, self.block.number),
        }
    }

    /// Adds the fresh children to the gradient, and then the stale ones. A child that is flushing
    /// its residual must not pass for a large input, or its parent would wait to flush its own.
    #[inline(always)]
    fn input<V: Vector, const N: usize>(&self, coder: &BlockCodec<'_, N>) -> Input<V, N> {
        let mut values = load(self.gradient);
        let mut fresh_energy = None;
        loop {
            let mut any_left = false;
            for child in self.children {
                let bytes = &child.bytes[self.read.range(&self.block, child.bits)];
                let plain = self.block.form(child.bits) == Form::Plain;
                let stale = !plain && Header::read(bytes).is_stale();
                if stale != fresh_energy.is_some() {
                    any_left |= stale;
                } else if plain {
                    values = add(values, &read_plain(bytes));
                } else if let Some(received) = coder.expand(bytes, child.bits) {
                    values = add(values, &received.values());
                }
            }
            let total_energy = energy(&values);
            let fresh_energy = *fresh_energy.get_or_insert(total_energy);
            if !any_left {
                return Input { values, fresh_energy, total_energy };
            }
        }
    }
}

/// The gradient plus the children's messages.
struct Input<V, const N: usize> {
    values: [V; N],
    /// Without the stale children.
    fresh_energy: f64,
    total_energy: f64,
}

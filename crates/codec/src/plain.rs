//! Blocks that travel as float32. They deliver their whole residual, and leave none.

use std::ops::Range;

use crate::hop::{Hop, Outcome};
use crate::layout::{BLOCK_LEN, Run};
use crate::simd::{Kernel, LANES, Vector, inlined};
use crate::sink::Sink;
use crate::vectors::{self, add, blocks_mut, energy, load, store, zeros};

/// Fills up with zeros if `bytes` is short.
#[inline(always)]
fn read<V: Vector, const N: usize>(bytes: &[u8]) -> [V; N] {
    let mut padded;
    let words = match bytes.as_chunks().0.first_chunk::<N>() {
        Some(words) => words,
        None => {
            padded = [[0; 4 * LANES]; N];
            padded.as_flattened_mut()[..bytes.len()].copy_from_slice(bytes);
            &padded
        }
    };
    let mut block = zeros();
    for i in 0..N {
        block[i] = V::from_words(&words[i]);
    }
    block
}

/// As much as `bytes` holds.
#[inline(always)]
fn write<V: Vector, const N: usize>(block: &[V; N], bytes: &mut [u8]) {
    bytes.copy_from_slice(&bytemuck::cast_slice(store(block).as_flattened())[..bytes.len()]);
}

/// As much as `values` holds.
#[inline(always)]
fn stream<V: Vector>(block: &[V; LANES], values: &mut [f32]) {
    match blocks_mut(values) {
        [whole] => vectors::stream(block, whole),
        _ => write(block, bytemuck::cast_slice_mut(values)),
    }
}

/// Where the run's block number `index` lies among the run's bytes.
#[inline(always)]
fn bytes_of(run: &Run, index: usize) -> Range<usize> {
    let len = run.block_message_len(0);
    index * len..(index + 1) * len
}

/// A hop over plain blocks. It gives `None` if any value is not finite.
pub struct Sum<'a>(pub Hop<'a>);

impl Kernel for Sum<'_> {
    type Output = Option<Outcome>;

    #[inline(always)]
    fn run<V: Vector>(self) -> Option<Outcome> {
        let Hop { run, gradient, children, offset, residual, staged, message, .. } = self.0;
        let mut buffer = [[0.0; LANES]; _];
        let mut outcome = Outcome::default();
        for (index, staged) in staged.chunks_mut(BLOCK_LEN).enumerate() {
            let bytes = || bytes_of(&run, index);
            let mut sum = load::<V, LANES>(gradient.block::<V, _>(index, &mut buffer));
            outcome.measure.gradient_energy += energy::<V, LANES>(&store(&sum));
            for child in children {
                sum = add(sum, &read(&child.bytes[offset.bytes(child.extra_bits)..][bytes()]));
            }
            let residual = read::<V, LANES>(&bytemuck::cast_slice(residual)[bytes()]);
            sum = add(sum, &residual);
            if !energy::<V, LANES>(&store(&sum)).is_finite() {
                return None;
            }
            write(&sum, &mut message[bytes()]);
            stream::<V>(&zeros(), staged);
            outcome.measure.error_energy += energy::<V, LANES>(&store(&residual));
        }
        Some(outcome)
    }
}

/// Delivers a run of plain blocks, and gives their energy.
pub struct Deliver<'a> {
    pub run: Run,
    pub message: &'a [u8],
    pub sink: Sink<'a>,
}

impl Kernel for Deliver<'_> {
    type Output = f64;

    #[inline(always)]
    fn run<V: Vector>(mut self) -> f64 {
        let mut sum_energy = 0.0;
        for index in 0..self.run.blocks {
            let block = read::<V, LANES>(&self.message[bytes_of(&self.run, index)]);
            self.sink.write::<V, LANES>(index, inlined!(|i| block[i]));
            sum_energy += energy::<V, LANES>(&store(&block));
        }
        sum_energy
    }
}

//! Blocks that travel as float32. They deliver the whole residual of each value that they send.

use std::ops::Range;

use crate::checksum;
use crate::hop::{Hop, Outcome};
use crate::layout::{BLOCK_LEN, Run};
use crate::simd::{Kernel, LANES, Vector, inlined};
use crate::sink::Sink;
use crate::vectors::{self, add, blocks_mut, energy, load, store, sub, zeros};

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

/// Which values a hop sends. What it has of the others stays in its residual.
#[derive(Clone, Copy, PartialEq)]
pub enum Sends {
    All,
    /// Those whose input is not zero.
    Live,
}

/// A hop over plain blocks. It gives `None` if any value is not finite.
pub struct Sum<'a>(pub Hop<'a>, pub Sends);

impl Kernel for Sum<'_> {
    type Output = Option<Outcome>;

    #[inline(always)]
    fn run<V: Vector>(self) -> Option<Outcome> {
        let Self(Hop { run, gradient, children, residual, staged, message, .. }, sends) = self;
        let mut buffer = [[0.0; LANES]; _];
        let mut outcome = Outcome::default();
        for (index, staged) in staged.chunks_mut(BLOCK_LEN).enumerate() {
            let bytes = || bytes_of(&run, index);
            let mut input = load::<V, LANES>(match gradient.in_place().get(index) {
                Some(own) => own,
                None => gradient.read::<V, _>(index, &mut buffer),
            });
            outcome.measure.gradient_energy += energy::<V, LANES>(&store(&input));
            for child in children {
                input = add(input, &read(&child.bytes[bytes()]));
            }
            let residual = read::<V, LANES>(&bytemuck::cast_slice(residual)[bytes()]);
            let number = run.first_block + index;
            let found = checksum::of_block::<V>(&store(&residual)[..staged.len() / LANES], number);
            outcome.read_checksum = outcome.read_checksum.wrapping_add(found);
            let (mut sum, mut kept) = (add(input, &residual), zeros::<V, LANES>());
            let sum_energy = energy::<V, LANES>(&store(&sum));
            if !sum_energy.is_finite() {
                return None;
            }
            if sends == Sends::Live {
                for i in 0..LANES {
                    let lanes = input[i].zero_lanes();
                    (kept[i], sum[i]) = (sum[i].clear_lanes(!lanes), sum[i].clear_lanes(lanes));
                }
                let kept = store(&kept);
                let checksum = checksum::of_block::<V>(&kept[..staged.len() / LANES], number);
                outcome.checksum = outcome.checksum.wrapping_add(checksum);
                outcome.measure.residual_energy += energy::<V, LANES>(&kept);
            }
            write(&sum, &mut message[bytes()]);
            stream::<V>(&kept, staged);
            outcome.measure.added_energy +=
                energy::<V, LANES>(&store(&sum)) - energy::<V, LANES>(&store(&input));
            outcome.has_sent |= sum_energy > 0.0;
            outcome.measure.error_energy += energy::<V, LANES>(&store(&sub(residual, &kept)));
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

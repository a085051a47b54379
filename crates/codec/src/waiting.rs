//! Stages a residual unchanged, for a tensor that nobody has added.

use crate::checksum;
use crate::hop::{Hop, Outcome};
use crate::simd::{Kernel, LANES, Vector};
use crate::vectors::{blocks, blocks_mut, energy, load, padded, stream};

pub struct Wait<'a>(pub Hop<'a>);

impl Kernel for Wait<'_> {
    type Output = Option<Outcome>;

    #[inline(always)]
    fn run<V: Vector>(self) -> Option<Outcome> {
        let Hop { run, residual, staged, .. } = self.0;
        let (len, mut outcome) = (run.padded_block_len, Outcome::default());
        for ((residual, staged), number) in
            residual.chunks(len).zip(staged.chunks_mut(len)).zip(run.first_block..)
        {
            let short;
            let block = if let ([whole], [to]) = (blocks::<LANES>(residual), blocks_mut(staged)) {
                stream(&load::<V, LANES>(whole), to);
                whole
            } else {
                staged.copy_from_slice(residual);
                short = padded(residual);
                &short
            };
            let checksum = checksum::of_block::<V>(&block[..len / LANES], number);
            outcome.checksum = outcome.checksum.wrapping_add(checksum);
            outcome.measure.residual_energy += energy::<V, LANES>(block);
        }
        outcome.measure.waiting_energy = outcome.measure.residual_energy;
        Some(Outcome { read_checksum: outcome.checksum, ..outcome })
    }
}

//! Writes the residual that a block leaves, and takes its checksum and measures on the way.

use crate::block::BlockCodec;
use crate::checksum::{self, Checksum};
use crate::hop::Outcome;
use crate::simd::{Vector, inlined};
use crate::vectors::{
    Dot, Values, add, energy, load, prefetch_ahead, store, stream, sub, with_lines,
};

/// `staged = residual + (input - sent)`, for one block.
pub struct Stage<'a, const N: usize> {
    pub input: &'a Values<N>,
    pub residual: &'a Values<N>,
    pub staged: &'a mut Values<N>,
    pub number: usize,
}

/// Stages a run's blocks, and keeps their checksum and measures.
pub struct Ledger<V> {
    outcome: Outcome,
    /// The energies of ordinary blocks, by lane.
    errors: V,
    residuals: V,
    /// Their errors times their inputs.
    overlaps: V,
}

impl<V: Vector> Ledger<V> {
    #[inline(always)]
    pub fn new() -> Self {
        Self {
            outcome: Outcome::default(),
            errors: V::splat(0.0),
            residuals: V::splat(0.0),
            overlaps: V::splat(0.0),
        }
    }

    /// Takes the checksum of the residual that block `number` begins with, and gives its energy.
    #[inline(always)]
    pub fn read<const N: usize>(&mut self, residual: &Values<N>, number: usize) -> f64 {
        let (mut checksum, mut squares) = (Checksum::new(), Dot::new());
        for i in 0..N {
            let vector = V::load(&residual[i]);
            checksum.add(vector);
            squares.add_now(vector, vector);
        }
        let total = &mut self.outcome.read_checksum;
        *total = total.wrapping_add(checksum.finish(number));
        squares.energy_of(std::hint::black_box(residual))
    }

    /// What was sent has been `unpacked`, and its header has this `scale`.
    #[inline(always)]
    pub fn stage<const N: usize>(
        &mut self,
        Stage { input, residual, staged, number }: Stage<'_, N>,
        coder: BlockCodec<'_, N>,
        scale: f32,
        unpacked: &[V; N],
    ) {
        let (scale, mut checksum) = (V::splat(scale), Checksum::new());
        let [mut errors, mut residuals, mut overlaps] = [V::splat(0.0); 3];
        with_lines(
            staged,
            inlined!(|staged| {
                coder.shape(
                    unpacked,
                    inlined!(|i, shape, signs| {
                        let input = V::load(&input[i]);
                        let error = shape.mul(scale).neg_mul_add(signs, input);
                        overlaps = error.mul(input).add(overlaps);
                        let kept = error.add(V::load(&residual[i]));
                        kept.stream(&mut staged[i]);
                        checksum.add(kept);
                        prefetch_ahead(residual, i);
                        errors = error.add_squares_to(errors);
                        residuals = kept.add_squares_to(residuals);
                    }),
                )
            }),
        );
        (self.errors, self.residuals) = (self.errors.add(errors), self.residuals.add(residuals));
        self.overlaps = self.overlaps.add(overlaps);
        self.outcome.checksum = self.outcome.checksum.wrapping_add(checksum.finish(number));
    }

    /// For a block whose input is all zeros, and whose residual has this `energy`.
    #[inline(always)]
    pub fn stage_waiting<const N: usize>(&mut self, stage: Stage<'_, N>, energy: f64) {
        let Stage { input, residual, staged, number } = stage;
        let Outcome { measure, checksum: total, .. } = &mut self.outcome;
        let (mut checksum, keep) = (Checksum::new(), if energy == 0.0 { 0 } else { u32::MAX });
        with_lines(
            staged,
            inlined!(|staged| for i in 0..N {
                let kept = V::load(&input[i]).add(V::load(&residual[i])).and(V::splat_bits(keep));
                kept.stream(&mut staged[i]);
                checksum.add(kept);
                prefetch_ahead(residual, i);
            }),
        );
        *total = total.wrapping_add(checksum.finish(number));
        measure.residual_energy += energy;
        measure.waiting_energy += energy;
    }

    /// For a block that has zeros, or whose scale or energy float32 cannot hold.
    #[inline(always)]
    pub fn stage_extreme<const N: usize>(&mut self, stage: Stage<'_, N>, sent: &[V; N]) {
        let Outcome { measure, checksum, .. } = &mut self.outcome;
        V::call(inlined!(move || {
            let error = sub(load(stage.input), sent);
            let kept = add(error, &load(stage.residual));
            stream(&kept, stage.staged);
            (0..N).for_each(|i| prefetch_ahead(stage.residual, i));
            measure.error_energy += energy::<V, N>(&store(&error));
            measure.added_energy += energy::<V, N>(&store(sent)) - energy::<V, N>(stage.input);
            measure.residual_energy += energy::<V, N>(&store(&kept));
            *checksum = checksum.wrapping_add(checksum::of_block::<V>(&store(&kept), stage.number));
        }));
    }

    #[inline(always)]
    pub fn count_gradient(&mut self, energy: f64) {
        self.outcome.measure.gradient_energy += energy;
    }

    #[inline(always)]
    pub fn count_waiting(&mut self, energy: f64) {
        self.outcome.measure.waiting_energy += energy;
    }

    /// `None` if any value is not finite.
    #[inline(always)]
    pub fn close(self) -> Option<Outcome> {
        let Self { mut outcome, errors, residuals, overlaps } = self;
        outcome.measure.added_energy += f64::from(errors.sum()) - 2.0 * f64::from(overlaps.sum());
        outcome.measure.error_energy += f64::from(errors.sum());
        outcome.measure.residual_energy += f64::from(residuals.sum());
        // Whatever was not finite, in the input or in what was sent, has ended up in the residual.
        outcome.measure.residual_energy.is_finite().then_some(outcome)
    }
}

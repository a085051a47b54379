//! Under `stale_above`, no step has an error of an earlier spike's size.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::simulation::{Ring, Tree, energy, tensor, tuned};

/// A ring whose gradients have this share of zeros, in new places in each step.
struct Training {
    ring: Ring,
    zeros: f64,
    random: SmallRng,
    write_offs: usize,
}

impl Training {
    fn new(tree: &Tree, bits: u8, zeros: f64) -> Self {
        let settings = tuned(bits, &[("stale_above", "16")]);
        let ring = Ring::new(tree.clone(), vec![tensor(&[4, 256])], settings);
        Self { ring, zeros, random: SmallRng::seed_from_u64(2), write_offs: 0 }
    }

    /// The first `workers` have gradients of this size. Gives the error's norm over the true sum's.
    fn step(&mut self, size: f32, workers: usize) -> f64 {
        let mut gradients = self.ring.gradients(|at, _| if at < workers { size } else { 1.0 });
        let mut truth = vec![0.0; gradients[0].len()];
        for gradient in &mut gradients {
            for (value, sum) in gradient.iter_mut().zip(&mut truth) {
                *value *= f32::from(!self.random.random_bool(self.zeros));
                *sum += *value;
            }
        }
        self.write_offs += self.ring.codec.written_off().len();
        (energy(&self.ring.errors(&gradients)) / energy(&truth)).sqrt()
    }

    fn ordinary_steps(&mut self, count: usize) -> Vec<f64> {
        Vec::from_iter((0..count).map(|_| self.step(1.0, 0)))
    }
}

fn worst(errors: &[f64]) -> f64 {
    errors.iter().copied().fold(0.0, f64::max)
}

/// Each spike is `(steps before it, its steps)`, and is on one worker and on all.
fn assert_errors_after(sizes: &[f32], spikes: &[(usize, usize)], decays: bool, most: f64) {
    let star = |bits| (Tree::stars(&[(4, bits)]), bits);
    for (tree, bits) in [star(1), star(4), (Tree::both_ways(&[2, 3]), 2)] {
        for (&size, zeros) in sizes.iter().flat_map(|size| [0.0, 0.5, 0.98].map(|it| (size, it))) {
            let extents = |spike| [1, tree.workers()].map(|workers| (spike, workers));
            for (&(before, steps), workers) in spikes.iter().flat_map(extents) {
                let mut training = Training::new(&tree, bits, zeros);
                training.ordinary_steps(before);
                for step in 0..steps {
                    let left = if decays { 1.0 - step as f32 / steps as f32 } else { 1.0 };
                    training.step(size.powf(left), workers);
                }
                let errors = training.ordinary_steps(45);
                let what = (bits, zeros, size, before, steps, workers);
                assert!(worst(&errors) < most, "{what:?}: {errors:.1?}");
                assert!(training.ring.residual_energy() < 3.0 * most, "{what:?}");
                assert!(training.write_offs <= 1, "{what:?}");
            }
        }
    }
}

#[test]
fn a_large_spike_that_comes_first_or_lasts_spoils_no_later_step() {
    assert_errors_after(
        &[1e8, 1e19],
        &[(0, 1), (0, 3), (9, 5), (9, 6), (101, 9), (9, 17), (101, 21)],
        false,
        2.0,
    );
}

/// A flush feeds back residuals of up to 32 times a hop's input, which has its children's too.
#[test]
fn the_error_after_a_spike_of_any_size_or_shape_is_bounded() {
    for decays in [false, true] {
        assert_errors_after(&[30.0, 150.0, 1e3, 1e6], &[(0, 3), (9, 6), (9, 18)], decays, 100.0);
    }
}

#[test]
fn a_sparse_table_whose_gradient_falls_a_few_times_loses_no_residual() {
    for (first_size, steps) in [2.0, 4.0, 8.0].into_iter().flat_map(|it| [(it, 5), (it, 6)]) {
        let settings = tuned(2, &[("stale_above", "16")]);
        let mut ring = Ring::new(Tree::both_ways(&[2]), vec![tensor(&[100, 256])], settings);
        for step in 0..80 {
            let size = if step < steps { first_size } else { 1.0 };
            let is_used = |row| step < 2 || row == 0 || row == 1 + step % 7 || row == 10 + step;
            let gradients = ring.gradients(|_, at| if is_used(at / 256) { size } else { 0.0 });
            ring.step(&gradients).unwrap();
            ring.codec.begin_flush();
            assert_eq!(ring.codec.written_off(), [0; 0], "{first_size}, in step {step}");
        }
    }
}

/// Rarer or larger ones travel as outliers, and leave none.
#[test]
fn large_gradients_that_keep_coming_lose_no_residual() {
    for period in [2, 3, 4] {
        let mut training = Training::new(&Tree::flat(4, 2), 2, 0.0);
        let size = |step| if step % period == 0 { 300.0 } else { 1.0 };
        let errors = Vec::from_iter((0..600).map(|step| training.step(size(step), 4)));
        assert!(worst(&errors) < 16.0, "{period}: {errors:.1?}");
        assert!(training.ring.residual_energy() < 4.0 * 300.0 * 300.0, "{period}");
        assert_eq!(training.write_offs, 0, "{period}");
    }
}

#[test]
fn ordinary_gradients_and_mild_spikes_keep_their_bits() {
    let [conserving, training] = ["inf", "16"].map(|stale_above| {
        let settings = tuned(2, &[("stale_above", stale_above)]);
        let mut ring = Ring::new(Tree::both_ways(&[2, 3]), vec![tensor(&[4, 256])], settings);
        let sizes = [1.0, 2.0, 0.7, 0.0, 1.0, 1.0, 10.0, 1.0, 1.0, 3.0].repeat(15);
        Vec::from_iter(sizes.into_iter().map(|size| ring.gaussian_step(size)))
    });
    assert_eq!(conserving, training);
}

#[test]
fn a_joiner_that_loads_the_state_writes_off_in_the_same_step_or_in_a_flush() {
    let [mut member, mut joiner] = [(); 2].map(|()| Training::new(&Tree::flat(2, 2), 2, 0.0));
    member.step(1e6, 2);
    member.ordinary_steps(31);
    joiner.ring.codec.load_state(&member.ring.codec.save_state()).unwrap();
    joiner.ring.codec.begin_flush();
    assert_eq!(joiner.ring.codec.written_off(), [0]);
    joiner.ring.codec.begin();
    assert_eq!(joiner.ring.codec.written_off(), [0; 0]);
    for mut each in [member, joiner] {
        each.ordinary_steps(1);
        assert_eq!(each.ring.codec.written_off(), [0]);
    }
}

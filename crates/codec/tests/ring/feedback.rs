//! Residuals stay bounded, and drain.

use crate::simulation::{ONE_BIT_LEAVES, Ring, Tree, energy, tensor, tuned};

/// A ring in each steady state: one that stays as in a job's first 100 steps, and one that is past
/// them. The first repays at half the pace, and takes longer to settle.
fn settled(tree: Tree, bits: u8) -> [Ring; 2] {
    [(&[("early_steps", "1000000")][..], 1000), (&[], 300)].map(|(tuning, steps)| {
        let tuning = [tuning, &[("drains", "on")]].concat();
        let mut ring = Ring::new(tree.clone(), vec![tensor(&[8, 128])], tuned(bits, &tuning));
        (0..steps).for_each(|_| _ = ring.gaussian_step(1.0));
        ring
    })
}

fn rings_at_every_width() -> impl Iterator<Item = (Tree, u8)> {
    let flat = [1, 2, 3, 4, 8].map(|bits| [1, 13].map(|workers| (Tree::flat(workers, bits), bits)));
    let one_bit = Tree::rings(&[(4, 1), (4, 2), (4, 3)]);
    flat.into_iter().flatten().chain([(one_bit, 1), (Tree::nested(), 2), (Tree::direct(), 2)])
}

#[test]
fn residuals_stop_growing_at_every_width() {
    for (tree, bits) in rings_at_every_width() {
        for mut ring in settled(tree.clone(), bits) {
            // At 8 bits, one value beyond the outermost level can double a peak.
            let mut level = || {
                let energies =
                    (0..300).map(|_| (ring.gaussian_step(1.0), ring.residual_energy()).1);
                if bits == 8 { energies.sum::<f64>() / 300.0 } else { energies.fold(0.0, f64::max) }
            };
            let (early, late) = (level(), level());
            assert!(
                late < 1.3 * early,
                "{early} grew to {late}: {} at {bits} bits",
                tree.workers()
            );
        }
    }
}

#[test]
fn residuals_drain_to_a_hundredth_in_60_steps_of_zeros() {
    for (tree, bits) in
        rings_at_every_width().chain([(Tree::flat(64, 1), 1), (Tree::flat(256, 2), 2)])
    {
        for mut ring in settled(tree.clone(), bits) {
            let before = ring.residual_energy();
            (0..60).for_each(|_| _ = ring.gaussian_step(0.0));
            let left = (ring.residual_energy() / before).sqrt();
            assert!(left < 0.01, "{left} is left: {} at {bits} bits", tree.workers());
        }
    }
}

#[test]
fn idle_residuals_end_as_zeros_and_not_as_slow_subnormals() {
    for mut ring in settled(Tree::flat(4, 2), 2) {
        (0..1500).for_each(|_| _ = ring.gaussian_step(0.0));
        assert_eq!(ring.residual_energy(), 0.0);
    }
}

#[test]
fn by_default_a_job_keeps_its_residuals_through_zeros() {
    let mut ring = Ring::new(Tree::flat(2, 2), vec![tensor(&[300])], tuned(2, &[]));
    ring.gaussian_step(1.0);
    let before = ring.residuals.clone();
    assert!((0..20).all(|_| ring.gaussian_step(0.0) == 0.0) && ring.residuals == before);
}

#[test]
fn steady_steps_repay_a_debt_of_their_own_size() {
    let mut ring = Ring::new(Tree::flat(2, 2), vec![tensor(&[64, 64])], tuned(2, &[]));
    let debt = ring.gradients(|_, _| 1.0).swap_remove(0);
    ring.residuals[0].clone_from(&debt);
    (0..3000).for_each(|_| _ = ring.gaussian_step(1.0));
    let left: f32 = debt.iter().zip(&ring.residuals[0]).map(|(debt, now)| debt * now).sum();
    assert!(f64::from(left) < 0.1 * energy(&debt));
}

#[test]
fn past_its_early_steps_a_sum_has_about_its_true_energy() {
    let tree = Tree::stars(&[(2, 1), (2, 2), (2, 2)]);
    let mut ring = Ring::new(tree, vec![tensor(&[64, 64])], tuned(2, &[ONE_BIT_LEAVES]));
    let mut gain = |_| {
        let gradients = ring.gradients(|_, _| 1.0);
        energy(&ring.step(&gradients).unwrap()) / gradients.iter().map(|it| energy(it)).sum::<f64>()
    };
    let gains = Vec::from_iter((0..200).map(&mut gain));
    assert!(
        gains[99] > 1.5 && (0.85..1.25).contains(&gains[199]),
        "{} and {}",
        gains[99],
        gains[199]
    );
}

#[test]
fn small_steps_have_their_holdback_beside_large_ones() {
    let mut ring = Ring::new(Tree::stars(&[(8, 1)]), vec![tensor(&[64, 64])], tuned(2, &[]));
    for step in 0..200 {
        let gradients = ring.gradients(|_, _| [1e3, 1.0][step % 2]);
        let sums = ring.step(&gradients).unwrap();
        let gain = energy(&sums) / gradients.iter().map(|it| energy(it)).sum::<f64>();
        assert!(step < 100 || (0.75..1.1).contains(&gain), "{gain} in step {step}");
    }
}

/// Two tasks, a thousandfold apart, pull against each other.
#[test]
fn what_large_steps_hold_back_and_small_ones_release_does_not_pile_up() {
    let mut ring = Ring::new(Tree::stars(&[(2, 1)]), vec![tensor(&[64, 64])], tuned(2, &[]));
    let pull = ring.gradients(|_, _| 0.5).swap_remove(0);
    for step in 0..2000 {
        let (size, sign) = [(1.0, 1.0), (1e-3, -1.0)][step % 2];
        let mut gradients = ring.gradients(|_, _| size);
        for gradient in &mut gradients {
            gradient.iter_mut().zip(&pull).for_each(|(value, pull)| *value += size * sign * pull);
        }
        ring.step(&gradients).unwrap();
    }
    assert!(ring.residual_energy() < 12.0, "{}", ring.residual_energy());
}

#[test]
fn an_uncompressed_job_delivers_a_residual_that_it_was_handed() {
    let mut ring = Ring::new(Tree::flat(2, 32), vec![tensor(&[3])], tuned(32, &[]));
    ring.residuals[0][..3].copy_from_slice(&[1.0, 2.0, 3.0]);
    let zeros = ring.gradients(|_, _| 0.0);
    assert_eq!(ring.step(&zeros).unwrap()[..3], [1.0, 2.0, 3.0]);
    assert_eq!(ring.residual_energy(), 0.0);
}

#[test]
fn a_gradient_that_never_changes_is_not_hoarded() {
    for mut ring in settled(Tree::flat(4, 2), 2) {
        let gradients = ring.gradients(|_, _| 1.0);
        (0..200).for_each(|_| _ = ring.step(&gradients));
        assert!(ring.residual_energy() < 8.0, "{}", ring.residual_energy());
    }
}

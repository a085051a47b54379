//! The size of one step's error.

use crate::simulation::{Ring, Tree, energy, tensor, tuned};

#[test]
fn error_at_256_workers_is_a_fraction_of_the_sum() {
    for (tree, most_error, most_residual) in
        [(Tree::direct(), 0.35, 2.0), (Tree::nested(), 0.55, 3.0)]
    {
        let mut ring = Ring::new(tree, vec![tensor(&[16, 128])], tuned(2, &[]));
        let error = (0..60).map(|_| ring.gaussian_step(1.0)).skip(30).sum::<f64>() / 30.0;
        assert!(error < most_error, "{error}");
        assert!(ring.residual_energy() < most_residual);
    }
}

#[test]
fn identical_gradients_on_1000_workers_overflow_nothing() {
    for tree in [Tree::stars(&[(40, 2), (25, 4)]), Tree::rings(&[(5, 2), (5, 3), (5, 4), (8, 6)])] {
        let mut ring = Ring::new(tree, vec![tensor(&[8, 64])], tuned(2, &[]));
        for _ in 0..20 {
            let gradient = ring.gradients(|_, _| 1e33).swap_remove(0);
            let sum_energy = energy(&gradient) * 1e6;
            assert!(energy(&ring.errors(&vec![gradient; 1000])) < 0.55 * sum_energy);
        }
    }
}

#[test]
fn a_small_tensor_beside_a_huge_one_keeps_its_own_relative_error() {
    let mut ring = Ring::new(Tree::direct(), vec![tensor(&[300]), tensor(&[300])], tuned(2, &[]));
    let small = ring.codec.layout().tensor_values(1);
    let gradients = ring.gradients(|_, place| if small.contains(&place) { 1e-20 } else { 1e20 });
    assert!(energy(&ring.errors(&gradients)[small]) < 0.4 * 300.0 * 256.0 * 1e-40);
}

#[test]
fn blocks_that_were_always_zero_stay_exactly_zero() {
    let mut ring = Ring::new(Tree::flat(3, 1), vec![tensor(&[16, 64])], tuned(1, &[]));
    for _ in 0..20 {
        let gradients = ring.gradients(|_, place| if place < 256 { 0.0 } else { 1.0 });
        assert_eq!(energy(&ring.step(&gradients).unwrap()[..256]), 0.0);
    }
}

#[test]
fn measures_are_the_energies_of_the_step() {
    for size in [1e-30, 1.0, 1e30] {
        let mut ring = Ring::new(Tree::flat(1, 2), vec![tensor(&[9, 100])], tuned(2, &[]));
        ring.gaussian_step(size);
        let gradients = ring.gradients(|_, _| size);
        let errors = ring.errors(&gradients);
        let sums: Vec<_> =
            errors.iter().zip(&gradients[0]).map(|(error, truth)| error + truth).collect();
        let measure = ring.codec.measures()[0];
        assert!((measure.error_energy / energy(&errors) - 1.0).abs() < 1e-4);
        assert!((measure.residual_energy / ring.residual_energy() / 900.0 - 1.0).abs() < 1e-4);
        assert!((measure.sum_energy / energy(&sums) - 1.0).abs() < 1e-4);
    }
}

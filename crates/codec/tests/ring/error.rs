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

/// The error that all members' measures add up to, over the true one. Then the same for the sum.
fn reported_over_true(ring: &mut Ring, gradients: &[Vec<f32>]) -> [f64; 2] {
    let error = energy(&ring.errors(gradients));
    let sum = |at| gradients.iter().map(|gradient: &Vec<f32>| gradient[at]).sum::<f32>();
    let sum = energy(&Vec::from_iter((0..gradients[0].len()).map(sum)));
    let all = ring.codec.measures()[0];
    [(all.error_energy - all.held_error) / error, (all.sum_energy - all.added_energy) / sum]
}

#[test]
fn measures_add_up_to_the_true_error_for_members_that_differ_agree_or_cancel() {
    for likeness in [0.0, 1.0, -1.0] {
        let settings = tuned(2, &[("early_steps", "20")]);
        let mut ring = Ring::new(Tree::both_ways(&[1, 2]), vec![tensor(&[128, 128])], settings);
        let mut means = [0.0; 2];
        for step in 0..80 {
            let mut gradients = ring.gradients(|_, _| [1.0, 1.0, 30.0, 0.1][step % 4]);
            for worker in (1..gradients.len()).filter(|_| likeness != 0.0) {
                gradients[worker] = gradients[worker - 1].iter().map(|it| likeness * it).collect();
            }
            let [error, sum] = reported_over_true(&mut ring, &gradients);
            // A sum that cancels is lost in its error.
            for (ratio, mean) in
                [error, if likeness < 0.0 { 1.0 } else { sum }].iter().zip(&mut means)
            {
                assert!(
                    (ratio - 1.0).abs() < 0.1,
                    "{error} and {sum} in step {step} at {likeness}"
                );
                *mean += ratio / 80.0;
            }
        }
        // A sum that cancels is all error, and the measures miss what its released holdback undoes.
        let most = if likeness < 0.0 { 0.025 } else { 0.015 };
        assert!(means.iter().all(|mean| (mean - 1.0).abs() < most), "{means:?} at {likeness}");
    }
}

#[test]
fn every_grid_has_the_noise_of_its_levels_on_tiles_of_any_length_or_look() {
    let noises =
        [(2, 0.571), (3, 0.235), (4, 0.135), (5, 0.0895), (6, 0.0646), (11, 0.0223), (256, 8.8e-5)];
    let looks: [fn(usize) -> f32; 3] =
        [|_| 1.0, |at| if at == 5 { 1.0 } else { 1e-6 }, |at| if at < 64 { 1.0 } else { 1e-6 }];
    for (levels, noise) in noises {
        let levels = format!("2,{levels},8,8,8,8");
        let settings =
            tuned(2, &[("levels", &levels), ("feedback", "0"), ("row_column_scales", "off")]);
        for vectors in 4..=128 {
            for look in looks {
                let mut ring =
                    Ring::new(Tree::flat(1, 2), vec![tensor(&[32 * vectors])], settings.clone());
                let error = |_| {
                    let gradients = ring.gradients(|_, at| look(at));
                    energy(&ring.errors(&gradients)) / energy(&gradients[0])
                };
                let found = (0..40).map(error).sum::<f64>() / 40.0 / noise;
                // At 8 bits, the rare value beyond the outermost level makes much of the noise.
                let most = if noise < 0.01 { 5.0 } else { 1.15 };
                assert!((0.85..most).contains(&found), "{found} at {levels} for {vectors} vectors");
            }
        }
    }
}

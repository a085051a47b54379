//! However large a spike is, the error of the steps after it is bounded.

use crate::feedback::settled;
use crate::simulation::{Ring, Tree, tensor, tuned};

const SIZES: [f32; 11] = [4.0, 8.0, 12.0, 16.0, 24.0, 50.0, 256.0, 1e4, 1e9, 1e19, 1e35];
/// A block is quantized with up to 64 times the energy of a sum's largest, which with its noise has
/// under twice that of 8 workers' gradients. The step after takes back an error in proportion.
const WORST_STEP: f64 = 64.0 * 2.0 * 8.0;

#[test]
fn no_spike_of_any_size_or_extent_leaves_a_large_error() {
    let extents: [fn(usize) -> bool; 4] =
        [|at| at == 77, |at| at % 128 == 5, |at| at / 128 == 3, |_| true];
    for (mut ring, usual_error) in settled(Tree::stars(&[(8, 2)]), 2) {
        for (size, workers) in SIZES.into_iter().flat_map(|size| [1, 3, 8].map(|n| (size, n))) {
            for is_hit in extents {
                let spike = |worker, at| if worker < workers && is_hit(at) { size } else { 1.0 };
                let gradients = ring.gradients(spike);
                ring.step(&gradients).unwrap();
                for step in 1..=40 {
                    let error = ring.gaussian_step(1.0) / usual_error;
                    let limit = if step < 3 && size < 1e4 { WORST_STEP } else { 2.0 };
                    assert!(error < limit, "{error} in step {step} after {size} on {workers}");
                }
            }
        }
    }
}

/// Takes ordinary steps. Only the flush, which is one of the first two, may have a large error.
fn assert_one_step_takes_it_back(ring: &mut Ring, usual_error: f64, what: &str) {
    let errors = Vec::from_iter((0..20).map(|_| ring.gaussian_step(1.0) / usual_error));
    assert!(errors[0].min(errors[1]) < WORST_STEP, "{what}: {errors:?}");
    assert!(errors[2..].iter().all(|&error| error < 2.0), "{what}: {errors:?}");
}

#[test]
fn a_spike_that_comes_first_or_lasts_is_taken_back_in_one_step() {
    for tree in [Tree::stars(&[(8, 2)]), Tree::both_ways(&[2, 3, 4])] {
        let [(_, usual_error), _] = settled(tree.clone(), 2);
        let cases = [(0, 1), (0, 3), (20, 5), (20, 30), (120, 5), (120, 30)];
        for (size, (before, steps)) in
            [300.0, 1e4, 1e9, 1e19].into_iter().flat_map(|size| cases.map(|case| (size, case)))
        {
            for workers in [1, tree.workers()] {
                let mut ring = Ring::new(tree.clone(), vec![tensor(&[8, 128])], tuned(2, &[]));
                (0..before).for_each(|_| _ = ring.gaussian_step(1.0));
                for _ in 0..steps {
                    let spike =
                        ring.gradients(|worker, _| if worker < workers { size } else { 1.0 });
                    ring.step(&spike).unwrap();
                }
                let what = format!("{size} on {workers}, for {steps} steps after {before}");
                assert_one_step_takes_it_back(&mut ring, usual_error, &what);
            }
        }
    }
}

#[test]
fn a_large_rise_of_up_to_16_steps_leaves_no_error_to_take_back() {
    for size in [100.0, 300.0, 1e4, 1e6] {
        for (before, steps) in [20, 120].into_iter().flat_map(|it| [5, 6, 10, 16].map(|n| (it, n)))
        {
            let mut ring = Ring::new(Tree::flat(4, 2), vec![tensor(&[8, 128])], tuned(2, &[]));
            let usual = (0..before).map(|_| ring.gaussian_step(1.0)).fold(0.0, f64::max);
            (0..steps).for_each(|_| _ = ring.gaussian_step(size));
            let worst = (0..40).map(|_| ring.gaussian_step(1.0)).fold(0.0, f64::max);
            assert!(worst < 2.0 * usual, "{size} for {steps} steps after {before}: {worst}");
            assert!(ring.codec.layout().is_usual());
        }
    }
}

#[test]
fn so_is_a_large_residual_that_one_of_256_workers_brings() {
    for (mut ring, usual_error) in settled(Tree::both_ways(&[2, 3, 4, 6]), 2) {
        for size in [1e3, 1e6, 1e19] {
            ring.residuals[2] = ring.gradients(|_, _| size).swap_remove(0);
            assert_one_step_takes_it_back(&mut ring, usual_error, &format!("{size}"));
        }
    }
}

#[test]
fn a_worker_whose_gradient_is_sometimes_tiny_causes_no_flush() {
    for (mut ring, _) in settled(Tree::both_ways(&[2, 3, 4]), 2) {
        for step in 0..64 {
            let gradients = ring.gradients(|worker, _| if worker == step { 1e-6 } else { 1.0 });
            ring.step(&gradients).unwrap();
            assert!(!ring.codec.layout().is_flush(), "{step}");
        }
    }
}

#[test]
fn a_large_residual_that_waits_under_zeros_causes_no_flush() {
    for (mut ring, _) in settled(Tree::flat(4, 2), 2) {
        ring.residuals[1][7] = 1e9;
        for _ in 0..5 {
            let gradients = ring.gradients(|_, at| if at == 7 { 0.0 } else { 1.0 });
            assert_eq!(ring.step(&gradients).unwrap()[7], 0.0);
            assert!(!ring.codec.layout().is_flush());
        }
    }
}

#[test]
fn a_flipped_exponent_in_the_first_step_leaves_no_error() {
    let mut ring = Ring::new(Tree::flat(3, 2), vec![tensor(&[8, 128])], tuned(2, &[]));
    let gradients = ring.gradients(|worker, at| if (worker, at) == (1, 9) { 1e19 } else { 1.0 });
    assert_eq!(ring.step(&gradients).unwrap()[9], gradients[1][9]);
    assert!(ring.gaussian_step(1.0) < 1.0);
}

#[test]
fn a_rise_that_lasts_or_keeps_coming_is_soon_compressed_again() {
    for period in [1, 2, 3] {
        for (mut ring, _) in settled(Tree::flat(4, 2), 2) {
            let flush_len = 4 * ring.codec.layout().buffer_len();
            let has_outliers = |&step: &usize| {
                ring.gaussian_step(if step % period == 0 { 300.0 } else { 1.0 });
                ring.result_len > flush_len
            };
            let steps = if period == 1 { 16..=16 } else { 4..=8 };
            assert!(steps.contains(&(0..100).filter(has_outliers).count()), "{period}");
        }
    }
}

#[test]
fn a_rise_costs_no_float32_once_it_has_ended_and_a_joiner_follows_it() {
    let new = || Ring::new(Tree::flat(4, 2), vec![tensor(&[8, 128])], tuned(2, &[]));
    let (mut member, mut joiner) = (new(), new());
    for step in 0..100 {
        joiner.codec = new().codec;
        joiner.codec.load_state(&member.codec.save_state()).unwrap();
        let size = if (20..27).contains(&step) || step >= 60 { 1e3 } else { 1.0 };
        assert_eq!(joiner.gaussian_step(size), member.gaussian_step(size));
        assert!(size > 1.0 || member.result_len < 2 * 8 * 128, "step {step}");
    }
}

#[test]
fn a_sparse_tables_first_steps_are_no_rise() {
    let mut ring = Ring::new(Tree::both_ways(&[2, 3]), vec![tensor(&[64, 256])], tuned(2, &[]));
    for step in 0..20 {
        let gradients = ring.gradients(|worker, at| f32::from(at / 256 % 32 == worker));
        ring.step(&gradients).unwrap();
        assert_eq!(ring.result_len > 64 * 256, step < 4, "step {step}");
    }
}

#[test]
fn outliers_whose_sum_overflows_are_refused() {
    for (mut ring, _) in settled(Tree::flat(3, 2), 2) {
        let mut gradients = ring.gradients(|_, _| 1.0);
        gradients.iter_mut().for_each(|gradient| gradient[5] = f32::MAX / 2.0);
        assert_eq!(ring.step(&gradients).unwrap_err().cause, ringsum_codec::Cause::Overflow);
    }
}

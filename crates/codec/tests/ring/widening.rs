//! A tensor has more bits while its steps are uneven or members ask for them, and no longer.

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use crate::simulation::{Ring, Tree, energy, tensor, tuned};

fn ring(tuning: &[(&str, &str)]) -> Ring {
    Ring::new(Tree::both_ways(&[2, 3]), vec![tensor(&[16, 128])], tuned(2, tuning))
}

fn bits(ring: &Ring) -> u8 {
    ring.codec.widened().first().map_or(2, |&(_, bits)| bits)
}

/// The mean over the steps of each one's squared error, relative to its own energy.
fn mean_error(ring: &mut Ring, sizes: impl Iterator<Item = f32>) -> f64 {
    let errors = Vec::from_iter(sizes.map(|it| ring.gaussian_step(it) / f64::from(it * it)));
    errors.iter().sum::<f64>() / errors.len() as f64
}

#[test]
fn uneven_steps_have_no_more_error_than_steady_ones_and_cost_bits_only_while_they_last() {
    let kinds: [&[f32]; 5] = [
        &[1.0, 2.0, 4.0, 8.0, 16.0],
        &[1.0, 5.0],
        &[1.0, 32.0],
        &[1.0, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0, 10.0],
        &[20.0, 20.0, 20.0, 20.0, 20.0, 20.0, 1.0, 1.0, 1.0],
    ];
    for (sizes, are_drawn) in kinds.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        for tuning in [&[][..], &[("stale_above", "16")]] {
            let (mut ring, mut random) = (ring(tuning), SmallRng::seed_from_u64(3));
            let steady = mean_error(&mut ring, [1.0; 200].into_iter());
            let mut uneven = (0..).map(|step| match are_drawn {
                true => *sizes.choose(&mut random).unwrap(),
                false => sizes[step % sizes.len()],
            });
            mean_error(&mut ring, uneven.by_ref().take(150));
            let error = mean_error(&mut ring, uneven.take(400));
            assert!(error < steady, "{sizes:?}, {are_drawn}: {error} for {steady}");
            mean_error(&mut ring, [sizes[0]; 330].into_iter());
            assert!(ring.codec.layout().is_usual(), "{sizes:?}, {are_drawn}");
        }
    }
}

#[test]
fn after_one_swing_no_step_of_long_turns_or_sorted_batches_gets_much_old_error() {
    let turns = |size: f32, steps| [vec![size; steps], vec![1.0; steps]].concat();
    let downwards = Vec::from_iter((0..10).rev().map(|step| 0.6_f32.powi(-step)));
    let upwards = Vec::from_iter((0..60).map(|step| 2.0_f32.powi(step / 12)));
    let long = [(16.0, 10), (16.0, 25), (16.0, 100), (6.0, 25), (50.0, 40), (16.0, 240)];
    for sizes in
        long.map(|(size, steps)| turns(size, steps)).into_iter().chain([downwards, upwards])
    {
        for tuning in [&[][..], &[("stale_above", "16")]] {
            let mut ring = ring(tuning);
            mean_error(&mut ring, [1.0; 100].into_iter().chain(sizes.repeat(2)));
            for (step, size) in sizes.repeat(3).into_iter().enumerate() {
                let error = mean_error(&mut ring, [size].into_iter());
                assert!(error < 2.0, "{error} in step {step} of {sizes:?}, {tuning:?}");
            }
            mean_error(&mut ring, [1.0; 330].into_iter());
            assert!(ring.codec.layout().is_usual(), "{sizes:?}");
        }
    }
}

#[test]
fn bursts_that_keep_coming_spoil_no_step_between_them() {
    let bursts = [(1, 4), (3, 8), (3, 10), (4, 8), (4, 16), (4, 17), (5, 20), (6, 16), (10, 32)];
    for (stale_above, size) in [("inf", 100.0), ("inf", 300.0), ("16", 300.0), ("16", 1e3)] {
        for (high, period) in bursts {
            let sizes = [vec![1.0; period - high], vec![size; high]].concat().repeat(200 / period);
            let mut ring = ring(&[("stale_above", stale_above)]);
            mean_error(&mut ring, sizes.iter().copied());
            let errors = sizes.iter().map(|&size| mean_error(&mut ring, [size].into_iter()));
            let worst = errors.fold(0.0, f64::max);
            assert!(worst < 10.0, "{worst} with {high} of {period} at {size}, {stale_above}");
        }
    }
}

#[test]
fn a_joiner_that_loads_the_state_amid_long_turns_has_the_same_widths() {
    let (mut member, mut joiner, mut widths) = (ring(&[]), ring(&[]), Vec::new());
    for step in 0..450 {
        joiner.codec = ring(&[]).codec;
        joiner.codec.load_state(&member.codec.save_state()).unwrap();
        let size = if step < 175 && step / 25 != 5 { 16.0 } else { 1.0 };
        assert_eq!(joiner.gaussian_step(size), member.gaussian_step(size));
        widths.push(bits(&joiner));
    }
    assert!(widths[149] == 2 && widths[155] > 2 && widths[449] == 2, "{widths:?}");
}

#[test]
fn a_lone_rise_of_any_length_leaves_nothing_wide() {
    for size in [6.0, 16.0, 40.0, 100.0, 1e3, 1e6] {
        for steps in [1, 2, 3, 5, 30, 200] {
            for tuning in [&[][..], &[("stale_above", "16")]] {
                let sizes = [vec![1.0; 120], vec![size; steps], vec![1.0; 60]].concat();
                let mut ring = ring(tuning);
                mean_error(&mut ring, sizes.into_iter());
                assert_eq!(bits(&ring), 2, "{size} for {steps} steps, {tuning:?}");
            }
        }
    }
}

#[test]
fn steps_that_waver_or_die_away_or_seldom_spike_keep_their_bits() {
    let wavering = [1.0, 1.5, 0.8, 2.0, 1.0, 0.7].repeat(100);
    let dying = Vec::from_iter((0..100).map(|step| 0.4_f32.powi(step.min(12))));
    let spiking = Vec::from_iter((0..900).map(|step| if step % 100 == 50 { 12.0 } else { 1.0 }));
    let starting = [[8.0; 15], [1.0; 15], [8.0; 15]].concat();
    for (case, sizes) in [wavering, dying, spiking, starting].into_iter().enumerate() {
        let mut ring = ring(&[]);
        for (step, size) in sizes.into_iter().enumerate() {
            ring.gaussian_step(size);
            assert_eq!(bits(&ring), 2, "case {case}, step {step}");
        }
    }
}

#[test]
fn a_joiner_that_loads_the_state_at_any_step_widens_and_narrows_in_the_same_steps() {
    let (mut member, mut joiner, mut widths) = (ring(&[]), ring(&[]), Vec::new());
    for step in 0..400 {
        joiner.codec = ring(&[]).codec;
        joiner.codec.load_state(&member.codec.save_state()).unwrap();
        let size = if step < 40 && step % 2 == 0 { 8.0 } else { 1.0 };
        assert_eq!(joiner.gaussian_step(size), member.gaussian_step(size));
        assert_eq!(joiner.codec.state_digest(), member.codec.state_digest());
        widths.push(bits(&member));
    }
    assert!(widths[0] == 2 && widths[40] > 2 && widths[399] == 2, "{widths:?}");
}

/// The worst squared error of a step, relative to its own energy, and a result's mean bits a value.
fn worst_error_and_bits(ring: &mut Ring, sizes: &[f32]) -> (f64, f64) {
    let (mut worst, mut bytes) = (0.0, 0);
    for &size in sizes {
        worst = mean_error(ring, [size].into_iter()).max(worst);
        bytes += ring.result_len;
    }
    (worst, (8 * bytes) as f64 / (sizes.len() * ring.codec.layout().buffer_len()) as f64)
}

fn ring_of_4(shape: &[usize], stale_above: &str) -> Ring {
    Ring::new(Tree::both_ways(&[2]), vec![tensor(shape)], tuned(2, &[("stale_above", stale_above)]))
}

#[test]
fn a_middling_rise_among_uneven_steps_spoils_no_later_step() {
    for first in [200, 201] {
        let mut sizes = [1.0, 5.0].repeat(130);
        sizes[first..first + 3].iter_mut().for_each(|size| *size *= 50.0);
        let mut ring = ring_of_4(&[16, 128], "inf");
        worst_error_and_bits(&mut ring, &sizes[..first]);
        let (worst, _) = worst_error_and_bits(&mut ring, &sizes[first..]);
        assert!(worst < 10.0, "{worst} from step {first}");
        assert!(ring.residual_energy() < 10.0, "from step {first}");
    }
}

#[test]
fn bursts_too_large_for_8_bits_spoil_no_step_between_them() {
    for size in [1e3, 3e3, 1e4, 1e8] {
        for (high, period) in [(1, 4), (4, 7), (4, 8), (6, 12), (6, 16), (10, 32)] {
            let sizes = [vec![size; high], vec![1.0; period - high]].concat().repeat(150 / period);
            for first in [0, high] {
                let mut ring = ring_of_4(&[8, 128], "inf");
                worst_error_and_bits(&mut ring, &sizes[first..]);
                let (worst, _) = worst_error_and_bits(&mut ring, &sizes);
                assert!(worst < 10.0, "{worst} with {high} of {period} at {size}, from {first}");
            }
        }
    }
}

#[test]
fn the_return_from_one_tiny_step_is_no_rise() {
    for (stale_above, most_bits) in [("inf", 3.4), ("16", 2.2)] {
        for tiny in [1e-4, 1e-6, 1e-12] {
            let sizes = [vec![1.0; 49], vec![tiny]].concat().repeat(10);
            let (worst, bits) =
                worst_error_and_bits(&mut ring_of_4(&[8, 128], stale_above), &sizes);
            assert!(worst < 3.0 && bits < most_bits, "{worst}, {bits} bits: {tiny}, {stale_above}");
        }
    }
}

#[test]
fn a_few_large_rows_in_some_steps_do_not_widen_a_table_that_has_a_penalty() {
    for (stale_above, size) in [("inf", 300.0), ("inf", 1e5), ("16", 300.0), ("16", 1e5)] {
        let (mut ring, mut random) =
            (ring_of_4(&[64, 256], stale_above), SmallRng::seed_from_u64(4));
        for step in 0..120 {
            let size = if step == 0 { size } else { *[1.0, size].choose(&mut random).unwrap() };
            let is_used = |worker, at| at / 64 == (7 * step + 50 * worker) % 256;
            let gradients =
                ring.gradients(|worker, at| if is_used(worker, at) { size } else { 1.0 });
            let own: f64 = gradients.iter().map(|gradient| energy(gradient)).sum();
            let error = energy(&ring.errors(&gradients)) / own;
            let bits = ring.result_len as f64 / (8.0 * 256.0);
            let what = format!("{error} at {bits} bits in step {step}: {size}, {stale_above}");
            assert!(step < 60 || error < 2.0 && bits < 3.0, "{what}");
        }
    }
}

#[test]
fn a_small_step_costs_a_tensor_of_unequal_rows_no_more_than_one_of_equal_rows() {
    for (stale_above, small) in [("inf", 3e-3), ("inf", 1e-6), ("16", 3e-3), ("16", 1e-6)] {
        let [equal, unequal] = [0.0, -0.5].map(|power| {
            let mut ring = ring_of_4(&[64, 256], stale_above);
            let lens = [vec![1.0; 39], vec![small]].concat().repeat(3).into_iter().map(|size| {
                let gradients = ring.gradients(|_, at| size * ((1 + at / 256) as f32).powf(power));
                ring.step(&gradients).unwrap();
                ring.result_len as f64
            });
            lens.sum::<f64>()
        });
        assert!(unequal < 1.2 * equal, "{unequal} bytes for {equal}: {small}, {stale_above}");
    }
}

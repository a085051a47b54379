//! A spike's error ends when the spike does, and ordinary steps carry no more bits for that.

use crate::feedback::settled;
use crate::simulation::{Ring, Tree, energy, tensor, tuned};

const SIZES: [f32; 12] = [3.0, 6.0, 8.0, 10.0, 15.0, 30.0, 60.0, 100.0, 150.0, 300.0, 1e4, 1e6];

fn trees() -> [(Tree, u8); 4] {
    let star = |bits| Tree::stars(&[(8, bits)]);
    [(star(1), 1), (star(2), 2), (star(4), 4), (Tree::both_ways(&[2, 3, 4]), 2)]
}

fn rings() -> impl Iterator<Item = (Ring, f64)> {
    trees().into_iter().flat_map(|(tree, bits)| settled(tree, bits))
}

/// Takes ordinary steps. The roles change before step `change_at`.
fn assert_recovers(ring: &mut Ring, usual_error: f64, change_at: usize, what: &str) {
    for step in 1..=60 {
        if step == change_at {
            ring.change_roles();
        }
        let error = ring.gaussian_step(1.0) / usual_error;
        assert!(step < 3 || error < 2.0, "{what}: {error} times the usual error in step {step}");
    }
}

#[test]
fn the_error_is_usual_in_the_third_step_after_any_spike_with_or_without_a_view_change() {
    for (mut ring, usual_error) in rings() {
        let usual_residual = ring.residual_energy();
        for (size, steps) in SIZES.into_iter().flat_map(|size| [1, 2, 6, 20].map(|n| (size, n))) {
            for step in 0..steps {
                ring.gaussian_step(size.powf(1.0 - step as f32 / steps as f32));
            }
            let what = format!("{size} times, decaying over {steps} steps");
            assert_recovers(&mut ring, usual_error, (size as usize + steps) % 5, &what);
            assert!(ring.residual_energy() < 1.5 * usual_residual, "{what}");
        }
    }
}

/// The holdback that begins there is part of the residual, which so grows by half with no spike at
/// all. The yardstick is therefore a ring of the same age that has had none.
fn assert_recovers_across_the_hundredth_step(change_at: impl Fn(f32) -> usize) {
    for (tree, bits) in trees() {
        let after = |steps| {
            let mut ring = Ring::new(tree.clone(), vec![tensor(&[8, 128])], tuned(bits, &[]));
            let errors = Vec::from_iter((0..steps).map(|_| ring.gaussian_step(1.0)));
            (ring, errors)
        };
        for at in [90, 98, 99, 100, 101, 110] {
            let (calm, errors) = after(at + 61);
            let usual_error = errors[at + 1..].iter().sum::<f64>() / 60.0;
            for size in SIZES {
                let (mut ring, what) = (after(at).0, format!("{size} times in step {at}"));
                ring.gaussian_step(size);
                assert_recovers(&mut ring, usual_error, change_at(size), &what);
                assert!(ring.residual_energy() < 1.5 * calm.residual_energy(), "{what}");
            }
        }
    }
}

#[test]
fn so_it_is_across_the_hundredth_step() {
    assert_recovers_across_the_hundredth_step(|_| 0);
}

#[test]
fn so_it_is_across_the_hundredth_step_with_a_view_change() {
    assert_recovers_across_the_hundredth_step(|size| size as usize % 5);
}

#[test]
fn so_it_is_when_one_worker_stops_sending_large_gradients() {
    for (mut ring, usual_error) in rings() {
        for (size, steps) in SIZES.into_iter().flat_map(|size| [1, 40].map(|n| (size, n))) {
            for _ in 0..steps {
                let gradients = ring.gradients(|worker, _| if worker == 3 { size } else { 1.0 });
                ring.step(&gradients).unwrap();
            }
            let what = format!("{size} times for {steps} steps");
            assert_recovers(&mut ring, usual_error, 1, &what);
        }
    }
}

#[test]
fn so_it_is_when_a_large_residual_is_handed_over() {
    for (mut ring, usual_error) in rings() {
        for size in [1e3, 1e6] {
            ring.residuals[2] = ring.gradients(|_, _| size).swap_remove(0);
            assert_recovers(&mut ring, usual_error, 0, &format!("{size} times"));
        }
    }
}

#[test]
fn a_flush_delivers_what_a_fall_has_left() {
    for (mut ring, _) in settled(Tree::flat(4, 2), 2) {
        ring.gaussian_step(1e-8);
        let total = |place| ring.residuals.iter().map(|residual| residual[place]).sum::<f32>();
        let owed = Vec::from_iter((0..ring.residuals[0].len()).map(total));
        let tiny = vec![vec![1e-12; owed.len()]; 4];
        let sums = ring.step(&tiny).unwrap();
        let missing = Vec::from_iter(sums.iter().zip(&owed).map(|(sum, owed)| sum - owed));
        assert!(energy(&missing) < 1e-10 * energy(&owed));
        assert_eq!(ring.residual_energy(), 0.0);
    }
}

#[test]
fn a_mild_spike_is_flushed_once_and_at_8_bits() {
    for (mut ring, _) in settled(Tree::flat(4, 2), 2) {
        let bytes = [12.0, 1.0, 1.0].map(|size| {
            ring.gaussian_step(size);
            ring.codec.layout().result_len(0..1)
        });
        assert_eq!(bytes, [258, 66, 66]);
    }
}

#[test]
fn a_spike_of_55_times_on_64_workers_is_flushed_once_and_at_8_bits() {
    for (mut ring, _) in settled(Tree::both_ways(&[2, 3, 4]), 2) {
        let bytes = [55.0, 1.0, 1.0].map(|size| {
            ring.gaussian_step(size);
            ring.codec.layout().result_len(0..1)
        });
        assert_eq!(bytes, [258, 66, 66]);
    }
}

#[test]
fn so_is_a_fall_that_drowns_most_of_a_gradient_in_residual() {
    for (mut ring, _) in settled(Tree::both_ways(&[2, 3, 4]), 2) {
        (0..30).for_each(|_| _ = ring.gaussian_step(32.0));
        ring.gaussian_step(1.0);
        assert_eq!(ring.codec.layout().result_len(0..1), 258);
    }
}

#[test]
fn gradients_that_waver_or_are_skipped_as_by_layerdrop_cause_no_flush() {
    for (mut ring, _) in rings() {
        for size in [1.0, 2.0, 0.7, 0.0, 1.0, 0.0, 0.0, 0.0, 1.5, 3.0, 1.0].repeat(5) {
            ring.gaussian_step(size);
            assert!(!ring.codec.layout().is_flush());
        }
    }
}

#[test]
fn a_joiner_that_loads_the_state_after_a_fall_flushes_too() {
    let [members, joiners] = [(); 2].map(|()| settled(Tree::flat(2, 2), 2));
    for ((mut member, _), (mut joiner, _)) in members.into_iter().zip(joiners) {
        member.gaussian_step(1e-4);
        joiner.codec.load_state(&member.codec.save_state()).unwrap();
        assert_eq!(joiner.codec.layout().result_len(0..1), 1024);
    }
}

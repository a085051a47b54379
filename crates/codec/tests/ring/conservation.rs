//! The bound of `docs/conservation.md`, checked as an outside checker would check it.

use crate::simulation::{Ring, Tree, awkward_tensors, tuned};

/// Gives the sums.
pub fn assert_step_conserves(ring: &mut Ring, gradients: &[Vec<f32>]) -> Vec<f32> {
    let before = ring.residuals.clone();
    let sums = ring.step(gradients).unwrap();
    for (place, &sum) in sums.iter().enumerate() {
        let (mut gap, mut mass) = (f64::from(sum), 0.0);
        for worker in 0..gradients.len() {
            let [gradient, old, new] =
                [gradients, &before, &ring.residuals].map(|all| f64::from(all[worker][place]));
            gap += new - old - gradient;
            mass += gradient.abs() + old.abs() + new.abs();
        }
        let bound = (gradients.len() + 1) as f64 * 2_f64.powi(-23) * mass;
        assert!(gap.abs() <= bound, "value {place} is off by {gap:e}, above {bound:e}");
    }
    sums
}

#[test]
fn every_value_is_conserved_at_every_width() {
    for bits in [1, 2, 3, 4, 5, 6, 7, 8, 32] {
        let every_hop_width = Tree::rings(&[0, 3, 1, 4, 2].map(|extra| (2, bits + extra)));
        for tree in
            [Tree::flat(1, bits), Tree::flat(2, bits), Tree::flat(13, bits), every_hop_width]
        {
            let mut ring = Ring::new(tree, awkward_tensors(), tuned(bits, &[]));
            for _ in 0..30 {
                let gradients = ring.gradients(|_, place| 10_f32.powi((place / 31 % 7) as i32 - 3));
                assert_step_conserves(&mut ring, &gradients);
            }
        }
    }
}

#[test]
fn every_value_is_conserved_over_narrow_hops_and_through_a_spike() {
    for bits in [2, 3, 8] {
        let tree = Tree::stars(&[(4, bits - 1), (4, bits + 1)]);
        let mut ring = Ring::new(tree, awkward_tensors(), tuned(bits, &[]));
        for size in [1.0, 1.0, 1e6, 1.0, 1.0, 0.0, 1.0] {
            let gradients = ring.gradients(|_, _| size);
            assert_step_conserves(&mut ring, &gradients);
        }
    }
}

#[test]
fn every_value_is_conserved_while_the_owner_holds_back() {
    for bits in [1, 2] {
        let mut ring = Ring::new(Tree::stars(&[(4, bits)]), awkward_tensors(), tuned(bits, &[]));
        let sizes = [0.3, 1.0, 0.0, 1.0, 1e6, 1.0, 1e35, 1e35, 1e35, 1e-40, 1e-40, 1e-40];
        for (step, size) in [1.0; 150].into_iter().chain(sizes).enumerate() {
            if step == 130 {
                ring.change_roles();
            }
            let gradients = ring.gradients(|_, _| size);
            assert_step_conserves(&mut ring, &gradients);
        }
    }
}

#[test]
fn every_value_is_conserved_across_the_range_of_float32() {
    for tree in [Tree::flat(3, 2), Tree::nested(), Tree::direct()] {
        let mut ring = Ring::new(tree, awkward_tensors(), tuned(2, &[]));
        for size in [1e-44, 1e-40, 1e-30, 0.0, 1e-15, 1.0, 1e9, 1e20, 1e35, 1.0, 0.0, 1e-40] {
            let gradients = ring.gradients(|_, _| size);
            assert_step_conserves(&mut ring, &gradients);
        }
    }
}

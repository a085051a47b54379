//! Values and bytes that must be refused, or survived.

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use ringsum_codec::{BadValue, Cause};

use crate::simulation::{Ring, Tree, awkward_tensors, decode, tensor, tuned};

#[test]
fn a_nan_or_infinity_is_traced_to_its_tensor() {
    for (bits, hop_bits) in [(2, 2), (2, 6), (32, 32)] {
        let mut ring = Ring::new(Tree::flat(2, hop_bits), awkward_tensors(), tuned(bits, &[]));
        for tensor in 0..awkward_tensors().len() {
            let Some(place) = ring.codec.layout().tensor_values(tensor).last() else { continue };
            for (worker, value) in [(0, f32::NAN), (0, f32::INFINITY), (1, f32::NEG_INFINITY)] {
                let mut gradients = ring.gradients(|_, _| 1.0);
                gradients[worker][place] = value;
                assert_eq!(
                    ring.step(&gradients),
                    Err(BadValue { tensor, cause: Cause::NotFinite })
                );
            }
        }
    }
}

#[test]
fn a_sum_is_finite_or_refused_as_an_overflow() {
    for bits in [1, 2, 8, 32] {
        for percent in 1..100 {
            let mut ring = Ring::new(Tree::flat(2, bits), vec![tensor(&[256])], tuned(bits, &[]));
            match ring.step(&vec![vec![f32::MAX / 100.0 * percent as f32; 256]; 2]) {
                Ok(sums) => assert!(percent <= 50 && sums.iter().all(|sum| sum.is_finite())),
                Err(bad) => assert!(percent > 10 && bad.cause == Cause::Overflow),
            }
        }
    }
}

#[test]
fn any_bytes_decode_and_leave_a_state_that_loads() {
    let mut random = SmallRng::seed_from_u64(0);
    for bits in [1, 2, 3, 4, 8, 32] {
        let mut codec = Ring::new(Tree::flat(1, bits), awkward_tensors(), tuned(bits, &[])).codec;
        let blocks = 0..codec.layout().block_count();
        for step in 0..500 {
            let mut message = vec![0; codec.layout().result_len(blocks.clone())];
            random.fill_bytes(&mut message);
            codec.begin();
            decode(&codec, step, &message);
            codec.commit();
            codec.load_state(&codec.save_state()).unwrap();
        }
    }
}

#[test]
fn the_checksum_sees_any_changed_bit_and_any_moved_value() {
    let mut ring = Ring::new(Tree::flat(1, 2), vec![tensor(&[256]); 2], tuned(2, &[]));
    assert_eq!(ring.codec.checksum_of(0..2, &ring.residuals[0], &ring.recents[0]), 0);
    ring.gaussian_step(1.0);
    let (residual, recent) = (&ring.residuals[0], &ring.recents[0]);
    let intact = ring.codec.checksum_of(0..2, residual, recent);
    let notices = |change: &dyn Fn(&mut [f32], &mut [u8])| {
        let (mut residual, mut recent) = (residual.clone(), recent.clone());
        change(&mut residual, &mut recent);
        ring.codec.checksum_of(0..2, &residual, &recent) != intact
    };
    assert!(notices(&|it, _| it.rotate_left(256)) && notices(&|_, it| it.rotate_left(256)));
    for place in 0..512 {
        for bit in 0..32 {
            assert!(notices(&|it, _| it[place] = f32::from_bits(it[place].to_bits() ^ 1 << bit)));
            assert!(notices(&|_, it| it[place] ^= 1 << (bit % 8)));
        }
        assert!((0..place).all(|other| notices(&|it, _| it.swap(place, other))));
    }
}

//! The accounts are checked in the pass that uses them.

use ringsum_codec::{Cause, Encode, Fate, OWNER};

use crate::simulation::{Ring, Tree, awkward_tensors, tuned};

#[test]
fn damage_in_any_kind_of_tile_fails_the_check() {
    let mut ring = Ring::new(Tree::flat(1, 2), awkward_tensors(), tuned(2, &[]));
    ring.gaussian_step(1.0);
    let (layout, intact) = (ring.codec.layout().clone(), ring.residuals[0].clone());
    let (blocks, recent) = (0..layout.block_count(), ring.recents[0].clone());
    let checksum = ring.codec.checksum_of(blocks.clone(), &intact, &recent);
    let (dense, zeros) = (ring.gradients(|_, _| 1.0), ring.gradients(|_, _| 0.0));
    let pruned = ring.gradients(|_, place| (place % 3) as f32);
    let codec = &mut ring.codec;

    let kinds = [Some(&dense[0]), Some(&zeros[0]), Some(&pruned[0]), None];
    for (gradient, is_flush) in kinds.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let source = |tensor| gradient.map(|all| all[layout.tensor_values(tensor)].into());
        let gradients = Vec::from_iter(layout.tensors_in(blocks.clone()).map(source));
        let mut passes = |residual: &[f32], recent: &[u8]| {
            match is_flush {
                true => codec.begin_flush(),
                false => codec.begin(),
            }
            codec.fates_mut()[4] = Fate::Void;
            let job = Encode {
                step: 1,
                blocks: blocks.clone(),
                gradients: &gradients,
                children: &[],
                residual,
                staged: &mut vec![0.0; residual.len()],
                recent,
                staged_recent: &mut vec![0; residual.len()],
                checksum: Some(checksum),
                sender: OWNER,
                extra_bits: 0,
                message: &mut vec![0; codec.layout().result_len(blocks.clone())],
            };
            codec.encode(job).inspect_err(|bad| assert_eq!(bad.cause, Cause::Damaged)).is_ok()
        };
        assert!(passes(&intact, &recent));
        let places = (0..layout.tensors().len()).flat_map(|tensor| layout.tensor_values(tensor));
        for place in places.step_by(13) {
            let flipped = f32::from_bits(intact[place].to_bits() ^ 1 << (place % 32));
            for value in [flipped, f32::NAN, f32::INFINITY, f32::MAX] {
                let mut damaged = intact.clone();
                damaged[place] = value;
                assert!(!passes(&damaged, &recent), "{value} at {place}");
            }
        }
        for place in layout.tensor_values(11).step_by(13) {
            for value in [recent[place] ^ 1 << (place % 8), u8::MAX] {
                let mut damaged = recent.clone();
                damaged[place] = value;
                assert!(!passes(&intact, &damaged), "{value} at {place}");
            }
        }
    }
}

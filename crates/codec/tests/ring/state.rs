//! The state that members share, and those that earlier releases saved.

use ringsum_codec::{Codec, StateError};

use crate::simulation::{Ring, Tree, tensor, tuned};

/// Saved by the last release with learned scales, after three steps with gradients and seven of
/// zeros. The first of those seven said that the sum of the first tensor had been thrown away.
const EARLIER: &[u8] = include_bytes!("earlier_release.state");

fn ring(columns: usize, bits: u8) -> Ring {
    let settings = tuned(bits, &[("drains", "on")]);
    Ring::new(Tree::flat(1, bits), vec![tensor(&[8, columns]), tensor(&[3])], settings)
}

#[test]
fn a_joiner_that_loads_the_state_drains_in_the_same_step_at_any_width() {
    let mut member = ring(8, 2);
    [1.0, 0.0, 0.0, 0.0].into_iter().for_each(|size| _ = member.gaussian_step(size));
    for bits in [1, 2, 32] {
        let mut joiner = ring(8, bits);
        assert_ne!(joiner.codec.state_digest(), member.codec.state_digest());
        joiner.codec.load_state(&member.codec.save_state()).unwrap();
        assert_eq!(joiner.codec.state_digest(), member.codec.state_digest());
        let drains =
            [(); 6].map(|()| (joiner.gaussian_step(0.0), joiner.codec.layout().is_flush()).1);
        assert_eq!(drains, [false, false, false, false, true, false]);
    }
}

#[test]
fn a_foreign_or_damaged_state_is_refused_and_changes_nothing() {
    let mut codec = ring(64, 2).codec;
    let state = codec.save_state();
    assert_eq!(codec.load_state(&ring(100, 2).codec.save_state()), Err(StateError::Damaged));
    assert_eq!(codec.load_state(&vec![0xff; state.len()]), Err(StateError::Damaged));
    assert!(matches!(codec.load_state(EARLIER), Err(StateError::Length { .. })));
    assert_eq!(codec.save_state(), state);
}

#[test]
fn an_earlier_releases_state_keeps_its_discards_and_its_count_of_zero_steps() {
    let mut ring = ring(8, 2);
    ring.codec.load_state(EARLIER).unwrap();
    assert_eq!([0, 1].map(|tensor| ring.codec.steps_since_discard(tensor)), [Some(7), None]);
    ring.gaussian_step(0.0);
    assert!(ring.codec.layout().is_flush());

    // The first release's state ended sooner, and had neither.
    ring.codec.load_state(&EARLIER[..EARLIER.len() - 2 * 18 - 1]).unwrap();
    assert!(ring.codec.steps_since_discard(0).is_none() && !ring.codec.layout().is_flush());
}

#[test]
fn the_lengths_of_earlier_states_are_those_that_earlier_releases_gave() {
    let lens: [(&[usize], [usize; 2]); 10] = [
        (&[], [56, 56]),
        (&[100], [56, 56]),
        (&[7, 300], [56, 56]),
        (&[8, 9], [140, 140]),
        (&[9, 512], [2120, 2120]),
        (&[8, 64, 100], [5320, 25672]),
        (&[2, 64, 256], [2120, 56]),
        (&[3, 2, 64, 64], [3144, 56]),
        (&[16, 8, 3, 3], [424, 424]),
        (&[0, 9], [56, 56]),
    ];
    for (shape, expected) in lens {
        assert_eq!(Codec::new(vec![tensor(shape)], tuned(2, &[]), 0).state_lens()[1..3], expected);
    }
}

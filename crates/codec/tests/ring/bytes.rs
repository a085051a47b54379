//! What tensors cost on the wire.

use ringsum_codec::{Codec, LEAST_EXTRA_BITS, MOST_EXTRA_BITS, TensorSpec};

use crate::simulation::{awkward_tensors, tensor, tuned};

#[test]
fn short_tensors_and_tails_cost_few_bytes() {
    for (values, bytes) in
        [(0, 0), (1, 4), (8, 32), (9, 18), (64, 18), (128, 34), (256, 66), (257, 70), (300, 84)]
    {
        let codec = Codec::new(vec![tensor(&[values])], tuned(2, &[]), 0);
        assert_eq!(codec.layout().result_len(0..codec.layout().block_count()), bytes);
    }
}

#[test]
fn a_tensor_travels_at_its_own_width_and_no_hop_carries_more_than_8_bits() {
    let tensors = [None, Some(6), Some(32)].map(|bits| TensorSpec { bits, ..tensor(&[256]) });
    let codec = Codec::new(tensors.into(), tuned(2, &[]), 0);
    let lens = |extra_bits| [0, 1, 2].map(|t| codec.layout().partial_sum_len(t..t + 1, extra_bits));
    assert_eq!([0, 1, 4].map(lens), [[66, 194, 1024], [98, 226, 1024], [194, 258, 1024]]);
}

#[test]
fn a_narrow_hop_leaves_a_tensor_its_own_width_and_any_tensor_one_bit() {
    let tensors = [None, Some(3)].map(|bits| TensorSpec { bits, ..tensor(&[256]) });
    for (bits, lens) in [(2, [34, 98]), (1, [34, 98]), (32, [1024, 98])] {
        let codec = Codec::new(tensors.to_vec(), tuned(bits, &[]), 0);
        assert_eq!([0, 1].map(|t| codec.layout().partial_sum_len(t..t + 1, -1)), lens);
    }
}

#[test]
fn a_tensor_above_4_gib_is_laid_out_whole() {
    let codec = Codec::new(vec![tensor(&[3, 1 << 31]), tensor(&[])], tuned(2, &[]), 0);
    let (layout, blocks) = (codec.layout(), 3 << 23);
    assert_eq!(layout.result_len(0..blocks + 1), blocks * 66 + 4);
    assert_eq!(layout.tensor_values(1), 3 << 31..(3 << 31) + 1);
    assert_eq!(layout.tensors_in(blocks - 1..blocks + 1), 0..2);
}

#[test]
fn any_cut_divides_buffers_and_messages_in_two() {
    let empty = TensorSpec { exact: true, ..tensor(&[0]) };
    for tensors in [vec![], vec![empty.clone()], [awkward_tensors(), vec![empty]].concat()] {
        let codec = Codec::new(tensors, tuned(2, &[]), 0);
        let (layout, end) = (codec.layout(), codec.layout().block_count());
        for cut in 0..=end {
            let middle = layout.values(cut..cut).start;
            assert_eq!(layout.values(0..cut), 0..middle);
            assert_eq!(layout.values(cut..end), middle..layout.buffer_len());
            for bits in LEAST_EXTRA_BITS..=MOST_EXTRA_BITS {
                let halves =
                    layout.partial_sum_len(0..cut, bits) + layout.partial_sum_len(cut..end, bits);
                assert_eq!(halves, layout.partial_sum_len(0..end, bits));
            }
        }
    }
}

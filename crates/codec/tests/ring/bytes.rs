//! What tensors cost on the wire.

use ringsum_codec::{Codec, TensorSpec};

use crate::simulation::{awkward_tensors, tensor, tuned};

#[test]
fn short_tensors_and_tails_cost_few_bytes() {
    for (values, bytes) in
        [(0, 0), (1, 4), (8, 32), (9, 18), (64, 18), (128, 34), (256, 66), (257, 70), (300, 84)]
    {
        let codec = Codec::new(vec![tensor(&[values])], tuned(2, &[]), 0);
        assert_eq!(codec.layout().message_len(0..codec.layout().block_count(), 2), bytes);
    }
}

#[test]
fn a_tensor_above_4_gib_is_laid_out_whole() {
    let codec = Codec::new(vec![tensor(&[3, 1 << 31]), tensor(&[])], tuned(2, &[]), 0);
    let (layout, blocks) = (codec.layout(), 3 << 23);
    assert_eq!(layout.message_len(0..blocks + 1, 2), blocks * 66 + 4);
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
            for bits in [1, 2, 3, 4, 5, 6, 7, 8, 32] {
                let halves = layout.message_len(0..cut, bits) + layout.message_len(cut..end, bits);
                assert_eq!(halves, layout.message_len(0..end, bits));
            }
        }
    }
}

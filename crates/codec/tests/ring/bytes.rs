//! What tensors cost on the wire.

use ringsum_codec::{Codec, LEAST_EXTRA_BITS, MOST_EXTRA_BITS, TensorSpec};

use crate::simulation::{awkward_tensors, tensor, tuned};

fn result_len(shape: &[usize]) -> usize {
    let codec = Codec::new(vec![tensor(shape)], tuned(2, &[]), 0);
    codec.layout().result_len(0..codec.layout().block_count())
}

#[test]
fn short_tensors_and_tails_cost_few_bytes() {
    let lens = [0, 1, 8, 9, 64, 128, 256, 257, 4096, 4097].map(|values| result_len(&[values]));
    assert_eq!(lens, [0, 4, 32, 11, 19, 37, 70, 78, 1052, 1063]);
}

#[test]
fn no_shape_of_16_rows_costs_over_a_quarter_of_a_bit_a_value_for_scales_and_padding() {
    let sides = || (1..200).chain([255, 257, 1000, 16_385, 40_000]);
    for (rows, columns) in sides().flat_map(|rows| sides().map(move |columns| (rows, columns))) {
        let bits = (8 * result_len(&[rows, columns])) as f64 / (rows * columns) as f64;
        // The column scales of a strip of under 16 rows cost more, since quiet columns need them.
        let strip = if columns > 8192 { rows.min(3) } else { rows };
        let most = if (2..16).contains(&strip) { 2.15 + 2.7 / strip as f64 } else { 2.25 };
        assert!(rows * columns < 4096 || bits < most, "{bits} at {rows} by {columns}");
    }
    assert_eq!(result_len(&[128, 64, 3, 3]), 18 * (3 + 49 + 1024));
}

#[test]
fn a_tensor_travels_at_its_own_width_and_no_hop_carries_more_than_8_bits() {
    let tensors = [None, Some(6), Some(32)].map(|bits| TensorSpec { bits, ..tensor(&[256]) });
    let codec = Codec::new(tensors.into(), tuned(2, &[]), 0);
    let lens = |extra_bits| [0, 1, 2].map(|t| codec.layout().partial_sum_len(t..t + 1, extra_bits));
    assert_eq!([0, 1, 4].map(lens), [[70, 198, 1024], [102, 230, 1024], [198, 262, 1024]]);
}

#[test]
fn a_narrow_hop_leaves_a_tensor_its_own_width_and_any_tensor_one_bit() {
    let tensors = [None, Some(3)].map(|bits| TensorSpec { bits, ..tensor(&[256]) });
    for (bits, lens) in [(2, [58, 102]), (1, [38, 102]), (32, [1024, 102])] {
        let codec = Codec::new(tensors.to_vec(), tuned(bits, &[]), 0);
        assert_eq!([0, 1].map(|t| codec.layout().partial_sum_len(t..t + 1, -1)), lens);
    }
}

#[test]
fn three_levels_take_five_values_to_a_byte() {
    let codec = Codec::new(vec![tensor(&[64, 64])], tuned(2, &[("levels", "3,4,8,16,32,64")]), 0);
    assert_eq!(codec.layout().partial_sum_len(0..1, -1), 3 + 49 + 4096_usize.div_ceil(5));
}

#[test]
fn no_block_of_a_wide_matrix_holds_much_of_a_small_model() {
    let first_block = |columns, others| {
        let codec = Codec::new(vec![tensor(&[250, columns]), tensor(&[others])], tuned(2, &[]), 0);
        codec.layout().values(0..1).len()
    };
    let in_small_model = [2048, 4000, 8000].map(|columns| first_block(columns, 6_000_000));
    assert_eq!(in_small_model, [64 * 2048, 32 * 4000, 16 * 8000]);
    assert_eq!(first_block(4000, 15_000_000), 64 * 4000);
    assert_eq!(first_block(8000, 100_000_000), 64 * 8000);
}

#[test]
fn a_tensor_above_4_gib_is_laid_out_whole() {
    let codec = Codec::new(vec![tensor(&[3, 1 << 31]), tensor(&[])], tuned(2, &[]), 0);
    let (layout, blocks) = (codec.layout(), 3 << 19);
    assert_eq!(layout.result_len(0..blocks + 1), blocks * 1052 + 4);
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

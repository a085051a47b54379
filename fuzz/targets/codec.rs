//! The codec takes any saved state, and then any message, both as a result and as a child's sum.
#![no_main]

use libfuzzer_sys::fuzz_target;
use ringsum_codec::{
    Codec, Encode, LEAST_EXTRA_BITS, MOST_EXTRA_BITS, Message, Settings, TensorSpec,
};

fuzz_target!(|input: (u8, i8, &[u8], &[u8])| {
    let (bits, extra_bits, state, bytes) = input;
    let bits = [1, 2, 3, 4, 8, 32][usize::from(bits) % 6];
    let extra_bits =
        LEAST_EXTRA_BITS + extra_bits.rem_euclid(MOST_EXTRA_BITS - LEAST_EXTRA_BITS + 1);
    let shapes = [(vec![9, 33], false), (vec![5], false), (vec![3], true)];
    let tensors = shapes.map(|(shape, exact)| TensorSpec { exact, ..TensorSpec::new("", shape) });
    let mut codec = Codec::new(tensors.into(), Settings::new(bits).unwrap(), 0);

    // Laid over a true state, so that most inputs get past the check of its length.
    let mut overlaid = codec.save_state().to_vec();
    overlaid.iter_mut().zip(state).for_each(|(byte, flip)| *byte ^= flip);
    _ = codec.load_state(state);
    _ = codec.load_state(&overlaid);

    let layout = codec.layout();
    let blocks = 0..layout.block_count();
    let fill = |extra_bits| {
        let endless = bytes.iter().chain(&[0]).copied().cycle();
        Vec::from_iter(endless.take(layout.partial_sum_len(blocks.clone(), extra_bits)))
    };
    let (child, result) = (fill(extra_bits), fill(0));
    let residual = vec![0.0; layout.values(blocks.clone()).len()];
    let (mut staged, mut sums, mut message) = (residual.clone(), residual.clone(), result.clone());

    codec.begin();
    let encoded = codec.encode(Encode {
        step: 0,
        blocks: blocks.clone(),
        gradients: &[None; 3],
        children: &[Message { extra_bits, bytes: &child }],
        residual: &residual,
        staged: &mut staged,
        holdback: None,
        extra_bits: 0,
        message: &mut message,
    });
    if let Ok(encoded) = encoded {
        codec.decode(0, blocks.clone(), &encoded.sparse.unwrap_or(message), &mut sums);
        assert!(sums.iter().chain(&staged).all(|value| value.is_finite()));
    }
    codec.begin();
    codec.decode(0, blocks.clone(), bytes, &mut sums);
    codec.begin();
    codec.decode(0, blocks, &result, &mut sums);
    codec.commit(false);
});

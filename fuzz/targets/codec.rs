//! The codec takes any saved state, and then any message, both as a result and as a child's sum.
#![no_main]

use libfuzzer_sys::fuzz_target;
use ringsum_codec::{
    Codec, Encode, LEAST_EXTRA_BITS, MOST_EXTRA_BITS, Message, OWNER, Settings, TensorSpec,
};

fuzz_target!(|input: (u8, i8, &[u8], &[u8])| {
    let (bits, extra_bits, state, bytes) = input;
    let bits = [1, 2, 3, 4, 8, 32][usize::from(bits) % 6];
    let extra_bits =
        LEAST_EXTRA_BITS + extra_bits.rem_euclid(MOST_EXTRA_BITS - LEAST_EXTRA_BITS + 1);
    let shapes = [(vec![25, 70], false), (vec![5], false), (vec![3], true)];
    let tensors = shapes.map(|(shape, exact)| TensorSpec { exact, ..TensorSpec::new("", shape) });
    let mut codec = Codec::new(tensors.into(), Settings::new(bits).unwrap(), 0);

    // Laid over a true state, so that most inputs get past the check of its length.
    let mut overlaid = codec.save_state();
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
    let recent = vec![0; residual.len()];
    let (mut staged, mut message) = (residual.clone(), result.clone());

    codec.begin();
    for child in [&child, bytes] {
        let encoded = codec.encode(Encode {
            step: 0,
            blocks: blocks.clone(),
            gradients: &[None; 3],
            children: &[Message { sender: 1, extra_bits, bytes: child }],
            residual: &residual,
            recent: &recent,
            checksum: None,
            staged: &mut staged,
            staged_recent: &mut recent.clone(),
            sender: OWNER,
            extra_bits: 0,
            message: &mut message,
        });
        if let Ok(encoded) = encoded {
            let sums = decode(&codec, encoded.sparse.as_ref().unwrap_or(&message));
            assert!(sums.iter().chain(&staged).all(|value| value.is_finite()));
        }
    }
    for result in [bytes, &result] {
        codec.begin();
        decode(&codec, result);
    }
    codec.commit();
});

/// The sums of all tensors, one after another.
fn decode(codec: &Codec, result: &[u8]) -> Vec<f32> {
    let mut sums = vec![0.0; codec.layout().buffer_len()];
    let mut rest = &mut sums[..];
    codec.absorb(&codec.decode(0, 0..codec.layout().block_count(), result, |place| {
        rest.split_off_mut(..place.values.len()).unwrap().into()
    }));
    sums
}

//! A compressed block spelled out one value at a time, sharing no code with the kernels.

use ringsum_codec::{Codec, Encode, Settings, TensorSpec};

const SEED: u64 = 11;
const STEP: u64 = 3;
const LANES: usize = 16;
const DEALS: [[usize; LANES]; 2] = [
    [0, 13, 12, 9, 8, 10, 6, 1, 3, 15, 4, 7, 5, 14, 2, 11],
    [0, 2, 14, 6, 8, 13, 5, 4, 15, 7, 11, 3, 12, 1, 9, 10],
];
const SPACING: [f64; 8] = [1.596, 0.9957, 0.586, 0.3352, 0.1881, 0.1041, 0.0569, 0.0308];

/// SplitMix64.
fn draw(key: u64, position: u64) -> u64 {
    let bits = key.wrapping_add((position + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

fn table_sign(table: usize, line: usize, lane: usize) -> f64 {
    let bits = draw(draw(draw(SEED, 0), table as u64), line as u64);
    if bits >> lane & 1 == 0 { 1.0 } else { -1.0 }
}

/// Maps the values `a` and `b` of vectors that are `span` apart to `a + t b` and `t a - b`.
fn mix(block: &mut [f64], span: usize, t: impl Fn(usize, usize) -> f64) {
    let vectors = block.len() / LANES;
    for (pair, vector) in (0..vectors).filter(|v| v & span == 0 && v + span < vectors).enumerate() {
        for lane in 0..LANES {
            let (i, j, t) = (vector * LANES + lane, (vector + span) * LANES + lane, t(pair, lane));
            (block[i], block[j]) = (block[i] + t * block[j], t * block[i] - block[j]);
        }
    }
}

/// The rotation of the model's first block.
fn rotate(values: &[f64]) -> Vec<f64> {
    let mut block = values.to_vec();
    let vectors = block.len() / LANES;
    let key = draw(draw(draw(SEED, 1), STEP), 0);
    for key in if vectors == LANES { vec![key] } else { vec![key, draw(key, 0)] } {
        let field = |first_bit: usize, bits: usize| (key >> first_bit) as usize % (1 << bits);
        for (i, value) in block.iter_mut().enumerate() {
            let place = field(i / 64 * 10, 10) + i % 64;
            *value *= table_sign(0, place / LANES, place % LANES);
        }
        for deal in DEALS {
            [1, 2, 4, 8].into_iter().for_each(|span| mix(&mut block, span, |_, _| 1.0));
            block = (0..block.len()).map(|i| block[i ^ deal[i / LANES]]).collect();
        }
        for (turn, size) in [0.7, 0.8, 0.62].into_iter().enumerate() {
            let t = |pair, lane| size * table_sign(turn + 1, field(40 + 4 * turn, 4) + pair, lane);
            mix(&mut block, 1 << turn, t);
        }
    }
    block
}

/// Reads the scale and the levels of a block's message.
fn parse(message: &[u8], len: usize, bits: usize) -> (f64, Vec<f64>) {
    let (header, packed) = (u16::from_le_bytes([message[0], message[1]]) & 0x7fff, &message[2..]);
    let scale = (1.0 + f64::from(header % 64) / 64.0) * 2_f64.powi(i32::from(header / 64) - 256);
    let bytes_in_words = len / LANES * bits / 32 * 4;
    let bit = |lane: usize, bit: usize| {
        let byte = bit / 8;
        let in_word = byte / 4 * 4 * LANES + lane * 4 + byte % 4;
        packed[if byte < bytes_in_words { in_word } else { byte * LANES + lane }] >> (bit % 8) & 1
    };
    let level = |i: usize| {
        let code: u8 = (0..bits).map(|b| bit(i % LANES, i / LANES * bits + b) << b).sum();
        f64::from(code) - f64::from((1 << bits) - 1) / 2.0
    };
    (scale, (0..len).map(level).collect())
}

fn dot(a: &[f64], b: &[f64]) -> f64 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

/// One worker's message, with no residual.
fn encode(codec: &Codec, gradient: &[f32]) -> Vec<u8> {
    let residual = vec![0.0; codec.layout().buffer_len()];
    let mut message = vec![0; codec.layout().result_len(0..1)];
    let job = Encode {
        step: STEP,
        blocks: 0..1,
        gradients: &[Some(gradient.into())],
        children: &[],
        residual: &residual,
        staged: &mut residual.clone(),
        holdback: None,
        extra_bits: 0,
        message: &mut message,
    };
    codec.encode(job).unwrap();
    message
}

#[test]
fn kernels_match_the_plain_definition_at_every_width_and_length() {
    for (len, bits) in
        [64, 128, 256].into_iter().flat_map(|len| (1..=8).map(move |bits| (len, bits)))
    {
        let tensor = TensorSpec::new("bias", [len]);
        let codec = Codec::new(vec![tensor], Settings::new(bits).unwrap(), SEED);
        let gradient: Vec<_> = (0..len as u64).map(|i| draw(0, i) as i8 as f32 + 0.5).collect();
        let values: Vec<_> = gradient.iter().map(|&value| f64::from(value)).collect();
        let message = encode(&codec, &gradient);
        let (scale, levels) = parse(&message, len, bits.into());

        // Each level is the nearest. The kernels move the thresholds by 1/512 of the spacing.
        let rotated = rotate(&values);
        let spacing =
            SPACING[usize::from(bits) - 1] * (dot(&rotated, &rotated) / len as f64).sqrt();
        let outermost = f64::from((1 << bits) - 1) / 2.0;
        for (value, level) in rotated.iter().zip(&levels) {
            assert!(((value / spacing).clamp(-outermost, outermost) - level).abs() < 0.503);
        }

        let unbiased_scale = dot(&values, &values) / dot(&rotated, &levels);
        assert!((scale / unbiased_scale - 1.0).abs() < 1.0 / 64.0);

        let mut sums = vec![0.0; len];
        codec.decode(STEP, 0..1, &message, &mut sums);
        for (i, &decoded) in sums.iter().enumerate() {
            let unit: Vec<_> = (0..len).map(|j| f64::from(u8::from(i == j))).collect();
            let expected = scale * dot(&rotate(&unit), &levels);
            assert!((f64::from(decoded) - expected).abs() < 1e-3);
        }
    }
}

//! Messages of the format in `docs/message-format.md`, which a port of the codec must give and read.
//!
//! Each line of `golden.txt` has a case's name, its message in hex, and the XXH3 of its float32 sums.
//! A change to that file is a change of the format.

use ringsum_codec::{Codec, Encode, OWNER, Settings, TensorSpec};
use xxhash_rust::xxh3::xxh3_64;

const SEED: u64 = 1;
const STEP: u64 = 2;

/// A name, a shape, the levels, and whether the value at a place is live.
type Case = (&'static str, [usize; 2], u16, fn(usize) -> bool);

const CASES: [Case; 8] = [
    ("short", [1, 40], 4, |_| true),
    ("full-tile", [64, 64], 3, |_| true),
    ("low", [4, 70], 16, |_| true),
    ("narrow", [90, 9], 2, |_| true),
    ("rare-rows", [40, 64], 4, |at| at / 64 % 20 == 3),
    ("few-zeros", [24, 40], 6, |at| at % 101 != 0),
    ("triangle", [24, 40], 5, |at| at % 40 <= at / 40),
    ("pruned", [24, 40], 4, |at| at * at % 7 < 2),
];

fn value(at: usize) -> f32 {
    ((at * at * 7 + at * 13) % 101) as f32 - 50.5
}

fn line((name, shape, levels, is_live): Case) -> String {
    let settings = Settings { levels: [levels; _], ..Settings::new(2).unwrap() };
    let codec = Codec::new(vec![TensorSpec::new(name, shape)], settings, SEED);
    let (blocks, len) = (0..codec.layout().block_count(), codec.layout().buffer_len());
    let values = (0..shape[0] * shape[1]).map(|at| if is_live(at) { value(at) } else { 0.0 });
    let (mut values, mut full) =
        (Vec::from_iter(values), vec![0; codec.layout().result_len(blocks.clone())]);
    let job = Encode {
        step: STEP,
        blocks: blocks.clone(),
        gradients: &[Some(values[..].into())],
        children: &[],
        residual: &vec![0.0; len],
        recent: &vec![0; len],
        checksum: None,
        staged: &mut vec![0.0; len],
        staged_recent: &mut vec![0; len],
        sender: OWNER,
        extra_bits: 0,
        message: &mut full,
    };
    let message = codec.encode(job).unwrap().sparse.unwrap_or(full);
    let mut sink = Some(values.as_mut_slice().into());
    _ = codec.decode(STEP, blocks, &message, |_| sink.take().unwrap());
    let hex = String::from_iter(message.iter().map(|byte| format!("{byte:02x}")));
    format!("{name} {hex} {:016x}\n", xxh3_64(bytemuck::cast_slice(&values)))
}

#[test]
fn the_golden_messages_are_given_and_read() {
    let found = CASES.map(line).concat();
    assert!(found == include_str!("golden.txt"), "the codec gives:\n{found}");
}

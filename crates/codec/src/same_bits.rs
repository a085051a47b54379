//! Tests that nothing about a member's machine changes a single bit of what it computes.

use std::ops::Range;
use std::thread;

use xxhash_rust::xxh3::xxh3_64;

use crate::random::Key;
use crate::simd::{LANES, Level, Line};
use crate::{Codec, Encode, Message, OWNER, Place, Settings, TensorSpec};

/// The extra bits of a chain of hops, of which the last is the owner's.
const EXTRA_BITS: [i8; 7] = [-1, 0, 1, 2, 3, 4, 0];
/// The size of each step's gradients.
const SIZES: [f32; 10] = [1.0, 1.0, 300.0, 1.0, 0.0, 1e-41, 1e-41, 1e30, 1e-20, 1.0];
/// Of the steps before those, each of which has zeros in the same places on all workers.
const ZERO_PERCENTS: [u64; 3] = [1, 60, 92];
/// The holdback begins with this step, and the last is a flush.
const EARLY_STEPS: u64 = 2;

fn tensors() -> Vec<TensorSpec> {
    let shapes: [&[usize]; 8] = [&[], &[40], &[0], &[200], &[4400], &[66, 72], &[200, 9], &[9, 31]];
    let spec = |shape: &[usize], exact| TensorSpec { exact, ..TensorSpec::new("", shape) };
    shapes.into_iter().map(|shape| spec(shape, false)).chain([spec(&[300], true)]).collect()
}

/// At 3 bits, the hops have all the grids whose levels are no power of two.
fn settings(bits: u8) -> Settings {
    let settings = Settings { early_steps: EARLY_STEPS, ..Settings::new(bits).unwrap() };
    if bits == 3 { Settings { levels: [3, 8, 5, 6, 11, 16], ..settings } } else { settings }
}

/// Built from bits, so that the thread's floating-point mode cannot touch it.
fn gradient(key: Key, size: f32, len: usize) -> Vec<f32> {
    let value = |bits: u64| size.to_bits().saturating_sub(bits as u32 >> 7) | (bits as u32) << 31;
    (0..len as u64).map(|place| f32::from_bits(value(key.draw(place)))).collect()
}

/// `len` of the floats in `room`, starting `skew` past a cache line.
fn skewed(room: &mut Vec<f32>, len: usize, skew: usize) -> &mut [f32] {
    *room = vec![0.0; len + LANES + skew];
    let start = room.as_ptr().align_offset(align_of::<Line>()) + skew;
    &mut room[start..][..len]
}

#[derive(PartialEq)]
struct Transcript {
    /// These depend on where chunks are cut, and nothing else does.
    sparse_messages: Vec<u8>,
    rest: Vec<u8>,
}

fn transcript(level: Level, bits: u8, chunk_blocks: usize) -> Transcript {
    skewed_transcript(level, bits, chunk_blocks, 0)
}

/// Everything that a chain of workers sends, keeps and delivers, if they cut each step into chunks
/// of this many blocks, and decode all of them at once.
fn skewed_transcript(level: Level, bits: u8, chunk_blocks: usize, skew: usize) -> Transcript {
    let mut codec = Codec::at_level(level, tensors(), settings(bits), 5);
    let (block_count, len) = (codec.layout().block_count(), codec.layout().buffer_len());
    let chunk = |start: usize| start..block_count.min(start + chunk_blocks);
    let chunks: Vec<_> = (0..block_count).step_by(chunk_blocks).map(chunk).collect();
    let mut accounts = vec![(vec![0.0; len], vec![0; len]); EXTRA_BITS.len()];
    let (mut transcript, mut sparse_messages, mut room) = (Vec::new(), Vec::new(), Vec::new());

    let steps =
        ZERO_PERCENTS.map(|percent| (1.0, percent)).into_iter().chain(SIZES.map(|size| (size, 0)));
    for (step, (size, zero_percent)) in (0..).zip(steps) {
        match step as usize + 1 == ZERO_PERCENTS.len() + SIZES.len() {
            true => codec.begin_flush(),
            false => codec.begin(),
        }
        let layout = codec.layout().clone();
        let mut received: Option<(u32, i8, Vec<Vec<u8>>)> = None;
        for (worker, extra_bits) in EXTRA_BITS.into_iter().enumerate() {
            let mut gradient = gradient(Key(step).child(worker as u64), size, len);
            let zeros =
                (0..).zip(&mut gradient).filter(|(at, _)| Key(1).draw(*at) % 100 < zero_percent);
            zeros.for_each(|(_, value)| *value = 0.0);
            let (staged, mut staged_recent) = (skewed(&mut room, len, skew), vec![0; len]);
            let sender = if worker + 1 == EXTRA_BITS.len() { OWNER } else { worker as u32 + 1 };
            let (mut checksum, mut is_sparse) = (0_u64, false);
            let encode = |(chunk, blocks): (usize, &Range<usize>)| {
                let (tensors, values) =
                    (layout.tensors_in(blocks.clone()), || layout.values(blocks.clone()));
                let gradients =
                    tensors.map(|tensor| Some(gradient[layout.tensor_values(tensor)].into()));
                let child = received.as_ref().map(|&(sender, extra_bits, ref all)| Message {
                    sender,
                    extra_bits,
                    bytes: &all[chunk],
                });
                let mut message =
                    vec![chunk as u8; layout.partial_sum_len(blocks.clone(), extra_bits)];
                let job = Encode {
                    step,
                    blocks: blocks.clone(),
                    gradients: &gradients.collect::<Vec<_>>(),
                    children: child.as_slice(),
                    residual: &accounts[worker].0[values()],
                    recent: &accounts[worker].1[values()],
                    checksum: None,
                    staged: &mut staged[values()],
                    staged_recent: &mut staged_recent[values()],
                    sender,
                    extra_bits,
                    message: &mut message,
                };
                let encoded = codec.encode(job).unwrap();
                checksum = checksum.wrapping_add(encoded.checksum);
                is_sparse |= encoded.sparse.is_some();
                encoded.sparse.unwrap_or(message)
            };
            let messages: Vec<_> = chunks.iter().enumerate().map(encode).collect();
            assert_eq!(checksum, codec.checksum_of(0..block_count, staged, &staged_recent));
            if is_sparse {
                sparse_messages.extend(messages.concat());
            } else {
                transcript.extend(messages.concat());
            }
            transcript.extend(checksum.to_le_bytes());
            transcript.extend(bytemuck::cast_slice::<f32, u8>(staged));
            transcript.extend(&staged_recent);
            accounts[worker] = (staged.to_vec(), staged_recent);
            received = Some((sender, extra_bits, messages));
        }

        let sums = skewed(&mut room, len, skew);
        thread::scope(|scope| {
            let (mut rest, codec) = (&mut sums[..], &codec);
            for (blocks, result) in chunks.iter().zip(received.unwrap().2).rev() {
                let Range { start, end } = layout.values(blocks.clone());
                let mut sums = rest.split_off_mut(start..).unwrap();
                let sinks = move |Place { tensor, values, .. }| {
                    let start = codec.layout().tensor_values(tensor).start + values.start;
                    _ = sums.split_off_mut(..sums.len() - (end - start));
                    sums.split_off_mut(..values.len()).unwrap().into()
                };
                scope.spawn(move || {
                    codec.absorb(&codec.decode(step, blocks.clone(), &result, sinks))
                });
            }
        });
        codec.commit();
        transcript.extend(bytemuck::cast_slice::<f32, u8>(sums));
        transcript.extend(codec.save_state());
        transcript.extend(codec.state_digest().to_le_bytes());
    }
    Transcript { sparse_messages, rest: transcript }
}

const WHOLE: usize = 1000;

/// The other tests compare this build with itself. Members of one version may run other builds, on
/// other kinds of processor, so a change to these digests needs a new version.
#[test]
fn every_build_gives_the_same_bits() {
    let expected = [
        (1, 0x1511_75c1_be94_16d4),
        (2, 0xd799_5fd7_a440_9311),
        (3, 0x7c1d_a581_a4ea_d6b2),
        (4, 0xaf30_c3e7_5d80_e867),
        (8, 0xb0b3_1aef_ed42_7881),
        (32, 0xcace_4319_3576_724e),
    ];
    let found =
        expected.map(|(bits, _)| (bits, xxh3_64(&transcript(Level::chosen(), bits, WHOLE).rest)));
    assert!(found == expected, "{found:x?}");
}

#[test]
fn every_build_gives_the_same_sparse_messages() {
    let messages =
        [1, 2, 3, 4, 8, 32].map(|bits| transcript(Level::chosen(), bits, WHOLE).sparse_messages);
    let found = xxh3_64(&messages.concat());
    assert!(found == 0xcc0b_adae_7600_95bd, "{found:x}");
}

#[test]
fn every_instruction_set_gives_the_same_bits() {
    let levels = Level::available();
    let (portable, others) = levels.split_last().unwrap();
    for bits in [1, 2, 3, 4, 8, 32] {
        let expected = transcript(*portable, bits, WHOLE);
        for &level in others {
            assert!(transcript(level, bits, WHOLE) == expected, "{level:?} at {bits} bits");
        }
    }
}

#[test]
fn plain_blocks_give_the_same_message_without_their_accounts() {
    let codec = Codec::new(tensors(), settings(32), 5);
    let (layout, blocks) = (codec.layout(), 0..codec.layout().block_count());
    let gradient = gradient(Key(0), 1.0, layout.buffer_len());
    let tensors = layout.tensors_in(blocks.clone());
    let gradients =
        Vec::from_iter(tensors.map(|it| Some(gradient[layout.tensor_values(it)].into())));
    let [with, without] = [layout.buffer_len(), 0].map(|len| {
        let mut message = vec![0; layout.result_len(blocks.clone())];
        let job = Encode {
            step: 0,
            blocks: blocks.clone(),
            gradients: &gradients,
            children: &[],
            residual: &vec![0.0; len],
            recent: &vec![0; len],
            checksum: Some(0),
            staged: &mut vec![0.0; len],
            staged_recent: &mut vec![0; len],
            sender: OWNER,
            extra_bits: 0,
            message: &mut message,
        };
        (codec.encode(job).unwrap(), message)
    });
    assert!(with == without);
}

#[test]
fn chunks_and_threads_change_no_bits() {
    for bits in [2, 32] {
        let expected = transcript(Level::chosen(), bits, WHOLE);
        for chunk_blocks in [1, 2, 7] {
            let found = transcript(Level::chosen(), bits, chunk_blocks);
            assert!(found.rest == expected.rest, "chunks of {chunk_blocks} at {bits} bits");
        }
    }
}

#[test]
fn misaligned_buffers_change_no_bits() {
    for level in Level::available() {
        assert!(skewed_transcript(level, 2, WHOLE, 1) == transcript(level, 2, WHOLE), "{level:?}");
    }
}

#[cfg(target_arch = "x86_64")]
#[test]
fn a_thread_that_flushes_subnormals_gives_the_same_bits_and_keeps_its_mode() {
    use std::hint::black_box;

    static FLUSH_SUBNORMALS: u32 = 0x1f80 | 1 << 15 | 1 << 6;
    let expected = transcript(Level::chosen(), 2, WHOLE);
    let flushing = thread::spawn(|| {
        // SAFETY: the only arithmetic of this thread outside the codec is the check below.
        unsafe { std::arch::asm!("ldmxcsr [{}]", in(reg) &raw const FLUSH_SUBNORMALS) };
        let found = transcript(Level::chosen(), 2, WHOLE);
        assert_eq!((black_box(f32::MIN_POSITIVE) / black_box(2.0)).to_bits(), 0);
        found
    });
    assert!(flushing.join().unwrap() == expected);
}

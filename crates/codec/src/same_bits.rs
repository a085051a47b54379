//! Tests that nothing about a member's machine changes a single bit of what it computes.

use std::ops::Range;
use std::thread;

use xxhash_rust::xxh3::xxh3_64;

use crate::random::Key;
use crate::simd::{LANES, Level, Line};
use crate::{Codec, Encode, Holdback, Message, Settings, TensorSpec};

/// The extra bits of a chain of hops, of which the last is the owner's.
const EXTRA_BITS: [i8; 6] = [0, 1, 2, 3, 4, 0];
/// The size of each step's gradients. A jump brings outliers, or a flush at 8 bits or at 32.
const SIZES: [f32; 14] =
    [1.0, 1.0, 30.0, 1.0, 300.0, 1.0, 1.0, 0.0, 1e-41, 1e-41, 1e-41, 1e30, 1e-20, 1.0];
/// Of the steps before those, each of which has zeros in the same places on all workers.
const ZERO_PERCENTS: [u64; 3] = [10, 60, 90];

fn tensors() -> Vec<TensorSpec> {
    let shapes: [&[usize]; 9] =
        [&[], &[40], &[0], &[100], &[261], &[9, 31], &[8, 512], &[9, 300], &[600, 8]];
    let spec = |shape: &[usize], exact| TensorSpec { exact, ..TensorSpec::new("", shape) };
    shapes.into_iter().map(|shape| spec(shape, false)).chain([spec(&[300], true)]).collect()
}

/// Built from bits, so that the thread's floating-point mode cannot touch it.
fn gradient(key: Key, size: f32, len: usize) -> Vec<f32> {
    let value = |bits: u64| size.to_bits().saturating_sub(bits as u32 >> 7) | (bits as u32) << 31;
    (0..len as u64).map(|place| f32::from_bits(value(key.draw(place)))).collect()
}

/// `len` of the floats in `room`, starting `skew` past a cache line.
fn skewed(room: &mut Vec<f32>, len: usize, skew: usize) -> &mut [f32] {
    *room = vec![f32::NAN; len + LANES + skew];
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

fn skewed_transcript(level: Level, bits: u8, chunk_blocks: usize, skew: usize) -> Transcript {
    owners_transcript(level, bits, chunk_blocks, skew, None)
}

/// Everything that a chain of workers sends, keeps and delivers, if they cut each step into chunks
/// of this many blocks, and decode all of them at once. With `tries`, the owner decodes what it can as
/// it encodes, each time after a job that fails, and counts where it could not and where it could.
fn owners_transcript(
    level: Level,
    bits: u8,
    chunk_blocks: usize,
    skew: usize,
    mut tries: Option<&mut [usize; 2]>,
) -> Transcript {
    let mut codec = Codec::at_level(level, tensors(), Settings::new(bits).unwrap(), 5);
    let layout = codec.layout().clone();
    let chunk = |start: usize| start..layout.block_count().min(start + chunk_blocks);
    let chunks: Vec<_> = (0..layout.block_count()).step_by(chunk_blocks).map(chunk).collect();
    let mut residuals = vec![vec![0.0; layout.buffer_len()]; EXTRA_BITS.len()];
    let (mut transcript, mut sparse_messages, mut room) = (Vec::new(), Vec::new(), Vec::new());
    let (mut held, mut holdback_room) = (vec![0.0; layout.buffer_len()], Vec::new());
    (0..codec.settings().early_steps).for_each(|_| codec.commit(false));

    let steps =
        ZERO_PERCENTS.map(|percent| (1.0, percent)).into_iter().chain(SIZES.map(|size| (size, 0)));
    for (step, (size, zero_percent)) in (0..).zip(steps) {
        codec.begin();
        let layout = codec.layout().clone();
        let next_held = skewed(&mut holdback_room, layout.buffer_len(), skew);
        next_held.fill(0.0);
        let (mut sums_room, mut decoded) = (Vec::new(), Vec::new());
        let sums = skewed(&mut sums_room, layout.buffer_len(), skew);
        let mut received: Option<(i8, Vec<Vec<u8>>)> = None;
        for (worker, extra_bits) in EXTRA_BITS.into_iter().enumerate() {
            let mut gradient = gradient(Key(step).child(worker as u64), size, layout.buffer_len());
            let zeros =
                (0..).zip(&mut gradient).filter(|(at, _)| Key(1).draw(*at) % 100 < zero_percent);
            zeros.for_each(|(_, value)| *value = 0.0);
            let staged = skewed(&mut room, layout.buffer_len(), skew);
            let (mut checksum, mut is_sparse) = (0_u64, false);
            let encode = |(chunk, blocks): (usize, &Range<usize>)| {
                let tensors = layout.tensors_in(blocks.clone());
                let gradients =
                    tensors.map(|tensor| Some(gradient[layout.tensor_values(tensor)].into()));
                let child = received
                    .as_ref()
                    .map(|(bits, all)| Message { extra_bits: *bits, bytes: &all[chunk] });
                let mut message =
                    vec![chunk as u8; layout.partial_sum_len(blocks.clone(), extra_bits)];
                let mut job = Encode {
                    step,
                    blocks: blocks.clone(),
                    gradients: &gradients.collect::<Vec<_>>(),
                    children: child.as_slice(),
                    residual: &residuals[worker][layout.values(blocks.clone())],
                    staged: &mut staged[layout.values(blocks.clone())],
                    holdback: (worker == EXTRA_BITS.len() - 1).then_some(Holdback {
                        held: &held[layout.values(blocks.clone())],
                        staged: &mut next_held[layout.values(blocks.clone())],
                    }),
                    extra_bits,
                    message: &mut message,
                };
                let place = job.holdback.as_ref().and(codec.owners_place(blocks.clone()));
                let encoded = match (&mut tries, place) {
                    (Some(tries), Some(_)) => {
                        let sums = &mut sums[layout.values(blocks.clone())];
                        let right = codec.checksum_of(blocks.clone(), job.residual);
                        assert_eq!(
                            codec.encode_and_decode(job.reborrow(), !right, sums.into()),
                            None
                        );
                        sums.fill(f32::NAN);
                        let (encoded, is_decoded) =
                            codec.encode_and_decode(job, right, sums.into()).unwrap();
                        decoded.extend(is_decoded.then(|| blocks.clone()));
                        tries[usize::from(is_decoded)] += 1;
                        encoded
                    }
                    _ => codec.encode(job).unwrap(),
                };
                checksum = checksum.wrapping_add(encoded.checksum);
                is_sparse |= encoded.sparse.is_some();
                encoded.sparse.unwrap_or(message)
            };
            let messages: Vec<_> = chunks.iter().enumerate().map(encode).collect();
            assert_eq!(checksum, codec.checksum(staged));
            if is_sparse {
                sparse_messages.extend(messages.concat());
            } else {
                transcript.extend(messages.concat());
            }
            transcript.extend(checksum.to_le_bytes());
            transcript.extend(bytemuck::cast_slice::<f32, u8>(staged));
            (residuals[worker], received) = (staged.to_vec(), Some((extra_bits, messages)));
        }

        thread::scope(|scope| {
            let mut rest = &mut sums[..];
            for (blocks, result) in chunks.iter().zip(received.unwrap().1).rev() {
                let sums = rest.split_off_mut(layout.values(blocks.clone()).start..).unwrap();
                let codec = &codec;
                if !decoded.contains(blocks) {
                    scope.spawn(move || codec.decode(step, blocks.clone(), &result, sums));
                }
            }
        });
        codec.commit(false);
        held.copy_from_slice(next_held);
        transcript.extend(bytemuck::cast_slice::<f32, u8>(sums));
        transcript.extend(codec.save_state().iter());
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
        (1, 0x71e9_ddf0_976b_3aab),
        (2, 0x4b25_321e_d226_e009),
        (3, 0x4065_4e0c_95f8_47d1),
        (4, 0x029c_ab41_4494_dbf8),
        (8, 0x7503_b079_036f_ea3b),
        (32, 0x3809_ec37_8e72_a796),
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
    assert!(found == 0xe3d5_0456_8d54_33b2, "{found:x}");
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
fn an_owner_that_decodes_as_it_encodes_changes_no_bits() {
    for (level, bits) in Level::available().into_iter().cycle().zip([2, 2, 1, 8, 3]) {
        for (chunk_blocks, skew) in [(1, 0), (5, 1), (8, 0)] {
            let mut tries = [0; 2];
            let found = owners_transcript(level, bits, chunk_blocks, skew, Some(&mut tries));
            assert!(
                found == transcript(Level::chosen(), bits, chunk_blocks),
                "{level:?} at {bits} bits"
            );
            assert!(0 < tries[0] && tries[0] < tries[1], "{tries:?}");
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

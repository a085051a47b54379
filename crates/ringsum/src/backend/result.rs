//! Decodes a step's whole result at once, outside any attempt.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use ringsum_codec::{Codec, Measure};
use ringsum_engine::isolate;
use ringsum_protocol::Frame;

use super::Outputs;
use crate::config::Config;

/// The blocks that a thread takes at a time. Their sums fit any upload queue.
const BLOCKS_AT_ONCE: usize = 1024;

/// A committed step in compressed form, with all that it takes to decode it later.
pub struct StepResult {
    pub(super) codec_step: u64,
    pub(super) is_flush: bool,
    /// From before the step was committed.
    pub(super) codec_state: Arc<Vec<u8>>,
    pub frames: Vec<Frame>,
}

impl StepResult {
    /// The memory that it holds.
    pub fn footprint(&self) -> usize {
        self.codec_state.len() + self.frames.iter().map(Frame::footprint).sum::<usize>()
    }

    /// Uses a codec of its own, since the worker's has moved on.
    ///
    /// # Safety
    /// Nobody else may be decoding to `outputs`.
    pub unsafe fn decode(
        &self,
        config: &Config,
        outputs: &Outputs,
        threads: usize,
    ) -> Vec<Measure> {
        let mut codec = Codec::new(config.tensors.clone(), config.codec.clone(), 0)
            .with_divisor(config.divisor);
        codec.load_state(&self.codec_state).expect("a codec like this one saved it");
        begin(&mut codec, self.is_flush);
        // SAFETY: as our caller promises.
        unsafe { decode_all(&codec, self.codec_step, &self.frames, outputs, threads) }
    }
}

pub(super) fn begin(codec: &mut Codec, is_flush: bool) {
    if is_flush { codec.begin_flush() } else { codec.begin() }
}

/// The result is the frames' values, one after another, wherever they are cut.
///
/// # Safety
/// Nobody else may be decoding to `outputs`.
pub(super) unsafe fn decode_all(
    codec: &Codec,
    step: u64,
    frames: &[Frame],
    outputs: &Outputs,
    threads: usize,
) -> Vec<Measure> {
    outputs.begin();
    let (layout, result) = (codec.layout(), Concatenated::new(frames));
    let decode = |blocks: &Range<usize>| {
        let bytes = layout.result_len(0..blocks.start)..layout.result_len(0..blocks.end);
        let room = outputs.reserve(layout.values(blocks.clone()).len());
        // SAFETY: the parts are disjoint, and the divisor's is done before any other begins.
        unsafe { outputs.decode(codec, step, blocks.clone(), &result.get(bytes), room) };
    };

    let count = layout.block_count();
    let cut = |start: usize| start..count.min(start + BLOCKS_AT_ONCE);
    let parts = (0..count).step_by(BLOCKS_AT_ONCE).map(cut);
    let mut parts = Vec::from_iter(parts.flat_map(|part| isolate(part, outputs.divisor_block())));
    if let Some(first) = parts.iter().position(|part| Some(part.start) == outputs.divisor_block()) {
        decode(&parts.remove(first));
    }
    let next = AtomicUsize::new(0);
    let work = || std::iter::from_fn(|| parts.get(next.fetch_add(1, Relaxed))).for_each(decode);
    std::thread::scope(|scope| {
        for _ in 1..threads.min(parts.len()) {
            scope.spawn(work);
        }
        work();
    });
    codec.measures()
}

/// Payloads, each with the place where it starts.
struct Concatenated<'a>(Vec<(usize, &'a [u8])>);

impl<'a> Concatenated<'a> {
    fn new(frames: &'a [Frame]) -> Self {
        let place = |end: &mut usize, frame: &'a Frame| {
            Some((std::mem::replace(end, *end + frame.body().len()), frame.body()))
        };
        Self(frames.iter().scan(0, place).collect())
    }

    fn get(&self, bytes: Range<usize>) -> Cow<'a, [u8]> {
        let first = self.0.partition_point(|(start, part)| start + part.len() <= bytes.start);
        let within = self.0[first..].iter().take_while(|(start, _)| *start < bytes.end);
        let parts = Vec::from_iter(within.map(|&(start, part)| {
            &part[bytes.start.saturating_sub(start)..part.len().min(bytes.end - start)]
        }));
        match parts[..] {
            [only] => only.into(),
            _ => parts.concat().into(),
        }
    }
}

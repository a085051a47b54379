//! Decodes a step's whole result at once, outside any attempt.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use ringsum_codec::{Codec, Layout, Measure};
use ringsum_protocol::Frame;

use super::{Outputs, RowSum, body, rows};
use crate::config::Config;

/// A committed step in compressed form, with all that it takes to decode it later.
pub struct StepResult {
    pub(super) codec_step: u64,
    pub(super) is_flush: bool,
    /// From before the step was committed.
    pub(super) codec_state: Vec<u8>,
    pub frames: Vec<Frame>,
    pub(super) has_rows: bool,
}

impl StepResult {
    /// The memory that it holds.
    pub fn footprint(&self) -> usize {
        self.codec_state.len() + self.frames.iter().map(Frame::footprint).sum::<usize>()
    }

    /// By tensor.
    pub fn rows(&self) -> BTreeMap<usize, RowSum<'_>> {
        rows::sums(if self.has_rows { &self.frames } else { &[] })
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
    let decode = |(blocks, message): &(Range<usize>, &[u8])| {
        let room = outputs.reserve(codec.layout().values(blocks.clone()));
        // SAFETY: the parts are disjoint, and the divisor's is done before any other begins.
        unsafe { outputs.decode(codec, step, blocks.clone(), message, room) };
    };

    let mut parts = chunks_of(codec.layout(), frames);
    let is_divisor =
        |(blocks, _): &(Range<usize>, _)| Some(blocks.start) == outputs.divisor_block();
    if let Some(first) = parts.iter().position(is_divisor) {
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

/// The blocks and the message of each frame, however the ring that made them cut its chunks.
fn chunks_of<'a>(layout: &Layout, frames: &'a [Frame]) -> Vec<(Range<usize>, &'a [u8])> {
    let chunk = |start: &mut usize, frame: &'a Frame| {
        let (len, message) = body::split(frame.body()).expect("the ring has checked it");
        let end = layout.end_of_result(*start, len);
        Some((std::mem::replace(start, end)..end, message))
    };
    frames.iter().scan(0, chunk).collect()
}

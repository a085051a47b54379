//! What a worker hands in to encode a range of blocks, and how that is split into runs.

use std::ops::Range;

use crate::context::Context;
use crate::holdback::Holdback;
use crate::hop::Hop;
use crate::layout::{Form, Offset};
use crate::measure::Measures;
use crate::message::Message;
use crate::simd::{self, Level};
use crate::source::{IsFinite, Source};
use crate::{compressed, plain};

#[derive(Debug)]
pub struct Encode<'a> {
    pub step: u64,
    pub blocks: Range<usize>,
    /// One whole tensor for each of `tensors_in(blocks)`. `None` adds nothing, as zeros would, but
    /// does not make the residual drain.
    pub gradients: &'a [Option<Source<'a>>],
    /// The same children in the same order give the same bits.
    pub children: &'a [Message<'a>],
    /// Cut to `values(blocks)`, as is `staged`.
    pub residual: &'a [f32],
    /// The residual to keep if the step commits. Written in full, and fenced.
    pub staged: &'a mut [f32],
    /// Only for the owner. Without one, its result is unbiased.
    pub holdback: Option<Holdback<'a>>,
    /// How many more bits a value our message has than the result. Zero for the owner.
    pub extra_bits: i8,
    /// `partial_sum_len(blocks, extra_bits)` long.
    pub message: &'a mut [u8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BadValue {
    pub tensor: usize,
    pub cause: Cause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// Our own gradient holds a NaN or an infinity.
    NotFinite,
    /// The sum so far, with its quantization error, does not fit in float32.
    Overflow,
}

pub(crate) fn encode(
    level: Level,
    context: Context<'_>,
    measures: &Measures,
    mut job: Encode<'_>,
) -> Result<u64, BadValue> {
    let first_tensor = context.layout.tensors_in(job.blocks.clone()).start;
    let holds_back = context.settings.shrink > 0.0 && !context.settings.feedback_is_fixed();
    let mut offset = Offset::default();
    let mut checksum = 0_u64;
    for run in context.layout.runs(job.blocks) {
        let gradient = job.gradients[run.tensor - first_tensor];
        let gradient = gradient.map_or(Source::ABSENT, |tensor| tensor.part(run.values()));
        let values = offset.values_of(&run);
        let holdback = match job.holdback.as_mut().filter(|_| holds_back) {
            Some(Holdback { staged, .. }) if run.is_flush => {
                staged[values.clone()].fill(0.0);
                None
            }
            Some(Holdback { held, staged }) => {
                Some(Holdback { held: &held[values.clone()], staged: &mut staged[values.clone()] })
            }
            None => None,
        };
        let hop = Hop {
            context,
            run,
            gradient,
            children: job.children,
            offset,
            residual: &job.residual[values.clone()],
            staged: &mut job.staged[values],
            holdback,
            extra_bits: job.extra_bits,
            message: &mut job.message[offset.bytes_of(&run, job.extra_bits)],
        };
        let outcome = match run.form {
            Form::Plain => simd::run(level, plain::Sum(hop)),
            Form::Compressed { vectors: 4 } => simd::run(level, compressed::Sum::<4>(hop)),
            Form::Compressed { vectors: 8 } => simd::run(level, compressed::Sum::<8>(hop)),
            Form::Compressed { .. } => simd::run(level, compressed::Sum::<16>(hop)),
        };
        let Some(outcome) = outcome else {
            let finite = simd::run(level, IsFinite(gradient));
            let cause = if finite { Cause::Overflow } else { Cause::NotFinite };
            return Err(BadValue { tensor: run.tensor, cause });
        };
        measures.add(run.tensor, outcome.measure);
        checksum = checksum.wrapping_add(outcome.checksum);
        offset = offset.after(run);
    }
    Ok(checksum)
}

//! One worker's work on one run of blocks, which `compressed` or `plain` performs.

use crate::context::Context;
use crate::holdback::Holdback;
use crate::layout::{Offset, Run};
use crate::measure::Measure;
use crate::message::Message;
use crate::source::Source;

/// All but `children` are cut to the run.
pub struct Hop<'a> {
    pub context: Context<'a>,
    pub run: Run,
    pub gradient: Source<'a>,
    pub children: &'a [Message<'a>],
    /// Where the run starts in the children's messages.
    pub offset: Offset,
    pub residual: &'a [f32],
    pub staged: &'a mut [f32],
    pub holdback: Option<Holdback<'a>>,
    pub extra_bits: i8,
    pub message: &'a mut [u8],
}

#[derive(Default)]
pub struct Outcome {
    pub measure: Measure,
    /// Of the staged residual.
    pub checksum: u64,
}

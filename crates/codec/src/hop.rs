//! One worker's work on one run of blocks, which `compressed` or `plain` performs.

use crate::context::Context;
use crate::holdback::Holdback;
use crate::layout::Run;
use crate::measure::Measure;
use crate::outliers::Sieve;
use crate::source::Source;
use crate::sparse::{Extras, Part};

/// All but the `sieve` and `largest` are cut to the run.
pub struct Hop<'a> {
    pub context: Context<'a>,
    pub run: Run,
    pub gradient: Source<'a>,
    pub sieve: Sieve<'a>,
    /// The size of the largest value in our whole tensor. Its first call reads them all.
    pub largest: &'a dyn Fn() -> f32,
    pub children: &'a [Part<'a>],
    pub residual: &'a [f32],
    pub staged: &'a mut [f32],
    pub holdback: Option<Holdback<'a>>,
    pub extra_bits: i8,
    pub message: &'a mut [u8],
    /// Takes the message's masks, and our own outliers and backlog.
    pub extras: &'a mut Extras,
}

#[derive(Default)]
pub struct Outcome {
    pub measure: Measure,
    /// Of the staged residual.
    pub checksum: u64,
    /// Of the residual that was read.
    pub read_checksum: u64,
    /// A plain message has some value other than zero.
    pub has_sent: bool,
}

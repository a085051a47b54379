//! What a worker hands in to encode a range of blocks, and how that is split into runs.

use std::ops::Range;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::context::Context;
use crate::delivery::Delivery;
use crate::header::Header;
use crate::holdback::{Holdback, Pacing};
use crate::hop::{Hop, Outcome};
use crate::layout::{Form, Offset, Run};
use crate::measure::Measures;
use crate::message::Message;
use crate::offload::{self, ResidentSource};
use crate::outliers::{Outliers, Sieve};
use crate::plain::Sends;
use crate::settings::Scale;
use crate::simd::{self, Level};
use crate::source::{Largest, Source};
use crate::sparse::{self, Extras, Marks, Part, Reader};
use crate::vectors::power_of_two;
use crate::{compressed, plain, waiting};

/// No value of a block is so many times its header's scale.
const LARGEST_SHAPE: f64 = power_of_two(32);

/// By child. A usual hop has too few to allocate.
type Children<T> = SmallVec<[T; 16]>;

#[derive(Debug)]
pub struct Encode<'a> {
    pub step: u64,
    pub blocks: Range<usize>,
    /// One whole tensor for each of `tensors_in(blocks)`. `None` adds nothing, as zeros would, and
    /// makes the tensor absent if it is so for all members.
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

impl Encode<'_> {
    /// The same job, which leaves this one to be done again.
    pub fn reborrow(&mut self) -> Encode<'_> {
        let holdback = self.holdback.as_mut();
        Encode {
            blocks: self.blocks.clone(),
            staged: self.staged,
            holdback: holdback.map(|Holdback { held, staged }| Holdback { held, staged }),
            message: self.message,
            ..*self
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Encoded {
    /// Of the staged residual.
    pub checksum: u64,
    pub residual_energy: f64,
    /// What to send in place of the job's `message`, if that has zeros, outliers or absent tensors.
    /// It is of another length, and is empty if all its tensors are absent.
    pub sparse: Option<Vec<u8>>,
}

/// What becomes of a member's residual of one tensor in an attempt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    #[default]
    Counts,
    /// So it does, but the others may have thrown the last sum away, and the result is to say so.
    Unjudged,
    /// It is taken for zero.
    Void,
    /// So it is, since the last step's sum was thrown away, and the result is to tell all members.
    Discarded,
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
    /// The residual lacks the checksum that it was said to have.
    Damaged,
}

/// A `delivery` is for a job of one run.
pub(crate) fn encode(
    level: Level,
    context: Context<'_>,
    (measures, fates, requests, largest): (&Measures, &[Fate], &[u8], &[OnceLock<f32>]),
    mut job: Encode<'_>,
    residents: &[Option<&dyn ResidentSource>],
    checksum: Option<u64>,
    mut delivery: Option<&mut Delivery<'_>>,
) -> Result<Encoded, BadValue> {
    let Context { layout, settings, .. } = context;
    let first_tensor = layout.tensors_in(job.blocks.clone()).start;
    let holds_back = settings.shrink > 0.0 && !settings.feedback_is_fixed();
    let read = |&child| Reader::new(layout, job.blocks.clone(), child);
    let mut readers = Children::from_iter(job.children.iter().map(read));
    let (mut offset, mut encoded, mut all_extras) =
        (Offset::default(), Encoded::default(), Vec::new());
    // They count only if the job succeeds, since one that fails may be done again.
    let (mut measured, mut read_checksum) = (Children::new(), 0_u64);

    for (index, run) in layout.runs(job.blocks.clone()).enumerate() {
        let peak = context.state.recent(run.tensor).peak.energy * f64::from(context.weight).powi(2);
        let mut resident = residents.get(run.tensor - first_tensor).copied().flatten();
        // A sieve that has no peak samples the whole tensor.
        let fetched = resident.take_if(|_| peak == 0.0 && run.form != Form::Plain);
        let tensor = fetched
            .map(|it| offload::source(it, it.whole()))
            .or(job.gradients[run.tensor - first_tensor]);
        let is_given = tensor.is_some() || resident.is_some();
        let gradient = tensor.map_or(Source::ABSENT, |tensor| tensor.part(run.values()));
        let mut children = Children::from_iter(readers.iter_mut().map(|child| child.part(&run)));
        let request = if is_given && run.start == 0 { requests[run.tensor] } else { 0 };
        let marks = combine(!is_given, fates[run.tensor], request, &mut children);
        let values = offset.values_of(&run);
        let is_void = marks.is_discarded || fates[run.tensor] == Fate::Void;
        let zeros = is_void.then(|| vec![0.0; values.len()]);
        let waits = marks.is_absent && !context.delivers_all;

        let holdback = job.holdback.as_mut().filter(|_| holds_back).and_then(|holdback| {
            let held = zeros.as_deref().unwrap_or(&holdback.held[values.clone()]);
            let staged = &mut holdback.staged[values.clone()];
            match (waits, run.is_flush) {
                (true, _) => staged.copy_from_slice(held),
                (_, true) => staged.fill(0.0),
                _ => return Some(Holdback { held, staged }),
            }
            None
        });
        let (mut extras, bytes) = (Extras::default(), offset.bytes_of(&run, job.extra_bits));
        let largest = || {
            *largest[run.tensor].get_or_init(|| match resident {
                Some(resident) => resident.largest(),
                None => simd::run(level, Largest(tensor.unwrap_or(Source::ABSENT))),
            })
        };
        let drains = context.state.is_draining() && is_given && largest() == 0.0;
        let sends_all = run.is_always_plain || context.delivers_all || drains;
        let sends = if sends_all { Sends::All } else { Sends::Live };
        let hop = Hop {
            context,
            run,
            gradient,
            sieve: Sieve::new(tensor.unwrap_or(Source::ABSENT), peak),
            largest: &largest,
            children: &children,
            residual: zeros.as_deref().unwrap_or(&job.residual[values.clone()]),
            staged: &mut job.staged[values],
            holdback,
            extra_bits: job.extra_bits,
            message: &mut job.message[bytes.clone()],
            extras: &mut extras,
        };
        let outcome = match resident {
            Some(resident) => {
                offload::sum(hop, resident, |hop| perform(level, hop, waits, sends, None))
            }
            None => perform(level, hop, waits, sends, delivery.as_deref_mut()),
        };
        let outcome = outcome.filter(|_| {
            children.iter().for_each(|child| extras.outliers.add(&child.extras.outliers));
            fit_together(&run, &extras.outliers, &job.message[bytes])
        });
        let Some(mut outcome) = outcome else {
            let fetched = resident.map(|it| (it, it.read(run.values())));
            let gradient =
                fetched.as_ref().map_or(gradient, |(it, bytes)| offload::source(*it, bytes));
            let finite = simd::run(level, Largest(gradient)).is_finite();
            let cause = if finite { Cause::Overflow } else { Cause::NotFinite };
            return Err(BadValue { tensor: run.tensor, cause });
        };

        let (is_empty, theirs) = (marks.is_absent && !outcome.has_sent, marks.backlog);
        extras.marks = Marks { is_empty, backlog: extras.marks.backlog.max(theirs), ..marks };
        if let Some(delivery) = &mut delivery {
            delivery.is_partial = extras.marks != Marks::default() || !extras.outliers.is_empty();
        }
        if !extras.is_none() {
            all_extras.resize_with(index, Extras::default);
            all_extras.push(extras);
        }
        // On average a hop's error adds just its own energy. What it adds beside a partial sum says
        // little of the total, which may be far smaller. Only an owner's input is that total.
        if job.holdback.is_none() && settings.scale == Scale::Unbiased {
            outcome.measure.added_energy = outcome.measure.error_energy;
        }
        if holds_back && job.holdback.is_none() && !run.is_flush && run.form != Form::Plain {
            let intake = f64::from(Pacing::new(settings, run.bits).intake);
            outcome.measure.held_error = 2.0 * intake * outcome.measure.error_energy;
        }
        measured.push((run.tensor, outcome.measure));
        read_checksum = read_checksum.wrapping_add(outcome.read_checksum);
        encoded.checksum = encoded.checksum.wrapping_add(outcome.checksum);
        encoded.residual_energy += outcome.measure.residual_energy;
        offset = offset.after(run);
    }
    if checksum.is_some_and(|checksum| checksum != read_checksum) {
        return Err(BadValue { tensor: first_tensor, cause: Cause::Damaged });
    }
    measured.into_iter().for_each(|(tensor, measure)| measures.add(tensor, measure));
    let full = Message { extra_bits: job.extra_bits, bytes: job.message };
    let pack = || sparse::pack(layout, job.blocks.clone(), full, &all_extras);
    Ok(Encoded { sparse: (!all_extras.is_empty()).then(pack), ..encoded })
}

/// What we and our children say of a tensor. Leaves only those children whose values count.
fn combine(is_absent: bool, fate: Fate, request: u8, children: &mut Children<Part<'_>>) -> Marks {
    let theirs = || children.iter().map(|child| child.extras.marks);
    let is_absent = is_absent && theirs().all(|marks| marks.is_absent);
    let is_discarded = fate == Fate::Discarded || theirs().any(|marks| marks.is_discarded);
    // Late members flush their residuals before their callers have seen the step to throw away.
    let is_unwanted = |marks: Marks| is_discarded && marks.is_absent && !marks.is_discarded;
    children.retain(|child| !child.extras.marks.is_empty && !is_unwanted(child.extras.marks));
    let backlog = children.iter().map(|child| child.extras.marks.backlog).max().unwrap_or_default();
    let request = children.iter().fold(request, |most, it| most.max(it.extras.marks.request));
    let is_unjudged =
        fate == Fate::Unjudged || children.iter().any(|child| child.extras.marks.is_unjudged);
    Marks { is_absent, is_discarded, is_unjudged, backlog, request, is_empty: false }
}

fn perform<'a>(
    level: Level,
    hop: Hop<'a>,
    waits: bool,
    sends: Sends,
    delivery: Option<&'a mut Delivery<'_>>,
) -> Option<Outcome> {
    match hop.run.form {
        _ if waits => simd::run(level, waiting::Wait(hop)),
        Form::Plain => simd::run(level, plain::Sum(hop, sends)),
        Form::Compressed { vectors: 4 } => simd::run(level, compressed::Sum::<4>(hop, None)),
        Form::Compressed { vectors: 8 } => simd::run(level, compressed::Sum::<8>(hop, None)),
        Form::Compressed { .. } => simd::run(level, compressed::Sum::<16>(hop, delivery)),
    }
}

/// Whether each outlier is sure to stay finite when its block's value is added to it.
fn fit_together(run: &Run, outliers: &Outliers, message: &[u8]) -> bool {
    outliers.blocks().all(|(index, block)| {
        let header = Header::read(&message[index * (message.len() / run.blocks)..]);
        // As integers, so that a NaN is the largest.
        let largest = f32::from_bits(block.iter().fold(0, |most, it| it.abs().to_bits().max(most)));
        ((f64::from(largest) + LARGEST_SHAPE * header.scale()) as f32).is_finite()
    })
}

//! What a worker hands in to encode a range of blocks, and how each tensor among them is sent.

use std::ops::Range;
use std::sync::OnceLock;

use bytemuck::{Zeroable, cast_slice, cast_slice_mut};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::accounts::{Accounts, ChecksumOf};
use crate::hop::Hop;
use crate::job::{Job, Outcome, Scratch, Sketcher};
use crate::layout::{Layout, Run};
use crate::measure::Findings;
use crate::memory::{Largest, Source};
use crate::message::{Marks, Message, OWNER, Reader, Writer};
use crate::offload::{self, Device};
use crate::plain::{Plain, Sends, Wait};
use crate::random::Key;
use crate::rule::Rule;
use crate::settings::Settings;
use crate::simd::{self, Level};

#[derive(Debug)]
pub struct Encode<'a> {
    pub step: u64,
    pub blocks: Range<usize>,
    /// One whole tensor for each of `tensors_in(blocks)`. `None` adds nothing, as zeros would, and
    /// makes the tensor absent if it is so for all members.
    pub gradients: &'a [Option<Source<'a>>],
    /// The same children in the same order give the same bits.
    pub children: &'a [Message<'a>],
    /// Cut to `values(blocks)`, as are `recent` and the two staged buffers. If the blocks are
    /// [plain](Layout::are_plain) and their accounts zero, all four may be empty, since they stay zero.
    pub residual: &'a [f32],
    /// The second account. It is zeros at first, and may be made zeros again at any time.
    pub recent: &'a [u8],
    /// What [`crate::Codec::checksum_of`] must give for the two, if they are to be checked.
    pub checksum: Option<u64>,
    /// The accounts to keep if the step commits. Their stores are fenced.
    pub staged: &'a mut [f32],
    pub staged_recent: &'a mut [u8],
    /// It picks our rotations: [`OWNER`] for the result, and else a number that no other member has.
    pub sender: u32,
    /// How many more bits a value our message has than the result. Zero for the owner.
    pub extra_bits: i8,
    /// `partial_sum_len(blocks, extra_bits)` long.
    pub message: &'a mut [u8],
}

impl Encode<'_> {
    /// The same job, which leaves this one to be done again.
    pub fn reborrow(&mut self) -> Encode<'_> {
        Encode {
            blocks: self.blocks.clone(),
            staged: self.staged,
            staged_recent: self.staged_recent,
            message: self.message,
            ..*self
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Encoded {
    /// Of the staged accounts.
    pub checksum: u64,
    pub residual_energy: f64,
    /// What to send in place of the job's `message`, if that has zeros or absent tensors. It is of
    /// another length, and is empty if all its tensors are absent.
    pub sparse: Option<Vec<u8>>,
    pub findings: Findings,
}

/// What becomes of a member's accounts of one tensor in an attempt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    #[default]
    Counts,
    /// They count, but the others may have thrown the last sum away, and the result is to say so.
    Unjudged,
    /// They are taken for zero.
    Void,
    /// They are void since the last step's sum was thrown away, and the result is to tell all members.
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
    /// The accounts lack the checksum that they were said to have.
    Damaged,
}

/// All that is the same for the jobs of one attempt. The lists are by tensor.
pub struct Encoder<'a> {
    pub level: Level,
    pub device: Option<&'a dyn Device>,
    pub layout: &'a Layout,
    pub settings: &'a Settings,
    pub step_key: Key,
    /// See [`Settings::early_steps`].
    pub is_early: bool,
    pub fates: &'a [Fate],
    /// It is a flush on request, which delivers residuals even where gradients are zero or absent.
    pub delivers_all: bool,
    /// Whether our whole gradient is zero, once this attempt has had to know.
    pub is_zero: &'a [OnceLock<bool>],
}

impl Encoder<'_> {
    pub fn encode(&self, mut job: Encode<'_>) -> Result<Encoded, BadValue> {
        let Self { level, layout, .. } = *self;
        let outcome = self.encode_runs(job.reborrow());
        let is_intact = match (job.checksum, &outcome) {
            (None, _) => true,
            (Some(expected), Ok((_, read))) if expected == *read => true,
            // A void account has not been read, and a bad value may have come from damage.
            (Some(expected), _) => {
                expected == checksum_of(level, layout, job.blocks.clone(), job.residual, job.recent)
            }
        };
        if !is_intact {
            return Err(BadValue {
                tensor: layout.tensors_in(job.blocks).start,
                cause: Cause::Damaged,
            });
        }
        outcome.map(|(encoded, _)| encoded)
    }

    /// Also gives the checksum of the accounts that it has read.
    fn encode_runs(&self, job: Encode<'_>) -> Result<(Encoded, u64), BadValue> {
        let Self { level, layout, step_key, .. } = *self;
        let first_tensor = layout.tensors_in(job.blocks.clone()).start;
        let origin = layout.values(job.blocks.clone()).start;
        // A usual hop has too few children to allocate.
        let mut children = SmallVec::<[_; 16]>::new();
        for &child in job.children {
            let full_len = layout.partial_sum_len(job.blocks.clone(), child.extra_bits);
            children.push(Reader::new(step_key, child, full_len));
        }
        let mut writer = Writer::new(step_key, job.sender, job.extra_bits, job.message);
        let (mut encoded, mut read_checksum) = (Encoded::default(), 0_u64);
        let (scratch, owns_a_sum) =
            (&mut Scratch::zeroed(), job.sender == OWNER && !children.is_empty());

        for run in layout.runs(job.blocks.clone()) {
            let (tensor, fate) = (job.gradients[run.tensor - first_tensor], self.fates[run.tensor]);
            let gradient = tensor.map_or(Source::ZEROS, |it| it.part(run.values.clone()));
            children.iter_mut().for_each(|child| child.begin_run(&run));
            let marks = combine(tensor.is_none(), fate, &mut children);
            let (values, recent) = places(&run, origin, job.staged);
            let mut work = Job {
                run: &run,
                gradient,
                children: &mut children,
                accounts: match marks.is_discarded || fate == Fate::Void {
                    true => Accounts::ZEROS,
                    false => accounts(&run, origin, job.residual, job.recent),
                },
                staged: Accounts {
                    residual: cast_slice_mut(&mut job.staged[values]),
                    recent: &mut job.staged_recent[recent],
                },
                scratch,
                sketcher: (layout.has_errors() && !layout.tensors()[run.tensor].exact).then_some(
                    Sketcher {
                        sketches: &mut encoded.findings.sketches,
                        key: step_key.child(u64::MAX),
                        is_owner: job.sender == OWNER,
                    },
                ),
                outcome: Outcome::default(),
            };
            writer.begin_run();
            let outcome = match run.format(job.extra_bits) {
                _ if marks.is_absent && !self.delivers_all => simd::run(level, Wait(work)),
                None => simd::run(level, Plain(work, self.sends(&run, tensor), writer.plain(&run))),
                Some(format) => {
                    let rule =
                        Rule::new(self.settings, format.grid.noise, self.is_early, owns_a_sum);
                    let hop = |it| simd::run(level, offload::Hop(it, &mut work, rule, &mut writer));
                    match self.device.and_then(hop) {
                        Some(()) => work.finish(),
                        None => simd::run(level, Hop(work, rule, &mut writer)),
                    }
                }
            };
            let Some(mut outcome) = outcome else {
                let is_finite = simd::run(level, Largest(gradient)).is_finite();
                let cause = if is_finite { Cause::Overflow } else { Cause::NotFinite };
                return Err(BadValue { tensor: run.tensor, cause });
            };
            writer.end_run(Marks { is_empty: marks.is_absent && !outcome.has_sent, ..marks });

            // On average a hop's error adds just its own energy. What it adds beside a partial sum says
            // little of the total, which may be far smaller. Only an owner's input is that total.
            if job.sender != OWNER {
                outcome.measure.added_energy = outcome.measure.error_energy;
            }
            encoded.findings.tensors.push((run.tensor, outcome.measure, Marks::default()));
            encoded.checksum = encoded.checksum.wrapping_add(outcome.checksum);
            encoded.residual_energy += outcome.measure.residual_energy;
            read_checksum = read_checksum.wrapping_add(outcome.read_checksum);
        }
        Ok((Encoded { sparse: writer.finish(), ..encoded }, read_checksum))
    }

    /// A drain delivers the residuals of the tensors that we still have only zeros for.
    fn sends(&self, run: &Run, tensor: Option<Source<'_>>) -> Sends {
        let is_zero = |tensor| {
            *self.is_zero[run.tensor].get_or_init(|| simd::run(self.level, Largest(tensor)) == 0.0)
        };
        let sends_all = run.is_always_plain || self.delivers_all || tensor.is_some_and(is_zero);
        if sends_all { Sends::All } else { Sends::Live }
    }
}

/// Of accounts that are cut to `values(blocks)`.
pub fn checksum_of(
    level: Level,
    layout: &Layout,
    blocks: Range<usize>,
    residual: &[f32],
    recent: &[u8],
) -> u64 {
    let origin = layout.values(blocks.clone()).start;
    let of_run =
        |run: Run| simd::run(level, ChecksumOf(&run, accounts(&run, origin, residual, recent)));
    layout.runs(blocks).map(of_run).fold(0, u64::wrapping_add)
}

/// Where a run lies in the residual and in `recent`, if those are cut to start at `origin`.
fn places(run: &Run, origin: usize, residual: &[f32]) -> (Range<usize>, Range<usize>) {
    let values = if residual.is_empty() { 0..0 } else { run.in_buffer(origin) };
    (values.clone(), if run.is_always_plain { 0..0 } else { values })
}

fn accounts<'a>(
    run: &Run,
    origin: usize,
    residual: &'a [f32],
    recent: &'a [u8],
) -> Accounts<&'a [u8]> {
    let places = places(run, origin, residual);
    Accounts { residual: cast_slice(&residual[places.0]), recent: &recent[places.1] }
}

/// What we and our children say of a tensor. Also decides which children's values count.
fn combine(is_absent: bool, fate: Fate, children: &mut [Reader<'_>]) -> Marks {
    let is_absent = is_absent && children.iter().all(|child| child.marks.is_absent);
    let is_discarded =
        fate == Fate::Discarded || children.iter().any(|child| child.marks.is_discarded);
    // Late members flush their residuals before their callers have seen the step to throw away.
    for Reader { marks, counts, .. } in children.iter_mut() {
        *counts &= !(is_discarded && marks.is_absent && !marks.is_discarded);
    }
    let is_unjudged = fate == Fate::Unjudged
        || children.iter().any(|child| child.counts && child.marks.is_unjudged);
    Marks { is_absent, is_discarded, is_unjudged, is_empty: false }
}

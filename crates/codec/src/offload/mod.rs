//! Tensors that lie on a device, which does the work on their ordinary blocks itself.
//!
//! A device is given a *span*: adjacent whole blocks of one compressed tensor, with every number
//! that decides their bits. It makes no decision of its own, and knows nothing of a message's sparse
//! form. What is rare is done here, by the CPU's kernels on a run of just those blocks: outliers,
//! backlogs, extreme sizes, blocks that are mostly zeros, short ones and plain ones.
//! See journal/codec-on-the-gpu.md.

mod deliver;
mod sum;

use std::ops::Range;

use bytemuck::{Pod, Zeroable};

pub(crate) use self::deliver::deliver;
pub use self::deliver::{DeliverSpan, Delivered, TallyRules, stretches};
pub(crate) use self::sum::sum;
pub use self::sum::{Rules, SumSpan, Summed};
use crate::checksum::STIR;
use crate::context::Context;
use crate::dtype::Dtype;
use crate::layout::{BLOCK_LEN, Form, Run};
use crate::rotation;
use crate::simd::{LANES, Line};
use crate::sink::Sink;
use crate::source::Source;
use crate::sparse::{Extras, Part};

/// A bit for each value of a block that is zero.
pub type Zeros = [u64; 4];

/// A tensor on a device, or on several. Its values count as if multiplied by its factor.
pub trait Resident {
    fn dtype(&self) -> Dtype;
    fn factor(&self) -> f32;
    /// The most blocks from this value on that can be one span, with so many children. It is zero
    /// if the first is split between devices.
    fn reach(&self, start: usize, children: usize) -> usize;
}

/// Nothing can be encoded without the device, so if that fails, these unwind.
pub trait ResidentSource: Resident {
    fn sum(&self, job: SumSpan<'_>) -> Summed;
    fn read(&self, values: Range<usize>) -> Vec<u8>;
    /// It is read only once.
    fn whole(&self) -> &[u8];
    /// The size of its largest value, or NaN if any is.
    fn largest(&self) -> f32;
}

/// If the device fails, the codec still sees all the sums. The caller must not use the tensor.
pub trait ResidentSink: Resident {
    fn deliver(&self, job: DeliverSpan<'_>) -> Option<Delivered>;
    fn write(&self, values: Range<usize>, bytes: &[u8]);
    fn clear(&self, values: Range<usize>);
}

/// Where some sums go.
pub enum Target<'a> {
    Host(Sink<'a>),
    /// To their places in this whole tensor.
    Resident(&'a dyn ResidentSink),
}

/// What every member knows of a span at one step.
pub struct Span<'a> {
    pub tensor: usize,
    pub values: Range<usize>,
    pub first_block: usize,
    pub key: u64,
    pub scales: Option<Scales<'a>>,
}

/// Each pair is the sizes, and one over each.
pub struct Scales<'a> {
    pub columns: [&'a [f32]; 2],
    /// Those that the span touches, or none if rows are not scaled.
    pub rows: [&'a [f32]; 2],
    pub least_row: f32,
}

/// A span's part of a message, with each block in its usual place.
pub struct Packed<'a> {
    pub bits: u8,
    pub bytes: &'a [u8],
    /// By block, or empty if none has zeros.
    pub masks: Vec<Zeros>,
}

/// A codec's fixed random choices, as bits.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Tables {
    /// By turn and lane. Bit `k` is the sign of line `k`.
    turns: [[u32; LANES]; 3],
    /// The checksum's stirring, by lane, as two choices of bytes: among the lanes at distances 1
    /// and 2, and then between those and the lane at distance 3.
    stir: [[u32; LANES]; 2],
    turn_sizes: [f32; 4],
    /// Bit `i` is the sign that lies `i` vectors on.
    signs: [u8; 1040],
}

impl Tables {
    pub(crate) fn of(tables: &rotation::Tables) -> Self {
        let signs = |lines: &[Line], first: usize, count: usize| {
            let values = bytemuck::cast_slice::<_, f32>(lines)[first..].iter().step_by(LANES);
            values.zip(0..count).map(|(it, bit)| u32::from(it.is_sign_negative()) << bit).sum()
        };
        let mut packed = Self::zeroed();
        for (turn, lines) in tables.turns.iter().enumerate() {
            packed.turns[turn] = std::array::from_fn(|lane| signs(lines, lane, lines.len()));
            packed.turn_sizes[turn] = lines[0].0[0].abs();
        }
        packed.signs = std::array::from_fn(|place| signs(&tables.signs, place, 4) as u8);
        for (lane, byte) in (0..4 * LANES).map(|at| (at / 4, at % 4)) {
            let from = usize::from(STIR[lane % 4 * 4 + byte]);
            let [near, far] = match (from / 4) ^ (lane % 4) {
                1 => [from % 4, byte],
                2 => [4 + from % 4, byte],
                _ => [0, 4 + from % 4],
            };
            packed.stir[0][lane] |= (near << (4 * byte)) as u32;
            packed.stir[1][lane] |= (far << (4 * byte)) as u32;
        }
        packed
    }
}

impl<'a> Span<'a> {
    fn of(context: &Context<'a>, run: &Run) -> Self {
        let scales = context.state.matrix(run.tensor).map(|matrix| {
            let (columns, values) = (matrix.dimensions.columns, run.values());
            let rows = match matrix.dimensions.scaled_rows() {
                0 => 0..0,
                _ => values.start / columns..values.end.div_ceil(columns),
            };
            let first = run.start / matrix.dimensions.matrix_len() * columns;
            let (across, down) = (&matrix.columns, &matrix.rows);
            Scales {
                columns: [across.sizes(), across.inverses()].map(|all| &all[first..][..columns]),
                rows: [down.sizes(), down.inverses()].map(|all| &all[rows.clone()]),
                least_row: matrix.least_row,
            }
        });
        let Run { tensor, first_block, .. } = *run;
        Self { tensor, values: run.values(), first_block, key: context.key.0, scales }
    }

    pub fn blocks(&self) -> usize {
        self.values.len() / BLOCK_LEN
    }
}

impl<'a> Packed<'a> {
    fn of(part: &'a Part<'_>, run: &Run) -> Self {
        let masks = &part.extras.masks;
        let zeros = |index| bytemuck::cast(masks.get(index).copied().unwrap_or_default());
        let masks = (0..if masks.is_empty() { 0 } else { run.blocks }).map(zeros).collect();
        Self { bits: run.hop_bits(part.extra_bits), bytes: &part.bytes, masks }
    }
}

/// Of `bytes` that have been read from it.
pub(crate) fn source<'a>(tensor: &dyn ResidentSource, bytes: &'a [u8]) -> Source<'a> {
    Source { dtype: tensor.dtype(), bytes, factor: tensor.factor() }
}

/// Cuts a run's blocks, and says of each piece whether it is a span. That lies in one matrix of a
/// stack.
fn pieces(
    context: Context<'_>,
    run: Run,
    reach: impl Fn(usize) -> usize,
) -> impl Iterator<Item = (Range<usize>, bool)> {
    let has_spans = run.form != Form::Plain && run.block_len == BLOCK_LEN;
    let len = context.state.matrix(run.tensor).map_or(usize::MAX, |it| it.dimensions.matrix_len());
    let reach = move |start| reach(start).min((len - start % len) / BLOCK_LEN);
    let piece = move |first: usize| match reach(run.start + first * BLOCK_LEN) {
        _ if !has_spans => (first..run.blocks, false),
        blocks => (first..run.blocks.min(first + blocks.max(1)), blocks > 0),
    };
    let next = move |first| (first < run.blocks).then(|| piece(first));
    std::iter::successors(next(0), move |(last, _)| next(last.end))
}

fn times(blocks: &Range<usize>, len: usize) -> Range<usize> {
    blocks.start * len..blocks.end * len
}

fn cut_run(run: &Run, blocks: &Range<usize>) -> Run {
    let (first_block, start) =
        (run.first_block + blocks.start, run.start + blocks.start * run.block_len);
    Run { first_block, start, blocks: blocks.len(), ..*run }
}

fn cut_part<'a>(part: &'a Part<'_>, run: &Run, blocks: &Range<usize>) -> Part<'a> {
    let mut extras = Extras { marks: part.extras.marks, ..Extras::default() };
    move_extras(&part.extras, blocks.clone(), &mut extras, 0);
    let bytes = part.bytes[times(blocks, run.block_message_len(part.extra_bits))].into();
    Part { extra_bits: part.extra_bits, bytes, extras }
}

/// Copies the masks and outliers of some blocks to those from `first` on, which must be the last.
fn move_extras(from: &Extras, blocks: Range<usize>, to: &mut Extras, first: usize) {
    if from.masks.is_empty() && from.outliers.is_empty() {
        return;
    }
    for (old, new) in blocks.zip(first..) {
        from.masks.get(old).into_iter().for_each(|&mask| to.masks.push(new, mask));
        from.outliers.get(old).into_iter().for_each(|block| *to.outliers.block_mut(new) = *block);
    }
}

//! One run of a result, whose sums go to a device.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};

use super::{Packed, ResidentSink, Span, cut_part, cut_run, pieces};
use crate::context::Context;
use crate::decode::{Tallying, deliver_run};
use crate::header::Header;
use crate::layout::{BLOCK_LEN, Run};
use crate::masked;
use crate::simd::{LANES, Level};
use crate::sink::Sink;
use crate::sparse::Part;

pub struct DeliverSpan<'a> {
    pub span: Span<'a>,
    pub result: Packed<'a>,
    pub tally: TallyRules,
    /// The sums of the blocks that the CPU has decoded, which have yet to be multiplied.
    pub patches: &'a [f32],
    /// For each block, its place among those, from 1, or else 0. Empty if there are none.
    pub patch_of: &'a [u32],
}

#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub struct TallyRules {
    last_peak: f64,
    block_units: f32,
    sample_mask: u32,
}

pub struct Delivered {
    /// The energy of each block's shape.
    pub shapes: Vec<f32>,
    /// The span's part in its matrix's tally. These lie as its [`Scales`](super::Scales) do.
    pub columns: Vec<u32>,
    pub rows: Vec<u64>,
}

/// As [`deliver_run`].
pub fn deliver(
    (level, context): (Level, Context<'_>),
    run: Run,
    part: &Part<'_>,
    tallying: &mut Tallying<'_>,
    to: &dyn ResidentSink,
) -> f64 {
    let through_host = |run: Run, part: &Part<'_>, tallying: &mut Tallying<'_>| {
        let (dtype, factor) = (to.dtype(), to.factor());
        let bytes = &mut vec![0; run.values().len() * dtype.size()];
        let energy =
            deliver_run((level, context), run, part, tallying, Sink { dtype, bytes, factor });
        to.write(run.values(), bytes);
        energy
    };
    if part.extras.marks.is_empty {
        to.clear(run.values());
        return 0.0;
    }
    let energies = pieces(context, run, |start| to.reach(start, 0)).map(|(blocks, is_span)| {
        let (run, part) = (cut_run(&run, &blocks), &cut_part(part, &run, &blocks));
        match is_span {
            true => deliver_span((level, context), run, part, tallying, to),
            false => through_host(run, part, tallying),
        }
    });
    energies.sum()
}

fn deliver_span(
    (level, context): (Level, Context<'_>),
    run: Run,
    part: &Part<'_>,
    tallying: &mut Tallying<'_>,
    to: &dyn ResidentSink,
) -> f64 {
    let headers = Vec::from_iter(part.bytes.chunks(run.block_message_len(0)).map(Header::read));
    let is_rare = Vec::from_iter(headers.iter().enumerate().map(|(index, header)| {
        let is_short = |&mask| masked::vectors(&run, mask) < LANES;
        part.extras.outliers.get(index).is_some()
            || part.extras.masks.get(index).is_some_and(is_short)
            || !header.is_zero() && header.ordinary_scale().is_none()
    }));
    let on_cpu = |blocks: &Range<usize>, tallying: &mut Tallying<'_>, sink: Sink<'_>| {
        let part = &cut_part(part, &run, blocks);
        deliver_run((level, context), cut_run(&run, blocks), part, tallying, sink)
    };

    let (mut sum_energy, mut patches, mut patch_of) = (0.0, Vec::new(), Vec::new());
    for blocks in stretches(&is_rare, true) {
        let start = patches.len();
        patches.resize(start + blocks.len() * BLOCK_LEN, 0.0);
        sum_energy += on_cpu(&blocks, tallying, patches[start..].as_mut().into());
        patch_of.resize(run.blocks, 0);
        blocks.zip(1 + start / BLOCK_LEN..).for_each(|(index, at)| patch_of[index] = at as u32);
    }
    let matrix = context.state.matrix(run.tensor);
    let tally = matrix.zip(tallying.tally.as_deref()).map(|(matrix, tally)| TallyRules {
        last_peak: matrix.peak_energy,
        block_units: tally.block_units,
        sample_mask: tally.sample_mask as u32,
    });
    let Some(Delivered { shapes, columns, rows }) = to.deliver(DeliverSpan {
        span: Span::of(&context, &run),
        result: Packed::of(part, &run),
        tally: tally.unwrap_or_default(),
        patches: &patches,
        patch_of: &patch_of,
    }) else {
        let rest = stretches(&is_rare, false).map(|it| on_cpu(&it, tallying, Sink::discard()));
        return sum_energy + rest.sum::<f64>();
    };

    let mut peak = 0.0_f64;
    for ((header, shape), &is_rare) in headers.iter().zip(shapes).zip(&is_rare) {
        if !is_rare && !header.is_zero() {
            let energy = f64::from(shape) * header.scale() * header.scale();
            tallying.energies.quantized += BLOCK_LEN;
            tallying.energies.add(header.content(), energy);
            (sum_energy, peak) = (sum_energy + energy, peak.max(energy));
        }
    }
    if let (Some(matrix), Some(tally)) = (matrix, &mut tallying.tally) {
        let first_row = if rows.is_empty() { 0 } else { run.start / matrix.dimensions.columns };
        let first_column = run.start / matrix.dimensions.matrix_len() * columns.len();
        tally.absorb(peak, (first_row, &rows), (first_column, &columns));
    }
    sum_energy
}

/// The longest ranges in which every item is the one `wanted`.
pub fn stretches<T: PartialEq>(items: &[T], wanted: T) -> impl Iterator<Item = Range<usize>> {
    let mut end = 0;
    items.chunk_by(T::eq).filter_map(move |alike| {
        end += alike.len();
        (alike[0] == wanted).then(|| end - alike.len()..end)
    })
}

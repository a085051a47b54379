//! A hop whose gradient is on a device.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};

use super::{Packed, ResidentSource, Span, Zeros, cut_part, cut_run, move_extras, pieces, times};
use crate::block::Compressor;
use crate::feedback::Feedback;
use crate::holdback::{Holdback, Pacing};
use crate::hop::{Hop, Outcome};
use crate::layout::BLOCK_LEN;
use crate::measure::Measure;
use crate::settings::Scale;
use crate::simd::LANES;
use crate::sparse::Extras;

/// As a [`Hop`]. All is cut to the span.
pub struct SumSpan<'a> {
    pub span: Span<'a>,
    pub rules: Rules,
    pub children: &'a [Packed<'a>],
    pub residual: &'a [f32],
    /// A block that is left to the CPU gets the gradient here, widened and multiplied.
    pub staged: &'a mut [f32],
    pub holdback: Option<Holdback<'a>>,
    pub bits: u8,
    pub message: &'a mut [u8],
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Rules {
    /// A block is left to the CPU if its gradient has more energy than this,
    sieve_above: f64,
    /// or if its residual has this many times its input's.
    backlog_above: f64,
    cap_above: f64,
    full_above: f64,
    share: f32,
    feedback: f32,
    gain: f32,
    spacing: f32,
    intake: f32,
    release: f32,
    is_flush: u32,
    least_error: u32,
}

/// Blocks count from the span's first, and are in order. The totals lack those that are `left`.
#[derive(Default)]
pub struct Summed {
    pub measure: Measure,
    pub checksum: u64,
    pub read_checksum: u64,
    pub masks: Vec<(usize, Zeros)>,
    pub left: Vec<Range<usize>>,
}

/// Does what `on_cpu` would, if the hop's gradient were here.
pub fn sum(
    mut hop: Hop<'_>,
    source: &dyn ResidentSource,
    on_cpu: impl Fn(Hop<'_>) -> Option<Outcome>,
) -> Option<Outcome> {
    let (mut total, children) = (Outcome::default(), hop.children.len());
    for (blocks, is_span) in pieces(hop.context, hop.run, |start| source.reach(start, children)) {
        let outcome = with_part(&mut hop, blocks, |hop| {
            if is_span {
                return sum_span(hop, source, &on_cpu);
            }
            let bytes = source.read(hop.run.values());
            on_cpu(Hop { gradient: super::source(source, &bytes), ..hop })
        });
        add(&mut total, outcome?);
    }
    Some(total)
}

fn sum_span(
    mut hop: Hop<'_>,
    source: &dyn ResidentSource,
    on_cpu: impl Fn(Hop<'_>) -> Option<Outcome>,
) -> Option<Outcome> {
    let Summed { measure, checksum, read_checksum, masks, left } = source.sum(SumSpan {
        span: Span::of(&hop.context, &hop.run),
        rules: rules(&hop),
        children: &Vec::from_iter(hop.children.iter().map(|child| Packed::of(child, &hop.run))),
        residual: hop.residual,
        staged: hop.staged,
        holdback: hop.holdback.as_mut().map(|it| Holdback { held: it.held, staged: it.staged }),
        bits: hop.run.hop_bits(hop.extra_bits),
        message: hop.message,
    });
    let mut total = Outcome { measure, checksum, read_checksum, has_sent: false };
    let mut masks = masks.into_iter().peekable();
    let mut push_masks = |extras: &mut Extras, end: usize| {
        while let Some((index, zeros)) = masks.next_if(|&(index, _)| index < end) {
            extras.masks.push(index, bytemuck::cast(zeros));
        }
    };
    for blocks in left {
        push_masks(hop.extras, blocks.start);
        let own = hop.staged[times(&blocks, BLOCK_LEN)].to_vec();
        let redo = |hop: Hop<'_>| on_cpu(Hop { gradient: own[..].into(), ..hop });
        add(&mut total, with_part(&mut hop, blocks, redo)?);
    }
    push_masks(hop.extras, usize::MAX);
    Some(total)
}

fn rules(hop: &Hop<'_>) -> Rules {
    let Hop { context, run, .. } = *hop;
    let (settings, bits) = (context.settings, run.hop_bits(hop.extra_bits));
    let (Feedback { fraction: feedback, cap_above }, share) = match run.is_flush {
        true => (Feedback::ALL, 1.0),
        false => (Feedback::at_width(settings, bits), context.share),
    };
    let Compressor::<LANES> { gain, spacing, .. } = Compressor::new(context, bits);
    let Pacing { intake, release, full_above } = Pacing::new(settings, bits);
    Rules {
        sieve_above: hop.sieve.limit(),
        backlog_above: context.backlog_limit(&run),
        cap_above,
        full_above,
        share,
        feedback,
        gain,
        spacing,
        intake,
        release,
        is_flush: run.is_flush.into(),
        least_error: (settings.scale == Scale::LeastError).into(),
    }
}

/// Has `work` done on some of a hop's blocks, as a hop of their own.
fn with_part<T>(hop: &mut Hop<'_>, blocks: Range<usize>, work: impl FnOnce(Hop<'_>) -> T) -> T {
    let (run, mut extras) = (&hop.run, Extras::default());
    let values = || times(&blocks, run.padded_block_len);
    let outcome = work(Hop {
        run: cut_run(run, &blocks),
        sieve: hop.sieve.clone(),
        children: &Vec::from_iter(hop.children.iter().map(|child| cut_part(child, run, &blocks))),
        residual: &hop.residual[values()],
        staged: &mut hop.staged[values()],
        holdback: (hop.holdback.as_mut())
            .map(|it| Holdback { held: &it.held[values()], staged: &mut it.staged[values()] }),
        message: &mut hop.message[times(&blocks, run.block_message_len(hop.extra_bits))],
        extras: &mut extras,
        ..*hop
    });
    move_extras(&extras, 0..blocks.len(), hop.extras, blocks.start);
    hop.extras.marks.backlog = hop.extras.marks.backlog.max(extras.marks.backlog);
    outcome
}

fn add(total: &mut Outcome, Outcome { measure, checksum, read_checksum, has_sent }: Outcome) {
    total.measure.add(measure);
    total.checksum = total.checksum.wrapping_add(checksum);
    total.read_checksum = total.read_checksum.wrapping_add(read_checksum);
    total.has_sent |= has_sent;
}

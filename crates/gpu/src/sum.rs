//! A gradient on the device, and the jobs that encode it.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use ringsum_codec::offload::{Resident, ResidentSource, SumSpan, Summed, Zeros, stretches};
use ringsum_codec::{BLOCK_LEN, Dtype, Source};

use crate::device::{Fault, Kernel};
use crate::gpu::count;
use crate::lane::Batch;
use crate::span::{Child, LEFT, MASKED, Report, Span};
use crate::tensor::{Scaled, Tensor};

/// Of one round. The tensor must not change while this is in use.
pub struct Gradient {
    pub tensor: Arc<Tensor>,
    pub factor: f32,
    whole: OnceLock<Vec<u8>>,
}

impl Gradient {
    pub fn new(tensor: Arc<Tensor>, factor: f32) -> Self {
        Self { tensor, factor, whole: OnceLock::new() }
    }

    /// For one job, which unwinds with a [`Fault`] if the device fails. Only a job that
    /// `checks_residual` may take that from the cache.
    pub fn source(&self, checks_residual: bool) -> impl ResidentSource {
        let scaled = Scaled { tensor: &self.tensor, factor: self.factor };
        Reading { scaled, whole: &self.whole, checks_residual }
    }

    /// It is fetched once, and unwinds likewise.
    pub fn on_host(&self) -> Source<'_> {
        let read = || or_unwind(self.tensor.read(0..self.tensor.value_count()));
        Source {
            dtype: self.tensor.dtype,
            bytes: self.whole.get_or_init(read),
            factor: self.factor,
        }
    }
}

struct Reading<'a> {
    scaled: Scaled<'a>,
    whole: &'a OnceLock<Vec<u8>>,
    checks_residual: bool,
}

fn or_unwind<T>(outcome: Result<T, Fault>) -> T {
    outcome.unwrap_or_else(|fault| std::panic::resume_unwind(Box::new(fault)))
}

impl Resident for Reading<'_> {
    fn dtype(&self) -> Dtype {
        self.scaled.dtype()
    }

    fn factor(&self) -> f32 {
        self.scaled.factor
    }

    fn reach(&self, start: usize, children: usize) -> usize {
        self.scaled.reach(start, children)
    }
}

impl ResidentSource for Reading<'_> {
    fn sum(&self, job: SumSpan<'_>) -> Summed {
        let gpu = &self.scaled.tensor.shard(job.span.values.start).gpu;
        or_unwind(gpu.in_lane(|batch| self.sum_in(batch, job)))
    }

    fn read(&self, values: Range<usize>) -> Vec<u8> {
        let pieces = self.scaled.tensor.pieces(values.clone());
        pieces.for_each(|(gpu, piece)| count(&gpu.counts.values_on_host, piece.len()));
        or_unwind(self.scaled.tensor.read(values))
    }

    fn whole(&self) -> &[u8] {
        self.whole.get_or_init(|| self.read(0..self.scaled.tensor.value_count()))
    }

    fn largest(&self) -> f32 {
        let Scaled { tensor, factor } = self.scaled;
        let of_piece = |mut batch: Batch<'_>, piece: Range<usize>| {
            let (blocks, dtype) = (piece.len() / BLOCK_LEN, tensor.dtype);
            let most = batch.zeros::<u32>(1);
            if blocks > 0 {
                batch.upload();
                let span = Span::plain(self.scaled, piece.start, blocks);
                batch.launch(Kernel::Largest, Span { largest: batch.address(&most), ..span });
                batch.download_from(&most);
            }
            let rest = batch.room::<u8>(piece.len() % BLOCK_LEN * dtype.size());
            if !rest.is_empty() {
                batch.download(tensor.address(piece.start + blocks * BLOCK_LEN), &rest);
            }
            // SAFETY: the piece lies in its shard.
            unsafe { batch.run() }?;
            let rest = Source { dtype, bytes: batch.host(&rest), factor }.largest();
            Ok(rest.to_bits().max(batch.host(&most)[0]))
        };
        let sizes = tensor.pieces(0..tensor.value_count());
        let sizes = sizes.map(|(gpu, piece)| or_unwind(gpu.in_lane(|it| of_piece(it, piece))));
        f32::from_bits(sizes.max().unwrap_or(0))
    }
}

impl Reading<'_> {
    fn sum_in(&self, mut batch: Batch<'_>, job: SumSpan<'_>) -> Result<Summed, Fault> {
        let (values, blocks) = (&job.span.values, job.span.blocks());
        let place @ (_, shard) = (job.span.tensor, self.scaled.tensor.shard(values.start));
        let known = Span::known(self.scaled, &job.span, Kernel::Sum, &mut batch);
        let children = Vec::from_iter(job.children.iter().map(|child| Child {
            message: batch.input(child.bytes),
            masks: batch.input(&child.masks),
            bits: child.bits.into(),
        }));
        let children = batch.input(&children);
        let holdback = batch.put(job.holdback.as_ref().map_or(&[][..], |it| it.held));
        batch.upload();

        let (message, verdicts) = (batch.room::<u8>(job.message.len()), batch.room::<u8>(blocks));
        let (reports, masks) = (batch.room::<Report>(blocks), batch.room::<Zeros>(blocks));
        let answers = holdback.start..masks.end;
        let cached = shard.gpu.cache.take(place, values, job.residual);
        let (residual, is_there) = cached.unwrap_or_else(|| {
            let room = batch.room::<f32>(values.len());
            (batch.address(&room), false)
        });
        if !(is_there && self.checks_residual) {
            batch.send(bytemuck::cast_slice(job.residual), residual);
        }
        let span = Span {
            message: batch.address(&message),
            masks: batch.address(&masks),
            bits: job.bits.into(),
            child_count: job.children.len() as u32,
            residual,
            holdback: batch.address(&holdback),
            children,
            verdicts: batch.address(&verdicts),
            reports: batch.address(&reports),
            rules: job.rules,
            ..known
        };
        batch.launch(Kernel::Sum, span);
        batch.download(batch.address(&answers), &answers);
        // SAFETY: the span lies in its shard, and no other job has its part of the cache.
        unsafe { batch.run_and_fetch(residual, bytemuck::cast_slice_mut(job.staged)) }?;

        job.message.copy_from_slice(batch.host(&message));
        job.holdback.into_iter().for_each(|it| it.staged.copy_from_slice(batch.host(&holdback)));
        let summed = summed(batch.host(&verdicts), batch.host(&reports), batch.host(&masks));
        let left = BLOCK_LEN * summed.left.iter().map(Range::len).sum::<usize>();
        count(&shard.gpu.counts.values_on_host, left);
        count(&shard.gpu.counts.values_on_device, values.len() - left);
        if cached.is_some() && left == 0 {
            shard.gpu.cache.note(place, values.clone(), job.staged);
        }
        Ok(summed)
    }
}

fn summed(verdicts: &[u8], reports: &[Report], masks: &[Zeros]) -> Summed {
    let mut summed = Summed { left: stretches(verdicts, LEFT).collect(), ..Summed::default() };
    for (index, report) in reports.iter().enumerate().filter(|(at, _)| verdicts[*at] != LEFT) {
        summed.checksum = summed.checksum.wrapping_add(report.checksum);
        summed.read_checksum = summed.read_checksum.wrapping_add(report.read_checksum);
        summed.measure.gradient_energy += f64::from(report.gradient);
        summed.measure.error_energy += f64::from(report.error);
        summed.measure.added_energy += report.added;
        summed.measure.residual_energy += f64::from(report.residual);
        summed.measure.waiting_energy += f64::from(report.waiting);
        if verdicts[index] == MASKED {
            summed.masks.push((index, masks[index]));
        }
    }
    summed
}

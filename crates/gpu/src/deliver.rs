//! The jobs that decode a result into a tensor on the device.

use std::ops::Range;

use ringsum_codec::offload::{DeliverSpan, Delivered, ResidentSink};

use crate::device::{Fault, Kernel};
use crate::gpu::count;
use crate::lane::Batch;
use crate::span::{Span, column_window};
use crate::tensor::Scaled;

/// A failure is kept as [`Gpu::fault`](crate::Gpu::fault).
impl ResidentSink for Scaled<'_> {
    fn deliver(&self, job: DeliverSpan<'_>) -> Option<Delivered> {
        let gpu = &self.tensor.shard(job.span.values.start).gpu;
        count(&gpu.counts.values_on_host, job.patches.len());
        count(&gpu.counts.values_on_device, job.span.values.len() - job.patches.len());
        gpu.in_lane(|batch| deliver(*self, batch, job)).ok()
    }

    fn write(&self, values: Range<usize>, bytes: &[u8]) {
        count(&self.tensor.shard(values.start).gpu.counts.values_on_host, values.len());
        _ = self.tensor.write(values, Some(bytes));
    }

    fn clear(&self, values: Range<usize>) {
        _ = self.tensor.write(values, None);
    }
}

fn deliver(to: Scaled<'_>, mut batch: Batch<'_>, job: DeliverSpan<'_>) -> Result<Delivered, Fault> {
    let inputs = Span {
        message: batch.input(job.result.bytes),
        masks: batch.input(&job.result.masks),
        bits: job.result.bits.into(),
        patch_of: batch.input(job.patch_of),
        patches: batch.input(job.patches),
        tally: job.tally,
        ..Span::known(to, &job.span, Kernel::Deliver, &mut batch)
    };
    let sides = job.span.scales.as_ref().map(|it| (it.rows[0].len(), it.columns[0].len()));
    let ((row_count, column_count), (first, window)) =
        (sides.unwrap_or_default(), column_window(&job.span));
    let (rows, window) = (batch.zeros::<u64>(row_count), batch.zeros::<u32>(window));
    batch.upload();
    let shapes = batch.room::<f32>(job.span.blocks());
    let span = Span {
        shapes: batch.address(&shapes),
        column_tally: batch.address(&window),
        row_tally: batch.address(&rows),
        ..inputs
    };
    batch.launch(Kernel::Deliver, span);
    batch.download_from(&rows);
    // SAFETY: the span lies in its shard, and no other job decodes it.
    unsafe { batch.run() }?;

    let mut columns = vec![0_u32; column_count];
    for lap in batch.host::<u32>(&window).chunks(column_count.max(1)) {
        columns.iter_mut().zip(lap).for_each(|(sum, part)| *sum = sum.wrapping_add(*part));
    }
    columns.rotate_right(first);
    Ok(Delivered {
        shapes: batch.host(&shapes).to_vec(),
        columns,
        rows: batch.host(&rows).to_vec(),
    })
}

# A void step kept BatchNorm's statistics of batches that did not count

**Fixed.** It came with [void steps](a-small-step-loses-a-reader.md), and was never released.

**How it showed.** In the training audit, at seed 7122. The batches of a void step are dealt again, so they reached the statistics twice.

**Cause.** All took the first member's buffers of after its forward pass, as in any other step.

**Fix.** A worker whose step may turn out void clones the shared buffers as it takes its first batch. If the step is void, it puts them back, and all take
those of one such worker.

**Test.** `test_a_void_step_moves_no_buffer`.

**Cost.** With a `Loader`, two clones of the shared buffers in each step, on their own device. A void step has one more gather and one more broadcast.

**Attack.** BatchNorm, with and without accumulation, while a reader is gone, is skipped, replays the void step or takes a copy: all had the buffers of before it.
The audit's seed 7122 passes. So do three void steps that were forced into a differential script: one there has a worker with a spare batch, whose buffers the oracle accepts.

The attack also found that the script's own write to a buffer in that step was undone. So the clone is now made again at the wrapper's first forward pass,
and a worker that has one is preferred to one with a spare batch: `test_a_void_step_keeps_what_the_script_wrote_to_a_buffer[before]`.
Attacked with BatchNorm on six workers, one lost: plain, with accumulation, with activation checkpointing (reentrant, not, and round the wrapper), and through `model.module` alone. All five ended alike, with the buffers of before.

That second clone was a wrong guess too, and [has been replaced](a-void-step-undoes-the-scripts-writes.md).

# A void step kept BatchNorm's statistics of batches that did not count

**Fixed.** It came with [void steps](a-small-step-loses-a-reader.md), and was never released.

**How it showed.** In the training audit, at seed 7122. The batches of a void step are dealt again, so they reached the statistics twice.

**Cause.** All took the first member's buffers of after its forward pass, as in any other step.

**Fix.** A worker whose step may turn out void clones the shared buffers as it takes its first batch. If the step is void, it puts them back, and all take
those of one such worker.

**Test.** `test_a_void_step_moves_no_buffer`.

**Cost.** With a `Loader`, a clone of the shared buffers in each step, on their own device. A void step has one more gather and one more broadcast.

# A step whose weights were all 0 was left out

**Fixed.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** Its batches counted, but their gradients, their `job.add` and their buffers' changes were lost. A replica whose weights were 0
handed in nothing.

**Cause.** A weight of 0 stood for having no batch.

**Fix.** A step with a loss calls `update`, and divides by 1 if its weight is 0, as `loss / max(1, n)` does. One with neither is left out as before,
with what it added: the first fix called `update` there too, and a trial of it found that `job.sums[...] / job.weight` then gave NaN. A first epoch
with no weight at all still ends the job.

**Cost.** `job.weight` may be 0 in an update, for a script with such losses.

**Test.** `test_batches_of_no_weight_count_even_in_a_step_that_has_no_others`.

# A step whose weights were all 0 was left out

**Fixed.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** Its batches counted, but their gradients, their `job.add` and their buffers' changes were lost. A replica whose weights were 0
handed in nothing.

**Cause.** A weight of 0 stood for having no batch.

**Fix.** A step with any batch calls `update`, and divides by 1 if its weight is 0, as `loss / max(1, n)` does. A first epoch with no weight at all
still ends the job.

**Cost.** A step whose batches are all masked now makes an update with zeros, where it made none.

**Test.** `test_batches_of_no_weight_count_even_in_a_step_that_has_no_others`.

# A rollback's skip missed the batches that it was for

**Fixed.**

**Found by.** A model that ran jobs under faults.

**How it showed.** After one read of 8 s, 71 of 300 were trained on again. Reading then showed that a skip drew from only one of a worker's shards, or
sources.

**Cause.** Whoever was on time used up the count. The draws follow the step, which does not move in a skip.

**Fix.** A round skips only if every worker that has batches took part, and the draws move on as steps would. A worker that dies in the skip, or
another number of workers, still changes which batches those are.

**Cost.** A skip waits for late workers, so a slow reader makes it several times longer.

**Test.** `test_a_rollback_passes_over_the_very_batches_that_had_followed_its_step`.

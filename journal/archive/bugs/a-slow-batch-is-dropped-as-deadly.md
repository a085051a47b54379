# A slow batch, or the rest of a long shard, was dropped as deadly

**Fixed.**

**Found by.** A model that ran jobs under faults.

**How it showed.** A batch of 45 s was dropped with no fault. After one kill, a shard lost 16 of its 64 batches, since each heir had to read past the
first 48.

**Cause.** A late worker is evicted when its backlog is full, and each absence counted as a death. A late gradient is also dropped, so the batch could
count only by luck.

**Fix.** An absence counts once the worker has restarted, or has stayed away for `step_timeout`. A batch with four such absentees goes to no fifth. A
worker that returns says how long it took, and after two have, the others wait that long for the batch. Holding the training while one worker computes
it was not chosen: a hanging batch would then stop the job for `step_timeout`.

**Cost.** Such a batch is computed at least three times, and the job waits once for 1.25 times its length. A hanging batch is dropped `step_timeout`
later than before, and its epoch ends only then. The state has a new part.

**Test.** `test_a_batch_that_outlasts_the_eviction_of_one_worker_after_another_still_counts`.

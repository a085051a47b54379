# A shard that is slow to fetch is dropped

**Fixed. A fix caused it, and it was never released.**

**Found by.** An attempt to break [the fix for batches that hang](a-batch-that-hangs-is-never-dropped-by-a-small-job.md).

**How it showed.** A sound shard's first read filled a cache, which took longer than `step_timeout`. Five readers exited before they had finished, and the shard was dropped. 0.3.0 trained on it.

**Cause.** The exits were the deaths that condemned the batch.

**Fix.** A batch's first victim lives on. If it finishes, the batch is acquitted.

**Test.** `test_workers_that_stall_on_batches_of_their_own_name_them_and_live_on` shows that a first victim lives on. The case with the cache was rerun by hand.

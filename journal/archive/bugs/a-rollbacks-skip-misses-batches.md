# A rollback's skip missed the batches that it was for

**Ended:** a stream now refuses a count of batches, and takes named shards in `leave_out=`. See [the design](../../job-bad-batches.md). What follows is from before that.

**Fixed in part, and open.**

**Found by.** A model that ran jobs under faults.

**How it showed.** After one read of 8 s, 71 of 300 were trained on again. Reading then showed that a skip drew from only one of a worker's shards, or
sources.

**Cause.** Whoever was on time used up the count. The draws follow the step, which does not move in a skip.

**Fix.** A round skips only if every worker that has batches took part, and the draws move on as steps would. `Batches` needs no reading, so the ledger
passes over them in the order of the checkpoint's own hands. **Still open** for a stream, if a worker dies in the skip or their number has changed:
`test_a_rollback_passes_over_a_streams_same_batches_on_another_number_of_workers` is expected to fail.

**Cost.** A stream's skip waits for late workers, so a slow reader makes it several times longer.

**Test.** `test_a_rollback_passes_over_the_very_batches_that_had_followed_its_step`, `test_a_rollback_passes_over_the_same_batches_on_another_number_of_workers`.

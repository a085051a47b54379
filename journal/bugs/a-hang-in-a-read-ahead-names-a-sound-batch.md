# A hang in a read-ahead names a sound batch

**Open.**

**Found by.** An attempt to break [the fix for batches that hang](a-batch-that-hangs-is-never-dropped-by-a-small-job.md).

**How it showed.** With `num_workers=1`, one item hung its reader. Five or six workers exited, and one or two of them named a sound batch. No sound batch was dropped.

**Cause.** A loader process serves its reads in order, so one that hangs ahead holds up the batch that is due. The worker names the batch that it waits for, and the others blame that one too. A dropped batch is also still read ahead.

**Fix.** None was built. The worker could name its loader's read, but the others would need to hear of that too.

**Test.** `test_a_worker_whose_loader_hangs_as_it_reads_ahead_names_the_batch_that_hangs` is expected to fail.

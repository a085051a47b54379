# A batch that hangs is never dropped by a small job

**Fixed.**

**Found by.** A black-box check of `Job`'s batches at 02a09384.

**How it showed.** One item hung three of five workers. No step followed, and the batch was never named.

**Cause.** Hung workers never ended, so the quorum was gone before the fourth victim.

**Fix.** A worker that has been in one training batch for `step_timeout` names it and exits, if the others have gone on or wait for it. A first version asked only whether it had been evicted, but a ring cannot evict below its quorum.

**Cost.** `ringsum stacks` cannot reach such a worker afterwards, though it prints its stacks first. A process's first batch is exempt, since it may be compiled. So is a hang that holds Python's lock.

**Test.** `test_workers_that_a_batch_hangs_exit_so_that_a_small_job_keeps_its_quorum`.

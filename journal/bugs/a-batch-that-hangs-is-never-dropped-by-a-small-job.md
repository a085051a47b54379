# A batch that hangs is never dropped by a small job

**Fixed.**

**Found by.** A black-box check of `Job`'s batches at 02a09384.

**How it showed.** One item hung three of five workers. No step followed, and the batch was never named.

**Cause.** Hung workers never ended, so the quorum was gone before the fourth victim.

**Fix.** A worker that has been in one training batch for `step_timeout` names it, if the others have gone on or wait for it. It exits if that batch has had another victim, and its launcher restarts workers.

**What failed.** Asking only whether it had been evicted: a ring cannot evict below its quorum. Having every hung worker exit: a passing stall of storage then ended a job with no restarts, and a sound shard that was slow to fetch killed its readers until it was dropped.

**Cost.** The first victim stays hung, so a job that cannot spare one worker still fails, though it names the batch. A process's first batch is exempt, since it may be compiled. So is a hang that holds Python's lock. If a loader process hangs as it reads ahead, the worker may name the sound batch that it waits for.

**Test.** `test_workers_that_a_batch_hangs_exit_so_that_a_small_job_keeps_its_quorum` and `test_workers_that_stall_on_batches_of_their_own_name_them_and_live_on`.

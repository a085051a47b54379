# A late worker returned with a wrong state

**Fixed.**

**Found by.** A model that ran jobs under faults.

**How it showed.** After a flipped bit and a stall until the job's end, `job.run` returned a weight of -3e35.

**Cause.** A late worker's hashes are not heard, and it trusted its replay.

**Fix.** A worker that was late for any round of the last save loads that checkpoint.

**Cost.** That worker reads the checkpoint once.

**Test.** `test_a_worker_that_replays_the_jobs_end_on_a_wrong_state_returns_with_the_checkpoints`.

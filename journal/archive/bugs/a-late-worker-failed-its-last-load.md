# A late worker failed at its last load

**Found by.** A random check of the promises.

**How it showed.** A worker that was late for the last save raised `OSError`, since its mount had failed.

**Cause.** It always read that checkpoint, as [nobody had compared its state](a-late-worker-returns-with-a-wrong-state.md).

**Fix.** It compares its own hash with the save's, and reads only if they differ. A sharded replica's processes first put their files' hashes together.

**Cost.** One more call among a replica's processes in each save.

**Test.** `test_a_worker_that_replays_the_jobs_end_on_the_right_state_needs_no_mount`, `test_a_sharded_replica_that_replays_the_jobs_end_needs_no_mount`.

# A late worker failed at its last load

**Found by.** A random check of the promises.

**How it showed.** A worker that was late for the last save raised `OSError`, since its mount had failed.

**Cause.** It always read that checkpoint, as [nobody had compared its state](a-late-worker-returns-with-a-wrong-state.md).

**Fix.** It compares its own hash with the save's, and reads only if they differ. A sharded replica's process has a hash of its own files only, and still reads.

**Cost.** None.

**Test.** `test_a_worker_that_replays_the_jobs_end_on_the_right_state_needs_no_mount`.

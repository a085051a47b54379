# A leaver that is cut off from the rest ends the job

**Open.**

**Found by.** The checks of promises, in `sum` 168316540.

**How it showed.** With `min_workers=1`, a worker that leaves while the others are cut off evicts them all and exits, which ends the job.

**Cause.** Alone it is a quorum, so it commits steps that nobody else holds.

**Fix.** None has been tried.

**Test.** `a_job_outlives_a_leaver_that_was_cut_off_from_all_the_rest` is expected to fail. It runs in the simulator. Without the leave the same script passes.

# A slow log lost its last records

**Fixed.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** At 0.2 s a record, a third of 150 steps were logged.

**Cause.** The end waited 10 s for the whole backlog.

**Fix.** It waits while records are being written, and says how many are left if `log=` hangs.

**Cost.** `job.run` returns when the log is whole.

**Test.** `test_a_log_that_is_slower_than_the_steps_is_whole_when_the_job_ends`.

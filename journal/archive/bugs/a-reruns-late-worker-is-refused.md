# A job that was run again refused a late rank

**Ended since.** [A name serves one job](../../a-name-serves-one-job.md), and commands are no longer compared. The account below is of the time before.

**Fixed.** A fix caused it.

**Found by.** An independent attempt to break the fixes to the guards and to jobs in a row.

**How it showed.** If each rank had a command of its own, one that came after the founders was told that it had finished.

**Cause.** A repeated command made the run forget those after it in the list, but not the lower ranks' of the same run.

**Fix.** The list marks where each run begins.

**Test.** `a_job_that_is_run_again_bars_no_rank_that_has_a_command_of_its_own`.

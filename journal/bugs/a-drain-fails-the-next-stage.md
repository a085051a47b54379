# A restart in one stage failed the next

**Found by.** A trial of the operator's commands.

**How it showed.** After a drain in a script's first `Job`, the second was refused, since its folder was not there.

**Cause.** A restart of the process was taken for a restart of each of its jobs.

**Fix.** A folder is not expected if this process has saved in an earlier job. A first fix also trusted a finished job's folder beside it, and a trial with a missing mount then started from nothing.

**Cost.** None. A restart before the first job's folder is made, or between two jobs, is still refused, since that looks like a missing mount.

**Test.** `test_a_restart_in_or_after_one_stage_lets_the_next_begin`.

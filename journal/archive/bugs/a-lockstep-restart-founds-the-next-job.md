# A restart founded a script's next lockstep job

**Ended since.** [A name serves one job](../../a-name-serves-one-job.md), so a second job of one name is refused in the first run. The account below is of the time before.

**Fixed** for the jobs of one process, and under `ringsum run`.

**Found by.** An independent check of a record of sums under faults.

**How it showed.** A worker was killed between two folds, and a supervisor restarted it alone. Its first fold summed with the others' second.

**Cause.** Lockstep jobs were not counted, since a loss inside one restarts all.

**Fix.** They are counted as others are. Their commands are still not compared: a lockstep job also closes to pause, and its resume may change only some hosts' arguments.

**Cost.** None.

**Test.** `test_a_restart_is_kept_from_the_second_job_however_the_script_is_written`. `test_a_restarted_shell_does_not_found_its_second_lockstep_job` is expected to fail.

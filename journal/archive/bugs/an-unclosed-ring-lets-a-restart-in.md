# A ring that was never closed let a restart into the next job

**Ended since.** [A name serves one job](../../a-name-serves-one-job.md). A retry says `rejoin=True`, and a restart is then admitted. The account below is of the time before.

**Fixed.**

**Found by.** An independent check of a record of sums under faults.

**How it showed.** Under `ringsum run`, two folds got 201, for 3 and 300, if each was trained by a function that returned without `ring.close()`.

**Cause.** Only a close counted as the end of a job.

**Fix.** So does letting go of a healthy ring.

**Cost.** If all workers drop their rings after an error of the script's own and begin a new run, a later restart is refused as if that were a second job.

**Test.** `test_a_restart_is_kept_from_the_second_job_however_the_script_is_written`.

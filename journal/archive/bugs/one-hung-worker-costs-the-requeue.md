# One hung worker costs the requeue

**Fixed.**

**Found by.** A trial of the guide's `job.sbatch` on Slurm.

**How it showed.** If one worker hangs at Slurm's warning, the job saves, but runs into its time limit and is not requeued.

**Cause.** All agents wait `--grace`, 1800 s, for a worker that has nothing left to save. The warning leaves 300 s.

**Fix.** Each worker states its own pause. One that has neither done so nor closed its ring, 30 s after another has paused, is killed.

**Cost.** None.

**Test.** `test_a_job_asks_for_a_requeue_in_time_though_one_worker_hangs`.

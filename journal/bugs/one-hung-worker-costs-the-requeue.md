# One hung worker costs the requeue

**Open.**

**Found by.** A trial of the guide's `job.sbatch` on Slurm.

**How it showed.** If one worker hangs at Slurm's warning, the job saves, but runs into its time limit and is not requeued.

**Cause.** All agents wait `--grace`, 1800 s, for a worker that has nothing left to save. The warning leaves 300 s.

**Fix.** None has been tried. Once any worker has paused, the rest could be dismissed after `--lost-after`.

**Test.** `test_a_job_asks_for_a_requeue_in_time_though_one_worker_hangs` is expected to fail. It runs the real agents and rules, with stand-ins for the workers, the
store and the clock.

# A store that stalls at the warning costs the requeue

**Fixed.**

**Found by.** A trial of the guide's `job.sbatch` on Slurm.

**How it showed.** If the store stalls for longer than `--lost-after` at Slurm's warning, the job saves, but is not requeued.

**Cause.** A signalled agent waits only that long for the store, so nobody writes the launch's end. The batch script goes by `ringsum hosts --result`, which finds none.

**Fix.** An agent whose workers have paused, or were stopped in lockstep, waits five minutes for the store.

**Cost.** If the store is gone for good, such an agent exits that much later.

**Test.** `test_a_job_asks_for_a_requeue_though_its_store_stalls_at_the_warning`.

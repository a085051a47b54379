# One task of an array requeues the whole sweep

**Fixed.**

**Found by.** A trial of the guide's `job.sbatch` on Slurm.

**How it showed.** Under `sbatch --array`, the last task's requeue in `job.sbatch` also cancels and requeues the other tasks.

**Cause.** The script requeues `$SLURM_JOB_ID`, which for that task is also the array's.

**Fix.** The script names its task by the array's id and its index.

**Cost.** None.

**Test.** `test_the_last_task_of_an_array_requeues_only_itself`.

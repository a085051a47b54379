# One task of an array requeues the whole sweep

**Open.**

**Found by.** A trial of the guide's `job.sbatch` on Slurm.

**How it showed.** Under `sbatch --array`, the last task's requeue in `job.sbatch` also cancels and requeues the other tasks.

**Cause.** The script requeues `$SLURM_JOB_ID`, which for that task is also the array's.

**Fix.** None has been tried. It should name the task by `SLURM_ARRAY_JOB_ID` and `SLURM_ARRAY_TASK_ID`.

**Test.** `test_the_last_task_of_an_array_requeues_only_itself` is expected to fail. It runs the script with stand-ins for its commands.

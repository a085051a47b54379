# A finished job's rerun fails

**Fixed.** Running a script again for its export had caused it.

**Found by.** An independent attack on that fix, with real processes.

**How it showed.** The rerun had fewer hosts. A script whose rate depends on `WORLD_SIZE` was refused, and one whose steps do trained on.

**Cause.** Each generation had the size of the hosts that were left.

**Fix.** [The rule for what follows a `Job`](../what-follows-a-job.md) starts all ranks again, or none. A first fix kept the size and left seats empty, for which a process group then waited.

**Cost.** Without a spare, the export waits for a requeue or a resume.

**Test.** `test_what_a_lost_host_had_begun_after_its_job_runs_again_with_all_ranks_or_none`.

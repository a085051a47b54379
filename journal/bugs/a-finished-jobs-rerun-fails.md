# A finished job's rerun fails

**Partly fixed.** Running a script again for its export had caused it.

**Found by.** An independent attack on that fix, with real processes.

**How it showed.** The rerun had fewer hosts. A script whose rate depends on `WORLD_SIZE` was refused, and one whose steps do trained on.

**Cause.** Each generation had the size of the hosts that were left.

**Fix.** A rerun keeps the last size, with empty seats, until the script comes to a job that has not ended. **It stays open** for a script that first makes a process group of all ranks, which then waits for the missing ones until PyTorch's timeout.
Such a worker cannot be restarted alone either, so give it `--restarts 0`, with which a rank 0 that was lost in training causes no rerun.

**Cost.** One more restart if a later job follows.

**Test.** `test_a_rerun_keeps_the_ended_jobs_size_until_a_later_job_needs_all_its_workers`. `test_a_rerun_has_every_rank_that_a_process_group_would_wait_for` is expected to fail.

# A finished job's rerun fails

**Ended since.** A finished `Job` [stays finished](../../a-name-serves-one-job.md) in a restart on any number of workers, and a new launch is asked which it means. The account below is of the time before.

**Partly fixed.** Running a script again for its export had caused it.

**Found by.** An independent attack on that fix, with real processes.

**How it showed.** The rerun had fewer hosts. A script whose rate depends on `WORLD_SIZE` was refused, and one whose steps do trained on.

**Cause.** Each generation had the size of the hosts that were left.

**Fix.** [The rule for what follows a `Job`](../what-follows-a-job.md) starts all ranks again, or none. A first fix kept the size and left seats empty, for which a process group then waited.

**Cost.** Without a spare, the export waits for a requeue or a resume.

**Left.** An independent attack on this fix ran the same command again on the two hosts that were left of three. A script whose rate depends on `WORLD_SIZE` failed with 70, and one with `steps=300 // WORLD_SIZE`
trained on from 100 to 150. The first fix had finished both. A resume that waited for the old number of hosts would stall every other script, so that was not built. Empty seats were worse, so this fix stays.

**Test.** `test_what_a_lost_host_had_begun_after_its_job_runs_again_with_all_ranks_or_none`. `test_an_ended_job_is_not_resumed_with_another_world_size` is expected to fail.

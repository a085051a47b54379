# Outside `ringsum run`, a spawned rank's restart sums its first lockstep job with the others' second

**Ended since.** [A name serves one job](../../a-name-serves-one-job.md), whichever process runs it. The account below is of the time before.

**Open.**

**Found by.** An independent attempt to break the latest fixes.

**Cause.** A spawned lockstep rank fits any job, even if its process has finished one.

**Fix.** None was built. Comparing the counts of two spawned ranks would refuse a pool whose processes have run unequal numbers of jobs, with no fault.

**Test.** `test_a_spawned_ranks_restart_does_not_found_its_second_lockstep_job` is expected to fail.

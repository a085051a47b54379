# Ranks never met if only rank 0's host called itself localhost

**Fixed.** A fix caused it.

**Found by.** An independent attempt to break the fixes to the guards and to jobs in a row.

**How it showed.** A framework's job on two hosts waited in silence.

**Cause.** A loopback `MASTER_ADDR` was taken to mean that all ranks were on that machine.

**Fix.** `LOCAL_WORLD_SIZE` must say so too.

**Test.** `test_localhost_confines_only_a_job_whose_ranks_are_all_here`.

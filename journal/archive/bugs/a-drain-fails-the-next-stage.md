# A restart in one stage failed the next

**Found by.** A trial of the operator's commands.

**How it showed.** After a drain in a script's first `Job`, the second was refused, since its folder was not there.

**Cause.** A restart of the process was taken for a restart of each of its jobs.

**Fix.** `ringsum run` tells a restart how many of the script's jobs have had a ring, and only those must have a folder. That holds for a shell's commands too, and for a fleet's requeue. Under other launchers a folder is not expected if this process has saved in an earlier job. A first fix also trusted a finished job's folder beside it, and a trial with a missing mount then started from nothing.

**Cost.** None. Where nobody can say, a restart between two jobs is still refused, since that looks like a missing mount: under another launcher, or after a requeue of `run -n` or onto an empty store.

**Test.** `test_a_worker_that_dies_between_them_comes_back_and_begins_the_second`.

# `job.request` in a loader process did nothing

**Fixed.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** The job ran to step 200, and not 20.

**Cause.** The request stayed in the forked process's list.

**Fix.** It goes through shared memory.

**Cost.** Three bytes are read in each round.

**Test.** `test_a_loader_process_may_ask_the_job_to_stop`.

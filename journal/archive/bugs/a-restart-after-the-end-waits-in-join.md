# A worker that misses the end raises, and its restart waits

**Since then.** A restart by hand [is now refused at once](../../a-name-serves-one-job.md). A launcher's restart still waits.

**No bug** for the error. **Impossible** for the wait, without a launcher.

**Found by.** A trial on separate machines.

**How it showed.** A worker that was away when its job ended raised `RingDead`. Its restart waited in `join` until `join_timeout`.

**Cause.** The worker does not have the last model, and nobody is left to give it, so to return would be a wrong answer. Its restart has the same name, command and store as the first worker of the job's next run, which must wait for the rest.

**Fix.** None in `join`. Only a launcher knows which of the two it has started, and [`ringsum run` acts on that](../../waits-in-vain.md#a-death-before-the-first-ring-and-a-restart-after-the-last).

**Test.** `test_a_worker_that_is_catching_up_is_told_that_the_job_has_finished`.

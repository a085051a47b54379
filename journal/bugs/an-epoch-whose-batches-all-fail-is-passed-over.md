# An epoch whose batches all fail is passed over

**Fixed. A fix caused it, and it was never released.**

**Found by.** An attempt to break [the new rules of blame](../job-bad-batches.md#a-worker-that-has-no-good-batch-yet).

**How it showed.** From its second epoch on, a script failed on every batch. Each epoch had fewer than `max_dropped`, so all were dropped, and the job exited with 0, or under `steps=` never ended. 0.3.0 failed aloud.

**Cause.** The control was a batch of the first epoch, and worked. Each drop counted as progress.

**Fix.** A control must be of the doubted batch's source and epoch.

**Test.** `test_an_epoch_whose_batches_all_fail_ends_the_job_and_is_not_passed_over`.

# A worker's forks kept its S3 helper alive

**Found by.** A trial of `ringsum drain`. [The helper](an-s3-folder-hangs-loaders.md) had caused it.

**How it showed.** The scripts had died, but the drain did not return.

**Cause.** The helper ends when its socket closes, and orphaned loader processes had inherited that.

**Fix.** A forked child closes it.

**Cost.** None.

**Test.** `test_the_process_that_makes_requests_ends_with_a_worker_whose_forks_live_on`.

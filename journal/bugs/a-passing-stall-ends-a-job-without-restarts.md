# A passing stall ends a job without restarts

**Fixed. A fix caused it, and it was never released.**

**Found by.** An attempt to break [the fix for batches that hang](a-batch-that-hangs-is-never-dropped-by-a-small-job.md).

**How it showed.** One read stalled once for longer than `step_timeout`, on two of three workers. Both exited, nothing restarted them, and the job failed. 0.3.0 waited and finished.

**Cause.** Every worker that hung in a batch exited.

**Fix.** It exits only if that batch has had another victim, and its launcher restarts workers. At first only agents said the latter, so `ringsum run -n` now sets `TORCHELASTIC_MAX_RESTARTS` too.

**Test.** `test_workers_that_stall_on_batches_of_their_own_name_them_and_live_on` and `test_the_launcher_tells_a_worker_whether_it_would_be_restarted`.

# A deadly batch kills every restart of a lone worker

**Open.**

**Found by.** A reading of the journal of 0.3.0.

**How it shows.** A batch kills a job's only worker. Each restart names the batch, and dies in it again, until someone puts it in `leave_out=`. So it is with a shard that kills those who score a `Stream`.

**Cause.** No member survives to count the deaths. See [the design](../job-bad-batches.md).

**Fix.** None was tried. The file that names the batch could count its deaths too.

**Test.** `test_a_jobs_only_worker_gets_past_a_batch_that_kills_it` is expected to fail. None is for the `Stream`.

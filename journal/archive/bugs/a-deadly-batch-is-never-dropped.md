# A batch that kills an evaluation's workers, or a lone one, is never dropped

**Ended:** the worker's restart names the batch, and `leave_out=` skips it. See [the design](../../job-bad-batches.md). What follows is from before that.

**Found by.** A reading of 0.2.0's documents and journal.

**How it showed.** Each restart died of the same batch.

**Cause.** Only training's batches were blamed for deaths.

**Fix.** A restart counts against the first unit that its worker owed. From then on each worker scores one unit in a round, and the usual four victims drop it. **Still open** for a job's only worker, whose count dies with it. That needs a record outside the checkpoints, which was not built. It is open too for an evaluation's `Stream`: blaming its shard was tried, and dropped good batches with the deadly one.

**Cost.** After a restart, the rest of that evaluation takes more rounds. The state has a new key.

**Test.** `test_a_batch_that_kills_an_evaluations_workers_is_dropped_alone`. `test_a_batch_that_kills_a_jobs_only_worker_is_dropped` is expected to fail.

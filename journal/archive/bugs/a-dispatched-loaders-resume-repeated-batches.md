# A dispatched loader's resume repeated batches

**Fixed.** A count of each epoch's samples after a kill found it.

**How it showed.** The resumed epoch had 52 samples for 40.

**Cause.** A dispatcher's sampler has all workers' batches, and only one worker's count was left out.

**Fix.** [The one mechanism](../../a-place-in-an-epoch.md) leaves out a batch for each worker.

**Cost.** That of the mechanism.

**Test.** `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `accelerate generator dispatch_batches`.

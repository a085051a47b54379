# Trainer's pause reshuffled the epoch

**Fixed.** A comparison with stock DDP found it.

**How it showed.** With grouping by length, the paused epoch lacked 19 of 80 samples.

**Cause.** The sampler draws from the global generator, and the resume skipped into another order.

**Fix.** [The one mechanism](../../a-place-in-an-epoch.md) draws the order again. Where a trial of that fails, a script that does not save by steps pauses with no checkpoint.

**Cost.** Such a pause first runs the sampler up to its place.

**Test.** `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `transformers grouped`.

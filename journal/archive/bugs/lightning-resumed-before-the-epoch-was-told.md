# Lightning resumed before the epoch was told

**Fixed.** A count of each epoch's samples after a kill found it.

**How it showed.** The resumed epoch was the rest of epoch 0's order.

**Cause.** Lightning begins its first pass before it, or a hook, tells the epoch.

**Fix.** On a resume that pass is empty, and the real one begins after the epoch's start.

**Cost.** None.

**Test.** `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `lightning processes reload_dataloaders_every_n_epochs`.

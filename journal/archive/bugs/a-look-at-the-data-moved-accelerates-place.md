# A look at the data moved Accelerate's place

**Fixed.** A count of each epoch's samples after a kill found it.

**How it showed.** After `next(iter(loader))` an epoch had 76 samples for 40. After scoring the training data it had 8.

**Cause.** Any pass replaced the place.

**Fix.** Only the pass in which a model steps is followed.

**Cost.** None.

**Test.** `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `accelerate plain scores`.

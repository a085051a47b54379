# Lightning's resume misplaced the shorter loader

**Fixed.** A count of each epoch's samples after a kill found it.

**How it showed.** The samples of a cycled loader counted 2 or 4 times for 3.

**Cause.** The epoch's whole count was left out of every loader.

**Fix.** Each loader has a mark in its current pass. For an older checkpoint the count is taken modulo its length.

**Cost.** That of the mechanism.

**Test.** `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `lightning plain two loaders accumulation saving`.

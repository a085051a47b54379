# Counting steps in setup lost Lightning's place

**Fixed.** A count of each epoch's samples after a kill found it.

**How it showed.** A module that read `estimated_stepping_batches` in `setup()` had half of the resumed epoch twice.

**Cause.** That makes the loaders before the checkpoint is read, and the place was given as they were made.

**Fix.** It is given as the epoch begins.

**Cost.** None.

**Test.** `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `lightning plain counts steps saving`.

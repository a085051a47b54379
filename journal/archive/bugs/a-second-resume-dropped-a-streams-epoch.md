# A second resume dropped a stream's epoch

**Fixed.** A count of each epoch's samples after a kill found it.

**How it showed.** After a resume from an epoch's last batch, and one from inside the next, that epoch had 24 of 48 samples.

**Cause.** Lightning does not reset its count of batches after the first resume, if the loader has no length.

**Fix.** After a checkpoint of a finished epoch, the loops forget that they restarted, and begin the next as any other.

**Cost.** None.

**Test.** `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `lightning stream saving`.

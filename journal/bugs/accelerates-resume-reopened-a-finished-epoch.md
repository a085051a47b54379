# Accelerate's resume reopened a finished epoch

**Fixed.** A count of each epoch's samples after a kill found it.

**How it showed.** A script that ends each epoch by `break` had epochs of 8, 4 and 4 steps.

**Cause.** Only an exhausted pass ended an epoch.

**Fix.** A closed training pass ends it too, as with a `Loader`, unless the save is made while an exception is handled.

**Cost.** A script that breaks to stop, and then saves inside `epochs()`, resumes at the next epoch. It must save before the `break`.

**Test.** `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `accelerate plain break`.

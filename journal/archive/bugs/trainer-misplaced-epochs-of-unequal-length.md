# Trainer resumed at another batch after a shorter epoch

**Fixed.** A comparison of killed runs with unbroken ones, and with stock DDP, found it.

**How it showed.** With batches by duration and one SIGTERM, an epoch had 58 samples for 48.

**Cause.** Trainer divides its step by the first epoch's length.

**Fix.** The checkpoint has the steps by which earlier epochs fell short. They are added for that division alone.

**Cost.** One number in a checkpoint. Those of 0.2.0 and of DDP lack it, and resume as before.

**Test.** `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `transformers shrinking`.

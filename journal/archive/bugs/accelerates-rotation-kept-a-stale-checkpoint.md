# Accelerate's rotation kept a stale checkpoint

**Fixed.** A comparison with stock DDP found it.

**How it showed.** With `total_limit=1` and one kill, the run saved step 12 and exited 0, and `load_state()` gave step 8.

**Cause.** Accelerate counts from 0 after a restart. Our rotation kept the highest numbers, and so deleted the newer saves.

**Fix.** A save numbers on from the highest folder present. A run that has loaded nothing still may not reuse a number, and does not rotate the higher ones out.

**Cost.** One broadcast in each save. After a restart the numbers are an unbroken run's, and not stock Accelerate's.

**Test.** `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `accelerate plain accumulation`.

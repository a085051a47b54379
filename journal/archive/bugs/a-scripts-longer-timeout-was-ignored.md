# A script's longer timeout was ignored

**Fixed.** A comparison with stock DDP found it.

**How it showed.** With a timeout of two hours, a job whose rank 0 prepared data for 31 minutes ended after 30.

**Cause.** Our group exists before Accelerate reads the script's timeout.

**Fix.** That timeout, or Trainer's `ddp_timeout`, is given to the group as the `Accelerator` or `Trainer` is made. A wait before that still has 30 minutes.

**Cost.** None.

**Test.** `test_a_script_with_a_rarer_use_passes_its_own_checks`, case `accelerate_waits_as_long_as_the_script_says`.

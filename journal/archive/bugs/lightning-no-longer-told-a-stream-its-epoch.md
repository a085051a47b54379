# Lightning no longer told a stream its epoch

**Fixed.** A trial of the upgrade from 0.1.0 found it.

**How it showed.** Three epochs trained on 32 of 96 samples.

**Cause.** 0.1.0's own loader called `set_epoch`. Lightning tells only samplers, and Trainer only prepared loaders.

**Fix.** Both integrations tell it, unless its `epoch` shows numbers of the script's.

**Cost.** An untold stream repeats its order under DDP, and here does not.

**Test.** `test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp`, case `lightning stream two loaders accumulation saving`.

# Lightning 2.4 cannot resume from a checkpoint at a batch's end

**Fixed.**

## How it showed

When the tests of faults were first run on the oldest releases. With accumulation, a resume from Slurm's checkpoint, or from one made in `on_train_batch_end`,
raised `Unsupported`: "the script made a step after 1 of this loader's batches".

## Cause

Such a checkpoint has its last batch as processed and not completed. Since 2.5 Lightning counts it on loading. 2.4 makes it again, and so was a batch behind the loader.

## Fix

The strategy counts that batch, as later releases do.

## Test

The cases `resume_from_inside_a_step` and `slurms_signal` in `test_lightning_faults.py`, under `make oldest-frameworks`, which now runs them.

## Cost

None.

## Attack

Only read, and not run on 2.4.

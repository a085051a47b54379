# Lightning and Trainer end before the last epoch's data does

**Given up.**

## How it showed

It was a report. Of two workers, one dies in the first of an epoch's three steps. The run ends having read 24 of 48 samples, and says so.

## Cause

These frameworks fix the number of steps in advance, and schedules are built on it. Lost batches open the next epoch, and the last has none.

## Fix

None is possible that keeps the script's other numbers. Steps, times the batch size, times the workers that are left, are fewer than the samples.
More steps would overrun `max_steps` and schedules such as `OneCycleLR`, which raises, and larger batches may not fit in memory. No sample
counts twice before all have counted once, and a resume goes on with those that are left.

**Tried** going on until the data's end, under Trainer, on the case above. That took six steps in place of three. Its default schedule had reached 0 by then, so the three
more steps changed no weight, and their samples counted as trained, which a resume would no longer make up. With `OneCycleLR` the fourth step raised, before the last save.

## Test

`test_trainers_last_epoch_has_every_sample_after_a_fault`, which is expected to fail.

## Cost

None.

## Attack

Only read. The proof is sound: the steps, the batch size and the workers that are left fix the number of samples.

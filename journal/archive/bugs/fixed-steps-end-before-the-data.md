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

**Tried** more micro-batches in the steps that remain, in a prototype for Trainer 5.27. After each step with a loss it dealt all that the run still owed over those steps.
Of two workers one died in the first of three steps. The other's steps had 1, 3 and 2 batches, and all 12 samples counted. It was not kept:

- A death in the last step leaves no step to add to. That run had 10 of 12, so the issue would stay.
- Trainer steps by its own count of batches, and called the optimizer inside `no_sync()`. With `gradient_accumulation_steps` overwritten to stop that,
  `on_step_begin` ran once in three steps. Lightning was not tried: it divides the loss, steps and validates by one fixed count, and so would need its loop replaced.
- A step's size is then no longer the script's, and has no bound. A death in the last step but one tripled the last, and what a late resize costs would all fall on a few steps.

## Test

`test_trainers_last_epoch_has_every_sample_after_a_fault`, which is expected to fail.

## Cost

None.

## Attack

Only read. The proof is sound: the steps, the batch size and the workers that are left fix the number of samples.

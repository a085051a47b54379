# After a copy from a later epoch, a save ends the worker and blames the script

**Fixed.** **Given up** for a gather or a scheduler at that epoch's end, where the worker truthfully asks for a restart.

## How it showed

Twice in the second check of the promises, under Accelerate and Fabric, with `history=0`. Every worker saves `step-{model.step}` at each epoch's end.
One was frozen, was given a copy from a later epoch, and raised `Unsupported`: "w1 saves step-73, and the others do not".

## Cause

The worker ends its old epoch alone, and the loader has its calls refused until the next step. `agree_on_path` took that refusal for the script's mistake.

## Fix

Such a worker skips its saves and the frameworks' barriers, and says so. The others made that epoch's save long ago.

A gather there still raises, since it has no right answer: the job no longer holds that one. This is the report that a copy across an epoch's end needs
a restart under Accelerate.

**Tried** keeping the worker in the loop over batches until the job's own epoch ends. Its script then still has the old `epoch`. With a loss that was weighed by that, every step
it counted in had a gradient of 1.5 in place of 2, and nothing said so. The epoch is a plain number, so its use cannot be seen. If the worker gave no gradient meanwhile, it would
idle for up to an epoch, and stop a job that is at `min_workers`. A restart takes minutes, and loses nothing.

## Test

`test_a_worker_with_a_later_epochs_copy_skips_its_old_epochs_save`, whose case `accelerate-gather` is expected to fail.

## Cost

None.

## Attack

Rank 0 was given such a copy, and left its loop there, so that it skipped the last save. If that was its alone, or `accelerator.save()`, the job failed aloud.
If it was on every worker, the other wrote it. The warning said that the others had saved it, and no longer does. Rank 0 skips only if its script has asked
who leads or used `model.save()`. Otherwise it asks for a restart before the epoch's end, as under plain PyTorch.

# After a worker's restart, a job that has saved nothing was told to resume

**Fixed.**

## How it showed

In the check of the promises (`saves`, seed 756646809). A PyTorch job's first two calls of `model.save` failed on a full disk, rank 0 was killed and restarted, and the job was requeued in its third.
So it had no checkpoint. Every later launch raised that "the job's last run took a checkpoint and did not finish". [That was meant to be fixed](a-death-in-the-first-save-bars-the-restart.md) for `save()`.

## To show it

It takes no save at all. Three workers loop over `model.steps()` under `DataParallel`, and never take their state. Kill one, restart it, and let it make ten steps. Kill all, and launch the job again on the same
store. All three raise. Without that one restart, the job starts again.

## Cause

`check_weights` in `torch/checkpoint.py` takes a worker with no outcome and a step above 0 for one that has resumed, and notes a checkpoint for good. A restart that has been given a copy is such a worker.
`_before_saving` noted one too, when ringsum itself read the model to undo a restart's set-up.

## Fix

Neither counts as a checkpoint.

## Test

`test_a_job_that_has_saved_nothing_starts_again_though_a_worker_had_restarted`.

## Cost

A restart no longer happens to note the checkpoint again in a store that has lost that note.

## Attacked

By reading. Its cost is made good by [the store's watchers](a-store-restart-loses-word-of-the-checkpoint.md).

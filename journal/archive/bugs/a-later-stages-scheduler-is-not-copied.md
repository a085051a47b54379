# A worker could not restart in a stage that had a scheduler of its own

**Fixed.**

## How it showed

Each `model.steps()` had a new scheduler. A worker that joined in the third raised `Diverged`.

## Cause

Schedulers were looked for once, so the copy had the first stage's.

## Fix

A first try looked again once the script had let go of its scheduler, and was undone, since workers differ in what they still hold. Now each
scheduler is numbered when it is made, and an optimizer's latest of each kind counts (`stages.py`). Those of earlier stages are copied to a
worker that has them, and are not compared, so a restart may make them, keep them or leave them out.

## Test

`test_a_copy_has_the_scheduler_of_the_present_stage`, and `tests/pytorch/test_stages.py`.

## Cost

`__init__` of PyTorch's schedulers is wrapped, and that of any other kind once it has been found. A later stage's scheduler that shares no class
with those is not seen, nor is any if the script gives `scheduler=`. A restart then raises `Diverged`, as before.

## Attack

A worker joined a job that made a new scheduler in each epoch of a `Loader`, of eight kinds, with `SWALR`, `SequentialLR` and `ChainedScheduler`. All ended at one rate.

# A restarted worker made up the path of Trainer's best checkpoint

## How it showed

`trainer_restart_forgets_best_folder`: after one restart of rank 0, its rotation deleted the best checkpoint, and the result was the last weights.

## Cause

A joiner derived `best_model_checkpoint` from `best_global_step`. A best score at a step with no checkpoint leaves the two apart.

## Fix

The path is part of the copy that a joiner gets, and after each save all take the same worker's.

## Test

In `tests/pytorch/test_hugging_face_saves.py`: `test_a_restarted_worker_knows_which_folder_is_the_best`.

## Cost

None.

## Attack

The fix was read and its test rerun, and no flaw was found. No other variant was run.

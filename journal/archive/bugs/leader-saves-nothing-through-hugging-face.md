# Hugging Face's calls wrote nothing on a leader that was not rank 0

## How it showed

`leader_saves_nothing_through_hugging_face`: with rank 0 lost, `save_pretrained` and `accelerator.save_model` under `is_leader` or `is_world_process_zero()` returned quietly, and all exited 0.

## Cause

Both look at the rank themselves. The job counted their `state_dict()` as a save.

## Fix

`accelerator.save_model` writes on the leader, as Trainer's does. `save_pretrained` writes on a worker that has been told that it leads. Neither's `state_dict()` counts for anything.
Trainer's checkpoint of the last step is the job's result only if the worker for which `is_world_process_zero()` is true finishes.

## Test

In `tests/pytorch/test_hugging_face_saves.py`: `test_the_model_is_saved_if_rank_0_dies_after_the_last_step[save_pretrained]`.

## Cost

Under Accelerate, a job that ends with `save_pretrained` and has lost rank 0 exits 70, though the leader has written. `accelerator.save_model` avoids that.

## Attack

The fix was read and its test rerun, and no flaw was found. No other variant was run.

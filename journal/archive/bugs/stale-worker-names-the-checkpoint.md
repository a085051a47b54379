# A stale rank 0 named Accelerate's checkpoint for all

## How it showed

`accelerate_stale_worker_names_the_checkpoint`: rank 0 was frozen for longer than history lasts, and wrote later weights over its old epoch's checkpoint. Nobody wrote the current one.

## Cause

`Job.writes` trusted the first worker that had not restarted. One that takes a copy of the model has missed steps just as well.

## Fix

In `Job.agree_on_path` only workers that have never taken a copy vote, if there are any, and most votes win. One that is outvoted writes only if no other can.

## Test

In `tests/pytorch/test_hugging_face_saves.py`: `test_a_rank_0_that_has_missed_steps_does_not_name_the_checkpoint`, and `test_workers_that_missed_no_step_outvote_any_number_that_did`.
The reproducer ends with a save of its own under `is_leader`, so it now exits 70, and its harness then runs the whole job again over the same folders.
It was rerun as a copy that ends with `model.save(..., is_result=True)` instead.

## Cost

None. If every worker has taken a copy, a count of the script's own is wrong on all, and nothing can show that.

## Attack

The fix was read and its test rerun, and no flaw was found. No other variant was run.

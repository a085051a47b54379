# One restart in a resumed Trainer job crashed the healthy workers

## How it showed

`trainer_restart_after_resume`: the restarted worker evaluated and saved at other steps, and its calls were mixed with the others'.

## Cause

A resume keeps the checkpoint's intervals, and a joiner reads no checkpoint. And every `gather_objects` was of one kind, so no mismatch was seen.

## Fix

A joiner is given the intervals, the arguments of restored callbacks, which are now matched by name, and the batch size that release 4 restores.
`gather_objects` and `broadcast_object` take `what=`, and each call of the integrations has its own. The batch size has not been tried on release 4.

## Test

In `tests/pytorch/test_hugging_face_saves.py`: `test_a_worker_restarts_in_a_job_that_was_resumed`, on the same and on another number of workers.

## Cost

None.

## Attack

The fix was read and its test rerun, and no flaw was found. No other variant was run.

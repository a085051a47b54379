# A restarted rank 0 skipped `load_state(best)`

## How it showed

`accelerate_skips_loading_the_best`: it saved the last weights as the best, and all exited 0.

## Cause

`load_state` did nothing until the worker had counted in a step, and one that only replays to the end never does.

## Fix

It does nothing only until the first backward pass, which is as long as the job's copy would replace what it loads.

## Test

In `tests/pytorch/test_hugging_face_saves.py`: `test_a_restarted_worker_loads_a_state_before_it_has_counted`.

## Cost

None.

## Attack

Rank 0 of three was restarted, and all then loaded the best state and called `save_model()`. The file held the best weights.

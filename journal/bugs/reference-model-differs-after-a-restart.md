# A second model that was loaded after wrapping differed after a restart

## How it showed

`reference_model_differs_after_a_restart`: the restarted worker's frozen reference held the weights of step 10, so every later
gradient was wrong, with exit 0.

## Cause

A restarted worker has the job's weights of now as soon as it is wrapped. Only a `deepcopy` of them was noticed.

## Fix

At its first backward pass a restarted worker looks for untracked parameters that hold the weights that it was given, and raises.
**Open:** plain clones, and a sharded second model. Searching all tensors was rejected, since a checkpoint that the script has
read may rightly equal the job's weights.

## Test

`tests/pytorch/test_right_weights.py`: `test_a_restart_that_copies_the_weights_of_now_into_a_second_model_is_refused`. Expected to
fail: `test_a_restart_that_clones_the_weights_of_now_is_refused`.

## Cost

Such a script cannot restart a worker until it tracks the copy. A restart searches the process's objects once.

## Attack

A teacher that rightly equals the job in a frozen layer is allowed. **A new bug, fixed:** one that
equalled it in a layer which was only left out of the optimizer was refused. Only what an optimizer
updates is now compared: `test_a_second_model_may_equal_the_job_in_what_no_optimizer_updates`.

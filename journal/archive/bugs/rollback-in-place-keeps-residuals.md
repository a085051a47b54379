# A rollback through `torch.distributed.checkpoint` kept the old weights' residuals

**Fixed.**

## How it showed

`sharded_rollback_keeps_residuals`: after the rollback a gradient of zero arrived as the spike's residual, with no write-off.

## Cause

That loader writes through the tensors of `state_dict()`, and only then calls `load_state_dict`. The digest of the old weights was
taken in that call, too late.

## Fix

The weights are also digested at the script's first `state_dict()` after an update. A load that finds them changed since then
takes those for the residuals' owners. Weights that are overwritten with no `load_state_dict` at all still look like the script's
own update.

## Test

`tests/pytorch/test_right_weights.py`: `test_weights_that_are_loaded_in_place_get_no_residual_of_the_old_ones`.

## Cost

One digest of 64 values a parameter in each step that takes a `state_dict()`.

## Attack

Two rollbacks in turn through `torch.distributed.checkpoint` itself were right.

**A new bug, fixed:** a script that took a `state_dict()`, changed its weights itself, and then
swapped others in and out lost its residuals. If one worker alone had taken it, that worker failed.
A load now counts as made in place only if it is given the parameters' own memory:
`test_a_scripts_own_change_of_the_weights_is_not_taken_for_a_rollback`.

**Also fixed:** a rollback through a `state_dict()` that was taken before the last update kept the residuals. While the script holds the
tensors of any `state_dict()`, the weights are now digested after each update, which costs such a script that digest in every step:
`test_a_rollback_through_a_state_dict_of_an_earlier_step_gets_no_residual`.

**A new bug, fixed:** that used `Module.register_state_dict_post_hook`, which came with PyTorch 2.5, and 2.4 is supported. It now uses the older, private
form. `test_wrapping_needs_none_of_the_hooks_that_came_with_pytorch_2_5` takes the public one away; 2.4 itself was not run. The rest was only read.

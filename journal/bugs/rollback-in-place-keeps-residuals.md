# A rollback through `torch.distributed.checkpoint` kept the old weights' residuals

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

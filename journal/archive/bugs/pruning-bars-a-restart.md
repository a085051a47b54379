# A restart into a pruned job raised PyTorch's error

**Fixed** by an error that says what to change.

## How it showed

The script pruned a layer in its loop. A restarted worker raised `Unexpected key(s) in state_dict`.

## Cause

Pruning adds a parameter, a buffer and a hook. A copy carries values, and cannot add code.

## Fix

The restart raises `Unsupported`, and says to add them before wrapping. With `prune.identity` there, pruning in the loop survives a restart.

## Test

`test_a_copy_of_a_model_that_was_pruned_after_wrapping_says_what_to_change`, and the case `Pruning` in `tests/pytorch/test_replicas.py`.

## Cost

None. The error still comes only at the restart.

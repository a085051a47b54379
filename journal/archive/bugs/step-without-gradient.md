# A step without members, or a replayed micro-batch, left `.grad` None

**Fixed.**

## How it showed

`step_without_gradient_crashes_all`: after one kill every survivor crashed on a gradient's norm. The recipe's optimizer had been
changed to get round it, which is now undone.

## Cause

None was chosen so that the weights would not move. Under DDP it is never None.

## Fix

`.grad` holds zeros in both cases. They are hidden from PyTorch's own optimizers, which so still do nothing, also under a `GradScaler`. Any other
optimizer may crash on a `.grad` that is None, so it makes its update, and its weights, state and settings are then put back.

## Test

`tests/pytorch/test_right_weights.py`: `test_a_step_without_members_gives_zeros_that_move_nothing` and
`test_a_micro_batch_that_is_replayed_leaves_a_gradient_to_read`. Also `test_a_step_without_members_moves_nothing_under_a_scaler`
and `test_a_step_without_members_moves_nothing_under_any_optimizer`.

## Cost

In such a step, an optimizer that is not PyTorch's own takes a copy of the weights and its state in the host's memory: 14 GB in the
reference job. What it keeps outside `state` and `param_groups` is not put back.

## Attack

**A new bug, fixed:** after such a step, an update from gradients that were made inside `no_sync()`
was passed over in silence, where it should raise:
`test_a_step_without_members_does_not_hide_the_next_steps_mistake`.

The undoing of another package's update was only read, and its tests run. No fault was found in it.

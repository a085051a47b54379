# A second model that was loaded after wrapping differed after a restart

**Fixed** for a second model and for plain clones. **Open** for copies of another shape.

## How it showed

`reference_model_differs_after_a_restart`: the restarted worker's frozen reference held the weights of step 10, so every later
gradient was wrong, with exit 0.

## Cause

A restarted worker has the job's weights of now as soon as it is wrapped. Only a `deepcopy` of them was noticed.

## Fix

At its first backward pass a restarted worker looks for untracked parameters that hold the weights that it was given, and raises.
Plain tensors that the script made between wrapping and its loop raise when they are read. A checkpoint may rightly equal the job's weights, so
those that `torch.load` read or the model was asked to load are passed over, as is an optimizer's state.

Left: a sharded, flattened or NumPy copy, a clone that is assigned to `.data`, and a loop whose top ringsum does not see. Left to try: watch reads of the parameters in a restart's set-up.

## Test

`tests/pytorch/test_right_weights.py`: `test_a_restart_that_copies_the_weights_of_now_into_a_second_model_is_refused`. Also
`test_a_restart_that_clones_the_weights_of_now_is_refused` and `test_a_restart_may_hold_the_weights_of_now_in_a_checkpoint_or_in_its_loop`.
Expected to fail: `test_a_restart_that_flattens_the_weights_of_now_is_refused`.

## Cost

Such a script cannot restart a worker until it tracks the copy. A restart searches the process's objects three times.

## Attack

A teacher that rightly equals the job in a frozen layer is allowed. **A new bug, fixed:** one that
equalled it in a layer which was only left out of the optimizer was refused. Only what an optimizer
updates is now compared: `test_a_second_model_may_equal_the_job_in_what_no_optimizer_updates`.

**A new bug, fixed:** `best = copy.deepcopy(model.state_dict())` after wrapping, the line of PyTorch's own tutorial, barred every restart, with no
word in a healthy run. Such a clone is mostly replaced unread. So a restart now changes the class of its clones, and of their views, to one that raises
on any use but a look at the shape or an overwriting by `copy_`: `test_a_restart_may_clone_the_weights_if_it_never_reads_the_clone`.
With real processes, such a script's restart counted again and all exited 0. An untracked moving average raised at its first update, and a tracked one
ended equal on all. If a restarted worker writes such a clone in `model.save`, that save should fail on all, which was not tried.

**A hole, fixed:** clones were looked for only at the loop's first top, and `next(iter(loader))` is one. A clone that the set-up made after such a
look was read in silence. They are now looked for at the real top too, which costs such a restart one more search:
`test_a_restart_cannot_read_a_clone_that_it_made_after_a_look_at_a_batch`.

`copy_(other, True)` made one such clone good from another, and now raises: `test_one_clone_of_a_restart_is_not_made_good_by_another`.
Still **open**: `torch.tensor(clone)`, `new_tensor`, `set_` and an assignment to `.grad` ask no subclass, and so read it in silence. Left to try: fill it with NaN as well.
Expected to fail: `test_a_restart_cannot_read_a_clone_through_a_tensors_constructor`.

With real processes, a restart used its unread `best` at the end. Loading it raised there, and the other worker saved the right one. `model.save` of it was
right if another worker wrote, and raised `SaveFailed` on all if the restart did. `torch.save` raised, and left a stump of a file. None saved wrong weights.

# A second model that was loaded after wrapping differed after a restart

**Fixed** for a second model, and for plain, flat and sharded clones. **Given up** for other copies.

## How it showed

`reference_model_differs_after_a_restart`: the restarted worker's frozen reference held the weights of step 10, so every later
gradient was wrong, with exit 0.

## Cause

A restarted worker has the job's weights of now as soon as it is wrapped. Only a `deepcopy` of them was noticed.

## Fix

At its first backward pass a restarted worker looks for untracked parameters that hold the weights that it was given, and raises.
Plain tensors that the script made between wrapping and its loop raise when they are read. A checkpoint may rightly equal the job's weights, so
those that `torch.load` read or the model was asked to load are passed over, as is an optimizer's state.

A clone is known by its number of values, so it may be flat, or be `parameters_to_vector`.

A sharded clone, or a sharded second model, is known by this process's part. It used to be read in silence, and the cause was only that its size was taken for the
whole's: `test_a_restart_that_clones_its_shards_is_refused_if_it_reads_them`.

A matrix is also compared in its transposed order: `test_a_restart_cannot_read_a_transposed_clone_of_the_weights_of_now`.

**Given up:** a copy that is gathered from shards. The attempt matched this process's rows of any tensor of the whole's size. A restart that read a `full_tensor()` then raised, as it should. But so did one whose set-up
only made a forward pass under `no_grad()`, or called `unshard()`, since FSDP's own gathered weights are such copies. So it was undone.

A copy of up to five dimensions is now compared in every order of them, by 64 values of each: `test_nor_one_that_is_permuted_in_three_dimensions`. With 100 convolutions of one size and Adam's state, that search took 1.1 s.

**Given up:** a copy that is a part or in NumPy, and a loop whose top ringsum does not see. A search for arrays among the referents of every object was tried. It finds
globals, but misses a function's local dict of them, and also finds what a loop that logs histograms of a bfloat16 model leaves behind. So to raise would bar that script's
restarts. An array cannot be made to raise when read: with its `dtype` changed, `np.save` and `tobytes` still pass. To watch reads of the parameters in a restart's set-up would refuse every script that logs
their norms or histograms there, since `p.detach().numpy()` is the same call for both. Without a top, a clone of the set-up is like one of the first turn.

## Test

`tests/pytorch/test_right_weights.py`: `test_a_restart_that_copies_the_weights_of_now_into_a_second_model_is_refused`. Also
`test_a_restart_that_clones_the_weights_of_now_is_refused` and `test_a_restart_may_hold_the_weights_of_now_in_a_checkpoint_or_in_its_loop`.
And `test_a_restart_that_flattens_the_weights_of_now_is_refused`, whose case `array` is expected to fail.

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
`torch.tensor(clone)`, `new_tensor`, `set_` and an assignment to `.data` ask no subclass, and read it in silence. Its memory now raises too, on a PyTorch
that can mark memory so: `test_a_restart_cannot_read_a_clone_through_a_tensors_constructor`.

With real processes, a restart used its unread `best` at the end. Loading it raised there, and the other worker saved the right one. `model.save` of it was
right if another worker wrote, and raised `SaveFailed` on all if the restart did. `torch.save` raised, and left a stump of a file. None saved wrong weights.

The search after a look was attacked in turn. No ordinary script was found that it refuses. **A hole, fixed:** if the set-up had changed the model, the look
fetched a later one, and a clone of that matched nothing. The weights are now sampled again: the case `True` of that test.

**Attack on the sharded clones.** A replica with bfloat16 mixed precision and uneven shards restarted without a false refusal: plain, with a forward pass in its set-up, and with a tracked sharded average.

**Attack on the transposed clones.** A restart that read one was refused. One with a transposed view of a weight, and a transposed clone from before wrapping, was not. Nothing was found.

**The permutations were attacked.** A tester of that fix restarted a worker with a `Conv3d`, also in `channels_last_3d`, beside a permuted view, an unread permuted clone, and other tensors of its size in float8, bfloat16 and float64.
None was refused. A restart that read the clone raised, and had not before. No GPU was tried.

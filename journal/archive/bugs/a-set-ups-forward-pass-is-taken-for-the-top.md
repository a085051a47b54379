# In a plain loop, a forward pass of a restart's set-up is taken for the loop's top

**Fixed.**

## How it showed

The loop was over `range`, with no `begin_step()`, and the set-up made a forward pass with gradients.

- It then loaded an old optimizer. Left alone at a save between a forward pass and its backward pass, the restart wrote that optimizer, and a scheduler at step 0.
- In a replica only one process made that pass, and a barrier followed. The job began, but the replica's restart never got past that barrier.

## Cause

[A restart's set-up is undone](a-lone-restart-saves-what-its-set-up-loaded.md) at its first such pass, and not again until its backward pass. A replica's processes
do that together. So that fix has caused the second case, and stays, since a wrong save is worse.

## Fix

Until its first backward pass, a restart in such a loop looks again at each forward pass. If an optimizer has been loaded since, a setting or a tracked part has changed, or one of the job's
parts is still to be found, it undoes the set-up again. Other weights alone are left, since `functional_call` may have swapped them in. A replica does not, since its processes need not make as many passes.

A save may come before any such pass. So each save asks whether the state is still the copy's. A worker for which it is not writes nothing. If only such workers are left the save fails on all, and names `begin_step()`.

For the barrier, each process of a replica undoes its own set-up at its first such pass, and waits for no other. If its copy was changed, all fetch it again at the backward pass.
Until then the replica only listens in collectives. If it is left alone in one with a changed model, it raises, and names `begin_step()`.

## Test

`test_a_lone_restart_saves_nothing_that_it_has_loaded_after_a_forward_pass` and `test_a_lone_restart_refuses_a_save_that_comes_before_its_loops_forward_pass`.
`test_a_restart_may_try_its_model_on_one_process`, and the case `a_lone_restart_sums_nothing_of_weights_that_its_set_up_has_changed`.

## Cost

Such a restart checksums its copy at each save before its first backward pass, and at each forward pass that follows a change. A save's offer has one more field.

The fix for the save was read by another, and its tests were run on a busy machine. Nothing was found.

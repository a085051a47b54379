# In a plain loop, a forward pass of a restart's set-up is taken for the loop's top

**Open.**

## How it showed

The loop was over `range`, with no `begin_step()`, and the set-up made a forward pass with gradients.

- It then loaded an old optimizer. Left alone at a save between a forward pass and its backward pass, the restart wrote that optimizer, and a scheduler at step 0.
- In a replica only one process made that pass, and a barrier followed. The job began, but the replica's restart never got past that barrier.

## Cause

[A restart's set-up is undone](a-lone-restart-saves-what-its-set-up-loaded.md) at its first such pass, and not again until its backward pass. A replica's processes
do that together. So that fix has caused the second case, and stays, since a wrong save is worse.

## Fix

None yet. To undo it at every forward pass would write into weights that `functional_call` has swapped in, and have a replica's processes count their passes alike.
Left to try: in such a loop, let a worker write no save before its first backward pass, and undo nothing at a forward pass.

## Test

`test_a_lone_restart_saves_nothing_that_it_has_loaded_after_a_forward_pass` and `test_a_restart_may_try_its_model_on_one_process` are expected to fail.

## Cost

None.

# A restarted worker that was left alone saved the optimizer that its set-up had loaded

**Fixed.** [Another fix](returned-members-cannot-answer-a-collective.md) had caused it.

## How it showed

The loop was over `range`, and the script loaded a checkpoint after wrapping. A restart was given step 4, and its donor died before a save that came ahead of the backward pass. The restart wrote that save, with the weights of step 4, the optimizer of step 2 and a scheduler at step 0, and it was confirmed.

## Cause

A worker that holds only a copy may now write a save. What its set-up does to that copy was undone on entering `model.steps()` or a `Loader`, and otherwise only at its first backward pass.

## Fix

It is also undone at the top of any other loop, which is `begin_step()` or the first forward pass with gradients. No value of its own counts before that.

## Test

`test_a_restart_that_is_left_alone_saves_nothing_that_its_set_up_has_loaded`.

## Cost

In such a loop a restart checksums its copy once more.

## Attack

Restarts of whole, sharded and ZeRO replicas came back in plain loops, also after a forward pass in the set-up. With `begin_step()` such a pass did no harm.
Without it, [that pass is taken for the top](a-set-ups-forward-pass-is-taken-for-the-top.md), which brought this bug back, and has caused another in replicas.

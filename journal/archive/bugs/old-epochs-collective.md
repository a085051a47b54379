# The call at an old epoch's end entered a later epoch's collective

## How it showed

`old_epochs_collective_lands_in_another`: a worker that had been given a later epoch's model added its validation loss to the
others' count of frames.

## Cause

Calls are matched by step, place and kind, and that worker was at other lines of the script with the same three.

## Fix

From when the `Loader` leaves the old epoch until the next step's top, its collectives raise `CallMismatch` before they send
anything.

## Test

`tests/pytorch/test_right_weights.py`: `test_the_call_at_an_old_epochs_end_enters_none_of_a_later_epochs`.

## Cost

That worker needs a restart, as the documents already said.

## Attack

The change was read, and no flaw was seen. No variant was run.

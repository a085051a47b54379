# Under Accelerate and Fabric, a validation's `len()` is not the number of its batches

**Fixed** for a `len()` that is taken at the validation. **Open** for one that is kept from an earlier step.

## How it showed

In the attack on [the fix that cuts a validation anew](validation-that-cannot-be-cut-anew.md). Of three workers, one died in a pass of 8 batches. `len(loader)` then
said 12, so `total / len(loader)` was a third too small, and could pass for the best. Before the first pass, and before `model.eval()`, it said 6.

## Cause

Each `len()` cut the loader anew, for the workers that were known by then, even in the middle of a pass. Until a first pass it took the loader for a training one.

## Fix

From a pass until the next pass or step, `len()` is that pass's. A loader that has never been read is taken for an evaluation's.

A number that the script has kept is out of reach, and too small while a worker is gone. Every worker now warns of that. The cut stays, since without it every script's
validations lack samples. Left to try: leave a loader uncut if its length was taken in the set-up. The workers would have to agree on that, since rank 0 alone may print it.

## Test

`test_a_validation_has_as_many_batches_as_its_len_says`, whose case `kept` is expected to fail.

## Cost

None.

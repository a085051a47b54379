# Under Accelerate and Fabric, a validation's `len()` is not the number of its batches

**Fixed** for a `len()` that is taken at the validation. **Given up** for one that is kept from an earlier step.

## How it showed

In the attack on [the fix that cuts a validation anew](validation-that-cannot-be-cut-anew.md). Of three workers, one died in a pass of 8 batches. `len(loader)` then
said 12, so `total / len(loader)` was a third too small, and could pass for the best. Before the first pass, and before `model.eval()`, it said 6.

## Cause

Each `len()` cut the loader anew, for the workers that were known by then, even in the middle of a pass. Until a first pass it took the loader for a training one.

## Fix

From a pass until the next pass or step, `len()` is that pass's. A loader that has never been read is taken for an evaluation's.

A number that the script has kept is out of reach, and too small while a worker is gone. Every worker now warns of that. The cut stays, since without it every script's
validations lack samples.

**Given up**, after two attempts on 24 samples in batches of 2, with one of three workers gone. The kept length is 4, and the pass has 6 batches.

- A loader whose length was taken in the set-up was left uncut. It had 4 batches, and only 16 samples. That is the older bug again, for every script that prints the length.
- Its batches were made larger, so that 4 held all 24 samples. A loader of single samples of unequal length, which runs today, then raised in its collation and ended the job.
  Larger batches may also not fit in memory, and change a score that depends on the batch.

There is no third way. `len()` returns a plain `int`, whatever `__len__` gives, so its use cannot be seen. A script that divides by it needs as many batches as before. One that
only prints it needs all the samples, in batches of the size that it chose. With fewer workers no pass has both. An error at `len()` would meet every progress bar,
and one at the pass would end the job at a death, against P83.

## Test

`test_a_validation_has_as_many_batches_as_its_len_says`, whose case `kept` is expected to fail.

## Cost

None.

# A validation that is dealt anew had the wrong labels, or a batch twice in the script's own sum

**Fixed**, by errors, for a plain `zip` and for a sum over the workers under `no_grad()`. The rest is **given up**. The attack on
[the fix for a lost worker's samples](validation-that-cannot-be-cut-anew.md) found it.

## How it showed

Each rank zipped its prepared loader with a list of its own labels. Once a worker was gone, up to 4 turns of 4 had other samples' labels, whether it went before
the pass or in it. A script that gathered in each turn, and also counted its samples for a sum after the loop, had 54 of 48.

## Cause

The others are dealt other batches, and a list of the script's is not. When Accelerate loses a worker in a turn, the rows after the gap are read again.

## Fix

A pass that is dealt anew asks the garbage collector whether a `zip` holds it, before it gives a batch. If that has anything but counters and other prepared
loaders, it raises `Unsupported`. After a loss in a turn, if gradients are off, the next sum over the workers with gradients off raises `WorkerMissing`, which a script may catch.
A sum of zeros passes, and so does `check_trigger()`.

## Why no one rule makes every validation right

Three scripts make the very same calls: they gather in each turn. The first only joins the rows, and must survive a loss (P83). So ringsum cannot raise on any of them. The second
matches the rows with the dataset by position, as Hugging Face's example for question answering does. The third takes its labels from its rank's list by index.

| after a loss | the first | the second | the third |
|---|---|---|---|
| leave the samples out | lacks them | wrong pairs, or an error | lacks them |
| read them after the worker's own | right | wrong pairs | an error |
| deal the rest anew, as now | right | right | wrong pairs, or an error |

Every row has a wrong answer, and the last has the rarest. So undoing the fix would be worse than keeping it. Holding back the rows after the gap would read no batch
twice, but `pad_across_processes` has given them another length than the next turn's. A roll call at the end of a loop without gathers is the second row. It
also makes [a kept `len()`](a-validations-len-is-wrong.md) wrong in more jobs. If every worker read all the samples, a sum that is divided by the dataset's or the world's size would be wrong with no fault.
These three were reasoned, and not run.

Also given up: a mean or a gather of the script's own total. Ordinary scripts, the example among them, make one of their training loss just there.

## Test

`test_a_validation_goes_on_with_a_lost_workers_samples[both]` and `test_a_validation_without_a_worker_gives_no_batch_anothers_labels`, whose case `in-index` is expected to fail.

## Cost

A death ends a job that zips such a loader with something that does not depend on the rank, such as noise. A death inside a loop that gathers ends a job that then makes an unrelated
sum under `no_grad()` before its next step or save, and catches nothing. While a worker is gone, each pass walks the heap once.

## Attack

A tester of this fix found that at first any sum raised. One kill in a validation then ended, before its save, a job that summed its training loss or had set `set_trigger()` (P83).
The error is now kept to sums with gradients off: `test_a_loss_in_a_validation_ends_no_job_that_then_sums_a_flag_or_its_training_loss`.
A validation's total that is summed with gradients on makes the same call as that loss, and is **given up**: `test_a_validations_total_that_is_summed_with_gradients_on_has_no_batch_twice`.

Another tester tried that narrowing with `dist.all_reduce`, `reduce` and `collectives.sum`, under `no_grad()` and `inference_mode()`. In all six jobs the flag and the training loss passed, the total raised, and the next validation was right.

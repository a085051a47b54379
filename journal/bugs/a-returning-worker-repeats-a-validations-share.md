# Under Accelerate and Fabric, a returning worker adds a validation's first share a second time

**Fixed.**

## How it showed

In the attack on [the fix that cuts a validation anew](validation-that-cannot-be-cut-anew.md). Of three workers, one was frozen until it was evicted, and woken. While it
replayed, `accelerator.reduce()` counted half of the 24 samples twice, in one validation after another. Nothing said so.

## Cause

A worker that missed the last step reads the first worker's share, so as to make as many calls. Gathers left it out. A sum through `torch.distributed` did not, once it had been admitted.

## Fix

From that pass until the next step it only listens, as under `EvalLoader`.

## Test

`test_a_worker_that_has_just_returned_adds_no_repeats_to_a_validations_sum`. The first case, with four freezes in 100 steps, now has no wrong count.

## Cost

Until that step, a broadcast from that worker raises, as it did while the worker was gone.

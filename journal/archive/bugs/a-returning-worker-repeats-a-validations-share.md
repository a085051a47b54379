# Under Accelerate and Fabric, a returning worker adds a validation's first share a second time

**Fixed.**

## How it showed

In the attack on [the fix that cuts a validation anew](validation-that-cannot-be-cut-anew.md). Of three workers, one was frozen until it was evicted, and woken. While it
replayed, `accelerator.reduce()` counted half of the 24 samples twice, in one validation after another. Nothing said so.

## Cause

A worker that missed the last step reads the first worker's share, so as to make as many calls. Gathers left it out. A sum through `torch.distributed` did not, once it had been admitted.

## Fix

From that pass until the next step begins, it only listens to sums and gathers.

## Test

`test_a_worker_that_has_just_returned_adds_no_repeats_to_a_validations_sum`. The first case, with four freezes in 100 steps, now has no wrong count.

## Cost

Until then `dist.all_gather` raises, as it did while the worker was gone.

## Attack

At first it listened to every call until the step was made. So a broadcast from a rank 0 that had come back during the validation ended the job, and the next step's sum of tokens lacked a
worker whose gradient counted. Test: `test_rank_0_broadcasts_and_counts_again_after_a_validation_that_it_listened_to`, which also saves.

Once it listened only to sums and gathers, a bitwise xor had the repeat again. That is fixed: `test_a_worker_that_repeats_anothers_share_adds_nothing_to_a_reduction`.
Six jobs had rank 0 or 2 return, gather a validation, and then save the model, train on, or lose another worker. All were right.

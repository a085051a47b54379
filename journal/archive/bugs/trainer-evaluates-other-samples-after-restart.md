# After a restart, Trainer evaluated some samples twice and others never

## How it showed

`trainer_evaluates_other_samples_after_restart`: under `group_by_length`, about 77 distinct samples of 96.

## Cause

Workers take an evaluation's batches in turn. The order was random, and a restarted worker's generator was not where the others' were.

## Fix

Unless the sampler is sequential, every evaluation uses the first worker's batches. That covers samplers of the script's own too.

## Test

In `tests/pytorch/test_hugging_face_saves.py`: `test_an_evaluation_in_a_random_order_has_each_sample_once_after_a_restart`.

## Cost

One broadcast of the indices for each such evaluation.

## Attack

The fix was read and its test rerun, and no flaw was found. No other variant was run.

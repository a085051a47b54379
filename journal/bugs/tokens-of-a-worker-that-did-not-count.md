# Trainer divides by the tokens of a worker whose gradient did not count

**Open.**

## How it showed

It was a report that `sum_of_the_punctual` estimates a count of tokens. Of two workers with 100 and 300 tokens, the second dies in its forward pass.
That step's gradient is half of what DDP gives the first alone. All workers agree, and the direction is right.

## Cause

The count comes before the forward pass, and the step's members are known only after the backward pass. Where the loss is known to be a sum over
the count, Trainer's integration weighs gradients instead, which is exact. Of any other loss it does not know how that depends on the count.

## Fix

None tried. Left to try: pass the count as a tensor with a gradient, to learn whether the loss is inversely proportional to it, and weigh gradients if so.

## Test

`test_trainer_divides_by_the_tokens_of_the_workers_whose_gradients_count`, which is expected to fail.

## Cost

None.

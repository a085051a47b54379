# Trainer divides by the tokens of a worker whose gradient did not count

**Fixed** for a loss that is a sum over the count. **Open** for one that has another term too, as with label smoothing, or whose division is compiled, fused or offloaded.

## How it showed

It was a report that `sum_of_the_punctual` estimates a count of tokens. Of two workers with 100 and 300 tokens, the second dies in its forward pass.
That step's gradient was half of what DDP gives the first alone. All workers agreed, and the direction was right.

## Cause

The count comes before the forward pass, and the step's members are known only after the backward pass. Where the loss is known to be a sum over
the count, Trainer's integration weighs gradients instead, which is exact. Of any other loss it did not know how that depends on the count.

## Fix

Each member looks at the last nodes of its loss's graph, to see whether every term is divided by the count. It tells the others that in the step, with its tokens
and its share of the count. If all say yes, the average and the logged loss are multiplied by the members' shares over their tokens. With everyone there that is 1, and nothing is done.

The count is not passed as a tensor with a gradient, as was first planned: that would raise in a healthy script that takes `count // n` or `count.numpy()`.

**Open** for any other loss that uses the count, whose step is left as it was. No one factor fits a sum over the count plus a mean, such as a router's loss.
Label smoothing divides its second term by a multiple of the count, which is not recognized.
Left to try: discard such a step as one that overflowed, and make it again with the members' count.

## Test

`test_trainer_divides_by_the_tokens_of_the_workers_whose_gradients_count`, `test_a_loss_is_known_to_be_divided_by_the_count_only_if_all_its_terms_are`, and
`test_a_step_that_loses_a_worker_has_the_gradient_and_loss_of_the_rest`, whose case `both` is expected to fail.

## Cost

Trainer's steps carry three more floats, so its workers cannot mix with those of an earlier release. Where tokens are counted, each backward pass first reads a number from the device.

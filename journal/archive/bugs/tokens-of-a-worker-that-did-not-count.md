# Trainer divides by the tokens of a worker whose gradient did not count

**Fixed** for a loss that is a sum over the count, and for Trainer's label smoothing. **Given up** for one that has another term too, or whose division is compiled, fused or offloaded.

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

Label smoothing divides its second term by the count times the classes. So under Trainer's own `LabelSmoother`, and only there, a multiple of the count will do.

**Given up** for any other loss that uses the count, whose step is left as it was. No one factor fits a sum over the count plus a mean, such as a router's loss.

- **Tried discarding the step and making it again**, on four workers at the default 2 bits. The members are known only once the step has committed, so it cannot be refused, and its
  average has delivered the old residuals and left new ones. After a flush, all that had been applied was off by 0.54 of a step's gradient, against 6e-7 with no discard.
  The bug costs a share of one term: under 1% when one of 256 workers is lost, even if that had three times the others' tokens.
- **The count cannot be made to hold.** It is needed before the backward pass, and a worker may die after any roll call. Waiting for the one that was counted would stop the job at a death.
- **An error** in that step would end the job at a death, against P83. One at the start would refuse every model with a router, against P82.

## Test

`test_trainer_divides_by_the_tokens_of_the_workers_whose_gradients_count`, `test_a_loss_is_known_to_be_divided_by_the_count_only_if_all_its_terms_are`,
`test_a_step_with_smoothed_labels_has_the_gradient_and_loss_of_the_workers_left`, and
`test_a_step_that_loses_a_worker_has_the_gradient_and_loss_of_the_rest`, whose case `both` is expected to fail.

## Cost

Trainer's steps carry three more floats, so its workers cannot mix with those of an earlier release. Where tokens are counted, each backward pass first reads a number from the device.

## Attack

Healthy jobs of three workers had the weights and logged losses of Trainer on Gloo, with tied weights, unequal tokens, three batches to a step and a short last step. The loss was in turn
checkpointed, offloaded, divided in place, in bfloat16, and joined by a mean. So it was with batches that had no label, and with a stream. Nothing was found.

Label smoothing is recognized with a million tokens and 51,865 classes, since Trainer's count is an integer. Its test also passes under Transformers 4.57.

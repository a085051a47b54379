# Widening: more bits while steps are uneven

**The problem.** A step's error is in proportion to its size, and comes back in the next few steps. With [length buckets](bugs/length-buckets-cost-accuracy.md), [two tasks](bugs/a-larger-task-drowns-a-smaller.md)
or [two optimizers](bugs/optimizers-get-each-others-error.md), those are often far smaller. Clipping, or the second optimizer, then gives that noise the weight of a gradient.

| option | on length buckets, above float32 | against |
|---|---|---|
| a7a2fd91 | 1.4%, at 12x | |
| The gradient's norm as the step's weight | 0.8%, at 19x | The norm is known only after the backward pass, which the sum overlaps. |
| Rescale residuals to each step's norm | 0.1%, at 19x | The same, and sums no longer add up to the gradients. |
| Each hop picks its own width, in the large step itself | not built | It would spend bytes on large steps only. But messages' lengths are fixed before a step. |
| **A width for each tensor, from past results** | 0.1%, at 6x | Chosen. Small steps pay too, and the first few falls are not covered. |

## The rule

A width must come from results alone, since a worker that replays a step has nothing else. [`widening.rs`](../crates/codec/src/widening.rs) has the numbers.

- **Falls.** The mean ratio of one sum's energy to the next is how much more old error the average step gets. A leaky sum of that ratio widens a tensor once the mean is above 3. The worst recent fall sets the width.
- **Measured error.** Gradients that cancel between workers give a steady sum and a high error, which only the votes can show. A member that sees it asks for bits in its next message, so that the request reaches the result.
  The tensors take turns by the codec's count of steps, and no request outlives a flush, so a resume has the same bits. A job in lockstep [makes no requests](bugs/a-reset-link-changes-a-widened-jobs-bits.md).

The state takes four bytes a tensor. They were the upper half of a count of steps, so saved states keep their length, and old ones load as never widened.

## What it gains, and costs

One transformer layer on text, 4 workers, AdamW. The figure is the loss above float32's, of the smaller task where there are two. Seeds 21 to 25 were run once, after the rule was fixed.

| | a7a2fd91 | now, by seed | mean | compression, before and now |
|---|--:|---|--:|---|
| length buckets | 1.4% | 0.33, 0.10, 0.19, -0.44, 0.23 | 0.08% | 12x, 6.2x |
| two tasks, with clipping | 3.2% | 0.23, 0.29, -0.04, 0.08, 0.25 | 0.16% | 10x, 6.6x |
| two optimizers | 8.7% | 0.25, 0.09, 0.14, 0.20, 0.31 | 0.20% | not measured; 65% of the values have 8 bits |

Steady training keeps its bytes. These are the gate's small models on 8 members, with seed 301:

| | a7a2fd91 | now |
|---|--:|--:|
| AdamW, speech | 17.10x, loss 2.6446 | 17.08x, 2.6435 |
| AdamW, text | 21.09x, 2.2565 | 21.06x, 2.2602 |
| SGD, speech | 17.12x, 2.7063 | 17.09x, 2.7079 |

## What failed

[Long turns](bugs/long-turns-are-not-widened.md) are still missed.

| tried | result |
|---|---|
| One bit fewer for a widened tensor | 7.6x. On seeds 11 to 15 the buckets had 0.07%, but the two tasks 0.45%, too near the target of 0.5%. |
| No fixed 8 bits for shared parameters | 1.1% on one seed, though widening began in step 4. |
| Counting falls only in ordinary steps | Steps that alternate 8-fold were not widened in 40 steps, since flushes hid most falls. A flush that follows a rise now counts too. |

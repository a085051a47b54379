# Widening: more bits while steps are uneven

[Two accounts](../two-accounts.md) replaced this mechanism. The tag `learned-scales-codec` has its code.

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

A width must come from results alone, since a worker that replays a step has nothing else. `widening.rs` has the numbers.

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

## Slow swings

That rule missed [long turns and sorted batches](bugs/long-turns-are-not-widened.md). So `swings.rs` also follows each tensor's highs and lows.
Sums that fall 16-fold in energy and come back within 250 steps get the bits that this range needs. A level counts once two ordinary steps in a row have reached it.

| option | against |
|---|---|
| Pressure from each large flush, which leaks slowly | Not built. A gradual fall causes no flush. |
| Widen at the first fall | Not built. Its error is made by then, and every job's start would pay. |
| Widen only the high steps | Not built. The first of them would be narrow, and a wide step drains little of its error. |
| Nine more bytes a tensor in the saved state | Built, and dropped. `Job` and `ringsum_state` tell whose a state is by its length, so a7a2fd91's would not have opened whole. |
| **Five bytes in place of the last digits of the tensor's peak** | Chosen. The limit for outliers is now good to one part in 4,096. |

These are the two clipped tasks again, 16-fold apart, for 800 steps. The figure is the smaller task's loss above float32's, on seeds 0 to 2. Tasks of equal size have 0.1 to 0.3%.

| steps in a turn | before | now, by seed | mean | compression |
|--:|---|---|--:|--:|
| 10 | not run | 0.00, 0.57, 0.42 | 0.33% | 6.8x |
| 25 | 1.2, 1.7, 1.5 | 0.25, 0.19, 0.50 | 0.31% | 7.4x |
| 100 | not run | 0.38, 0.21, 0.21 | 0.27% | 7.8x |

With this rule too, the steady AdamW models above get 17.06x on speech and 21.05x on text.

## What failed

| tried | result |
|---|---|
| One bit fewer for a widened tensor | 7.6x. On seeds 11 to 15 the buckets had 0.07%, but the two tasks 0.45%, too near the target of 0.5%. |
| No fixed 8 bits for shared parameters | 1.1% on one seed, though widening began in step 4. |
| Counting falls only in ordinary steps | Steps that alternate 8-fold were not widened in 40 steps, since flushes hid most falls. A flush that follows a rise now counts too. |
| Counting swings from a job's first step | One of the gate's steady models had 34% of its values widened from step 39. So a swing that ends in the first 100 steps does not count. |

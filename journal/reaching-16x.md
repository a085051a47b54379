# Reaching 16x without names

The aim was 16x, and 2 bits gave 14.2x at 256 workers. [Earlier](fewer-bits.md), 1 bit for attention's inputs reached
16x for free, but needed the tensors' names, and a convolutional net has no such tensors.

## Where the bytes go

A value makes 255 hops in and 255 out. The result has 2 bits. The hops in have 2.33 on average, since the outer rings
get more. Scales add 0.06 each way. That is 4.45 bits, or 14.4x, and framing takes about 1% more. So half a bit had to go.

A hop's error is a share of the energy that it carries. For independent gradients, worked out by hand:

| half a bit from | one step's error |
|---|--:|
| nothing | 0.36 |
| a quarter of the tensors at 1 bit | 0.77, and 2.1 in those |
| **the 128 hops that carry one gradient, at 1 bit** | 0.64 |
| three levels in place of four, on most hops | about 0.55, with new SIMD code; not built |

Narrow first hops need no names, treat all tensors alike, and matter less when workers' gradients agree.

## What training said

AdamW, about 2e6 values, 32 workers, tuned as the gate is, seeds 1 to 5. Percent above float32's loss, ± 0.06 or less.
*Small* is biases, gains, positions and the input layer, at 4 bits.

| | compression | speech | text |
|---|--:|--:|--:|
| 2 bits | 14.5x | 0.23 | -0.06 |
| attention's inputs at 1 bit, by name | 16.3x, 15.9x | 0.13 | -0.23 |
| narrow first hops | 16.5x | 0.36 | 0.01 |
| **that, and small** | 16.3x | 0.22 | -0.05 |
| that, and the output layer at 3 bits | 15.8x, 15.1x | 0.16 | -0.14 |
| 1 bit, and small | 25.9x, 26.3x | 0.55 | 0.16 |
| that, and the output layer at 2 with narrow first hops | 25.3x, 24.5x | 0.48 | -0.04 |

Names are still better than our rule, and `tensor_bits` still takes them. The small tensors were worth more than we
expected, but narrowing only the innermost hops gives 16.2x at 256 workers, which leaves no room for them or for framing.
So the 32 hops that carry four gradients lose a bit too, from 3 to 2: 16.7x, and a measured error of 0.81.

Spare bits go to the *shapes* that hold the fewest values in all, and not to the smallest tensors. Hidden matrices repeat
and the ends do not, so that finds the ends without names, and needs no tie-break among equal tensors. They get 3 bits
and not 4, so that more of them fit. We did not train with each of those two changes alone.

The first version let each tensor ask for narrow hops. With two levels a hop would have needed two widths, so it became
one flag of the plan, and a tensor with a width of its own simply never goes below it. We did not build a rule that adapts: it
would be more state for replay and joiners, and one step's error [does not predict harm](a-wider-gate.md).

The rule was fixed before any run on seeds from 101, and before any compressed run of a convolutional net, a large batch, another optimizer or the two
largest recognizers. On fresh seeds it was not free, as the table had suggested. The smallest speech model went from 0.15 to 0.28, and SGD
with a large batch from 0.30 to 0.42, which fails the gate.

## The recognizer

The first one spelled letters, and took hundreds of steps to hear anything but blanks. Phones, less noise and small initial branches cured that.
It is in JAX, since `vmap` gives each worker's gradient.

With a warm-up of 10%, float32's best on one seed, narrow hops "beat" float32 by 1.2% ± 2.6 over five seeds. One float32 seed had gone wrong,
and on the other four we lost. At 40%, float32 is as good and steadier, and the gap is plain: 3.9% at the default, 3.0% at `bits=2`, and 1.2% at 3
bits. **So the loss of a small model that predicts acoustic units was a poor guide**, and had been for the old default too.

## Cancelling the lower rate

Error `e` inflates Adam's second moment by `1 + e`, which suggests `sqrt(1 + e)` times the rate: 1.3 at 16x, and 1.7 at 24x.

| gap at float32's rate, and at a higher one | factor | |
|---|--:|--:|
| recognizer, 0.9e6 values, 16x | 1.25, 1.5 | 3.9 to 1.2, -0.6 |
| recognizer, 21e6 values, 16x | 1.25 | 2.2 to -1.1 |
| recognizer, 0.9e6 values, 24x | 1.5 | 9.1 to 1.7 |
| speech, 16x (tuning seeds) | 1.28 | 0.22 to 0.15 |
| speech, 24x, small and wide | 1.5 | 0.69 to 0.45, 0.51 to 0.32 |
| **text, 16x (tuning seeds)** | 1.28 | **-0.05 to 0.07** |
| text, 24x, wide | 1.5 | 0.28 to 0.20 |
| **text, 24x, small** | 1.5 | **0.28 to 0.47** |

Float32 itself gained 0.9 at 1.25 times the smaller recognizer's rate, so some of that is only a finer grid.

The factor nearly cures the recognizer, takes a third off speech, and can harm text. It cannot help SGD, which has no second moment. Nor can
the codec do it, since Adam ignores a gradient's scale. So it was advice in the docs, until [the holdback](the-holdback.md) showed that the codec can.

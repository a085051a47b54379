# A wider gate, and the case that it misses

The gate was AdamW, one batch size and at most 2e6 values, and there was harm just outside it. It now has
three optimizers, two batch sizes, 8 to 256 workers and up to 20e6 values: [the tables](../docs/accuracy.md).

## The harness

We kept the NumPy model with its hand-written backward pass. JAX would have been shorter, but `make test`
would then need it, and a worker's several sequences turned out to be one reshape. The convolutional net trains
on the speech task. On a small image set, we expected one seed's loss to vary too much for a standard error of 0.1%.

A float32 sum does not depend on the number of workers, so all rows of a case share their references. A run at
20e6 values through 32 members takes 12 minutes of 8 cores.

## Our model is too forgiving

Twice our gate passed and the outside model, which [found the fault with Muon](bits-for-muon.md), did not. The second
time was large batches. Ours, at 8 times the batch, showed no gap at all. But it goes over its text 12 times, and
cut to 250 steps its seeds varied too much to say (0.12 ± 0.17 at the best of three rates). The outside model at width
128 and 24,576 tokens a step, through 32 real members, with AdamW on text and three seeds:

| | gap |
|---|---:|
| 2 bits, at rates of 0.003, **0.006** (float32's best) and 0.012 | 0.67 ± 0.15, **1.01 ± 0.09**, 0.74 ± 0.37 |
| feedback 0.5 | 0.74 ± 0.06 |
| feedback 1 | 0.55 ± 0.09 |
| 3 bits | 0.10 ± 0.23 |
| 4 bits | -0.02 ± 0.11 |
| float32, 10% fewer steps | 1.20 ± 0.24 |

Speech at the same batch lost nothing: -0.10 ± 0.13 and 0.07 ± 0.19 at two rates.

**Most of this was the short warm-up.** With a long one and the best rate, [2 bits lose 0.14](archive/accuracy-studies.md#large-batches). Our reading at the time was that a large batch has little noise of its own, so that ours is no longer
hidden in it, and that more feedback helps because momentum then cancels more of ours. But full feedback does not
reach the gate, and costs up to 0.4% at small batches in the outside measurements. 3 bits reach it, and would cost every
job, speech included, 45% more bytes. A warning would need a sign of the harm, and one step's error is none: it was 0.25 here, and
0.35 in a run at the small batch.

What to try next: more text in our own benchmark, so that it has this case; feedback that rises as workers'
gradients agree, which the votes can now measure; and noise shaping, which cured Muon.

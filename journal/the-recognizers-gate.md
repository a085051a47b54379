# The recognizer's gate, on seeds that were chosen first

Seeds 101 to 116 have been looked at after each change to the codec, so they are no longer fresh. The gate's next run takes **seeds 201 and up**, as many for each row as
the row has today: 201 to 216, 201 to 208, or 201 to 206. This was written before any of them had run. Each runs once. No default was changed for them.

## The result

The first row, AdamW for 2,048 steps, gave **+0.57% ± 0.46** on its 16 seeds, against a limit of 1%. The codec was no better than when the same row gave +1.01% ± 0.44, so that is luck
of the seeds. Together they give 0.8% ± 0.3. Its validation loss rose by 0.57% ± 0.43. None of the 16 runs wrote off a stale residual.
The row with ten flushes gave **+0.57% ± 0.62** on its eight.

[The guide](../docs/accuracy.md#a-speech-recognizer) lists the rows that have finished. **The whole gate has not run**, and we expect the row with ten resumes to be over the limit.
`make accuracy STUDY=recognizer OPTIONS="--first-seed 201"` runs it.

The later seeds do not replace the first. With no option the gate runs seeds 101 and up, and its last result on those is a failure.
It has not run on either set since [widening](archive/widening.md) and [even blocks](archive/even-blocks.md), for which four cores were free for two hours.

## What it costs

The six gated rows and their references would take about 45 core-hours, by an estimate from the first row. We had about 15, in the idle time of a shared Xeon.

| one core, 0.91e6 values | ms for an utterance's gradient |
|---|--:|
| JAX 0.10.2 as it comes | 26 |
| `XLA_FLAGS=--xla_cpu_prefer_vector_width=512` | 21 to 28 |
| that, and `--xla_cpu_experimental_ynn_fusion_type=` | 11 to 14 |
| that, and the depthwise convolution as a sum of slices | the same |

With both flags a step at 16x takes 0.62 s, of which the ring has 0.21, so a run takes 21 core-minutes. They change only rounding. The first 12 float32 runs began before we found them.
They are not in the Makefile, since JAX is not pinned and one is experimental.

A later try at the rows with ten flushes and ten resumes, again in idle time, was stopped at about half of each run or less. It gave no result. The runs with flushes were then begun again, and took over 25 core-minutes each.

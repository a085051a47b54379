# Checks of the codec after widening and even blocks

These ran once each, with the codec as it now is.

**Loss above float32's,** on 4 workers, with the new seeds 41 to 45. The target is a mean within 0.5%.

| job | by seed, in % | mean | compression |
|---|---|--:|--:|
| columns that wake, worst loss | 0.00, -0.01, 0.04, -0.07, -0.01 | -0.01% | |
| the same, last loss, at a constant rate of SGD | 0.75, 0.56, 0.62, 0.59, 0.62 | **0.63%** | |
| a table with a dense column | -0.01, -0.01, 0.01, 0.01, 0.02 | 0.00% | |
| two optimizers | 0.25, 0.24, 0.13, 0.15, 0.27 | 0.21% | |
| two tasks, with clipping | 0.08, 0.28, 0.18, 0.26, 0.06 | 0.17% | 6.5x |
| length buckets | -0.03, 0.06, -0.14, -0.08, 0.17 | 0.00% | 6.2x |

Slow swings had time for only four seeds. The first two, 31 and 32, ran before the last change to even blocks.

| job | by seed, in % | mean | compression |
|---|---|--:|--:|
| turns of 25 steps | 0.40, 0.18, 0.26, 0.58 | 0.36% | 7.3x |
| buckets sorted upwards | 0.37, 0.30, 0.52, 0.30 | 0.37% | 6.8x |
| buckets sorted downwards | 0.73, 0.47, 0.67, 0.42 | **0.57%** | 6.8x |

We guess that their gap comes from the steps before they are widened, about 150 of 1,000. That was not tested.

**Steady training.** The gate's AdamW on speech, through 32 members with seed 301, has 16.38x and a loss of 2.6449. At caf6ff9d it has 16.40x and 2.6460.

**The GPU.** The emulated kernel has the CPU's bits. No real GPU could be had, so even blocks have never run on one.

**Drawn tensors.** `SEEDS=5000..7000 cargo test --release -p ringsum-codec changing -- --nocapture` draws 2,000, some on 256 workers. All pass. The worst error over 20 steps was 0.93 times the sums' energy.
On real processes, the first checker's worst error with the seed that had given 3.9 is now 1.3.

**Saved states.** Those of ace43432 and a7a2fd91 load, and give the bits that their jobs went on with, in the tests. An independent check found that a sparse table's differ, in 2 states of 5. That is not traced.

**Not done.** [The recognizer's gate](../the-recognizers-gate.md), and a timing against a7a2fd91.

# Taking the error out of Adam's second moment

**The problem.** Our gates train cross-entropy near its best rate, and passed. A black-box check of 02a09384 tried other plain recipes at the defaults. A GAN ended at four times float32's distance, and others lost 3% to 10%, with no warning.

**The cause.** Under Adam, nearly all of it is the error's energy in each value's second moment. With no holdback and the exact sums' moment, eight such tasks ended at most 0.5% above float32.
The holdback offsets only the mean of that energy, and its lag of 50 steps harms games and rare rows.

## The design

1. **Under Adam, nothing is held back, and the error is taken out of `exp_avg_sq` after each update.** Tile headers already say what share of a tile is error. Decoding adds those up for each tensor, with no rounding, so every member and every replay has the same number. That share of each tile of `.grad` is spread as the codec's scales would spread it.
2. **Scales follow norms fully below 2^-4.5**, down to 2^-12.
3. **A tile with zeros takes the finest grid that fits a full tile's bytes.** A model of up to 4,096 values has 8 bits.
4. **Nothing is held back in a tile that is over an eighth zeros.**

The correction follows the update, since a closure makes the gradient inside it, a scaler may skip it, and `.grad` is then clipped and unscaled. One object serves `Job`, `DataParallel`, the hooks, replicas and the frameworks. It meets each optimizer at its first update, and so also finds ZeRO's inner one, and one that the hook was never given.
It keeps nothing between updates, so no checkpoint or copy changed.

A `.grad` that adds up n sums, as under `two_rounds`, has between 1/n and all of their ratio of error. We take 1/√n. With wholly unrelated halves that leaves the moment 23% high. Measuring it would take another pass, with the same bits on every worker.

### The bound

The first prototype gave NaN under Adam's own weight decay, and blew up on masked gradients at betas of (0.9, 0.9). So no limit now relies on the estimate:

- Nothing is taken out where `.grad` is zero.
- A correction is at most 0.7 of the square that the update added, plus a part *f* of the moment. Under Adam's weight decay, the square is of `.grad` plus the decayed weights, less the most that one update can have moved those.
- *f* is at most 0.1, and at most 1 − β₁/√β₂.

The moment is then at least a running mean of squares with weights 0.2 (1 − β₂) (β₁√β₂)^k. By Cauchy-Schwarz, |m|/√v is at most √10 times Adam's own worst case, for any gradients. A test draws settings and edits of `.grad` against that.

## Results

Through `Job`, with standard errors. The plain recipes have four workers, and seeds from 501, which chose nothing. Their figures for 02a09384 are of the prototype's form of the same tasks, on three seeds.

| plain recipe | 02a09384 | now | seeds | compression |
|---|--:|--:|--:|--:|
| gan | 4 to 6 times | 0.85 ± 0.09 times | 5 | 6.5x |
| autoencoder | +8.5% | -0.22% ± 0.30 | 5 | 16.1x |
| units | +6.1% | -0.14% ± 0.07 | 5 | 19.4x |
| languages | +5.9% | -1.58% ± 0.21 | 5 | 16.0x |
| lora | +2.6% | -0.07% ± 0.21 | 5 | 11.5x |
| rare-rows | +3.2% | 0.00% ± 0.01 | 4 | 21.6x |
| rare-rows-sgd | +2.6% | +0.01% ± 0.04 | 4 | 17.3x |
| one-row | +6.1% | 0.00% ± 0.00 | 4 | 1.4x |
| images | +10.0% | +0.45% ± 0.18 | 5 | 16.6x |
| predictor | -0.3% | +0.44% ± 0.15 | 5 | 15.9x |
| spectra | +3.0% | +0.64% ± 0.34 | 5 | 16.9x |
| steep-sgd | 8.8 times | 8.69 ± 0.13 times | 4 | 15.0x |

**Power spectra miss the aim of 0.5%, and steep SGD is not mended.** Images and the predictor are only just within it, and on seeds 1 and 2 they gave +1.1% and +0.8%. The predictor is worse than it was: at its best rate, the holdback had also smoothed its noise. An independent check found +0.67% for it at betas of (0.9, 0.95), where 02a09384 had -0.02%.

These are the rows of `make job-accuracy`, on eight workers, with seeds from 401 and float32's best rate. The earlier runs are of ee6adfe1, whose codec 02a09384 has. Float32's are the committed ones.

| task | 02a09384 | now | seeds | compression |
|---|--:|--:|--:|--:|
| steady | +0.10% ± 0.05 | +0.11% ± 0.06 | 4 | 15.9x |
| sgd | +0.10% ± 0.03 | -0.08% ± 0.02 | 4 | 15.9x |
| buckets | -0.04% ± 0.03 | +0.06% ± 0.02 | 4 | 16.0x |
| unclipped-buckets | -0.07% ± 0.07 | +0.11% ± 0.07 | 4 | 16.0x |
| random-turns | +0.34% ± 0.09 | -0.02% ± 0.04 | 4 | 15.9x |
| long-turns | +0.50% ± 0.10 | +0.16% ± 0.08 | 3 | 15.9x |
| two-optimizers | +0.35% ± 0.05 | +0.10% ± 0.06 | 3 | 15.9x |
| spikes | +0.12% ± 0.03 | +0.04% ± 0.04 | 3 | 15.9x |
| huge-spikes | +0.10% ± 0.04 | +0.06% ± 0.03 | 3 | 15.9x |
| table | +0.03% ± 0.05 | +0.11% ± 0.03 | 3 | 26.5x |
| speech | +0.06% ± 0.03 | +0.01% ± 0.01 | 3 | 16.4x |
| speech-buckets | -0.14% ± 0.05 | +0.04% ± 0.02 | 3 | 16.4x |
| speech-spikes | +0.04% ± 0.03 | +0.02% ± 0.01 | 3 | 16.4x |
| noise-floor | -0.39% ± 0.01 | -0.49% ± 0.00 | 3 | 17.1x |

Not run: those rows at 0.7 of the rate, `make accuracy`, the recognizer's gate, and Whisper's fine-tune. They need about 100 core-hours, and we had about five.

### What it costs

`python -m benchmarks.moments`, on one core of a busy EPYC with AVX-512:

| ns a value | fused AdamW | plain AdamW | the correction |
|---|--:|--:|--:|
| 16 of 1024 x 4096 | 0.85 | 2.73 | 0.81 |
| 64 of 768 x 768 | 0.88 | 2.56 | 0.52 |
| 2,000,000 x 16 | 0.66 | 7.32 | 0.42 |
| 1,000 of 32 x 32 | 7.61 | 34.83 | 8.76 |

In PyTorch's operations it took 1.9 ns, and the kernel's first form 1.6, since its inner loop was compiled as scalar code. The kernel uses as many threads as PyTorch does.
A GPU runs the same formula in about 35 of PyTorch's operations for each tensor. That has been checked against the kernel on a CPU, and has not been run or timed on a GPU.

Full tiles have the same bytes as before. Sparse jobs give up their surplus.

## The options

These ran in a model of the codec, which has Gaussian noise in place of the rotation and the grid. Its baseline is within 0.6 points of the real one. Figures are percent above float32, on two or three seeds, with standard errors of 0.1 to 1.

| each change alone | table | features | GAN, times | autoencoder | languages | images | text |
|---|--:|--:|--:|--:|--:|--:|--:|
| 02a09384 | 3.3 | 6.3 | 3.3 | 8.2 | 6.1 | 10.3 | 0.06 |
| change 1 | 1.9 | 6.4 | 0.9 | -0.3 | -0.2 | 1.9 | 0.06 |
| change 2 | 3.4 | 0.7 | 3.3 | 8.3 | 6.0 | 10.5 | 0.05 |
| change 3 | 0.2 | 6.1 | 3.5 | 8.2 | 6.1 | 10.1 | -0.07 |
| no holdback, and the rate times √(1 + error) | 0.8 | 7.0 | 1.0 | -0.4 | 1.4 | 8.0 | 0.15 |
| up to rank 4 out of each tile | 3.3 | 6.1 | 3.5 | 2.1 | 1.9 | 5.1 | -0.03 |
| a bit more for 100 steps | 2.5 | 4.0 | 3.8 | 4.4 | 3.6 | 4.7 | 0.05 |

A higher rate cost tuned tasks 2% to 10%. Spreading the error over whole tensors cost speech 0.36%. Fading the holdback when steps agree left the GAN at 3.5 times. No figure that a step could report told harmed tasks from unharmed ones, so there is no warning.

### Images and power spectra

The prototype left both near 2%. We blamed the estimate, but most of it was the limit: a quiet value's error can be many times its own square.

| all four changes, with | images | spectra |
|---|--:|--:|
| at most 0.5 of the square and 2 moments, and a knee at 2^-3 | 2.0 | 1.3 |
| that, and a bit more for 100 steps | 1.6 | 1.5 |
| that, but each tile's own error and scales | 1.3 | 1.5 |
| that, but scales of norms to the power 0.88 | 2.6 | 2.4 |
| 0.7 of the square and 5 moments | 0.4 | 1.3 |
| 0.7 and 10 | -0.1 | 0.9 |
| 0.7 and 5, and a knee at 2^-4, or 2^-5 | 0.4, 0.4 | 0.7, 0.7 |
| **0.7 and 8, and a knee at 2^-4.5** (five seeds) | 0.1 | 0.4 |
| that, with twice the feedback | 0.3 | 0.4 |
| the exact sums' moment | 0.1 | 0.4 |

So wider early steps gain little here, and would break 15x in every short run.

### SGD

| | near its highest rate | text | noise floor |
|---|--:|--:|--:|
| **as it is** | 8.4 times | 0.05 | -0.5 |
| no holdback | 12.7 times | 0.02 | 6.1 |
| `feedback=1` | 82 | 0.10 | |
| `early_steps=50`, `feedback=1` | 22 | 0.08 | -0.3 |
| `early_steps=30`, `feedback=1` | 12 | 0.18 | -0.3 |
| `early_steps=0` | 13 | 0.56 | -0.5 |
| `early_steps=0`, `feedback=0.5` | 7.3 | 0.60 | |
| one more bit for 100 steps, or two | 12, 4.3 | | -0.5 |
| one more bit, `early_steps=0`, `feedback=0.7` | 2.4 | | -0.5 |

Nothing mends it, so [it stays open](bugs/sgd-near-its-highest-rate-blows-up.md). `early_steps=50` with `feedback=1` would soften it at little cost. It has not been tried on spikes, buckets or deep trees, and so is no default.

A lone SGD keeps the holdback, for its noise floor. Beside Adam it loses it, and beside a second SGD, since the two may play a game. At first any two optimizers did, which took two Adams of another package from 9% to 18% on images.

### Where the optimizer is unknown

With changes 2 to 4, and Adam left uncorrected:

| | GAN, times | autoencoder | features | languages | images | spectra | LoRA | table | predictor |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| **the holdback** | 4.0 | 8.2 | 1.4 | 5.9 | 10.3 | 2.7 | 3.0 | 0.2 | -0.2 |
| none | 1.0 | 4.9 | 1.5 | 8.3 | 19.4 | 2.9 | 3.0 | 0.2 | 0.3 |

The holdback also wins on text and on SGD, so `join` keeps it. A hook that is given no optimizer assumes Adam, which it corrects when it meets it.
[That choice has a price](bugs/a-hook-without-its-optimizer-loses-the-holdback.md).

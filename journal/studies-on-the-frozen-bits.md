# Accuracy on the frozen bits

**The problem.** The codec's bits are [frozen](freezing-the-format.md), and most of our evidence on accuracy was of earlier builds. All of it would take over 110 core-hours to repeat, and we had 19.

[Later runs](gates-on-the-frozen-bits.md) found the cause of Whisper's gap, and traced the bytes of both checks that fail below.

## The plan

This was committed before any compressed run had ended. Every run is of ee6adfe1, runs once, and is reported. Within a study, seeds go in rising order, so where the time ends does not depend on a result.

| order | study | seeds | core-hours for all | given |
|--:|---|---|--:|--:|
| 1 | `make pretrained STUDY=whisper-buckets`, at the best of four rates for float32 on seed 1 | 101 to 105, then 106 to 110 | 4 | 7, with the search for a cause |
| 2 | `make whisper` | its own | 0.5 | 0.5 |
| 3 | `make job-accuracy`, at float32's best rate | 401 to 405 | 2 | 2 |
| 4 | the same at 0.7 of that rate, for the five tasks that 366eaa30 has run so | 201 to 205, which are that build's | 0.8 | 0.8 |
| 5 | the ways to deal batches, on a CTC recognizer | 201 to 205 | 1 | 1 |
| 6 | `make drawn-steps` | draws from 1,000 | 3 | 3 |
| 7 | `make accuracy`, seed by seed over all rows | 101 and up | 50 | 3 |
| 8 | `make accuracy STUDY=recognizer`, the same | 101 and up, then 201 | 45 | what is left |
| 9 | the gap by size, with simulated members | 101 and up | | 1 |

Seeds below 100 are for tuning and for finding causes.

**Added after four seeds of the first study**, which gave +0.27%. On seed 1, the training loss at 16x is that of float32 at about 0.82 of the rate, and float32's curve gives +0.27% there.
If that is the cause, 16x at 1.2 times the rate should end level with float32 at its best. Seeds 101 to 105 test that.
To pay for that, seeds 106 to 110 were dropped, with no result seen. So was all of `make accuracy` after three runs, once a run on 256 members had cost 25 core-minutes.
At 0.7 of the rate the speech tasks take seeds 401 to 405 for both builds, since this machine's float32 does not repeat the older runs' loss. On text it does.

The prices were half the truth: these cores share their execution units, and a test run took most of them for half an hour. [What is left](#what-is-left) has the commands for the rest.

## A pretrained recognizer

[The study](pretrained-recognizers.md) now has duration buckets, and 8 workers with four utterances each, which more than halves a compressed run's cost. On seed 1, float32's loss was 1.003, 0.979, 0.961 and 0.954 at rates of 0.7, 1, 1.4 and 2e-4. At 2.8e-4 it was 0.962.

| percent above float32 at 2e-4 | each seed, from 101 | mean | 95% interval |
|---|---|--:|--:|
| loss | 0.14, 0.12, 0.53, 0.30, 0.45 | **+0.31** | +0.08 to +0.53 |
| word error rate | 0.5, 1.3, 1.7, 1.3, 3.9 | +1.8 | +0.2 to +3.3 |
| letter error rate | 3.0, 2.6, 0.8, 0.8, 2.9 | +2.0 | +0.6 to +3.4 |
| loss, at 1.2 times the rate | -0.06, 0.15, 0.46 | +0.19 | -0.46 to +0.83 |
| word error rate, the same | 1.3, -2.0, 1.1 | +0.1 | -4.4 to +4.7 |
| letter error rate, the same | 1.8, 2.1, 2.6 | +2.2 | +1.2 to +3.1 |

**It misses 0.3% by a hair, and the error rates are measurably worse.** The earlier codec had +0.68% of loss, but on 32 workers and with no buckets, so the two do not compare.

**My prediction looks wrong, and the cause is not found.** The higher rate took those three seeds' loss only from +0.26% to +0.19%, and left the letters as they were. So shorter steps are at most a part of it.
Time ended before seeds 104 and 105. The first start of seed 103 was stopped in its evaluation, with no result, for [another reason](#a-study-that-killed-other-processes).
The next things to try are `--tuning early_steps=0`, which would need only another default, and `--tuning shrink=0`. More bits should mend it, for more bytes. None of them has run.

## Whisper through faults

**`make whisper` failed both times that it ran**, on cores that other studies shared. Its usual step sends 10.5 MB, which is 16.8x. The held-out loss ended at 0.300 and 0.290, against float32's one run with 0.298.

| steps that it found under 15x | first run | second | |
|---|--:|--:|---|
| the usual bytes | 10 | 3 | The check's own error: it took a member that was late, or only relayed, to be out of the ring. After the first run it counts the late ones. |
| 12% to 25% more | 4 | 5 | Most were next to a skipped worker. I guess that a part of the sum was sent again, and did not trace it. |
| 187 MB | | 1 | Just after the resume, as the ring grew from two to four. Probably a copy of the state. |

## Tasks through `Job`

[The guide](../docs/accuracy.md#recipes-through-job) has most rows. The others are unclipped buckets at -0.07% ± 0.07, spikes of 1e4 times at +0.10% ± 0.04, and SGD's noise floor at -0.39% ± 0.01. No step's error passed 0.39.
**Eleven of 14 are within 0.3%.** The three misses are the smaller of two tasks. With the earlier seeds 301 to 305, whose rule was the same, these are their ten seeds:

| | 301 to 305 | 401 to 405 |
|---|--:|--:|
| random turns | +0.23 ± 0.07 | +0.34 ± 0.09 |
| long turns | +0.21 ± 0.08 | +0.50 ± 0.10 |
| two optimizers | +0.57 ± 0.08 | +0.35 ± 0.05 |

| at 0.7 of the best rate, five seeds | 366eaa30 | now |
|---|--:|--:|
| text, AdamW | +0.20 ± 0.05, at 15.8x | +0.03 ± 0.02, at 15.6x |
| text, SGD | +0.03 ± 0.04, at 15.8x | +0.09 ± 0.03, at 15.6x |
| text in buckets | -0.03 ± 0.06, at 5.9x | -0.05 ± 0.05, at 15.7x |
| speech | +0.39 ± 0.02, at 17.5x | +0.09 ± 0.01, at 16.5x |
| speech in buckets | +0.03 ± 0.05, at 12.2x | -0.14 ± 0.03, at 16.5x |
| SGD's noise floor, at its one rate and on other seeds | +2.04 ± 0.01, at 20.4x | -0.39 ± 0.01, at 21.0x |

Only SGD on text may be worse than before, by about one standard error. The other eight tasks did not run at this rate.

## Two optimizers

`python -m benchmarks.accuracy.jobs.turns` scores both losses, on eight real members and seeds 1 to 8:

| | the larger loss | the smaller |
|---|--:|--:|
| as it is | +0.10 ± 0.03 | +0.49 ± 0.05 |
| no holdback | +0.27 ± 0.03 | +0.28 ± 0.05 |
| losses of one size | +0.21 ± 0.05 | +0.19 ± 0.06 |
| a ring for each optimizer | +0.21 ± 0.05 | +0.25 ± 0.07 |

So the miss needs three things at once: the holdback, unequal sizes, and shared accounts. It mostly moves loss from one task to the other.
That fits the rule. `recent` releases what it holds of either task into the steps of both, but the raw residual holds only the larger task's, and is repaid only in its steps.
**Accounts for each optimizer would mend it with no change of bits**, as tensors of their own in the ring, for one more residual. That is not built, and would not help tasks that share an optimizer. Scaling the losses alike costs nothing.

## Ways to deal batches

`python -m benchmarks.accuracy.pretrained.dealing` trains a CTC recognizer of 0.5e6 values on the frames of Whisper's frozen front, for 360 steps of 16 batches. Its rate is the best of four on seed 1.
The deadline runs on a simulated clock, and was set on that seed to give as many steps.

| percent above float32, with 95% intervals | seeds | loss | letter error rate |
|---|--:|--:|--:|
| by cost | 5 | -0.05 (-0.63 to +0.52) | +0.05 (-0.53 to +0.62) |
| `batches_per_step` | 5 | -0.34 (-0.72 to +0.04) | -0.47 (-1.42 to +0.49) |
| `step_seconds` | 5 | +0.01 (-0.72 to +0.73) | +0.11 (-0.87 to +1.09) |
| `two_rounds` | 5 | +0.11 (-0.47 to +0.70) | +0.07 (-0.18 to +0.32) |

Every mean meets 0.3%, but only the interval of `batches_per_step` does. Each arm puts other batches together in a step, which probably moves a seed's loss more than compression does.

## Drawn steps

| | draws that ended | over the bound on error, or not conserved | under 15x |
|---|---|--:|---|
| `join` | 199: 1,000 to 1,198 | 0; the worst step had 0.45 | 1, with 14.9x |
| `Job` | 20: 1,000 to 1,019 | 0 | 4, with 13.8x to 14.8x |

Another 114 draws under `join` and four under `Job` had passed when their blocks were stopped. So was the one draw on 256 workers, with no result.

All failures are of the last check, which wants 15x, and are the smallest models: draws 1011, 1007, 1015 and 1006 have 0.94e5 to 1.32e5 values. The limit was not changed.

## By size

`benchmarks/accuracy/large` trains a transformer on bytes of source. For a GPU it simulates a star of eight in PyTorch, and `test_simulated_star.py` holds five figures of its errors to the real codec's.
Its errors agree within 3.2%, or 5% for errors that last, and it delivers 1% less of each sum. No GPU was lent, so **it has never run on one**.

My first rotation was two orthogonal matrices, one on each side. It passed the test on Gaussian gradients, and had twice the real error in training, since a tile of low rank stays so.
Random signs mend that, and the test now draws gradients of rank four.

On the CPU, with `--sums real --tune`, 600 steps of 1,024 bytes:

| values | seeds | gap |
|--:|--:|--:|
| 0.19e6 | 5 | -0.10% ± 0.19 |
| 0.87e6 | 3 | -0.29% ± 0.16 |
| 3.3e6 | 1 | +0.22% |

That is too few runs to show a trend. The size of 13e6 did not run.

## Two smaller questions

**Write-offs with no spike** were [traced and ended](stale-debts.md) before: the list of issues had the row twice. The gate's two compressed runs logged none.

**`report.worst` where gradients cancel.** It takes a tensor's true energy as the delivered one less the error's, and that difference drowns. On eight members with 16,384 values, over 200 steps:

| a tensor's true error | 0.35 | 1.5 | 14 | 1,300 |
|---|--:|--:|--:|--:|
| reported over true, 5% to 95% | 0.98 to 1.02 | 0.95 to 1.07 | 0.7 to 1.7 | it stops at 32 |

The last two came first in the list in every step, which is what it is for. So I changed only the guide.

## A study that killed other processes

Three unrelated processes got SIGKILL while these studies ran. `run_workers` ended by killing all its workers, also those that the fork server had already reaped, and ids were being reused every 100 s.
That is the likely cause. It now asks first whether a worker still runs.

## What is left

Both gates resume from [frozen.jsonl](../benchmarks/accuracy/frozen.jsonl). It has three runs: AdamW on speech, seed 101, ended +0.09% on 8 members and +0.16% on 256.

    export OPENBLAS_NUM_THREADS=1
    python -m benchmarks.accuracy gate benchmarks/accuracy/frozen.jsonl          # --share I N splits it
    python -m benchmarks.accuracy recognizer benchmarks/accuracy/frozen.jsonl    # then --first-seed 201
    make pretrained OPTIONS="--arms float32 16x --seeds 106 107 108 109 110"
    make pretrained OPTIONS="--arms float32 16x --tuning early_steps=0"
    python -m benchmarks.accuracy.large 0.9e6 3e6 13e6 --sums real --tune
    make drawn-steps
    make recipe-gate

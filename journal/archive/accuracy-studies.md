# Every accuracy study of the first release

These are the tables as they stood at ace43432. [docs/accuracy.md](../../docs/accuracy.md) has those of today's codec. Spikes and zeros have since
[changed](../zeros-absent-tensors-and-outliers.md).

† marks a figure from before [the holdback](../the-holdback.md), which was not run again. That also goes for every table after
"More compression", and those of Muon's widths, spikes and large batches.

## The gate

A gap is the validation loss above float32's with the same seed, with its standard error. The seeds played no part in
tuning, or in choosing the widths. *Compression* counts every byte handed to a socket. Unless a row says otherwise it went
through 256 real members.

|  | values | seeds | compression | float32 | gap |
| --- | ---: | ---: | ---: | ---: | ---: |
| AdamW, speech, 8 workers | 0.12e6 | 10 | 17.2x | 2.6420 | -0.09% ± 0.02 |
| AdamW, speech | 0.12e6 | 10 | 16.1x | 2.6420 | -0.04% ± 0.02 |
| AdamW, speech, 4x the width | 1.7e6 | 2 | 16.5x | 2.5487 | -0.11% ± 0.05 |
| AdamW, speech, `bits=2` † | 0.12e6 | 10 | 14.2x | 2.6420 | +0.15% ± 0.01 |
| AdamW, text, 8 workers | 0.23e6 | 10 | 17.5x | 2.2616 | -0.15% ± 0.06 |
| AdamW, text | 0.23e6 | 10 | 16.4x | 2.2616 | -0.20% ± 0.08 |
| AdamW, text, 4x the width | 2.1e6 | 3 | 16.6x | 2.1331 | -0.23% ± 0.10 |
| AdamW, text, 8x the batch † | 0.66e6 | 6 | 16.5x | 2.0234 | -0.03% ± 0.09 |
| SGD, speech, 8 workers | 0.12e6 | 10 | 17.2x | 2.7113 | -0.12% ± 0.04 |
| SGD, speech | 0.12e6 | 10 | 16.1x | 2.7113 | -0.06% ± 0.03 |
| SGD, speech, 4x the width | 1.7e6 | 2 | 16.5x | 2.6118 | -0.04% ± 0.06 |
| SGD, text, 8x the batch | 0.23e6 | 16 | 16.5x | 2.2322 | +0.15% ± 0.05 |
| SGD, text, 8x the batch, `bits=2` † | 0.23e6 | 16 | 14.3x | 2.2322 | +0.30% ± 0.05 |

Before the holdback, the rows for 256 workers lost up to 0.28% with AdamW, and 0.42% with SGD and the large batch. The float32 runs are the same ones.

![The gaps at the defaults](accuracy.png)

### Large batches

The gate's large batch is 32,768 tokens a step. We also ran another transformer, of width 128, on 24,576 tokens a step and
three passes over its text. It is not in this repository. Through 32 real members, with AdamW:

| warm-up | rate | seeds | float32 | `bits=2` | the default |
|---|--:|--:|--:|--:|--:|
| 5% of the steps | 0.006 | 3 | | +1.01% ± 0.09 | |
| 25% | 0.012 | 6 | 2.496 | +0.26% ± 0.06 | +0.52% ± 0.07 |
| **50%** | **0.024**, the best of eight for float32 | 6 | 2.481 | +0.14% ± 0.05 | +0.32% ± 0.07 |

So most of the 1% goes with a short warm-up and a low rate. The better float32 is tuned, the less compression costs.

### Flushes and resumes

Ten times in 1,000 steps, one member asks for a flush. Or all members close, and a new job loads a checkpoint that had no flush, which
writes every residual off. The wider models have 32 members.

|  | values | seeds | compression | float32 | gap |
| --- | ---: | ---: | ---: | ---: | ---: |
| AdamW, speech, ten flushes | 0.12e6 | 10 | 14.0x | 2.6420 | -0.03% ± 0.03 |
| AdamW, speech, ten resumes | 0.12e6 | 10 | 16.1x | 2.6420 | +0.15% ± 0.02 |
| AdamW, speech, ten resumes, `bits=2` † | 0.12e6 | 10 | 14.2x | 2.6420 | +0.22% ± 0.02 |
| AdamW, speech, 4x the width, ten flushes † | 1.7e6 | 6 | 14.6x | 2.5474 | +0.22% ± 0.01 |
| AdamW, speech, 4x the width, ten resumes † | 1.7e6 | 6 | 16.9x | 2.5474 | +0.25% ± 0.02 |
| AdamW, text, ten flushes † | 0.23e6 | 10 | 14.2x | 2.2616 | +0.05% ± 0.07 |
| AdamW, text, ten resumes † | 0.23e6 | 10 | 16.4x | 2.2616 | -0.04% ± 0.06 |
| AdamW, text, 4x the width, ten flushes † | 2.1e6 | 6 | 14.6x | 2.1343 | +0.09% ± 0.05 |
| AdamW, text, 4x the width, ten resumes † | 2.1e6 | 6 | 17.0x | 2.1343 | +0.06% ± 0.07 |

A resume in every 91 steps is far more than a real job has. A flush before the checkpoint avoids its cost.

## A speech recognizer

A Conformer with CTC, through 32 real members. *float32* is its phone error rate on held-out voices and phrases, and a
gap is relative: +4% takes 10.7% to 11.2%. Runs have 2,048 steps unless a row says otherwise.

|  | values | seeds | compression | float32 | gap |
| --- | ---: | ---: | ---: | ---: | ---: |
| AdamW, spoken | 0.91e6 | 16 | 16.5x | 0.1073 | +1.01% ± 0.44 |
| AdamW, spoken, `bits=3` † | 0.91e6 | 12 | 9.9x | 0.1072 | +1.16% ± 0.49 |
| AdamW, spoken, `bits=2` † | 0.91e6 | 16 | 14.5x | 0.1073 | +3.01% ± 0.50 |
| AdamW, spoken, ten flushes † | 0.91e6 | 8 | 15.3x | 0.1074 | +4.48% ± 0.43 |
| AdamW, spoken, ten resumes | 0.91e6 | 7 | 16.5x | 0.1071 | +1.80% ± 0.95 |
| AdamW, spoken, 24x | 0.91e6 | 8 | 24.8x | 0.1074 | +5.29% ± 0.70 |
| ScaledAdam, spoken † | 0.91e6 | 8 | 9.9x | 0.1148 | -0.91% ± 0.44 |
| AdamW, spoken, 10,240 steps † | 0.31e6 | 8 | 16.4x | 0.0666 | +0.80% ± 0.68 |
| AdamW, spoken, 10,240 steps, 24x † | 0.31e6 | 4 | 24.7x | 0.0659 | +4.07% ± 2.05 |
| AdamW, spoken, 768 steps | 21e6 | 3 | 16.6x | 0.1462 | +0.60% ± 0.69 |
| AdamW, spoken, 768 steps, `bits=2` † | 21e6 | 3 | 14.5x | 0.1462 | +1.43% ± 0.70 |
| AdamW, spoken, 768 steps, `bits=3` † | 21e6 | 3 | 10.0x | 0.1462 | +0.88% ± 0.05 |
| AdamW, spoken, 768 steps, 24x † | 21e6 | 3 | 25.2x | 0.1462 | +5.66% ± 0.49 |

From seed to seed, float32's own error rate has a standard deviation of 1.5% at 0.91e6 values, 2.4% in the long run and 0.8% at 21e6.

Before the holdback the default lost 3.9% at 0.91e6 values and 2.5% at 21e6, and 24x lost 9.1%. Float32 itself gains 0.9% at 0.91e6 values from 1.25 times
its rate, which lay between those of the grid, so against that the gaps there are a point larger. `make accuracy STUDY=recognizer` fails at 1.01%.

## Optimizers

`DataParallel`, and `HookState` if given `optimizer=`, choose the width unless `bits`, `compression` or their variables do.

| optimizer | width | what is logged |
|---|---|---|
| Adam, AdamW, SGD, Lion | 16x | nothing |
| Adafactor, ScaledAdam | 3 bits | that it chose 3; or, if you give their matrices fewer, that they need 3 |
| any class with Muon in its name | 4 bits | the same, with 4 |
| Shampoo, SOAP and others that work on a matrix's directions | 4 bits | the same, and that they have not been measured |
| any other | 16x | that it has not been measured, and how to do so |

`ringsum.join` sees no optimizer, so give it those `bits`, or [Lion's `tuning`](../../docs/accuracy.md#the-holdback), yourself. Through 32 members:

|  | values | seeds | compression | float32 | gap |
| --- | ---: | ---: | ---: | ---: | ---: |
| Lion, speech † | 1.7e6 | 6 | 16.9x | 2.6050 | -0.05% ± 0.03 |
| Lion, text | 2.1e6 | 4 | 17.0x | 2.2701 | +0.13% ± 0.05 |
| Adafactor, speech † | 1.7e6 | 6 | 10.0x | 2.6458 | +0.16% ± 0.03 |
| Adafactor, text † | 2.1e6 | 6 | 10.0x | 2.1756 | +0.05% ± 0.05 |
| ScaledAdam, speech † | 1.7e6 | 6 | 10.0x | 2.5349 | +0.07% ± 0.02 |
| ScaledAdam, text † | 2.1e6 | 6 | 10.0x | 2.1295 | +0.03% ± 0.06 |
| Muon, speech † | 1.7e6 | 6 | 7.6x | 2.4227 | +0.34% ± 0.03 |
| Muon, text | 2.1e6 | 4 | 7.6x | 2.0733 | +0.18% ± 0.06 |

At 16x, on three other seeds, Adafactor lost 0.47% on text and ScaledAdam 0.59% on speech. Our ScaledAdam follows icefall's in scaling
each tensor's step by its size and in learning that size, but is not its code.

Muon's gap grows with the model. [The journal](../bits-for-muon.md) says why all of a Muon job gets 4 bits, and not only
its matrices. With [the brief recipe](#the-experiment):

|  | values | seeds | compression | float32 | gap |
| --- | ---: | ---: | ---: | ---: | ---: |
| Muon, text, 2 bits | 2.1e6 | 6 | 14.5x | 2.2548 | +0.45% ± 0.02 |
| Muon, text, 2 bits | 20e6 | 3 | 14.6x | 2.2299 | +0.88% ± 0.04 |
| Muon, text, 3 bits | 2.1e6 | 6 | 10.0x | 2.2548 | +0.21% ± 0.05 |
| Muon, text, 4 bits for its matrices, 2 for the rest | 2.1e6 | 6 | 8.7x | 2.2548 | +0.14% ± 0.04 |
| Muon, text, 4 bits | 2.1e6 | 6 | 7.6x | 2.2548 | +0.13% ± 0.04 |
| Muon, text, 4 bits | 20e6 | 3 | 7.6x | 2.2299 | +0.29% ± 0.05 |
| Muon, text, float32, 10% fewer steps | 2.1e6 | 6 | 1.0x | 2.2548 | +0.32% ± 0.05 |

## Spikes

A spike leaves residuals of its own size, which must be delivered. So when a tensor's sum rises about 6-fold in
norm, or falls about 5-fold, the next step *flushes* it: it travels at 8 or 32 bits with all its residuals. That
one step is noisy and large, and clipping catches it. Conservation is untouched. A change in a step's weight is no
spike, and nor is a fall while some member is skipped.

Steps are counted from the first whose input is ordinary again, and a *bad* one has twice the usual error.
From `python -m benchmarks.accuracy.spikes`, at 256 workers:

| the spike | last bad step | without flushes, at `bits=2` | extra bytes, in steps' worth |
|---|---:|---:|---:|
| 5 times, on all workers | none | none | 0 |
| 30 times | 1 | 11 | 2.9 |
| 300 times | 1 | 40 or more | 3.0 |
| 300 times, decaying over 6 steps | 1 | 38 | 5.9 |
| 1e6 times, on one worker | 1 | 40 or more | 14.5 |
| 1e6 times, on all, decaying over 6 steps | 2 | 40 or more | 31.9 |

[The tests](../../tests/accuracy/test_spikes.py) hold the third step and all later ones under twice the usual error, also
with a view change or a `leave()`. [The journal](after-a-spike.md) lists the corners that are left.

A worker whose gradient's norm is over 8 times the others' is named in `step.report.outlier` and in every
member's log. Its gradient is summed as it is.

## More compression

`compression=24`, with no tensor named.

|  | values | seeds | compression | float32 | gap |
| --- | ---: | ---: | ---: | ---: | ---: |
| AdamW, speech | 0.12e6 | 10 | 24.2x | 2.6420 | +0.16% ± 0.03 |
| AdamW, speech, 4x the width † | 1.7e6 | 5 | 25.4x | 2.5472 | +0.49% ± 0.02 |
| AdamW, speech, 4x the width, 32 workers | 1.7e6 | 6 | 26.1x | 2.5474 | +0.08% ± 0.02 |
| AdamW, text | 0.23e6 | 10 | 25.0x | 2.2616 | +0.07% ± 0.06 |
| AdamW, text, 4x the width † | 2.1e6 | 5 | 25.7x | 2.1323 | +0.29% ± 0.06 |
| AdamW, text, 4x the width, 32 workers † | 2.1e6 | 6 | 26.5x | 2.1343 | +0.28% ± 0.06 |
| AdamW, text, 8x the batch † | 0.66e6 | 6 | 25.4x | 2.0234 | +0.18% ± 0.13 |

## What else one could use

This section and the next use `bits=2` and [the brief recipe](#the-experiment).

|  | values | seeds | compression | float32's loss | gap |
| --- | ---: | ---: | ---: | ---: | ---: |
| AdamW, speech, `bits=2` | 0.12e6 | 10 | 14.2x | 2.7944 | +0.21% ± 0.03 |
| AdamW, speech, float32, 10% fewer steps | 0.12e6 | 10 | 1.0x | 2.7944 | +0.61% ± 0.02 |
| AdamW, speech, float16 | 0.12e6 | 10 | 2.0x | 2.7944 | -0.02% ± 0.03 |
| AdamW, speech, PowerSGD | 0.12e6 | 3 | 12.3x | 2.7987 | +5.41% ± 0.06 |
| AdamW, speech, `flat`, textbook feedback | 0.12e6 | 3 | 15.2x | 2.7987 | +14.80% ± 0.16 |
| AdamW, text, `bits=2` | 0.23e6 | 10 | 14.3x | 2.4294 | +0.06% ± 0.05 |
| AdamW, text, float32, 10% fewer steps | 0.23e6 | 10 | 1.0x | 2.4294 | +0.52% ± 0.05 |
| AdamW, text, float16 | 0.23e6 | 10 | 2.0x | 2.4294 | -0.08% ± 0.04 |
| AdamW, text, PowerSGD | 0.23e6 | 3 | 14.8x | 2.4327 | +7.28% ± 0.14 |
| AdamW, text, `flat`, textbook feedback | 0.23e6 | 3 | 15.2x | 2.4327 | +17.44% ± 0.45 |
| AdamW, text, DiLoCo, 8 workers, batch 256 | 0.23e6 | 3 | 14.0x | 2.4327 | +4.31% ± 0.12 |
| AdamW, text, DiLoCo, 32 workers, batch 256 | 0.23e6 | 3 | 14.0x | 2.4327 | +10.76% ± 0.06 |
| AdamW, text, DiLoCo, 256 workers, batch 256 | 0.23e6 | 3 | 14.0x | 2.4327 | +26.51% ± 0.22 |
| AdamW, text, DiLoCo, 8 workers, batch 2048 | 0.23e6 | 3 | 14.0x | 2.3376 | +2.19% ± 0.25 |
| AdamW, text, DiLoCo, 256 workers, batch 2048 | 0.23e6 | 3 | 14.0x | 2.3376 | +14.23% ± 0.21 |

Float16, PowerSGD (with error feedback, at the first rank that uses a fifteenth of the bytes) and DiLoCo are
computed in one process. DiLoCo averages in float16 every 7 steps. Its two rates and momentum were tuned on one
seed at the small batch, over 20 settings. This is far from where it is meant to work: each of its workers has only 16
to 4,096 tokens a step, and published results, with a few large replicas, lose about 1% or less.

## Why the default is not the classic ring

The classic ring passes each partial sum through all 256 workers, and each must quantize it again. At 2
bits that costs 14%, although every residual is conserved. So ringsum differs in four ways:

- **Small rings inside larger ones.** Rings of 4, with sums going both ways round, quantize a value
  9 times in a row and not 256. The outer rings carry little, so they get 3, 4 and 6 bits.
- **The unbiased scale.** The textbook's scale has the least error, but it delivers part of each
  gradient a step late, and AdamW pays for that.
- **Only part of the residual is fed back each step**: a fifth in these tables, and now two fifths from step 101.
  The rest is noise, which can wait.
- **Row and column scales**, so that small values do not drown in their neighbours' noise.

Each was measured by changing it alone (six of the tuning seeds, at an earlier commit, `a3f0b07`):

|  | compression | speech loss | speech gap | text loss | text gap |
| --- | ---: | ---: | ---: | ---: | ---: |
| float32 | 1.0x | 2.7936 |  | 2.4278 |  |
| `bits=2` | 14.1x | 2.7988 | +0.19% ± 0.03 | 2.4313 | +0.14% ± 0.06 |
| `scale` = least-error | 14.1x | 2.8202 | +0.95% ± 0.03 | 2.4604 | +1.34% ± 0.05 |
| `row_column_scales` = False | 14.1x | 2.8049 | +0.40% ± 0.04 | 2.4285 | +0.03% ± 0.08 |
| `turns` = False | 14.1x | 2.8002 | +0.24% ± 0.02 | 2.4310 | +0.13% ± 0.09 |
| `feedback` = 0 | 14.1x | 2.8295 | +1.29% ± 0.05 | 2.4417 | +0.57% ± 0.06 |
| `feedback` = 0.1 | 14.0x | 2.7999 | +0.22% ± 0.02 | 2.4317 | +0.16% ± 0.04 |
| `feedback` = 0.4 | 14.1x | 2.8002 | +0.24% ± 0.03 | 2.4299 | +0.08% ± 0.06 |
| `feedback` = 1 | 14.0x | 2.8027 | +0.32% ± 0.02 | 2.4297 | +0.08% ± 0.08 |

`join(tuning={...})` takes these keys, and the others in
[settings.rs](../../crates/codec/src/settings.rs). The textbook is
`{"scale": "least-error", "feedback": 1, "row_column_scales": False}`. The reasoning is in the
[journal](../closing-the-accuracy-gap.md).

## One step's error

Squared error over the energy of the true sum, through real rings. With independent Gaussian gradients and 256 workers,
**the default's is 0.81 in the first 100 steps, and 0.68 after**. `bits=2` goes from 0.40 to 0.34, and 24x from 2.4 to 2.0. A worker that dwarfs all others can make the default's 1.1. The table is for `bits=2`, in the first steps.
Each row is a test in
[tests/accuracy](../../tests/accuracy/test_quantization_error.py). The figures are from an earlier commit, `9901df9`.

| | `nested` | `direct` | limit |
|---|---:|---:|---|
| independent Gaussian gradients, 256 workers | 0.39 | 0.34 | 0.55 and 0.35 |
| the same, 1,000 workers | 0.40 | 0.34 | a fifth more |
| identical gradients near 1e33, 1,000 workers | 0.15 | 0.14 | no overflow |
| one worker 1,000 times the other 999 | 0.20 | 0.16 | no overflow |
| a tensor 1e24 times smaller than its neighbours | 0.27 | 0.23 | its own error |

Embedding rows that nobody touches do not drift under AdamW. A block of untouched rows comes out
exactly zero. An untouched row that shares a block with a busy one gets a little of its noise, and
AdamW magnifies that, but feedback takes it back: such rows were 1.26 learning rates from their start
after 100 steps and 1.34 after 800, when the touched rows had moved by 87. So weights whose gradient a hook masks
move too, though under DDP they stay. Give such a tensor 32 bits, or mask `.grad` after `backward()`. An `nn.Embedding`'s `padding_idx` row
stays: its average is set to zero if no member had a value in it.

## The experiment

A step is 256 sequences of 16 positions, dealt out among the workers, with clipping at 1. The models have two layers of width 64
or 256, or 128 for AdamW's large batch, and train for 1,000 steps. SGD, with momentum, trains a residual convolutional net, and the other
optimizers a causal transformer. The recognizers have 3 to 6 layers of width 64 to 384, and take 32 utterances a step.

| task | data | predicts |
|---|---|---|
| speech | 2.2 hours of Debian's `asterisk-core-sounds-*-wav`, in five languages, each recording at seven speeds | one of 256 acoustic units, 30 ms ahead |
| text | 46e6 words of Python source: the standard library and six packages | the next of 1,024 words |
| spoken | up to 230 hours from espeak-ng, in 50 voices and 6 accents, over white noise and those recordings | 43 phones |

No frame, word or utterance is seen twice, though the speech task hears each recording at several speeds, and phrases recur in other voices.

The rate follows a cosine, times a linear warm-up. Both were tuned for float32, mostly on one seed, and then left alone. Rates are a factor
of 2 apart, and **half and twice the chosen one are worse in every case**. Warm-ups were from 3% to 60% of the steps, and the best was
often at an end: 60% for AdamW, SGD and Lion, and 3% for the others on speech. The longest and the largest recognizer each had only one warm-up tried.

*The brief recipe* makes several passes over the recordings at one speed, or over the standard library alone, with a warm-up of 5%.

<!-- not run: takes hours -->
```sh
make accuracy                        # the gate, about 50 core-hours; fails above 0.3%
make accuracy SEEDS="101 102"        # less of it
make accuracy STUDY=recognizer       # also: interruptions, optimizers, 24x, rates, muon, comparison, diloco, late, ablation, short
```

Results, table and plot go to `build/accuracy/`, and a study that is stopped resumes. The largest models need
about 16 GB. `short` is the form that `make test` runs: the defaults must pass it, and both the textbook settings
and Muon at 2 bits must fail.

Training ran on 8-core virtual machines, with the codec of `14801db` just before [its last change](../the-holdback.md#spikes), or for † of `4c6f943`, or of `8981d18` for the brief recipe. Every run is in
[results.jsonl](../../benchmarks/accuracy/results.jsonl). Its `seconds` are no benchmark, since runs shared machines.

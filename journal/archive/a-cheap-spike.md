# A spike that costs no bytes

[Two accounts](../two-accounts.md) replaced this mechanism. The tag `learned-scales-codec` has its code.

**This is not merged,** since it [writes off true gradient](#why-it-is-not-merged) in jobs that have no fault. It is kept as [a patch](a-cheap-spike.patch), which also has the benchmarks below.
So "before" is today's code, and "after" is the patch before its last change, a pause between episodes.

**The problem.** A loss spike was the dearest event of [the rehearsal](rehearsal.md#a-spike-since-outliers-travel-as-float32), at 7.9 s or more. Each of its large steps travelled as outliers,
at up to 18 times the bytes. Its tail was quantized, and was followed by flushes, which were noisy too.

## Options

A spike of `k` times can leave a usual error only if each value has `log2(k)` more bits. Those can be sent at once, sent later, or never sent.
The bytes are the extra of the rehearsal's spike on four workers, in steps' worth.

| option | bytes | against |
|---|--:|---|
| outliers as float32 | 43 | The tail still leaves two steps with 50 and 90 times the usual squared error. |
| [packed outliers](packed-outliers.patch) | 17 | Near what conservation allows, and still far over the idle half of the wire. It gains nothing on a 1e6-fold spike. The figure is the earlier one. |
| quantize and flush, as 0.1.0 did | 7 | A step with 1,000 times the squared error. The figure is the earlier one. |
| each hop drops the error of a block that it finds large | 0, on paper | In a large ring each leaf is under any threshold that healthy steps never reach, and their errors add up. The bound on conservation would fail within the step. |
| all keep the residual from before the spike's step | 0, on paper | It loses only noise, which is the ideal. But a residual is sealed before anybody has seen the sum, so restarts and absentees would need versions by tensor. |
| quantize, and write off after every step of the spike | 0, on paper | A gradient that is large in every other step would lose its residual as often. |
| **quantize, let the residuals wait, and write them off when the spike is over** | 0.1 | The spike's own steps have the usual relative error. The holdback is lost with their error, as by a `discard`. |

The last holds only under `stale_above`, which `Job` and the wrappers set. `join` promises that a job with no fault loses nothing, so it keeps the first.

## The design

No message, kernel or length of the saved state has changed, and the write-off is [the one that stale residuals had](after-a-fall.md#writing-it-off).

- **A member lets a dense spike through** (`outliers.rs`). Once it meets a block that is far above the usual, it draws 64 blocks of that tensor. If four are large, the tensor has no outliers.
  Members need not agree on this. A flipped exponent or one large row is still summed exactly.
- **All members see an episode begin** (`spikes.rs`, `episode.rs`), when a sum has 16 times the usual norm, and is well above what the residuals remember. Until it ends nothing is flushed, and a block
  feeds back only a residual that its own input could have left.
- **It ends after three sums that neither spike nor fall.** If a flush would then be due, the residuals are written off. After a rise that lasts they are kept.

A sparse tensor has no episodes, and its outliers cost little. A float16 gradient keeps its outliers, since a spike's average might overflow once it has an error.

## Measured

From `python -m benchmarks.spike_bytes 1e6 WORKERS SPIKE --training`, one run each. The error is the worst squared error of a step after the spike, over the usual one.

| workers | spike | extra bytes before | after | error before | after |
|--:|---|--:|--:|--:|--:|
| 4 | 300:6 | 42.8 | 0.1 | 90 | 1.0 |
| 4 | 300:1 | 17.0 | 0.0 | 2.7 | 1.0 |
| 4 | 1e6:6 | 75.1 | 0.1 | 2,600 | 1.0 |
| 4 | 30:1 | 5.1 | 0.0 | 44 | 1.0 |
| 4 | 1e3:30 | 72.3 | 0.1 | 1.6 | 1.0 |
| 64 | 300:6 | 21.4 | 0.0 | 300 | 1.0 |
| 64 | 300:1 | 8.5 | 0.0 | 54 | 1.0 |

`python -m benchmarks.accuracy.spiked speech 8 300:6 2 101 102 103` trains for 400 steps with AdamW and clipping, through eight such spikes. Its validation loss:

| | seed 101 | 102 | 103 | above float32 | compression |
|---|--:|--:|--:|--:|--:|
| float32 | 3.2297 | 3.2548 | 3.2551 | | |
| before | 3.2821 | 3.2832 | 3.2984 | 1.27% | 8.8x |
| after | 3.2382 | 3.2576 | 3.2604 | 0.17% | 15.1x |

With no spike, one run on speech and one on text ended with the same weights as before, bit for bit. These figures are from before the last two fixes below, which hardly touch a dense tensor at 2 bits.

## Why it is not merged

We had taken a spike's residual for noise. But an owner holds back a fifth of each sum, and releases it over some fifty steps. A write-off loses that part of the spike, and of the ordinary steps around it.
A large gradient that recurs, with four or more ordinary steps between, was written off each time.

Four workers summed Gaussian tensors of 32 by 256 values at 2 bits, with `stale_above=16`, in one run. Over steps 140 to 459 we added up what left the residuals and reached no sum, and regressed that on the true sums.

| large steps | write-offs | lost of the large gradients | of the ordinary ones |
|---|--:|--:|--:|
| 20 times, in every 5th step | 64 | 19% | 23% |
| 20 times, in every 16th | 20 | 19% | 16% |
| 300 times, in every 64th | 5 | 19% | 24%, roughly |
| 30 times, in a random tenth | 22 | 19% | 15% |
| 30 times, in a random half | 10 | 7% | 6%, roughly |
| log-normal sizes, with a sigma of 1.5 | 9 | 16% | 9% |

Today's code wrote nothing off in any of these. Every write-off was listed on every member. In that run neither code lost anything to periods of 2 or 4, a rise that lasts, unfreezing, a changing scale or a rare expert.
Nor did 50-fold and 300-fold steps with periods up to 32, but those began in step 0, and so probably passed for falls.

The patch now begins no episode within 1,000 steps of a tensor's last write-off or `discard`. Over 1,260 steps no row then had more than two write-offs, or lost over 1% of its large gradients.
A rare expert had one, and lost 2%. The codec's ring tests and the emulated GPU's pass with the pause, and the Python tests were not run.
The pause gives up most of the gain where spikes are frequent, as in the training run above. The patch's documents do not mention it, and its `spike_bytes` must now be given one spike a run.

The design to try next holds nothing back of a spike, and keeps the holdback through a write-off, so that only noise is lost. That changes the CPU's kernels and the GPU's.

## Wrong guesses

- We expected the GPU to keep a spike's work. But a block whose residual waits is left to the CPU, so the steps of an episode run at the CPU codec's speed.
- A tensor that turned sparse in an episode was written off twice, since its steps then show no trend.
- The stale residuals' limit, of twice the input's norm, raised the error by half at 4 bits. An episode's limit shrinks with the width.

## What the patch leaves

- A rise of 6 to 16 times still has one noisy flush, of 4 steps' bytes. That now includes some spikes on one worker that used to be outliers.
- Tensors settle in different steps, so one spike is listed as about five write-offs.
- A spike in a tensor's first step is a fall, as before.
- The digest in `benchmarks/accuracy/pretrained` feeds the codec two spikes, and so has changed.

# Figures on late and frozen workers

The manual now keeps only the headline figures. These are all the runs, as it had them at ace43432.

## Late workers

`make stragglers ROWS="stall long-stall stall-in-backward"` at `2d90e79`: 64 workers at the defaults, 1.2e6 values on 10 Mbit/s links,
0.5 s forward and 1.0 s backward, on a 32-core EPYC. *Lost* is all the time that the others lose, the return included.
Each row is 21 trials. None had a view change, and `ringsum check` found no promise broken. These runs record no residuals, so conservation was not checked.

| a trainer stalls | aim | mean s lost | worst | steps that it misses |
|---|---|--:|--:|--:|
| for 2 s, before its backward pass | 0.35 | 0.01 | 0.06 | 3 |
| for 30 s, before it | 0.35 | 0.00 | 0.13 | 20 |
| for 2 s, within it | 0.7, and 1.2 at worst | 0.59 | 0.91 | 2 or 3 |

The first two lose nothing because the backward pass hides the wait. A caller that hands in its whole gradient at once loses
the wait itself.

`make uneven ROWS=overloaded`: 40 workers and 8 busy loops on 4 cores, 2,000 steps, three pairs of runs. Nobody was evicted or skipped.
The median step was 58.4, 56.4 and 56.9 ms under `auto`, and 56.9, 53.7 and 53.0 ms under `inf`. That is 3%, 5% and 7% longer, against
an aim of 5%. Rings that may skip also send heartbeats 20 times a second, which is the likely cause.

`make uneven ROWS=spread-out` at `a227f8a`: 600 workers that hand in over 12 s. In one run of 5 steps under `auto`, nobody was evicted, there were
14 skips, and the median step took 18.1 s. The run under `inf` was cut short, so the aim of 5% is unmeasured here.

`python -m benchmarks.accuracy late`: 256 workers at 2 bits, of which 2% are late in every step and sit out the next. Their batches are not
dealt out again. Validation loss above float32's with nobody late, over three seeds. The gate is 0.4%, which dropping passes, on speech narrowly.

| | speech | text |
|---|--:|--:|
| nobody late | +0.15% ± 0.07 | +0.07% ± 0.08 |
| late by chance | +0.33% ± 0.04 | +0.17% ± 0.09 |
| always those with the rarest data | +0.38% ± 0.07 | +0.27% ± 0.14 |

## Frozen workers and lost packets

`make stragglers ROWS="freeze silent-host"`, at `f897947`, on an idle 32-core EPYC. 64 workers at the default settings, with 0.5 s forward and
1.0 s backward, 1.2e6 values and 10 Mbit/s. Each fault comes at a random moment. A healthy step takes 1.61 s.

| | trials | s that the others lose: mean | worst | aim |
|---|--:|--:|--:|---|
| a process freezes for 2 s, its return included | 10 | 0.28 | 0.84 | 0.7, and 1.2 at worst |
| a host goes silent | 8 | 0.34 | 0.91 | 1.2 |
| ... with its later return | 8 | 0.38 | 0.94 | |

The next view was in force 0.30 to 0.36 s after the fault, and nobody else was evicted. A fault in the forward pass costs under 0.15 s, and one at
the end of a step costs the whole sum again. A worker that froze for 2 s missed four or five steps.

`ringsum bench -n 64 --values 1.2e6 --rate 10mbit --loss ...`, at the same commit, which did not yet ping behind a burst. One run of 100 steps
each, as multiples of the wire floor. The last column is `a227f8a`, which [pings](../lost-packets.md), on 16 cores of another EPYC.

| packets lost | median | worst step | aim | with Linux's 200 ms | with the ping |
|---|--:|--:|--:|--:|--:|
| none | 1.21 | 1.27 | | 1.22, 1.29 | |
| 0.1% | 1.20 | **1.46** | 1.35 | 1.22, 1.70 | 1.20, 1.31 |
| 1% | 1.35 | **1.72** | 1.6 | 1.65, 7.14 | 1.29, **1.62** |

At `7a074c2`, six runs at 1% and 2 bits on three virtual machines of 8 cores had medians of 1.28 to 1.31. Their worst steps were 1.50, 1.53, 1.59, **1.62, 1.70 and 2.35**,
so half miss the aim. Three runs at the default had medians of 1.15 to 1.18, and worst steps of 1.35, 1.55 and **1.73**.

`make overload`, at `1a806b2`: 64 workers share four cores, with 16 busy loops that come and go. In 2,015 steps **nobody was evicted**, and the view never
changed. The median step was 0.156 s, against 0.135 s with `straggler_wait=inf`, which misses the aim of 5%. Other work on the machine varied
between those two runs; an earlier pair, of 1,000 steps, differed by 3%. The heartbeats are the likely cost.

On 134 separate machines of two cores, at `345437c`, with 12e6 values on 100 Mbit/s and no compute between steps: in 1,010 steps
**nobody was bypassed or skipped**. The median step took 0.619 s, which is 1.30x the wire floor, and the slowest 1% took 1.15x that; the aim is 1.25x.
A bare TCP ring with the same bytes took 0.615 s. That is one run, on virtual machines joined by tunnels.

Not yet measured: the cost of a worker that flaps (`ROWS=flapping`).

## The guides' figures for the second release with its fixes

`make sick ROWS="--seeds 301 302 303"`: 48 workers on four cores of an EPYC, 2.4e6 values on 20 Mbit/s links, and 1.5 s of compute. This is the share of the healthy workers' possible gradients that counted in a fault's first two minutes.
A run is good to about 3%. The kills missed their goal of 90% with every seed, and the flapping link missed 95% with one.

| while | goodput |
|---|--:|
| four links are at a tenth | 95% to 98% |
| one link is at 30% | 99% to 100% |
| one link flaps | 93% to 99% |
| one link loses a fifth of its packets | 97% to 99% |
| one or two workers are five times slower | 98% to 101% |
| one is 1.8 times slower | 96% to 98% |
| a worker is killed every 3.5 s | 86% to 88% |

`make stragglers ROWS="stall stall-in-backward --trials 6"`: 64 workers on seven cores of an EPYC, 1.2e6 values on 10 Mbit/s links, 0.5 s forward and 1.0 s backward.
A stall before the backward pass costs the others 0.01 s at worst. One within it costs 0.43 s on average, and 0.71 at worst.

`make stragglers ROWS="freeze silent-host --trials 6"`: 64 workers on seven cores of an EPYC, 1.2e6 values on 10 Mbit/s links, and healthy steps of 1.58 s.

| | mean s that the others lose | worst |
|---|--:|--:|
| a process freezes for 2 s, and returns | 0.37 | 0.87 |
| a host goes silent | 0.40 | 1.09 |

# Keeping every link full until the commit

**The problem.** With four micro-batches, goodput fell from 85.5% at 366eaa30 to 82.6%. A link ten times as fast removed nearly all of the loss, so it was the wire's. The stars' extra bytes explained a third of it.

## First, a true split

The logged `sum` was the shortest wait of any member for the result, so it ended when the *first* member held the result. The commit needs the last, which was 45 to 110 ms later.
`sum` is now the round's length less the longest work, and a step's five parts add up to its period.

## The floor

At 64 workers a member hands 465 ms of the link's time to its sockets. With TCP's headers, acknowledgements and pings, the switch counts 498 ms. The first gradient exists 242 ms before the last backward pass ends, and the lab's token bucket lends 14 ms.
So **242 ms are exposed at best, which is 86.1%** if nothing else takes any time. The benchmark's own passes overrun by about 15 ms, which leaves 85.4%. The release sent 20 ms less, for half as much error again.
[The model of queues](../crates/engine/examples/queues.rs) gives 246 to 257 ms for 1.2e9 values and 47 to 250 workers.

## What the links showed

`python -m benchmarks.goodput four-passes --links` now draws this. Each figure is the percentage of the mean downlink that was in use for 25 ms, with 16 workers and a NumPy script of the benchmark's shapes.

| ms after the last gradient | -250 | -225 | -200 to 175 | 200 | 225 | 250 |
|---|--:|--:|--:|--:|--:|--:|
| before | 75 | 121 | 94 to 102 | 49 | 5 | 2 |

The links were full, and the median member held the result at 210 ms. But one member, the same in every step, held it at 253 to 288. We had suspected 6e620ab0, which lets chunks go before the divisor. The traces showed two other causes.

**One connection carried half of all results.** In a binomial tree, half of the hops go to the next member. That connection needs a quarter of the link, and it shares a long queue with 14 others that need far less.
TCP gave it too little, so its backlog was left when all else had ended. The tree's positions are now multiplied by a stride that changes with each lap of chunks. All 15 connections then carry about the same, and a result still takes four hops.

**Some owners had a tenth more bytes.** A chunk had two or three blocks, and an owner receives each of its chunks 15 times. The rounding of a chunk's bound is now made up in the next lap, at the same owner.
The first form of that missed the benchmark's own shape: short chunks were planned smaller than one block, and the surplus was not carried.

Each figure is one run's median of exposed ms, at 64 workers and 4.8e6 values, on half of an idle 32-core EPYC. Runs differ by about 10.

| change | exposed | busiest port, ms | |
|---|--:|--:|---|
| none | 326 | 533 | |
| **even owners** | 306 | 509 | kept |
| **a stride for each lap** | 294 | 535 | kept |
| both | 280 | 509 | |
| ... with as many laps as the step affords: 160 chunks for 144 | 288 | 515 | kept: with 48 workers and 2.4e6 values, 80 chunks for 48 gave 301 for 341 |
| ... and a connection that only acknowledges has priority | 280 | 514 | kept: it also gave 329 for 342 with larger chunks. That is near the noise, and only `pfifo_fast` honours it |
| even owners, and results straight from the owner | 328 | 507 | It was as good as strides with 16 workers. With 64, a late chunk takes 15 sends from one link. |
| even owners, and a window of 40 that is never emptied | 285 | 509 | [Separate machines](flow-control.md#what-separate-machines-said) need a larger one. |
| both, and priority for connections between racks | 294 | 508 | |
| both, and windows of 32, 48 and 200 | 286, 295, 291 | | |
| both, and chunks of 16 KiB, so 80 of them | 342 to 439 | 513 | |
| both, and chunks of 4 KiB | 327 | 533 | The cores ran short. With slowed time and 48 workers they gave 270 for 301. |

Turning off `tcp_slow_start_after_idle` changed nothing. The sums' trees, their widths and the error are as before.

## The rows

`python -m benchmarks.goodput ROW` on the idle EPYC, one row at a time, with 6 to 10 timed steps and new seeds. No answer was wrong. The limit on a mean's error is 1.5 again, which 978bd0d7 had raised to 2. No step reached it, and we did not find what had given 1.62.

| row | goal | before | one run, before the second form of even owners | its ms of compute, others and sum |
|---|--:|--:|--:|---|
| `four-passes` | 86% | 82.6 | 83.9 | 1,517, 8, 260 |
| `two-rounds` | 96% | 87.2 | 89.2 | 1,553, 15, 115 |
| `one-pass` | 96% | 92.7 | 92.3 | 1,538, 51, 30 |
| `speech` | 84% | 82.6 | 85.3 | 1,500, 45, 187 |
| `speech-two-rounds` | 92% | | 93.0 | 1,516, 45, 15 |
| `uneven` | 95% | 93.5 | 94.0 | 1,489, 77, 5 |
| `noisy` | 90%, over its floor of 88.8 | 85.3 | 88.3 | 1,625, 142, 5 |

`uneven` and `noisy` hardly use the wire, and nothing on this page helps them. Their earlier figures, and that of `speech`, came from four rows at once.

Then 447fcbef ran three times, with 6 to 9 timed steps. The two rows of speech ran at once on half the machine each, and so did `uneven` and `noisy`. For those three rows the release ran only once, with all at the same time. No answer was wrong.

| row | goal | 366eaa30 | 447fcbef | |
|---|--:|--:|--:|---|
| `four-passes`, in turn | 86% | 85.2, 85.6, 85.6 | 83.9, 84.1, 84.2 | Missed: half of the regression is left. Its sum takes 254 ms, for a floor of 242. |
| `speech` | 84% | 74.5 | 85.7, 85.3, 85.8 | Met. |
| `speech-two-rounds` | 92% | | 91.8, 92.4, 91.9 | Missed in two runs, by 0.2 at most. |
| `uneven` | 95% | 73.2 | 94.0, 94.8, 95.4 | Missed in two runs, and within two points of the deal's 96.0. |
| `noisy` | 90% | 70.8 | 87.6, 87.4, 87.4 | Missed, and within two points of its floor. |
| `ringsum bench -n 256 --rate 100mbit --values 12e6`, in turn, ms | 0.6 of the release | 1,920, 1,686, 1,732 | 1,735, 1,557, 1,569 | Missed. |

**The last row is no gain on the release.** We gave it two steps of warm-up, after which the release still sent 10.6x and not 16x. With four it had taken 1,330 ms. Its CPU was 169 to 197 ms, and ours 191 to 209. 1,000 workers were not timed.

## What stands in the way

**Four passes.** Bytes. The links are full from the first gradient until the last 25 ms. Only a lower width, jumbo frames or `two_rounds` sends fewer.

**Two rounds.** The late half has 1.1 bits each way and 0.19 for the upper hops, which with headers is 302 ms of the link. So 60 ms are exposed at best, and the floor is 96.1% before any overhead.
Joining the halves then takes 30 ms here, since 64 workers share one machine's memory. On a device it would be a few. It now visits each tensor once. A decoder that added the late half to the early one would remove it, and was not built.

**One pass at 256.** Eight workers share each core, and all wake at the commit. `Job` runs about 6 ms of Python between a commit and the next forward pass, and after the last gradient, so the last worker of a core is 50 ms late.
No part of that Python has more than a quarter of it: the check of the state 2.0 ms, the update and its sums 1.6, drawing batches 0.8, and beginning the round 0.5. The same ring under NumPy exposes 56 ms.

**Uneven batches.** The deal does not know what attention costs, and has four batches for each worker. By arithmetic it reaches 96.0%. Four times the trades, or trades that look only at the slowest, reach 96.3%.

**256 workers and 12e6 values, blocking.** The cores. Of all samples that were not idle, the codec had 32%, Linux 47% and the rest 21%. Most of Linux's share, 36% of all, is in soft interrupts, which carry packets through the lab's switches.
A worker receives 1,840 packets or offloaded bursts in a step, for 545 messages, and each costs about 50 µs on this virtual machine. Linux's share alone is 0.7 s of the step, where the goal for all of it is 0.8 s.

| chunks | a step, ms | a worker's CPU |
|---|--:|--:|
| **272** | 1,426 | 187 |
| 144 | 1,322 | 164 |
| 80 | 1,409 | 173 |
| 32 | 1,396 | 153 |
| 272, with strides, on another day's machine | 1,532 | 199 |

So fewer messages are not the way out, as we had thought: TCP cuts a large message into about as many bursts, since a connection's window is small when 20 share a link. The 7% that 144 chunks gain here would cost 10 ms wherever the wire is the limit.
Strides probably cost this row 3 to 7%, which was not timed by itself, since results no longer queue on four connections and leave together.
Outside the codec and Linux the profile is flat: the largest function, `memmove`, has 2.4%. With chunks of 60 KB, the codec has 60%, Linux 25%, and TLS with its copies 7%. An idle worker with 16 neighbours takes 8 ms a second, mostly for pings.

**5,000 small tensors.** Nothing was changed. By the medians of 35 steps on a busy machine, `DataParallel` took 120 ms beyond the script and DDP 64. Of ours, 40 are on the ring's threads, and over half of that in the codec.
Keeping each `.grad` the same tensor takes about 19, and no other part over 6.

**The peers.** `make peers` now has four uneven micro-batches, PowerSGD at three ranks, and the time to the best peer's last loss. Its reference is workers that never wait. It has not run on a quiet machine, and its runs with faults have not been seen to their end.
In one run of 4 workers on four crowded cores, `Job` reached that loss in 22 s and PowerSGD of rank 16 in 36 s, which is 1.6 times for a goal of 2. DeMo was not tried.

# Figures on copies and slow links

The manual keeps only the headline figures. These are all the runs, as it had them at ace43432.

## Copies

`make transfer` runs these, and compares every worker's model at every step. The scaled jobs have 12 bytes of state a
value, 1.5 s of compute, and the reference job's copy times: 3.8 s for the weights and 11.5 s with the optimizer.
They ran on one idle EPYC of 32 cores, **once each** unless more figures are given. Rows marked * ran on a few cores of a
busy machine. A figure in bold misses its target.

| from the last arrival to the first step | target | measured |
|---|--:|--:|
| 256 workers, different weights | 12.7 s | 5.5 s; 5.8 s behind 4:1 uplinks |
| 1,000 workers | 12.7 s | 11.6 s, **14.7 s** |
| equal weights, 256 and 1,000 workers | 5 s | 1.2 s and 2.9 s |
| PyTorch, 8 workers of 300e6 parameters, 2.5 Gbit/s | 12.7 s | 7.9 s; **24 s** on a machine that had just started |

| restart | others lose, in all | target | counted again, in copy times | target |
|---|--:|--:|--:|--:|
| 1 of 16 * | -0.27, -0.07, 0.11 s | 0.5 s | 1.9 each time | 2.5 |
| 1 of 16, with `save_state` * | 0.31 s | | 1.9 | |
| 1 of 64 * | 0.05, 0.32, 0.50 s | 0.5 s | 1.8 each time | 2.5 |
| 1 of 256 | 0.22 s | 0.5 s | 1.7 | 2.5 |
| a rack of 16, of 256 | 1.6 s | 2 s | 2.7 | 4 |
| the same behind 4:1 uplinks | **4.1 s** | 2 s | 3.8 | 4 |
| 50 of 1,000 | 7.3 s; 1.2 s in the worst step | 3 s in a step | 2.8 | |
| 1 of 8, PyTorch with AdamW | -1.0, 0.0, **0.9 s** | 0.5 s | **2.6, 3.0, 3.2** | 2.5 |

A loss is a sum over a dozen steps or more, against the median of four before, so it is uncertain by a few tenths of a
second, and with PyTorch by a second. No other worker missed a step in any run.

With PyTorch the state is 3.6 GB. The joiner never held more memory than a member usually does. A donor held up to **1.37 GB** more,
against a target of 1.16: two slices of seven are 1.03 GB, and the history for the joiner comes on top. The joiner has its model
in 1.7 to 2.1 copy times, and then replays for about one more.

## What each remedy may cost

The simulator holds every worker of a ring of 20 to these, beyond its steps (`crates/sim/tests/scripts/budget_*`). Its `heartbeat_timeout` is 0.5 s.

| | messages | kB | timer wake-ups | time |
|---|--:|--:|--:|--:|
| a second of heartbeats | 95 | 2 | 105 | |
| a view change after a death | 200 | 27 | 62 | 0.5 s |
| a bypass | 300 | 42 | 32 | 0.5 s |
| ... and the return, without the replayed steps' bytes | 560 | 40 | 125 | 3 s |
| eight return together, without those bytes | 1,080 | 108 | 190 | 3 s |
| a restart, without the model's bytes | 300 | 38 | 60 | 4 s |
| a trainer is skipped for 1 s, with the heartbeats meanwhile | 640 | 75 | 145 | 3 s, to count again |
| a worker leaves, without its flush's bytes | 260 | 38 | 125 | 3 s |
| 2 s of a three-way split | 600 | 140 | 275 | |
| ... and its healing | 375 | 130 | 48 | 1.5 s |

Other tests hold a skip to 510 messages from any member of up to 2,000, probes to 2% of the time, and a 350-fold spike to one flush at 8 bits.

## Slow links, freezes and returns

On 32-core EPYCs, three runs of each commit. `1ce5fb1` ran on another machine, with a busier host. The rows ran side by side, each on cores of its own.

| `make stragglers`, or `make uneven` | aim | `1ce5fb1` | `df86a30` |
|---|---|---|---|
| `split-on-few-cores`: 97 workers on 7 cores, split three ways for 12 s. From the heal to a step | 4.6 s | 3.2 to 4.9 s, in 9 trials | 1.0 to 1.6 s, in 15 |
| ... healthy workers evicted | none | 6 to 22 a trial | none |
| `outlier`: one of 61 has 30 times the gradient and is often late. Time beyond the median step | 2% | not run | 1.2%, in one run of 202 steps |

The last figure counts flushes, probes and noise, but not the steps that waited for the late worker. On the busier host, three runs of 67 steps gave 1.4 to **2.6%**.

On four idle virtual machines of 8 EPYC cores, with the two commits in turn on each:

| `make stragglers`, or `make returns` | aim | `e942c79` | `273357b` |
|---|---|---|---|
| `freeze-blocking`: one of 64 freezes for 2 s, with no compute between steps. Each run's mean loss, of 15 | 1.0 s | 1.39, 1.48, 1.40, 1.55 s | 0.97, **1.11**, 0.97, **1.25 s**; 1.6 at worst |
| `rack-behind-uplink`: 16 of 64 are cut off for 15 s. From the heal to a step of all, in 8 trials | 12 s | 11.9 to 18.1 s | 7.9 to 12.0 s |
| `shared-link`: four workers of one machine, cut off for 10 s, in 4 trials | | 7.5 to 12.9 s | 3.6 to 3.7 s |
| `no-compute`: one of 5 returns to full links, in 4 trials | | 13.2 to 17.1 s | **16.5 to 21.3 s** |

`make recovery ROWS="thousand --trials 1"`, three times on an idle EPYC, just before `3aedf43`: 1,000 workers on one machine **evicted no healthy worker**, and met every documented bound.
The next step came 2.9 to 3.2 s after a kill, 3.6 to 4.5 s after 50 kills, and **5.3 to 5.7 s** after a host went silent, where the aim is 5.

`make stragglers ROWS="slow-link slow-link-kept"`: 256 workers, 12e6 values and 100 Mbit/s, in racks of 16, with no compute between steps,
at `46d67a7`. Each number is one trial. All workers share one 32-core Xeon, whose cores set the pace: a
healthy step takes 0.72 to 0.82 s where the links need 0.56. That flatters the ratios and the return.

| | aim | measured |
|---|---|---|
| **One link at a tenth for 30 s** | | |
| the step in which it is named | at most 3 | 2, 2, 2 |
| s to the first step without it | at most 10 | 7.6, 6.7, 6.8 |
| throughput from 10 s on | at least 90% | 99%, 102%, 98% |
| s from healing to its return | at most 30 | 12.5, 12.4, 11.9 |
| throughput while it catches up | | 92%, 93%, 93% |
| **The same, when it must stay** | | |
| a step, over the healthy one | at most 6 | 3.7, 3.6, 3.5 |

Every record passed `ringsum check`, and no other worker was ever evicted. These runs record no
residuals, which would take longer than the steps. Conservation through a slow link is checked in
`tests/test_slow_links.py`.

## The guide's figures for the second release with its fixes

In one run of `make transfer ROWS="256 --trials 1"` on an EPYC, the state took 11.5 s over one link. A restarted worker of 256 counted again after 21 s, and a rack of 16 after 40 s. The others lost under a second.

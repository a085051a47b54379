# The tail of a healthy step

**The problem.** Four rows of `ringsum bench` missed their goals, and we did not know how far each was from its bound. `python -m benchmarks.wire --trace` now gives
each stage's end on the first, median and last worker, and when each tenth of the bytes and of the codec's work was done.

## Where the time went

One traced run of three steps each at 1314e3e6, on an idle 32-core EPYC whose cores are hyperthreads. Figures are milliseconds after the end of the compute, on the median and the last worker.

| row | `finish` called | voted | committed | returned | a worker's CPU |
|---|--:|--:|--:|--:|--:|
| `tail`: 2 workers, 1.2e9 values, PyTorch | 44, 44 | 51, 51 | 53, 54 | 56, 57 | 5,048 |
| `latency`: 64 workers, PyTorch | 48, 59 | 64, 65 | 66, 77 | 73, 80 | 202 |
| the same script without ringsum | | | | 33 | 35 |
| the same through NumPy, behind 4:1 uplinks, with 0.01% loss | 19, 22 | 28, 38 | 39, 41 | 40, 42 | 184 |
| `short-pass`: 16 workers | 21, 34 | 339, 341 | 343, 344 | 344, 344 | 834 |
| `crowd`: 256 workers, blocking | 12, 76 | 1,375, 1,387 | 1,392, 1,401 | 1,394, 1,401 | 158 |

| row | its bound, ms | measured | goal |
|---|---|--:|--:|
| `tail` | 28 to 41, as [found before](pytorch-off-the-path.md): the script, the last tensor and the commit | 57 | 41 |
| `latency` | about 40: the script's 33, and 7 for the last chunks and the votes | 80 | 63 |
| `short-pass` | 166 for the wire, and 198 for 16 x 0.834 core-seconds on 32 cores | 325 | 222 |
| `crowd` | 496 for bare TCP with 64 workers. Its CPU is 9 ms a worker, where ours is 150. | 1,401 | 750 |

**No row met its goal, or came within a quarter of its bound, by the work on this page.** In both rows with PyTorch, three quarters of the time has gone before the last worker calls `finish`.

## A short backward pass

Four fifths of the encoding was done while only a quarter of the results were back. There were two causes.

**The window was not in force.** It is emptied when its first chunk has been out for 50 ms, in case another member has skipped a tensor. But a full window takes about that long at 1 Gbit/s.
Now the time begins again whenever frames for a quarter of the window have come, up to what a whole lap would bring. Time in which nothing was open no longer counts.

**Results went round the ring of 16.** That is 15 hops, on one connection that shared the link with 14 others. They now go down a binomial tree, in four hops on four connections. No bit changes.

These ran with `--forward 0.1 --steps 5`, in turn. Each figure is a run's median of exposed ms.

| results travel | the window as it was | with the new rule | never emptied |
|---|--:|--:|--:|
| round the ring | 326, 325, 321, 325 | 313 | 306 |
| **down a binomial tree** | 324 | **286, 316, 307** | 282, 285 |
| straight from the owner | 366 | | 335 |

So the tree gains nothing by itself, the rule about 12 ms, and both about 20. A window that is never emptied would gain as much again, but one skipped tensor could then end all overlap.
A member that said which chunks it holds back would need no timer at all. We did not build that.

With the tree and the new rule, windows of 32 and 48 gave 332 and 319, and `--threads 2` gave 272. Never emptied, 48 and 160 gave 298 and 301. The usual size is 80.
A tenth of the bytes now takes about 45 ms, where the wire needs 38.5.

## What did not pay

[A patch](trials-of-the-tail.patch) to 01c122b9 has a variable for each. They are single runs, side by side on parts of that EPYC: `latency` with 32 workers on 16 cores, and `crowd` with 64 on 8.

| trial | `latency`, against 61 | `crowd`, against the run beside it | |
|---|--:|--:|---|
| The network thread polls for tensors every 2 ms, and is not woken | 62 | | PyTorch hands in buckets. Through NumPy, 8 workers on a busy Xeon went from 47 ms to 39. |
| That, and `SCHED_BATCH` for all our threads | 57 | +1% | Beside busy data loaders, each hop and heartbeat could wait for a time slice. |
| That for compute threads only, and slices of 0.5 ms for the network's | 74 | -1% | We had expected a gain, but the backward pass ended 11 ms later. |
| `SCHED_BATCH`, slices of 20 ms, and twice the window | | -6% | |
| `SCHED_BATCH`, and no window | | -8% | [Separate machines](flow-control.md#what-separate-machines-said) are slower without one. |
| `SCHED_BATCH`, and the network thread does all jobs | | -3% | |

A profile of `crowd` outside the codec's kernels is flat, so only fewer messages would help much, and other chunks would change the bits.

Probing a tail after 4 ms of quiet, and not 10, was tried with 8 workers and 0.2% loss on the busy Xeon. The slowest 1% of 400 steps took 58 and 108 ms, against 65 and 65. That shows nothing, and it stays at 10.

## The cost of a plan

`ringsum plan -n 512 --values 7e9` built every member's route for each of 27,664 chunks, twice. It now costs each set of chunks that travel alike once, with the same figures: 34 s became 0.19, and at 1,000 workers 68 s became 1.1.
A real member builds only its own routes when the ring changes. That takes 46 ms there, and 7 ms in the reference job, on a busy core.

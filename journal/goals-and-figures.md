# The goals for speed and scale, against what was measured

**The problem.** Most figures of this release were single runs, of earlier commits, or from a busy machine. This entry has each goal beside runs of the release's code on an idle one.

**The method.** One idle virtual machine with 32 EPYC cores ran 366eaa30 (release 0.2.0) and the new commit in turn, three times each, on seeds that no tuning had used. 366eaa30 ran the new commit's `benchmarks/goodput` and `benchmarks/churn`.
Every cell lists all runs, in their order. No run had a wrong answer.

## Healthy steps

These are of 16fe9bce, on seeds 7100 to 7102. `uneven` and `noisy` had 16 of the cores, and `benchmarks.agents` ran on the others.

| goodput, % | goal | 366eaa30 | now | verdict |
|---|--:|---|---|---|
| `one-pass` | 96 | 93.4, 93.4, 93.5 | 93.5, 93.5, 93.1 | missed, and no gain |
| `four-passes` | 86 | 85.6, 85.7, 85.6 | 84.2, 84.3, 84.2 | **a regression**, 1.8 under the floor |
| `two-rounds` | 96 | | 89.4, 89.2, 89.5 | missed |
| `uneven` | 95 | 75.2, 75.3, 75.3 | 95.2, 94.7, 94.6 | missed by 0.3 |
| `noisy` | 90 | 73.2, 74.0, 72.9 | 87.3, 87.3, 87.1 | missed, but within two points of [its floor of 88.8](dealing-for-even-steps.md#when-to-stop-under-a-deadline) |
| `speech` | 84 | 75.2, 75.5, 75.9 | 85.7, 84.6, 85.9 | met |
| `speech-two-rounds` | 92 | | 92.9, 93.5, 93.1 | met |

Where the rest goes, in ms of a step, by the job's own record:

| | beyond the compute, in the passes | waiting for others | the sum |
|---|--:|--:|--:|
| `one-pass` | 30 | 46 | 24 |
| `four-passes` | 15 | 8 | 255, where the links need 230 |
| `two-rounds` | 53 | 16 | 105 |
| `speech` | 13 | 33 | 188 |
| `uneven` | 13 | 44 | 9 |
| `noisy` | 64, with dropped passes | 151 | 9 |

`one-pass` with 64 workers keeps 96.3 to 96.5%, so what 256 lose is probably the 32 cores that they share.

## CPU and error

All by `ringsum bench --warmup 4 --steps 7`. The row of 1,000 is of 05c3372d, and the others of 16fe9bce.

| | goal | 366eaa30 | now | verdict |
|---|---|---|---|---|
| `-n 8 --values 1.5e8 --backend job`, CPU ms | 0.6x | 906, 890, 909 | 1,117, 1,066, 1,169 | **1.23x, a regression** |
| ... again, at b579ef7e | | 875, 903, 849 | 1,115, 1,110, 1,103 | **1.27x** |
| ... bytes a value | no more | 14.6 | 14.7 | about met |
| `-n 256 --rate 100mbit --values 12e6`, s | 0.6x | 1.28, 1.19, 1.16 | 1.50, 1.47, 1.62 | **1.26x, a regression** |
| `-n 1000 --rate 25mbit --values 3e6`, s | 0.6x | 1.67, 1.68, 1.74 | 2.47, 2.63, 2.56 | **1.52x, a regression** |
| ... its CPU ms | | 53, 53, 55 | 80, 84, 82 | |
| `benchmarks.step_error`, step 1 | 0.5 | 0.67, 0.68, 0.68 | 0.46, 0.46, 0.46 | met |
| ... step 10 | 0.5 | 0.80, 0.80, 0.80 | 0.51, 0.51, 0.51 | missed by 0.01 |

The errors are of 3468e60e, on a busy machine, at 15.8 to 16.0x against 16.3 to 16.5x. The [earlier 0.43 to 0.46](stars-and-sites.md#measured) had only five steps.
We did not find why 1,000 workers regress more than 256. 1,000 times 82 ms over 32 cores is the whole 2.56 s, so the cores alone set that row.

## Faults

These are of 05c3372d, on seeds 7200 to 7202. `kills` had the machine to itself. `warnings` ran beside `third`, and `stampede` beside `spot`, on 16 cores each. The agents' rows are of 16fe9bce.

| | goal | 366eaa30 | now | verdict |
|---|---|---|---|---|
| `kills`: healthy, % | | 91.6, 92.0, 91.9 | 86.9, 87.0, 86.8 | **a regression of 5 points** |
| ... with kills | within 4 | 82.5, 80.7, 82.3 | 80.6, 81.7, 80.0 | missed: 5.3 to 6.8 lost, where 366eaa30 lost 9.1 to 11.3 |
| `warnings`: healthy | | 91.0, 91.0, 90.6 | 86.0, 86.4, 85.9 | |
| ... with leaves | within 2 | 47.6, 32.1, 38.4 | 85.6, 85.8, 85.3 | met |
| ... the longest step, s | 2.5 | 15.6, 15.6, 15.8 | 1.80, 1.81, 1.79 | met |
| `third`: the median newcomer counts, s | 20 | 40.7, 40.8, 39.2 | 23.4, 23.4, 22.5 | missed; the last took up to 26.0 |
| ... the longest step | 5 | 15.5, 15.1, 14.9 | 3.8, 3.7, 2.7 | met |
| `stampede`: the longest step | 3.4 | no end in 110 s | 5.3, 12.7, 16.2 | **missed**, and the third run evicted one |
| `spot`: points that members lose | 4 | no end in 120 s | 3.0, 2.9, 0.9 | met, by the mean step against `one-pass --workers 64` |
| a warm spare: steps without it, once seated | 3 | | 3, 3, 3 | met; its seat came after 12.1, 11.5 and 11.7 s |
| agents: 100 of 1,000 die, s | | 34.5, 35.2, 35.3 | 23.8, 21.0, 21.5 | [the shorter roll call](when-a-roll-call-ends.md) gains 14 s |
| ... all start | | 9.4, 8.3, 10.0 | 9.8, 9.5, 6.0 | |
| ... a worker dies | | 3.8, 2.8, 3.4 | 4.4, 5.1, 3.1 | |

The healthy step of `churn` grew from 1.63 to 1.73 s. Its sum is not hidden, and has few chunks. We did not trace that.

## Peers and slow paths

Both are of 05c3372d alone, since their measure is another library. The peers ran twice, side by side on 16 cores each. DDP's plain float16 hook and DeMo were not run.

| seconds to the best peer's last loss | `Job` | PowerSGD 8 | goal of 2x |
|---|---|---|---|
| no faults | 34.1, 31.2 | 65.0, 65.0 | 1.9 and 2.1 |
| faults | 28.6, 28.9 | 64.7, 65.0 | 2.3 and 2.2 |

PowerSGD of rank 16 and torchft did not reach that loss. A third run without faults, of b579ef7e on all cores, gave 32.2 s against 64.7, which is 2.0 times. Rank 4 did not reach the loss there.

| times DDP's CPU | goal | `Job` | `DataParallel` | verdict |
|---|--:|---|---|---|
| sparse | 2 | 2.0, 1.8, 2.3 | 2.0, 1.7, 2.7 | at the goal, with worse runs |
| 5,000 tensors | 1.5 | 1.0, 0.8, 0.9 | 1.1, 1.3, 1.4 | met here, but [3.2 with Python's collector off](slow-paths.md#small-tensors) |
| `bits=32` | 1 | 1.2, 1.2, 1.2 | 1.2, 1.4, 1.3 | missed |
| a resume, over `torch.load` | a copy and a read | 8.9, 11.3, 5.8 | | missed: 2.9, 3.5 and 2.5 s |

**Not measured again:** pruned gradients, the peak at 7e9 values, 25 Gbit/s, the plan's error, two halls' bytes, a restart among 4,096, and half the hosts losing power.

## The rehearsal

One run of `make rehearsal OPTIONS="--minutes 5 --seed 7300"`, at b579ef7e. The default of 20 minutes was too long for the idle machine's loan, and 366eaa30 has no such day. **All its goals are missed.** The row `best` was not run.

| | goal | measured |
|---|--:|--:|
| goodput | 82% | 57.3%, and 72.5% for the members from step 1 on |
| compression | 15x | 14.6x in the median step, and 12.9x in all |
| the slowest 1% of steps, over the median | 2 | 2.3: 4.31 s for 1.88. The longest took 15.3 s |

No promise was broken, and no healthy worker was evicted. The rehearsal does not check conservation.

| points lost to | |
|---|--:|
| the sum's tail and `Job`, in every step (by subtraction: the report's top was cut off) | 12.5 |
| the member with most to do | 2.9 |
| machines that start, copy and replay | 7.5 |
| machines whose warning runs, or that are skipped | 7.4 |
| the start, and the last save | 6.1 |
| the save on request | 1.7 |
| steps with any other event | 4.6 |

The run has a thousand machines' preemptions among 64, and a day's rare events in a quarter of its length. So it understates a real day, whose [floor with the defaults is about 74%](the-real-day.md#where-the-time-goes).

## A question for separate machines

[The day of 1,008 workers](where-the-time-goes.md) kept 54% at best, and 19 to 40% on starved machines, and mostly waited for the slowest gradient. **Is that wait ringsum's, or does it come of each worker having half a core?**
Nor was its conservation ever checked. One machine cannot say, since it cannot hold 1,000 workers of `Job`.

The smallest fleet that gives each worker a core has 126 machines of eight, and two more for etcd and S3. The same passes and update first run there without ringsum, which shows how late the machines alone make the last gradient.

### The answer

**More cores did not raise the goodput, and the goal of 82% is missed.** Both runs are of 72a02a73, with 6e6 values, two halls on a line of 200 Mbit/s and 10 ms, and a save every minute. In 250 s a host was preempted every 10 s, a third were warned at 50 s, and a third went silent at 150 s.
In the first run, hypervisors took up to six of a machine's eight cores. So the second left out the 14 machines with most stolen time, and put nine workers on each of the rest. The machines' network is tunnels, which use their own cores.

| | 126 machines | the best 112 |
|---|--:|--:|
| **goodput** | **45.1%** | **52.8%** |
| a step in the whole day: median, slowest 1%, longest, s | 2.61, 8.4, 14.6 | 2.20, 11.9, 15.9 |
| *Steps 2 to 12, before any fault* | | |
| goodput | 43.9% | 71.5% |
| a step | 3.23 | 2.06 |
| the batches' cost: half, last | 1.47, 1.58 | 1.47, 1.58 |
| the gradient is in, beyond its own cost: half, 90%, last | 0.08, 0.22, 1.47 | 0.09, 0.27, 0.54 |
| the same passes and update without ringsum, beyond their cost | 0.03, 0.04, 0.13 | 0.03, 0.04, 0.12 |
| from the last gradient to the commit | 0.28 | 0.08 |
| bare TCP for a machine's 5.5 MB to 8 peers, with no cap: half, last | | 0.03, 0.07 to 0.13 |
| correlation of a machine's lateness with its stolen time | 0.80 | 0.83 |
| *Shares of the whole day* | | |
| the passes | 51.5% | 60.1% |
| the update, bookkeeping and the sum's CPU | 8.0% | 8.7% |
| waiting for later gradients | 27.5% | 19.5% |
| waiting for chunks and the commit | 13.0% | 11.8% |

**The wait has both causes.** The late machines are those that lose their cores: in the first run one of them was last in nine steps of eleven. But without ringsum the same machines were at most 0.13 s late in the median step.
So it takes the job's load to make them late: 0.27 core-seconds for each worker and step, and 1.5 more for each machine, which we take for its tunnel. That load includes the probe and a copy of the residual, which the control lacks. The sum itself is at bare TCP's speed.
Whether machines with cores of their own would wait is not shown, since none could be had.

**A third's return still stops the ring**, for 14.6 and 15.9 s, and that step evicted six and nine members. The silent third's step took 7.1 and 11.7 s. The median joiner needed 15 and 16 s from its model to its first batch.

**No answer was wrong, and the sampled residuals were conserved**, but for what dead workers held. `benchmarks/machines/books.py` balances the total of 2,048 values. Its last balances were after 85 of 86 steps and 93 of 99, within a thousandth of one worker's residual. The later steps had a hand-over under way.
Two first forms of that check showed false leaks, each of exactly the residuals concerned. An evicted worker keeps its residual until its name is taken again. And a leaver can be killed after its hand-over has ended.

The machines were held for 284 core-hours.

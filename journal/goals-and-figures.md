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

## A question for separate machines

[The day of 1,008 workers](where-the-time-goes.md) kept 54% at best, and 19 to 40% on starved machines, and mostly waited for the slowest gradient. **Is that wait ringsum's, or does it come of each worker having half a core?**
Nor was its conservation ever checked. One machine cannot say, since it cannot hold 1,000 workers of `Job`.

The smallest fleet that gives each worker a core has 126 machines of eight, and two more for etcd and S3. The same passes and update first run there without ringsum, which shows how late the machines alone make the last gradient.

# The figures of the second release

The manual had figures of many builds. Each was measured again, or moved here. Timings are from a virtual 32-core EPYC with AVX2 that ran nothing else, on a host with other tenants.

## A healthy step

All are `ringsum bench --warmup 4 --steps 7`, with the two builds in turn. No answer was wrong. *The passes* are `--forward 0.5 --backward 1.0`.

| exposed ms | ace43432 | now | its build | ratio | aim |
|---|--:|--:|---|--:|--:|
| `-n 2 --values 1.2e9 --backend torch`, the passes | 102, 102, 106 | 66, 64, 68 | 93696dc0 | 0.65 | 0.4 |
| ... its core-seconds | 6.09, 6.17, 6.41 | 5.73, 5.50, 5.64 | 93696dc0 | 0.91 | 0.5 |
| `-n 64 --rate 100mbit --values 12e6 --backend torch`, the passes | 126, 125, 129 | 79, 80, 78 | 662473d1 | 0.63 | 0.5 |
| `-n 16 --rate 1gbit --values 120e6 --forward 1.25 --backward 0.25` | 400, 371, 360 | 320, 319, 316 | 662473d1 | 0.86 | 0.6 |
| `-n 256 --rate 100mbit --values 12e6` | 1,302, 1,254, 1,245 | 1,100, 1,134, 1,260 | 662473d1 | 0.90 | 0.6 |

**Every aim is missed**, and the last row's ranges overlap.

d5d1b97 is the first commit that does the whole job. It has no PyTorch side, so both builds ran the first row through NumPy.

| | d5d1b97 | e1bbbaee |
|---|--:|--:|
| exposed ms | 188, 77, 84 | 31, 30, 31 |
| core-seconds | 8.37, 7.82, 7.81 | 5.38, 5.60, 5.62 |
| compression | 15.5 | 22.6 |
| a worker's GB | 14.8 | **19.8** |

The 188 was that machine's first use of its memory. The extra 5 GB are an owner's holdback, which is half the model in a ring of two.
An earlier try, on a busy host, had 213 and 81 ms for d5d1b97, whose first run passed our time limit, and 48, 35 and 111 ms for 05bbfdc9.

## Faults and peers

Rows ran side by side, each on cores of its own, and with fewer trials than before. No promise was broken.

| | before | now, at e1bbbaee or 93696dc0 |
|---|---|---|
| `make peers`, goodput without and with faults | at ae507adb: `Job` 71% and 66%, PowerSGD 52 and 20, float16 31 and 14, torchft 30 and 22 | 72 and 68, 51 and 22, 30 and 14, 28 and 20 |
| `make sick`, slow links and workers | at 0e866ae8, three seeds: 96% to 104% | one seed: 98.8% to 100.8% |
| ... a lossy link | 92% to 98% | 96.8% |
| ... kills | 80% to 82% | 91.1%. We do not know how much of that gain is the seed's. |
| a stall in the backward pass, mean and worst s | at 2d90e79, 21 trials: 0.59, 0.91 | 6 trials: 0.43, 0.71 |
| a freeze | at f897947, 10 trials: 0.28, 0.84 | **0.37, 0.87** |
| a silent host | 8 trials: 0.34, 0.91 | **0.40, 1.09** |
| one restart among 256: s lost, and copies until it counts | 0.22, 1.7 | **0.75**, 1.8 |
| a rack of 16 | 1.6, 2.7 | 0.06, **3.5** |
| `make bench-job`, the tiny model's ms in `Job` and `DataParallel` | 8.7 and 3.3 | 5.98, 6.28, 5.73 and 2.87, 2.98, 2.93 |
| ... 57e6 parameters, beside the rows on stalls | alike | 227, 248, 235 and 242, 214, 356 |
| `make agents`, a healthy job's reads a second | about 600 | 599 |

## Measured again, at 9f12033f

The manual has these figures for a healthy step and for sick machines, and those above for ace43432. Later commits were not timed, among them 3616676d, which changes a step's allocations.

One machine ran ace43432 in turn with 1e68c4bb, whose code is that of 9f12033f. We had built the latter without the `torch` extra, so its rows with PyTorch did not start.
A second machine ran those, in turn with one row of 1314e3e6. **So only the last two rows have ace43432 and the new build from one machine.** For want of time ace43432 ran some rows less often. No answer was wrong.

| exposed ms | ace43432 | 1314e3e6 | now |
|---|--:|--:|--:|
| `-n 2 --values 1.2e9 --backend torch`, the passes | 114, 108, 109 | | 69, 61, 63 |
| ... its core-seconds | 6.68, 6.33, 6.53 | | 5.39, 5.13, 5.19 |
| the same with `--threads 2` | 1,209, 1,091, 1,010 | 1,072, 706, 997 | **1,010, 796, 1,155** |
| ... its core-seconds | 4.68, 4.53, 4.30 | 4.31, 3.71, 4.20 | 4.00, 3.77, 4.23 |
| `-n 64 --rate 100mbit --values 12e6 --backend torch`, the passes | 128, 126 | | 77, 73, 74 |
| `-n 16 --rate 1gbit --values 120e6 --forward 1.25 --backward 0.25` | 394 | | 294, 300, 297 |
| `-n 256 --rate 100mbit --values 12e6` | 1,326, 1,250 | | **1,198, 1,178, 1,236** |

Every aim is still missed. The last row's median is 6% worse than before, within the earlier range.
On two threads no build repeated the single run of 654 ms. Runs of one build differ by 360 ms, so these show neither a gain nor a loss against 1314e3e6.

`python -m benchmarks.sick --seeds SEED` ran its eight rows side by side, on four cores each. No promise was broken, conservation was checked in every run, and no healthy worker was evicted.

| goodput, % | 301 | 302 | 303 | goal |
|---|--:|--:|--:|--:|
| `four-slow-links` | 97.2 | 98.2 | 95.2 | 95 |
| `lossy-link` | 96.8 | 98.7 | 97.2 | 95 |
| `middling-link` | 99.4 | 99.3 | 99.6 | 95 |
| `flapping-link` | 99.2 | **92.7** | 97.6 | 95 |
| `slow-rank-0` | 100.9 | 99.4 | 100.2 | 95 |
| `two-slow-workers` | 99.7 | 97.7 | 97.9 | 95 |
| `middling-worker` | 96.1 | 97.7 | 96.1 | 95 |
| `kills` | **88.3** | **86.5** | **86.8** | 90 |

**Four of the 24 runs missed their goal**, so the command failed with each seed. In their second minute the kills kept only 84% to 86%.
The manual had 91% for kills, and 100% to 101% for four slow links, a flapping link and a middling worker, all from seed 1. No earlier build ran the new seeds, so we do not know whether the seeds or the code made the difference.
In the five minutes that included seed 302, the virtual cores waited 49 s for the host, against 4 s with the other seeds.

## Taken out of the manual

These were not measured again. The commit is the one that put each into the manual.

| | figure |
|---|---|
| ae507adb | In single runs against ace43432, the first row exposed 654 ms against 1,199 with `--threads 2`, and 181 against 287 with `--device simulated`. |
| 1b159533 | `make recipe` took about two minutes on four cores. |

[What `carry` gained and cost](hiding-the-sum.md), and [a long stall and the accuracy with late workers](figures-on-late-and-frozen-workers.md#late-workers), have their own pages.
The manual also gave all residuals twice the energy of a step's sum, with no method. On Gaussian gradients and 2 to 32 workers we found 1.1 to 2.0 times.

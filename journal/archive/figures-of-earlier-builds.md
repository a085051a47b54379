# Figures of earlier builds

These stood in the guides until 33371fbe. They have not been measured since, so the guides no longer give them.

## Copies of the model

`make transfer`, one run each on an idle 32-core EPYC, before digests were compared. The jobs are scaled so that one copy of the state takes 11.5 s on a link.

| restart | s that the others lose | counted again, in copy times |
|---|--:|--:|
| 1 of 256 | 0.22 | 1.7 |
| a rack of 16, of 256 | 1.6 | 2.7 |
| the same behind 4:1 uplinks | 4.1 | 3.8 |
| 50 of 1,000 | 7.3 | 2.8 |

With different weights, 256 workers make their first step 5.5 s after the last has arrived. With equal weights that takes 1.2 s.

## A replica's cost

By `python -m benchmarks.replicas.cost --values 1.6e8 --processes 4`, on busy Xeon cores, a sharded replica took 1.3 times a single worker's memory and 2.0 times its CPU.
That is 1.3 times without the copies, which on a GPU are the bus's work. A whole replica took less of both than DDP on Gloo.

## `make whisper`

In one run of four minutes on four cores, the word error rate fell from 37.9% to 22.6%.
The held-out prompts have only 177 words, by the same speaker.

## Frames for each worker, with `Loader(lengths=)`

On the speech example, with 64 workers and batches of 8, the slowest has 1.015 times the mean, in place of 3.87.

## Agents

In `make agents`, 1,100 agents that have no workers replaced 100 dead hosts in 34 s.
Under `ringsum run --restarts` on one machine, a lockstep job's restart took the script's own start-up, and under 5 s more.

## Through PyTorch

`ringsum bench --backend torch --forward 0.5 --backward 1.0` times a script in `DataParallel` whose passes sleep for that long. All workers shared one 32-core EPYC.
Each figure is the median of three or four runs.

| | exposed | the period, over the script's alone |
|---|--:|--:|
| 2 workers, 1.2e9 values, loopback | 90 ms | 1.04x |
| the same with a simulated device | 254 ms | 1.15x |
| 4 workers, 1.2e9 values, 10 Gbit/s | 248 ms | 1.14x |
| 64 workers, 12e6 values, 100 Mbit/s | 124 ms | 1.04x |
| 16 workers, 120e6 values, 1 Gbit/s, a last backward pass of 0.25 s | 445 ms | 1.27x |

With several micro-batches only the last backward pass hides anything, as in the last row.

In one run of `make bench-pytorch`, a small speech model on slow links reached the loss of DDP on Gloo [4.5 times as soon](../pytorch-speed.md#the-results).

## A blocking call

These ran at `--bits 2` on one 32-core Xeon, with nothing to hide behind. The peers ran once, in turn with ringsum, on one flat tensor.

| `-n 16 --values 120e6 --rate 1gbit` | exposed | over the floor | a worker's CPU |
|---|--:|--:|--:|
| bare TCP, the same bytes | 491 ms | 1.09x | 0.04 s |
| **ringsum** | **505 ms** | **1.12x** | 0.46 s |
| Gloo, float16 | 4,112 ms | 9.1x | 1.05 s |
| Gloo, float32 | 7,942 ms | 17.7x | 0.95 s |

| | a step | |
|---|--:|---|
| 4 workers, 1.2e9 values, 10 Gbit/s | 0.64 s | Gloo took 8.46 s |
| 256 workers, 12e6 values, 100 Mbit/s | 0.74 s | 1.55x the floor, bound by the machine's cores |
| the same on 256 virtual machines | 0.65 s | 1.35x; the slowest 1% took 1.88 s, for no known reason |
| 1,024 workers on those | 0.81 s | |
| 16 workers, 1,024 values | 1.6 ms | Gloo took 11.7 ms |

![Step time from 2 to 1,000 workers, with the wire floor and the time that the cores need](scaling.png)

The codec is bound by arithmetic, at 1.7 ns a value on the Xeon and 2.5 on the EPYC.

## The reference job

It has not been run. For 256 workers, 1.2e9 values and 10 Gbit/s, `ringsum plan` projects 0.57 s for a blocking call with 16 of the EPYC's cores each, and 0.97 s with 8. A float32 ring
needs 7.65 s. The plan was within 8% of measured steps where links were the limit, and up to 40% too hopeful where cores were.

## The rehearsal

`make rehearsal` runs the reference job, scaled to 64 workers, from launch to its last checkpoint. It has etcd, racks behind 4:1 uplinks, lost packets, freezes, dead machines, a slow link,
a partition, a NaN and a spike. **Goodput** is the gradients that counted, over what as many workers would have computed with a free network and no faults. The aim is 95%. Two runs of 20 minutes,
with the loop of 0.1.0, gave 93% and 88%.

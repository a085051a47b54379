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

# Timing a step without timing the benchmark

With 1,000 workers on 32 cores, anything that one worker does between steps takes a core from
another that is still inside one. A plain loop of "make a gradient, sum, check" would bill that work
to the sum.

## Keeping workers in time

| option | for and against |
|---|---|
| no barrier, as in nccl-tests | right only when nothing happens between steps, so gradients could be neither fresh nor checked |
| a barrier through the backend | each backend would start with a different skew, of its own making |
| a second, uncompressed ring | doubles the sockets, threads and heartbeats that are being measured |
| **a conductor, on channels of its own** | the same for every backend; one more moving part |

We built the last. The conductor names a moment, everyone sleeps until then, and nobody checks
anything until the slowest has finished. What the method itself costs is shown by a bare TCP ring
with almost nothing to send: 0.5 ms at 16 workers, and 16 ms at 1,000.

Two effects of pausing between steps remain. Links are idle meanwhile, so each step gets a fresh
token bucket, which is 72 KiB or a millisecond of traffic, whichever is more: at 25 Mbit/s that is
5% of a step, given free. And TCP may restart slowly after the pause, as it would after real compute.

## Fresh gradients

Drawing heavy-tailed numbers costs 48 ns each, which is a minute for 1.2e9. Instead each worker
draws 1 MiB of noise once, and each step multiplies pieces of it, from random offsets, by the scales
of the model's rows. That takes 0.7 to 0.85 ns a value, where filling the same memory takes 0.55. It
took 1.1 until we shrank NumPy's buffer, through which it copied every short row.

## Checking

Agreement uses XXH3 of every byte of every worker's result, at 0.64 ns a value (zlib's CRC took 1).
Exact sums of whole gradients would move more data than the sum under test, so error and conservation
use 64 runs of 256 values, added in float64. That makes the error an estimate, and a fault that misses
all the runs on all workers alike goes unseen here. The tests check every value, at smaller sizes.

The leak is measured against the root of the terms' energy. Against the sum of their sizes, one
lost gradient among a million would be 1e-6, too near to rounding; this way it is 1e-3.

## Checking a fleet

At first every worker sent its samples to the conductor in every step. On one machine that went over
Unix sockets, unnoticed. On 256 machines the benchmark did not finish. We ran it as a fleet in the lab:
96 workers, 25 Mbit/s, etcd, 1e5 values, 13 steps of ringsum and 13 of bare TCP, on a shared machine.

| | received by the conductor's host | by a middling host | a worker's whole run |
|---|--:|--:|--:|
| samples to the conductor, in every step | 230 MB | 2.0 MB | 140 s |
| **books kept by each worker, and merged along a tree** | 13 MB | 1.7 MB | 18 s |

Conservation is a sum over workers and steps, so each worker can add up its own samples and send them
once, after the last step. A step then needs only the slowest time and a count of each digest. Those
merge, so a tree in which each worker has 16 below it bounds what any link carries: 11 of those 13 MB
are 16 sets of books for each backend, at any size of fleet. Sending samples up the same tree in every
step would have been bounded too, but at 16 x 64 KiB would take longer than many steps.

The price is that the error is now the last step's alone, and that a start which is relayed comes a
hop's delay late, which can only lengthen the others' time. On one machine there is no tree, since
those channels cross no link.

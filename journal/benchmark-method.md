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
of the model's rows: 1.1 s for 1.2e9 values, and 4 ms for 3e6.

## Checking

Agreement uses a CRC of every byte of every worker's result (1.2 s for 1.2e9 values). Exact sums of
whole gradients would move more data than the sum under test, so error and conservation use 64 runs
of 256 values, added in float64. That makes the error an estimate, and a fault that misses all the
runs on all workers alike goes unseen here. The tests check every value, at smaller sizes.

The leak is measured against the root of the terms' energy. Against the sum of their sizes, one
lost gradient among a million would be 1e-6, too near to rounding; this way it is 1e-3.

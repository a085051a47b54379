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

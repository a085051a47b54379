# The real day

**The problem.** [The rehearsal](archive/rehearsal.md) had even batches, one backward pass a step, a folder on disk and a death every five minutes. It kept 93%, and said little about a preemptible fleet.

`make rehearsal` is now a `Job` on S3 in two halls, whose line is four links wide. A step has four batches of bucketed speech, which differ in cost and in the size of their gradients.
A machine goes every 10 s: 70% with a warning of 30 s, and the rest in silence. Once a third are warned together, and are replaced 30 s after they have gone. The earlier events remain, and the earlier form is the row `even`.

**Goodput** is the cost of the batches that counted, over the time that machines were up. A machine is up from its process's start until its warning runs out, so imports and idle warnings count against the job.
The report works the costs out from the data, and not from what workers say.

**The record** has one short line for each worker and step, so that a thousand machines' fit in a few tens of MB. A batch's ticket is a hash of its name and of the weights that it met, and travels as an exact gradient.
Eight workers in turn list a step's batches. So one sum shows which batches counted, and that none met other weights. Conservation is not checked.

The even row has changed a little: it ends after a number of steps, and its deaths are frozen processes that are killed 10 s later.

## Where the time goes

**Both goals are missed:** 82% at 15x, and the slowest 1% of steps under twice the median. Each column is one run on a quiet machine of 32 hardware threads. Neither broke a promise, or evicted a healthy worker.
They have a whole day's rare events in a fifth of its length, and a thousand machines' preemptions among a tenth as many, so they understate a real day.

| | 96 workers, 2.4e6 values, 180 steps, at 69fdb39a | 64 on 16 threads, 3.6e6 values, 140 steps, at cbe2df0e |
|---|--:|--:|
| goodput | 50.8% | 48.4% |
| ... of the members alone, from step 1 on | 63.0% | 61.2% |
| the median step, the slowest 1% and the longest, s | 1.97, 8.8, 54 | 2.07, 5.4, 14 |
| compression at the cards: the median step; all | 14.0x; 10.3x | 13.9x; 11.8x |
| **points lost to** | | |
| the sum's tail and `Job`, in every step | 14.2 | 16.8 |
| the member with most to do, in every step | 3.2 | 2.0 |
| machines that start, copy and replay | 7.1 | 7.2 |
| machines whose warning runs, or that are skipped or evicted | 5.5 | 6.6 |
| the start, and the last save | 6.7 | 7.4 |
| a save on request, and steps during the wave | 8.8 | 3.3 |
| deaths and freezes | 1.3 | 3.6 |
| the slow link, and the rack | 1.3 | 2.9 |
| leaves, admissions and all else | 1.0 | 2.0 |

The tail is 0.41 and 0.51 s, where the links need 0.25. A small model has few chunks, and the second run was short of cores: a worker used 0.33 s of CPU a step, much of it the benchmark's own.
The cards also count headers, acknowledgements and joiners' copies. One copy every 10 s is 5% of 96 workers' bytes, and 0.5% of a thousand's.

**With the defaults, 82% is above the floor.** This is arithmetic for 1,000 workers and 800 steps, with the events at their measured costs. A step has 1.47 s of compute, 0.12 for the slowest worker, and 0.25 of the sum: 80%.
Deaths take 2% of that, freezes 1%, idle machines 2%, and the start, two saves and the other single events 3%. That leaves 74%, or 77% with `cost=`. Only hiding the sum can give more.

The row `best` does that with `two_rounds`, and gives `cost=`. **It has no figure.** Its one run, beside the second above, was ended after 435 s with no report. With 12 workers its calm steps took 1.73 s, which is 85%.

## A save that a wave fails

In the first run one step took 54 s. A save had begun in the round in which a third stepped out, and gave them slices. It fails if a slice's writer and spare both go, which with a third is nearly certain.
Its retry needed a second sum in float32, of 13 s, and each silent death began that again.

My first guess was that admissions restart a long round. They do not: a member that has handed in holds its proposals until the commit.

Workers that have had SIGTERM now write no slice, unless the job is pausing. A third that dies in silence during a save still fails it.

## Levelling a thousand workers

The slowest of 1,000 workers had 0.11 s more to do than the mean, even with the true cost given. Trades pair a seat with 32 others, and the few batches of 40 s need the three cheapest of thousands.
Cards now go out costliest first, each to the seat with most time to spare for each card that it lacks. The trades follow as before. This is the ledger alone, over 37 steps, with the day's data:

| the slowest worker's seconds above the mean of 1.47 | trades alone | costliest first | floor |
|---|--:|--:|--:|
| 96 workers | 0.081 | 0.078 | |
| ... with `cost=` | 0.043 | 0.033 | |
| 1,000 workers | 0.125 | 0.116 | 0.04 |
| ... with `cost=` | 0.113 | 0.051 | 0.04 |

The floor is the costliest batch with the three cheapest. Without `cost=` the rest is the guess at what a batch costs. A deal takes 4 ms either way.

# The real day

**The problem.** [The rehearsal](rehearsal.md) had even batches, one backward pass a step, a folder on disk and a death every five minutes. It kept 93%, and said little about a preemptible fleet.

`make rehearsal` is now a `Job` on S3 in two halls, whose line is four links wide. A step has four batches of bucketed speech, which differ in cost and in the size of their gradients.
A machine goes every 10 s: 70% with a warning of 30 s, and the rest in silence. Once a third are warned together, and are replaced 30 s after they have gone. The earlier events remain, and the earlier form is the row `even`.

**Goodput** is the cost of the batches that counted, over the time that machines were up. A machine is up from its process's start until its warning runs out, so imports and idle warnings count against the job.
The report works the costs out from the data, and not from what workers say.

**The record** has one short line for each worker and step, so that a thousand machines' fit in a few tens of MB. A batch's ticket is a hash of its name and of the weights that it met, and travels as an exact gradient.
Eight workers in turn list a step's batches. So one sum shows which batches counted, and that none met other weights. Conservation is not checked.

The even row has changed a little: it ends after a number of steps, and its deaths are frozen processes that are killed 10 s later.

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

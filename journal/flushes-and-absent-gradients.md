# A flush on request, and gradients that are absent

Under PyTorch a flush has since become [an owed round](the-owed-sum.md), and delivers nothing.

Three defects had one root: a step's result said what the sums were, and nothing about who or what was in them.

- A rehearsal's step 195 named 63 members, and held the gradients of 62. A worker with nothing to give handed in zeros.
- An unused parameter lost two thirds of its residual, since an absent gradient drained it as a zero one does.
- At 64 workers, a step of 3 samples had an error of 20 times its gradient. (These three were measured from outside, and not repeated.)

Checkpoints and `leave()` also needed a way for any member to ask for a flush.

## The roll

| where the request and the names travel | for | against |
|---|---|---|
| in the vote's summary | no new bytes in the result | a commit through a view change, and a replay, see no votes |
| in a view | could flush the very next step | needs the store, for every checkpoint |
| as a bitmap in an exact tensor, as the Loader had | no change to the engine | only PyTorch gets it, and a worker that hands in nothing cannot set its bit |
| **before the values of the chunk that is sent last** | it is voted on, kept and replayed with the sums | a request must come one step ahead |

We built only the last. It also replaced a mechanism: a member used to hold its vote until the count of
late workers had told it who abstained. `Position.flush` carries the agreed step through views and snapshots.

`min_workers` counts a worker that abstains on purpose. It guards against a split ring, and such a worker is there. Counting
only gradients would stall the end of an epoch.

`abstain()` after `add()` first took the gradient back, which stops the ring, and the fault workload then stalled for as long as the store
was down. Restarting the attempt instead passed a test with one such worker. But a round has only two restarts to spare, and the workload stalled
again, probably when all five abstained. So that was dropped, and the call is refused. An interrupted call still needs a view change.

## Light steps

Residuals are in units of the sum, so a light step divides old error by a small weight.

| | for | against |
|---|---|---|
| cap the feedback with no floor | local | a block of zeros still drains, as a dense embedding's rows do |
| scale by the worker's own weight | local | an owner's residual is sized by everyone's |
| keep residuals in units of the average | a light flush would be right too | changes what conservation promises |
| **scale by the step's total weight** | one rule, which covers a weight of zero | nothing is encoded until that total is back |

Only the last was built. With weights of 1000 and then 1 on 4 workers, the light step's error was 1,100 times the usual, and is now under 1.5 times.
A flush is exempt, and must be. The wait costs little: `ringsum bench -n 64 --rate 100mbit --values 12e6 --forward 0.5 --backward 1.0 --backend torch`,
with each forward pass shortened by up to 0.15 s at random, three runs each in turn, on an idle 32-core EPYC:

| | exposed, ms |
|---|---|
| `1ce5fb1` | 96, 96, 102 |
| "Let a residual wait while its gradient is absent or its step is light" | 98, 101, 102 |

A short backward pass hides less of that round trip, and was not measured.

Nobody knows until the end of a step whether a parameter was used, so a flush cannot leave its residual in place. That part is written off.
A sparse table has the same trouble in every step, since a block's error falls on untouched rows: in a test, 20 steps lost a norm of 125 out of 313.
Delivering those rows would make SparseAdam move them by noise, so such tables now travel as float32.

## What a flush costs

`ringsum bench -n 256 --rate 100mbit --values 12e6 --flush`, on the same machine, took 1.27, 1.28 and 1.32 times float32's wire floor
in three runs of two flushes: 9.7 to 10.1 s.

On 6.5 Mbit/s, 61 workers with spikes (`make uneven`, the row `flushes`) changed the view six times in 18 steps, and evicted two healthy workers. A link counted as heard
only when a whole chunk had come, and a flush's chunks are 16 times as long. The early bypass also knew only the jitter of ordinary steps, while a flush
fills a switch's queue of 0.6 s at once. Now every TLS record counts, and the bypass adds two of TCP's round trips. The two were not tried apart. Four runs then evicted nobody.
We expected to need smaller chunks too, and did not. But there a flush takes about twice its floor, probably since 24 chunks fill the pipeline poorly.

## Spikes

We expected to need a 16-bit flush for a 300-fold spike. In fact the choice of width took the flush's sum to be as large as the spike, when it holds only the spike's
quantization errors. With that corrected, 8 bits do: at 256 workers the extra bytes fell from 12.6 steps' worth to 2.4, and the last bad step is still the first. This was not timed.

The watch on spikes now compares averages, so a change of weight is no spike. In a step that lacks some member, its idea of the usual size
falls no faster than residuals do, so skipping the one worker with large gradients calls for no flush. Evicting it still can.

# Leaving without a stall or a third file

This describes the code up to `1ce5fb1`. [What replaced it](../one-way-out.md).

`leave()` copied the residual to a member's third file while the leaver was still in the ring, so everyone waited for
32 bits a value to cross one link, and then for one thread to add them. With room for 2.5 gradients it failed.

| option | |
|---|---|
| drain the residual through ordinary steps, with zero input | Never exactly zero: about 16 steps to reach float32's rounding at 2 bits, and the leaver must relay nothing. |
| send a sixteenth of it as float32 in each of 16 steps | Exact, crash-safe, and needs no memory and no new protocol. **But the others must take 16 more steps.** A ring that is idle, or at its last step, would keep `leave()` waiting for ever, and today it returns. |
| a slice to every member | Little memory in a large ring, but all must be ready for one view, and in a ring of two it is still a whole gradient. |
| receive it straight into the recipient's spare slot | No room at all, but that member cannot step meanwhile. |
| **step out first, copy it to a member's memory, and add it into the spare slot between two attempts** | |

Only the last was built. The sum is sealed before the view that names it is proposed, so a crash at any point leaves
either both residuals or their sum, as before. The third file, and its cases in `Holdings`, are gone. The addition runs on
all compute threads, together with the checksum.

**It does need memory:** one gradient on one member, for the seconds that it takes. That member gives up its history as
the copy arrives, so the peak in the sizing table is not raised. A member that lacks the memory declines.

Two workers of 300e6 values on loopback, with 0.3 s of compute, on a machine at a load of 60. Three runs each, in turn:

| | the other's longest step | its usual step |
|---|--:|--:|
| `3c3dbe4` | 6.6 to 8.8 s | 0.38 s |
| with the leaver out first | 0.39 to 0.47 s | 0.39 s |

The reference job scaled down, at 16 workers, where the copy needs 3.8 s of a link (`make returns ROWS=leave`, on an EPYC):

| | the others' longest step | their usual step | all that they lose | `leave()` takes |
|---|--:|--:|--:|--:|
| `3c3dbe4` | 5.0 to 5.5 s | 1.55 s | 3.4 to 3.9 s | 6.5 to 6.9 s |
| `a0c740d` | 2.2 to 2.6 s | 1.7 s | 0.7 to 2.0 s | 7.8 to 9.0 s |

We take what is still lost to be the copy's share of the recipient's link, over several steps. It does not yield to the ring.

## What went wrong on the way

- **The job ended under the leaver.** The others no longer waited for it, took their last step and closed, and `leave()`
  raised. `close()` now waits while a leaver says that it is still at it. Our first try stopped waiting once the view had
  dropped the leaver, which had yet to hear of that view, and then had nobody to ask.
- **The leaver died of `TooFarBehind`.** It was outside the ring, so it fetched the steps that it was missing, and the
  recipient had given up its history. A leaver now follows only the views.
- **A leave took 48 s instead of 4.** The leaver's polls shared a pool of connections with the copy, and now and then took
  its connection, which started the copy again. It has its own now: 3.7 to 4.3 s in five runs.
- **Giving up history freed nothing** for a copy in one large allocation, which the allocator maps afresh. A process that
  had been through a spike and an absence peaked at 5.0 gradients. In pages as small as frames it peaks at 4.7.

## The peak

Four workers, in gradients beside the caller's own, as the highest resident size so far. One run each, of 60e6 values
(40e6 at 32 bits, where the fixed part is 0.2).

| bits | steady | after a spike | with a worker absent | as a recipient too |
|--:|--:|--:|--:|--:|
| 2 | 3.1 | 4.1 | 4.1 | 4.7 |
| 8 | 3.3 | 4.3 | 4.3 | 5.0 |
| 32 | 4.1 | 4.1 | 4.9 | 5.4 |

`ringsum plan` and `ringsum doctor` said 3.3 for all of these. They now say 5.3 and 96 MiB, plus the bounds on a snapshot's
slices and on skipped steps, which we did not measure here.

## The error after a leave

A residual that is large beside the recipient's gradients is owed to the job all the same. It reaches the codec as a
spike does, and is flushed in the same way.

## A leaver in a checkpoint

A worker may save a step and leave before its recipient saves the same step, so its residual is in two files. Each state
therefore lists the leavers in it. The first rule dropped the file of every worker that any list named. It failed twice,
both times found by a tester who mixed leaves and restarts between two steps:

- A name is not a residual. A worker that left, returned and inherited its own was named by its recipient, and named
  that recipient in turn, so both files were dropped. A leaver is now a name and the ring in which its residual began.
  Residuals are only ever merged, so two lists are disjoint or one holds the other, and we keep the larger.
- The lists are in memory only. A recipient that restarted knew that it could not save, but still handed on an empty list,
  and its recipient's file then counted the first leaver twice. Not knowing is now handed on too, and ends in a write-off.

That fix brought a double count of its own, which a reviewer found. Not knowing was ignored in a residual that had missed the last
step, on the guess that it could not have inherited since. It can, so it now matters until the residual next counts.

Keeping the list in the residual's file would avoid that write-off. We have not built it.

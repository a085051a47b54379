# Closing a step without its latest workers

## The problem

A trainer that stalled for 2 s cost each of the others 2.0 s (an outside measurement). Its process is alive, so it can
go on relaying and owning stripes with a gradient of zeros. Three things are hard: agreeing on who did so, a caller
that is not there to be given the step, and getting that caller back in step.

## Who abstained

A view change commits any attempt that all survivors are ready with. An abstainer may be among the dead, so the
list cannot simply ride up in the votes: every member must know it before it is ready.

| | |
|---|---|
| The list rides in one chunk, as refusals do | No message, but the engine would decide what the simulator cannot see. |
| The root counts who has begun, and announces the list; votes wait for it | Built first (`f21f217`). With 40 members and 20,000 values, it took 0%, 21% and 5% more processor time than `inf` in three pairs of runs, on a busy machine. Batching the counts with a timer was no better (21%, 34%, 18%). |
| **That, and one bit in each chunk's header** | Chosen (`2d90e79`). Without the bit the list is empty, so nobody waits for it, and under `auto` nobody need report for three quarters of the wait. A short step costs no message. On an overloaded machine `auto` is still 3% to 7% slower than `inf`, probably for its heartbeats. |

The bound on abstainers needs no agreement. Counts only fall, so those that abstain after a cutoff are among those
that the root counted as missing.

## A stall within the backward pass

The plan was a view change to the same members, after a read had shown the store to be up. The simulator refused it
in 6 of 100,000 schedules: the store went down between the read and the swap, and a ring with no fault but a slow trainer
stood still. So the attempt now *restarts* within its view. That needs no agreement either: only a member that has not
finished can ask for it, so nobody can be ready.

We argued that the restarted attempt could keep its name, since the first could never commit. The simulator broke
conservation in 20 of 100,000 schedules. A residual file from a backup held what the first try had staged, under the
name of the second. The count of restarts is now part of an attempt's name.

Waiting for the others to finish before giving up would cost the wait and a whole exchange, about 0.8 s by arithmetic.
So the count is kept at each third of the tensors, and the exchange that is done again hides behind what is left of the
others' backward pass. The mean loss is 0.59 s, and the worst 0.91. A member that is behind but still moving is waited for: with LayerDrop, being behind in tensors
means little.

At first an abstainer stayed one through a restart. A real-fault test then stuck in 2 of 17 runs: two members that were a
moment late had used up all that could be skipped, and a third stalled part way, while both sat on finished gradients. A
member that holds a round up for 2 s now calls a last restart, whether or not it has begun, in which everyone decides afresh.

## The caller is away

The late caller may still be reading the last sums, and a stall of 30 s spans 20 steps.

| | |
|---|---|
| A second buffer of sums | 4.8 GB, and good for one step only. |
| Fetch the steps later, as an evicted worker does | Every member would have to keep history always, and the steps are gone if the others have finished and closed. |
| **Decode to nowhere, and keep the compressed result** | Chosen. 0.3 GB a step, only on the late worker and only while it is late. It decodes each such step twice. |

The price is that the residual moves on while the caller is away, so a checkpoint that it takes late lacks one. To keep
every version would take 4.8 GB a step.

## Getting back in step

A worker that is 0.4 s late and simply goes on is 0.4 s late in every step, and would be skipped for ever. It must wait for
a commit. It can wait safely only for a step that is sure to go on without it, so those that one step skipped may abstain from the
next unasked. They are few enough, and nobody waits for them a second time. Two traps:

- At the end of a job that step never starts, so the wait is bounded until the others are known to have begun.
- `DataParallel` looked for missed steps before the forward pass. Waiting there put the forward pass after the commit, so the
  wait is now at the end of `backward()`.

After two skipped gradients a member ignores the cutoff. At first it did so without limit, and a real-fault test found a
trainer that was ordered to stall just then, and held the ring for good. It now insists for twice its longest recent absence, and a second.

The simulator also found that a member which sat a step out never started the clock on a hung contributor, and that hung
trainers that were abstaining each cost a `step_timeout` of their own. The first needed a second fix: a caller that sits out a step which
never starts cannot tell a hang from the end of the job, so the time that it sat out now counts once it does hand in.

## Dropping or carrying a late gradient

`python -m benchmarks.accuracy late`: 256 workers, of which 5 are late in every step and sit out the next. They are chosen
by chance, or are those whose targets are rarest, so that the same kind of data is late every time. *Carry* adds the late
gradient, with its weight, to the worker's next. Dropped batches are not dealt out again here, as the loader would.
A skipped member gives the same bits as a gradient of zeros, which `tests/test_skipping.py` checks, so no clock is involved.

A pilot with float32 sums and one seed. Validation loss above that with nobody late:

| | speech | text |
|---|--:|--:|
| by chance, drop | +0.05% | +0.12% |
| by chance, carry | +0.21% | +0.22% |
| rare data, drop | +0.02% | +0.24% |
| rare data, carry | +0.18% | +0.44% |

Through a real ring at 2 bits, over three seeds, against float32 with nobody late:

| | speech | text |
|---|--:|--:|
| nobody late | +0.15% ± 0.07 | +0.07% ± 0.08 |
| by chance, drop | +0.33% ± 0.04 | +0.17% ± 0.09 |
| by chance, carry | +0.39% ± 0.05 | +0.25% ± 0.14 |
| rare data, drop | +0.38% ± 0.07 | +0.27% ± 0.14 |
| rare data, carry | +0.46% ± 0.03 | +0.31% ± 0.20 |

We had expected carrying to win where the late data differs. It lost all eight, if by less than the seeds differ on text,
and it fails the gate of 0.4% in one. It seems that a gradient that is two steps old does more
harm than a missing one. Dropping also needs no memory, and leaves "absent from `step.members`" meaning "never counts". Carrying
was therefore built only in the benchmark (`6cb0ae2`), where it stays as a row to compare with.

## A rollback after a skip

A checkpoint must be loaded by every member, so an attempt that someone may have abstained from has to go. It went by a view change, which stalled the job if the store
was down: in 1,998 of 2,000 seeds of `a_rollback_after_a_skip_needs_no_store`. But a member that is about to load has sent nothing, so nobody can be ready, and
the restart that stalls already use will do. The exception is an abstainer with a tiny model, whose whole part may have left. It waits for the others' restart,
and stops the ring only if none comes within `heartbeat_timeout`.

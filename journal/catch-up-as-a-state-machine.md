# Catch-up as a state machine, and history in bytes

Catch-up was an async task in the runtime, and the simulator ran an imitation of it: one message that carried every
missed step, from a member that never forgot any. Outside measurements of `3c3dbe4`, which we repeated where a figure
is given below, found three faults in the real one. Replayed bytes were not checked, history could take 40 GB a
survivor at the reference size, and workers that shared a link never came back.

It is now `protocol/src/catch_up` and `protocol/src/history`, with no sockets and no clock. The simulator runs those,
with 1 to 3 shards, small budgets, shared machines, jobs with and without a model to load, and replies that are lost,
late, busy or corrupt.

## What the simulator found at once

- **A newcomer took eight dead members for a dead job.** It asked eight at random, and then gave up and started again.
  The old task did the same, but drew anew each time. Ours always draws the same eight, so it never got in: 3 seeds of
  60,000. Members that refuse the connection no longer count against the eight.
- **A one-way split could seat only the deaf.** This was in the view change, and new timings merely brought it to a low
  seed. `5a83498` mends it.
- If the only member with the codec's state dies while newcomers without a model wait for it, the job is at a dead end,
  even at round 0. The simulator's checker had counted those newcomers as holding the latest step.

## Checking replayed bytes

The digest that members vote on is a sum of digests of chunks, and the chunks depend on the view. A returning worker does
not know the views that it missed.

| option | |
|---|---|
| hash each shard when it is kept | A second pass over the result in every commit, and it would vouch for bytes that had already flipped. |
| a digest that does not depend on the cuts | Needs a hash for each block, in the healthy path. |
| **cut shards at chunks, and keep the chunks' digests** | They exist already. A shard can be checked by itself, so the bad holder is known. |

A shard that fails is fetched from the next holder, and the log names the sender. The whole round is checked against the
committed digest again just before it is decoded. If no copy is sound, the worker takes a snapshot or raises.

## A bound in bytes

The bound is three quarters of a gradient. With seven eighths, a process grew by 1.06 gradients, since the allocator and
the pool of frames keep some. Three survivors that each keep everything would then hold 12 steps at 2 bits, and a
snapshot takes about 8 to copy. So spare copies go first, and the oldest rounds are held once in the whole ring. That
doubles it to over 24. The newest rounds keep their spares, within a quarter of the budget.

We first made bytes the only bound. At 256 workers a member keeps 4 MB a step, so it would have filled 3.6 GB with 900
steps that nobody should replay. The old limit of 128 steps stays beside the new one.

**The price is paid by small models with no `load_state`.** They had 128 MiB, and now have 11. One of our own tests, with
3e6 values and 110 missed steps, now has to ask for `history=128`. A floor of 128 MiB would have kept it, but that is
eight gradients at 4e6 values, and the promise was one.

History that nobody needs is freed 32 MiB at a commit. We did not measure the alternative: it is gigabytes freed under
the lock that heartbeats need.

## One fetch for a machine

Four workers on one link need four results a step, over a link that has time for about four in all.

| option | |
|---|---|
| a cache in shared memory | Containers on one machine may share an address and no memory. |
| each shard has one fetcher, and the others ask it to fetch on demand | Needs requests that wait, in a pure machine, and a fetcher whose caller is idle must fetch for others. |
| return one at a time | Each that is back loads the link for the rest. |
| **ask the siblings first, and wait for an earlier one that is about to fetch the same** | Needs no election. One that is ahead serves those behind, whichever it is. |

Only the last was built. Siblings find one another through the member that they poll, which is the same for all workers
of an address. That also finds restarted workers, which no view lists.

## When to admit

A worker used to be admitted as soon as it had caught up. If that was late in the others' compute, they waited for nearly
all of its own. Now the member that is asked holds the request until the next commit. The view changes during the forward
pass, and the others wait only for the fetch of one result: 0.27 s in the reference job. A ring that may skip does not
wait for that either. Requests that come just after a view change wait for that view's first commit, so that a crowd
cannot chain view changes inside one step.

We did not build a member that receives results before it contributes, which would hide that fetch in small rings too.

## Measured

`make returns`, with all rows at once on one EPYC of 32 cores: three runs of each commit, in turn. Workers are paused or
cut off for 10 to 14 s. The first three rows are the reference job scaled down, with 1.5 s of compute. Ranges are of all runs.

| | | `3c3dbe4` | `a0c740d` |
|---|---|--:|--:|
| one of 16 returns | the others' longest step | 2.1 to 3.0 s | 1.8 s |
| | all that they lose | 0.5 to 1.5 s | 0.2 s at most |
| one of 64 | longest step | 2.1 to 3.0 s | 2.0 to 2.3 s |
| | back after | 4.7 to 4.8 s | 7.0 to 8.3 s |
| 16 of 256 | longest step | 3.0 to 3.3 s | 2.0 to 2.3 s |
| | all that they lose | 1.9 to 2.4 s | 0.3 to 0.5 s |
| | back after | 5.6 to 7.3 s | 7.7 to 8.2 s |
| one of 5, with no compute | back after | 21 to 23 s | 11 to 20 s |
| four on one link, of 12, with compute at half the step | back after | not in 28 s | 7.5 to 8.1 s |
| | all that the others lose | | 1.1 to 1.8 s |
| history: 4 workers, 60e6 values, one silent | a survivor's growth, in gradients | 7.8 to 8.3 | 0.75 |

No other worker was evicted in any run. In rings that skip, a worker counts again a step or two later than it did: it
waits for a commit, and is not waited for in its first round.

**The losses are rough.** They are taken against the usual step before the fault, and on these few cores that was
slower and less steady at the later commit: 1.6 to 1.9 s against 1.55 at 16 workers, 2.0 to 2.3 against 1.7 at 64, and
1.7 to 1.9 against 1.6 at 256. Some losses came out below zero. We did not find the cause, and much else changed between
the two commits. The longest step needs no baseline.

## Left as it is

A worker replays whatever history there is, even when a snapshot would be less to fetch. In the reference job that is so
beyond about 45 missed steps.

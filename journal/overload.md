# Very large rings, overload, and workers that keep dying

Unless a table says otherwise, figures are single runs on four cores of a shared machine, built without LTO.

## The problem

`python -m benchmarks.crowd` runs workers as threads, on etcd, at the defaults. On four cores 256 worked, and 512 made no step in 40 s. It was a congestion collapse:

1. An inner member of the commit tree has about 45 links. It gets the same share of a core as a leaf, and so missed its 3 s.
2. Each suspicion stopped the ring, and made the reports longer. Each message made a stopped member walk all ranks and all suspicions, several times. B-trees were a quarter of all CPU time.
3. After 3 s with no view, every member read etcd, which then answered none. Each also probed others, with a handshake.

## What each change gained

They are in the order in which they were made, so each row has those above it.

| change | 512 workers | 1,024 workers |
|---|---|---|
| none | no step in 40 s | no step in 40 s |
| reports are weighed at a pace, and suspicions are a sorted list | forms in 5.3 s; a kill takes 3.4 s, the return 14 | no step in 45 s |
| timeouts stretch in proportion to the timers' lateness; writers are sampled | | one view in 25 s, and no step in 45 |
| ... with its square; views travel as deltas; no worker reads its neighbours' residual files | 4.1 s; 1.7 to 2.7; 3.3 | a step, but of 1,020 |
| overload is shared in a watch group, and assumed at the start | | forms in 45 s, with 4 evictions; a kill takes 8.7 s, and 34 ms of each worker's CPU |
| mere counts go only up the tree | | 22 s, with 1 eviction; 5.4 s and 21 ms |
| dials are stretched before the first look at the links | | 9.5 to 13 s, with none in five runs; 4.6 to 5.4 s |
| a returning member assumes overload too; idle links last through a view change | | the return takes 25 s with no eviction in the last run; before, two runs in four had one |

**Our wrong guesses.** We first stretched in proportion. But a scheduler serves an idle thread at once, so leaves measured 3 while the member that they judged measured 20. Then the last evictions came from the one host
that was *not* overloaded, and from members so starved that their dials timed out before they had looked at a timer even once.

| not built | why |
|---|---|
| longer timeouts for larger rings | A real fleet of 1,000 is not overloaded, and would pay at every silent fault. It now pays only before a member's first step. |
| `/proc/pressure` or `schedstat` | The protocol has no files, and the simulator could not drive it. |
| ranks that survive a view change | Most of a kill's cost is new links, since all ranks shift. But the order decides the bits, and must not depend on history. |

### On an EPYC

These ran side by side, each on its own cores of 32, with a full release build. Nobody healthy was evicted. Before the changes, 1,024 on 8 cores made no step in 40 s.

| workers | cores | runs | s to form | a step | a kill | the return | ms of a worker's CPU for the kill |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 1,024 | 8 | 2 | 9.1, 11.6 | 0.3 | 3.0, 2.9 | 5.6, 8.2 | 22 |
| 2,048 | 8 | 1 | 28 | 1.1 | 27 | 52 | 104 |
| 4,096 | 16 | 1 | 56 | 1.7 | 34 | 35 | 133 |

The last two have as many workers to a core, so twice the ring costs each a quarter more. Twice the crowding costs far more, probably since heartbeats go on for as long as a change lasts.

## Work for each worker

One member is killed, in the simulator. This counts what is sent besides steps, until the next step. The script is `ring N min M patient no-model`, `await w0 counts`, `meter`, `kill w7`, `within 20s w0 in-ring 2`,
`within 20s w0 counts` and a `budget`, with seed 3. `sweep` prints the counts.

| members | messages, mean | most | kB, mean | most |
|--:|--:|--:|--:|--:|
| 64 | 84 | 240 | 6.4 | 22 |
| 256 | 65 | 202 | 5.6 | 28 |
| 1,024 | 62 | 222 | 8.6 | 71 |

At 4,096 the simulator did not end within 500 s, on a core that it shared.

A report has a few bits for each member, so bytes still grow. So does CPU time: each member copies the list of members, and plans over it. A delta has under 200 bytes at 4,096 members.
By threads a kill costs each worker 11 ms at 256, 13 to 21 at 512, and 18 to 21 at 1,024.

## A blocked ring's reads of the store

Every member used to read it within a few head starts. Now four of each doubling group do, and the rest wait 2 s for each place in line. A blocked ring of 256 reads under 600 times a minute, and read up to 3,000.
A fresh seed then showed members that never learnt why their ring was blocked, and so could not tell their callers. What the store holds now travels in the reports, and they judge by that.

## A tenth go at once

`crowd --workers 101 --per-host 4 --lose 12 --values 2.4e5 --mbit 2 --compute 1.5 silence warn`. A step takes 1.85 s, and a copy 11.5.

| | longest step | all back after |
|---|--:|--:|
| silently | 4.1 s | 2.0 copies' time |
| with a warning | 8.6 s | 1.2 |

With `--workers 1000 --lose 100 --cores 32` on the EPYC, a step takes 2.6 s. **Both miss the goal of 5 s**, in one run:

| | longest step | all back after | |
|---|--:|--:|---|
| silently | 12.3 s | 3.4 copies' time | Two healthy members, w0 and w2, were evicted for a while. |
| with a warning | 21 s | 3.2 | |

We have not found why those two were. They are on the root's host, and the cores were over 60% busy. Reports with suspicions still go to every child in every batch, which may fill a link that is as slow as these.

Even the small ring's warning misses its goal of 5 s by the flush, which is 7.7 s of bytes. Only the leavers' residuals need delivering, but their sum is as long as any, and every member must get it at 32 bits.
To spread it, each step would flush a share of the tensors, and a leaver would have to stay at zero in those while it relays. That needs a leaver to be a leaf of the plan, and a version for each share. It was not built.

## A kill every 3.5 s

48 workers on 20 Mbit/s, whose state takes 11.5 s to copy, for 55 s, with one seed. `benchmarks.sick kills` had a state of a few bytes when we ran it, and gave 88 to 94% before any change.

| | goodput | from a kill until that worker counts |
|---|--:|--:|
| two snapshots at most | 80% | 22 to 48 s |
| **one for each eight members, up to eight** | 82% | 20 to 32 s |

A restart needs a snapshot from after its death, and waited up to 22 s for room. The price is that a donor may hold a quarter of the state while workers keep dying.

**The goal of 90% is at the floor for such a state.** A start, a copy, a replay of six steps and a step and a half come to about 16.5 s. Then 4.7 of 48 workers are always away, which is 9.8%, before the ring has lost any time.
It now loses 7.5% to 16 view changes and 14 admissions, on cores that were 88% busy. What is left to gain:

- Half of the restarts wait 3.5 s longer for their snapshot. We think that a holder dies before it has given its digests, so that a second snapshot is needed. A third holder would avoid that.
- A worker is admitted two steps after it is level, and half are then skipped once.
- To beat the floor, a restart must keep its state, as it keeps its residual, and only replay. `Job` could do that, in shared memory.

## Keeping what was summed

A fault in mid-step has the whole step done again. We looked for a way to keep it, and built none.

| design | verdict |
|---|---|
| Keep the finished chunks, and redo the rest. | The dead worker's gradient is then in some tensors and not in others. That breaks *exactly once*, and its residual fits neither version. |
| Take its part out of the finished chunks. | Its parent has only its quantized message, mixed with its children's. Each later hop has rounded that, and the correction is as long as a result. |
| Keep the partial sums that it had no part in. | Safe. With the same trees, only the path from its parent to the owner is sent again, so nearly all of the reduce-scatter is saved. But every result changes, and the allgather is repeated. |
| Commit if all its messages had left, and fetch the results that it owned or relayed. | Safe for those that it relayed. A result that it owned dies with it, and the last leave only as the step ends. |

The third saves at most half of the bytes, and so 0.25 s of the reference job's step, for a fault at the step's very end. That job loses a machine a day, and would gain 3e-6. With a kill every 3.5 s it would gain about one point.
It needs the old trees with a hole in the new ring, every message kept until the commit, and a residual that is staged twice. That is the most delicate code that we have, for the least gain in this file.

## The rules in 0.3.0

Overload slows a ring, and does not stop it. While workers' timers fire over 20 ms late, timeouts stretch, up to 32 times, but not beyond the patience in lockstep.
In a ring of over 400 they are also stretched until a member's first step: elevenfold at 1,000.

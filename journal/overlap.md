# Overlap: where the exposed time went

With 0.5 s forward and 1.0 s backward, 16 workers exposed 0.16 s against a target of 0.1, on an EPYC
whose cores were not full on average. We could not say why, so we built the timeline that
`ringsum bench --trace` now shows. All runs here are on a 32-core Xeon that other work shared at a lower
priority. A figure is one run's median of 2 to 5 steps.

## The floor

A tensor cannot leave before the backward pass yields it. Feeding the benchmark's tensors through a
link of the wire floor's speed leaves **4.8 ms** after the last one at 16 workers, and 20 ms at 256 on
25 Mbit/s (computed). The last chunk's hops and the vote come on top. So the workload was no excuse.

We had suspected the embedding, but this model yields it early. A model that yields it last, as most
language models do, has a floor of 57 ms at 16 workers, which no schedule can remove.

## The miss did not reproduce, until cores were short

On the Xeon the row exposed 31 ms. But a step that ran beside a compiler exposed 153 ms, and its trace
showed that 134 of them had gone before `finish` was even called: they were spent inside `pending.add`.
The caller's context switches told why. For a worker and a step, of 363 calls:

| | blocked | preempted | neither | exposed |
|---|---|---|---|---|
| 32 cores | 47 calls, 5.5 ms | 2, 2.6 ms | 6.4 ms | 37 ms |
| 12 cores | 40 calls, 10.9 ms | 8, 11.6 ms | 6.4 ms | 57 ms |

`add` took the node's lock and woke a compute thread. A weight's `add` is followed at once by the next
tensor's, which met the threads that the first had woken. Each such wait adds to the backward pass, and
the unluckiest worker sets the step. Cores need only be short for a moment.

| exposed, ms | 32 cores | 12 cores |
|---|---|---|
| under the node's lock | 37 | 57 |
| the same, with compute threads in `SCHED_BATCH`, so that waking one preempts nobody | 34 | 70 |
| an inbox, which the network's thread polls every 2 ms (`6477399`) | 21 | 26 |
| **an inbox, and a wake-up for each tensor** (`13e2b5e`) | **22** | **27** |

We had expected the wake-ups to be the cost, and they were not: it was the lock. Polling saves 2 ms in
`add` and needs a timer and a flag, so it went.

## The window made the tail two journeys long

At 256 workers the last tensor's chunks were back after 97 ms. Only then did chunk 0, which is held back
until `finish`, set out alone, and it took another 45. The window let a chunk start if its *rank* was
near that of the oldest in flight. We had taken ranks for the order of the backward pass. But tensors are
laid out by name, so `encoder.10` lies before `encoder.2`, and chunk 0 may be far from the last tensor.
At each such jump the pipeline had to drain first.

| option | |
|---|---|
| lay tensors out in the order given to `join` | changes the bits, and makes that order something to agree on |
| rank chunks as they arrive | members differ, so it needs a second rule after `finish`, or it deadlocks |
| **count the chunks of lower rank that we have begun to wait for** (`e13c17a`) | one rule, for any order |

Only the last was built. We expected blocking steps to stay as they were, but they gained too. Our
explanation is that one late chunk used to hold up the whole window, and now holds one place in it.

## Before and after

`b198bc3` against `13e2b5e`, in turn.

| | before | after |
|---|---|---|
| 16 workers, 1 Gbit/s, overlapped, three runs | 28, 29, 48 ms | 26, 23, 24 ms |
| the same on 8 cores, with 8 threads each | 145 ms | 34 ms |
| 256 workers, 25 Mbit/s, 2 s forward and 4 s backward | 159 ms | 136 ms |
| 256 workers, 100 Mbit/s, 0.5 s and 1.0 s (after: `a25d512`) | 269 ms | 76 ms |
| blocking, 16 workers, over the floor | 1.19x | 1.12x |
| blocking, 256 workers, 25 Mbit/s | 1.30x | 1.22x |

That the lock was the EPYC's 0.16 s is an inference from the row on 8 cores: we have no trace from there.
`a25d512` also has a wider window and sends results both ways round. On 25 Mbit/s it gave 160 ms, so
those changes cost that row what the new window had gained. We did not find out which of them did.

## What is left

Of about 22 ms at 16 workers, 7 are in `add`, 10 are the last chunks' journey, and 5 are the commit. Half
of that is the root folding the step into the row and column scales before its announcement leaves.
Folding later would mean a committed state that is not yet whole, which we judged not worth 2.5 ms.

At 256 workers on slow links nearly all of it is the journey of the last four chunks, each hop of which
carries a whole chunk. One of the four is chunk 0. Holding back whichever chunk is completed last would
serve as well, and in one trace would have saved up to 29 ms of 156. We did not build it.

## Allocations

Calls to `malloc` for a worker and a steady step, at 16 workers, 12e6 values, 363 tensors and 256 chunks.
The total is counted, and its parts are sampled. There were under 3 page faults, before and after.

| | before | after (`a25d512`) |
|---|--:|--:|
| the engine | 1,420 | under 20 |
| rustls, for its records | 1,500 | 1,490 |
| a link's list of slices for each write | 210 | 260 |
| the bindings, one for each tensor | 390 | 390 |
| all | 3,561 | 2,234 |

A job's few tensors and children now lie in the job itself, and a frame's clones share its pooled buffer.
Only a chunk with more than 16 tensors or children still allocates. We did not time this, and expect no
gain. So "no allocation" holds for each chunk in the codec and the engine, and not for the whole step.

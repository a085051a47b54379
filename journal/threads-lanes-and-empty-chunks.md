# Threads, lanes and empty chunks

Three benchmarks seemed to be decided by the wire, a fast link could not be filled, and a round with no gradient was dear. `python -m benchmarks.wire --trace` has the rows.
[A patch](trials-of-the-wire.patch) to 57a10306 has a variable for each trial below, with the designs that lost.

## The three rows are decided by cores

One run each on an idle 32-core EPYC, before any of the day's work on speed.

| row | ace43432 | 17fe1572 | the wire's bound | the cores' bound |
|---|--:|--:|---|---|
| 64 workers, 100 Mbit/s, 12e6 values, PyTorch | 145 ms | 117 | about 10 ms for the last chunks | 35 ms for the script without ringsum |
| 16 workers, 1 Gbit/s, 120e6 values, a pass of 0.25 s | 414 | 383 | 166 | 16 x 0.97 s over 32 cores, so 266 |
| 256 workers, 100 Mbit/s, 12e6 values, blocking | 1,194 | 1,423, on a busier host | at most 500 | 256 x 0.147 s over 32 cores, so 1,176 |

- **The first row** had 85 ms before the last worker called `finish`, 10 until all had voted, 15 until all had committed, and 9 in Python. Only the 15 looked like the network's to win.
- **The second** sends 46 MB, since the embedding is sparse. That is 385 ms with TCP's headers, and no tensor comes in the first 31. We scaled it down until cores were no limit, to 30e6 values on 100 Mbit/s.
  From the start of the pass it then took 1.18 s against a bound of 1.04, which would leave this row 222 ms.
- **The third** keeps every core busy. With 32 workers on four cores of a Xeon, `perf` gave this for each second in the codec: 0.38 in the kernel, with the lab's switches, 0.11 in TLS, 0.09 in copies, 0.11 in the allocator and Tokio, and 0.23 in all else.
  No part but the codec is large enough to give the 40% that was wanted.

## What did not pay

That Xeon was shared and its speed drifted, so the measure is all of ringsum's samples over the codec's. Each figure is a run.

| trial | before | with it | |
|---|--:|--:|---|
| Both directions' chunks on one connection, so that acknowledgements ride on data | 2.13, 2.16 | 2.13, 2.17 | Two runs by the clock had shown 6%, which was drift. The idle connection still had its pings. |
| Half as many chunks, beside that | 2.13, 2.17 | 2.00 | The step took 2% longer where the wire decides, and 128 chunks cannot load 256 owners evenly. |
| `SCHED_BATCH`, so that a wake-up preempts nobody | 1.92 | 1.94 | |
| The network thread does every job | 1.92 | 1.87 | It would bring back [the hidden backlog](flow-control.md#who-does-the-arithmetic). |

We had expected wake-ups to be the cost, and the last two rows say that they are not.

## Fast links

`cargo run --release -p ringsum-secure --example throughput`, on those four cores: one connection carries 26.8 Gbit/s bare, and 9.8 with TLS. Two with TLS carry 14.9, and four 21.9.
A connection has one thread at a time, and a small ring sends half or all of its bytes to one neighbour. So more threads alone gain nothing.

A link that sends 48 MiB at over 3 Gbit/s without emptying its queue now opens a *lane*, which is a further connection for chunks, up to four in all. Each chunk takes the shortest queue.
The engine already took chunks in any order, and messages stay on the first connection. A lane that breaks is a broken link. One that cannot be opened is nothing. A slower link never has any.

Two workers on four cores, 100e6 values at 32 bits, one run each:

| | a step |
|---|--:|
| one network thread | 0.72 s |
| two | 0.74 |
| two, and chunks of 256 KiB | 0.66 |
| four, those chunks, and a lane | 0.42 |

Two workers on the idle EPYC, at 57a10306, one run each, with a worker's core-seconds in brackets:

| compute and network threads | 300e6 values at 32 bits, 25 Gbit/s | 1.2e9 values, blocking, 25 Gbit/s | 1.2e9 values behind a pass of 1 s, loopback |
|---|--:|--:|--:|
| 8 and 2, as before | 2.54 s (3.1) | 0.83 s (6.3) | 32 ms (5.8) |
| up to 16, and 2 | | | 37 (6.1) |
| up to 16, and 8 | 2.33 (2.7) | | |
| the same, with lanes | 0.79 (5.1) | 0.66 (8.2) | 38 (6.7) |
| the same, with chunks of 256 KiB | 0.55 (4.3) | | |
| bare TCP | 0.43 (0.7) | | |

So lanes carry 12 Gbit/s each way where one connection carried 3.8, and bare TCP 22. **25 Gbit/s is not filled.** At 16x compression the codec is the limit long before.

More compute threads were meant to shorten the burst after the last tensor. They made that step slower and dearer, so the cap is 8 again, and a blocking caller can raise `threads`.
In these runs 6 MiB opened a lane, which one tensor's burst did. That is why it now takes 48. The two changes have not been timed.

Chunks stayed at 64 KiB, since a step's tail is the journey of a whole one. A record layer of our own would save two copies, and was not built.

## Empty chunks

Four workers on four cores, 200e6 values in about 800 chunks, and no gradient. The CPU is one worker's, for a round.

| | CPU, ms | wall, ms |
|---|--:|--:|
| before | 12.3 to 13.7 | 16 to 34 |
| chunks that arrive together are handed over together | 10.4 | 13 |
| and after four jobs of under 15 microseconds, one thread does a batch and wakes no other | 8.1, 8.6 | 17, 18 |
| and an empty message takes no place in the window | 6.2 to 7.0 | 11 to 16 |

Batches first made a round longer: a batch was the whole window, so the members took turns. A resume of 0.9 GB on those workers went from 17.2 s to 11.0, in one pair of runs whose second also had a faster codec.
Most of the rest is paid by the byte, in reading, hashing and unpacking. A chunk still costs 8 microseconds. Only one message for a run of empty chunks would remove that, and history and the digests count on a frame for each.

## After a commit

- The codec's commit began at once on another thread, while the decision was still going down the tree. It now waits a quarter of the time that the caller last left it, and 50 ms at most.
  With 64 NumPy workers in the first row's setting, one pair of runs gave 35.5 ms exposed without the wait, and 32.5 with it.
- On real machines a healthy worker once went silent for 3 s in a flush. We did not reproduce that. By reading, two things could hold up heartbeats, and both are gone: a flush's gigabytes were freed under the node's lock,
  and a link could read 8 MB into fresh pages before it let another have its thread. A flush's fresh memory is no smaller.

Spreading a spike's flush or a leave over the wire's idle time was not tried.

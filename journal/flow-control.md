# Flow control: one window from end to end

A step is a few hundred chunks, each of which makes some 20 hops. Something must stop a member from
starting them all at once. These trials ran in the lab, on a 32-core machine that other work kept
overloaded, so links were slowed until cores were not the limit. Figures are multiples of the wire
floor, from one run of 2 to 5 steps each. About 1.08 is the best possible at 16 workers, and 1.17 for
`nested` at 256.

## First design: short queues on each link

A member started a chunk only when its link had under 32 KiB queued, and let the kernel hold 32 KiB
more. A chunk that it relayed then never waited long. This is in `60f97b8`.

16 workers, 50 Mbit/s, 12e6 values, so chunks of 12 KiB:

| | `nested` | `direct` |
|---|---|---|
| short queues | 1.10 | 1.20 |
| shorter still (one chunk, 8 KiB) | 1.10 | 1.22 |
| send buffers in proportion to each link's traffic, 256 KiB in all | | 1.12 |
| also at most 16 to 64 chunks started and not yet back | 1.09 | 1.10 |
| results sent straight from the owner, without and with that limit | | 1.36, 1.10 |

So a limit on what is outstanding does what receiver credits would, and needs no messages: a result
is the credit.

## What we had wrong

With 64 KiB chunks (400 Mbit/s, 120e6 values) `nested` fell to 1.30-1.35. We blamed incast, but only
a quarter of a percent of packets were lost, and sampling the links showed them 80-90% busy
throughout. 64 KiB is 1.3 ms at that rate, and a thread on a busy machine waits longer than that for a
core. A trainer keeps the cores busy too. Short queues were the problem, not the cure.

| | `nested` | `direct` |
|---|---|---|
| short queues | 1.30-1.35 | 1.53 |
| short queues, and a window of 48 | 1.25 | 1.41 |
| short queues, 16 KiB chunks, a window of 128 | 1.32 | 1.49 |
| 1 MiB in the kernel, 16 KiB chunks, a window of 128 | 1.17 | 1.50 |
| **1 MiB in the kernel, and a window of 48** | **1.12** | |

The window alone now bounds every queue, and the code for room on a link is gone (`1c3102d`).

## Why `auto` is `nested`

`direct` has less noise and 5% fewer bytes. At 256 workers (20 Mbit/s, 12e6 values) it still lost:

| `nested` | `direct`, window 96 | window 48 | straight from the owner, window 40 |
|---|---|---|---|
| **1.22** | 1.41 | 1.51 | 1.84 |

With one chunk for each member, an owner receives fifteen 4-bit messages at once, which stop its link
for 30 chunks' time, and every ring through it waits. A model a hundred times larger would not suffer
that, so `direct` may win on the reference job. We could not run that, and `nested` is the safer guess.

## Both ways round costs time

The final benchmarks gave 1.36 at 256 workers on slowed links, where we had had 1.22. In between, sums
had been sent both ways round each ring of 4, for accuracy, after a check on small machines whose cores
hid the cost. One run each on an idle machine, 256 workers, 25 Mbit/s, 12e6 values:

| | over the floor | one step's error |
|---|---|---|
| one way, window 96 | 1.25 | 0.48 |
| both ways, no window | 1.44 | 0.35 |
| both ways, window 160, 96 and 64 | 1.37, 1.35, 1.32 | 0.35 |
| both ways, window 96, 32 KiB in the kernel | 1.34 | 0.35 |
| **both ways, window 48** | **1.29** | 0.35 |

One way is faster, but its speech gap was 0.30% against 0.23%, too near the gate of 0.4% for a cost that
the backward pass hides. We kept both ways and halved the window, on the evidence of the lab alone.
That was a mistake.

## What separate machines said

A model of the queues, with the real routes, gave about 1.19 for either path and almost any window, as
long as a link lets a burst of 72 KiB through as the lab's do. With no burst it gave 1.49 at a window of
48, and 1.29 at 96. So the lab hides the latency of a hop, and we went to 64 machines (100 Mbit/s, 12e6
values, round trips of 1 to 2 ms), where a bare TCP ring with the same bytes took 1.35. Each figure is a run:

| window | 48 | 64 | 72 to 80 | 96 | 128 | 256 |
|---|---|---|---|---|---|---|
| as it was | **1.51, 1.57** | | 1.35 | 1.30, 1.29 | 1.35 | 1.44 |
| results also go both ways round each ring | | | | 1.29, 1.24 | 1.30 | |
| and the window [counts open chunks](overlap.md) (other machines) | 1.26 | 1.23, 1.23 | 1.22, 1.22 | **1.20, 1.21** | 1.27 | |

Sending results both ways cuts a chunk's journey from 20 hops to 16 at 256 workers, and changes no bit.
Counting mattered more. A window that slid over ranks waited for its one slowest chunk, so every late
chunk stalled the whole ring; one that counts does not, and its best size is no longer sharp. The lab
still prefers it small (256 workers at 33 Mbit/s: 1.24 at 64, 1.27 at 128), so it is 80 at 256 workers.

What we tried first, all of which assumed that TCP was at fault:

| guess | lab, 256 workers, 33 Mbit/s | 64 machines |
|---|---|---|
| acknowledgements wait behind data, so use a connection for each direction (`b8914ce`), and give the outer rings priority | 1.32 to 1.29 | 1.30 to 1.31 |
| a port's queue overflows, so cap each socket's buffer at 128 KiB | not run | 1.35 to 1.56 |
| results wait behind new chunks, so with that cap send the oldest first | 1.34 to 1.35 | 1.35 to 1.66 |

Under one packet in a thousand was being resent, which should have ruled out the second.

## The size of a chunk

A step had 256 chunks however small they came out, down to 2 KiB. But a chunk costs some 130 us of system
calls and wake-ups in the lab, which is the arithmetic on 16 KiB. With 3e6 values, one run each:

| chunks | 256 | 128 | 64 |
|---|---|---|---|
| 256 workers, 25 Mbit/s: a step, and a worker's CPU | 600, 46 ms | 604, 32 ms | 664, 23 ms |
| 1,000 workers, 25 Mbit/s | | | 1,130, 33 ms |
| 16 workers, 1 Gbit/s | 28, 27 ms | 26, 23 ms | 26, 20 ms |
| 64 machines, 100 Mbit/s | 169 ms | 171 ms | 165 ms |

Small chunks pay only on links far slower than any real one, so a chunk is now at least 8 KiB. The
price is the tenth in the first row.

## Deadlock, and skipped tensors

A window that counts chunks deadlocks when members stream tensors in different orders: each fills its
window with chunks that another has not started. Ours follows an order that all members nearly
share, so the first chunk that anyone lacks is always inside everyone's window. It first slid over that
order, and now counts only the chunks that come earlier in it: see [overlap.md](overlap.md).

A member that skips a tensor holds its chunks back until `finish()`. They would fill the others'
windows and end all overlap. So during the backward pass, a window that has not moved for 50 ms is emptied.

## Who does the arithmetic

At 64 workers and 12e6 values, a profile showed 31 ms a step in the codec and 36 ms around it, much of
that in waking a compute thread for each 12 KiB chunk and in rustls reading 4 KiB at a time. The network
thread now does small jobs itself and wakes others only when it falls behind, and reads are buffered
(`970a6fa`). TLS's ciphers are under 3% of a step's CPU, and its records 0.2% of the bytes, so
encryption is always on.

That had a flaw. A network thread that cannot keep up has its backlog in its sockets, where nothing sees
it, so it never woke the others. With 16 workers, 30e6 values and 1 Gbit/s, a size that no benchmark had,
a step took 1.43 and 1.45 times the floor. It now spends at most a quarter of its time on jobs: 1.20 and 1.18.

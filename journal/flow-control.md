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
the backward pass hides. We kept both ways and halved the window. With the cores as the limit (100
Mbit/s) that changed nothing: 1.60 against 1.59. We did not try a smaller one, nor this one on separate
machines. Why two directions cost so much with the same bytes is not known.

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

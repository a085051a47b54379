# What a healthy step costs when cores are scarce

`make returns` showed 64 workers on four cores taking 2.0 to 2.3 s a step, against 1.7 s at 3c3dbe4. **Most of that gap remains.**

Figures are CPU milliseconds for each worker and step, read from `schedstat`, with the wake-ups of the network thread in brackets.
Each cell has two runs of 5 to 10 steps (2,000 in the last row), one on each of two sets of four cores. The machine was very busy: trust only differences over about 10%.

| | 3c3dbe4 | before | at 1d11da2 |
|---|--:|--:|--:|
| 64 workers, 1.2e6 values, 10 Mbit/s, 0.5 + 1.0 s | 37, 35 (127) | 61, 61 (309) | 57, 53 (296) |
| the same, blocking | 21, 22 (69) | 34, 35 (122) | 31, 31 (111) |
| 64 workers, 6e6 values, 50 Mbit/s, 0.5 + 1.0 s | 81, 76 (152) | 108, 111 (254) | 100, 109 (214) |
| ... its period, s | 1.85, 1.79 | 2.16, 2.23 | 2.08, 2.23 |
| 16 workers, 1,024 values, loopback | 0.62, 0.67 | 0.65, 0.64 | 0.74, 0.68 |

## Where it goes

Mostly into the kernel, for packets and wake-ups. The codec and the new state machines do not stand out in `perf`. Switching each suspect off:

| cause | cost |
|---|---|
| watch-group heartbeats | 12 ms and 116 wake-ups in the first row: one pair of runs, against `straggler_wait=inf` |
| tail probes | 42 wake-ups, and little CPU, in the first row |
| the 5 ms retransmission timeout | in the third row, without heartbeats or probes: 104, 87 ms with it, and 88, 74 without |

The last was a surprise. Linux shrinks the congestion window of a connection that has been idle for a retransmission timeout, and
that is now most pauses between chunks. With `net.ipv4.tcp_slow_start_after_idle=0` in each worker's namespace, the third row
took 109 and 95 ms against 132 and 123 beside it, and its period 2.19 and 1.98 s against 2.55 and 2.40. No socket option does this.
The lab keeps Linux's default, as a user's hosts will. What the setting does to a congested switch is unmeasured.

## Kept

- Tails are probed only by a worker that has lost a packet. With 16 workers and 0.3% loss, the worst of 60 steps took 0.64 and 0.63 s, against 0.62 and 0.69.
- Heartbeats thin out, to 200 ms at most, once jitter has stretched the timeout past 0.375 s. A quiet machine sends them as before.

## Failed, or left

- Pinging only idle links (664309e) saved no wake-ups, and was removed.
- A timeout of 20 ms: 123, 122 ms against 125, 142. That is too unclear to give up the shorter one for.
- Heartbeats every 100 ms would cost either detection time or slack, so they were not tried. Nor was making a group beat in phase.

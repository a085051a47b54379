# What a healthy step costs when cores are scarce

`make returns` showed 64 workers on four cores taking 2.0 to 2.3 s a step, against 1.7 s at 3c3dbe4. [Part of that gap remains](#a-second-attack).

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

## A second attack

Times on a shared machine could not show a few percent, so we counted each worker's packets and wake-ups too, from `/proc`.
[The benchmarks](archive/benchmarks-of-the-first-release.md#what-a-healthy-step-has-lost) have the outcome: small steps are about level with 3c3dbe4, and **256 workers still take 15% more CPU**.

### The short timeout, only after a loss (9ed053e)

32 workers on 4 busy cores, 12e6 values, 100 Mbit/s, for a worker and a step. Each figure is a run.

| least timeout | packets sent | CPU, ms |
|---|--:|--:|
| 3c3dbe4 | 476, 489, 469 | 73, 75, 75 |
| 5 ms | 626, 606 | 80, 74 |
| 20 ms | 583 | 76 |
| 50 ms | 542 | 75 |
| 200 ms, Linux's | 489, 494 | 73, 72 |
| **200 ms until a packet is lost** | 566, 563 | 80, 79 |

Only Linux's own value brings the packets back. But with 1% of packets lost, the worst of 100 steps at 64 workers then took 1.65x the floor, against 1.42x,
and with 0.1% it took 1.60x against 1.33x. So the timeout follows the switch that the tail probes had, which now forgets a loss after a minute or two.

**The gain is smaller than we first thought.** One run each at 256 workers gave 1,183 ms for 3c3dbe4, 1,230 with 5 ms and 1,066 with the switch, and we took the step for won back.
Four later pairs all had it slower than 3c3dbe4, by 6 to 35%. We now suppose that the machine's speed drifted during the first runs. The packets did fall: from 1,140 to between 870 and 990,
where 3c3dbe4 sends 670 to 700. Holding the switch off gave 970. We do not know why the table's last row is above the one before it.

With the switch, one run at 1% loss had a median of 1.33x and **a worst step of 2.39x**. Its host was very busy, and it needs repeating.

### What else we found

| | measured | |
|---|---|---|
| The benchmark's own drawing of gradients had changed, between the timed steps | 1,024 values: 11% slower than 3c3dbe4 with its own code, and 3% with the same | both now get the same |
| No NumPy calls to check an array or total a report (26d0d28) | the check took 0.2 ms of a 7 ms step. It is in the row above too, and we did not time the two apart | kept |
| Waking the network thread only for each 8,192 values handed in | 331 wake-ups to 222, and 19.8 ms of its CPU to 20.0 | not kept |
| Pings | one worker wrote 228 where 3c3dbe4, which spared busy links, wrote 34. Sending a third as many saved 8% of the packets | **left** |
| Heartbeats, which the benchmark had never sent | 49 ms of CPU to 57, at 64 workers on 4 cores | **left** |

Pings are our best guess at the rest. Sparing busy links doubles the longest silence of a healthy one, which the detector's limits would have to allow for.
The default also takes 8% more CPU than `bits=2` at 64 workers with 1e6 values, though no more at 256. We did not look into it.

## A third attack

Both guesses above were mostly wrong. We counted again, for a worker and a step: 64 workers on 8 cores, 12e6 values, 100 Mbit/s, 2 bits.
These virtual machines drift by a fifth within minutes, so trust the counts, and not their times.

| | packets | writes | needless resends |
|---|--:|--:|--:|
| 3c3dbe4 | 545 to 560 | 357 to 374 | 1.1 to 2.5 |
| before | 682 to 717 | 383 to 395 | 1.7 to 4.3 |
| ... with no pings at all | 720 | 350 | 5.0 |
| ... with the switch held off | 710 | 375 | 4.8 |
| **links start with the long timeout (1f09325)** | 598 | 374 | 1.9 |
| ... with no pings at all | 574 | 352 | 2.4 |

**The switch of 9ed053e had never worked.** `ss -ti` showed timeouts of 20 to 28 ms on busy links that had lost nothing. Linux's least timeout is only a floor
under a variance that *sinks*, by a quarter each round trip. Raising the floor lifts nothing. Links began with the short timeout, and had sunk to it by the
first look. That explains the last row of the second attack's table. Now a link gets Linux's floor as it opens. There is no way back from the short one, so the
epochs that forgot a loss are gone. `tests/test_lost_packets.py` reads the timeout in force, and fails on the old code.

At 256 workers the default is now [level with 3c3dbe4](archive/benchmarks-of-the-first-release.md#what-a-healthy-step-has-lost), and `bits=2` is 6% slower.

| also tried, mostly at 128 workers on 8 cores with 6e6 values | measured | |
|---|---|---|
| No pings at all, as a bound | 452 packets to 390, and 2% of the CPU; 3c3dbe4 sends 350 | |
| Ping only a link that could not wait for the next look (c3f459a) | with heartbeats: 255 writes to 234, and 528 packets to 494. No gain in time that we could see | kept: the longest silence is the same, and so is every bound |
| Look twice as often where there are no heartbeats, so that those rings can spare pings too | 208 writes to 206 | not kept: **such rings still ping every link** |
| A commit visits only the sheets of tallies that threads have used (d1c8684) | merging them had been 1% of a worker's samples at 1e6 values. Not timed apart | kept |
| Wake compute threads at 8 times the backlog while the backward pass runs, so that fewer wait for memory | 2 workers, 1.2e9 values, 32 cores: 6.3, 5.9, 5.7 s of CPU to 6.5, 5.9, 5.8, and 11 ms more exposed | not kept |

The default's extra CPU at 1e6 values is a threshold: its result is cut into 32 chunks, and that of 2 bits into 16. It wrote 41 times a step against 31.
We left the threshold where it is, since any other has such sizes too.

Left: neighbours usually dial each other at once, and then each sends on its own connection. That doubles the pings, and acknowledgements cannot ride on data.
Merging the two must not reorder messages or pass for a broken link, and we did not try.

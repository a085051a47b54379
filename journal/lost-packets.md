# What a lost packet costs

A step ends with thousands of short bursts, and TCP finds a loss at the end of one only by a timer. All figures are
`ringsum bench --values 1.2e6 --rate 10mbit --loss ...`, as multiples of the wire floor. The lab drops a whole offloaded burst at a time.

## The retransmission timeout

64 workers, each lab on 8 cores of an idle 32-core EPYC, at f897947. One run of 100 steps a cell, so the slowest 1% is the worst step.
Cells are the median, and the worst.

| least timeout | no loss | 0.1% | 1% |
|---|--:|--:|--:|
| 200 ms, Linux's | 1.22, 1.29 | 1.22, 1.70 | 1.65, 7.14 |
| 20 ms | | 1.20, 1.57 | 1.37, 1.66 |
| **5 ms** | 1.21, 1.27 | 1.20, 1.46 | 1.35, 1.72 |

We expected spurious timeouts to slow a clean network, and they did not. But both tails missed the aims, of 1.35 and 1.6.

## Probing the tail

The rest is not the floor of the timer. TCP waits for twice its average round trip, or for that average and four deviations, and the
queues of a busy step inflate both. A packet behind the lost one is acknowledged after the *present* round trip, and shows the hole.

A ping after every chunk would add about 8% to the bytes at this size (calculated). So a worker pings only once it has sent nothing
for 10 ms, and only on links with unacknowledged data. With 16 workers and 0.3% loss, on two cores of a busy machine, two runs of 60 steps side by side:

| | median | slowest tenth | worst |
|---|--:|--:|--:|
| without | 1.17, 1.17 | 1.25, 1.35 | 1.40, 1.69 |
| **with** | 1.16, 1.17 | 1.20, 1.24 | 1.24, 1.30 |

## Connections

A lost SYN costs a second, and a view change makes hundreds of connections. So a dial is raced by fresh ones after 50, 150 and 350 ms, and
every 0.4 s from then. The first is kept, or a path with a long round trip would never connect. This also mends a ring sooner when a
partition heals. We did not measure it apart.

## The short timeout only after a loss

It is [kept, and mended](cpu-of-a-healthy-step.md#a-third-attack). 64 workers on virtual machines of 8 cores, 2 bits. Each figure is the worst of a run's 100 steps.
Medians were 1.28 to 1.34 at 1%, and 1.20 to 1.22 at 0.1%.

| | 0.1% | 1% |
|---|--:|--:|
| always short | 1.29, 1.32 | 1.59, 1.62 |
| the switch that never lifted it (e942c79) | | 1.53, 1.85, 2.02 |
| long until the first loss (1f09325) | 1.34, 1.47 | 1.54, 1.61, **6.06, 6.16** |
| **that, and no probe for one short hold-up (7a074c2)** | | 1.50, 1.53, 1.59, 1.62, 1.70, 2.35 |

The steps of 2.9 s were not the timeout's. In a logged run, at step 58, one flow had by chance been busy for the 0.3 s that mark a bottleneck, and both its ends
probed their links, which takes 2.3 s at 10 Mbit/s. That hit three of eight runs, counting four on smaller machines, and none of nine since a hold-up of under
a second must come twice running. We did not see it in the five runs of the first two rows, and do not know whether that is chance.

The one step of 2.35x was on the slowest machine, whose next worst was 1.66x, and we did not find its cause. No row came near the 1.42x of an earlier run. Always short may
have the better tail, but these runs are too few to tell, and it costs a clean network a fifth more packets.

## The rules in 0.3.0

A worker's first lost packets may cost 200 ms each. It then lowers TCP's resend timeout to 5 ms, which needs Linux 6.15. On an older kernel, `ringsum doctor` says what to set.
Also set `sysctl -w net.ipv4.tcp_slow_start_after_idle=0`. If a connection stalls for `heartbeat_timeout`, the end that loses packets to most neighbours is evicted.

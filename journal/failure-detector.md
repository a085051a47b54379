# Bypassing a frozen worker in a third of a second

At 3c3dbe4 a process that froze for 2 s cost the others 1.7 to 2.2 s, and a silent host left 4.2 s between commits
(outside measurements, not repeated at that commit; a ring of 64 that waits lost 1.84 to 1.99 s here). The decisions
were in the runtime, where the simulator only imitated them.

## How short must the timeout be?

With 0.5 s forward, 1.0 s backward and 0.55 s on the wire, a freeze at the very end of a step costs detection, the view change and
the whole sum again. The aim of 1.2 s at worst, return included, left about 0.35 s for the first two. A freeze in the
forward pass is then free.

## Options

| question | considered | chosen, and why |
|---|---|---|
| who sends fast heartbeats | every link: 20 links at 20 Hz is about 0.5 Mbit/s, an eighth of the slowest lab links (calculated) | groups of four: 60 messages a second in a ring of any size |
| who is in a group | adjacent ranks, who share a machine and die together | one from each quarter of the ring, shifted so that their links seldom carry chunks |
| the statistic | phi-accrual's mean and variance, which hide a heavy tail; the longest delay, which one real freeze would poison | six times the second longest |
| transport | UDP, which needs its own authentication and a second firewall rule | the links, with a 5 ms retransmission timeout |
| who decides | any one observer, whose own queue or core may be at fault | the whole rest of the group |
| the store is down | stop anyway, and stall until it is back | read it first, which costs a round trip |

The margin of six and the floor of 0.25 s were chosen by reasoning, and not tuned. The evidence for them is that the runs
in [the figures](archive/figures-on-late-and-frozen-workers.md) bypassed every victim and nobody else.

## What went wrong on the way

64 workers on four cores of a busy machine, six freezes each. *Timeout* is what the detector had learnt.

| version | timeout | s lost, mean |
|---|--:|--:|
| first (bb65f27) | 1.3 to 1.5 s | 2.36 |
| heartbeats judged by a peer's busiest connection | 0.25 s at first, then 1.3 to 1.8 s | 2.55 |
| the jitter of view changes kept apart (f9e57ba) | 0.25 to 0.30 s | 1.24 |

1. We blamed the switch's queues for the first row. A histogram showed a delay of 194 ms, four times a second, on the dot.
   Group members dial each other at once, and so have two connections, and we were timing the one that carries only pings.
2. Then each fault taught the detector that delays of 0.3 s are normal, since a view change makes everyone dial and gossip at once.
   So the first freeze was found fast, and no later one. Steps and view changes now each have their own jitter.
3. The last row still paid about 0.3 s for the return. That went once a worker that has just been admitted
   [abstained at once](skipping-late-workers.md).

## Slow links in a ring that skips

We feared that a link that suddenly slows would be taken for a frozen worker. The slow-link tests were run once with skipping on, in
rings of 6 to 16. Each slow worker was evicted as slow, and none as silent. When a machine of four workers slowed, the ring
changed its view once, and kept them all. We did not repeat the benchmark of 256 workers with a slow link.

## Refused connections

A worker outside the ring takes all members for dead only while a challenge that it has left in the store goes unanswered.

## The rules in 0.3.0

Members watch each other in groups of about four. The ring goes on early only if a member's whole group has missed it for six times the recent jitter, and the store is up.

- At most 3% of the ring, or one machine's workers, are bypassed so soon. A quarter of the ring gets 2 s, as does a rack whose uplink may be queueing.
- A partition between two workers that both reach the rest takes `heartbeat_timeout`.
- The bypass starts 3 s after the first step.
- A large process can stand still for 0.3 s in `fork()`, and is then bypassed too.

| what is stuck | what happens |
|---|---|
| the script | It is evicted after `step_timeout`. |
| a thread of ringsum's, on a device or on the disk under `state_dir` | The worker fails after `step_timeout`, and at least 6 s. Its process may have to be killed. |
| a member that copies its state for a joiner | After `step_timeout` the joiner asks another. |
| a link that breaks in four rings with no step between them | One end is evicted. |

Unless it has failed, a worker stays if `min_workers` needs it, and calls raise `StepAborted`.

# A return over a full line

**The problem.** In one day of 1,008 workers, [a third's return stopped the ring for 62 s](where-the-time-goes.md#a-return-that-stopped-the-ring-for-a-minute). Each view admitted a few joiners and evicted a few healthy members.
We suspected the admissions, and planned to hold them until a round had committed. **That does not help, and no fix was made.**

## The stall on one machine

We took `benchmarks.churn`'s fleet of 192 workers, put each half behind a switch of its own, and capped the line between the halves. That line has one queue of 512 KiB, which drops when it is full.
A third of the workers were killed, and started together five steps later. A step computes for 1.5 s, and the state is three times the gradient. Each row is one run at 16fe9bce, on eight crowded cores.

| the line, Mbit/s | values | admissions | a step before any fault | the longest step of the return | workers evicted |
|--:|--:|---|--:|---|--:|
| 10 | 3e5 | as released | 1.64 s | 4.3 s | 0 |
| 5 | 1e5 | as released | 1.92 s | **none ended in 98 s** | 35 |
| 5 | 1e5 | held until a commit, unless the ring is blocked | 2.00 s | **88 s**, and the next had not ended 10 s later | 22 |
| 2.5 | 1e5 | as released | four did not end in 100 s | no worker was killed | |

No sum was wrong. The second row looks like the real day: a view every 5 s, each with a few admissions and a few evictions.

## What it showed

- **The stall begins before any admission.** The first eviction came 10 s after the joiners started. Four seconds later the ring could not reach the other hall at all. The first joiner was admitted 8 s after that.
- **With admissions held, the ring shrinks instead.** It fell from 128 members to its quorum of 97, and then had to admit joiners anyway.
- **This line is half full when nothing happens.** At half its rate, 192 healthy workers could not keep stepping. Heartbeats and pings do not shrink with the model.

So the joiners' own traffic fills the line, and the members' connections then go silent in the same queue. We did not measure how much of that traffic is copies, digests, dials and polls.

The next thing to try is that joiners pause while the ring is stopped and does not need them. That changes when a blocked ring gets its aid, so it needs the whole simulator, and we had no time for that.

## Two other sightings

We read the logs of the runs on separate machines again. Neither sighting needs a defect to explain it.

**One machine's 16 joiners had no batch in two lives.** That was the slowest machine: its update often took 0.5 s, where others' took 0.07. We followed a few of its workers.
In the first life a model took 32 s to build, and 33 of 76 MB had been fetched when the timetable froze the machine. In the second they were admitted 32 s after building their models, at step 75. They wrote slices of the save of step 77, at which the whole job paused.

**Three workers that were evicted as slow links never returned.** A worker returns once a probe reaches three quarters of the rate that it was compared with. Those rates were 1.4, 2.2 and 2.6 Gbit/s.
Two of the three were among the ten machines that lost most to the hypervisor, about 3.4 of their 7 cores. The third lost 1.5, and the usual machine 0.6. So they were probably still slow.
That is not proved, since a failed retest is not logged. A comparison is also one probe of one member, and the seven in that run lay between 0.7 and 3.2 Gbit/s.

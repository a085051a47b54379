# Trying to break the rule of worth, overload and lanes

By a tester who wrote none of them, on a machine with a load of 60 to 85 on 32 cores. Each case ran once, as real processes.

| what was tried | runs | outcome |
|---|--:|---|
| Rings of 2 to 5 with one or two links at 1% to 30%, one way or both, and then healed | 15 | No healthy worker was convicted, and every record passed its check. **Two slow workers were never cleared.** |
| The loop of 0.1.0's guide, with slow, uneven, evaluating and frozen workers | 17 | All that finished had the same weights. In three, rank 0 ended in `RingDead`. Four were cut off at 150 s, at steps 123 to 301, and [were only slow](../promise-checks.md#the-four-scripts-that-were-cut-off). |
| Workers that stand still for 0.3 s in every 0.34, and then a freeze | 6 | Nobody was evicted for the pauses. The freeze then cost 1.3 s if one had paused, and 7 to 10 s if several had. In lockstep it cost 13 s, with a patience of 5. **It cost 105 s when the two that had paused froze.** |
| Exact sums of 36e6 values on three workers, with absent tensors, through 19 kills and pauses | 1 | All 150 steps were right. Few lanes can have opened under that load. |

The lease was only read: no stretch enters it. The waits on a forgetful store, and the agents' resume, were only read too.

## A slow worker that never came back

A very slow link is convicted with no comparison, but only a comparison could clear it. Members that are all on one machine have nobody to probe with, so none ever came.
Two probes in a row at the rate that the ring's pace needs now clear it, if the second got no comparison. A link that is still slow may thus return, and is then a relapse.

## A hang that costs `step_timeout` twice

In simulator seed 17179883498, two of six trainers hang in one step, and two more in the next. **Our first reading was wrong:** we thought that the second two had been skipped, and that their idle time should count.
But they had handed in, and were waiting like the healthy. The first step waited because one of its hung trainers had lately been a donor, and a small ring skips no donor.
A member stayed one for 30 s, and until a commit freed its slice. It now is one only while it has a joiner, or a copy to make.

That also cured four of six more seeds, out of 34,000 sick ones. **The other two stay a known issue:** 17179900816 and 17179917039. There `auto` may skip in neither step, and each costs a `step_timeout`.
Nothing can tell that a waiting script will hang next, and the bound on recovery allows each fault its own time. The simulator counts the two hangs as one fault, and we have not loosened it. [It has since been fixed](../hangs-a-step-apart.md).

## Overload that outlives its machine

A watch group goes by the second largest stretch in its members' last heartbeats. If two of them thrashed and then hung, those heartbeats stood, and healthy members waited 32 timeouts.

| option | verdict |
|---|---|
| Each member's stretch fades with its silence. | An idle member among three busy ones would lose its stretch as soon as two were slow to speak. Not built. |
| It fades with the age of the last heartbeat. | A view change on a crowded machine takes 30 s, in which heartbeats of the new ring may not come. Not built. |
| **It lasts while one member that is as overloaded is still heard.** | A member is unheard once an open link to it has been silent for three timeouts. The 105 s become 9, in the detector's test. |

In lockstep there is no watch group, and the cause was another. A member that was itself overloaded took many timeouts to find a silence, and counted only one of them against the patience.
It now counts them all, and its overload excuses nothing beyond the patience. In a unit test, a patience of 5 s takes 6.3 s with no overload, and at most 6.7 with it.

## A lossy link's healthy neighbours

With a fifth of its packets lost, one of a member's connections now and then stalls for `heartbeat_timeout`. Both ends report, so the ring sees a partition, and the higher rank had to go.
A lossy w5 thus evicted w19, w8 and w16 within 14 s.

A member now says that it was out of touch if most of its connections lose over 7% of what it sends. As after a pause, it then loses the tie, and lets others write the view.
The lossy row of `make sick`, with 20 workers, 28% loss and 20 s, on a busy machine:

| | runs | runs in which a healthy worker was evicted | evictions for a partition | of a healthy worker |
|---|--:|--:|--:|--:|
| before | 8 | 3 | 13 | 5 |
| after | 16 | 0 | 21 | 0 |

These counts are from the logs: the benchmark itself reported none of the five. Eight runs of 25 s at the row's own size and loss had none before the change.
A member counts only what it sends, so by reading, a link that loses only incoming packets can still cost a neighbour its place.

## Other evictions of healthy workers

**When a tenth of a ring goes silent**, a member that nobody suspects has a quarter of `heartbeat_timeout` to report. In the simulator, one of two overloaded members of 30 misses that in 6 seeds of 40.
That may be what befell [two of 1,000](../overload.md#a-tenth-go-at-once). A longer wait would lengthen the documented bound, so it stays a known issue.

**The silence in a [full-size flush](../on-separate-machines.md) was not reproduced.** We suspected the worker's lock, under which a view change frees a flush's buffers.
But with two workers of 1.5e8 values, a caller waited at most 23 ms for it in a flush, and 28 ms when a member died in one. At eight times the size, that is still far from 3 s.

## Released scripts in small rings

Under `auto`, with a `state` and `catch_up()`, a rank 0 that evaluated for 20 s was evicted, made two of its six saves, and found the job finished. So did one that froze for 2.5 s near the end,
even with `heartbeat_timeout=60`. 0.1.0's documents promised to wait for both. The error is loud. The changelog's step, `straggler_wait=inf`, cured the freeze, and has since become the default of such jobs.

Of two workers with `min_workers=1`, one that is 20 times slower from the start is never left out: the period by which its gradient is priced includes the wait for it.

## The simulator

At `9b0cb520`, 80,000 of the five million schedules of `make simulate` ran: the first 20,000 of every range but the one from 0. Three failed.
One is the hang above. Seeds 8589952619 and 4294975442 were "not healed", as was 15241. All three pass since `d2c2e376`.

Also run, with no failure: 100,000 schedules of the rendezvous and 2,000 of transfers, half of each on fresh seeds. After the slow link's fix, 2,000 fresh sick schedules passed.

A core makes 41, 43, 29, 30 and 25 schedules a second in the five ranges, and 520 of the rendezvous, measured on a busy machine. So the whole of `make simulate` takes about 45 core-hours.
Its profile is flat: `memmove` has 11%, and the allocator about as much. We made no speed-up.

After the fixes above, the first 32,000 seeds of each range ran, with 90,000 of the rendezvous and 1,300 of transfers. Only 17179900816 failed, which is the known issue.
`benchmarks.crowd kill --workers 512` on five cores evicted nobody healthy, in one run.
Each of the eight fuzz targets ran for 40 s with no finding. Under that load, `job` tried only 22 inputs, and `residual` 373.

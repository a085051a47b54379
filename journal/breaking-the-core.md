# Trying to break the rule of worth, overload and lanes

By a tester who wrote none of them, on a machine with a load of 60 to 85 on 32 cores. Each case ran once, as real processes.

| what was tried | runs | outcome |
|---|--:|---|
| Rings of 2 to 5 with one or two links at 1% to 30%, one way or both, and then healed | 15 | No healthy worker was convicted, and every record passed its check. **Two slow workers were never cleared.** |
| The loop of 0.1.0's guide, with slow, uneven, evaluating and frozen workers | 17 | All that finished had the same weights. In three, rank 0 ended in `RingDead`. Four were cut off at 150 s, at steps 123 to 301; that was put down to the load, and not looked into. |
| Workers that stand still for 0.3 s in every 0.34, and then a freeze | 6 | Nobody was evicted for the pauses. The freeze then cost 1.3 s if one had paused, and 7 to 10 s if several had. In lockstep it cost 13 s, with a patience of 5. **It cost 105 s when the two that had paused froze.** |
| Exact sums of 36e6 values on three workers, with absent tensors, through 19 kills and pauses | 1 | All 150 steps were right. Few lanes can have opened under that load. |

The lease was only read: no stretch enters it. The waits on a forgetful store, and the agents' resume, were only read too.

## A slow worker that never came back

A very slow link is convicted with no comparison, but only a comparison could clear it. Members that are all on one machine have nobody to probe with, so none ever came.
Two probes in a row at the rate that the ring's pace needs now clear it, if the second got no comparison. A link that is still slow may thus return, and is then a relapse.

## A hang that costs `step_timeout` twice: open

Simulator seed 17179883498, which `make simulate` includes. Four of six trainers hang. Two are skipped, and the other two, which had begun, are then worth too much to skip.
They are evicted after `step_timeout`. The first two are now half of the ring, so it waits for them too, from the start. Their idle time should count towards that wait.

## Overload that outlives its machine: open

A watch group goes by the second largest stretch in its members' last heartbeats. If two of them thrash and then hang, those heartbeats stand, and healthy members wait 32 timeouts.
That is within the documented bound. A stretch should fade with its sender's silence, but that needs `benchmarks.crowd` run again, for which there was no time.

## Released scripts in small rings

Under `auto`, with a `state` and `catch_up()`, a rank 0 that evaluated for 20 s was evicted, made two of its six saves, and found the job finished. So did one that froze for 2.5 s near the end,
even with `heartbeat_timeout=60`. 0.1.0's documents promised to wait for both. The error is loud. The changelog's step, `straggler_wait=inf`, cured the freeze, and has since become the default of such jobs.

Of two workers with `min_workers=1`, one that is 20 times slower from the start is never left out: the period by which its gradient is priced includes the wait for it.

## The simulator

At `9b0cb520`, 80,000 of the five million schedules of `make simulate` ran: the first 20,000 of every range but the one from 0. Three failed.
One is the hang above. **Seeds 8589952619 and 4294975442 were "not healed", and have not been looked into.** Seed 15241 failed with the same words until `d2c2e376`, but these two have not been replayed since.

Also run, with no failure: 100,000 schedules of the rendezvous and 2,000 of transfers, half of each on fresh seeds. After the slow link's fix, 2,000 fresh sick schedules passed.

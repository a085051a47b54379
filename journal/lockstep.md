# Lockstep in the core

## The problem

At ace43432 the core carried any script through one worker's absence. For that it knew of a rank 0 that was never skipped, leaders, logs of a
set-up, careers, who must resume, and collectives that agreed on who was absent. Each was a guess about the script. A script that keeps
its own loop now gets what DDP gives it: all wait, or all start again.

## The options

| option | verdict |
|---|---|
| `min_workers=workers` and `straggler_wait=inf`, with a Python loop that retries | Rejected by reading. A store that has forgotten still gets a short view, a restart is admitted and takes a copy, and no Python code runs while another library holds the GIL. |
| A second protocol, with no views | Rejected by reading. Retrying an attempt after a reset link is what a view change already does, with the same bits. |
| The same protocol, whose next view must have every worker | Built. A `Vigil` reads the stopped ring's reports, and says when the wait has become a loss. |

**One culprit.** The first loss that is written to the run's note stands, and neighbours pass it on. Each half is needed: with either
taken out, the simulator finds workers that name different culprits within 1,500 schedules.

**The collective.** With fixed members there can be no rival answers, so one pass up the commit tree and one down replace the old
rounds of offers and acceptances. The old machine had about 1,300 lines, and the new one about 500.

**The fence.** A view and the rendezvous' host carry the launcher's generation. A later one waits for neither. That also ends the wait in
[a-requeue-waits-for-the-old-rendezvous](archive/bugs/a-requeue-waits-for-the-old-rendezvous.md).

## What was wrong at first

| mistake | how it showed | fix |
|---|---|---|
| A silence was taken to be half a heartbeat timeout old when the ring stopped. A dial that fails stops it at once. | 10 of 4,000 schedules failed. Most had a loss before the patience was over, or the smaller side of a cut naming the larger. | Only a worker's own detector backdates a silence, and such witnesses speak first. |
| A worker's own pause counted towards `step_timeout` and a collective's timeout. | 1 of 20,000. A job that Slurm suspended during a validation would have ended as it woke. | Both are put off by the pause. |
| The time since links began to break outlived a commit. | By reading. Two brief spells, hours apart, were a loss. | A commit clears it. The ordeal `Relapse` was added. |
| A worker that waited for a collective's answer was named idle. | 10 of 2,700, once the ordeal `NoDials` was added. | Time in a collective is not idleness. |
| A script with two rings that failed by itself exited with 75, since its second ring saw the others go. | All workers of a job with a full disk exited with 75. | A process that ends a whole ring in failure is the culprit, and keeps its code. |
| Every worker logged every worker's write-off at a restart. | 16 lines for 4 workers, so 65,536 for 256. | One line, above four. |

Three premises of the checker were wrong too, which made 8 more of those 20,000 fail. An ordeal began while a true loss was on its way.
A busy worker's compute came on top of nine tenths of the timeout. A worker that was killed as it closed did not count as dead.
One of the 8 is a real imprecision that the checker now permits: a worker that closes just as another dies may be named with the dead.

After these, 30,000 schedules passed, and 15,000 more with a cut at the job's end. All 14 planted bugs are caught. One escaped at first: a
worker that closes without waiting for its neighbours. A pause loses no message, so it took that cut, and even so 3,180 schedules.

## Measured

All on 4 cores of a shared 32-core machine, with one run of each.

**From a loss to the next step**, less the script's imports, by the script in `tests/launch/test_time_to_restart.py`, at a load average of 24.

| | 4 workers | 16 |
|---|--:|--:|
| a kill | 0.61 s | 1.28 s |
| a kill, and the scripts swallow the error | 2.24 s | 2.57 s |
| the end of the patience | 2.53 s | 2.72 s |
| the same, and the scripts swallow the error | 3.92 s | 4.21 s |

The verdict takes 0.5 s, the watchdog 1.5 s, and the launcher's wait for a frozen worker 1.5 s. That wait was 3 s, which would
put the last row over 5 s. No larger ring was timed. Judges take turns, so the verdict may take 1.6 s longer at 256 workers.

**Under load.** Eight workers stepped, gathered, summed and saved under `ringsum run`, and checked every result at 32 bits. In 130 s, one or three at a time
were killed 17 times, frozen for good 8 times and paused 16 times. There were 25 restarts, none for a pause, and no wrong result in 2,260 steps.

**Collectives**, through `Collectives` on loopback, as medians at a load average of 70.

| | 4 workers | 16 |
|---|--:|--:|
| barrier | 0.6 ms | 1.4 ms |
| sum of one number | 0.8 ms | 2.7 ms |
| broadcast of 16 MB | 0.11 s | 0.48 s |
| sum of 16 MB of float32 | 0.34 s | 1.75 s |
| gather of 0.4 MB times the rank | 0.013 s | 0.91 s |

The tree suits small calls. A large sum travels as float64, and a parent receives 16 of them, so it is far from a ring's bandwidth.
Gradients do not go this way, and it was left.

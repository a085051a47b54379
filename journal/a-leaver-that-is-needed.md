# A leaver that `min_workers` needs

**The problem.** Two of four workers left, each was told True, and the other two raised `StepAborted`.

| option | outcome |
|---|---|
| Refuse the call | Not built. Scripts whose workers all leave on a signal, a few steps apart, would fail, and two that leave at once would both pass the check. |
| Lower `min_workers` as workers leave | Not built. That number is what keeps two sides of a cut apart when the store forgets. |
| Only return False | The job still stops. It is kept as the last resort. |
| Stay, with no gradient | Chosen. An abstainer counts towards `min_workers`, so the job goes on, and a worker can be replaced without a refused step. |

Votes count the leavers. So two that could each be spared both stay, and if all leave, none stays. Half of the timeout is for the stay, and half for the flush.

**What it costs.** A leaver that is killed while it stays, or whose job ends meanwhile, has its residual written off. It used to have flushed by then.
A preempted worker should give `leave` the time that it really has.

**What is left.** A leaver with no residual, as at 32 bits, goes without a step and so without a vote. Two of those that leave at the same moment can still stop the job.
Those that see the short view warn, and return False.

The simulator's schedule 4294968555 had a leaver stay through a load before step 0. It ended rightly, but was told to load the checkpoint. It now gets the leaver's own error.

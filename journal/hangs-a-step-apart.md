# Scripts that hang a step apart

About one in 17,000 sick schedules broke the bound on recovery, such as 17179900816 and 17179917039. Several scripts of a small ring hang at once, but one has already handed in.
`auto` did not skip where its wait would pass a tenth of `step_timeout`. So the ring waited the first ones out, committed, and then waited a second `step_timeout` for the last.

| option | verdict |
|---|---|
| Count the two hangs as two faults. | That loosens the test, and the user still waits twice. |
| Always cap the wait at a tenth. | A small ring with a short `step_timeout` would skip healthy workers. Not built. |
| Evict sooner in the second step. | Compute that is shorter than `step_timeout` must remove nobody. |
| **Cap the wait only in the step after an eviction for idleness.** | Chosen. At worst one healthy worker is skipped. |

To make the case common, a copy of the simulator drew only rings of two to seven, a long `step_timeout`, a low `min_workers`, and a hang as the lasting fault.
Without the fix 50 of 3,000 failed, and with it none of 43,000. It has a script and a planted bug.

A ring that may not skip still waits for each hang in turn: with `straggler_wait=inf`, or if a small ring's script has never called `catch_up()`.

The second option [has since replaced this](archive/bugs/auto-waited-for-good.md).

## A flush that came a step late

In seed 71000067 both members of a ring leave, and a vote has counted them. A third member then comes and goes between two steps, which voids the count, so each again took itself to be needed for a step.
A leaver now asks for its flush if the last commit found that it could go. If it has since become needed, it still stays, and the ring has made one flush too many.
A lower bound on the count would have mended this seed, but not the case where the members that go were not leavers.

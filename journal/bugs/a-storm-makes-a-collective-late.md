# A storm makes a collective late

**Open.** No answer is wrong. It is in the lockstep family, at seed 12885701950 of c3d75582.

**How it showed.** `true loss`: the run ended with w4 named as late, after a disturbance shorter than the patience.

**Likely cause,** from the trace alone. A storm held up w4's answer to one collective for 4.2 s, and the others' next collective timed out meanwhile. The job restarts from its checkpoint, and blames a worker whose script was not slow.

**Test.** None.

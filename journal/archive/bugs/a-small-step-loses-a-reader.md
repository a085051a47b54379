# A small step that lost a reader committed with less than an eighth of a full one

**Fixed.**

**How it showed.** The check of the promises saw a step of 4 samples in place of 48, at the end of a first epoch. Every
sample still counted once.

**Cause.** A step's size was judged when it was dealt. An epoch's last one may have just over an eighth, on two workers,
and the ring commits it without one that has died.

**Fix.** To deal larger last steps only moves the edge, and to ignore a committed sum would spoil the residuals. But every
member has the divisor's sum before it encodes anything else. So the divisor has a second value, each member's part of the
least that the step needs. If those add up to under one, the step is *void*: its weight is zero, and no member compresses its
gradient. It commits as a step without members does, and the dealer deals all its samples again. The protocol is unchanged.

**Test.** `tests/pytorch/test_small_steps.py`.

**Cost.** One float in each step, and a step without an update where there was a noisy one.
A flush that falls in it is written off aloud, as in any step without weight. So that an epoch ends, no
step is void after five in a row, or while a sample is on trial. A framework's steps are DDP's, and have no least size.

In 1,500 simulated runs of the dealer with random deaths and bad samples, 32 had such a step without the fix, and none with it. Every
sample that was not dropped counted once for each epoch, as many good ones were dropped as before, and 65 of 11,421 steps were void.

**Attack.** Six workers with a death and a replay of the void step, under a GradScaler, `weigh()`, accumulation and AdamW, fused or not, at 2 and 32 bits:
no weight or step count moved, and all agreed. Six differential scripts that were made to have a void step matched the reference, once the oracle knew of such steps.

# A discarded step returns through a restarted worker

**Fixed.** An independent check on real processes found it at a7a2fd91.

**How it showed.** A worker was killed, and was back before the others had called `discard`. Later sums had 4.9 gradients' worth of the discarded step.

**Cause.** Its caller was never given that step, and its copy of the codec was from before the discard.

**Fix.** It sees the discard's mark in its first result, before it votes. It takes up the discard and stops the attempt, and the ring makes the step again. If it dies in just that moment, the others may still commit the first attempt.

**Cost.** One view change, in that case only.

**Test.** `test_a_discard_holds_for_a_restart_that_is_back_before_the_others_decide`.

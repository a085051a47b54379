# A discarded step returns through a restarted worker

**Fixed.** An independent check on real processes found it at a7a2fd91.

**How it showed.** A worker was killed, and was back before the others had called `discard`. Later sums had 4.9 gradients' worth of the discarded step.

**Cause.** Its caller was never given that step, and its copy of the codec was from before the discard.

**Fix.** It sees the discard's mark in its first result, before it votes. It takes up the discard and stops the attempt, and the ring makes the step again.
At first that was all, and if it died just after contributing, the others committed the attempt. So its messages now have a mark too, and no member is ready with a result that has both.

The others do not stop the attempt themselves. If they did, a restart on a slow link might never see a whole result.

**Cost.** One view change, in that case only. A sparse message has one more bit for each tensor, and a joiner's first step travels in that form.

**Tests.** `test_a_discard_holds_for_a_restart_that_is_back_before_the_others_decide` and `test_a_discard_holds_if_that_restart_dies_as_soon_as_it_has_contributed`.

# The report miscounts after an undone rollback

**Fixed.** An independent check on real processes found it at a7a2fd91.

**How it showed.** It had 170 steps kept and 300 lost, for 450 and 20.

**Cause.** It took each run to descend from the one before.

**Fix.** A run descends from the latest that saved the step at which it began. The record does not name the checkpoint that was resumed, so a rollback by name to the older of two checkpoints of one step is still miscounted.

**Cost.** None.

**Test.** `test_only_the_branch_that_was_left_is_lost_when_a_rollback_is_undone`.

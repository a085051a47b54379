# The report miscounts after an undone rollback

**Fixed.** An independent check on real processes found it at a7a2fd91.

**How it showed.** It had 170 steps kept and 300 lost, for 450 and 20.

**Cause.** It took each run to descend from the one before.

**Fix.** A run descends from the one that saved the checkpoint which its claim in the folder's log names. Without that log, it is the latest that saved its first step. That alone was the first fix, and miscounted a rollback to the older of two checkpoints of one step (`test_a_rollback_to_the_older_of_two_checkpoints_of_a_step_loses_the_newer_run`).

**Cost.** None.

**Test.** `test_only_the_branch_that_was_left_is_lost_when_a_rollback_is_undone`.

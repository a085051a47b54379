# Leavers outvoted a rollback, or were blamed for other bits

**How it showed.** Three of five left while two loaded a checkpoint, and the two were ended as faulty
(`leavers_outvote_a_rollback`). A single leaver was said to have computed other bits
(`leaver_is_blamed_for_other_bits`).

**Cause.** A leaver votes with the old epoch, since it loads nothing, and the reports did not say who was leaving.

**Fix.** They do now. A leaver that is an epoch behind has no weight in the choice of a result, and goes with a reason
of its own.

**Test.** `test_leavers_do_not_outvote_a_rollback_and_are_not_blamed`.

**Cost.** The reports and the view's reasons have changed format.

**Attack.** Both reproducers say OK on the merged code. Nothing else was tried.

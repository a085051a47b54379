# A second rollback kept the first one's skip

**Found by.** A trial of the operator's commands.

**How it showed.** `rollback 80` after `rollback 80 --skip-batches 50` still passed over 50 batches.

**Cause.** An epoch ended in the skip, and its task saved step 80 again. A step meant its newest checkpoint.

**Fix.** In a rollback, a step means its checkpoint from before any skip.

**Cost.** None.

**Test.** `test_a_second_rollback_to_a_step_undoes_the_first_ones_skip`.

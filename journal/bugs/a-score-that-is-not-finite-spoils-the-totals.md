# A score that is not finite spoils the totals

**Fixed.**

**Found by.** A black-box check of `Job`'s batches at 02a09384.

**How it showed.** One infinite loss made every evaluation's total infinite, and no batch was named.

**Cause.** Nothing checked a score.

**Fix.** A number or tensor that is not finite fails its batch. Lists are joined as they are.

**Test.** `test_a_score_that_is_not_finite_is_dropped`.
